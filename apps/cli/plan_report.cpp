#include "cli/plan_report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "common/loop_report.hpp"
#include "job/job_options.hpp"
#include "plan/limits.hpp"

namespace rankscan::cli {
namespace {

constexpr std::size_t kMaxPrintedRounds = 64;
constexpr std::size_t kMaxPrintedSenders = 3;

struct RoundSummary {
  bool is_confirm = false;
  int message_count = 0;
  int ports = 0;
  double max_message_vectors = 0;
  int receiver = 0;  // The highest endpoint that receives, whose messages are the example.
  std::vector<const plan::MessageDescription*> received;
};

std::vector<RoundSummary> summarize_rounds(const plan::Verification& verification) {
  std::vector<RoundSummary> rounds(verification.counts.rounds);
  std::map<std::pair<int, int>, int> send_counts;
  std::map<std::pair<int, int>, int> receive_counts;
  for (const plan::MessageDescription& message : verification.messages) {
    RoundSummary& round = rounds[message.round];
    round.is_confirm = message.is_confirm;
    ++round.message_count;
    round.ports = std::max({round.ports, ++send_counts[{message.round, message.sender}],
                            ++receive_counts[{message.round, message.receiver}]});
    round.max_message_vectors = std::max(round.max_message_vectors, message.count_vectors());
    if (message.receiver > round.receiver) {
      round.receiver = message.receiver;
      round.received.clear();
    }
    if (message.receiver == round.receiver) round.received.push_back(&message);
  }
  return rounds;
}

std::int64_t count_bytes(const PlanReport& report, double vector_count) {
  return std::llround(vector_count *
                      static_cast<double>(report.get_plan().segment_elements * report.shape.element_bytes));
}

int get_round_bound(const PlanReport& report) {
  return plan::compute_round_bound(report.shape.collective, report.context.topology.get_rank_count());
}

std::string describe_payload(const plan::MessageDescription& message) {
  const std::vector<plan::Range>& values = message.values;
  if (values.empty()) return "no payload";
  if (message.has_report) return "prefix and report";
  if (values.size() > 1) return fmt::format("{} vectors", values.size());
  const plan::Range ranks = values.front();
  const std::string_view unit = message.is_summary ? "slice" : "rank";
  return ranks.get_size() == 1 ? fmt::format("{} {}", unit, ranks.first)
                               : fmt::format("{}s {}-{}", unit, ranks.first, ranks.end - 1);
}

std::string describe_example(const RoundSummary& round) {
  std::vector<std::string> parts;
  for (const plan::MessageDescription* message : round.received) {
    if (parts.size() == kMaxPrintedSenders) {
      parts.push_back(fmt::format("{} more", round.received.size() - kMaxPrintedSenders));
      break;
    }
    parts.push_back(fmt::format("{} ({})", message->sender, describe_payload(*message)));
  }
  return parts.empty() ? "" : fmt::format("{} <- {}", round.receiver, fmt::join(parts, ", "));
}

std::string describe_lanes(const PlanReport& report) {
  const plan::Plan& chosen = report.get_plan();
  const int lane_count =
      std::ranges::max(report.context.topology.endpoints, {}, &plan::EndpointLayout::lane_count).lane_count;
  if (lane_count == 1) return "1 for each endpoint";
  const std::string radix =
      chosen.lane_shape == plan::LaneShape::kButterfly ? fmt::format(", radix {}", chosen.lane_radix) : "";
  return fmt::format("up to {} for each endpoint: {}{}, {} signals", lane_count, get_lane_shape_name(chosen.lane_shape),
                     radix, report.verification.counts.shared_memory_steps);
}

std::string describe_agreement(const PlanReport& report) {
  const plan::Plan& chosen = report.get_plan();
  std::string text(get_agreement_name(chosen.agreement));
  if (chosen.agreement != report.context.settings.agreement) {
    text += " (survivors needs a small blocking call, an operator that cannot fail, and the all-gather)";
  }
  if (chosen.agreement != Agreement::kUniform) return text;
  if (chosen.is_pipelined) return text + ", by a commit barrier after the last segment";
  return text + (chosen.has_confirm ? ", by a confirm barrier" : ", confirmed by the next call");
}

std::string format_summary(const PlanReport& report) {
  const plan::Plan& chosen = report.get_plan();
  const plan::PlanCounts& counts = report.verification.counts;
  const plan::Topology& topology = report.context.topology;
  std::string text = fmt::format("{}: ranks {}, endpoints {}, elements {}, element bytes {}\n\n",
                                 report.collective_name, topology.get_rank_count(), topology.get_endpoint_count(),
                                 report.shape.count, report.shape.element_bytes);
  const auto add_row = [&text](std::string_view name, const std::string& value) {
    text += fmt::format("{:<14}{}\n", name, value);
  };
  add_row("algorithm", topology.get_endpoint_count() == 1
                           ? apps::kSharedMemoryPlanName
                           : fmt::format("{}, radix {}", get_algorithm_name(chosen.algorithm), chosen.radix));
  if (chosen.endpoint_slice_count > 1) add_row("slices", std::to_string(chosen.endpoint_slice_count));
  if (chosen.is_chained()) add_row("carry", fmt::format("chained, with summaries of radix {}", chosen.summary_radix));
  add_row("lanes", describe_lanes(report));
  add_row("agreement", describe_agreement(report));
  if (chosen.payload == plan::Payload::kCanonical) add_row("bits", "canonical tree");
  if (chosen.is_pipelined) {
    add_row("pipeline", fmt::format("{} segments of {} bytes, {} in flight; the counts below are for one",
                                    chosen.segment_count, count_bytes(report, 1), chosen.pipeline_depth));
  }
  add_row("rounds", fmt::format("{}, of which {} confirm; the bound is {}", counts.rounds, counts.confirm_rounds,
                                get_round_bound(report)));
  add_row("ports", std::to_string(counts.ports));
  add_row("applications", fmt::format("at most {} on one rank, {} on all ranks, {} on the critical path",
                                      counts.max_applications, counts.total_applications, counts.application_depth));
  add_row("bytes", fmt::format("at most {} sent by one endpoint", count_bytes(report, counts.max_sent_vectors)));
  if (!chosen.is_pipelined && counts.rounds > get_round_bound(report)) {
    add_row("note", topology.get_rank_count() == 2
                        ? "two ranks need one round to compute and one to confirm"
                        : "the bound is exceeded: raise --max-ports, force less, or use --commit deferred");
  }
  return text;
}

std::string format_rounds(const PlanReport& report) {
  const std::vector<RoundSummary> rounds = summarize_rounds(report.verification);
  if (rounds.empty()) return {};
  constexpr std::string_view kRow = "{:>5}  {:<7}  {:>8}  {:>5}  {:>13}  {}\n";
  std::string text = "\n";
  text += fmt::format(kRow, "round", "phase", "messages", "ports", "largest bytes", "receiver <- senders");
  for (std::size_t index = 0; index < std::min(rounds.size(), kMaxPrintedRounds); ++index) {
    const RoundSummary& round = rounds[index];
    text += fmt::format(kRow, index + 1, round.is_confirm ? "confirm" : "compute", round.message_count, round.ports,
                        count_bytes(report, round.max_message_vectors), describe_example(round));
  }
  if (rounds.size() > kMaxPrintedRounds)
    text += fmt::format("{} more rounds; --json lists all\n", rounds.size() - kMaxPrintedRounds);
  return text;
}

std::string describe_selection(const plan::Candidate& candidate, const plan::Candidate& chosen) {
  if (&candidate == &chosen) return "chosen";
  if (!candidate.plan.is_pipelined && candidate.excess_rounds > chosen.excess_rounds) return "exceeds the round bound";
  const double excess_percent = 100 * (candidate.estimated_ns / chosen.estimated_ns - 1);
  return excess_percent < 1 ? "estimated within 1%" : fmt::format("estimated {:.0f}% slower", excess_percent);
}

std::string format_candidates(const PlanReport& report) {
  const plan::CostParameters& costs = report.context.costs;
  constexpr std::string_view kRow = "{:<14}  {:>5}  {:>8}  {:>6}  {:>5}  {:>12}  {}\n";
  std::string text = fmt::format(
      "\nThe best form of each algorithm, for {:g} us a hop, {:g} us a message, {:g} ns a byte and {:g} lanes a "
      "core:\n",
      costs.latency_ns / 1000, costs.message_overhead_ns / 1000, costs.byte_ns, costs.lanes_per_core);
  text += fmt::format(kRow, "algorithm", "radix", "segments", "rounds", "ports", "estimate us", "verdict");
  for (const plan::Candidate& candidate : report.candidates) {
    text += fmt::format(kRow, get_algorithm_name(candidate.plan.algorithm), candidate.plan.radix,
                        candidate.plan.segment_count, candidate.rounds, candidate.ports,
                        fmt::format("{:.1f}", candidate.estimated_ns / 1000),
                        describe_selection(candidate, report.candidates.front()));
  }
  return text;
}

}  // namespace

std::string format_plan_text(const PlanReport& report) {
  const bool has_network = report.context.topology.get_endpoint_count() > 1;
  return format_summary(report) + format_rounds(report) + (has_network ? format_candidates(report) : "");
}

std::string format_plan_json(const PlanReport& report) {
  const plan::Plan& chosen = report.get_plan();
  const plan::PlanCounts& counts = report.verification.counts;
  nlohmann::ordered_json json{
      {"algorithm", get_algorithm_name(chosen.algorithm)},
      {"rounds", counts.rounds},
      {"ports", counts.ports},
      {"max_applications", counts.max_applications},
      {"total_applications", counts.total_applications},
      {"application_depth", counts.application_depth},
      {"confirm_rounds", counts.confirm_rounds},
      {"round_bound", get_round_bound(report)},
      {"extra_applications", counts.max_extra_applications},
      {"extra_application_bound",
       plan::compute_application_bound(report.context.topology.get_rank_count(), chosen.payload)},
      {"shared_memory_steps", counts.shared_memory_steps},
      {"max_sent_bytes", count_bytes(report, counts.max_sent_vectors)},
      {"collective", report.collective_name},
      {"rank_count", report.context.topology.get_rank_count()},
      {"endpoint_count", report.context.topology.get_endpoint_count()},
      {"agreement", get_agreement_name(chosen.agreement)},
      {"radix", chosen.radix},
      {"slice_count", chosen.endpoint_slice_count},
      {"is_chained", chosen.is_chained()},
      {"lane_shape", get_lane_shape_name(chosen.lane_shape)},
      {"is_canonical", chosen.payload == plan::Payload::kCanonical},
      {"segment_count", chosen.segment_count},
      {"segment_bytes", count_bytes(report, 1)},
      {"window", chosen.pipeline_depth},
      {"schedule", nlohmann::ordered_json::array()}};
  for (const RoundSummary& round : summarize_rounds(report.verification)) {
    json["schedule"].push_back({{"phase", round.is_confirm ? "confirm" : "compute"},
                                {"messages", round.message_count},
                                {"ports", round.ports},
                                {"max_message_bytes", count_bytes(report, round.max_message_vectors)}});
  }
  for (const plan::Candidate& candidate : report.candidates) {
    json["candidates"].push_back({{"algorithm", get_algorithm_name(candidate.plan.algorithm)},
                                  {"radix", candidate.plan.radix},
                                  {"segment_count", candidate.plan.segment_count},
                                  {"rounds", candidate.rounds},
                                  {"ports", candidate.ports},
                                  {"estimated_us", candidate.estimated_ns / 1000}});
  }
  return json.dump(2) + "\n";
}

}  // namespace rankscan::cli
