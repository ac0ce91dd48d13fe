// The parts that a binary trade file and a directory of shards consist of, in any format version. Their methods throw
// InputError or std::system_error.
#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <utility>
#include <vector>

#include "replay/input/event_batch.hpp"
#include "system/file.hpp"

namespace rankscan::replay {

// The events of a trade file or of one shard. The const methods are thread-safe, and require existing events.
class EventFile {
 public:
  explicit EventFile(std::shared_ptr<File> file) : file_(std::move(file)) {}
  EventFile(const EventFile&) = delete;
  EventFile& operator=(const EventFile&) = delete;
  virtual ~EventFile() = default;

  [[nodiscard]] File& get_file() const noexcept { return *file_; }

  // Returns only events of the file as it was opened, whatever has been written to it since.
  virtual void read_events(std::uint64_t first_index, std::span<Event> events) const = 0;
  [[nodiscard]] virtual EventAnnotations read_annotations(EventRange /*range*/) const { return {}; }
  // The bytes that a read of the nonempty `range` can touch.
  [[nodiscard]] virtual EventRange locate_bytes(EventRange range) const = 0;
  // Whether the checksums show that an event belongs to this file. If not, only the fingerprint does.
  [[nodiscard]] virtual bool has_keyed_checksums() const noexcept { return true; }

  void prefetch_events(EventRange range) const {
    if (range.begin >= range.end) return;
    const EventRange bytes = locate_bytes(range);
    file_->prefetch_range(bytes.begin, bytes.end - bytes.begin);
  }

 private:
  std::shared_ptr<File> file_;
};

// The metadata of a trade file or a manifest. It is read on demand, because most ranks need only the book names.
class StoredMetadata {
 public:
  StoredMetadata() = default;
  StoredMetadata(const StoredMetadata&) = delete;
  StoredMetadata& operator=(const StoredMetadata&) = delete;
  virtual ~StoredMetadata() = default;

  // Without the book names.
  [[nodiscard]] virtual InputMetadata read_metadata() const = 0;
};

}  // namespace rankscan::replay
