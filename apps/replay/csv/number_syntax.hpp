// Reads the numbers of one file, which has one decimal separator. A value such as 1,234 fits both, so it is read under
// an assumption, which another value must confirm. Only the point in a comma-delimited file needs no confirmation.
#pragma once

#include <optional>
#include <span>
#include <string_view>

#include "replay/csv/parse_state.hpp"
#include "replay/schema/number_text.hpp"

namespace rankscan::replay::csv {

class NumberSyntax {
 public:
  NumberSyntax() = default;
  // Without `declared_separator`, it assumes the separator of the first of `samples` that shows one.
  NumberSyntax(char delimiter, std::optional<char> declared_separator, std::span<const std::string> samples);

  // The argument for parse_plain_number(): the separator once no further number can say anything new about it.
  [[nodiscard]] char get_confirmed_separator(const ParseState& state) const noexcept {
    const Convention convention = separator_ == '.' ? Convention::kDecimalPoint : Convention::kDecimalComma;
    return is_declared_ || state.get_line(convention) != 0 ? separator_ : '\0';
  }

  // Throws InputError, without the line, unless `text` is a number whose magnitude is at most `max_value`.
  [[nodiscard]] ParsedNumber read_number(std::string_view text, int decimals, Int128 max_value,
                                         std::string_view column_name, ParseState& state,
                                         ExcessDigits excess = ExcessDigits::kRefuse) const;

 private:
  [[nodiscard]] SeparatorEvidence get_evidence(const ParsedNumber& number, std::string_view text) const;

  char delimiter_ = ',';
  char separator_ = '.';
  bool is_declared_ = false;
};

// Throws InputError if an ambiguous number was read, and no other has confirmed the assumption.
void check_separator_is_confirmed(const ParseState& state);

}  // namespace rankscan::replay::csv
