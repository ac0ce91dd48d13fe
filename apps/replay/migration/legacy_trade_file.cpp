#include "replay/migration/legacy_trade_file.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <mutex>
#include <utility>

#include "replay/input/input_error.hpp"
#include "replay/migration/chained_fingerprint.hpp"
#include "replay/migration/legacy_events.hpp"
#include "replay/migration/legacy_tables.hpp"

namespace rankscan::replay {
namespace {

using GroupKey = std::uint32_t;

std::uint64_t count_groups(std::uint64_t event_count) {
  return (event_count + kFingerprintGroupEventCount - 1) / kFingerprintGroupEventCount;
}

// From version 3, each group of the fingerprint has a key, which is stored XOR the low half of the fingerprint.
class KeyedEvents final : public LegacyEventArray {
 public:
  KeyedEvents(std::shared_ptr<File> file, const LegacyTradeFileHeader& header, std::size_t book_count,
              std::uint64_t key_table_offset)
      : LegacyEventArray(std::move(file), sizeof(header), 0, book_count),
        header_(header),
        key_table_offset_(key_table_offset) {}

  void read_events(std::uint64_t first_index, std::span<Event> events) const override {
    while (!events.empty()) {
      const std::size_t count =
          std::min(events.size(), kFingerprintGroupEventCount - first_index % kFingerprintGroupEventCount);
      read_keyed_events(first_index, read_key(first_index / kFingerprintGroupEventCount), events.first(count));
      first_index += count;
      events = events.subspan(count);
    }
  }

 private:
  [[nodiscard]] GroupKey read_key(std::uint64_t group) const {
    constexpr std::uint64_t kMaxCachedKeyCount = 1024;
    const std::scoped_lock lock(mutex_);
    if (group - first_cached_group_ >= cached_keys_.size()) {
      const std::uint64_t first_group = group - group % kMaxCachedKeyCount;
      std::vector<GroupKey> keys(std::min(kMaxCachedKeyCount, count_groups(header_.event_count) - first_group));
      read_exactly(get_file(), key_table_offset_ + first_group * sizeof(GroupKey),
                   std::as_writable_bytes(std::span(keys)));
      first_cached_group_ = first_group;
      cached_keys_ = std::move(keys);
    }
    return cached_keys_[group - first_cached_group_] ^ static_cast<GroupKey>(header_.fingerprint);
  }

  LegacyTradeFileHeader header_;
  std::uint64_t key_table_offset_;
  mutable std::mutex mutex_;  // Guards the cached keys.
  mutable std::uint64_t first_cached_group_ = 0;
  mutable std::vector<GroupKey> cached_keys_;
};

// Without keys, the events of another file have valid checksums. A write updates the file's times before its contents,
// so times that are unchanged after a read show that it has returned the original events.
class UnkeyedEvents final : public LegacyEventArray {
 public:
  // `times` were read before the header.
  UnkeyedEvents(std::shared_ptr<File> file, const LegacyTradeFileHeader& header, std::size_t book_count,
                const FileTimes& times)
      : LegacyEventArray(std::move(file), sizeof(header), 0, book_count),
        fingerprint_(header.fingerprint),
        times_(times) {}

  [[nodiscard]] bool has_keyed_checksums() const noexcept override { return false; }

  void read_events(std::uint64_t first_index, std::span<Event> events) const override {
    read_keyed_events(first_index, 0, events);
    const FileTimes times = get_file().get_times();
    // A new link or owner is harmless, but a copy may also have restored the modification time.
    if (times.modification_ns != times_.modification_ns ||
        (times.change_ns != times_.change_ns &&
         read_header<LegacyTradeFileHeader>(get_file()).fingerprint != fingerprint_)) {
      throw InputError(fmt::format("{} was modified while it was being read", get_file().get_name()));
    }
  }

 private:
  std::uint64_t fingerprint_;
  FileTimes times_;
};

// A section with the sizes of the amounts and of the identifiers precedes these lists. Returns the offset of their end.
std::uint64_t locate_row_lists(const File& file, std::uint64_t offset, std::uint64_t& amount_offset) {
  std::array<std::uint64_t, 2> sizes{};
  const FileSection section = locate_section(file, offset, 0);
  if (section.byte_count != sizeof(sizes)) {
    throw_corrupt(file, fmt::format("the sizes of the row lists at offset {} are invalid", offset));
  }
  std::ranges::copy(read_section(file, section), std::as_writable_bytes(std::span(sizes)).begin());
  amount_offset = section.offset + section.byte_count;
  return amount_offset + std::min(sizes[0], file.get_size()) + std::min(sizes[1], file.get_size());
}

}  // namespace

TradeFileParts open_legacy_trade_file(const std::shared_ptr<File>& file) {
  const FileTimes times = file->get_times();
  const auto header = read_header<LegacyTradeFileHeader>(*file);
  const std::uint32_t version = header.format.version;
  if (header.event_count > kMaxEventCount) throw_corrupt(*file, "a count in the header is out of range");
  std::uint64_t offset = sizeof(header) + header.event_count * sizeof(CanonicalEvent);
  EventSummary summary{header.event_count, header.fingerprint,
                       read_legacy_symbols(*file, offset, header.symbol_table_bytes, header.symbol_table_checksum)};
  offset += header.symbol_table_bytes;
  const std::size_t book_count = summary.book_names.size();
  auto metadata = std::make_shared<LegacyMetadata>(file, summary);
  if (version < 3) {
    check_file_size(*file, offset);
    return {std::move(summary), std::make_unique<UnkeyedEvents>(file, header, book_count, times), std::move(metadata)};
  }
  offset = metadata->load_time_table(offset, version);
  std::uint64_t amount_offset = 0;
  if (version >= 6) offset = locate_row_lists(*file, offset, amount_offset);
  if (version >= 5) {
    offset = metadata->locate_row_table(
        offset, [file, amount_offset](const BlockDigest& digest) { return BlockList(file, amount_offset, digest); });
  }
  check_file_size(*file, offset + count_groups(header.event_count) * sizeof(GroupKey));
  return {std::move(summary), std::make_unique<KeyedEvents>(file, header, book_count, offset), std::move(metadata)};
}

}  // namespace rankscan::replay
