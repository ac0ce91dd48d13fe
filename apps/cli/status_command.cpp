#include "cli/status_command.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "agent/agent_socket.hpp"
#include "cli/launch_options.hpp"
#include "launcher/job_report.hpp"
#include "system/clock.hpp"
#include "system/polling.hpp"
#include "transport/keys.hpp"

namespace rankscan::cli {
namespace {

using Json = nlohmann::ordered_json;

constexpr Nanoseconds kRequestIntervalNs = 100'000'000;

struct StatusOptions {
  std::string rendezvous;
  std::string key_file;
  Nanoseconds timeout_ns = 15'000'000'000;
  bool is_json = false;
};

protocol::JobReport request_report(const StatusOptions& options) {
  const protocol::Address agent = transport::resolve_host_and_port(options.rendezvous);
  runtime::AgentOptions client;
  client.key = transport::read_key_file(options.key_file);
  client.network.socket = transport::bind_udp_socket(transport::find_route(agent).local);
  protocol::StatusRequest request{transport::generate_random_id()};
  std::optional<protocol::JobReport> report;
  Nanoseconds request_time = 0;
  const auto on_message = [&](const protocol::Address& /*source*/, const runtime::ControlMessage& message) {
    const auto* const response = std::get_if<protocol::StatusResponse>(&message);
    if (response == nullptr || response->request_id != request.request_id) return;
    if (std::exchange(request.token, response->token) != response->token) request_time = 0;
    if (response->report) report = response->report;
  };
  runtime::AgentSocket socket(client, {[](std::uint64_t /*epoch_id*/) { return nullptr; }, on_message});
  const Nanoseconds deadline = add_duration(get_monotonic_time(), options.timeout_ns);
  while (!report) {
    const Nanoseconds now = get_monotonic_time();
    if (socket.is_rejected()) throw Error(StatusCode::kUnavailable, socket.describe_mismatch().value());
    if (now >= deadline) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("no status from {} within {}: no job runs there, or UDP is blocked", options.rendezvous,
                              format_duration(options.timeout_ns)));
    }
    if (now >= request_time) {
      socket.send(agent, request);
      request_time = now + kRequestIntervalNs;
    }
    wait_until_readable(client.network.socket.get(), request_time);
    socket.receive();
  }
  return *report;
}

void print_hosts(const Json& hosts) {
  constexpr std::string_view kRow = "{:>7}  {:<21}  {:<10}  {:>4}  {:>10}  {}\n";
  fmt::print("\n");
  fmt::print(kRow, "host", "address", "state", "busy", "round trip", "ranks");
  for (const Json& host : hosts) {
    std::vector<std::string> ranges;
    for (const Json& range : host["rank_ranges"])
      ranges.push_back(range[0].dump() + (range[0] == range[1] ? "" : "-" + range[1].dump()));
    fmt::print(kRow, host["host"].get<int>(), host["address"].get<std::string>(), host["state"].get<std::string>(),
               host["busy_percent"].dump() + "%", format_duration(host["round_trip_us"].get<Nanoseconds>() * 1000),
               fmt::join(ranges, ", "));
  }
}

void print_status(const Json& job) {
  fmt::print("state        {}\nranks        {} on {} hosts\ncalls        {} ({:.1f} a second)\n",
             job["state"].get<std::string>(), job["rank_count"].dump(), job["hosts"].size(), job["call_count"].dump(),
             job["calls_per_second"].get<double>());
  if (job["step_count"] != 0) {
    fmt::print("steps        {} of {} ({:.1f} a second)\n", job["completed_step_count"].dump(),
               job["step_count"].dump(), job["steps_per_second"].get<double>());
  }
  if (!job["remaining_seconds"].is_null()) fmt::print("remaining    {:.0f}s\n", job["remaining_seconds"].get<double>());
  fmt::print("recoveries   {}\n", job["recovery_count"].dump());
  if (!job["lost_hosts"].empty())
    fmt::print("lost hosts   {}\n", fmt::join(job["lost_hosts"].get<std::vector<int>>(), ", "));
  for (const Json& host : job["slow_hosts"]) fmt::print("slow host    {}\n", host["message"].get<std::string>());
  for (const Json& rank : job["late_ranks"]) {
    fmt::print("late rank    {} on host {}, awaited {}% of the time\n", rank["rank"].dump(), rank["host"].dump(),
               rank["wait_percent"].dump());
  }
  if (!job["hosts"].empty()) print_hosts(job["hosts"]);
}

}  // namespace

void add_status_command(CLI::App& app) {
  CLI::App* const command = app.add_subcommand("status", "Show the progress and the hosts of a running job");
  const auto options = std::make_shared<StatusOptions>();
  command->add_option("--rendezvous", options->rendezvous, "HOST:PORT of any host of the job")->required();
  command->add_option("--key-file", options->key_file, "The job key")->required();
  add_duration_option(*command, "--timeout", options->timeout_ns, "Time to wait for the answer (default: 15s)");
  command->add_flag("--json", options->is_json, "Print one JSON object");
  command->callback([options] {
    const Json job = runtime::convert_to_json(request_report(*options));
    if (options->is_json) {
      fmt::print("{}\n", job.dump(2));
    } else {
      print_status(job);
    }
  });
}

}  // namespace rankscan::cli
