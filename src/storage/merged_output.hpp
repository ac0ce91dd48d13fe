// Merges the part files of one or more directories into a run's output, in step order and then partition order.
#pragma once

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "rankscan/saved_output.hpp"
#include "storage/format/checkpoint_file.hpp"
#include "storage/format/part_cursor.hpp"

namespace rankscan::storage {

struct SavedRun {
  Manifest manifest;
  std::optional<Checkpoint> checkpoint;  // The latest.
  bool is_finished = false;              // The run is committed, and that checkpoint is of its last step.
  // The indices of the directories whose manifests have another RunStart::BlockKey. Their checkpoints and commit
  // records do not count.
  std::set<std::ptrdiff_t> other_attempt_indices{};
};

// Returns nullopt if no directory has a manifest. Of several attempts at one run, it selects the furthest one whose
// saved output is complete. Throws if there is none, if they hold different runs, or if every copy of the manifest or
// of the latest checkpoint is corrupt.
[[nodiscard]] std::optional<SavedRun> read_saved_run(std::span<const Directory> directories);

// Throws unless there is a run with a checkpoint. Without allows_partial, the run must be finished.
void check_readable_run(const std::optional<SavedRun>& run, std::span<const Directory> directories,
                        bool allows_partial);

// Skips a directory whose disk has failed, unless all have.
void visit_readable_directories(std::span<const Directory> directories,
                                const std::function<void(const Directory&)>& visit);

// It returns only bytes whose checksum it has verified, and throws std::runtime_error if no file has intact ones.
class MergedOutput {
 public:
  // Throws as check_readable_run does. It reads only the `ranges`, which are disjoint.
  MergedOutput(std::vector<Directory> directories, std::optional<SavedRun> run, bool allows_partial,
               std::vector<OutputRange> ranges = {{}});
  MergedOutput(const std::vector<Directory>& directories, bool allows_partial)
      : MergedOutput(directories, read_saved_run(directories), allows_partial) {}
  MergedOutput(const MergedOutput&) = delete;
  MergedOutput& operator=(const MergedOutput&) = delete;

  [[nodiscard]] const Manifest& get_manifest() const noexcept { return manifest_; }
  [[nodiscard]] const Checkpoint& get_checkpoint() const noexcept { return checkpoint_; }

  // Both return the byte count, which is less than requested only at the checkpoint's step.
  std::size_t read(std::span<std::byte> buffer);
  std::uint64_t skip(std::uint64_t byte_count);
  // Returns the rest of the current extent, or else the next one that is not empty. Its bytes are valid until the next
  // call.
  std::optional<OutputExtent> read_extent();

 private:
  // Adjacent blocks of one partition in a file of several partitions, with ascending steps.
  struct Segment {
    std::size_t file_index = 0;
    std::uint64_t begin_offset = 0;
    std::uint64_t end_offset = 0;
    StepRange steps;
  };
  // A partition can have a segment on each core of the job, so a segment has a cursor only while its steps are read.
  struct PartitionFiles {
    std::vector<PartCursor> cursors;  // Those of the part files come first.
    std::size_t part_file_count = 0;
    std::vector<Segment> later_segments;  // In descending order of their first steps.
  };
  // The files that jobs of one partition count have written, by partition.
  using Layout = std::map<std::uint32_t, PartitionFiles>;

  void open_parts();
  void add_segments(std::size_t file_index, const std::function<bool(PartitionGroup)>& is_selected);
  [[nodiscard]] PartReader make_reader(std::size_t file_index, bool keeps_file_open) const;
  // Finds the partition's extent of the current step.
  FoundExtent find_current_extent(PartitionFiles& parts, bool must_be_intact);
  // The number of leading partitions whose extents of the current step exist.
  std::uint32_t count_present_partitions(Layout& layout, bool verifies_extents);
  void select_layout();
  // Moves to the next step that has a selected partition. Returns false at the end.
  bool advance_to_next_step();
  // Moves to the next extent, unless the current one has unread bytes. Returns false at the end.
  bool advance_to_unread_bytes();
  // Takes the unread bytes from a copy of the extent that is intact.
  void verify_extent();
  [[noreturn]] void throw_missing_extent(std::uint32_t partition_count, std::uint32_t partition) const;

  std::vector<Directory> directories_;
  Manifest manifest_;
  Checkpoint checkpoint_;
  std::vector<OutputRange> ranges_;
  std::vector<std::pair<std::string, const Directory*>> files_;
  std::string forbidden_path_;               // Of one that this user may not read.
  std::size_t buffer_bytes_ = 0;             // Of each file.
  std::map<std::uint32_t, Layout> layouts_;  // By partition count.

  std::uint64_t step_ = 0;
  std::uint64_t next_step_ = 0;
  std::uint64_t selection_end_step_ = 0;   // The steps before it have the same partitions_.
  std::uint32_t partition_count_ = 0;      // Of the current step's layout.
  std::vector<std::uint32_t> partitions_;  // The selected ones of the current step, ascending.
  std::size_t next_partition_index_ = 0;
  std::uint32_t partition_ = 0;
  PartitionFiles* partition_files_ = nullptr;
  FoundExtent unread_;  // The rest of the current extent.
  bool is_extent_verified_ = false;
  bool is_extent_begun_ = false;  // Some of its bytes were read or skipped.
  std::vector<std::byte> extent_buffer_;
};

}  // namespace rankscan::storage
