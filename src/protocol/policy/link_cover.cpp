#include "protocol/policy/link_cover.hpp"

#include <algorithm>
#include <optional>

namespace rankscan::protocol {
namespace {

// The links that the search may copy for alternative branches. The coordinator sends no poll meanwhile.
constexpr std::size_t kSearchBudget = 100'000;

// Branch and bound: a cover has either the host with the most links, or all its peers.
class CoverSearch {
 public:
  using Graph = std::map<int, std::set<int>>;  // Symmetric, and without hosts that have no link.

  explicit CoverSearch(const std::function<std::int64_t(int)>& get_cost) : get_cost_(get_cost) {}

  std::set<int> find_cover(Graph graph) {
    branches_.push_back({std::move(graph), {}});
    while (!branches_.empty()) {
      Branch branch = std::move(branches_.back());
      branches_.pop_back();
      complete_branch(branch);
    }
    return best_cover_.value();
  }

 private:
  struct Branch {
    Graph graph;  // The links that `cover` does not cover.
    std::set<int> cover;

    void select_host(int host_id) {
      cover.insert(host_id);
      const auto node = graph.extract(host_id);
      for (const int peer_id : node.mapped()) {
        graph.at(peer_id).erase(host_id);
        if (graph.at(peer_id).empty()) graph.erase(peer_id);
      }
    }
  };

  void complete_branch(Branch& branch) {
    while (!branch.graph.empty()) {
      if (best_cover_ && branch.cover.size() + 1 >= best_cover_->size()) return;
      const auto [least, greatest] = std::ranges::minmax_element(branch.graph, {}, [this](const auto& entry) {
        return std::pair(entry.second.size(), -get_cost_(entry.first));
      });
      if (least->second.size() == 1) {
        branch.select_host(*least->second.begin());  // That peer covers all that the host would.
      } else {
        add_alternative(branch, greatest->first);
        branch.select_host(greatest->first);
      }
    }
    if (!best_cover_ || branch.cover.size() < best_cover_->size()) best_cover_ = branch.cover;
  }

  void add_alternative(const Branch& branch, int kept_host_id) {
    if (copied_link_count_ > kSearchBudget) return;
    for (const auto& [host_id, peer_ids] : branch.graph) copied_link_count_ += peer_ids.size();
    Branch& alternative = branches_.emplace_back(branch);
    for (const int peer_id : branch.graph.at(kept_host_id)) alternative.select_host(peer_id);
  }

  const std::function<std::int64_t(int)>& get_cost_;
  std::vector<Branch> branches_;
  std::optional<std::set<int>> best_cover_;
  std::size_t copied_link_count_ = 0;
};

}  // namespace

std::vector<BrokenLink> collect_broken_links(const std::map<int, std::vector<UnreachablePeer>>& reports) {
  std::map<std::pair<int, int>, std::set<int>> receiver_ids;  // By link: its hosts at which the other's probes arrive.
  for (const auto& [host_id, peers] : reports) {
    for (const UnreachablePeer& peer : peers) {
      // A peer that has not completed its own probe may not have been answering either.
      if (peer.host_id == host_id || !reports.contains(peer.host_id)) continue;
      std::set<int>& ids = receiver_ids[std::minmax(host_id, peer.host_id)];
      if (peer.is_received) ids.insert(host_id);
    }
  }
  std::vector<BrokenLink> links;
  for (const auto& [pair, ids] : receiver_ids) {
    BrokenLink& link = links.emplace_back(BrokenLink{pair.first, pair.second, ids.size() == 1});
    if (link.is_one_way && ids.contains(link.destination_id)) std::swap(link.source_id, link.destination_id);
  }
  return links;
}

std::set<int> find_link_cover(const std::vector<BrokenLink>& links, const std::function<std::int64_t(int)>& get_cost) {
  CoverSearch::Graph graph;
  for (const BrokenLink& link : links) {
    graph[link.source_id].insert(link.destination_id);
    graph[link.destination_id].insert(link.source_id);
  }
  return CoverSearch(get_cost).find_cover(std::move(graph));
}

}  // namespace rankscan::protocol
