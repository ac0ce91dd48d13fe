// The lanes of a canonical plan, as a Fenwick tree over the endpoint's ranks.
//
// Invariant: a lane exports those canonical nodes of [the endpoint's first rank, the lane's end) that end in the lane.
// A node of a longer range with the same start is maximal in every shorter one that contains it, so the lane of its
// last rank has exported it. Each node is computed once.
//
// A lane first publishes the nodes of its own ranks, and then the one node that starts in an earlier lane. That node
// depends only on smaller ones, so the signals form chains of logarithmic length, wherever the lanes' bounds are.
#include <algorithm>
#include <bit>

#include "plan/generators/generators.hpp"

namespace rankscan::plan {
namespace {

class FenwickScan {
 public:
  explicit FenwickScan(LaneGroup& lanes)
      : lanes_(lanes), signal_count_(count_fenwick_signals(lanes.get_layout())), awaited_counts_(lanes.get_size()) {
    const EndpointLayout& layout = lanes.get_layout();
    const auto max_rank_count = static_cast<unsigned>((layout.rank_count - 1) / layout.lane_count + 1);
    first_key_ = lanes.reserve_keys(2 * static_cast<int>(std::bit_width(max_rank_count)) + 1);
  }

  void export_nodes() {
    const int lane = lanes_.get_index();
    const std::vector<Range> nodes = list_exported_nodes(lane);
    for (int index = is_shared(nodes.front()) ? 1 : 0; index < std::ssize(nodes); ++index) {
      lanes_.export_partial({nodes[index]}, first_key_ + index);
    }
    if (signal_count_ > 1) lanes_.signal();
    if (is_shared(nodes.front())) {
      import_nodes({nodes.front().first, lanes_.get_layout().get_first_rank(lane)});
      lanes_.export_partial({nodes.front()}, first_key_);
    }
    lanes_.signal();
  }

  void import_nodes(Range ranks) {
    std::vector<Range> nodes = list_canonical_nodes(ranks);
    // The nearest lanes signal first, since their nodes are the smallest.
    std::ranges::reverse(nodes);
    for (const Range node : nodes) {
      const int owner = lanes_.get_layout().find_lane(node.end - 1);
      if (owner == lanes_.get_index()) {
        continue;
      }
      if (const int signal_count = is_shared(node) ? signal_count_ : 1; awaited_counts_[owner] < signal_count) {
        awaited_counts_[owner] = signal_count;
        lanes_.get_algebra().get_builder().await(owner, signal_count);
      }
      const std::vector<Range> exported = list_exported_nodes(owner);
      const auto index = static_cast<int>(std::find(exported.begin(), exported.end(), node) - exported.begin());
      lanes_.import_partial(owner, node, first_key_ + index);
    }
  }

 private:
  [[nodiscard]] bool is_shared(Range node) const {
    return lanes_.get_layout().find_lane(node.first) != lanes_.get_layout().find_lane(node.end - 1);
  }

  [[nodiscard]] std::vector<Range> list_exported_nodes(int lane) const {
    std::vector<Range> nodes = list_canonical_nodes(lanes_.get_ranks({0, lane + 1}));
    std::erase_if(nodes, [&](Range node) { return node.end <= lanes_.get_layout().get_first_rank(lane); });
    return nodes;
  }

  LaneGroup& lanes_;
  int first_key_ = 0;
  int signal_count_;                 // These are the first signals of the routine.
  std::vector<int> awaited_counts_;  // By lane.
};

}  // namespace

// A lane of one rank exports one node.
int count_fenwick_signals(const EndpointLayout& layout) { return layout.rank_count > layout.lane_count ? 2 : 1; }

ScanResult emit_fenwick(LaneGroup& lanes, const ScanRequest& request) {
  FenwickScan scan(lanes);
  scan.export_nodes();
  ScanResult result{.prefix = {lanes.get_ranks({0, lanes.get_index()})}, .total = {lanes.get_all_ranks()}};
  if (request.needs_prefix) {
    scan.import_nodes(result.prefix.ranks);
  }
  if (awaits_all_members(lanes, request)) {
    scan.import_nodes(result.total.ranks);
  }
  return result;
}

}  // namespace rankscan::plan
