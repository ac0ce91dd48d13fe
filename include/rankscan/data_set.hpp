// A job's replicated input: an immutable map from a step and a partition to bytes. See docs/guides/data-sets.md.
#pragma once

#include <chrono>
#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <stop_token>
#include <string>
#include <type_traits>
#include <vector>

#include "rankscan/export.h"
#include "rankscan/tasks.hpp"

namespace rankscan {

namespace input {
class CellReader;
class DataSetState;
}  // namespace input

inline constexpr std::uint64_t kMaxDataSetPartitionCount = std::uint64_t{1} << 20U;

// The directory's path, the callbacks and thread_count may differ between hosts. `resume` takes effect if all hosts set
// it, and `replaces_other_set` if all do that have the other set. The rest is equal on all ranks.
struct DataSetOptions : TaskOptions {
  std::filesystem::path directory{};  // On a shared file system or on each host's own disk.
  std::uint64_t step_count = 1;
  std::uint64_t partition_count = 0;  // 0 is the rank count.
  // The machines that store each cell, but at most those of the job. A shared file system has one copy.
  int copy_count = 2;
  // False for a temporary set, such as a shuffle. It is not synchronised, and no later job opens it.
  bool is_durable = true;
  // The handle keeps the task function and the callbacks, so all that they refer to must outlive it, or its remove().
  // Cells that lose all their copies are then written again, before any later stage or loop continues.
  bool is_recomputable = false;
  // Reuse an earlier job's set that has this identity, these counts and these task names. If the identity is empty,
  // nothing shows that the input is unchanged, so such a set is written again and replaced.
  bool resume = false;
  // A durable set that is not reused is removed once this one is committed. Otherwise it is refused.
  bool replaces_other_set = false;
  std::string metadata{};                                          // Opaque to the library.
  std::chrono::nanoseconds io_timeout = std::chrono::seconds(60);  // As in OutputOptions.
  // If the job has lost machines, the set is committed with a warning on as few as this many. 0 is copy_count.
  int min_copy_count = 0;
};

// Collects the output of one task. A cell is the concatenation of what the tasks have appended to it, in task order.
// Any order of appends is valid. Reading is fastest if each task covers few steps, or appends its steps in order.
class DataSetWriter {
 public:
  // Throws Error(kInvalidArgument) if `step` or `partition` is out of range. It blocks while the network is behind.
  virtual void append(std::uint64_t step, std::uint64_t partition, std::span<const std::byte> bytes) = 0;
  virtual void set_summary(std::span<const std::byte> summary) = 0;
  [[nodiscard]] virtual const TaskContext& get_context() const noexcept = 0;

  // Padding bytes of `record` are stored as they are, so use a type without padding.
  template <Element Record>
  void append_record(std::uint64_t step, std::uint64_t partition, const Record& record) {
    static_assert(!std::ranges::borrowed_range<Record> && !std::is_pointer_v<Record>,
                  "append_record would store an address; use append");
    append(step, partition, std::as_bytes(std::span(&record, 1)));
  }

 protected:
  ~DataSetWriter() = default;
};

// The cells of the partitions [first_partition, end_partition) in the steps before end_step.
struct CellRange {
  std::uint64_t first_partition = 0;
  std::uint64_t end_partition = 0;
  std::uint64_t end_step = 0;
};

struct DataSetReaderOptions {
  // The partitions that the reader visits in each step. It sizes the buffers, and restricts nothing.
  std::uint64_t partition_count = 1;
  // Ends the wait of a read with Error(kInterrupted). On a task's thread, that task's token does so too.
  std::stop_token stop_token{};
  // All ranks read their own partitions at one pace, as in a step loop. One rank of each host then reads ahead for all.
  bool is_lockstep = false;
  // read() will get all of these from its first step on, step by step. It then loads adjacent partitions together, each
  // byte once, and nothing beyond the range. It can fail for a cell of the range that has not been requested yet.
  CellRange scanned_cells{};
};

// Reads cells from the nearest intact copy, and returns only bytes whose checksum it has verified. It is fastest if
// each partition's steps mostly ascend. One thread at a time may use it. A cell is valid until the next call of any
// method.
class RANKSCAN_EXPORT DataSetReader {
 public:
  explicit DataSetReader(std::unique_ptr<input::CellReader> reader) noexcept;
  DataSetReader(DataSetReader&&) noexcept;
  DataSetReader& operator=(DataSetReader&&) noexcept;
  ~DataSetReader();

  // Waits for a reachable copy up to the recover timeout, and then throws Error(kUnavailable). Throws
  // Error(kInvalidArgument) if all copies are damaged, or if `step` or `partition` is out of range.
  std::span<const std::byte> read(std::uint64_t step, std::uint64_t partition);
  // The same, but returns nullopt if the cell has not arrived after `timeout`. The transfer continues.
  std::optional<std::span<const std::byte>> try_read(std::uint64_t step, std::uint64_t partition,
                                                     std::chrono::nanoseconds timeout);
  // After such a nullopt: the partition, the hosts that store it and their errors. Empty if the transfer is only slow.
  [[nodiscard]] std::string describe_unreachable_cell() const;
  // A hint that lets the reader reuse the memory of earlier steps. They remain readable.
  void release_steps_before(std::uint64_t step) noexcept;

 private:
  std::unique_ptr<input::CellReader> reader_;
};

// A shared, thread-safe handle of a committed set. While it exists this host serves its copies to the others. After a
// recovery, the next stage or loop finds the remaining copies, and lost ones are replaced in the background.
class RANKSCAN_EXPORT DataSet {
 public:
  explicit DataSet(std::shared_ptr<input::DataSetState> state) noexcept;

  // Without a job, for tools. The directories are those of any hosts, and need not have all partitions. Throws
  // Error(kInvalidArgument) unless they have one committed set.
  static DataSet open_local(const std::filesystem::path& directory);
  static DataSet open_local(std::span<const std::filesystem::path> directories);
  // True if the directory has an intact commit record of a durable set, whether or not it has any cell.
  [[nodiscard]] static bool is_committed(const std::filesystem::path& directory);
  // True for the name of any file that a set can have in its directory.
  [[nodiscard]] static bool is_file_name(const std::string& name);

  [[nodiscard]] std::uint64_t get_step_count() const noexcept;
  [[nodiscard]] std::uint64_t get_partition_count() const noexcept;
  // A hash of the two counts and of all that the tasks have appended. It does not depend on hosts, ranks, faults or the
  // identity, but it depends on the division into tasks.
  [[nodiscard]] std::uint64_t get_fingerprint() const noexcept;
  [[nodiscard]] std::uint64_t get_byte_count() const noexcept;  // Of all cells.
  [[nodiscard]] const RunIdentity& get_identity() const noexcept;
  [[nodiscard]] const std::string& get_metadata() const noexcept;
  [[nodiscard]] const std::vector<std::vector<std::byte>>& get_summaries() const noexcept;  // By task.

  // True if this host's directory has all cells of the partition. A task that reads it uses that as its locality.
  [[nodiscard]] bool is_local(std::uint64_t partition) const;
  [[nodiscard]] DataSetReader make_reader(const DataSetReaderOptions& options = {}) const;
  // Removes the set's files, and the directory if that is then empty. Every rank calls it, once the last stage or loop
  // that reads the set has returned. It does not communicate, and keeps any other set of the directory.
  void remove() const;

  [[nodiscard]] const std::shared_ptr<input::DataSetState>& get_state() const noexcept { return state_; }

 private:
  std::shared_ptr<input::DataSetState> state_;
};

// Collective, and a stage like run_tasks. It returns once every cell is synchronised and read back, on copy_count
// machines or on a shared file system. Of a set that this job has committed, or that it resumes, it runs only the tasks
// whose cells are lost or damaged.
// A task can run several times, on any host. It must then append the same bytes in the same order and set the
// same summary; otherwise all ranks throw Error(kMismatch).
RANKSCAN_EXPORT DataSet write_data_set(Communicator& communicator, std::span<const Task> tasks,
                                       const std::function<void(DataSetWriter&)>& write_task,
                                       const DataSetOptions& options);

struct OpenDataSetOptions {
  // If it is set, any other set counts as absent. So do several sets with this identity, such as one for each of two
  // partition counts.
  std::optional<RunIdentity> identity{};
  // If the set is committed but no host has some partition: wait for such a host up to the recover timeout, and then
  // throw Error(kUnavailable), instead of returning nullopt. It also waits if no host has the commit record while a
  // host has no ranks.
  bool waits_for_partitions = false;
  // As in TaskOptions. Two calls of a program need different names, identities or directories. A restarted rank that
  // omits a call needs one of the first two.
  std::string stage = "open";
  std::function<bool()> is_stop_requested{};
  std::chrono::nanoseconds io_timeout = std::chrono::seconds(60);
  // Read all copies first. A partition without an intact one then counts as missing. Equal on all ranks.
  bool verifies_cells = false;
};

// Collective, and a stage. Returns nullopt unless the hosts' directories together have a committed, durable set with
// all its cells. The job may have any rank and host count, and a host's directory may be empty or absent.
RANKSCAN_EXPORT std::optional<DataSet> open_data_set(Communicator& communicator, const std::filesystem::path& directory,
                                                     const OpenDataSetOptions& options = {});

struct LeaderOptions {
  std::string stage{};  // These three are as in TaskOptions. An inner stage's is_stop_requested is not called.
  RunIdentity identity{};
  std::function<bool()> is_stop_requested{};
  // Called on the ranks that only wait, with the progress of the current inner stage. On the others, that stage calls
  // its own on_progress, on a thread of the library.
  std::function<void(const StageProgress&)> on_progress{};
  // Of the data set that the function returns, on this host.
  std::filesystem::path directory{};
  std::chrono::nanoseconds io_timeout = std::chrono::seconds(60);
  // The data sets below it are needed only until the call returns, so no later drain hands them over.
  std::filesystem::path scratch_directory{};
  // If a read of the returned set finds no intact copy, the job recovers instead of waiting or failing, and calls this
  // like the function. It calls write_data_set with `resume` and the set's own tasks and options. The handle keeps it.
  std::function<void(Communicator&, const DataSet&)> recompute_data_set{};
};

struct LeaderResult {
  std::vector<std::byte> summary{};
  std::optional<DataSet> data_set{};  // It must not be recomputable.
};

// Collective, and a stage. Only the process that runs each host's tasks calls `function`, on a thread of the library.
// All ranks get the summary of host 0, and a handle of the set. An exception becomes the Error of all ranks.
// `function` may call run_tasks, write_data_set and open_data_set, which then cost the other ranks nothing. It makes no
// other collective call, and its calls depend only on the results of earlier ones. An Error of such a call is final. A
// process that takes over after a failure calls `function` too, and gets the results of the stages that have finished.
RANKSCAN_EXPORT LeaderResult run_on_leaders(Communicator& communicator, const LeaderOptions& options,
                                            const std::function<LeaderResult()>& function);

}  // namespace rankscan
