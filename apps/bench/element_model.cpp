#include "bench/element_model.hpp"

#include <algorithm>
#include <cstring>

#include "rankscan/affine.hpp"
#include "rankscan/builtin_operators.hpp"
#include "rankscan/rounding_affine.hpp"

namespace rankscan::bench {

namespace {

// The only nonzero coefficient of one row of the linear part, and the row's translation.
struct Row {
  std::size_t column;
  std::int64_t sign;
  std::int64_t translation;
};

Row generate_row(std::uint64_t key, std::size_t row) {
  constexpr std::array<std::array<std::size_t, kStateSize>, 6> kPermutations{
      {{0, 1, 2}, {0, 2, 1}, {1, 0, 2}, {1, 2, 0}, {2, 0, 1}, {2, 1, 0}}};
  const std::uint64_t bits = mix_bits(key + row + 1);
  return {.column = kPermutations[key % kPermutations.size()][row],
          .sign = (bits & kTranslationBound) == 0 ? 1 : -1,
          .translation = static_cast<std::int64_t>(bits % kTranslationBound)};
}

void generate_affine_map(std::uint64_t key, std::byte* element) {
  AffineMap map{.linear = {}};
  for (std::size_t index = 0; index < kStateSize; ++index) {
    const Row row = generate_row(key, index);
    map.linear[index][row.column] = row.sign;
    map.translation[index] = row.translation;
  }
  map.counter = static_cast<std::int64_t>(key % kTranslationBound);
  std::memcpy(element, &map, sizeof map);
}

void generate_rounding_affine_map(std::uint64_t key, std::byte* element) {
  RoundingAffineMap map{.rows = {}};
  for (std::size_t index = 0; index < kStateSize; ++index) {
    const Row row = generate_row(key, index);
    map.rows[index][row.column] = row.sign * kQ32One;
    map.rows[index][kStateSize] = row.translation;
  }
  std::memcpy(element, &map, sizeof map);
}

void generate_integer(std::uint64_t key, std::byte* element) { std::memcpy(element, &key, sizeof key); }

}  // namespace

std::map<std::string, OperatorKind> get_operator_names() {
  return {{"affine", OperatorKind::kAffine},
          {"rounding-affine", OperatorKind::kRoundingAffine},
          {"sum", OperatorKind::kSum}};
}

ElementModel get_element_model(OperatorKind kind) {
  if (kind == OperatorKind::kAffine) {
    static const AffineOperator operation = make_affine_operator();
    return {operation.get_view(), &generate_affine_map, offsetof(AffineMap, translation)};
  }
  if (kind == OperatorKind::kRoundingAffine) {
    static const RoundingAffineOperator operation = make_rounding_affine_operator();
    return {operation.get_view(), &generate_rounding_affine_map, kStateSize * sizeof(std::int64_t)};
  }
  return {find_builtin_operator(BuiltinOperator::kSum, DataType::kUint64).value(), &generate_integer, 0};
}

DelayedOperator::DelayedOperator(const OperatorView& operation, std::chrono::nanoseconds cost,
                                 std::uint64_t vector_count)
    : operation_(operation), element_cost_(cost / std::max(1.0, static_cast<double>(vector_count))) {}

OperatorView DelayedOperator::get_view() const {
  OperatorView view = operation_;
  if (element_cost_.count() > 0) {
    view.apply = &apply;
    view.context = this;
  }
  return view;
}

void DelayedOperator::apply(const void* context, const void* lower, const void* upper, void* result,
                            std::size_t count) {
  const auto& self = *static_cast<const DelayedOperator*>(context);
  self.operation_.apply(self.operation_.context, lower, upper, result, count);
  const auto start = std::chrono::steady_clock::now();
  while (std::chrono::steady_clock::now() - start < self.element_cost_ * static_cast<double>(count)) {
  }
}

}  // namespace rankscan::bench
