#include "replay/output/input_book_count.hpp"

#include <fmt/core.h>

#include <map>
#include <set>
#include <stdexcept>

#include "loop/storage/part_reader.hpp"
#include "replay/input/input_error.hpp"
#include "replay/output/step_division.hpp"
#include "replay/sequential_replay.hpp"

namespace rankscan::replay {
namespace {

// Two book counts give an event the same book with a probability of about 2/3 or less, and this many events with one
// below 2^-64. journal/resumed-generated-input.md has the measurement.
constexpr std::size_t kSampleEventCount = 256;

using BooksByEvent = std::map<std::uint64_t, std::uint32_t>;

// Returns the books of the first events that have intact records in the file.
BooksByEvent read_sample(storage::PartReader reader) {
  BooksByEvent books;
  while (const std::optional<storage::StoredBlock> block = reader.read_next_block()) {
    for (const storage::Extent& extent : reader.read_index(*block)) {
      if (!reader.verify_extent(*block, extent)) continue;
      for (std::uint64_t offset = 0; offset + sizeof(Record) <= extent.byte_count; offset += sizeof(Record)) {
        const Record record = read_stored_record(reader, extent.file_offset + offset);
        books.emplace(record.event_index, record.book);
        if (books.size() == kSampleEventCount) return books;
      }
    }
  }
  return books;
}

}  // namespace

bool is_input_book_count_hidden(const EventSource& source) {
  const std::size_t count = source.get_input_book_names().size();
  for (std::size_t book = 0; book < source.get_opening_book_count(); ++book) {
    const std::string symbol = source.get_symbol(book);
    if (symbol == fmt::format("BOOK-{}", count - 1) || symbol == fmt::format("BOOK-{}", count)) return true;
  }
  return false;
}

void check_stored_input_book_count(const storage::Directory& directory, const std::optional<Snapshot>& checkpoint,
                                   const ReplayConfig& config) {
  EventSource source(config.input);
  const std::string mismatch =
      fmt::format("{} belongs to another run: its {} is not stored, and its content shows that it is not {}",
                  directory.get_path(), kInputBookCountName, source.get_input_book_names().size());
  bool has_records = false;
  std::set<std::uint64_t> matching_events;
  std::string cause = "it has too few records to show it, and no saved step. Remove the directory to recompute it";
  for (const std::string& name : directory.list_files()) {
    const std::optional<storage::PartName> part = storage::parse_part_name(name);
    if (!part || part->kind == storage::PartKind::kStateLog) continue;
    try {
      for (const auto& [index, book] : read_sample({directory, name})) {
        has_records = true;
        if (source.read_events({index, index + 1}).front().book != book) throw std::runtime_error(mismatch);
        if (matching_events.size() < kSampleEventCount) matching_events.insert(index);
      }
    } catch (const InputError& error) {
      cause = fmt::format("this host cannot compare its records with their events: {}", error.what());
    }
  }
  if (!has_records && !checkpoint) return;
  // An earlier release may have recomputed the records with another book count than that of the checkpoint.
  try {
    if (checkpoint) {
      const Snapshot expected =
          replay_sequentially(config.input, config.surcharge, config.step_count, checkpoint->step);
      if (expected.digest != checkpoint->digest || expected.books != checkpoint->books) {
        throw std::runtime_error(mismatch);
      }
      return;
    }
  } catch (const InputError& error) {
    cause = fmt::format("this host cannot compare its checkpoint with the events: {}", error.what());
  }
  if (matching_events.size() == kSampleEventCount) return;
  throw std::runtime_error(fmt::format("{} may belong to another run: its {} is not stored, and {}",
                                       directory.get_path(), kInputBookCountName, cause));
}

}  // namespace rankscan::replay
