#include "replay/input/binary/event_buffer.hpp"

#include <fmt/format.h>

#include "base/assert.hpp"
#include "replay/input/binary/trade_format.hpp"
#include "replay/input/book_name.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

[[noreturn]] void throw_truncated(const File& file, Int128 expected_size) {
  throw InputError(fmt::format("{} is truncated: it has {} bytes, expected at least {}; copy or convert it again",
                               file.get_name(), file.get_size(), expected_size));
}

std::size_t round_up(std::size_t byte_count, std::size_t alignment) {
  return (byte_count + alignment - 1) / alignment * alignment;
}

}  // namespace

void throw_corrupt(const File& file, std::string_view cause) {
  throw InputError(fmt::format("{} is corrupt: {}; copy or convert it again", file.get_name(), cause));
}

void check_file_size(const File& file, Int128 expected_size) {
  const std::uint64_t size = file.get_size();
  if (size < expected_size) {
    throw_truncated(file, expected_size);
  }
  if (size > expected_size) {
    throw_corrupt(file, fmt::format("it has {} bytes, expected {}", size, expected_size));
  }
}

void read_exactly(const File& file, std::uint64_t offset, std::span<std::byte> buffer) {
  if (file.read_at(offset, buffer) < buffer.size()) {
    throw_truncated(file, offset + buffer.size());
  }
}

std::vector<std::string> read_symbol_table(const File& file, std::uint64_t offset, std::size_t byte_count,
                                           std::uint64_t checksum) {
  std::string table(byte_count, '\0');
  read_exactly(file, offset, std::as_writable_bytes(std::span(table)));
  if (checksum != compute_symbol_table_checksum(table)) {
    throw_corrupt(file, "the symbol table does not match its checksum");
  }
  std::vector<std::string> names;
  if (!decode_book_names(table, names)) {
    throw_corrupt(file, fmt::format("symbol {} is invalid", names.size()));
  }
  return names;
}

std::span<Event> EventBuffer::reserve_events(EventRange range) {
  RANKSCAN_ASSERT(range.begin < range.end);
  const std::size_t byte_count = round_up((range.end - range.begin) * sizeof(Event), kDirectIoAlignment);
  range_ = {};
  if (!memory_ || capacity_bytes_ < byte_count) {
    memory_ = allocate_aligned(byte_count, kDirectIoAlignment);
    capacity_bytes_ = byte_count;
  }
  return {get_data(), range.end - range.begin};
}

bool EventBuffer::fill_events(EventRange range, const std::function<bool(std::span<Event>)>& write_events) {
  if (!write_events(reserve_events(range))) return false;
  range_ = range;
  return true;
}

void EventBuffer::load_events(const EventArray& array, EventRange range) {
  const std::span<Event> events = reserve_events(range);
  const std::size_t count = events.size();
  const std::size_t byte_count = count * sizeof(StoredEvent);
  const std::uint64_t offset = array.byte_offset + range.begin * sizeof(StoredEvent);
  const std::span request(std::as_writable_bytes(events).data(), round_up(byte_count, array.file.get_read_alignment()));
  if (array.file.read_at(offset, request) < byte_count) {
    throw_truncated(array.file, offset + byte_count);
  }
  const std::size_t valid_count =
      decode_events_in_place(events, array.checksum_seed + range.begin, array.key, array.book_count);
  if (valid_count < count) {
    throw_corrupt(array.file,
                  fmt::format("event {} is invalid or does not match its checksum, as after the file is overwritten",
                              range.begin + valid_count));
  }
  range_ = range;
}

}  // namespace rankscan::replay
