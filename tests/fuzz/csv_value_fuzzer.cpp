// The fast paths for numbers and times agree with the general parsers, and a formatted value is read again.
#include <array>

#include "fuzz/fuzz_input.hpp"
#include "fuzz/token_text.hpp"
#include "replay/schema/number_text.hpp"
#include "replay/schema/time_relation.hpp"
#include "replay/schema/time_text.hpp"

namespace rankscan::replay {
namespace {

constexpr auto kTokens = std::to_array<std::string_view>(
    {"0",        "1", "9",          "12",         "234",    "99999999", "1930384800", ".",
     ",",        "-", "+",          " ",          "e",      "$",        "(",          ")",
     "/",        ":", "2031-03-14", "03/04/2031", "1/2/27", "20310314", "T09:30:15",  " 12:05",
     "23:59:60", "Z", " EST",       " pm",        "Mar",    "+01:00"});
constexpr auto kFormats = std::to_array<std::string_view>(
    {"", "", "", "", "", "seconds", "nanoseconds", "%Y%m%d", "%H%M%S%f", "%d %b %y %I:%M %p%z"});

void check_number(const std::string& text, char separator) {
  const ParsedNumber number = parse_number(text, kPriceDecimals, separator);
  if (const std::int64_t plain = parse_plain_number(text, separator); plain != kNoPlainNumber) {
    fuzz::check_property(number.error == DecimalError::kNone && number.value == plain, "both parsers give one number");
  }
  if (number.error == DecimalError::kNone) {
    fuzz::check_property(
        parse_number(format_decimal(number.value, kPriceDecimals), kPriceDecimals, '.').value == number.value,
        "a formatted number is read again");
  }
}

void check_times(std::span<const std::string> texts, const TimeSyntax& syntax) {
  TimeParser parser(syntax);
  std::optional<EventTime> previous;
  for (std::size_t index = 0; index < texts.size(); ++index) {
    const TimeFields fields{index % 3 == 2 ? std::string_view(texts[0]) : "", texts[index],
                            index % 5 == 4 ? std::string_view(texts[1]) : ""};
    const std::optional<EventTime> time = parser.parse_fields(fields);
    fuzz::check_property(time == TimeParser(syntax).parse_fields(fields), "the cache does not change a time");
    if (!time || !time->has_value()) continue;
    const std::string text = format_time(*time);
    const bool is_ordinary =
        time->base == TimeBase::kUtc && time->nanoseconds > 2 * kDayNs && time->nanoseconds < 80'000 * kDayNs;
    fuzz::check_property(!is_ordinary || parse_time(text).value_or(EventTime{}).nanoseconds == time->nanoseconds,
                         "a formatted time is read again");
    fuzz::check_property(!previous || (compare_times(*previous, *time) == TimeRelation::kEarlier) ==
                                          (compare_times(*time, *previous) == TimeRelation::kLater),
                         "the order of two times is antisymmetric");
    previous = time;
  }
}

}  // namespace
}  // namespace rankscan::replay

// Each value has a byte for its token count, and then those tokens.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  namespace replay = rankscan::replay;
  std::vector<std::string> texts;
  for (std::span<const std::uint8_t> rest(data, size); !rest.empty();) {
    const std::size_t token_count = std::min<std::size_t>(1 + rest[0] % (rest[0] < 224 ? 4 : 32), rest.size() - 1);
    texts.push_back(
        rankscan::fuzz::expand_tokens(rest.subspan(1, token_count), replay::kTokens, rest[0] % 8 == 7 ? 192 : 0));
    replay::check_number(texts.back(), rest[0] % 3 == 0 ? ',' : '.');
    rest = rest.subspan(1 + token_count);
  }
  replay::check_times(texts, {"", std::string(replay::kFormats[size % replay::kFormats.size()])});
  return 0;
}
