#include "loop/output/loop_output.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <stdexcept>
#include <thread>
#include <utility>

#include "base/duration.hpp"
#include "context/lane.hpp"
#include "context/loop_state.hpp"
#include "input/drain_check.hpp"
#include "input/host_network.hpp"
#include "input/local_cells.hpp"
#include "loop/configuration_check.hpp"
#include "loop/output/output_report.hpp"
#include "rankscan/builtin_operators.hpp"
#include "system/diagnostic.hpp"
#include "system/io_deadline.hpp"

namespace rankscan::loop {
namespace {

constexpr std::chrono::seconds kRecurrenceInterval{60};
// Each call takes processor time from the restoration.
constexpr std::chrono::milliseconds kPollIntervalIncrement{10};

storage::InputAccess make_input_access(const DataSet& input) {
  return {.list_hosts = [input] { return input::list_input_hosts(*input.get_state()); },
          .make_cell_reader = [input] { return input::make_local_cell_reader(*input.get_state()); }};
}

}  // namespace

std::uint64_t LoopOutput::open(std::uint64_t initial_checksum) {
  const StepLoopOptions& options = context_.options;
  if (!options.input) input::locate_sets_after_recovery(context_.communicator);
  is_open_ = options.output.directory.empty();
  if (is_open_) return options.step_count;
  if (!context_.store) {
    context_.store = std::make_unique<storage::OutputStore>(
        context_.communicator,
        extend_identity(options.output, context_.operation.get_vector_operator(), initial_checksum), options.step_count,
        context_.partitions.get_map(), directory_key_,
        options.input ? make_input_access(*options.input) : storage::InputAccess());
  }
  const std::uint64_t max_step = context_.store->open().begin;
  context_.record_missing_output(context_.store->get_missing_output());
  machine_signal_.reset();
  if (context_.store->needs_machines())
    machine_signal_.emplace(detail::get_loop_state(context_.communicator).reporter, LoopSignal::kNeedsIdleHosts);
  is_open_ = true;
  return max_step;
}

void LoopOutput::record_failure() {
  if (!std::exchange(is_open_, false)) return;
  const Clock::time_point now = Clock::now();
  are_failures_recurring_ = is_restoring() || (failure_time_ && now - *failure_time_ < kRecurrenceInterval);
  failure_time_ = now;
}

bool LoopOutput::is_restoring() const {
  return (context_.store && context_.store->is_restoring()) ||
         input::get_host_network(context_.communicator)->get_client()->is_any_restoration_advancing();
}

// All ranks sleep alike, so that the hosts with the most to restore are not taken for slow ones.
void LoopOutput::wait_for_restoration() {
  enum : std::uint8_t { kRestored, kRestoring, kHalting };
  const std::unique_ptr<storage::RankGroup> group = storage::make_rank_group(context_.communicator);
  const std::chrono::nanoseconds max_interval = storage::get_max_blocking_time(context_.communicator.get_timeout());
  std::chrono::nanoseconds interval{};
  for (std::uint64_t state = kRestoring; state == kRestoring;) {
    if (context_.store) context_.store->poll_copies();
    interval = std::min(interval + kPollIntervalIncrement, max_interval);
    std::this_thread::sleep_for(interval);
    state = is_restoring() ? kRestoring : kRestored;
    state = group->reduce_max(context_.poll_halt_request() ? std::uint64_t{kHalting} : state);
  }
}

Snapshot LoopOutput::load_later_state(Snapshot snapshot, std::uint64_t max_step) {
  if (!context_.store || snapshot.step >= std::min(max_step, context_.store->get_max_checkpoint_step()))
    return snapshot;
  const std::optional<storage::Checkpoint> checkpoint = context_.store->load_checkpoint(max_step);
  if (!checkpoint || checkpoint->step <= snapshot.step) return snapshot;
  Snapshot stored = decode_checkpoint_state(checkpoint->step, checkpoint->state);
  if (stored.carry.size() != context_.operation.get_vector_bytes()) {
    throw std::runtime_error(fmt::format("the checkpoint in {} belongs to another run: its carry has {} bytes, not {}",
                                         context_.options.output.directory.string(), stored.carry.size(),
                                         context_.operation.get_vector_bytes()));
  }
  return stored;
}

bool LoopOutput::commit(const Snapshot& result, const RepeatSteps& repeat_steps) {
  if (agree_on_repeated_drain()) return false;
  input::get_host_network(context_.communicator)->set_output_copy_count(count_required_machines());
  if (!context_.store) return true;
  if (machine_signal_ && wait_for_halt_request(result)) return false;
  while (true) {
    const storage::StepRange steps =
        try_commit(make_checkpoint(*context_.store, result), !context_.options.checks_output_after_finish);
    context_.record_missing_output(context_.store->get_missing_output());
    if (steps.is_empty()) break;
    // An estimate, which takes the gaps to be spread evenly over `steps`.
    context_.update_repair = [&store = *context_.store, &progress = context_.progress, steps] {
      const storage::StepRange remaining{std::max(store.get_next_step(), steps.begin), steps.end};
      progress.missing_output_count = static_cast<std::uint64_t>(__uint128_t{store.get_missing_output().extent_count} *
                                                                 remaining.get_length() / steps.get_length());
    };
    const bool is_repeated = repeat_steps(steps);
    context_.update_repair = nullptr;
    if (!is_repeated) return false;
  }
  record_saved_step_count(result.step);
  return true;
}

// A drain that on_finish has not answered ends the epoch, and the next attempt has no step in which to see the request.
bool LoopOutput::agree_on_repeated_drain() {
  Communicator& communicator = context_.communicator;
  if (communicator.get_recovery_count() == 0) return false;
  std::array request{static_cast<int>(communicator.poll_job_request())};
  communicator.all_reduce(request, request, make_max_operator<int>()).throw_if_failed();
  if (static_cast<JobRequest>(request[0]) != JobRequest::kDrain) return false;
  context_.halt_request = std::max(context_.halt_request, JobRequest::kDrain);
  return true;
}

// The job gives ranks to a host that joins, for which it halts the loop. Returns false if none has joined in time.
bool LoopOutput::wait_for_halt_request(const Snapshot& result) {
  save_checkpoint(result);
  const std::chrono::nanoseconds timeout = context_.options.output.io_timeout;
  if (context_.communicator.rank() == 0) {
    print_diagnostic(
        fmt::format("warning: waiting up to {} (--io-timeout) for a host that can store a copy of the output",
                    format_duration(timeout.count())));
  }
  enum : std::uint8_t { kWaiting, kTimedOut, kHalting };
  const std::unique_ptr<storage::RankGroup> group = storage::make_rank_group(context_.communicator);
  std::uint64_t state = kWaiting;
  for (const auto start_time = std::chrono::steady_clock::now(); state == kWaiting;) {
    std::this_thread::sleep_for(storage::get_max_blocking_time(context_.communicator.get_timeout()));
    state = std::chrono::steady_clock::now() - start_time < timeout ? kWaiting : kTimedOut;
    state = group->reduce_max(context_.poll_halt_request() ? std::uint64_t{kHalting} : state);
  }
  return state == kHalting;
}

bool LoopOutput::validate_commit(bool is_final) { return !context_.store || try_commit({}, is_final).is_empty(); }

void LoopOutput::save(const Snapshot& state) {
  const input::OutputHandover output{count_required_machines(), [&] { save_checkpoint(state); }};
  if (!input::answer_pending_drain(context_.communicator, output)) save_checkpoint(state);
}

int LoopOutput::count_required_machines() const {
  return context_.store ? static_cast<int>(context_.store->count_required_machines()) : 0;
}

void LoopOutput::save_checkpoint(const Snapshot& state) {
  if (!context_.store) return;
  const bool is_saved = context_.store->save(make_checkpoint(*context_.store, state));
  context_.record_missing_output(context_.store->get_missing_output());
  record_saved_step_count(is_saved ? state.step : context_.progress.saved_step_count);
}

// After the commit, the job fails at its end if it has lost all disks of one copy set.
storage::StepRange LoopOutput::try_commit(storage::Checkpoint checkpoint, bool is_final) {
  const storage::StepRange steps = context_.store->commit(std::move(checkpoint));
  if (steps.is_empty())
    report_copy_sets(context_.communicator, *context_.store, context_.options.output.directory, !is_final, output_id_);
  return steps;
}

bool LoopOutput::report_disk_failure(const std::string& fault) {
  const detail::LoopState& state = detail::get_loop_state(context_.communicator);
  if (disk_failure_signal_ || !context_.store || !context_.store->has_local_disk_failed()) return false;
  if (state.is_subgroup ? !detail::Lane(context_.communicator).describe_host().resources.has_explicit_eviction
                        : context_.communicator.get_host_count() == 1) {
    return false;
  }
  disk_failure_signal_.emplace(state.reporter, LoopSignal::kDiskFailure);
  if (!state.is_subgroup) return true;
  print_diagnostic("warning: " + fault);
  wait_for_eviction();
  return false;
}

void LoopOutput::record_saved_step_count(std::uint64_t step_count) {
  context_.progress.saved_step_count = step_count;
  context_.notify_progress();
}

}  // namespace rankscan::loop
