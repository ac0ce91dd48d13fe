// The lanes of a canonical plan, as a Fenwick tree over the endpoint's ranks.
//
// Invariant: a lane exports those canonical nodes of [the endpoint's first rank, the lane's end) that end in the lane.
// A node of a longer range with the same start is maximal in every shorter one that contains it, so the lane of its
// last rank has exported it. Each node is computed once, and each lane signals once.
#include <algorithm>
#include <bit>

#include "plan/generators/generators.hpp"

namespace rankscan::plan {
namespace {

class FenwickScan {
 public:
  explicit FenwickScan(LaneGroup& lanes) : lanes_(lanes), is_awaited_(lanes.get_size()) {
    const EndpointLayout& layout = lanes.get_layout();
    const auto max_rank_count = static_cast<unsigned>((layout.rank_count - 1) / layout.lane_count + 1);
    first_key_ = lanes.reserve_keys(2 * static_cast<int>(std::bit_width(max_rank_count)) + 1);
  }

  void export_nodes() {
    const int lane = lanes_.get_index();
    const std::vector<Range> nodes = list_exported_nodes(lane);
    import_nodes({nodes.front().first, lanes_.get_ranks({lane, lane + 1}).first}, 1);
    for (int index = 0; index < std::ssize(nodes); ++index) {
      lanes_.export_partial({nodes[index]}, first_key_ + index);
    }
    lanes_.signal();
  }

  void import_nodes(Range ranks, int steps_ahead) {
    std::vector<Range> nodes = list_canonical_nodes(ranks);
    // The nearest lanes signal first, since their nodes are the smallest.
    std::ranges::reverse(nodes);
    for (const Range node : nodes) {
      const int owner = lanes_.get_layout().find_lane(node.end - 1);
      if (owner == lanes_.get_index()) {
        continue;
      }
      if (!is_awaited_[owner]) {
        is_awaited_[owner] = true;
        lanes_.await(owner, steps_ahead);
      }
      const std::vector<Range> exported = list_exported_nodes(owner);
      const auto index = static_cast<int>(std::find(exported.begin(), exported.end(), node) - exported.begin());
      lanes_.import_partial(owner, node, first_key_ + index);
    }
  }

 private:
  [[nodiscard]] std::vector<Range> list_exported_nodes(int lane) const {
    std::vector<Range> nodes = list_canonical_nodes(lanes_.get_ranks({0, lane + 1}));
    std::erase_if(nodes, [&](Range node) { return node.end <= lanes_.get_layout().get_first_rank(lane); });
    return nodes;
  }

  LaneGroup& lanes_;
  int first_key_ = 0;
  std::vector<bool> is_awaited_;
};

}  // namespace

ScanResult emit_fenwick(LaneGroup& lanes, const ScanRequest& request) {
  FenwickScan scan(lanes);
  scan.export_nodes();
  const ScanResult result{.prefix = {lanes.get_ranks({0, lanes.get_index()})}, .total = {lanes.get_all_ranks()}};
  if (request.needs_prefix) {
    scan.import_nodes(result.prefix.ranks, 0);
  }
  if (awaits_all_members(lanes, request)) {
    scan.import_nodes(result.total.ranks, 0);
  }
  return result;
}

}  // namespace rankscan::plan
