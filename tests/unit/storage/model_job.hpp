// A job whose ranks are threads and whose disks are models. Each rank runs the production OutputStore.
#pragma once

#include <future>

#include "storage/output_store.hpp"
#include "system/random_id.hpp"
#include "unit/storage/model_file_system.hpp"
#include "unit/storage/thread_group.hpp"

namespace rankscan::test {

inline constexpr std::uint64_t kModelStepCount = 14;
inline constexpr const char* kModelDirectory = "/data/output";

using Disks = std::vector<std::shared_ptr<ModelDisk>>;

struct ModelJobConfig {
  Disks disks;                         // By host. Hosts with one disk share a file system.
  std::vector<int> hosts = {0, 1, 1};  // By rank.
  bool resume = false;
  std::uint64_t seed = 1;  // The run's identity, which determines its output.
  std::size_t max_step_bytes = 9000;
  std::chrono::nanoseconds checkpoint_interval{};
  std::chrono::nanoseconds io_timeout = std::chrono::hours(1);
  bool has_identity = true;  // Otherwise the store is not told the seed.
  RunIdentity added_identity{};
  bool has_complete_identity = false;
  int copy_count = 1;
  bool has_partition_groups = false;
  // The second half of each extent is the partition's input, of which these hosts have copies.
  std::set<int> input_hosts{};
  std::chrono::nanoseconds max_send_time = std::chrono::hours(1);
  std::vector<std::uint64_t> boot_hashes{};  // By host. Hosts with equal ones are launchers of one machine.
  std::string metadata{};
};

// The output of all ranks in the steps before step_count.
[[nodiscard]] std::vector<std::byte> make_expected_output(const ModelJobConfig& config, std::uint64_t step_count);

// Checks that the saved output is a prefix of the expected output, and returns its step count. Throws as a reader does.
std::uint64_t check_saved_output(const ModelJobConfig& config);

// Checks that a reader gets the whole run after a power loss and the loss of any copy_count - 1 = 0 or 1 disks with
// ranks, and that each of those disks is intact by its commit record.
void expect_committed_output(const ModelJobConfig& config);

[[nodiscard]] ModelJobConfig lose_power(ModelJobConfig config, std::mt19937_64* random = nullptr);

class ModelJob {
 public:
  explicit ModelJob(ModelJobConfig initial_config);
  ModelJob(const ModelJob&) = delete;
  ModelJob& operator=(const ModelJob&) = delete;
  ~ModelJob();

  // Calls `fault` on the I/O thread before a file operation of `rank`, counted over all of that rank's processes. It
  // returns 0 or an errno.
  void inject_fault(std::uint32_t rank, std::uint64_t operation_index, std::function<int()> fault);
  [[nodiscard]] std::size_t get_fault_count() const noexcept { return fault_count_; }

  // Recovers from killed and stopped ranks, and returns any other failure.
  Status run();

  // For a fault. The job restarts the rank. A stopped rank blocks until continue_stopped_processes().
  void kill_rank(std::uint32_t rank);
  void stop_rank(std::uint32_t rank);
  // Kills the host's ranks. Before they restart, the job calls `before_restart`, which may change the config.
  void kill_host(int host, std::function<void()> before_restart);
  void kill_job();
  // Moves `rank` to a new host with `disk`. The other ranks keep their processes.
  void add_host(std::shared_ptr<ModelDisk> disk, std::uint32_t rank);
  // For `before_restart`: later processes have another launch id.
  void replace_launcher() { launch_id_ = generate_random_id(); }
  // Lets them complete all file operations that they had queued. Returns at once.
  void continue_stopped_processes();
  void wait_for_stopped_processes();

  ModelJobConfig config;
  std::atomic<int> draining_host = -1;
  std::optional<std::uint64_t> stop_step;     // The job saves its state and ends at the first batch from this step on.
  std::atomic<std::uint64_t> saved_step = 0;  // The latest that any rank reported.
  std::atomic<std::uint64_t> first_step = 0;  // Of the latest epoch.
  std::atomic<std::size_t> repair_count = 0;  // Passes that commit() requested.
  std::atomic<bool> has_committed = false;    // The job then commits again, as a replay does after its on_finish.
  std::atomic<std::size_t> pause_count = 0;
  std::atomic<std::size_t> read_cell_count = 0;  // By the receivers of copies.
  std::vector<std::size_t> written_step_counts;  // By rank.

 private:
  struct Process {
    explicit Process(std::shared_ptr<ModelDisk> disk) : file_system(std::move(disk)) {}

    ModelFileSystem file_system;
    ThreadGroup* group = nullptr;
    std::unique_ptr<storage::OutputStore> store;
    std::set<std::uint64_t> snapshot_steps{0};
    std::atomic<bool> is_stopped = false;
    bool has_gap = false;                      // The start of this epoch has found one.
    std::uint64_t opened_checkpoint_step = 0;  // The latest checkpoint or snapshot at the start of this epoch.
  };

  storage::InputAccess make_input_access(int host);
  void start_process(std::uint32_t rank);
  void wait_for_killed_processes();
  void run_attempt(Process& process);
  std::uint64_t run_steps(Process& process, storage::StepRange steps);
  // Fails the test unless the disks lack output before `end_step`, which is the only reason for a snapshot, and an
  // earlier gap, a damaged file or a torn block before the checkpoint explains that.
  void expect_missing_output(const Process& process, std::uint64_t end_step) const;
  storage::SignalActions exchange_signals(Process& process, std::uint64_t& delayed_signals);

  std::uint64_t launch_id_ = generate_random_id();
  std::mutex mutex_;  // For the members that a fault uses.
  std::map<std::pair<std::uint32_t, std::uint64_t>, std::function<int()>> faults_;
  std::vector<std::uint64_t> operation_counts_;
  std::atomic<std::size_t> fault_count_ = 0;
  std::vector<std::function<void()>> restart_actions_;
  std::promise<void> continuation_;
  std::shared_future<void> continuation_future_ = continuation_.get_future();
  std::once_flag continuation_flag_;
  std::shared_ptr<ThreadEpoch> epoch_;
  std::vector<std::unique_ptr<Process>> processes_;  // By rank.
  std::vector<std::unique_ptr<Process>> replaced_processes_;
};

}  // namespace rankscan::test
