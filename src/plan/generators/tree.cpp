// Radix-k trees: gather, an all-to-all exchange among the leaders of the top parts, scatter.
//
// Invariant: after a gather level, a block's leader has the total of each of the block's runs; after a scatter level, a
// part's leader has the prefix before each of the part's runs. With R = ceil(log_k h):
//
// - The tree takes 2R - 1 rounds of k - 1 ports. The leader of a range is the root if the range contains it, else its
//   first member. A reduce that need not synchronize only gathers, in R rounds.
// - The star gathers and scatters at the top level too, so it takes 2R rounds and the fewest messages.
// - The sliced tree is a tree for each slice of the vector. At each level, f parts of a block each lead 1/f of their
//   slices, and the slices between two members share a message. With f = k every member sends and receives fewer than
//   3 + (k - 1) / k^(R - 1) vectors, in the same 2R - 1 rounds. If the top level is sliced too, it gathers and
//   scatters like the others: fewer than 3 vectors, in 2R rounds.
// - A chained sliced tree always gathers and scatters at the top level, so one member owns each slice. The owners chain
//   the carry in between, every prefix starts with it, and the reports take the place of the total.
#include <algorithm>
#include <utility>

#include "plan/blocks.hpp"
#include "plan/generators/generators.hpp"

namespace rankscan::plan {
namespace {

int get_first_rank(const Partial& run) { return run.ranks.first; }

class TreeScan {
 public:
  // `leader` leads every block that contains it; it is negative if there are several slices.
  TreeScan(EndpointGroup& group, const ScanRequest& request, int leader)
      : group_(group),
        algebra_(group.get_algebra()),
        builder_(algebra_.get_builder()),
        request_(request),
        leader_(leader),
        folder_(algebra_, algebra_.get_plan().get_origin()),
        runs_(folder_.fold_runs(request.list_inputs(), PrefixDemand::kAll)) {
    const std::vector<int> factors = choose_slice_factors(group.get_size(), request.radix, request.slice_count);
    Range slices = request.slice_count > 1 ? Range{0, request.slice_count} : Range{};
    bool is_active = true;
    for (const Block& block : list_enclosing_blocks(group.get_size(), request.radix, group.get_index())) {
      const int first_part = block.members.contains(leader) ? block.find_part(leader) : 0;
      const Range leading_parts{first_part, first_part + factors[levels_.size()]};
      const Level& level = levels_.emplace_back(Level{block, is_active, slices, leading_parts});
      is_active = level.is_leader();
      slices = level.get_slices(block.own_part);
    }
  }

  [[nodiscard]] int get_level_count() const { return static_cast<int>(levels_.size()); }
  [[nodiscard]] bool is_top_split() const { return levels_.back().is_split(); }

  void emit_gather(int level_index) {
    Level& level = levels_[level_index];
    group_.advance_rounds(1);
    if (!level.is_active) return;
    const std::vector<Value> values = algebra_.list_values(select_needed_runs(group_, request_, runs_));
    if (level.is_split()) level.canonical_values = algebra_.get_canonical_values();
    for (const int part : level.block.list_other_parts()) {
      if (!level.leading_parts.contains(part)) continue;
      builder_.select_slices(level.get_slices(part));
      group_.send_values(find_peer(level_index, part), values);
    }
    if (!level.is_leader()) return;
    builder_.select_slices(level.get_slices(level.block.own_part));
    fold_parts(level_index, PrefixDemand::kAll);
  }

  void emit_exchange(int level_index) {
    const Level& level = levels_[level_index];
    group_.advance_rounds(1);
    if (!level.is_active) return;
    const std::vector<Value> values = algebra_.list_values(select_needed_runs(group_, request_, runs_));
    for (const int part : level.block.list_other_parts()) group_.send_values(find_peer(level_index, part), values);
    fold_parts(level_index, PrefixDemand::kFew);
  }

  // Follows the gather of the top level.
  void emit_chain() {
    if (levels_.back().is_leader()) {
      std::vector<int> owners(request_.slice_count);
      for (int slice = 0; slice < request_.slice_count; ++slice) owners[slice] = find_owner(slice);
      const int own_slice = levels_.back().get_slices(levels_.back().block.own_part).first;
      const auto [carries, reports] = emit_carry_chain(group_, owners, own_slice, runs_.front().value);
      folder_.set_prefix({{kCarryRank, 0}, carries});
      set_total({group_.get_all_ranks(), reports});
    }
    group_.advance_rounds(compute_ceil_log(algebra_.get_plan().summary_radix, request_.slice_count));
  }

  void emit_scatter(int level_index) {
    Level& level = levels_[level_index];
    group_.advance_rounds(1);
    if (!level.is_active) return;
    if (level.is_leader()) send_results(level_index);
    if (level.is_split() || !level.is_leader()) receive_results(level_index);
  }

  void set_total(const Partial& total) { runs_ = {total}; }
  ScanResult get_result() { return collect_results(request_, folder_, runs_.front()); }

 private:
  struct Level {
    Block block;
    bool is_active = false;  // This member leads `slices` of its part.
    Range slices;            // Empty for the whole vector.
    Range leading_parts;
    // Those that are valid on all of `slices`, while the member works on fewer.
    PartialAlgebra::CanonicalValues canonical_values;
    Runs part_runs;  // Those that a leader has folded, in rank order.

    [[nodiscard]] bool is_leader() const { return is_active && leading_parts.contains(block.own_part); }
    [[nodiscard]] bool is_split() const { return leading_parts.get_size() > 1; }
    [[nodiscard]] Range get_slices(int leading_part) const {
      const int width = slices.get_size() / leading_parts.get_size();
      const int first = slices.first + (leading_part - leading_parts.first) * width;
      return {first, first + width};
    }
  };

  // The member that leads the same slices of `part` as this member does of its own part.
  [[nodiscard]] int find_peer(int level_index, int part) const {
    Range members = levels_[level_index].block.get_part(part);
    if (request_.slice_count == 1) return members.contains(leader_) ? leader_ : members.first;
    for (int index = level_index - 1; index >= 0; --index) {
      const Block& own = levels_[index].block;
      members = make_block(members, own.radix).get_part(own.own_part);
    }
    return members.first;
  }

  // The member that leads `slice` at the top level, which selects its least significant digit.
  [[nodiscard]] int find_owner(int slice) const {
    Range members{0, group_.get_size()};
    for (int index = get_level_count() - 1; index >= 0; --index) {
      const int factor = levels_[index].leading_parts.get_size();
      members = make_block(members, levels_[index].block.radix).get_part(slice % factor);
      slice /= factor;
    }
    return members.first;
  }

  [[nodiscard]] Range get_total_ranks(Range members) const {
    const bool is_needed = request_.needs_total && (request_.root < 0 || members.contains(request_.root));
    return is_needed ? group_.get_all_ranks() : Range{};
  }

  void fold_parts(int level_index, PrefixDemand demand) {
    const Block& block = levels_[level_index].block;
    for (const int part : block.list_other_parts()) {
      fetch_needed_runs(group_, request_, find_peer(level_index, part), block.get_part(part), runs_);
    }
    std::ranges::sort(runs_, {}, get_first_rank);
    levels_[level_index].part_runs = runs_;
    runs_ = folder_.fold_runs(std::move(runs_), demand);
  }

  // The prefix of each run of `members`, then the total.
  std::vector<Value> list_results(const Level& level, Range members) {
    std::vector<Value> values;
    for (const Range run : request_.needs_prefix ? group_.list_runs(members) : std::vector<Range>{}) {
      const Partial& inputs = *std::ranges::lower_bound(level.part_runs, run.first, {}, get_first_rank);
      algebra_.append_prefix_values(algebra_.restrict_prefix(folder_.get_prefix(run.first), inputs), run, values);
    }
    if (!get_total_ranks(members).is_empty()) algebra_.append_values(runs_.front(), values);
    return values;
  }

  // All applications come first, so that the sends are one batch.
  void send_results(int level_index) {
    const Block& block = levels_[level_index].block;
    std::vector<std::pair<int, std::vector<Value>>> messages;
    for (const int part : block.list_other_parts()) {
      messages.emplace_back(find_peer(level_index, part), list_results(levels_[level_index], block.get_part(part)));
    }
    for (const auto& [peer, values] : messages) group_.send_values(peer, values);
  }

  // Each leader fills its slices of the same slots.
  void receive_results(int level_index) {
    Level& level = levels_[level_index];
    const Range members = level.block.get_part(level.block.own_part);
    const std::vector<Range> runs = request_.needs_prefix ? group_.list_runs(members) : std::vector<Range>{};
    const std::vector<Value> own_values = level.is_leader() ? list_results(level, members) : std::vector<Value>{};
    int value_count = algebra_.count_values(get_total_ranks(members));
    for (const Range run : runs) value_count += algebra_.count_prefix_values(run);
    const std::vector<Value> values = builder_.define_values(value_count);
    for (const int part : level.block.list_other_parts()) {
      if (!level.leading_parts.contains(part)) continue;
      builder_.select_slices(level.get_slices(part));
      group_.receive_values(find_peer(level_index, part), values);
    }
    builder_.select_slices(level.get_slices(level.block.own_part));
    for (std::size_t index = 0; index < own_values.size(); ++index)
      builder_.copy_into(values[index], own_values[index]);

    builder_.select_slices(level.slices);
    if (level.is_split()) algebra_.set_canonical_values(std::move(level.canonical_values));
    std::span<const Value> rest = values;
    for (const Range run : runs) {
      folder_.set_prefix(algebra_.assemble_prefix(run, rest.first(algebra_.count_prefix_values(run))));
      rest = rest.subspan(algebra_.count_prefix_values(run));
    }
    set_total(algebra_.assemble(get_total_ranks(members), rest));
  }

  EndpointGroup& group_;
  PartialAlgebra& algebra_;
  RoutineBuilder& builder_;
  const ScanRequest& request_;
  int leader_;
  std::vector<Level> levels_;  // Bottom level first.
  RunFolder folder_;
  Runs runs_;  // Of the highest block that this member has folded; on the way down, the total.
};

}  // namespace

ScanResult emit_tree(EndpointGroup& group, const ScanRequest& request, Algorithm algorithm) {
  const int leader = request.slice_count == 1 ? request.root : -1;
  TreeScan tree(group, request, leader);
  const bool only_gathers = leader >= 0 && !request.must_synchronize;
  const bool is_chained = group.get_algebra().get_plan().is_chained();
  const bool has_exchange = algorithm != Algorithm::kStar && !tree.is_top_split() && !only_gathers && !is_chained;
  const int gather_count = tree.get_level_count() - (has_exchange ? 1 : 0);
  for (int level = 0; level < gather_count; ++level) tree.emit_gather(level);
  if (is_chained) tree.emit_chain();
  if (has_exchange) tree.emit_exchange(gather_count);
  for (int level = gather_count - 1; level >= 0 && !only_gathers; --level) tree.emit_scatter(level);
  return tree.get_result();
}

Partial emit_tree_broadcast(EndpointGroup& group, Partial total, int root, int radix) {
  const ScanRequest request{.input = total, .needs_total = true, .radix = radix};
  TreeScan tree(group, request, root);
  for (int level = tree.get_level_count() - 1; level >= 0; --level) tree.emit_scatter(level);
  return tree.get_result().total;
}

}  // namespace rankscan::plan
