#include "cli/migration/step_division.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <stdexcept>

#include "replay/event_source.hpp"
#include "replay/input/input_error.hpp"
#include "replay/output/output_options.hpp"
#include "replay/output/record_codec.hpp"

namespace rankscan::replay {
namespace {

bool contains_range(EventRange outer, EventRange inner) {
  return inner.begin == inner.end || (outer.begin <= inner.begin && inner.end <= outer.end);
}

// In ascending order of precedence.
enum class Evidence : std::uint8_t {
  kEqualRecords,  // If the other division has written the records, they are still those of this one.
  kAmbiguous,     // They fit both divisions, but may lack events of this one. Some events have no record.
  kSameDivision,
  kOtherDivision
};

// For an extent whose records are of events in `range`. A source that lacks these events gives no evidence.
Evidence compare_record_count(EventSource& source, EventRange range, std::uint64_t stored_count) try {
  std::uint64_t record_count = 0;
  source.visit_events(
      range, [&](std::uint64_t /*index*/, const Event& event) { record_count += get_record_count(event.kind); });
  return record_count == stored_count ? Evidence::kEqualRecords : Evidence::kOtherDivision;
} catch (const InputError&) {
  return Evidence::kAmbiguous;
}

// Reads up to the first extent that only one division can have written.
Evidence examine_part_file(storage::PartReader reader, Partition partition, EventSource* source) {
  Evidence evidence = Evidence::kEqualRecords;
  while (const std::optional<storage::StoredBlock> block = reader.read_next_block()) {
    const storage::BlockHeader& header = block->header;
    if (header.partition >= header.partition_count) continue;
    partition.rank_count = header.partition_count;
    Partition other_partition = partition;
    other_partition.is_uneven = !partition.is_uneven;
    std::uint64_t step = header.first_step;
    for (const storage::Extent& extent : reader.read_index(*block)) {
      const EventRange range = partition.get_range(step, header.partition);
      const EventRange other_range = other_partition.get_range(step++, header.partition);
      // A corrupt extent is no evidence, and the job computes it again.
      if ((range.begin == other_range.begin && range.end == other_range.end) || !reader.verify_extent(*block, extent))
        continue;
      const std::optional<std::vector<Record>> stored_records = read_stored_records(reader, extent);
      if (!stored_records) continue;
      const std::vector<Record>& records = *stored_records;
      const EventRange stored_range =
          records.empty() ? EventRange() : EventRange{records.front().event_index, records.back().event_index + 1};
      if (!contains_range(range, stored_range)) return Evidence::kOtherDivision;
      if (!contains_range(other_range, stored_range)) return Evidence::kSameDivision;
      if (contains_range(other_range, range)) continue;
      evidence = std::max(
          evidence, source != nullptr ? compare_record_count(*source, range, records.size()) : Evidence::kAmbiguous);
      if (evidence == Evidence::kOtherDivision) return evidence;
    }
  }
  return evidence;
}

Evidence examine_directory(const storage::Directory& directory, Partition partition, EventSource* source = nullptr) {
  Evidence evidence = Evidence::kEqualRecords;
  for (const std::string& name : directory.list_files()) {
    if (storage::parse_part_name(name) && evidence != Evidence::kOtherDivision) {
      evidence = std::max(evidence, examine_part_file({directory, name}, partition, source));
    }
  }
  return evidence;
}

bool stores_step_division(const storage::Directory& directory) try {
  const RunIdentity identity = storage::read_intact_manifest(directory).value_or(storage::Manifest()).identity;
  return std::ranges::count(identity, describe_step_division(false).first, &RunIdentity::value_type::first) != 0;
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

std::optional<std::vector<Record>> read_stored_records(storage::PartReader& reader, storage::Extent extent) {
  std::vector<std::byte> bytes;
  for (Bytes chunk = reader.read_chunk(extent); !chunk.empty(); chunk = reader.read_chunk(extent)) {
    bytes.insert(bytes.end(), chunk.begin(), chunk.end());
  }
  RecordDecoder decoder;
  decoder.begin_extent(bytes, 0);
  if (decoder.is_continuation()) return std::nullopt;
  std::vector<Record> records;
  while (const std::optional<DecodedRun> run = decoder.decode_run()) {
    std::ranges::copy(run->records, std::back_inserter(records));
  }
  return records;
}

void check_stored_step_division(const storage::Directory& directory, Partition partition, const InputConfig* input) {
  Evidence evidence = examine_directory(directory, partition);
  if (evidence == Evidence::kAmbiguous && input != nullptr) {
    EventSource source(*input);
    evidence = examine_directory(directory, partition, &source);
  }
  const RunIdentity::value_type expected = describe_step_division(partition.is_uneven);
  if (evidence == Evidence::kOtherDivision) {
    storage::check_same_identity({describe_step_division(!partition.is_uneven)}, {expected}, directory.get_path());
  }
  if (evidence == Evidence::kAmbiguous) {
    throw std::runtime_error(fmt::format(
        "{} may belong to another run: its {} is not stored, and its records do not show that it is {}. Remove the "
        "directory to recompute it",
        directory.get_path(), expected.first, expected.second));
  }
}

void remove_directories_of_other_division(std::vector<storage::Directory>& directories, Partition partition) {
  if (directories.size() == 1 || std::ranges::all_of(directories, stores_step_division)) return;
  for (const bool is_uneven : {false, true}) {
    partition.is_uneven = is_uneven;
    const auto has_evidence = [&](Evidence evidence, const storage::Directory& directory) {
      return examine_directory(directory, partition) == evidence;
    };
    if (std::ranges::none_of(directories, std::bind_front(has_evidence, Evidence::kSameDivision))) continue;
    std::erase_if(directories, [&](const storage::Directory& directory) {
      if (has_evidence(Evidence::kAmbiguous, directory)) return !stores_step_division(directory);
      check_stored_step_division(directory, partition);
      return false;
    });
    return;
  }
}

}  // namespace rankscan::replay
