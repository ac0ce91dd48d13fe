#include "replay/reconciliation/key_spelling.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <map>
#include <string>
#include <utility>

#include "replay/hash.hpp"
#include "replay/input/text.hpp"
#include "replay/schema/time_relation.hpp"

namespace rankscan::replay {
namespace {

// Removes the first part from `key`, and returns it.
std::string_view take_part(std::string_view& key) {
  const std::string_view part = key.substr(0, key.find(kKeySeparator));
  key.remove_prefix(std::min(key.size(), part.size() + 1));
  return part;
}

// Java and Spark write the double 12345670 as "1.234567E7". Returns the number of zeros that follow the digits.
std::size_t remove_exponent(std::string_view& part) {
  if (part.size() < 2 || part[1] != '.') return 0;
  const std::size_t mark = part.find_first_not_of("0123456789", 2);
  if (mark == std::string_view::npos || to_upper(part[mark]) != 'E') return 0;
  const std::string_view digits = part.substr(mark + (part.substr(mark + 1).starts_with('+') ? 2 : 1));
  std::uint8_t exponent = 0;
  if (std::from_chars(digits.begin(), digits.end(), exponent).ptr != digits.end() || exponent < mark - 2) return 0;
  part = part.substr(0, mark);
  return exponent - (mark - 2);
}

// What a byte adds to the hash of a part, and the factor of the hash so far. Punctuation leaves it unchanged, and so do
// leading zeros. Bytes that are not ASCII count as letters.
struct FoldedByte {
  std::uint32_t factor = 1;
  std::uint32_t addend = 0;
};

constexpr std::uint32_t kFoldingFactor = 0x9e37'79b3;
constexpr auto kFoldedBytes = [] {
  std::array<FoldedByte, 256> bytes{};
  for (unsigned byte = 0; byte < bytes.size(); ++byte) {
    const auto upper = static_cast<unsigned char>(to_upper(static_cast<char>(byte)));
    if (is_digit(static_cast<char>(byte)) || (upper >= 'A' && upper <= 'Z') || upper >= 0x80) {
      bytes[byte] = {kFoldingFactor, upper ^ unsigned{'0'}};
    }
  }
  return bytes;
}();

// Returns the hash of the bytes before the first separator, and removes them and it.
std::uint64_t fold_bytes(std::string_view& text) noexcept {
  std::uint64_t hash = 0;
  std::size_t index = 0;
  for (; index < text.size() && text[index] != kKeySeparator; ++index) {
    const FoldedByte& byte = kFoldedBytes[static_cast<unsigned char>(text[index])];
    hash = hash * byte.factor + byte.addend;
  }
  text.remove_prefix(std::min(text.size(), index + 1));
  return hash;
}

// Removes the first part from `key`. The result is equal for all its spellings.
std::uint64_t fold_part(std::string_view& key) noexcept {
  if (key.size() < 2 || key[1] != '.') [[likely]]
    return fold_bytes(key);
  std::string_view part = take_part(key);
  const std::size_t zero_count = remove_exponent(part);
  std::uint64_t hash = fold_bytes(part);
  for (std::size_t index = 0; index < zero_count; ++index) hash *= kFoldingFactor;
  return hash;
}

bool is_other_spelling(const Row& earlier, const Row& row) {
  if (earlier.key == row.key || earlier.event != row.event || !may_be_same_time(earlier.time, row.time)) return false;
  for (std::string_view left = earlier.key, right = row.key; !left.empty() && !right.empty();) {
    const std::string_view left_part = take_part(left);
    const std::string_view right_part = take_part(right);
    if (left_part != right_part && !left_part.empty() && !right_part.empty() &&
        (earlier.file_index == row.file_index ||
         hash_folded_key(left_part, 1, 0) != hash_folded_key(right_part, 1, 0))) {
      return false;
    }
  }
  return true;
}

// The rows of `uses` with the hash of its next one. The key join compares those with equal keys.
void check_next_group(const InputLayout& layout, ExternalSorter<HashedRow>& uses, EarliestError& errors) {
  const std::uint64_t hash = uses.peek_record()->hash;
  std::map<std::string, Row> first_rows;  // By key.
  while (uses.peek_record() != nullptr && uses.peek_record()->hash == hash) {
    const Row row = uses.take_record().row;
    if (!first_rows.try_emplace(row.key, row).second) continue;
    for (const auto& entry : first_rows) {
      if (!is_other_spelling(entry.second, row)) continue;
      errors.report_error(row.index, [&] {
        return fmt::format(
            "{}: the row equals an earlier one ({}), and the keys {} and {} may be two spellings of one; write them "
            "alike, or pass --duplicates keep if both rows apply",
            layout.describe_row(row.source), layout.describe_row(entry.second.source), quote_key(row.key),
            quote_key(entry.first));
      });
    }
  }
}

}  // namespace

std::size_t count_key_parts(const Schema& schema) {
  const auto is_key = [](const ColumnDeclaration& column) { return column.roles.contains(Role::kKey); };
  return std::max<std::size_t>(1, std::ranges::count_if(schema.columns, is_key));
}

std::uint64_t hash_folded_key(std::string_view key, std::size_t part_count, std::uint64_t seed) noexcept {
  for (std::size_t index = 0; index < part_count; ++index) seed = hash_object(fold_part(key), seed);
  return seed;
}

bool needs_spelling_check(const InputLayout& layout) {
  const std::size_t part_count = count_key_parts(layout.schema);
  std::size_t comparable_count = 0;  // A file with a key scope is also compared with itself.
  for (const LayoutFile& file : layout.files) {
    comparable_count += file.key_names.empty() ? 0 : file.key_names.size() > part_count ? 2 : 1;
  }
  return comparable_count >= 2 && layout.schema.duplicate_policy != DuplicatePolicy::kKeep;
}

SpellingCheck::SpellingCheck(const InputLayout& layout)
    : layout_(layout),
      is_needed_(needs_spelling_check(layout)),
      part_count_(count_key_parts(layout.schema)),
      compared_rows_(layout.limits) {}

void SpellingCheck::add_row(std::uint64_t key_hash, const Row& row) {
  if (!is_needed_) return;
  if (key_hash != std::exchange(key_hash_, key_hash)) {
    waiting_rows_.clear();
    is_waiting_ = true;
  }
  waiting_rows_.push_back(row);
  is_waiting_ &= row.key == waiting_rows_.front().key && waiting_rows_.size() <= layout_.limits.sort_run_length;
  if (is_waiting_) return;
  for (Row& waiting : waiting_rows_) {
    const std::uint64_t event_hash = hash_event(waiting.event, std::uint64_t{waiting.event.book} << 8U);
    const std::uint64_t hash = hash_folded_key(waiting.key, part_count_, event_hash);
    compared_rows_.add_record({hash, std::move(waiting)});
  }
  waiting_rows_.clear();
}

void SpellingCheck::report_errors(EarliestError& errors) {
  compared_rows_.finish_input();
  while (compared_rows_.peek_record() != nullptr) check_next_group(layout_, compared_rows_, errors);
}

}  // namespace rankscan::replay
