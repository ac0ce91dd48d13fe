// Reads ranges of a step loop's saved output, on many threads or hosts. See docs/reference/output-directory.md.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "rankscan/export.h"
#include "rankscan/output.hpp"

namespace rankscan {

namespace detail {
struct SavedOutputState;
}  // namespace detail

// The output of some partitions in the steps [first_step, end_step). The default is all output.
struct OutputRange {
  std::uint64_t first_step = 0;
  std::uint64_t end_step = UINT64_MAX;
  // That with which these steps are stored, since a resume can change it. 0 selects all partitions.
  std::uint32_t partition_count = 0;
  std::vector<std::uint32_t> partitions{};  // Ascending.

  friend bool operator==(const OutputRange&, const OutputRange&) = default;
};

struct StoredOutputRange {
  OutputRange range;
  std::size_t copy_count = 1;  // The number of directories that had it at the commit.
};

// What one partition has appended in one step.
struct OutputExtent {
  std::uint64_t step = 0;
  std::uint32_t partition = 0;
  std::span<const std::byte> bytes;
};

// For one thread at a time.
class RANKSCAN_EXPORT OutputCursor {
 public:
  OutputCursor(OutputCursor&&) noexcept;
  OutputCursor& operator=(OutputCursor&&) noexcept;
  ~OutputCursor();

  // Returns the next extent that is not empty, by step and then by partition, or nullopt at the end. Its bytes are
  // verified, and valid until the next call. Throws Error(kUnavailable) if no directory has an intact copy, and from
  // then on.
  [[nodiscard]] std::optional<OutputExtent> read_extent();

 private:
  friend class SavedOutput;
  struct State;
  explicit OutputCursor(std::unique_ptr<State> state) noexcept;

  std::unique_ptr<State> state_;
};

// A shared handle to a run in some of its directories, such as one host's. All methods are thread-safe.
class RANKSCAN_EXPORT SavedOutput {
 public:
  // Throws Error(kUnavailable) if the directories have no run, different runs, or an unfinished one without
  // allows_partial.
  explicit SavedOutput(std::span<const std::filesystem::path> directories, OutputReaderOptions options = {});
  explicit SavedOutput(std::shared_ptr<const detail::SavedOutputState> state) noexcept;
  [[nodiscard]] const detail::SavedOutputState& get_state() const noexcept { return *state_; }

  // As in manifest.json.
  [[nodiscard]] std::uint64_t get_run_id() const noexcept;
  [[nodiscard]] const RunIdentity& get_identity() const noexcept;
  [[nodiscard]] const std::string& get_metadata() const noexcept;
  [[nodiscard]] std::uint64_t get_step_count() const noexcept;
  // The steps before the latest checkpoint, which are those that a cursor reads.
  [[nodiscard]] std::uint64_t get_saved_step_count() const noexcept;
  // The loop's digest and carry after those steps. The carry is not aligned.
  [[nodiscard]] std::uint64_t get_digest() const noexcept;
  [[nodiscard]] std::span<const std::byte> get_carry() const noexcept;

  // Whether version 0.3.0 or an earlier one has started the run.
  [[nodiscard]] bool has_earlier_format() const noexcept;
  // False for an unfinished run, and for one that version 0.3.0 or an earlier one has finished.
  [[nodiscard]] bool has_commit_record() const noexcept;
  // A hash of all extents, also those of other directories, that does not depend on where they are stored. Returns
  // nullopt without a commit record, and if that does not determine it, as after a change of the partition count.
  [[nodiscard]] std::optional<std::uint64_t> compute_content_hash() const;
  // Divides all output, also that of other directories, into disjoint ranges of roughly up to `range_bytes`, and into
  // roughly `min_range_count` or more. A range consists of whole groups of partitions, and `copy_count` directories
  // had all of it at the commit. Requires has_commit_record().
  [[nodiscard]] std::vector<StoredOutputRange> divide_output(std::uint64_t range_bytes,
                                                             std::uint64_t min_range_count = 1) const;
  // Whether the commit record has, for each of `ranges`, one directory with all of it. Ranges from divide_output can
  // lose that once the loop has replaced lost copies. Requires has_commit_record().
  [[nodiscard]] bool are_ranges_undivided(std::span<const OutputRange> ranges) const;
  // Whether these directories have all of `range`, which names its partitions.
  [[nodiscard]] bool contains_range(const OutputRange& range) const;

  // The ranges are disjoint, and those that share a step have the same partition count.
  [[nodiscard]] OutputCursor make_cursor(std::vector<OutputRange> ranges = {{}}) const;

 private:
  std::shared_ptr<const detail::SavedOutputState> state_;
};

}  // namespace rankscan
