// Appends blocks to new part files. It decides nothing about what is stored: FileCatalog finds that out from the files.
#pragma once

#include <atomic>
#include <map>
#include <set>

#include "storage/format/block_buffer.hpp"
#include "storage/io/directory.hpp"

namespace rankscan::storage {

// Only one I/O thread uses it, apart from the two methods for foreign changes.
class PartWriter {
 public:
  struct Settings {
    RunStart run;
    bool uses_direct_io = false;
    bool is_new_run = false;  // The next file of kOutput of each partition may then have generation 0.
    // The partitions' first blocks go to files of kCombined, so that only those with much output cost a file each.
    bool combines_partitions = false;
  };
  // The files of further partitions are opened for each block.
  static constexpr std::uint32_t kMaxOpenPartitionCount = 64;

  // A writer of kReplica can have a file for each partition of the job, so it holds no descriptor between blocks. One
  // of kOutput holds those of a limited number of partitions.
  PartWriter(const Directory& directory, PartKind kind) : directory_(directory), kind_(kind) {}

  void configure(const Settings& settings) noexcept {
    settings_ = settings;
    created_partitions_.clear();
  }
  // The steps of a file ascend, so a block that precedes the end of the partition's files begins a new one.
  void append_block(BlockBuffer& block, std::uint32_t partition, std::uint32_t partition_count);
  // Makes the appended blocks of kOutput durable.
  void sync_files();
  // True if another program has changed one of the files since the previous call. Blocks that were read back before
  // that change must be read again.
  [[nodiscard]] bool take_foreign_change() noexcept { return has_foreign_change_.exchange(false); }
  [[nodiscard]] bool has_foreign_change() const noexcept { return has_foreign_change_; }

 private:
  struct OpenPart {
    std::string name;
    std::optional<DirectoryFile> file;
    FileStatus status;                     // After the latest append.
    std::vector<std::uint64_t> end_steps;  // For each partition that the name allows.
    bool is_synced = true;

    [[nodiscard]] std::size_t get_index(std::uint32_t partition) const noexcept { return partition % end_steps.size(); }
  };
  using OpenParts = std::vector<OpenPart>;
  using PartitionKey = std::pair<std::uint32_t, std::uint32_t>;  // The partition count, and a file's first partition.

  OpenPart& select_part(OpenParts& parts, PartName name, std::uint64_t first_step);
  OpenPart create_part(PartName name);
  // Returns false if the file cannot take further blocks.
  bool check_part(const OpenPart& part);
  void sync_part(OpenPart& part);

  const Directory& directory_;
  PartKind kind_;
  Settings settings_;
  std::map<PartitionKey, OpenParts> parts_;
  std::map<PartitionKey, OpenParts> combined_parts_;
  std::map<PartitionKey, std::uint64_t> combined_bytes_;
  std::set<std::uint32_t> created_partitions_;  // Those that have got a file since configure().
  std::atomic<bool> has_foreign_change_ = false;
};

}  // namespace rankscan::storage
