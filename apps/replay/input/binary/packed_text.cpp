#include "replay/input/binary/packed_text.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <string>

#include "replay/input/digit_words.hpp"
#include "replay/schema/key_reader.hpp"
#include "replay/schema/short_text.hpp"

namespace rankscan::replay {
namespace {

// The first byte of a column. From kFirstPatternCode on, it is 2 * pattern count + (1 if the numbers are grouped).
constexpr std::uint64_t kAbsentCode = 0;
constexpr std::uint64_t kFrontCodingCode = 1;
constexpr std::uint64_t kFirstPatternCode = 2;

constexpr std::size_t kMaxPatternCount = 48;
constexpr std::size_t kMaxDigitCount = 16;
constexpr std::size_t kShortAffixBytes = 16;

// A value without one of its numbers: "XNYS-00042/B" has the prefix "XNYS-", 5 digits and the suffix "/B". A value
// without digits is all suffix.
struct Pattern {
  std::string_view prefix;
  std::size_t digit_count;
  std::string_view suffix;
};

// The `byte_count` bytes before `end`, at most a word, as the high bytes of a word. Memory is readable from `begin` on.
std::uint64_t load_last_bytes(const char* begin, const char* end, std::size_t byte_count) {
  std::uint64_t word = 0;
  byte_count = std::min(byte_count, kWordBytes);
  if (static_cast<std::size_t>(end - begin) < kWordBytes) [[unlikely]] {
    std::copy_n(end - byte_count, byte_count, reinterpret_cast<char*>(&word) + kWordBytes - byte_count);
    return word;
  }
  std::memcpy(&word, end - kWordBytes, kWordBytes);
  return word & ~(UINT64_MAX >> (4 * byte_count) >> (4 * byte_count));
}

// The high bit of each byte that is an ASCII digit.
std::uint64_t find_digits(std::uint64_t word) { return find_bytes_below(word ^ repeat_byte('0'), 10); }

// Of eight digits, of which leading ones may be zero bytes.
std::uint64_t parse_digits(std::uint64_t word) {
  word = (word & repeat_byte(0x0f)) * (1 + (10 << 8U)) >> 8U;
  word = (word & 0x00ff00ff00ff00ff) * (1 + (100 << 16U)) >> 16U;
  return (word & 0x0000ffff0000ffff) * (1 + (10'000ULL << 32U)) >> 32U;
}

// At the last number before the index `end`. `begin` is that of the column's bytes.
Pattern split_value(std::string_view value, std::size_t end, const char* begin, std::int64_t& number) {
  const auto load_before = [&](std::size_t index, std::size_t byte_count) {
    return load_last_bytes(begin, value.data() + index, std::min(index, byte_count));
  };
  const auto count_digits_before = [&](std::size_t index) -> std::size_t {
    return std::countl_zero(find_digits(load_before(index, kWordBytes)) ^ repeat_byte(0x80)) / 8;
  };
  std::uint64_t digits = find_digits(load_before(end, kWordBytes));
  while (digits == 0) {
    if (end <= kWordBytes) return {value.substr(0, 0), 0, value};
    end -= kWordBytes;
    digits = find_digits(load_before(end, kWordBytes));
  }
  end -= std::countl_zero(digits) / 8;
  std::size_t digit_count = count_digits_before(end);
  number = static_cast<std::int64_t>(parse_digits(load_before(end, digit_count)));
  if (digit_count == kWordBytes) {
    const std::size_t high_count = count_digits_before(end - kWordBytes);
    number += static_cast<std::int64_t>(100'000'000 * parse_digits(load_before(end - kWordBytes, high_count)));
    digit_count += high_count;
  }
  return {{value.data(), end - digit_count}, digit_count, {value.data() + end, value.size() - end}};
}

class PatternTable {
 public:
  PatternTable(const char* begin, std::size_t max_count) : begin_(begin), max_count_(max_count) {}

  [[nodiscard]] std::span<const Pattern> get_patterns() const { return std::span(patterns_).first(count_); }

  // Returns the pattern's index, or -1 if it is new and the table is full.
  int insert_pattern(const Pattern& pattern) {
    const Key key{load_last_bytes(begin_, pattern.prefix.end(), pattern.prefix.size()),
                  load_last_bytes(begin_, pattern.suffix.end(), pattern.suffix.size()),
                  pattern.prefix.size() << 32U ^ pattern.suffix.size() << 5U ^ pattern.digit_count};
    const bool is_key_exact = (pattern.prefix.size() <= kWordBytes) & (pattern.suffix.size() <= kWordBytes);
    const std::uint64_t mixed = key.prefix_word ^ key.suffix_word >> 3U ^ key.sizes;
    auto slot = static_cast<std::uint8_t>((mixed ^ mixed >> 32U) * 0x9e3779b97f4a7c15 >> 56U);
    for (; slots_[slot] != 0; ++slot) {
      const std::size_t index = slots_[slot] - 1;
      const Pattern& other = patterns_[index];
      if (keys_[index] == key && (is_key_exact ? other.suffix.size() == pattern.suffix.size()
                                               : other.prefix == pattern.prefix && other.suffix == pattern.suffix)) {
        return static_cast<int>(index);
      }
    }
    if (count_ == max_count_) return -1;
    keys_[count_] = key;
    patterns_[count_] = pattern;
    slots_[slot] = static_cast<std::uint8_t>(++count_);
    return static_cast<int>(count_ - 1);
  }

 private:
  struct Key {
    std::uint64_t prefix_word;
    std::uint64_t suffix_word;
    std::uint64_t sizes;

    friend bool operator==(const Key&, const Key&) = default;
  };

  const char* begin_;
  std::size_t max_count_;
  std::size_t count_ = 0;
  std::array<std::uint8_t, 256> slots_{};  // An index plus 1, or 0.
  std::array<Key, kMaxPatternCount> keys_;
  std::array<Pattern, kMaxPatternCount> patterns_;
};

// Calls visit(rows) for each group of rows whose numbers are one sequence: those of each pattern, or all.
template <typename Visitor>
void visit_number_groups(std::span<const Pattern> patterns, std::span<const std::int64_t> indices, bool is_grouped,
                         const Visitor& visit) {
  std::uint64_t remaining_mask = 0;
  for (std::size_t index = 0; index < patterns.size(); ++index) {
    remaining_mask |= std::uint64_t{patterns[index].digit_count != 0} << index;
  }
  while (remaining_mask != 0) {
    const std::uint64_t mask = is_grouped ? remaining_mask & (0 - remaining_mask) : remaining_mask;
    std::array<std::uint16_t, kMaxPackedValueCount> rows;  // Not initialized.
    std::size_t row_count = 0;
    for (std::size_t row = 0; row < indices.size(); ++row) {
      rows[row_count] = static_cast<std::uint16_t>(row);
      row_count += mask >> indices[row] & 1U;
    }
    visit(std::span(rows).first(row_count));
    remaining_mask ^= mask;
  }
}

// Returns false, and writes nothing, if the values have too many patterns.
bool write_patterns(const TextColumn& column, EventRange rows, bool searches_first_part, PackedWriter& writer) {
  const std::size_t row_count = rows.end - rows.begin;
  const char* const begin = column.get_bytes().data();
  PatternTable table(begin, std::min(kMaxPatternCount, row_count / 2 + 1));
  PackedValues indices;  // Not initialized, like the next two.
  PackedValues numbers;
  PackedValues values;
  for (std::size_t row = 0; row < row_count; ++row) {
    const std::string_view value = column[rows.begin + row];
    const std::size_t end = std::min(searches_first_part ? value.find(kKeySeparator) : SIZE_MAX, value.size());
    indices[row] = table.insert_pattern(split_value(value, end, begin, numbers[row]));
    if (indices[row] < 0) return false;
  }
  const std::span<const Pattern> patterns = table.get_patterns();
  const std::size_t code_offset = writer.get_size();
  writer.write_varint(2 * patterns.size());
  for (const Pattern& pattern : patterns) {
    writer.write_varint(2 * pattern.suffix.size() + static_cast<int>(pattern.digit_count != 0));
    writer.write_text(pattern.suffix);
    if (pattern.digit_count == 0) continue;
    writer.write_varint(pattern.prefix.size() * kMaxDigitCount + pattern.digit_count - 1);
    writer.write_text(pattern.prefix);
  }
  std::copy_n(indices.begin(), row_count, values.begin());
  if (patterns.size() > 1) writer.write_column(std::span(values).first(row_count));
  const auto write_numbers = [&](bool is_grouped) {
    visit_number_groups(patterns, std::span(indices).first(row_count), is_grouped, [&](auto group) {
      for (std::size_t index = 0; index < group.size(); ++index) values[index] = numbers[group[index]];
      writer.write_differences(std::span(values).first(group.size()));
    });
    return writer.get_size();
  };
  // Venues may share one counter or each have their own.
  const std::size_t number_offset = writer.get_size();
  const std::size_t shared_end = write_numbers(false);
  if (patterns.size() == 1 || shared_end - number_offset <= row_count + 8) return true;
  const std::size_t grouped_end = write_numbers(true);
  if (grouped_end - shared_end < shared_end - number_offset) {
    writer.erase_bytes(number_offset, shared_end);
    writer.replace_byte(code_offset, static_cast<std::byte>(2 * patterns.size() + 1));
  } else {
    writer.erase_bytes(shared_end, grouped_end);
  }
  return true;
}

// The length of each value's common prefix with the previous one, that of the rest, and then the rests.
void write_front_coded(const TextColumn& column, EventRange rows, PackedWriter& writer) {
  const std::size_t row_count = rows.end - rows.begin;
  PackedValues prefix_sizes;  // Not initialized, like the next.
  PackedValues sizes;
  std::string_view previous;
  for (std::size_t row = 0; row < row_count; ++row) {
    const std::string_view value = column[rows.begin + row];
    prefix_sizes[row] = std::ranges::mismatch(value, previous).in1 - value.begin();
    sizes[row] = std::ssize(value);
    previous = value;
  }
  writer.write_varint(kFrontCodingCode);
  writer.write_column(std::span(sizes).first(row_count));
  std::copy_n(prefix_sizes.begin(), row_count, sizes.begin());
  writer.write_column(std::span(sizes).subspan(1, row_count - 1));
  for (std::size_t row = 0; row < row_count; ++row) {
    writer.write_text(column[rows.begin + row].substr(prefix_sizes[row]));
  }
}

void read_front_coded(PackedReader& reader, std::size_t row_count, TextColumn& column) {
  PackedValues sizes;  // Not initialized, like the next.
  PackedValues prefix_sizes;
  reader.read_column(std::span(sizes).first(row_count), UINT32_MAX);
  prefix_sizes[0] = 0;
  reader.read_column(std::span(prefix_sizes).subspan(1, row_count - 1), UINT32_MAX);
  std::string value;
  for (std::size_t row = 0; row < row_count; ++row) {
    if (prefix_sizes[row] > std::min(sizes[row], std::ssize(value))) PackedReader::throw_malformed();
    value.resize(prefix_sizes[row]);
    column.push_back(value.append(reader.read_text(sizes[row] - prefix_sizes[row])));
  }
}

// Stores kMaxDigitCount bytes. `number` has at most `digit_count` digits, which is not 0.
void write_digits(std::uint64_t number, std::size_t digit_count, char* cursor) {
  const std::uint64_t low_digits = format_digits(number % 100'000'000);
  const std::size_t low_count = std::min(digit_count, kWordBytes);
  const std::size_t high_count = digit_count - low_count;
  if (high_count != 0) {
    const std::uint64_t word = format_digits(number / 100'000'000) >> (8 * (kWordBytes - high_count));
    std::memcpy(cursor, &word, kWordBytes);
  }
  const std::uint64_t word = low_digits >> (8 * (kWordBytes - low_count));
  std::memcpy(cursor + high_count, &word, kWordBytes);
}

void append_long_values(std::span<const Pattern> patterns, std::span<const std::int64_t> indices,
                        const PackedValues& numbers, TextColumn& column) {
  std::string value;
  for (std::size_t row = 0; row < indices.size(); ++row) {
    const Pattern& pattern = patterns[indices[row]];
    std::array<char, kMaxDigitCount> digits{};
    if (pattern.digit_count != 0) write_digits(numbers[row], pattern.digit_count, digits.data());
    column.push_back(value.assign(pattern.prefix).append(digits.data(), pattern.digit_count).append(pattern.suffix));
  }
}

// No prefix or suffix exceeds kShortAffixBytes, so each is copied with one load and one store.
void append_short_values(std::span<const Pattern> patterns, std::span<const std::int64_t> indices,
                         const PackedValues& numbers, TextColumn& column) {
  using Affix = std::array<char, kShortAffixBytes>;
  std::array<std::array<Affix, 2>, kMaxPatternCount> affixes;  // Not initialized, like the next two.
  std::array<char, kMaxPackedValueCount*(2 * kShortAffixBytes + kMaxDigitCount)> bytes;
  std::array<std::uint32_t, kMaxPackedValueCount + 1> offsets;
  for (std::size_t index = 0; index < patterns.size(); ++index) {
    affixes[index] = {};
    patterns[index].prefix.copy(affixes[index][0].data(), kShortAffixBytes);
    patterns[index].suffix.copy(affixes[index][1].data(), kShortAffixBytes);
  }
  char* cursor = bytes.data();
  offsets[0] = 0;
  for (std::size_t row = 0; row < indices.size(); ++row) {
    const Pattern& pattern = patterns[indices[row]];
    if (pattern.digit_count != 0) {
      std::memcpy(cursor, affixes[indices[row]][0].data(), kShortAffixBytes);
      write_digits(numbers[row], pattern.digit_count, cursor + pattern.prefix.size());
      cursor += pattern.prefix.size() + pattern.digit_count;
    }
    std::memcpy(cursor, affixes[indices[row]][1].data(), kShortAffixBytes);
    cursor += pattern.suffix.size();
    offsets[row + 1] = static_cast<std::uint32_t>(cursor - bytes.data());
  }
  column.append_values({bytes.data(), cursor}, std::span(offsets).first(indices.size() + 1));
}

void read_patterns(PackedReader& reader, std::uint64_t code, std::size_t row_count, TextColumn& column) {
  std::array<Pattern, kMaxPatternCount> table;
  const std::span<Pattern> patterns = std::span(table).first(code / 2);
  std::size_t max_affix_bytes = 0;
  for (Pattern& pattern : patterns) {
    const std::uint64_t suffix_code = reader.read_varint();
    pattern = {{}, 0, reader.read_text(suffix_code / 2)};
    if (suffix_code % 2 != 0) {
      const std::uint64_t prefix_code = reader.read_varint();
      pattern.digit_count = prefix_code % kMaxDigitCount + 1;
      pattern.prefix = reader.read_text(prefix_code / kMaxDigitCount);
    }
    max_affix_bytes = std::max({max_affix_bytes, pattern.prefix.size(), pattern.suffix.size()});
  }
  PackedValues indices;  // Not initialized, like the next two.
  PackedValues numbers;
  PackedValues values;
  if (patterns.size() == 1) std::fill_n(indices.begin(), row_count, 0);
  if (patterns.size() > 1) reader.read_column(std::span(indices).first(row_count), patterns.size() - 1);
  visit_number_groups(patterns, std::span(indices).first(row_count), code % 2 != 0, [&](auto group) {
    reader.read_differences(std::span(values).first(group.size()));
    for (std::size_t index = 0; index < group.size(); ++index) numbers[group[index]] = values[index];
  });
  const auto append = max_affix_bytes <= kShortAffixBytes ? append_short_values : append_long_values;
  append(patterns, std::span(indices).first(row_count), numbers, column);
}

}  // namespace

[[gnu::flatten]] void write_texts(const TextColumn& column, EventRange rows, PackedWriter& writer) {
  if (column.empty()) return writer.write_varint(kAbsentCode);
  // A key's scope, such as a date, can have digits after the number that varies.
  const bool has_parts = column[rows.begin].find(kKeySeparator) != std::string_view::npos;
  for (int attempt = 0; attempt <= static_cast<int>(has_parts); ++attempt) {
    if (write_patterns(column, rows, attempt != 0, writer)) return;
  }
  write_front_coded(column, rows, writer);
}

void read_texts(PackedReader& reader, std::size_t row_count, TextColumn& column, std::size_t column_row_count) {
  const std::uint64_t code = reader.read_varint(2 * kMaxPatternCount + 1);
  if (code == kAbsentCode && column.empty()) return;
  while (column.size() < column_row_count + (code == kAbsentCode ? row_count : 0)) column.push_back({});
  if (code == kFrontCodingCode) read_front_coded(reader, row_count, column);
  if (code >= kFirstPatternCode) read_patterns(reader, code, row_count, column);
}

}  // namespace rankscan::replay
