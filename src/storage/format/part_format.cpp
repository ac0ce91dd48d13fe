#include "storage/format/part_format.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

#include "storage/format/checksum.hpp"
#include "system/random_id.hpp"

namespace rankscan::storage {
namespace {

// Generations up to this one are decimal, and later ones have 16 hexadecimal digits. So a backup such as
// part-00001.20270108 is no part.
constexpr std::uint64_t kMaxDecimalGeneration = 99'999;
constexpr std::ptrdiff_t kHexadecimalDigitCount = 16;

// By PartKind.
constexpr std::array<std::string_view, 4> kNamePrefixes{"part-", "replica-", "recomputed-", "combined-"};

}  // namespace

std::uint64_t BlockHeader::compute_header_checksum(std::uint64_t file_offset) const noexcept {
  return compute_checksum(std::as_bytes(std::span(this, 1)).first(offsetof(BlockHeader, checksum)), file_offset);
}

bool BlockHeader::is_valid(std::uint64_t file_offset) const noexcept {
  return magic == BlockHeader().magic && version == kFormatVersion &&
         checksum == compute_header_checksum(file_offset) && step_count <= kMaxBlockStepCount &&
         payload_bytes <= UINT64_MAX / 4;
}

PartitionGroup PartName::get_partitions() const noexcept {
  if (kind == PartKind::kRecomputed) return {0, UINT32_MAX};
  const std::uint32_t count = kind == PartKind::kCombined ? kCombinedPartitionCount : 1;
  return {partition / count * count, partition / count * count + count};
}

std::uint64_t generate_part_generation() { return (generate_random_id() >> 2U) | (std::uint64_t{1} << 62U); }

std::string format_part_name(PartName part) {
  const std::string name =
      fmt::format("{}{:05}", kNamePrefixes.at(static_cast<std::size_t>(part.kind)), part.partition);
  if (part.generation > kMaxDecimalGeneration) return fmt::format("{}.{:016x}", name, part.generation);
  return part.generation == 0 ? name : fmt::format("{}.{}", name, part.generation);
}

std::optional<PartName> parse_part_name(std::string_view name) {
  const auto* const prefix =
      std::ranges::find_if(kNamePrefixes, [&](std::string_view text) { return name.starts_with(text); });
  if (prefix == kNamePrefixes.end()) return std::nullopt;
  PartName part{.kind = static_cast<PartKind>(prefix - kNamePrefixes.begin())};
  const char* const name_end = name.data() + name.size();
  const char* const number_end = std::from_chars(name.data() + prefix->size(), name_end, part.partition).ptr;
  if (number_end != name_end) {
    std::from_chars(number_end + 1, name_end, part.generation,
                    name_end - number_end > kHexadecimalDigitCount ? 16 : 10);
  }
  if (part.partition > kMaxPartitionCount || format_part_name(part) != name) return std::nullopt;
  return part;
}

}  // namespace rankscan::storage
