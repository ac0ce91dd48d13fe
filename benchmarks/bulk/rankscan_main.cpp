// rankscan run -n 8 -- bulk_benchmark: the exchanges and an all-reduce of long buffers.
#include <array>
#include <optional>

#include "measurement.hpp"
#include "rankscan/rankscan.hpp"
#include "tcp_exchange.hpp"

namespace rankscan::benchmarks {
namespace {

class RankscanLibrary final : public BulkLibrary {
 public:
  // From now on, the all-to-all runs on plain TCP, and the library only adds a barrier.
  void use_tcp(const std::string& host_and_port) { tcp_.emplace(job_, host_and_port); }

  [[nodiscard]] int get_rank() const override { return job_.rank(); }
  [[nodiscard]] int get_rank_count() const override { return job_.size(); }

  void run_call(BulkCall call, std::span<const std::uint64_t> input, std::span<std::uint64_t> output) override {
    if (tcp_) {
      tcp_->exchange_blocks(std::as_bytes(input), std::as_writable_bytes(output));
      job_.barrier().throw_if_failed();
      return;
    }
    if (call == BulkCall::kAllToAll) job_.all_to_all(input, output).throw_if_failed();
    if (call == BulkCall::kAllGather) job_.all_gather(input, output).throw_if_failed();
    if (call == BulkCall::kGather) job_.gather(input, output, 0).throw_if_failed();
    if (call == BulkCall::kScatter) job_.scatter(input, output, 0).throw_if_failed();
    if (call == BulkCall::kAllReduce) job_.all_reduce(input, output, sum_).throw_if_failed();
  }

  std::uint64_t compute_maximum(std::uint64_t value) override {
    std::array values = {value};
    job_.all_reduce(values, values, make_max_operator<std::uint64_t>()).throw_if_failed();
    return values[0];
  }

  std::string report_traffic(int call_count, double seconds) override {
    if (tcp_) return R"(, "transport": "tcp")";
    const Statistics statistics = job_.get_statistics();
    std::array sums = {statistics.bytes, statistics.messages, statistics.retransmission_requests};
    job_.all_reduce(sums, sums, sum_).throw_if_failed();
    job_.reset_statistics();
    const std::uint64_t host_call_count = std::uint64_t{1} * job_.get_host_count() * call_count;
    return fmt::format(R"(, "host_mb_per_second": {:.1f}, "host_bytes": {}, "host_messages": {}, "host_requests": {})",
                       static_cast<double>(sums[0]) / job_.get_host_count() / seconds / 1e6, sums[0] / host_call_count,
                       sums[1] / host_call_count, sums[2] / host_call_count);
  }

 private:
  Communicator job_ = Communicator::connect();
  std::optional<TcpExchange> tcp_;
  decltype(make_sum_operator<std::uint64_t>()) sum_ = make_sum_operator<std::uint64_t>();
};

}  // namespace
}  // namespace rankscan::benchmarks

int main(int argc, char** argv) try {
  rankscan::benchmarks::BulkOptions options;
  CLI::App app("Times the exchanges and an all-reduce of long buffers");
  options.add_options(app);
  std::string tcp_address;
  app.add_option("--tcp", tcp_address,
                 "HOST:PORT of any host. Finally times the all-to-all on plain TCP, with a port for each rank from PORT");
  CLI11_PARSE(app, argc, argv)
  rankscan::benchmarks::RankscanLibrary library;
  const int exit_status = run_bulk_measurements(library, options);
  if (exit_status != EXIT_SUCCESS || tcp_address.empty()) return exit_status;
  library.use_tcp(tcp_address);
  options.calls = {"all-to-all"};
  return run_bulk_measurements(library, options);
} catch (const std::exception& error) {
  std::fprintf(stderr, "bulk_benchmark: error: %s\n", error.what());
  return EXIT_FAILURE;
}
