// Reads the saved records of a replay in offset order, one extent at a time.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <vector>

#include "replay/output/metadata.hpp"
#include "replay/output/record_codec.hpp"
#include "replay/record.hpp"
#include "replay/snapshot.hpp"

namespace rankscan::storage {
class MergedOutput;
}  // namespace rankscan::storage

namespace rankscan::replay {

// Lets the next RecordReader of these directories read the devices instead of the page cache.
void flush_output_directories(std::span<const std::filesystem::path> paths);

// It throws std::runtime_error if a record is missing or corrupt in all directories.
class RecordReader {
 public:
  // The directories of all hosts, in any format version. Without allows_partial, the run must be finished.
  explicit RecordReader(std::span<const std::filesystem::path> paths, bool allows_partial = false);
  ~RecordReader();

  [[nodiscard]] const BookLabels& get_labels() const noexcept { return labels_; }
  [[nodiscard]] std::uint64_t get_step_count() const noexcept;
  // The latest checkpoint, which covers the saved records.
  [[nodiscard]] const Snapshot& get_snapshot() const noexcept { return snapshot_; }
  // That of the next record.
  [[nodiscard]] std::uint64_t get_offset() const noexcept { return offset_; }

  void skip_records(std::uint64_t count);
  // Returns at most max_count records, and none only at the end. They are valid until the next call.
  std::span<const Record> read_records(std::uint64_t max_count);
  // Reads all records, and compares them with the checkpoint's digest.
  void verify_records();

 private:
  void begin_next_extent();

  std::unique_ptr<storage::MergedOutput> output_;
  BookLabels labels_;
  Snapshot snapshot_;
  std::uint64_t offset_ = 0;
  RecordDecoder decoder_;
  std::span<const Record> pending_;  // Decoded, and not yet returned.
};

}  // namespace rankscan::replay
