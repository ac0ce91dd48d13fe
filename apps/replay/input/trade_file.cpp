#include "replay/input/trade_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <stdexcept>

#include "rankscan/affine.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

[[noreturn]] void throw_corrupt(const File& file, std::string_view cause) {
  throw InputError(fmt::format("{} is corrupt: {}; copy or convert it again", file.get_name(), cause));
}

[[noreturn]] void throw_truncated(const File& file, Int128 expected_size) {
  throw InputError(fmt::format("{} is truncated: it has {} bytes, expected at least {}; copy or convert it again",
                               file.get_name(), file.get_size(), expected_size));
}

}  // namespace

TradeFile::TradeFile(const std::filesystem::path& path) : file_(File::open_for_reading(path)) {
  read_header();
  read_symbols();
}

void TradeFile::read_exactly(std::uint64_t offset, std::span<std::byte> buffer) const {
  if (file_.read_at(offset, buffer) < buffer.size()) {
    throw_truncated(file_, offset + buffer.size());
  }
}

void TradeFile::read_header() {
  read_exactly(0, std::as_writable_bytes(std::span(&header_, 1)));
  if (header_.magic != kTradeFileMagic) {
    throw InputError(
        fmt::format("{} is not a binary trade file; create one with `rankscan convert`", file_.get_name()));
  }
  if (header_.version != kTradeFileVersion) {
    throw InputError(fmt::format("{} has format version {}, expected {}; convert it again", file_.get_name(),
                                 header_.version, kTradeFileVersion));
  }
  if (header_.header_checksum == 0 && header_.fingerprint == 0) {
    throw InputError(fmt::format(
        "{} is incomplete: its conversion has not finished; if it was interrupted, delete the file and convert again",
        file_.get_name()));
  }
  if (header_.header_checksum != compute_header_checksum(header_) ||
      header_.symbol_table_bytes > kMaxBookCount * (1 + kMaxSymbolBytes)) {
    throw_corrupt(file_, "the header is invalid");
  }
  const Int128 expected_size =
      sizeof(header_) + Int128{header_.event_count} * sizeof(StoredEvent) + header_.symbol_table_bytes;
  const std::uint64_t size = file_.get_size();
  if (size < expected_size) {
    throw_truncated(file_, expected_size);
  }
  if (size > expected_size) {
    throw_corrupt(file_, fmt::format("it has {} bytes, expected {}", size, expected_size));
  }
}

void TradeFile::read_symbols() {
  std::string table(header_.symbol_table_bytes, '\0');
  read_exactly(sizeof(header_) + header_.event_count * sizeof(StoredEvent), std::as_writable_bytes(std::span(table)));
  if (header_.symbol_table_checksum != compute_symbol_table_checksum(table)) {
    throw_corrupt(file_, "the symbol table does not match its checksum");
  }
  for (std::string_view rest = table; !rest.empty();) {
    const std::size_t length = static_cast<unsigned char>(rest.front());
    if (length == 0 || length >= rest.size() || symbols_.size() == kMaxBookCount ||
        !is_printable_utf8(rest.substr(1, length))) {
      throw_corrupt(file_, fmt::format("symbol {} is invalid", symbols_.size()));
    }
    symbols_.emplace_back(rest.substr(1, length));
    rest.remove_prefix(1 + length);
  }
}

std::span<const Event> TradeFile::read_events(std::uint64_t begin, std::uint64_t end) {
  if (begin > end || end > get_event_count()) {
    throw std::out_of_range(fmt::format("events [{}, {}) are not within [0, {})", begin, end, get_event_count()));
  }
  const auto count = static_cast<std::size_t>(std::min<std::uint64_t>(end - begin, kMaxReadCount));
  if (begin < loaded_begin_ || begin + count > loaded_end_) {
    load_events(begin, count);
  }
  return std::span(events_).subspan(begin - loaded_begin_, count);
}

// One pread is cheaper than the page fault that a mapping would take at each step: see journal/trade-file.md.
void TradeFile::load_events(std::uint64_t begin, std::size_t count) {
  if (count > events_.size()) {
    stored_events_.resize(count);
    events_.resize(count);
  }
  loaded_begin_ = loaded_end_ = begin;
  const std::span<StoredEvent> stored = std::span(stored_events_).first(count);
  read_exactly(sizeof(header_) + begin * sizeof(StoredEvent), std::as_writable_bytes(stored));
  const std::size_t decoded_count = decode_events(stored, begin, symbols_.size(), events_);
  if (decoded_count < count) {
    throw_corrupt(file_, fmt::format("event {} is invalid or does not match its checksum", begin + decoded_count));
  }
  loaded_end_ = begin + count;
}

}  // namespace rankscan::replay
