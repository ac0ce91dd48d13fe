// The file is a sequence of entries: a header, and then the bytes, each aligned to kAlignment. A writer holds the lock
// and writes the header last, so readers need no lock, and the next writer replaces the entry of a killed one.
#include "replay/host_cache.hpp"

#include <chrono>
#include <optional>
#include <system_error>
#include <thread>

#include "replay/hash.hpp"
#include "system/file.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kAlignment = 64 << 10;  // A multiple of the page size.
constexpr std::chrono::seconds kLockTimeout{5};
constexpr std::chrono::milliseconds kPollInterval{2};

struct EntryHeader {
  std::uint64_t key = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t checksum = 0;

  [[nodiscard]] std::uint64_t compute_checksum() const noexcept { return hash_object(key, byte_count) | 1U; }
};

// Advances `offset` to the entry with `key`, or to the end of the complete entries.
std::optional<SharedArray<std::byte>> find_entry(const File& file, std::uint64_t key, std::uint64_t& offset) {
  for (EntryHeader header; file.read_at(offset, std::as_writable_bytes(std::span(&header, 1))) == sizeof header &&
                           header.checksum == header.compute_checksum();) {
    if (header.key == key) {
      const std::shared_ptr<const std::byte> bytes = file.map_range(offset + kAlignment, header.byte_count);
      return SharedArray<std::byte>{bytes, {bytes.get(), header.byte_count}};
    }
    offset += (header.byte_count + 2 * kAlignment - 1) / kAlignment * kAlignment;
  }
  return std::nullopt;
}

void append_entry(File& file, std::uint64_t key, std::uint64_t offset, Bytes bytes) {
  EntryHeader header{key, bytes.size()};
  header.checksum = header.compute_checksum();
  file.truncate(offset);
  file.write_at(offset + kAlignment, bytes);
  file.write_at(offset, std::as_bytes(std::span(&header, 1)));
}

}  // namespace

SharedArray<std::byte> load_cached_bytes(const std::string& cache_path, std::uint64_t key,
                                         const std::function<SharedArray<std::byte>()>& compute_bytes) {
  if (cache_path.empty()) return compute_bytes();
  std::optional<SharedArray<std::byte>> computed;
  bool is_computing = false;
  try {
    // A mapping of the writer's open file would keep its lock.
    const File reader = File::open_for_reading(cache_path);
    std::optional<File> writer;
    std::uint64_t offset = 0;
    const auto deadline = std::chrono::steady_clock::now() + kLockTimeout;
    for (bool has_lock = false; std::chrono::steady_clock::now() < deadline;) {
      if (const auto entry = find_entry(reader, key, offset)) return *entry;
      if (has_lock) {
        is_computing = true;
        computed = compute_bytes();
        append_entry(*writer, key, offset, computed->elements);
        return find_entry(reader, key, offset).value_or(*computed);
      }
      if (!writer) writer = File::open_for_writing(cache_path);
      has_lock = writer->try_lock();
      if (!has_lock) std::this_thread::sleep_for(kPollInterval);
    }
  } catch (const std::system_error&) {
    if (is_computing && !computed) throw;
  }
  return computed ? *computed : compute_bytes();
}

}  // namespace rankscan::replay
