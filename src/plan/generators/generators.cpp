// What the butterfly and the trees share.
#include "plan/generators/generators.hpp"

namespace rankscan::plan {
namespace {

// No prefix contains the last run. In a canonical plan, its nodes still determine the prefixes that it is sent.
bool is_run_needed(const Group& group, const ScanRequest& request, Range run) {
  return request.needs_total || run.end < group.get_all_ranks().end || group.get_algebra().is_canonical();
}

}  // namespace

Runs ScanRequest::list_inputs() const {
  Runs inputs = attached_inputs;
  inputs.push_back(input);
  return inputs;
}

std::span<const Partial> select_needed_runs(const Group& group, const ScanRequest& request, const Runs& runs) {
  return std::span(runs).first(runs.size() - (is_run_needed(group, request, runs.back().ranks) ? 0 : 1));
}

void fetch_needed_runs(Group& group, const ScanRequest& request, int source, Range members, Runs& runs) {
  std::vector<Range> ranges = group.list_runs(members);
  if (!is_run_needed(group, request, ranges.back())) {
    runs.push_back({ranges.back()});
    ranges.pop_back();
  }
  group.fetch_runs(source, ranges, runs);
}

ScanResult collect_results(const ScanRequest& request, RunFolder& folder, const Partial& total) {
  if (!request.needs_prefix) return {.total = total};
  ScanResult result{.prefix = folder.get_prefix(request.input.ranks.first), .total = total};
  for (const Partial& input : request.attached_inputs) {
    result.attached_prefixes.push_back(folder.get_prefix(input.ranks.first));
  }
  return result;
}

}  // namespace rankscan::plan
