// The values that a schema lists for a column. A lookup takes logarithmic time.
#pragma once

#include <map>
#include <span>
#include <string>
#include <string_view>

namespace rankscan::replay {

// Letter case distinguishes single letters, as it does in FIX, and codes that are declared in two cases.
[[nodiscard]] bool is_same_code(std::string_view value, std::string_view code);

class CodeSet {
 public:
  // `codes` outlives the set.
  explicit CodeSet(std::span<const std::string> codes);

  // Whether is_same_code holds for one of the codes.
  [[nodiscard]] bool has_code(std::string_view value) const;

 private:
  std::multimap<std::string, std::string_view> codes_;  // By their text without letter case.
};

}  // namespace rankscan::replay
