// What some part files of a directory hold, as read from the device. It trusts no writer: a block is durable once the
// catalog has read it with valid checksums and has synchronised its file, whichever process wrote it and whatever
// became of that process.
#pragma once

#include <functional>
#include <map>

#include "storage/catalog/coverage.hpp"
#include "storage/format/commit_record.hpp"

namespace rankscan::storage {

// Adjacent blocks of one file, with consecutive steps of one partition. The catalog reads a segment with one request.
struct Segment {
  std::uint32_t partition_count = 0;
  std::uint32_t partition = 0;
  StepRange steps;
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;
  bool is_version_1 = false;
  bool is_verified = false;    // Otherwise only the blocks' headers have been read.
  std::uint64_t checksum = 0;  // If it is verified: see CommittedRange.
};

// Gets the blocks that the catalog reads, so that one read serves both to verify and to copy them.
class BlockConsumer {
 public:
  virtual ~BlockConsumer() = default;

  // True if the catalog must read the segment even if it is verified.
  [[nodiscard]] virtual bool needs_segment(const Segment& segment) const = 0;
  // For each intact block of a segment, in order.
  virtual void add_block(PartReader& reader, const StoredBlock& block, std::span<const Extent> extents) = 0;
  // After each pass over the files. Returns true if it needs some of the added blocks again.
  virtual bool end_pass() = 0;
};

enum class ScanDepth : std::uint8_t {
  // Reads the headers of new blocks. A power loss can tear the blocks after the latest checkpoint, so in a file that it
  // sees for the first time it also verifies those from `step` on.
  kList,
  kVerify,  // Also reads their extents, and forgets the corrupt blocks.
  kSync,    // Also synchronises the files, whose writers have synchronised the steps before `step`.
  // No process is appending, so a file whose change time alone differs was modified. It is read again.
  kSyncQuiescent
};

// One thread uses it.
class FileCatalog {
 public:
  struct Scan {
    ScanDepth depth = ScanDepth::kList;
    std::uint64_t step = 0;  // Beyond kList, the scan returns once it has completed the blocks that begin before it.
    std::function<bool()> is_cancelled = [] { return false; };
    BlockConsumer* consumer = nullptr;
    bool reads_only_for_consumer = false;  // The other segments stay unverified.
  };

  explicit FileCatalog(const Directory& directory) : directory_(directory) {}

  // Begins an epoch. The catalog covers the files whose name has a partition for which includes_partition returns true.
  void configure(Manifest manifest, std::function<bool(std::uint32_t partition)> includes_partition);
  void scan_files(const Scan& scan);
  // Lets the next scan read everything again.
  void clear() noexcept { files_.clear(); }

  // Consecutive steps of one partition in one file are one range. directory_index is 0.
  [[nodiscard]] std::vector<CommittedRange> list_ranges(bool is_only_durable) const;

 private:
  struct CatalogFile {
    FileStatus status;  // When the size last changed.
    std::uint64_t listed_bytes = 0;
    std::uint64_t synced_bytes = 0;
    // The writer's own fsync has succeeded for the steps before it. For later ones it may have failed just before the
    // catalog's, so the next epoch does not count them as synchronised.
    std::uint64_t synced_step = 0;
    bool is_foreign = false;  // It has a block of another run.
    // Its writer may have died after its fsync had taken the only report of a failed write-back. The blocks beyond
    // synced_bytes are then read again after the next synchronisation, which keeps that read out of the failover.
    bool may_hide_error = false;
    std::vector<Segment> segments;
  };

  void update_names();
  // Returns true if the file has further work for `scan`.
  bool scan_file(const std::string& name, CatalogFile& file, const Scan& scan);
  void list_blocks(PartReader& reader, CatalogFile& file) const;
  void verify_tail(PartReader& reader, CatalogFile& file, std::uint64_t first_step) const;
  bool read_segments(PartReader& reader, CatalogFile& file, const Scan& scan) const;
  // Appends the intact blocks of `segment` to file.segments.
  void read_segment(PartReader& reader, const Segment& segment, BlockConsumer* consumer, CatalogFile& file) const;
  [[nodiscard]] bool is_usable(const StoredBlock& block) const;

  const Directory& directory_;
  Manifest manifest_;
  std::function<bool(std::uint32_t)> includes_partition_;
  std::map<std::string, CatalogFile> files_;  // By name.
  DeviceBuffer read_buffer_;
  bool are_names_synced_ = false;
};

}  // namespace rankscan::storage
