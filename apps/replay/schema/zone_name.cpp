#include "replay/schema/zone_name.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <optional>
#include <utility>
#include <vector>

#include "replay/input/text.hpp"
#include "replay/schema/time_scanner.hpp"
#include "replay/schema/vocabulary.hpp"

namespace rankscan::replay {
namespace {

// Names that scan_zone() gives no offset. Outside brackets, nothing else tells them from the other words of a name.
constexpr std::string_view kZoneNames =
    "ET CT MT PT AKST AKDT HST AST ADT NST NDT BRT BRST ART CLT COT PET MET MEST MSK TRT IST IDT GST PKT NPT ICT WIB "
    "WITA MYT PHT AWST ACST ACDT AET NZT SAST CAT EAT WAT EASTERN CENTRAL MOUNTAIN PACIFIC NY NYC NEWYORK CHICAGO "
    "TORONTO SAOPAULO LDN LONDON UK DUBLIN PARIS AMSTERDAM FRANKFURT BERLIN ZURICH MADRID MILAN STOCKHOLM MOSCOW "
    "ISTANBUL DUBAI JOHANNESBURG MUMBAI INDIA SINGAPORE HK HONGKONG SHANGHAI BEIJING CHINA TAIPEI SEOUL TOKYO JAPAN "
    "SYDNEY AUCKLAND MANILA JAKARTA BANGKOK KUALALUMPUR HANOI SHENZHEN OSAKA KOREA TAIWAN KOLKATA DELHI KARACHI RIYADH "
    "DOHA TELAVIV CAIRO NAIROBI LISBON BRUSSELS LUXEMBOURG VIENNA GENEVA ROME OSLO COPENHAGEN HELSINKI WARSAW "
    "PRAGUE BUDAPEST ATHENS MONTREAL VANCOUVER BOSTON HOUSTON DENVER LOSANGELES MEXICO BOGOTA LIMA SANTIAGO "
    "BUENOSAIRES BRASILIA MELBOURNE PERTH WELLINGTON 北京 上海 中国 香港 台北 台湾 台灣 新加坡 东京 東京 日本 首尔 "
    "悉尼 伦敦 "
    "倫敦 纽约 紐約 芝加哥 美东 美東 美西 ロンドン ニューヨーク 서울 한국 런던 뉴욕";
// Abbreviations of a standard time. A name, unlike a value, keeps them during daylight saving time, and CST is also
// China's. So they have no offset.
constexpr std::string_view kStandardTimeNames = "WET CET MEZ EET EST CST MST PST AEST NZST";
constexpr std::string_view kZoneAreas =
    "AFRICA AMERICA ANTARCTICA ASIA ATLANTIC AUSTRALIA BRAZIL CANADA ETC EUROPE INDIAN PACIFIC US";
// Words in brackets that describe the unit, the format or the event.
constexpr std::string_view kOtherWords =
    "LOCAL LOCALTIME EXCHANGE VENUE MARKET TIME TIMESTAMP DATE DATETIME ZONE TRADE EXEC EXECUTION FILL ISO RFC UNIX "
    "EPOCH SINCE MIDNIGHT IN SEC SECS SECONDS MSEC MILLIS MILLISECONDS USEC US MICROS MICROSECONDS NSEC NS NANOS "
    "NANOSECONDS AM PM HOUR HR \u00B5S \u03BCS TAG FIX FORMAT ДД ММ ГГ ГГГГ ЧЧ СС";
// Zones that are also words, as in "Est. time", "Date et heure" and "Ist-Zeit".
constexpr std::string_view kAmbiguousNames = "ET EST IST ART MET CAT EAT PET WEST WET";
constexpr std::string_view kInvalidZone = "?";
constexpr auto kTimeWords =
    std::to_array<std::string_view>({"TIMESTAMP", "DATETIME", "TIME", "DATE", "时间", "時間", "時刻", "시간"});

bool is_word_byte(char byte) { return is_letter(byte) || !is_ascii({&byte, 1}); }

struct Word {
  std::string_view text;
  std::size_t offset = 0;
  bool is_in_brackets = false;
};

// "execTimeUTC" and "UTCTime" are divided where their case changes.
std::vector<Word> split_words(std::string_view name) {
  std::vector<Word> words;
  int depth = 0;
  for (std::size_t begin = 0, end = 1; begin < name.size(); begin = end++) {
    depth += name[begin] == '(' || name[begin] == '[' ? 1 : name[begin] == ')' || name[begin] == ']' ? -1 : 0;
    if (!is_word_byte(name[begin])) continue;
    const auto begins_word = [&](std::size_t index) {
      return is_letter(name[index]) && !is_lower_case(name[index]) && is_letter(name[index - 1]) &&
             (is_lower_case(name[index - 1]) || (index + 1 < name.size() && is_lower_case(name[index + 1])));
    };
    while (end < name.size() && is_word_byte(name[end]) && !begins_word(end)) ++end;
    words.push_back({name.substr(begin, end - begin), begin, depth > 0});
  }
  return words;
}

// Such as "Europe/London" or "Etc/GMT+5".
std::string find_area_name(std::string_view name, const std::vector<Word>& words) {
  for (const Word& word : words) {
    const std::string_view rest = name.substr(word.offset);
    const std::string_view separator = rest.substr(word.text.size(), 1);
    if ((separator == "/" || (separator == "_" && word.text.size() > 3)) &&
        contains_word(kZoneAreas, normalize_name(word.text))) {
      std::string text(rest.substr(0, rest.find_first_of(word.is_in_brackets ? ")]," : " )],")));
      std::ranges::replace(text, ' ', '_');
      text[word.text.size()] = '/';
      return text;
    }
  }
  return "";
}

// Such as "UTC+8", "GMT - 05:00", "utc_plus_5.5" or "(+0100)". It may be no valid offset.
std::string find_offset(std::string_view name) {
  for (std::size_t index = 0; index < name.size(); ++index) {
    for (const std::string_view sign : {"+", "plus", "-", "\u2212", "\u2013", "minus"}) {
      if (!equals_ignoring_case(name.substr(index, sign.size()), sign)) continue;
      std::string_view digits = name.substr(index + sign.size());
      digits.remove_prefix(std::min(digits.find_first_not_of(" _"), digits.size()));
      digits = digits.substr(0, digits.find_first_not_of("0123456789:._"));
      digits = digits.substr(0, digits.find_last_not_of(":._") + 1);
      const std::string before = normalize_name(name.substr(0, index));
      // "T+1" and "Time-2" have no offset.
      const bool is_alone = index == 0 || std::string_view("([ _").find(name[index - 1]) != std::string_view::npos;
      if (digits.empty() || !is_digit(digits.front()) ||
          !(before.ends_with("UTC") || before.ends_with("GMT") ||
            (is_alone &&
             (digits.size() >= 2 || (sign == "+" && before != "T" && !name.substr(0, index).ends_with(" T "))) &&
             digits.data() == &name[index + sign.size()]) ||
            name.substr(0, index).ends_with('('))) {
        continue;
      }
      std::string text = fmt::format("{}{}", sign == "+" || sign == "plus" ? '+' : '-', digits);
      std::ranges::replace(text, '_', ':');
      return text.ends_with(".5") ? text.replace(text.size() - 2, 2, ":30") : text;
    }
  }
  return "";
}

bool is_zone_word(std::string_view word) {
  return contains_word(kZoneNames, word) || (!word.empty() && scan_zone(word).value_or(Zone{}).minutes.has_value());
}

// Returns the zone in upper case, or an empty string.
std::string find_word_zone(const std::vector<Word>& words, std::size_t index) {
  const Word& word = words[index];
  std::string text = normalize_name(word.text);
  if (index + 1 < words.size()) {
    if (std::string pair = text + normalize_name(words[index + 1].text); contains_word(kZoneNames, pair)) return pair;
  }
  if (word.text != text && !word.is_in_brackets && index + 1 < words.size() && contains_word(kAmbiguousNames, text))
    return "";
  if (text.starts_with("UTC") || text.ends_with("UTC") || text == "ZULU") return "UTC";
  for (const std::string_view affix : kTimeWords) {
    if (const std::size_t offset = text.rfind(affix); offset != std::string::npos && !is_zone_word(text)) {
      text = offset + affix.size() == text.size() ? text.substr(0, offset) : text.substr(offset + affix.size());
      break;
    }
  }
  return is_zone_word(text) ? text : "";
}

// A part of a date or time format in any language, such as "HH", "MON", "CCYYMMDD" or "JJJJ". `word` is in upper case.
bool is_format_word(std::string word) {
  for (const std::string_view part : {"MONTH", "MON", "MI"}) {
    if (const std::size_t offset = word.find(part); offset != std::string::npos) word.erase(offset, part.size());
  }
  for (std::size_t begin = 0, end = 0; begin < word.size(); begin = end) {
    end = std::min(word.find_first_not_of(word[begin], begin), word.size());
    if (end - begin == 1 && std::string_view("YMDHSFT").find(word[begin]) == std::string_view::npos) return false;
  }
  return true;
}

bool may_be_zone(const Word& word, std::string_view name) {
  const std::string text = normalize_name(word.text);
  // Nearly all abbreviations end in T. The "est" of "est_time" may be one, or mean "estimated".
  const bool is_abbreviation = word.text == text && text.size() >= 3 && text.size() <= 5 && text.ends_with('T') &&
                               std::ranges::any_of(name, is_lower_case);
  if (is_abbreviation ||
      (word.offset == 0 && name.substr(word.text.size()).starts_with('_') && contains_word(kAmbiguousNames, text)))
    return true;
  return word.is_in_brackets && !is_format_word(text) && !contains_word(kOtherWords, text);
}

// As in "UTC8", "UTC 8", "Time..UTC.8." and "CET+1", whose offsets are unclear.
bool precedes_number(const Word& word, std::string_view name) {
  std::string_view rest = name.substr(word.offset + word.text.size());
  rest.remove_prefix(std::min(rest.find_first_not_of(" _+-.:"), rest.size()));
  const std::string_view number = rest.substr(0, rest.find_first_not_of("0123456789:._"));
  return number != "24" && number.find_first_of("123456789") != std::string_view::npos;  // "24h" is a format.
}

// scan_zone() takes a text with a slash as one name.
std::string join_zone_names(const std::vector<std::string>& names, bool is_certain) {
  const bool is_single_word =
      names.size() == 1 && is_ascii(names.front()) &&
      (is_certain ? !contains_word(kStandardTimeNames, names.front()) : !is_zone_word(names.front()));
  return fmt::format("{}{}", is_single_word ? "" : "Zone/", fmt::join(names, "/"));
}

NamedZone find_named_zone(std::string_view written_name) {
  const std::string column_name = replace_wide_marks(written_name);
  const std::vector<Word> words = split_words(column_name);
  if (std::string area_name = find_area_name(column_name, words); !area_name.empty()) return {std::move(area_name)};
  if (std::string offset = find_offset(column_name); !offset.empty()) return {std::move(offset)};
  std::vector<std::string> zones;
  std::vector<std::string> unknown_words;
  for (std::size_t index = 0; index < words.size(); ++index) {
    std::string zone = find_word_zone(words, index);
    if (!zone.empty() && precedes_number(words[index], column_name)) return {std::string(kInvalidZone)};
    if (zone == "GMT" || zone == "Z") zone = "UTC";
    if (!zone.empty() && std::ranges::count(zones, zone) == 0) zones.push_back(std::move(zone));
    if (may_be_zone(words[index], column_name)) unknown_words.push_back(normalize_name(words[index].text));
  }
  // "CET/CEST" has no single offset.
  if (!zones.empty()) return {join_zone_names(zones, true)};
  return unknown_words.empty() ? NamedZone{} : NamedZone{join_zone_names(unknown_words, false), false};
}

}  // namespace

NamedZone find_column_zone(const BoundColumn& column, const Schema& schema) {
  const ColumnUnit* const unit = schema.find_column_unit(column.declaration, true);
  return unit != nullptr ? NamedZone{unit->text} : find_named_zone(column.name);
}

}  // namespace rankscan::replay
