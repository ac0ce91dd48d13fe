#include "replay/output/step_division.hpp"

#include <algorithm>
#include <cstring>

#include "loop/storage/part_reader.hpp"
#include "replay/record.hpp"

namespace rankscan::replay {
namespace {

// The uneven division repeats every 16 steps, and in each period gives every rank about four times its even share.
constexpr std::uint64_t kSampleStepCount = 64;
constexpr std::uint64_t kSampleFileCount = 32;

bool has_record_outside(storage::PartReader& reader, const storage::Extent& extent, EventRange range) {
  const auto is_outside = [&](std::uint64_t offset) {
    storage::Extent record_extent{extent.file_offset + offset, sizeof(Record)};
    const std::span<const std::byte> bytes = reader.read_chunk(record_extent);
    if (bytes.empty()) {
      return false;
    }
    Record record{};
    std::memcpy(&record, bytes.data(), sizeof(record));
    return record.event_index < range.begin || record.event_index >= range.end;
  };
  return extent.byte_count >= sizeof(Record) && (is_outside(0) || is_outside(extent.byte_count - sizeof(Record)));
}

// Returns the number of steps that it has checked.
std::uint64_t check_part_file(const storage::Directory& directory, const std::string& name, Partition partition) {
  storage::PartReader reader(directory, name);
  std::uint64_t checked_step_count = 0;
  for (auto block = reader.read_next_block(); block && checked_step_count < kSampleStepCount;
       block = reader.read_next_block()) {
    const storage::BlockHeader& header = block->header;
    if (header.rank >= header.rank_count) {
      continue;
    }
    partition.rank_count = header.rank_count;
    std::uint64_t step = header.first_step;
    for (const storage::Extent& extent : reader.read_index(*block)) {
      // A corrupt extent is no evidence, and the job computes it again.
      if (has_record_outside(reader, extent, partition.get_range(step++, header.rank)) &&
          reader.verify_extent(*block, extent)) {
        storage::check_same_identity({describe_step_division(!partition.is_uneven)},
                                     {describe_step_division(partition.is_uneven)}, directory.get_path());
      }
      ++checked_step_count;
    }
  }
  return checked_step_count;
}

}  // namespace

RunIdentity::value_type describe_step_division(bool is_uneven) {
  return {"division of a step among the ranks", is_uneven ? "uneven (--generate)" : "even (--trades)"};
}

void check_stored_step_division(const storage::Directory& directory, Partition partition) {
  std::uint64_t checked_step_count = 0;
  for (const std::string& name : directory.list_files()) {
    const std::optional<storage::PartName> part = storage::parse_part_name(name);
    if (part && part->kind == storage::PartKind::kOutput && checked_step_count < kSampleFileCount * kSampleStepCount) {
      checked_step_count += std::min(kSampleStepCount, check_part_file(directory, name, partition));
    }
  }
}

}  // namespace rankscan::replay
