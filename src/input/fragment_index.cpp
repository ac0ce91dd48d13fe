#include "input/fragment_index.hpp"

#include "base/field_codec.hpp"
#include "storage/boot_hash.hpp"
#include "storage/format/checksum.hpp"

namespace rankscan::input {
namespace {

constexpr std::uint64_t kAnyBoot = 0;

// The entries follow it.
struct BatchHeader {
  std::uint64_t boot_hash = kAnyBoot;
  std::uint64_t entry_count = 0;
  std::uint64_t checksum = 0;  // Seeded with boot_hash.
};

}  // namespace

std::vector<std::byte> encode_index_batch(std::span<const IndexEntry> entries, bool is_synchronised) {
  const Bytes body = std::as_bytes(entries);
  const std::uint64_t boot_hash = is_synchronised ? kAnyBoot : storage::get_boot_hash();
  std::vector<std::byte> bytes =
      encode_fields(BatchHeader{boot_hash, entries.size(), storage::compute_checksum(body, boot_hash)});
  bytes.insert(bytes.end(), body.begin(), body.end());
  return bytes;
}

void decode_index(Bytes bytes, const std::function<bool(const IndexEntry&)>& visit) {
  while (true) {
    FieldReader reader(bytes);
    BatchHeader header;
    if (!reader.read(header) || header.entry_count > reader.get_remaining_bytes().size() / sizeof(IndexEntry)) break;
    const Bytes body = reader.get_remaining_bytes().first(header.entry_count * sizeof(IndexEntry));
    if (storage::compute_checksum(body, header.boot_hash) != header.checksum) break;
    bytes = bytes.subspan(sizeof header + body.size());
    if (header.boot_hash != kAnyBoot && header.boot_hash != storage::get_boot_hash()) continue;
    FieldReader body_reader(body);
    for (IndexEntry entry; body_reader.read(entry);) {
      if (entry.header.is_valid() && !visit(entry)) return;
    }
  }
}

}  // namespace rankscan::input
