// The part files for which one rank is responsible: the one that it appends to, and those that it has inherited from
// earlier processes. Only the rank's I/O thread uses it while tasks are pending.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "storage/format/block_buffer.hpp"
#include "storage/format/part_cursor.hpp"

namespace rankscan::storage {

// Steps whose output of the ranks [first_rank, end_rank), in a job of rank_count ranks, is stored.
struct StoredSteps {
  std::uint32_t rank_count = 0;
  std::uint32_t first_rank = 0;
  std::uint32_t end_rank = 0;
  std::uint32_t reader_rank = 0;  // The rank that is responsible for the files.
  StepRange steps;
};

// An inherited block counts only if a sync marker follows it. The page cache can serve any other block although the
// disk has refused it, so such a block is copied to a new file.
class PartSet {
 public:
  PartSet(const Directory& directory, PartKind kind, std::uint32_t rank, std::uint32_t rank_count);

  // Inherits this rank's files of the stored generations, without reading their synchronised extents.
  // Calls after the first only update the generation of new files, and return false.
  bool open(const Manifest& manifest, const PartGenerations& generations, bool uses_direct_io);
  // False if the directory holds no trace of this rank.
  [[nodiscard]] bool has_own_files() const noexcept;
  // Creates the file to append to, unless one is open.
  void create_file();

  // The block has the output of `rank`, which is this rank unless the kind is kRecomputed.
  void append_block(BlockBuffer& block, std::uint32_t rank);
  // Makes the appended blocks durable, and then calls drop_damaged_files().
  void sync_files();
  // Ceases to count the files that were removed, replaced or truncated.
  void drop_damaged_files();
  // True if that has happened to a file with steps since the latest open().
  [[nodiscard]] bool has_dropped_steps() const noexcept { return has_dropped_steps_; }

  // Inherits a file of a rank that now uses another directory, or no longer exists. Ignores other kinds.
  void inherit_orphaned_file(PartName part);
  // Calls sync_files(), reads each file once from the device, and forgets the extents that are corrupt.
  void verify_files();

  // The steps of this rank in this job's rank count.
  [[nodiscard]] StepSet get_own_steps() const { return get_steps(rank_); }
  [[nodiscard]] std::vector<StoredSteps> list_stored_steps() const;

  // Returns the extents of a rank in `steps` up to the one that exceeds max_bytes in total, or none unless all are
  // intact.
  [[nodiscard]] std::vector<std::vector<std::byte>> read_extents(std::uint32_t rank, StepRange steps,
                                                                 std::size_t max_bytes);
  // Lets the next read_extents() see the blocks that were appended since the previous one.
  void close_cursors() noexcept { cursors_.clear(); }

 private:
  struct Part {
    std::uint32_t rank = 0;  // In its name.
    std::uint32_t rank_count = 0;
    FileStatus status;
    std::map<std::uint32_t, StepSet> steps;  // By the rank whose output it is.
    bool is_verified = false;                // This process has read all extents of `steps`.
  };

  // Sets the steps of `part` to its durable ones. Returns the consecutive blocks after the last sync marker.
  std::vector<StoredBlock> scan_file(PartReader& reader, Part& part, bool verifies_extents) const;
  [[nodiscard]] StepSet get_steps(std::uint32_t rank) const;
  void inherit_own_files(const std::vector<std::uint64_t>& generations);
  // Returns the result of scan_file().
  std::vector<StoredBlock> inherit_file(const std::string& name, std::uint32_t rank);
  void copy_blocks(PartReader& reader, const std::vector<StoredBlock>& blocks);
  void write_block(BlockBuffer& block, std::uint32_t rank);

  const Directory& directory_;
  PartKind kind_;
  std::uint32_t rank_;
  std::uint32_t rank_count_;
  bool is_open_ = false;
  bool has_dropped_steps_ = false;
  Manifest manifest_;
  std::uint64_t next_generation_ = 0;
  bool uses_direct_io_ = false;
  std::map<std::string, Part> parts_;  // By file name.

  std::unique_ptr<File> file_;
  Part* current_part_ = nullptr;  // That of file_.
  std::uint64_t unsynced_bytes_ = 0;
  BlockBuffer sync_marker_;

  // They continue at the rank and step where the latest read_extents() ended.
  std::vector<PartCursor> cursors_;
  std::pair<std::uint32_t, std::uint64_t> cursor_position_{0, UINT64_MAX};
};

}  // namespace rankscan::storage
