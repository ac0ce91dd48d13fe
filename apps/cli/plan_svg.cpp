// Draws a schedule: a column for each endpoint, a band for each round, and an arrow for each message.
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "cli/plan_report.hpp"
#include "rankscan/status.hpp"

namespace rankscan::cli {
namespace {

constexpr int kMaxEndpointCount = 256;
constexpr int kMaxRoundCount = 128;
constexpr int kLeftMargin = 110;
constexpr int kTopMargin = 76;
constexpr int kBottomMargin = 44;
constexpr int kColumnWidth = 48;
constexpr int kRoundHeight = 76;
constexpr int kMinWidth = 720;

constexpr std::string_view kDefinitions = R"svg(<style>
text { font: 13px sans-serif; fill: #333 }
circle { fill: #333 }
line { marker-end: url(#head); stroke: #a9c1dc }
line.empty { stroke: #bbb; stroke-dasharray: 4 3 }
line.needed { stroke: #c2410c; stroke-width: 1.8 }
</style>
<marker id="head" markerUnits="userSpaceOnUse" markerWidth="9" markerHeight="7" refX="13" refY="3.5" orient="auto">
<path d="M0 0L9 3.5L0 7z" fill="#777"/></marker>
<rect width="100%" height="100%" fill="#fff"/>
)svg";

int get_x(int endpoint) { return kLeftMargin + endpoint * kColumnWidth; }
int get_y(int round) { return kTopMargin + round * kRoundHeight; }

// Highlights the payloads that the last endpoint's result depends on.
std::string draw_messages(const PlanReport& report) {
  const std::vector<plan::MessageDescription>& messages = report.verification.messages;
  std::set<int> needed_endpoints{report.context.topology.get_endpoint_count() - 1};
  std::vector<int> round_senders;
  std::string background;
  std::string foreground;
  for (auto message = messages.rbegin(); message != messages.rend(); ++message) {
    if (message != messages.rbegin() && message->round != std::prev(message)->round) {
      needed_endpoints.insert(round_senders.begin(), round_senders.end());
      round_senders.clear();
    }
    const bool is_needed = !message->values.empty() && needed_endpoints.contains(message->receiver);
    if (is_needed) round_senders.push_back(message->sender);
    const std::string_view kind = message->values.empty() ? "empty" : "payload";
    (is_needed ? foreground : background) +=
        fmt::format("<line class=\"{}\" x1=\"{}\" y1=\"{}\" x2=\"{}\" y2=\"{}\"/>\n", is_needed ? "needed" : kind,
                    get_x(message->sender), get_y(message->round), get_x(message->receiver), get_y(message->round + 1));
  }
  return background + foreground;
}

std::string draw_text(int x, int y, std::string_view text, std::string_view anchor = "start") {
  return fmt::format("<text x=\"{}\" y=\"{}\" text-anchor=\"{}\">{}</text>\n", x, y, anchor, text);
}

std::string draw_grid(int endpoint_count, const plan::PlanCounts& counts) {
  std::string svg = draw_text(12, kTopMargin - 14, "endpoint");
  for (int endpoint = 0; endpoint < endpoint_count; ++endpoint) {
    svg += draw_text(get_x(endpoint), kTopMargin - 14, std::to_string(endpoint), "middle");
    for (int round = 0; round <= counts.rounds; ++round) {
      svg += fmt::format("<circle cx=\"{}\" cy=\"{}\" r=\"3.5\"/>\n", get_x(endpoint), get_y(round));
    }
  }
  for (int round = 0; round < counts.rounds; ++round) {
    const bool is_confirm = round >= counts.rounds - counts.confirm_rounds;
    svg += draw_text(12, get_y(round) + kRoundHeight / 2,
                     fmt::format("{} {}", round + 1, is_confirm ? "confirm" : "compute"));
  }
  return svg;
}

}  // namespace

std::string format_plan_svg(const PlanReport& report) {
  const int endpoint_count = report.context.topology.get_endpoint_count();
  const plan::PlanCounts& counts = report.verification.counts;
  if (endpoint_count < 2 || endpoint_count > kMaxEndpointCount || counts.rounds > kMaxRoundCount) {
    throw Error(
        StatusCode::kInvalidArgument,
        fmt::format(
            "--svg draws 2 to {} endpoints (see --nodes and --flat) and up to {} rounds, but the plan has {} and {}",
            kMaxEndpointCount, kMaxRoundCount, endpoint_count, counts.rounds));
  }
  const int height = get_y(counts.rounds) + kBottomMargin;
  const std::string title = fmt::format("{}, {}: rounds {}, ports {}, applications on one rank {}",
                                        report.collective_name, get_algorithm_name(report.get_plan().algorithm),
                                        counts.rounds, counts.ports, counts.max_applications);
  return fmt::format(
      "<svg xmlns=\"http://www.w3.org/2000/svg\" width=\"{}\" height=\"{}\">\n{}{}{}{}{}</svg>\n",
      std::max(get_x(endpoint_count), kMinWidth), height, kDefinitions, draw_text(12, 26, title), draw_messages(report),
      draw_grid(endpoint_count, counts),
      draw_text(12, height - 14, "Orange: messages that reach the last endpoint's result. Dashed: no payload."));
}

}  // namespace rankscan::cli
