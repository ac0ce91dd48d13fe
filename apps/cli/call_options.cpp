#include "cli/call_options.hpp"

#include <map>

#include "cli/integer_range.hpp"

namespace rankscan::cli {
namespace {

std::map<std::string, Collective> get_collective_names() {
  return {{"exclusive-scan", Collective::kExclusiveScan},
          {"exclusive-scan-with-total", Collective::kExclusiveScanWithTotal},
          {"inclusive-scan", Collective::kInclusiveScan},
          {"reduce", Collective::kReduce},
          {"all-reduce", Collective::kAllReduce},
          {"broadcast", Collective::kBroadcast},
          {"barrier", Collective::kBarrier}};
}

}  // namespace

Collective CallOptions::get_collective() const { return get_collective_names().at(collective); }

Commit CallOptions::get_commit() const { return commit == "deferred" ? Commit::kDeferred : Commit::kBlocking; }

bench::OperatorKind CallOptions::get_operator_kind() const { return bench::get_operator_names().at(operator_name); }

std::uint64_t CallOptions::get_element_count() const {
  return get_collective() == Collective::kBarrier ? 0 : static_cast<std::uint64_t>(elements);
}

void add_call_options(CLI::App& command, CallOptions& options) {
  command.add_option("--collective", options.collective, "The collective")
      ->check(CLI::IsMember(get_collective_names()))
      ->capture_default_str();
  command.add_option("--commit", options.commit, "With deferred, each call carries the previous call's agreement")
      ->check(CLI::IsMember({"blocking", "deferred"}))
      ->capture_default_str();
  command.add_option("--operator", options.operator_name, "Exact affine maps, Q32.32 affine maps or a 64-bit sum")
      ->check(CLI::IsMember(bench::get_operator_names()))
      ->capture_default_str();
  command.add_option("--root", options.root, "Root of reduce and broadcast")
      ->transform(make_integer_range(0))
      ->capture_default_str();
  command.add_option("--elements", options.elements, "Elements in each rank's vector")
      ->transform(make_integer_range(std::int64_t{0}))
      ->capture_default_str();
}

}  // namespace rankscan::cli
