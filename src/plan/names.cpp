// The command-line names of the planner's enumerators.
#include <algorithm>
#include <array>

#include "plan/planner.hpp"

namespace rankscan::plan {
namespace {

// Each array is indexed by the enumerator.
constexpr auto kAlgorithmNames = std::to_array<std::string_view>(
    {"auto", "two-phase", "shift-doubling", "123-doubling", "doubling", "circulant", "butterfly", "tree", "sliced-tree",
     "star", "binary-tree", "two-tree", "linear", "all-gather", "chained-tree"});
constexpr auto kLaneShapeNames = std::to_array<std::string_view>(
    {"auto", "central", "butterfly", "sklansky", "chain", "fenwick", "sliced", "all-gather"});
constexpr auto kParenthesisationNames = std::to_array<std::string_view>({"auto", "canonical", "layout"});

// Settings that arrive from another host can have any value.
template <typename Enum>
std::string_view find_name(std::span<const std::string_view> names, Enum enumerator) {
  const auto index = static_cast<std::size_t>(enumerator);
  return index < names.size() ? names[index] : "unknown";
}

template <typename Enum>
std::optional<Enum> find_enumerator(std::span<const std::string_view> names, std::string_view name) {
  const auto match = std::find(names.begin(), names.end(), name);
  return match == names.end() ? std::nullopt : std::optional(static_cast<Enum>(match - names.begin()));
}

}  // namespace

std::string_view get_algorithm_name(Algorithm algorithm) { return find_name(kAlgorithmNames, algorithm); }

std::optional<Algorithm> parse_algorithm(std::string_view name) {
  return find_enumerator<Algorithm>(kAlgorithmNames, name);
}

std::vector<std::string> list_algorithm_names() { return {kAlgorithmNames.begin(), kAlgorithmNames.end()}; }

std::string_view get_lane_shape_name(LaneShape shape) { return find_name(kLaneShapeNames, shape); }

std::optional<LaneShape> parse_lane_shape(std::string_view name) {
  return find_enumerator<LaneShape>(kLaneShapeNames, name);
}

std::string_view get_parenthesisation_name(Parenthesisation parenthesisation) {
  return find_name(kParenthesisationNames, parenthesisation);
}

std::optional<Parenthesisation> parse_parenthesisation(std::string_view name) {
  return find_enumerator<Parenthesisation>(kParenthesisationNames, name);
}

}  // namespace rankscan::plan
