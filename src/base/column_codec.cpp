#include "base/column_codec.hpp"

#include <algorithm>

namespace rankscan {
namespace {

constexpr std::size_t kMaxRunLength = 128;
constexpr std::size_t kMinRepeatCount = 3;  // A shorter repetition saves nothing.

// Calls visit(byte) for each decoded byte. Returns false if `packed` is truncated.
template <typename Visitor>
bool decode_runs(Bytes packed, Visitor visit) {
  while (!packed.empty()) {
    const auto control = std::to_integer<std::size_t>(packed.front());
    const bool is_literal = control < kMaxRunLength;
    const std::size_t length = control % kMaxRunLength + 1;
    const std::size_t encoded_bytes = 1 + (is_literal ? length : 1);
    if (packed.size() < encoded_bytes) return false;
    for (std::size_t index = 0; index < length; ++index) visit(packed[is_literal ? index + 1 : 1]);
    packed = packed.subspan(encoded_bytes);
  }
  return true;
}

std::size_t count_repeats(Bytes bytes) {
  std::size_t count = 1;
  while (count < bytes.size() && bytes[count] == bytes.front()) ++count;
  return count;
}

std::vector<std::byte> encode_runs(Bytes bytes) {
  std::vector<std::byte> packed;
  while (!bytes.empty()) {
    const Bytes window = bytes.first(std::min(bytes.size(), kMaxRunLength));
    std::size_t length = count_repeats(window);
    const bool is_literal = length < kMinRepeatCount;
    while (is_literal && length < window.size() && count_repeats(window.subspan(length)) < kMinRepeatCount) ++length;
    packed.push_back(static_cast<std::byte>(length - 1 + (is_literal ? 0 : kMaxRunLength)));
    std::ranges::copy(window.first(is_literal ? length : 1), std::back_inserter(packed));
    bytes = bytes.subspan(length);
  }
  return packed;
}

}  // namespace

std::vector<std::byte> pack_columns(Bytes table, std::size_t row_bytes) {
  std::vector<std::byte> differences;
  differences.reserve(table.size());
  for (std::size_t column = 0; column < row_bytes; ++column) {
    unsigned previous = 0;
    for (std::size_t offset = column; offset < table.size(); offset += row_bytes) {
      const auto value = std::to_integer<unsigned>(table[offset]);
      differences.push_back(static_cast<std::byte>(value - previous));
      previous = value;
    }
  }
  return encode_runs(differences);
}

std::optional<std::vector<std::byte>> unpack_columns(Bytes packed, std::size_t row_bytes) {
  std::size_t table_bytes = 0;
  if (!decode_runs(packed, [&](std::byte) { ++table_bytes; }) || table_bytes % row_bytes != 0) return std::nullopt;
  std::vector<std::byte> table(table_bytes);
  std::size_t offset = 0;
  decode_runs(packed, [&](std::byte difference) {
    const unsigned previous = offset < row_bytes ? 0 : std::to_integer<unsigned>(table[offset - row_bytes]);
    table[offset] = static_cast<std::byte>(previous + std::to_integer<unsigned>(difference));
    offset += row_bytes;
    if (offset >= table_bytes) offset = offset - table_bytes + 1;  // The first row of the next column.
  });
  return table;
}

}  // namespace rankscan
