#include "agent/monitoring/job_report.hpp"

#include <fmt/format.h>

#include <map>
#include <nlohmann/json.hpp>

#include "base/index_ranges.hpp"
#include "transport/address.hpp"

namespace rankscan::agent {
namespace {

using Json = nlohmann::ordered_json;
using protocol::HostActivity;
using protocol::JobReport;

std::string_view get_phase_name(protocol::HostPhase phase) {
  constexpr std::array<std::string_view, 7> kNames = {"silent", "starting", "running", "recovering",
                                                      "ending", "draining", "spare"};
  return kNames.at(static_cast<std::size_t>(phase));
}

std::uint64_t count_recoveries(const JobReport& report) {
  return std::max<std::uint64_t>(report.membership.epoch_count, 1) - 1;
}

std::optional<double> estimate_remaining_seconds(const protocol::JobProgress& progress) {
  if (progress.steps_per_second <= 0 || progress.completed_step_count > progress.step_count) return std::nullopt;
  return static_cast<double>(progress.step_count - progress.completed_step_count) / progress.steps_per_second;
}

// A program's text can have any bytes, but JSON and the metrics need UTF-8. Returns null for an empty `text`.
Json convert_text(const std::string& text) {
  return text.empty() ? Json() : Json::parse(Json(text).dump(-1, ' ', false, Json::error_handler_t::replace));
}

Json describe_hosts(const JobReport& report) {
  const protocol::Membership& membership = report.membership;
  std::map<int, HostActivity> activities;
  for (const HostActivity& activity : report.activities) activities[activity.host_id] = activity;
  std::map<int, std::vector<int>> ranks;
  for (const plan::EndpointLayout& endpoint : membership.endpoints) {
    append_range(ranks[membership.hosts.at(endpoint.host).host_id], {endpoint.first_rank, endpoint.rank_count});
  }
  Json hosts = Json::array();
  for (const protocol::Peer& host : membership.hosts) {
    const HostActivity& activity = activities[host.host_id];
    Json rank_ranges = Json::array();
    for (const IndexRange range : find_ranges(ranks[host.host_id]))
      rank_ranges.push_back({range.first, range.first + range.count - 1});
    hosts.push_back({{"host", host.host_id},
                     {"address", transport::format_address(host.address)},
                     {"state", get_phase_name(activity.phase)},
                     {"rank_count", ranks[host.host_id].size()},
                     {"rank_ranges", rank_ranges},
                     {"busy_percent", activity.busy_percent},
                     {"round_trip_us", activity.round_trip_us}});
  }
  return hosts;
}

Json describe_spares(const JobReport& report) {
  Json spares = Json::array();
  for (const auto& [peer, is_voter] : report.membership.idle_hosts) {
    spares.push_back(
        {{"host", peer.host_id}, {"address", transport::format_address(peer.address)}, {"is_voter", is_voter}});
  }
  return spares;
}

Json list_draining_hosts(const JobReport& report) {
  std::vector<int> host_ids;
  for (const HostActivity& activity : report.activities) {
    if (activity.phase == protocol::HostPhase::kDraining) host_ids.push_back(activity.host_id);
  }
  return normalize_indices(host_ids);
}

Json describe_quarantined_hosts(const JobReport& report) {
  Json hosts = Json::array();
  for (const protocol::HostPenalty& penalty : report.membership.policy.penalties) {
    if (penalty.quarantine_ns <= 0) continue;
    hosts.push_back({{"host", penalty.host_id},
                     {"cause", get_reason_name(penalty.quarantine_reason)},
                     {"remaining_seconds", static_cast<double>(penalty.quarantine_ns) / 1e9}});
  }
  return hosts;
}

Json describe_late_ranks(std::vector<HostActivity> activities) {
  constexpr std::size_t kMaxRankCount = 5;
  std::erase_if(activities, [](const HostActivity& activity) { return activity.late_rank < 0; });
  std::ranges::stable_sort(activities, std::greater<>(), &HostActivity::late_percent);
  activities.resize(std::min(activities.size(), kMaxRankCount));
  Json ranks = Json::array();
  for (const HostActivity& activity : activities) {
    ranks.push_back(
        {{"rank", activity.late_rank}, {"host", activity.host_id}, {"wait_percent", activity.late_percent}});
  }
  return ranks;
}

}  // namespace

Json convert_to_json(const JobReport& report) {
  const protocol::JobProgress& progress = report.progress;
  const std::optional<double> remaining_seconds = estimate_remaining_seconds(progress);
  Json slow_hosts = Json::array();
  for (const protocol::SlowHost& host : report.slow_hosts) {
    slow_hosts.push_back({{"host", host.activity.host_id},
                          {"cause", get_cause_name(host.cause)},
                          {"message", describe_slow_host(host)}});
  }
  Json lost_hosts = Json::array();
  for (const protocol::Peer& host : report.membership.former_hosts) lost_hosts.push_back(host.host_id);
  return {{"state", get_phase_name(report.activities.at(0).phase)},
          {"is_voter", report.is_voter},
          {"rank_count", report.rank_count},
          {"call_count", progress.call_count},
          {"calls_per_second", progress.calls_per_second},
          {"stage", convert_text(progress.stage)},
          {"waiting_for", convert_text(progress.wait_description)},
          {"completed_step_count", progress.completed_step_count},
          {"step_count", progress.step_count},
          {"steps_per_second", progress.steps_per_second},
          {"remaining_seconds", remaining_seconds ? Json(*remaining_seconds) : Json()},
          {"recovery_count", count_recoveries(report)},
          {"eviction_count", report.membership.policy.count_evictions()},
          {"slow_hosts", slow_hosts},
          {"late_ranks", describe_late_ranks(report.activities)},
          {"lost_hosts", lost_hosts},
          {"spares", describe_spares(report)},
          {"draining_hosts", list_draining_hosts(report)},
          {"quarantined_hosts", describe_quarantined_hosts(report)},
          {"hosts", describe_hosts(report)}};
}

std::string format_metrics(const JobReport& report) {
  std::string text;
  const auto add_header = [&text](std::string_view name, std::string_view help) {
    text += fmt::format("# HELP rankscan_{0} {1}\n# TYPE rankscan_{0} {2}\n", name, help,
                        name.ends_with("_total") ? "counter" : "gauge");
  };
  const auto add_metric = [&](std::string_view name, auto value, std::string_view help) {
    add_header(name, help);
    text += fmt::format("rankscan_{} {}\n", name, value);
  };
  const protocol::JobProgress& progress = report.progress;
  const HostActivity& activity = report.activities.at(0);
  add_metric("running", static_cast<int>(report.is_running), "1 unless the job is starting, recovering or ending.");
  add_metric("ranks", report.rank_count, "Ranks of the job.");
  add_metric("hosts", report.membership.hosts.size(), "Hosts that run ranks.");
  add_metric("lost_hosts", report.membership.former_hosts.size(), "Hosts whose ranks were taken over.");
  add_metric("quarantined_hosts", describe_quarantined_hosts(report).size(), "Hosts that may get no ranks yet.");
  // Prometheus takes a decrease for a reset, and would count the whole history again once the value is known.
  if (report.is_call_count_known) {
    add_metric("calls_total", progress.call_count, "Committed calls of the job's communicator.");
  }
  if (!report.membership.hosts.empty()) {
    add_metric("recoveries_total", count_recoveries(report), "Completed recoveries.");
    add_metric("evictions_total", report.membership.policy.count_evictions(), "Evictions of slow or faulty hosts.");
  }
  // Without control characters, a JSON string is a valid label value.
  const auto add_text = [&](std::string_view name, std::string_view label, const std::string& value,
                            std::string_view help) {
    add_header(name, help);
    if (!value.empty()) text += fmt::format("rankscan_{}{{{}={}}} 1\n", name, label, convert_text(value).dump());
  };
  add_text("stage", "name", progress.stage, "1 for the current stage.");
  add_text("waiting", "for", progress.wait_description, "1 while the job waits, as for a host or a file.");
  add_metric("steps", progress.step_count, "Steps of the stage, or 0 if the program reports none.");
  add_metric("completed_steps", progress.completed_step_count, "Completed steps of the stage.");
  if (const auto seconds = estimate_remaining_seconds(progress))
    add_metric("remaining_seconds", *seconds, "Time to the stage's last step at the current rate.");
  add_metric("host_ranks", report.membership.list_ranks(activity.host_id).size(), "Ranks on this host.");
  add_metric("host_busy_ratio", activity.busy_percent / 100.0,
             "Share of the time in which this host does not wait for others.");
  add_metric("host_round_trip_seconds", activity.round_trip_us / 1e6,
             "Round trip time from this host to its neighbors.");
  add_header("slow_host", "1 for each host that the job waits for.");
  for (const protocol::SlowHost& host : report.slow_hosts) {
    text += fmt::format("rankscan_slow_host{{host=\"{}\",cause=\"{}\"}} 1\n", host.activity.host_id,
                        get_cause_name(host.cause));
  }
  add_header("late_rank_wait_ratio", "Share of the time spent waiting for the latest rank of this host.");
  if (activity.late_rank >= 0)
    text += fmt::format("rankscan_late_rank_wait_ratio{{rank=\"{}\"}} {}\n", activity.late_rank,
                        activity.late_percent / 100.0);
  return text;
}

std::string describe_slow_host(const protocol::SlowHost& host) {
  const HostActivity& activity = host.activity;
  if (host.cause == protocol::SlowCause::kNetwork) {
    return fmt::format("host {} is slow: its round trips take {:.1f} ms, far longer than those of its neighbors",
                       activity.host_id, activity.round_trip_us / 1e3);
  }
  if (host.cause == protocol::SlowCause::kDisk) {
    return fmt::format("host {} is slow: its ranks wait for its disk {}% of the time", activity.host_id,
                       activity.load.disk_wait_percent);
  }
  return fmt::format("host {} is slow: it is busy {}% of the time, while its neighbors wait", activity.host_id,
                     activity.load.busy_percent);
}

}  // namespace rankscan::agent
