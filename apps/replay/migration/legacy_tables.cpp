#include "replay/migration/legacy_tables.hpp"

#include <algorithm>
#include <array>
#include <cmath>
#include <cstring>
#include <optional>
#include <utility>

#include "replay/hash.hpp"
#include "replay/input/binary/checked_read.hpp"
#include "replay/input/binary/input_tables.hpp"
#include "replay/input/book_row.hpp"
#include "replay/migration/legacy_amounts.hpp"

namespace rankscan::replay {
namespace {

// Earlier versions store only StoredBook::times, without the zone and has_seconds.
constexpr std::uint32_t kPropertiesVersion = 4;
constexpr std::int64_t kSecondNs = 1'000'000'000;

enum class StoredScale : std::uint16_t { kNone, kNumber, kTimeOfDay, kCalendar };
enum class StoredZone : std::uint8_t { kAbsent, kOffset, kName, kUnrecorded };

struct StoredTime {
  std::array<double, 2> seconds{};  // With the day first, and with the month first. NaN for no date.
  StoredScale scale = StoredScale::kNone;
  std::uint16_t has_seconds = 0;
  std::uint8_t is_whole_day = 0;
  StoredZone zone = StoredZone::kAbsent;
  std::int16_t zone_minutes = 0;  // They have been subtracted from `seconds`.
};

// The table has one of these for each book, and then their hash.
struct StoredBook {
  std::array<StoredTime, 2> times;  // The first and the last.
  std::array<double, 2> year_first_seconds{NAN, NAN};
  std::array<char, 8> currency{};
  std::uint64_t owner_hash = 0;
};
static_assert(sizeof(StoredBook) == 80);

// Returns the value on which all valid readings of a date agree.
std::optional<double> find_only_reading(const std::array<double, 3>& readings) {
  std::optional<double> result;
  for (const double reading : readings) {
    if (std::isnan(reading)) continue;
    if (result && *result != reading) return std::nullopt;
    result = reading;
  }
  return result;
}

EventTime convert_time(const StoredBook& book, std::size_t index, std::uint32_t version) {
  constexpr double kMaxSeconds = 9e9;
  const StoredTime& time = book.times[index];
  const StoredZone zone = version >= kPropertiesVersion || time.is_whole_day != 0 ? time.zone : StoredZone::kUnrecorded;
  const auto seconds = find_only_reading({time.seconds[0], time.seconds[1], book.year_first_seconds[index]});
  if (time.scale != StoredScale::kCalendar || zone > StoredZone::kOffset || !seconds ||
      std::abs(*seconds) > kMaxSeconds) {
    return {};
  }
  // A double does not hold the fraction of a second exactly.
  const std::int64_t precision_seconds = time.is_whole_day != 0 ? 86'400 : (time.has_seconds != 0 ? 1 : 60);
  return {.nanoseconds = static_cast<std::int64_t>(std::floor(*seconds)) * kSecondNs,
          .precision_ns = precision_seconds * kSecondNs,
          .base = zone == StoredZone::kOffset ? TimeBase::kUtc : TimeBase::kLocal,
          .zone_minutes = time.zone_minutes};
}

// Several currencies share a sign such as "$", and a code that fills the array may be truncated.
std::string convert_currency(const std::array<char, 8>& stored) {
  const std::string code(stored.begin(), std::ranges::find(stored, '\0'));
  const auto is_letter = [](char character) { return character >= 'A' && character <= 'Z'; };
  return code.size() < stored.size() && std::ranges::all_of(code, is_letter) ? code : "";
}

}  // namespace

std::vector<std::string> read_legacy_symbols(const File& file, std::uint64_t offset, std::size_t byte_count,
                                             std::uint64_t checksum) {
  if (byte_count > kMaxBookCount * (1 + kMaxSymbolBytes)) throw_corrupt(file, "a count in the header is out of range");
  const FileBytes table = read_range(file, offset, byte_count);
  if (checksum != hash_bytes(table.bytes)) throw_corrupt(file, "the symbol table does not match its checksum");
  return parse_book_names(file, table.bytes);
}

// These versions know nothing of a book's last event, so the whole input stands for it.
LegacyMetadata::LegacyMetadata(std::shared_ptr<File> file, const EventSummary& summary)
    : file_(std::move(file)),
      fingerprint_(summary.fingerprint),
      books_(summary.book_names.size(),
             {.last_event_hash = kInputHashMark | hash_object(summary.event_count, get_input_id(summary))}) {}

std::uint64_t LegacyMetadata::load_time_table(std::uint64_t offset, std::uint32_t version) {
  const std::size_t book_bytes = version >= kPropertiesVersion ? sizeof(StoredBook) : sizeof(StoredBook::times);
  const FileBytes table = read_range(*file_, offset, books_.size() * book_bytes);
  std::uint64_t checksum = 0;
  read_exactly(*file_, offset + table.bytes.size(), std::as_writable_bytes(std::span(&checksum, 1)));
  if (checksum != hash_bytes(table.bytes)) throw_corrupt(*file_, "the time table does not match its checksum");
  for (std::size_t book = 0; book < books_.size(); ++book) {
    StoredBook stored;
    std::memcpy(static_cast<void*>(&stored), &table.bytes[book * book_bytes], book_bytes);
    books_[book].currency = convert_currency(stored.currency);
    books_[book].first_time = convert_time(stored, 0, version);
    books_[book].last_time = convert_time(stored, 1, version);
  }
  return offset + table.bytes.size() + sizeof(checksum);
}

std::uint64_t LegacyMetadata::locate_row_table(std::uint64_t offset, AmountOpener open_amounts) {
  row_table_ = locate_section(*file_, offset, fingerprint_);
  open_amounts_ = std::move(open_amounts);
  return row_table_.offset + row_table_.byte_count;
}

InputMetadata LegacyMetadata::read_metadata() const {
  InputMetadata metadata{.books = books_};
  if (row_table_.byte_count != 0) {
    BlockList amounts = extract_legacy_amounts(read_section(*file_, row_table_), open_amounts_);
    if (amounts.has_next_block()) metadata.attachments.emplace(kLegacyAmountsAttachment, std::move(amounts));
  }
  return metadata;
}

}  // namespace rankscan::replay
