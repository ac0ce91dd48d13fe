#include "unit/storage/model_job.hpp"

#include <gtest/gtest.h>

#include <numeric>
#include <thread>

#include "loopback_host.hpp"
#include "storage/catalog/directory_check.hpp"
#include "storage/merged_output.hpp"
#include "storage/output_ranges.hpp"
#include "transport/address.hpp"

namespace rankscan::test {
namespace {

constexpr std::uint64_t kBatchStepCount = 2;

// A closed server's port stays in TIME_WAIT for a minute. On 127.0.0.1, parallel fault sweeps would exhaust the
// ephemeral ports of all tests.
const protocol::Address& get_server_address() {
  static const protocol::Address kAddress = transport::resolve_address(get_loopback_host(), 0);
  return kAddress;
}

// Every fifth step has no output.
std::vector<std::byte> make_step_output(const ModelJobConfig& config, std::uint64_t step) {
  std::vector<std::byte> bytes(config.max_step_bytes * (step * 3 % 5) / 4);
  std::uint64_t state = config.seed << 32U | step;
  for (std::byte& value : bytes) {
    state = state * 6364136223846793005U + 1;
    value = static_cast<std::byte>(state >> 56U);
  }
  return bytes;
}

// Each rank has two consecutive halves of an extent.
std::vector<std::byte> make_extent_half(const ModelJobConfig& config, std::uint64_t step, std::size_t half) {
  const std::vector<std::byte> output = make_step_output(config, step);
  const auto get_position = [&](std::size_t index) {
    return output.begin() + static_cast<std::ptrdiff_t>(output.size() * index / (2 * config.hosts.size()));
  };
  return {get_position(half), get_position(half + 1)};
}

storage::Checkpoint make_checkpoint(const ModelJobConfig& config, std::uint64_t step) {
  return {step, std::vector(1500, static_cast<std::byte>(config.seed * 16 + step))};
}

struct DurableBlock {
  int host = 0;
  storage::StoredBlock block;
  bool is_intact = false;  // Otherwise only its header is.
};

// The blocks of run_id that the disks of the hosts with ranks keep after a power loss. It uses neither the catalogs nor
// any state of the job.
std::vector<DurableBlock> list_durable_blocks(const ModelJobConfig& config, std::uint64_t run_id) {
  std::vector<DurableBlock> blocks;
  for (const int host : std::set(config.hosts.begin(), config.hosts.end())) {
    ModelFileSystem file_system(config.disks[host]->copy_after_power_loss(nullptr));
    const storage::Directory directory(file_system, kModelDirectory);
    for (const std::string& name : directory.list_files()) {
      if (!storage::parse_part_name(name)) continue;
      // A job uses nothing of a file that another program truncates while it runs.
      if (config.disks[host]->was_truncated(directory.get_path(name))) continue;
      storage::PartReader reader(directory, name);
      const std::uint64_t file_bytes = reader.get_status().value_or(storage::FileStatus()).byte_count;
      while (const std::optional<storage::StoredBlock> block = reader.read_next_block()) {
        if (block->header.run_id != run_id || block->get_end_offset() > file_bytes) continue;
        const std::vector<storage::Extent> extents = reader.read_index(*block);
        const auto is_intact = [&](const storage::Extent& extent) { return reader.verify_extent(*block, extent); };
        blocks.push_back({host, *block, !extents.empty() && std::ranges::all_of(extents, is_intact)});
      }
    }
  }
  return blocks;
}

// The number of leading steps for which `blocks` has intact copies of each extent on copy_count hosts.
std::uint64_t count_durable_steps(const std::vector<DurableBlock>& blocks, int copy_count) {
  std::map<std::pair<std::uint64_t, std::uint32_t>, std::map<std::uint32_t, std::set<int>>>
      hosts;  // By step, rank count and rank.
  std::set<std::uint64_t> complete_steps;
  for (const auto& [host, block, is_intact] : blocks) {
    for (std::uint64_t step = block.get_steps().begin; is_intact && step < block.get_steps().end; ++step) {
      auto& rank_hosts = hosts[{step, block.header.partition_count}];
      rank_hosts[block.header.partition].insert(host);
      const auto is_saved = [&](const auto& entry) { return std::ssize(entry.second) >= copy_count; };
      if (std::ranges::count_if(rank_hosts, is_saved) == block.header.partition_count) complete_steps.insert(step);
    }
  }
  std::uint64_t step_count = 0;
  while (complete_steps.contains(step_count)) ++step_count;
  return step_count;
}

}  // namespace

std::vector<std::byte> make_expected_output(const ModelJobConfig& config, std::uint64_t step_count) {
  std::vector<std::byte> output;
  for (std::uint64_t step = 0; step < step_count; ++step) {
    const std::vector<std::byte> bytes = make_step_output(config, step);
    output.insert(output.end(), bytes.begin(), bytes.end());
  }
  return output;
}

std::uint64_t check_saved_output(const ModelJobConfig& config) {
  std::deque<ModelFileSystem> file_systems;
  std::vector<storage::Directory> directories;
  for (const auto& disk : std::set(config.disks.begin(), config.disks.end())) {
    directories.emplace_back(file_systems.emplace_back(disk), kModelDirectory);
  }
  const std::optional<storage::SavedRun> run = storage::read_saved_run(directories);
  if (!run || !run->checkpoint) return 0;
  storage::MergedOutput output(directories, run, true);
  if (run->checkpoint->step == kModelStepCount && !run->is_finished)
    throw std::runtime_error("no intact commit record in " + config.disks[0]->list_paths("/data/output/commit").at(0));
  const std::uint64_t step = output.get_checkpoint().step;
  EXPECT_TRUE(output.get_checkpoint() == make_checkpoint(config, step));
  const std::vector<std::byte> expected = make_expected_output(config, step);
  std::vector<std::byte> actual(expected.size() + 1);
  actual.resize(output.read(actual));
  EXPECT_TRUE(actual == expected) << "the output of " << step << " steps differs";
  return step;
}

void expect_committed_output(const ModelJobConfig& config) {
  const ModelJobConfig durable = lose_power(config);
  std::set<std::shared_ptr<ModelDisk>> disks;
  for (const int host : config.hosts) disks.insert(durable.disks[host]);
  for (const auto& disk : disks) {
    ModelFileSystem file_system(disk);
    const storage::Directory directory(file_system, kModelDirectory);
    EXPECT_NO_THROW(storage::check_committed_directory(directory));
    const storage::Manifest manifest = storage::read_manifest(directory).value();
    const storage::CommitRecord record = storage::find_commit_record(directory, manifest.run_id).value();
    for (const StoredOutputRange& stored : storage::divide_committed_output(record, manifest.group_host_count, 100))
      EXPECT_GE(stored.copy_count, std::min<std::size_t>(config.copy_count, disks.size()));
    ModelJobConfig remaining = durable;
    remaining.disks.assign(disks.begin(), disks.end());
    if (config.copy_count > 1 && disks.size() > 1) std::erase(remaining.disks, disk);
    EXPECT_EQ(check_saved_output(remaining), kModelStepCount);
  }
}

ModelJobConfig lose_power(ModelJobConfig config, std::mt19937_64* random) {
  std::map<std::shared_ptr<ModelDisk>, std::shared_ptr<ModelDisk>> copies;
  for (auto& disk : config.disks) {
    if (!copies.contains(disk)) copies[disk] = disk->copy_after_power_loss(random);
    disk = copies[disk];
  }
  return config;
}

ModelJob::ModelJob(ModelJobConfig initial_config)
    : config(std::move(initial_config)),
      written_step_counts(config.hosts.size()),
      operation_counts_(config.hosts.size()),
      processes_(config.hosts.size()) {}

ModelJob::~ModelJob() {
  {
    const std::scoped_lock lock(mutex_);
    faults_.clear();
  }
  continue_stopped_processes();
  // Joins every I/O thread while the processes that its fault may use still exist.
  for (const auto* processes : {&processes_, &replaced_processes_}) {
    for (const auto& process : *processes) {
      if (process) process->store.reset();
    }
  }
}

void ModelJob::inject_fault(std::uint32_t rank, std::uint64_t operation_index, std::function<int()> fault) {
  const std::scoped_lock lock(mutex_);
  faults_[{rank, operation_index}] = std::move(fault);
}

storage::InputAccess ModelJob::make_input_access(int host) {
  if (!config.input_hosts.contains(host)) return {};
  const auto read_cell = [this, input = config, cell = std::vector<std::byte>()](std::uint64_t step,
                                                                                 std::uint32_t partition) mutable {
    ++read_cell_count;
    // A block of another partition count gets wrong bytes.
    cell = make_extent_half(input, step, 2 * (partition % input.hosts.size()) + 1);
    return Bytes(cell);
  };
  return {.make_cell_reader = [read_cell] { return storage::LocalCellReader(read_cell); }};
}

void ModelJob::start_process(std::uint32_t rank) {
  const int host = config.hosts[rank];
  auto process = std::make_unique<Process>(config.disks[host]);
  process->file_system.before_operation = [this, rank, &is_stopped = process->is_stopped] {
    if (is_stopped) return 0;
    std::unique_lock lock(mutex_);
    const auto fault = faults_.extract({rank, operation_counts_[rank]++});
    lock.unlock();
    if (!fault) return 0;
    ++fault_count_;
    return fault.mapped()();
  };
  auto group = std::make_unique<ThreadGroup>(rank, config.hosts.size(), host);
  process->group = group.get();
  const OutputOptions options{
      .directory = kModelDirectory,
      .resume = config.resume,
      .identity = config.has_identity ? RunIdentity{{"seed", std::to_string(config.seed)}} : RunIdentity(),
      .allows_other_rank_count = true,
      .metadata = config.metadata,
      .checkpoint_interval = config.checkpoint_interval,
      .io_timeout = config.io_timeout,
      .added_identity = config.added_identity,
      .copy_count = config.copy_count,
      .has_complete_identity = config.has_complete_identity,
      .has_partition_groups = config.has_partition_groups};
  const auto describe_host = [this, host, host_count = static_cast<int>(config.disks.size())] {
    return detail::HostDescription{.ip = get_server_address().ip,
                                   .job_machine_count = static_cast<int>(config.disks.size()),
                                   .initial_machine_count = host_count,
                                   .has_shared_cores = host == 1,
                                   .is_draining = draining_host == host};
  };
  process->store = std::make_unique<storage::OutputStore>(
      storage::StoreEnvironment{.group = std::move(group),
                                .file_system = &process->file_system,
                                .launch = {.id = launch_id_,
                                           .is_restarted = processes_[rank] != nullptr,
                                           .boot_hash = config.boot_hashes.empty() ? 0 : config.boot_hashes.at(host)},
                                .max_blocking_time = std::chrono::milliseconds(1),
                                .describe_host = describe_host,
                                .input = make_input_access(host),
                                .max_send_time = config.max_send_time},
      options, kModelStepCount);
  if (processes_[rank]) replaced_processes_.push_back(std::move(processes_[rank]));
  processes_[rank] = std::move(process);
}

Status ModelJob::run() {
  for (const auto& disk : config.disks) {
    disk->clear_truncated_paths();
  }
  while (true) {
    std::unique_lock lock(mutex_);
    for (const auto& action : std::exchange(restart_actions_, {})) action();
    epoch_ = std::make_shared<ThreadEpoch>(processes_.size());
    std::vector<std::jthread> threads;
    for (std::uint32_t rank = 0; rank < processes_.size(); ++rank) {
      if (!processes_[rank] || processes_[rank]->file_system.is_killed || processes_[rank]->is_stopped)
        start_process(rank);
      processes_[rank]->group->epoch = epoch_;
      threads.emplace_back([this, &process = *processes_[rank]] {
        try {
          run_attempt(process);
        } catch (const std::exception& error) {
          epoch_->fail_epoch({StatusCode::kInvalidArgument, error.what()});
        }
      });
    }
    lock.unlock();
    threads.clear();
    wait_for_killed_processes();
    if (Status status = epoch_->get_status(); !status.is_transient()) return status;
  }
}

// A launcher restarts a rank only after its process has exited. Stopped processes model those that do not exit.
void ModelJob::wait_for_killed_processes() {
  for (const auto& process : processes_) {
    std::unique_lock lock(mutex_);
    const bool is_exiting = process->file_system.is_killed && !process->is_stopped;
    lock.unlock();
    if (is_exiting) process->file_system.wait_for_exit();
  }
}

void ModelJob::run_attempt(Process& process) {
  storage::OutputStore& store = *process.store;
  storage::StepRange steps = store.open();
  process.opened_checkpoint_step = store.get_max_checkpoint_step();
  for (bool is_repair = false;; is_repair = true) {
    const std::optional<storage::Checkpoint> checkpoint = store.load_checkpoint(steps.begin);
    EXPECT_TRUE(!checkpoint ||
                (checkpoint->step <= steps.begin && checkpoint == make_checkpoint(config, checkpoint->step)));
    const std::uint64_t snapshot_step =
        process.group->reduce_max(*std::prev(process.snapshot_steps.upper_bound(steps.begin)));
    steps.begin = std::max(snapshot_step, checkpoint ? checkpoint->step : 0);
    if (!is_repair) first_step = steps.begin;
    if (!is_repair) process.has_gap = store.get_missing_output().extent_count > 0;
    if (const std::uint64_t end_step = run_steps(process, steps); end_step < steps.end) {
      if (!store.save(make_checkpoint(config, end_step))) return expect_missing_output(process, end_step);
      saved_step = end_step;
      return;
    }
    steps = store.commit(make_checkpoint(config, steps.end));
    if (steps.is_empty()) {
      has_committed = true;
      steps = store.commit({});
    }
    if (steps.is_empty()) return;
    if (process.group->get_rank() == 0) ++repair_count;
  }
}

// A batch is committed during the next one, and a checkpoint is saved during the batch after that.
std::uint64_t ModelJob::run_steps(Process& process, storage::StepRange steps) {
  storage::OutputStore& store = *process.store;
  const std::uint32_t rank = process.group->get_rank();
  store.begin_steps(steps.begin);
  std::uint64_t delayed_signals = 0;
  bool is_checkpointing = false;
  std::uint64_t checkpoint_step = 0;
  for (std::uint64_t step = steps.begin; step < steps.end;) {
    const std::uint64_t committed_step = step;
    if (step >= stop_step.value_or(UINT64_MAX)) return step;
    for (; step < std::min(committed_step + kBatchStepCount, steps.end); ++step) {
      for (const std::size_t half : {2 * rank, 2 * rank + 1}) {
        const std::vector<std::byte> bytes = make_extent_half(config, step, half);
        std::ranges::copy(bytes, store.append(bytes.size(), 0, half % 2 == 1 && !config.input_hosts.empty()).begin());
      }
      if (store.needs_output(step)) ++written_step_counts[rank];
      store.end_step();
    }
    storage::SignalActions actions = exchange_signals(process, delayed_signals);
    process.snapshot_steps.insert(committed_step);
    // A snapshot is not reported, but the next request follows it.
    while (is_checkpointing && !actions.saved_step && !actions.must_checkpoint) {
      std::this_thread::sleep_for(std::chrono::microseconds(20));
      actions = exchange_signals(process, delayed_signals);
    }
    if (is_checkpointing && !actions.saved_step) expect_missing_output(process, checkpoint_step);
    if (actions.saved_step) saved_step = std::max<std::uint64_t>(saved_step, *actions.saved_step);
    is_checkpointing = actions.must_checkpoint;
    checkpoint_step = committed_step;
    if (is_checkpointing) store.start_checkpoint(make_checkpoint(config, committed_step));
  }
  return steps.end;
}

void ModelJob::expect_missing_output(const Process& process, std::uint64_t end_step) const {
  const bool is_damaged = std::ranges::any_of(config.disks, [](const auto& disk) { return disk->is_damaged.load(); });
  const std::vector<DurableBlock> blocks = list_durable_blocks(config, process.store->get_run_id());
  // A power loss can tear a block before the checkpoint, if the block was being restored or the disk is an old one.
  // open() reads only the headers there, so the job finds that damage in a later scan.
  const bool has_torn_block = std::ranges::any_of(blocks, [&](const DurableBlock& durable) {
    return !durable.is_intact && durable.block.get_steps().end <= process.opened_checkpoint_step;
  });
  EXPECT_TRUE(process.has_gap || is_damaged || has_torn_block)
      << "the job wrote a snapshot, although it found no gap and no damage";
  if (is_damaged && config.copy_count > 1) return;  // The other copy may have replaced the damaged one by now.
  EXPECT_LT(count_durable_steps(blocks, config.copy_count), end_step)
      << "the job wrote a snapshot, although its disks have all output";
}

// Each term enters a sum one exchange late, as with batches in flight.
storage::SignalActions ModelJob::exchange_signals(Process& process, std::uint64_t& delayed_signals) {
  const std::uint64_t signals = std::exchange(delayed_signals, process.store->get_signals());
  const std::vector<std::uint64_t> terms = process.group->all_gather<std::uint64_t>({&signals, 1});
  const storage::SignalActions actions = process.store->on_signals(std::reduce(terms.begin(), terms.end()));
  if (actions.must_pause) {
    ++pause_count;
    process.store->wait_for_disks();
  }
  return actions;
}

void ModelJob::kill_rank(std::uint32_t rank) {
  const std::scoped_lock lock(mutex_);
  epoch_->fail_epoch({StatusCode::kRankFailed, "a rank was killed"});
  processes_[rank]->file_system.is_killed = true;
}

void ModelJob::stop_rank(std::uint32_t rank) {
  {
    const std::scoped_lock lock(mutex_);
    // Another thread's fault has come first, and wait_for_killed_processes() may be waiting for this operation.
    if (processes_[rank]->file_system.is_killed) return;
    epoch_->fail_epoch({StatusCode::kTimeout, "a rank was stopped"});
    processes_[rank]->is_stopped = true;
  }
  continuation_future_.wait();
}

void ModelJob::kill_host(int host, std::function<void()> before_restart) {
  const std::scoped_lock lock(mutex_);
  epoch_->fail_epoch({StatusCode::kRankFailed, "a host was lost"});
  for (std::size_t rank = 0; rank < processes_.size(); ++rank) {
    if (config.hosts[rank] == host) processes_[rank]->file_system.is_killed = true;
  }
  restart_actions_.push_back(std::move(before_restart));
}

void ModelJob::add_host(std::shared_ptr<ModelDisk> disk, std::uint32_t rank) {
  {
    const std::scoped_lock lock(mutex_);
    restart_actions_.emplace_back([this, disk = std::move(disk), rank] {
      config.hosts.at(rank) = static_cast<int>(config.disks.size());
      config.disks.push_back(disk);
    });
  }
  kill_rank(rank);
}

void ModelJob::kill_job() {
  const std::scoped_lock lock(mutex_);
  epoch_->fail_epoch({StatusCode::kUnavailable, "the job was killed"});
  for (const auto& process : processes_) process->file_system.is_killed = true;
}

void ModelJob::continue_stopped_processes() {
  std::call_once(continuation_flag_, [this] { continuation_.set_value(); });
}

void ModelJob::wait_for_stopped_processes() {
  for (const auto& process : replaced_processes_) {
    EXPECT_TRUE(!process->is_stopped || process->file_system.is_killed ||
                process->store->wait_until_idle(std::chrono::minutes(1)));
  }
}

}  // namespace rankscan::test
