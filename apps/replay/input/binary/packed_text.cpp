#include "replay/input/binary/packed_text.hpp"

#include <algorithm>
#include <bit>
#include <cstring>
#include <string>

#include "replay/input/binary/packed_characters.hpp"
#include "replay/input/vectorized_call.hpp"

namespace rankscan::replay {
namespace {

// The first byte of a column. From kFirstPatternCode on, it is 2 * pattern count + (1 if the numbers are grouped).
constexpr std::uint64_t kAbsentCode = 0;
constexpr std::uint64_t kFrontCodingCode = 1;
constexpr std::uint64_t kFirstPatternCode = 2;

constexpr std::size_t kMaxPatternCount = 48;
constexpr std::size_t kShortAffixBytes = 16;
// From this code on, the patterns are variants of the first, and their count begins at 2.
constexpr std::uint64_t kFirstVariantCode = 2 * kMaxPatternCount + 2;
constexpr std::uint64_t kVariantCodeOffset = kFirstVariantCode - 4;
constexpr std::size_t kMaxVariantBytes = 32;  // Of the prefix and the suffix together.
// Packed heads, and a column of the tails with another code. Release 0.4.0 refuses it.
constexpr std::uint64_t kPackedHeadsCode = kVariantCodeOffset + 2 * kMaxPatternCount + 2;

using VariantText = std::array<char, kMaxVariantBytes>;

VariantText join_affixes(const TextPattern& pattern) {
  VariantText text{};
  std::ranges::copy(pattern.suffix, std::ranges::copy(pattern.prefix, text.begin()).out);
  return text;
}

void write_pattern(const TextPattern& pattern, PackedWriter& writer) {
  writer.write_varint(2 * pattern.suffix.size() + static_cast<int>(pattern.digit_count != 0));
  writer.write_text(pattern.suffix);
  if (pattern.digit_count == 0) return;
  writer.write_varint(pattern.prefix.size() * kMaxPatternDigitCount + pattern.digit_count - 1);
  writer.write_text(pattern.prefix);
}

// The patterns of several venues usually differ only in the venue's name, which a key with a scope may have twice.
// Returns the code of the table, for numbers that are not grouped.
std::uint64_t write_pattern_table(std::span<const TextPattern> patterns, PackedWriter& writer) {
  const TextPattern& first = patterns.front();
  const auto has_first_shape = [&](const TextPattern& pattern) {
    return pattern.digit_count == first.digit_count && pattern.prefix.size() == first.prefix.size() &&
           pattern.suffix.size() == first.suffix.size();
  };
  const bool has_variants = patterns.size() > 1 && first.prefix.size() + first.suffix.size() <= kMaxVariantBytes &&
                            std::ranges::all_of(patterns, has_first_shape);
  const std::uint64_t code = 2 * patterns.size() + (has_variants ? kVariantCodeOffset : 0);
  writer.write_varint(code);
  for (const TextPattern& pattern : has_variants ? patterns.first(1) : patterns) write_pattern(pattern, writer);
  if (!has_variants) return code;

  std::array<VariantText, kMaxPatternCount> table;  // Not initialized, like `bytes`.
  const std::span<VariantText> texts(table.begin(), std::ranges::transform(patterns, table.begin(), join_affixes).out);
  VariantText differences{};
  for (const VariantText& text : texts) {
    for (std::size_t offset = 0; offset < kMaxVariantBytes; ++offset) {
      differences[offset] = static_cast<char>(differences[offset] | (text[offset] ^ texts[0][offset]));
    }
  }
  std::uint64_t varying_mask = 0;
  std::array<std::uint8_t, kMaxVariantBytes> offsets{};
  std::size_t varying_count = 0;
  for (std::size_t offset = 0; offset < first.prefix.size() + first.suffix.size(); ++offset) {
    if (differences[offset] == 0) continue;
    varying_mask |= std::uint64_t{1} << offset;
    offsets[varying_count++] = static_cast<std::uint8_t>(offset);
  }
  const std::size_t half_count = varying_count / 2;
  bool has_equal_halves = varying_count % 2 == 0;
  for (const VariantText& text : texts.subspan(1)) {
    for (std::size_t index = 0; index < half_count; ++index) {
      has_equal_halves &= text[offsets[index]] == text[offsets[half_count + index]];
    }
  }
  writer.write_varint(2 * varying_mask + static_cast<int>(has_equal_halves));
  std::array<char, kMaxPatternCount * kMaxVariantBytes> bytes;
  char* end = bytes.data();
  for (const VariantText& text : texts.subspan(1)) {
    for (const std::size_t offset : std::span(offsets).first(has_equal_halves ? half_count : varying_count)) {
      *end++ = text[offset];
    }
  }
  writer.write_text({bytes.data(), end});
  return code;
}

TextPattern read_pattern(PackedReader& reader) {
  const std::uint64_t suffix_code = reader.read_varint();
  TextPattern pattern{{}, 0, reader.read_text(suffix_code / 2)};
  if (suffix_code % 2 != 0) {
    const std::uint64_t prefix_code = reader.read_varint();
    pattern.digit_count = prefix_code % kMaxPatternDigitCount + 1;
    pattern.prefix = reader.read_text(prefix_code / kMaxPatternDigitCount);
  }
  return pattern;
}

// Reads the patterns after the first. Each refers to its element of `texts`.
void read_variants(PackedReader& reader, std::span<TextPattern> patterns, std::span<VariantText> texts) {
  const TextPattern& first = patterns.front();
  const std::size_t byte_count = first.prefix.size() + first.suffix.size();
  if (byte_count > kMaxVariantBytes) PackedReader::throw_malformed();
  const std::uint64_t code = reader.read_varint((std::uint64_t{2} << byte_count) - 1);
  const auto varying_count = static_cast<std::size_t>(std::popcount(code / 2));
  if (code % 2 != 0 && varying_count % 2 != 0) PackedReader::throw_malformed();
  const VariantText first_text = join_affixes(first);
  for (std::size_t index = 1; index < patterns.size(); ++index) {
    const std::string_view bytes = reader.read_text(varying_count >> code % 2);
    VariantText& text = texts[index] = first_text;
    std::size_t next = 0;
    for (std::uint64_t mask = code / 2; mask != 0; mask &= mask - 1, next = next + 1 == bytes.size() ? 0 : next + 1) {
      text[std::countr_zero(mask)] = bytes[next];
    }
    patterns[index] = {{text.data(), first.prefix.size()},
                       first.digit_count,
                       {text.data() + first.prefix.size(), first.suffix.size()}};
  }
}

// Calls visit(rows) for each group of rows whose numbers are one sequence: those of each pattern, or all.
template <typename Visitor>
void visit_number_groups(std::span<const TextPattern> patterns, std::span<const std::int64_t> indices, bool is_grouped,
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

// More patterns would take more bytes than front coding.
std::size_t get_max_pattern_count(std::size_t row_count) { return std::min(kMaxPatternCount, row_count / 2 + 1); }

void write_patterns(std::span<const TextPattern> patterns, std::span<const std::int64_t> indices,
                    std::span<const std::int64_t> numbers, PackedWriter& writer) {
  const std::size_t row_count = indices.size();
  const std::size_t code_offset = writer.get_size();
  const std::uint64_t code = write_pattern_table(patterns, writer);
  if (patterns.size() > 1) writer.write_column(indices);
  const auto write_numbers = [&](bool is_grouped) {
    if (!is_grouped && std::ranges::count(patterns, 0, &TextPattern::digit_count) == 0) {
      writer.write_differences(numbers);
      return writer.get_size();
    }
    visit_number_groups(patterns, indices, is_grouped, [&](auto group) {
      PackedValues values;  // Not initialized.
      for (std::size_t index = 0; index < group.size(); ++index) values[index] = numbers[group[index]];
      writer.write_differences(std::span(values).first(group.size()));
    });
    return writer.get_size();
  };
  // Venues may share one counter or each have their own.
  const std::size_t number_offset = writer.get_size();
  const std::size_t shared_end = write_numbers(false);
  if (patterns.size() == 1 || shared_end - number_offset <= row_count + 8) return;
  const std::size_t grouped_end = write_numbers(true);
  if (grouped_end - shared_end < shared_end - number_offset) {
    writer.erase_bytes(number_offset, shared_end);
    writer.replace_byte(code_offset, static_cast<std::byte>(code + 1));  // The first byte of any varint below 256.
  } else {
    writer.erase_bytes(shared_end, grouped_end);
  }
}

// Returns false, and writes nothing, if the rows have too many patterns.
bool try_write_patterns(const TextColumn& column, EventRange rows, PackedWriter& writer) {
  const std::size_t row_count = rows.end - rows.begin;
  std::array<TextPattern, kMaxPatternCount> table;  // Not initialized, like the next two.
  PackedValues indices;
  PackedValues numbers;
  const std::span<const TextPattern> patterns = split_texts(
      column, rows, std::span(table).first(get_max_pattern_count(row_count)), indices.data(), numbers.data());
  if (patterns.empty()) return false;
  write_patterns(patterns, std::span(indices).first(row_count), std::span(numbers).first(row_count), writer);
  return true;
}

// The length of each value's common prefix with the previous one, that of the rest, and then the rests. Returns false,
// and writes nothing, if the rests alone exceed `max_byte_count`.
bool try_write_front_coded(const TextColumn& column, EventRange rows, std::size_t max_byte_count,
                           PackedWriter& writer) {
  const std::size_t row_count = rows.end - rows.begin;
  PackedValues prefix_sizes;  // Not initialized, like the next.
  PackedValues sizes;
  std::string_view previous;
  std::size_t byte_count = 0;
  for (std::size_t row = 0; row < row_count; ++row) {
    const std::string_view value = column[rows.begin + row];
    prefix_sizes[row] = std::ranges::mismatch(value, previous).in1 - value.begin();
    sizes[row] = std::ssize(value);
    previous = value;
    byte_count += value.size() - prefix_sizes[row];
    if (byte_count > max_byte_count) return false;
  }
  writer.write_varint(kFrontCodingCode);
  writer.write_column(std::span(sizes).first(row_count));
  writer.write_column(std::span(prefix_sizes).subspan(1, row_count - 1));
  for (std::size_t row = 0; row < row_count; ++row) {
    writer.write_text(column[rows.begin + row].substr(prefix_sizes[row]));
  }
  return true;
}

// Returns false, and writes nothing, if no alphabet fits.
bool try_write_heads_and_tails(const TextColumn& column, EventRange rows, PackedWriter& writer) {
  const std::size_t code_offset = writer.get_size();
  writer.write_varint(kPackedHeadsCode);
  TextColumn tails;
  if (!try_write_heads(column, rows, writer, tails)) {
    writer.erase_bytes(code_offset, writer.get_size());
    return false;
  }
  if (tails.empty()) {
    writer.write_varint(kAbsentCode);
  } else if (!try_write_patterns(tails, {0, tails.size()}, writer)) {
    try_write_front_coded(tails, {0, tails.size()}, SIZE_MAX, writer);
  }
  return true;
}

// Writes the shorter of the two forms without patterns.
void write_unsplit_texts(const TextColumn& column, EventRange rows, PackedWriter& writer) {
  const std::size_t begin = writer.get_size();
  const bool is_packed = try_write_heads_and_tails(column, rows, writer);
  const std::size_t middle = writer.get_size();
  if (!try_write_front_coded(column, rows, is_packed ? middle - begin : SIZE_MAX, writer) || !is_packed) return;
  const std::size_t end = writer.get_size();
  end - middle <= middle - begin ? writer.erase_bytes(begin, middle) : writer.erase_bytes(middle, end);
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

void append_long_values(std::span<const TextPattern> patterns, std::span<const std::int64_t> indices,
                        const PackedValues& numbers, TextColumn& column) {
  std::string value;
  for (std::size_t row = 0; row < indices.size(); ++row) {
    const TextPattern& pattern = patterns[indices[row]];
    column.push_back(pattern.format_text(pattern.digit_count == 0 ? 0 : numbers[row], value));
  }
}

// No prefix or suffix exceeds kShortAffixBytes, so each is copied with one load and one store.
void append_short_values(std::span<const TextPattern> patterns, std::span<const std::int64_t> indices,
                         const PackedValues& numbers, TextColumn& column) {
  using Affix = std::array<char, kShortAffixBytes>;
  std::array<std::array<Affix, 2>, kMaxPatternCount> affixes;  // Not initialized, like the next two.
  std::array<char, kMaxPackedValueCount*(2 * kShortAffixBytes + kMaxPatternDigitCount)> bytes;
  std::array<std::uint32_t, kMaxPackedValueCount + 1> offsets;
  for (std::size_t index = 0; index < patterns.size(); ++index) {
    affixes[index] = {};
    patterns[index].prefix.copy(affixes[index][0].data(), kShortAffixBytes);
    patterns[index].suffix.copy(affixes[index][1].data(), kShortAffixBytes);
  }
  char* cursor = bytes.data();
  offsets[0] = 0;
  for (std::size_t row = 0; row < indices.size(); ++row) {
    const TextPattern& pattern = patterns[indices[row]];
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
  std::array<TextPattern, kMaxPatternCount> table;
  std::array<VariantText, kMaxPatternCount> variant_texts;  // Not initialized.
  const bool has_variants = code >= kFirstVariantCode;
  const std::span<TextPattern> patterns = std::span(table).first((code - (has_variants ? kVariantCodeOffset : 0)) / 2);
  for (TextPattern& pattern : has_variants ? patterns.first(1) : patterns) pattern = read_pattern(reader);
  if (has_variants) read_variants(reader, patterns, variant_texts);
  std::size_t max_affix_bytes = 0;
  for (const TextPattern& pattern : patterns) {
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

// `code` is below kPackedHeadsCode.
void read_whole_texts(PackedReader& reader, std::uint64_t code, std::size_t row_count, TextColumn& column) {
  if (code == kFrontCodingCode) read_front_coded(reader, row_count, column);
  if (code >= kFirstPatternCode) read_patterns(reader, code, row_count, column);
}

}  // namespace

void write_texts(const TextColumn& column, EventRange rows, PackedWriter& writer) {
  if (column.empty()) return writer.write_varint(kAbsentCode);
  if (!try_write_patterns(column, rows, writer)) write_unsplit_texts(column, rows, writer);
}

void write_texts(const TextValues& values, EventRange rows, PackedWriter& writer) {
  if (values.patterns.empty()) return write_texts(values.texts, rows, writer);
  const std::size_t row_count = rows.end - rows.begin;
  const auto indices = std::span(values.pattern_indices).subspan(rows.begin, row_count);
  const auto numbers = std::span(values.numbers).subspan(rows.begin, row_count);
  const std::uint64_t used_mask = call_vectorized([indices] {
    std::uint64_t mask = 0;
    for (const std::int64_t index : indices) mask |= std::uint64_t{1} << index;
    return mask;
  });
  const auto used_count = static_cast<std::size_t>(std::popcount(used_mask));
  if (used_count > get_max_pattern_count(row_count)) {
    TextColumn column;
    std::string buffer;
    for (std::size_t row = rows.begin; row < rows.end; ++row) column.push_back(values.get_text(row, buffer));
    return write_unsplit_texts(column, {0, row_count}, writer);
  }
  if (used_count == values.patterns.size()) return write_patterns(values.patterns, indices, numbers, writer);
  std::array<TextPattern, kMaxPatternCount> patterns;  // Not initialized, like the next two.
  std::array<std::int64_t, kMaxSplitPatternCount> new_indices;
  PackedValues row_indices;
  std::int64_t count = 0;
  for (std::uint64_t mask = used_mask; mask != 0; mask &= mask - 1) {
    patterns[count] = values.patterns[std::countr_zero(mask)];
    new_indices[std::countr_zero(mask)] = count++;
  }
  for (std::size_t row = 0; row < row_count; ++row) row_indices[row] = new_indices[indices[row]];
  write_patterns(std::span(patterns).first(used_count), std::span(row_indices).first(row_count), numbers, writer);
}

void read_texts(PackedReader& reader, std::size_t row_count, TextColumn& column, std::size_t column_row_count) {
  const std::uint64_t code = reader.read_varint(kPackedHeadsCode);
  if (code == kAbsentCode && column.empty()) return;
  while (column.size() < column_row_count + (code == kAbsentCode ? row_count : 0)) column.push_back({});
  if (code != kPackedHeadsCode) return read_whole_texts(reader, code, row_count, column);
  const PackedHeads heads(reader, row_count);
  TextColumn tails;
  read_whole_texts(reader, reader.read_varint(kPackedHeadsCode - 1), row_count, tails);
  heads.append_texts(tails, column);
}

}  // namespace rankscan::replay
