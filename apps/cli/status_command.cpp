#include "cli/status_command.hpp"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "agent/monitoring/job_report.hpp"
#include "base/duration.hpp"
#include "cli/job_client.hpp"

namespace rankscan::cli {
namespace {

using Json = nlohmann::ordered_json;

struct StatusOptions {
  JobClientOptions client;
  bool is_json = false;
};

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
  for (const auto& [key, label] : {std::pair("stage", "stage"), std::pair("waiting_for", "waiting for")}) {
    if (!job[key].is_null()) fmt::print("{:<13}{}\n", label, job[key].get<std::string>());
  }
  if (job["step_count"] != 0) {
    fmt::print("steps        {} of {} ({:.1f} a second)\n", job["completed_step_count"].dump(),
               job["step_count"].dump(), job["steps_per_second"].get<double>());
  }
  if (!job["remaining_seconds"].is_null()) fmt::print("remaining    {:.0f}s\n", job["remaining_seconds"].get<double>());
  fmt::print("recoveries   {}\n", job["recovery_count"].dump());
  if (job["eviction_count"] != 0) fmt::print("evictions    {}\n", job["eviction_count"].dump());
  for (const auto& [key, label] : {std::pair("lost_hosts", "lost hosts"), std::pair("draining_hosts", "draining")}) {
    if (!job[key].empty()) fmt::print("{:<13}{}\n", label, fmt::join(job[key].get<std::vector<int>>(), ", "));
  }
  for (const Json& host : job["spares"]) {
    fmt::print("spare        host {} at {}{}\n", host["host"].dump(), host["address"].get<std::string>(),
               host["is_voter"].get<bool>() ? ", with a vote" : "");
  }
  for (const Json& host : job["quarantined_hosts"]) {
    fmt::print("quarantined  host {} for {:.0f}s more ({})\n", host["host"].dump(),
               host["remaining_seconds"].get<double>(), host["cause"].get<std::string>());
  }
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
  add_job_client_options(*command, options->client);
  command->add_flag("--json", options->is_json, "Print one JSON object");
  command->callback([options] {
    const Json job = agent::convert_to_json(request_report(options->client).report.value());
    if (options->is_json) {
      fmt::print("{}\n", job.dump(2));
    } else {
      print_status(job);
    }
  });
}

}  // namespace rankscan::cli
