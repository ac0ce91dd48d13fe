#include "loop/storage/part_format.hpp"

#include <fmt/core.h>

#include <charconv>

#include "loop/storage/checksum.hpp"

namespace rankscan::storage {
namespace {

// Ranks look up every generation of a name, so a backup such as part-00001.20270108 must not count as one.
constexpr std::uint32_t kMaxGeneration = 99'999;
constexpr std::uint32_t kMaxRank = 1U << 20U;

std::string_view get_name_prefix(PartKind kind) { return kind == PartKind::kOutput ? "part-" : "states-"; }

}  // namespace

std::uint64_t BlockHeader::compute_header_checksum(std::uint64_t file_offset) const noexcept {
  return compute_checksum(std::as_bytes(std::span(this, 1)).first(offsetof(BlockHeader, checksum)), file_offset);
}

std::string format_part_name(PartName part) {
  const std::string name = fmt::format("{}{:05}", get_name_prefix(part.kind), part.rank);
  return part.generation == 0 ? name : fmt::format("{}.{}", name, part.generation);
}

std::optional<PartName> parse_part_name(std::string_view name) {
  PartName part{.kind = name.starts_with(get_name_prefix(PartKind::kOutput)) ? PartKind::kOutput : PartKind::kStateLog};
  const std::string_view prefix = get_name_prefix(part.kind);
  if (!name.starts_with(prefix)) return std::nullopt;
  const char* const name_end = name.data() + name.size();
  const char* const rank_end = std::from_chars(name.data() + prefix.size(), name_end, part.rank).ptr;
  if (rank_end != name_end) std::from_chars(rank_end + 1, name_end, part.generation);
  if (part.rank > kMaxRank || part.generation > kMaxGeneration || format_part_name(part) != name) return std::nullopt;
  return part;
}

}  // namespace rankscan::storage
