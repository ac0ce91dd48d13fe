// The output directory of a StepLoop: its options, and a reader. See docs/reference/output-directory.md.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "rankscan/export.h"

namespace rankscan {

// The names and values of everything that determines a run's output, such as {"input", "2027-01-08.csv"}.
using RunIdentity = std::vector<std::pair<std::string, std::string>>;

namespace detail {
// A binding whose element types are known only at run time adds this parameter to every identity. It names no input.
inline constexpr const char* kCarryTypeName = "carry type";
}  // namespace detail

// Consecutive partitions. See OutputOptions::has_partition_groups.
struct PartitionGroup {
  std::uint32_t first_partition = 0;
  std::uint32_t end_partition = 0;

  [[nodiscard]] constexpr std::uint32_t get_length() const noexcept { return end_partition - first_partition; }
  friend bool operator==(const PartitionGroup&, const PartitionGroup&) = default;
};

struct OutputOptions {
  // On a shared file system or on each host's own disk. If it is empty, nothing is stored.
  std::filesystem::path directory;
  // Continue the run in the directory, or start it if there is none. Otherwise a directory with a run is refused.
  bool resume = false;
  // A directory whose run has another identity is refused, with the first name and the two values that differ. If it is
  // empty, `resume` recomputes the run of an earlier job instead of continuing it.
  RunIdentity identity;
  // Set it if the carry after each step does not depend on the rank count. A run may then resume on another count.
  bool allows_other_rank_count = false;
  // A JSON value for the directory's manifest.json, such as the layout of a record.
  std::string metadata;
  // The time from one saved checkpoint to the start of the next.
  std::chrono::nanoseconds checkpoint_interval = std::chrono::seconds(5);
  // A longer file operation fails, which evicts the host or stops the job. It is reported after a sixth of this time.
  std::chrono::nanoseconds io_timeout = std::chrono::seconds(60);
  // Parameters that an earlier version of the program omitted from `identity`. They are stored and compared in the same
  // way, except that a directory that lacks one is accepted.
  RunIdentity added_identity;
  // A step is saved once this many machines have its output, or a shared file system has. A job on one machine has one
  // copy. Otherwise the loop's own ranks must run on that many machines.
  int copy_count = 2;
  // Set it if `identity` determines the operator and the initial carry. Only then does a run of release 0.2.0 resume,
  // which stored neither.
  bool has_complete_identity = false;
  // Set it if `identity` determines the content of the loop's input. A resume then accepts a data set with another
  // fingerprint, such as the same events in other tasks or partitions.
  bool allows_other_input = false;
  // Divides the partitions of a new run into groups of up to 32. A directory that counts as a copy has a group's whole
  // output of a step, and SavedOutput::divide_output keeps it together. A partition's output may therefore omit what
  // follows from that of its group's earlier partitions. See StepOutput::get_group.
  bool has_partition_groups = false;
  // If it is set, its result replaces `metadata`. Only the ranks that inspect a directory call it, which are about one
  // of each host, so long metadata does not take memory in every rank.
  std::function<std::string()> make_metadata{};
  // If the final carry does not depend on the step count: the name of the entry of `identity` that repeats that count.
  // A resume whose run is in one directory then supersedes another's run that differs only in it, and does not refuse
  // it.
  std::string variable_step_count_name{};
};

struct OutputReaderOptions {
  // Read the saved steps of an unfinished run, which is otherwise refused.
  bool allows_partial = false;
};

// Reads the saved output as one stream of bytes: step by step, and within a step in rank order. It returns only bytes
// whose checksum it has verified. Every method throws Error if bytes are missing or corrupt in all directories.
class RANKSCAN_EXPORT OutputReader {
 public:
  explicit OutputReader(const std::filesystem::path& directory, OutputReaderOptions options = {});
  // The directories of a job's hosts, in any order. Where several hold the same bytes, an intact copy is read, so
  // any one of them may be missing or corrupt.
  explicit OutputReader(std::span<const std::filesystem::path> directories, OutputReaderOptions options = {});
  OutputReader(OutputReader&&) noexcept;
  OutputReader& operator=(OutputReader&&) noexcept;
  ~OutputReader();

  [[nodiscard]] const RunIdentity& get_identity() const noexcept;
  [[nodiscard]] const std::string& get_metadata() const noexcept;
  [[nodiscard]] std::uint64_t get_step_count() const noexcept;
  // The steps before the latest checkpoint, which are those that the reader reads. Fewer than get_step_count() if the
  // run is unfinished.
  [[nodiscard]] std::uint64_t get_saved_step_count() const noexcept;

  // Both return the byte count, which is less than requested only at the end of the saved output.
  std::size_t read(std::span<std::byte> buffer);
  std::uint64_t skip(std::uint64_t byte_count);

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace rankscan
