#include "cli/migration/input_book_count.hpp"

#include <fmt/core.h>

#include <map>
#include <set>
#include <stdexcept>

#include "cli/migration/step_division.hpp"
#include "replay/input/input_error.hpp"
#include "replay/output/output_options.hpp"
#include "replay/replay_rules.hpp"
#include "storage/format/part_reader.hpp"

namespace rankscan::replay {
namespace {

// Two book counts give an event the same book with a probability of about 2/3 or less, and this many events with one
// below 2^-64.
constexpr std::size_t kSampleEventCount = 256;

using BooksByEvent = std::map<std::uint64_t, std::uint32_t>;

std::vector<std::string> list_record_files(const storage::Directory& directory) {
  std::vector<std::string> names = directory.list_files();
  std::erase_if(names, [](const std::string& name) { return !storage::parse_part_name(name); });
  return names;
}

// Returns the books of the first events that have intact records in the file.
BooksByEvent read_sample(storage::PartReader reader) {
  BooksByEvent books;
  while (const std::optional<storage::StoredBlock> block = reader.read_next_block()) {
    for (const storage::Extent& extent : reader.read_index(*block)) {
      if (!reader.verify_extent(*block, extent)) continue;
      for (const Record& record : read_stored_records(reader, extent).value_or(std::vector<Record>())) {
        books.emplace(record.event_index, record.book);
        if (books.size() == kSampleEventCount) return books;
      }
    }
  }
  return books;
}

// A hash of stored records, which may cover any events, and each any number of times.
struct RecordSum {
  std::uint64_t hash = 0;
  std::map<std::uint64_t, int> copy_count_changes;  // By event index. The changes of adjacent extents cancel.

  void add_extent(storage::PartReader& reader, const storage::Extent& extent) {
    const std::vector<Record> records = read_stored_records(reader, extent).value_or(std::vector<Record>());
    if (records.empty()) return;
    for (const Record& record : records) hash += hash_record(record, 0);
    const EventRange range{records.front().event_index, records.back().event_index + 1};
    for (const auto& [index, change] : {std::pair(range.begin, 1), std::pair(range.end, -1)}) {
      if ((copy_count_changes[index] += change) == 0) copy_count_changes.erase(index);
    }
  }
};

RecordSum sum_stored_records(const storage::Directory& directory) {
  const std::optional<storage::Manifest> manifest = storage::read_intact_manifest(directory);
  RecordSum sum;
  for (const std::string& name : list_record_files(directory)) {
    storage::PartReader reader(directory, name);
    while (const std::optional<storage::StoredBlock> block = reader.read_next_block()) {
      if (manifest && !block->belongs_to(*manifest)) continue;
      for (const storage::Extent& extent : reader.read_index(*block)) {
        if (reader.verify_extent(*block, extent)) sum.add_extent(reader, extent);
      }
    }
  }
  return sum;
}

// An earlier release may have resumed or recomputed any part of the run with another book count.
bool matches_sequential_replay(const storage::Directory& directory, const std::optional<Snapshot>& checkpoint,
                               const ReplayConfig& config, std::uint64_t event_count) {
  const RecordSum stored = sum_stored_records(directory);
  const std::uint64_t end_event = stored.copy_count_changes.empty() ? 0 : stored.copy_count_changes.rbegin()->first;
  if (end_event > event_count) return false;
  const std::uint64_t end_step =
      end_event == 0 ? 0 : Partition{event_count, config.step_count}.find_step(end_event - 1) + 1;
  std::uint64_t hash = 0;
  int copy_count = 0;
  auto change = stored.copy_count_changes.begin();
  const auto add_records = [&](std::span<const Record> records) {
    for (const Record& record : records) {
      for (; change != stored.copy_count_changes.end() && change->first <= record.event_index; ++change) {
        copy_count += change->second;
      }
      hash += copy_count * hash_record(record, 0);
    }
  };
  ReplayRules rules(config.input, config.surcharge);
  const Partition steps{event_count, config.step_count};
  Snapshot expected{.books = rules.get_source().get_opening_books()};
  std::vector<AffineMap> carry;
  load_initial_value(expected, carry);
  while (expected.step < std::max(end_step, checkpoint ? checkpoint->step : 0)) {
    expected.digest += rules.visit_step_records(steps.get_range(expected.step++, 0), carry, add_records);
    if (!checkpoint || expected.step != checkpoint->step) continue;
    store_total(carry, expected);
    if (expected.digest != checkpoint->digest || expected.books != checkpoint->books) return false;
  }
  return hash == stored.hash;
}

std::string describe_mismatch(const storage::Directory& directory, const EventSource& source) {
  return fmt::format("{} belongs to another run: its {} is not stored, and its content shows that it is not {}",
                     directory.get_path(), kInputBookCountName, source.get_input_book_count());
}

}  // namespace

void check_stored_content(const storage::Directory& directory, const std::optional<Snapshot>& checkpoint,
                          const ReplayConfig& config) {
  const EventSource source(config.input);
  if (!matches_sequential_replay(directory, checkpoint, config, source.get_event_count())) {
    throw std::runtime_error(describe_mismatch(directory, source));
  }
}

void check_stored_input_book_count(const storage::Directory& directory, const std::optional<Snapshot>& checkpoint,
                                   const ReplayConfig& config) {
  EventSource source(config.input);
  bool has_records = false;
  std::set<std::uint64_t> matching_events;
  std::string cause = "it has too few records to show it, and no saved step. Remove the directory to recompute it";
  for (const std::string& name : list_record_files(directory)) {
    try {
      for (const auto& [index, book] : read_sample({directory, name})) {
        has_records = true;
        if (source.read_events({index, index + 1}).front().book != book)
          throw std::runtime_error(describe_mismatch(directory, source));
        if (matching_events.size() < kSampleEventCount) matching_events.insert(index);
      }
    } catch (const InputError& error) {
      cause = fmt::format("this host cannot compare its records with their events: {}", error.what());
    }
  }
  if (!has_records && !checkpoint) return;
  try {
    check_stored_content(directory, checkpoint, config);
    if (checkpoint) return;
  } catch (const InputError& error) {
    cause = fmt::format("this host cannot compare its content with the events: {}", error.what());
  }
  if (matching_events.size() == kSampleEventCount) return;
  throw std::runtime_error(fmt::format("{} may belong to another run: its {} is not stored, and {}",
                                       directory.get_path(), kInputBookCountName, cause));
}

}  // namespace rankscan::replay
