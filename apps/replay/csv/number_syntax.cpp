#include "replay/csv/number_syntax.hpp"

#include <fmt/format.h>

#include <limits>

#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay::csv {

NumberSyntax::NumberSyntax(char delimiter, std::optional<char> declared_separator, std::span<const std::string> samples)
    : delimiter_(delimiter),
      separator_(declared_separator.value_or(delimiter == ';' ? ',' : '.')),
      is_declared_(declared_separator.has_value()) {
  for (const std::string& sample : is_declared_ ? samples.first(0) : samples) {
    const SeparatorEvidence evidence = get_evidence(parse_number(sample, kPriceDecimals, separator_), sample);
    if (evidence == SeparatorEvidence::kPoint || evidence == SeparatorEvidence::kComma) {
      separator_ = evidence == SeparatorEvidence::kPoint ? '.' : ',';
      break;
    }
  }
}

SeparatorEvidence NumberSyntax::get_evidence(const ParsedNumber& number, std::string_view text) const {
  const bool is_point = number.evidence == SeparatorEvidence::kAmbiguous && delimiter_ == ',' && separator_ == '.' &&
                        text.find('.') != std::string_view::npos;
  return is_point ? SeparatorEvidence::kPoint : number.evidence;
}

ParsedNumber NumberSyntax::read_number(std::string_view text, int decimals, Int128 max_value,
                                       std::string_view column_name, ParseState& state, ExcessDigits excess) const {
  const auto describe_value = [&] {
    return fmt::format("{} in column {}", quote_value(text), quote_value(column_name));
  };
  ParsedNumber number = parse_number(text, decimals, separator_, excess);
  // A balance can be the least Int128, which has no negation.
  if (max_value < std::numeric_limits<Int128>::max() && (number.value > max_value || number.value < -max_value)) {
    number.error = DecimalError::kOutOfRange;
  }
  if (number.error != DecimalError::kNone) {
    throw InputError(fmt::format("{} {}", describe_value(), describe_decimal_error(number.error, decimals, max_value)));
  }
  const SeparatorEvidence evidence = get_evidence(number, text);
  if (evidence == SeparatorEvidence::kAmbiguous && !is_declared_) {
    if (state.ambiguity_message.empty()) {
      const Int128 other_value = parse_number(text, decimals, separator_ == '.' ? ',' : '.').value;
      state.ambiguity_message =
          fmt::format("{} could be {} or {}; pass --decimal-separator point or --decimal-separator comma",
                      describe_value(), format_decimal(number.value, decimals), format_decimal(other_value, decimals));
    }
    state.record_convention(Convention::kAssumedSeparator);
  } else if (evidence == SeparatorEvidence::kPoint || evidence == SeparatorEvidence::kComma) {
    const bool is_point = evidence == SeparatorEvidence::kPoint;
    state.record_convention(is_point ? Convention::kDecimalPoint : Convention::kDecimalComma);
    if (is_point != (separator_ == '.')) {
      if (is_declared_) {
        throw InputError(
            fmt::format("{} does not use the declared decimal separator, '{}'", describe_value(), separator_));
      }
      state.record_convention(Convention::kOtherSeparator);
    }
  }
  return number;
}

void check_separator_is_confirmed(const ParseState& state) {
  if (state.get_line(Convention::kAssumedSeparator) != 0 && state.get_line(Convention::kDecimalPoint) == 0 &&
      state.get_line(Convention::kDecimalComma) == 0) {
    throw_line_error(state.get_line(Convention::kAssumedSeparator), state.ambiguity_message);
  }
}

}  // namespace rankscan::replay::csv
