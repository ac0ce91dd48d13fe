#include "loop/repair/group_repair.hpp"

#include <algorithm>
#include <array>
#include <stdexcept>
#include <tuple>

#include "base/assert.hpp"
#include "loop/exception_status.hpp"
#include "loop/work_budget.hpp"

namespace rankscan::loop {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::uint64_t kMaxBatchBytes = std::uint64_t{512} << 10U;
constexpr std::uint64_t kMaxBatchStepCount = 4096;
constexpr std::uint64_t kMaxFailureCount = 3;

// A group that needs a rank of an earlier one waits for the next pass.
std::vector<storage::RepairGroup> select_concurrent_groups(std::span<const storage::RepairGroup> groups) {
  std::vector<storage::RepairGroup> selected;
  for (const storage::RepairGroup& group : groups) {
    const auto shares_rank = [&](const storage::RepairGroup& earlier) {
      return earlier.reader_rank == group.reader_rank || earlier.has_member(group.reader_rank) ||
             group.has_member(earlier.reader_rank) || earlier.has_member(group.first_rank) ||
             group.has_member(earlier.first_rank);
    };
    if (std::ranges::none_of(selected, shares_rank)) selected.push_back(group);
  }
  return selected;
}

Communicator create_group(const Communicator& communicator, const storage::RepairGroup& group, std::uint64_t tag) {
  std::vector<int> ranks;
  for (std::uint32_t index = 0; index < group.member_count; ++index)
    ranks.push_back(static_cast<int>(group.get_member_rank(index)));
  // The last rank's input is part of no prefix.
  if (!group.has_member(group.reader_rank)) ranks.push_back(static_cast<int>(group.reader_rank));
  return communicator.create_subgroup(ranks, tag + group.first_rank);
}

class GroupRepair final : private StepOutput {
 public:
  GroupRepair(LoopContext& context, const VectorDescription& vectors, const storage::RepairGroup& group,
              std::uint64_t tag)
      : program_(context.program),
        operation_(context.operation.get_vector_operator(), vectors.initial.size()),
        store_(*context.store),
        vectors_(vectors),
        group_(group),
        communicator_(create_group(context.communicator, group, tag)),
        rank_(context.communicator.rank()),
        reader_index_(static_cast<int>(std::min(group.get_member_index(group.reader_rank), group.member_count))),
        slice_time_(get_repair_slice_time(context.communicator)),
        max_batch_length_(
            std::clamp<std::uint64_t>(kMaxBatchBytes / operation_.get_block_bytes(), 1, kMaxBatchStepCount)),
        steps_(group.steps.get_hull()),
        next_applied_step_(steps_.begin),
        budget_(context.communicator.get_timeout()),
        log_{group.get_logged_steps(steps_)},
        blocks_(operation_.allocate_blocks(max_batch_length_ + 1)),
        state_(operation_.allocate_vector()) {
    store_.begin_steps(steps_.begin);
  }

  [[nodiscard]] std::uint64_t get_extent_count() const noexcept { return extent_count_; }

  // Collective over the group.
  RepairOutcome run_slice() {
    try {
      const Clock::time_point deadline = Clock::now() + slice_time_;
      while (!steps_.is_empty() && receive_log() && run_batch(deadline)) {
      }
      return steps_.is_empty() ? RepairOutcome::kComplete : RepairOutcome::kRunning;
    } catch (...) {
      const Status error = convert_current_exception(StatusCode::kInvalidArgument);
      std::ignore = communicator_.fail_call(error);
      return RepairOutcome::kFailed;
    }
  }

 private:
  [[nodiscard]] bool is_stored() const override { return true; }
  void append_bytes(std::span<const std::byte> bytes) override {
    std::ranges::copy(bytes, store_.append(bytes.size()).begin());
    output_bytes_ += bytes.size();
  }
  void add_to_digest(std::uint64_t /*value*/) noexcept override {}

  [[nodiscard]] std::byte* get_block(std::size_t row) const noexcept {
    return blocks_.get() + row * operation_.get_block_bytes();
  }

  // Returns false if the entry of the next step is still being read.
  bool receive_log() {
    for (; log_.steps.begin < group_.get_logged_steps(steps_).begin; ++log_.steps.begin) log_.entries.pop_front();
    if (log_.get_received_end() > steps_.begin) return true;
    storage::StepRange unsent_steps{log_.get_received_end(), steps_.end};
    if (transfer_log_entries(log_source_, unsent_steps, std::array{&log_}, false) == RepairOutcome::kFailed) {
      throw std::runtime_error("the state log is corrupt");
    }
    return log_.get_received_end() > steps_.begin;
  }

  // Returns false to end the time slice.
  bool run_batch(Clock::time_point deadline) {
    const Clock::time_point start_time = Clock::now();
    std::uint64_t length = start_time < deadline ? std::min(batch_length_, log_.get_received_end() - steps_.begin) : 0;
    communicator_.broadcast(std::span(&length, 1), reader_index_).throw_if_failed();
    if (length == 0) return false;
    const std::uint64_t end_step = steps_.begin + length;
    LoggedSteps logged(group_, {steps_.begin, end_step}, log_, vectors_,
                       [this](std::uint64_t step, std::span<const std::byte> carry) {
                         return program_.get_parameters(step, carry, nullptr);
                       });
    budget_.start_backlog_period();
    fold_steps(logged);
    OperatorView operation = operation_.get_view();
    operation.apply = &combine_rows;
    communicator_
        .run({.collective = Collective::kExclusiveScan,
              .count = logged.get_row_count(),
              .input = blocks_.get(),
              .prefix = blocks_.get(),
              .operation = operation})
        .throw_if_failed();
    // The next batch repeats the steps for which any member's budget had no room.
    const std::uint64_t remaining_count =
        group_ranks_->reduce_max(group_.has_member(rank_) ? apply_steps(logged, end_step) : 0);
    RANKSCAN_ASSERT(remaining_count < length);
    steps_.begin = end_step - remaining_count;
    if (remaining_count > 0) {
      batch_length_ = length - remaining_count;
      has_exceeded_budget_ = true;
    } else if (Clock::now() - start_time >= slice_time_ / 4) {
      batch_length_ = (batch_length_ + 1) / 2;
    } else {
      batch_length_ =
          std::min(has_exceeded_budget_ ? batch_length_ + batch_length_ / 4 + 1 : 4 * batch_length_, max_batch_length_);
    }
    return remaining_count == 0;
  }

  // The members before a wrap have no input in the row of step 0. The operator's identity need not be neutral, so their
  // blocks have only a header, and are left out. They precede all other members.
  static void combine_rows(const void* context, const void* lower, const void* upper, void* result,
                           std::size_t row_count) {
    const auto& operation = *static_cast<const BlockOperator*>(context);
    const std::size_t block_bytes = operation.get_block_bytes();
    for (std::size_t offset = 0; offset < row_count * block_bytes; offset += block_bytes) {
      const std::byte* const lower_block = static_cast<const std::byte*>(lower) + offset;
      const std::byte* const upper_block = static_cast<const std::byte*>(upper) + offset;
      std::byte* const result_block = static_cast<std::byte*>(result) + offset;
      if (has_no_input(lower_block)) {
        operation.copy_block(upper_block, result_block);
      } else {
        operation.combine_block(lower_block, upper_block, result_block);
      }
    }
  }

  static bool has_no_input(const std::byte* block) { return get_header(block).form == BlockForm::kHeaderOnly; }

  void fold_steps(LoggedSteps& logged) {
    for (std::size_t row = 0; row < logged.get_row_count(); ++row)
      operation_.initialize_block(steps_.begin + row, get_block(row));
    if (!group_.has_member(rank_)) return;
    const storage::StepRange steps = logged.get_steps(rank_);
    if (logged.get_row(rank_, steps.begin) > 0) get_header(get_block(0)).form = BlockForm::kHeaderOnly;
    for (std::uint64_t step = steps.begin; step < steps.end; ++step) {
      std::byte* const block = get_block(logged.get_row(rank_, step));
      // The budget guarantees one fold, which must be that of the batch's first step.
      if (step < steps_.begin || budget_.try_reserve_fold()) {
        program_.fold(step, logged.get_parameters(step), {operation_.get_vector(block), operation_.get_vector_bytes()});
      } else {
        get_header(block).is_fold_skipped = true;
      }
    }
  }

  // Returns how many steps before end_step this rank has applied neither now nor in earlier batches.
  std::uint64_t apply_steps(LoggedSteps& logged, std::uint64_t end_step) {
    for (; next_applied_step_ < end_step; ++next_applied_step_) {
      if (store_.needs_output(next_applied_step_) && !try_apply(logged, next_applied_step_)) break;
      store_.end_step();
    }
    return storage::StepRange{next_applied_step_, end_step}.get_length();
  }

  bool try_apply(LoggedSteps& logged, std::uint64_t step) {
    const std::size_t row = logged.get_row(rank_, step);
    const std::byte* const prefix =
        communicator_.rank() == 0 || has_no_input(get_block(row)) ? nullptr : get_block(row);
    if ((prefix != nullptr && get_header(prefix).is_fold_skipped) || !budget_.try_reserve_apply(output_bytes_)) {
      return false;
    }
    if (prefix == nullptr) {
      std::ranges::copy(logged.get_state(row), state_.get());
    } else if (get_header(prefix).has_vector()) {
      operation_.combine_vectors(logged.get_state(row).data(), operation_.get_vector(prefix), state_.get());
    } else {
      throw std::runtime_error("the operator failed on a partial result that the scan of all ranks does not need");
    }
    program_.apply(step, logged.get_parameters(step), {state_.get(), operation_.get_vector_bytes()}, *this);
    ++extent_count_;
    return true;
  }

  StepProgram& program_;
  BlockOperator operation_;  // Its blocks are dense, whatever the loop's are.
  storage::OutputStore& store_;
  VectorDescription vectors_;
  storage::RepairGroup group_;
  Communicator communicator_;
  std::unique_ptr<storage::RankGroup> group_ranks_ = storage::make_rank_group(communicator_);
  std::uint32_t rank_;  // In the job.
  int reader_index_;
  bool has_exceeded_budget_ = false;
  LaneBroadcaster broadcaster_{communicator_};
  LogSource log_source_{broadcaster_, reader_index_, store_.make_log_reader(), group_.first_rank};
  std::chrono::nanoseconds slice_time_;
  std::uint64_t max_batch_length_;
  std::uint64_t batch_length_ = 1;   // Only the reader's value counts.
  storage::StepRange steps_;         // From the first that some member has not applied.
  std::uint64_t next_applied_step_;  // The first that this rank has not applied.
  std::uint64_t extent_count_ = 0;
  std::uint64_t output_bytes_ = 0;
  WorkBudget budget_;
  LogSegment log_;
  AlignedBuffer blocks_;
  AlignedBuffer state_;
};

}  // namespace

RepairOutcome run_repair_groups(LoopContext& context, const VectorDescription& vectors, std::uint64_t& failure_count) {
  Communicator& communicator = context.communicator;
  const storage::MissingOutput& missing = context.store->get_missing_output();
  const OperatorView& operation = context.operation.get_vector_operator();
  if (missing.groups.empty() || BlockOperator(operation, vectors.initial.size()).get_block_bytes() > kMaxSegmentBytes) {
    return RepairOutcome::kFailed;
  }
  const std::unique_ptr<storage::RankGroup> all_ranks = storage::make_rank_group(communicator);
  failure_count = all_ranks->reduce_max(failure_count + 1);  // Until this attempt has succeeded.
  if (failure_count > kMaxFailureCount) return RepairOutcome::kFailed;
  const std::uint64_t tag = all_ranks->reduce_max(communicator.rank() == 0 ? storage::generate_unique_id() : 0);
  std::unique_ptr<GroupRepair> repair;
  RepairOutcome outcome = RepairOutcome::kComplete;
  for (const storage::RepairGroup& group : select_concurrent_groups(missing.groups)) {
    if (!group.has_member(communicator.rank()) && std::cmp_not_equal(group.reader_rank, communicator.rank())) continue;
    try {
      repair = std::make_unique<GroupRepair>(context, vectors, group, tag);
      outcome = RepairOutcome::kRunning;
    } catch (const Error&) {
      outcome = RepairOutcome::kFailed;
    }
  }
  while (true) {
    if (outcome == RepairOutcome::kRunning) outcome = repair->run_slice();
    context.store->wait_for_disks();
    const RepairStatus agreed = agree_on_repair_status(
        communicator,
        {context.poll_halt_request() ? RepairOutcome::kStopped : outcome, repair ? repair->get_extent_count() : 0});
    context.progress.missing_output_count = missing.extent_count - agreed.extent_count;
    context.notify_progress();
    if (agreed.outcome == RepairOutcome::kRunning) continue;
    if (agreed.outcome != RepairOutcome::kFailed) failure_count = 0;
    return agreed.outcome;
  }
}

}  // namespace rankscan::loop
