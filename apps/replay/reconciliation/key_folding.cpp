#include "replay/reconciliation/key_folding.hpp"

#include <algorithm>
#include <array>
#include <charconv>
#include <utility>

#include "replay/input/text.hpp"
#include "replay/schema/key_reader.hpp"
#include "replay/schema/name_spelling.hpp"

namespace rankscan::replay {
namespace {

bool may_have_exponent(std::string_view part) noexcept { return part.size() >= 2 && part[1] == '.'; }

constexpr std::size_t kDateBytes = 10;

bool is_date_at_midnight(std::string_view part) noexcept {
  return part.size() > kDateBytes + 3 && part[kDateBytes + 3] == ':' &&
         kDateBytes + count_midnight_bytes(part.substr(kDateBytes)) == part.size();
}

// Java and Spark write the double 12345670 as "1.234567E7". Returns the number of zeros that follow the digits.
std::size_t remove_exponent(std::string_view& part) {
  if (!may_have_exponent(part)) return 0;
  const std::size_t mark = part.find_first_not_of("0123456789", 2);
  if (mark == std::string_view::npos || to_upper(part[mark]) != 'E') return 0;
  const std::string_view digits = part.substr(mark + (part.substr(mark + 1).starts_with('+') ? 2 : 1));
  std::uint8_t exponent = 0;
  if (std::from_chars(digits.begin(), digits.end(), exponent).ptr != digits.end() || exponent < mark - 2) return 0;
  part = part.substr(0, mark);
  return exponent - (mark - 2);
}

// The factor and the digit of each byte. Punctuation leaves the hash unchanged, and so do leading zeros. Bytes that are
// not ASCII count as letters.
constexpr auto kFoldedTerms = [] {
  std::array<std::pair<std::uint64_t, std::uint64_t>, 256> terms{};
  for (unsigned byte = 0; byte < terms.size(); ++byte) {
    const auto upper = static_cast<unsigned char>(to_upper(static_cast<char>(byte)));
    const bool is_significant = is_digit(static_cast<char>(byte)) || (upper >= 'A' && upper <= 'Z') || upper >= 0x80;
    terms[byte] = {is_significant ? 10 : 1, is_significant ? kCharacterDigits[upper] : 0};
  }
  return terms;
}();

std::uint64_t fold_part(std::string_view part) noexcept {
  if (is_date_at_midnight(part)) part = part.substr(0, kDateBytes);
  const std::size_t zero_count = remove_exponent(part);
  std::uint64_t hash = hash_numeral(part, 0, [](unsigned char byte) { return kFoldedTerms[byte]; });
  for (std::size_t index = 0; index < zero_count; ++index) hash = multiply_add(hash, 10, 0);
  return hash;
}

// A number has a fixed length within a pattern, so any one shows where the points are.
bool is_folding_affine(const TextPattern& pattern) {
  std::string buffer;
  for (std::string_view key = pattern.format_text(0, buffer); !key.empty();) {
    const std::string_view part = take_key_part(key);
    if (may_have_exponent(part) || is_date_at_midnight(part)) return false;
  }
  return true;
}

}  // namespace

std::string_view take_key_part(std::string_view& key) noexcept {
  const std::string_view part = key.substr(0, key.find(kKeySeparator));
  key.remove_prefix(std::min(key.size(), part.size() + 1));
  return part;
}

std::size_t count_key_parts(const Schema& schema) {
  const auto is_key = [](const ColumnDeclaration& column) { return column.roles.contains(Role::kKey); };
  return std::max<std::size_t>(1, std::ranges::count_if(schema.columns, is_key));
}

std::uint64_t fold_key(std::string_view key, std::size_t part_count) noexcept {
  std::uint64_t value = 0;
  for (std::size_t index = 0; index < part_count; ++index) {
    value = multiply_add(value, kHashBase, fold_part(take_key_part(key)));
  }
  return value;
}

std::optional<AffineHash> fold_pattern(const TextPattern& pattern, std::size_t part_count) {
  if (!is_folding_affine(pattern)) return std::nullopt;
  return derive_affine_hash(pattern, [=](std::string_view key) { return fold_key(key, part_count); });
}

void fold_keys(TextValues& keys, std::size_t part_count, std::vector<std::uint64_t>& values) {
  if (!std::ranges::all_of(keys.patterns, is_folding_affine)) keys.join_texts();
  hash_texts(
      keys, [=](std::string_view key) { return fold_key(key, part_count); }, values);
}

}  // namespace rankscan::replay
