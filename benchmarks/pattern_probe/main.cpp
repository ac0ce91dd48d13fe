// The network floor of each plan shape. Run one process on each host, with the same arguments except --index.
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <nlohmann/json.hpp>

#include "common/step_timer.hpp"
#include "pattern_probe/mesh.hpp"
#include "pattern_probe/sockets.hpp"

namespace rankscan::benchmarks {
namespace {

struct ProbeOptions {
  int index = 0;
  std::vector<std::string> peers;
  std::string listen;
  std::string transport = "udp";
  std::vector<std::string> patterns{"doubling", "butterfly:4", "butterfly:8", "tree:8", "all-gather:8"};
  std::vector<std::size_t> vector_sizes{1024, 8192};
  int iteration_count = 100;
  int warmup_count = 10;
  bool is_spinning = false;
  int timeout_s = 60;
  int retransmission_ms = 50;
  std::size_t datagram_bytes = 56'000;
  double loss_percent = 0;
};

void add_options(CLI::App& app, ProbeOptions& options) {
  app.option_defaults()->always_capture_default()->delimiter(',');
  app.add_option("--index", options.index, "This host's index in --peers")->required()->check(CLI::NonNegativeNumber);
  app.add_option("--peers", options.peers, "HOST:PORT of every host")->required();
  app.add_option("--listen", options.listen, "HOST:PORT to bind, if not this host's entry in --peers");
  app.add_option("--transport", options.transport)->check(CLI::IsMember({"udp", "tcp"}));
  app.add_option("--patterns", options.patterns,
                 "doubling, or dissemination, all-gather, butterfly or tree with :RADIX");
  app.add_option("--bytes", options.vector_sizes, "Sizes of one vector");
  app.add_option("--iterations", options.iteration_count, "Timed steps")->check(CLI::PositiveNumber);
  app.add_option("--warmup", options.warmup_count, "Untimed steps")->check(CLI::PositiveNumber);
  app.add_flag("--spin", options.is_spinning, "Poll without blocking");
  app.add_option("--timeout-s", options.timeout_s, "Longest wait for a peer")->check(CLI::PositiveNumber);
  app.add_option("--retransmission-ms", options.retransmission_ms, "UDP: delay of a request for a missing datagram")
      ->check(CLI::PositiveNumber);
  app.add_option("--datagram-bytes", options.datagram_bytes, "UDP: largest datagram")->check(CLI::Range(64, 65'507));
  app.add_option("--loss", options.loss_percent, "UDP: percentage of datagrams to drop")->check(CLI::Range(0.0, 50.0));
}

std::unique_ptr<Mesh> connect_mesh(const ProbeOptions& options) {
  if (options.index >= std::ssize(options.peers)) {
    throw std::invalid_argument(
        fmt::format("--index {} is not below the {} peers", options.index, options.peers.size()));
  }
  MeshOptions mesh{
      .host = options.index,
      .listen_address = resolve_address(options.listen.empty() ? options.peers[options.index] : options.listen),
      .is_spinning = options.is_spinning,
      .timeout = std::chrono::seconds(options.timeout_s),
      .retransmission_interval = std::chrono::milliseconds(options.retransmission_ms),
      .datagram_bytes = options.datagram_bytes,
      .loss_probability = options.loss_percent / 100};
  for (const std::string& peer : options.peers) {
    mesh.addresses.push_back(resolve_address(peer));
  }
  return options.transport == "udp" ? make_udp_mesh(mesh) : make_tcp_mesh(mesh);
}

apps::Latency time_steps(Mesh& mesh, const std::vector<Round>& rounds, int step_count) {
  apps::StepTimer timer(step_count);
  for (int step = 0; step < step_count; ++step) {
    for (const Round& round : rounds) {
      mesh.execute_round(round);
    }
    timer.record_step();
  }
  timer.stop();
  return apps::compute_latency(timer.get_loop_seconds(), timer.get_step_count(), timer.get_step_durations_us());
}

void run_probe(const ProbeOptions& options) {
  const std::unique_ptr<Mesh> mesh = connect_mesh(options);
  const auto host_count = static_cast<int>(options.peers.size());
  for (const std::size_t vector_bytes : options.vector_sizes) {
    for (const std::string& pattern : options.patterns) {
      const std::vector<Round> rounds = build_pattern(pattern, options.index, host_count, vector_bytes);
      time_steps(*mesh, rounds, options.warmup_count);
      const std::uint64_t earlier_requests = mesh->get_retransmission_request_count();
      const apps::Latency latency = time_steps(*mesh, rounds, options.iteration_count);
      const nlohmann::ordered_json result{
          {"pattern", pattern},
          {"transport", options.transport},
          {"host_count", host_count},
          {"bytes", vector_bytes},
          {"rounds", rounds.size()},
          {"mean_us", std::round(latency.mean_us)},
          {"p50_us", std::round(latency.p50_us)},
          {"p99_us", std::round(latency.p99_us)},
          {"retransmission_request_count", mesh->get_retransmission_request_count() - earlier_requests}};
      fmt::print("{}\n", result.dump());
    }
  }
  mesh->linger();
}

}  // namespace
}  // namespace rankscan::benchmarks

int main(int argc, char** argv) try {
  rankscan::benchmarks::ProbeOptions options;
  CLI::App app("Times raw message patterns between hosts, and prints this host's figures as JSON lines");
  rankscan::benchmarks::add_options(app, options);
  CLI11_PARSE(app, argc, argv)
  rankscan::benchmarks::run_probe(options);
  return EXIT_SUCCESS;
} catch (const std::exception& error) {
  std::fprintf(stderr, "pattern_probe: error: %s\n", error.what());
  return EXIT_FAILURE;
}
