// Compares a field with a value that a filter or a partition directory gives for its column.
#pragma once

#include <cstdint>
#include <string_view>

#include "replay/schema/column_binding.hpp"

namespace rankscan::replay {

enum class ValueRelation : std::uint8_t {
  kDifferent,
  kSimilar,  // The field may be another spelling of the value, or may mean something else.
  kEqual,
};

// Letter case and the composition of accents make no difference, except where they make one to the books: in a minor
// currency unit, in declared codes, and in names with SymbolCase::kDistinct. An empty `value` equals any null field.
[[nodiscard]] ValueRelation compare_field(std::string_view field, std::string_view value, const BoundColumn& column,
                                          const Schema& schema);

// Whether that gives kEqual. It is faster.
[[nodiscard]] bool is_equal_field(std::string_view field, std::string_view value, const BoundColumn& column,
                                  const Schema& schema);

}  // namespace rankscan::replay
