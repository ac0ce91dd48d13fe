// The events of trade files of versions 1 to 7 and of shards of version 1: an array of CanonicalEvent.
#pragma once

#include <cstdint>
#include <memory>

#include "replay/input/binary/event_file.hpp"

namespace rankscan::replay {

class LegacyEventArray : public EventFile {
 public:
  // The checksum of element i is seeded with checksum_seed + i.
  LegacyEventArray(std::shared_ptr<File> file, std::uint64_t byte_offset, std::uint64_t checksum_seed,
                   std::size_t book_count)
      : EventFile(std::move(file)), byte_offset_(byte_offset), checksum_seed_(checksum_seed), book_count_(book_count) {}

  void read_events(std::uint64_t first_index, std::span<Event> events) const override {
    read_keyed_events(first_index, 0, events);
  }
  [[nodiscard]] EventRange locate_bytes(EventRange range) const override;

 protected:
  // The checksums are stored XOR `key`.
  void read_keyed_events(std::uint64_t first_index, std::uint32_t key, std::span<Event> events) const;

 private:
  std::uint64_t byte_offset_;
  std::uint64_t checksum_seed_;
  std::size_t book_count_;
};

}  // namespace rankscan::replay
