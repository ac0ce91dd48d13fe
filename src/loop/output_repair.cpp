#include "loop/output_repair.hpp"

#include <algorithm>
#include <cstring>
#include <numeric>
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
// A group works in time slices, and all ranks meet in a call between two of them.
constexpr int kSlicesPerTimeout = 8;
constexpr std::chrono::nanoseconds kMaxSliceTime = std::chrono::milliseconds(250);

// The reader's decision about the next batch. A batch without steps ends the time slice.
struct BatchPlan {
  std::uint64_t step_count = 0;
  std::uint64_t log_bytes = 0;
};

Communicator create_group(const Communicator& communicator, const storage::RepairGroup& group, std::uint64_t tag) {
  std::vector<int> ranks(group.last_rank - group.first_rank + 1);
  std::iota(ranks.begin(), ranks.end(), group.first_rank);
  // The last rank's input is part of no prefix.
  if (!group.has_member(group.reader_rank)) ranks.push_back(static_cast<int>(group.reader_rank));
  return communicator.create_subgroup(ranks, tag + group.first_rank);
}

class GroupRepair final : private StepOutput {
 public:
  GroupRepair(LoopContext& context, const storage::RepairGroup& group, std::uint64_t tag)
      : program_(context.program),
        operation_(context.operation),
        store_(*context.store),
        group_(group),
        communicator_(create_group(context.communicator, group, tag)),
        is_member_(group.has_member(context.communicator.rank())),
        reader_index_(group.has_member(group.reader_rank) ? static_cast<int>(group.reader_rank - group.first_rank)
                                                          : communicator_.size() - 1),
        slice_time_(std::min(context.communicator.get_timeout() / kSlicesPerTimeout, kMaxSliceTime)),
        max_batch_length_(
            std::clamp<std::uint64_t>(kMaxBatchBytes / operation_.get_block_bytes(), 1, kMaxBatchStepCount)),
        next_step_(group.steps.begin),
        next_applied_step_(next_step_),
        budget_(context.communicator.get_timeout()),
        blocks_(operation_.allocate_blocks(max_batch_length_)),
        logged_vector_(operation_.allocate_vector()),
        state_(operation_.allocate_vector()) {
    store_.begin_steps(next_step_);
  }

  // Collective over the group.
  RepairOutcome run_slice() {
    try {
      const Clock::time_point deadline = Clock::now() + slice_time_;
      while (next_step_ < group_.steps.end && run_batch(deadline)) {
      }
      return next_step_ < group_.steps.end ? RepairOutcome::kRunning : RepairOutcome::kComplete;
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

  bool run_batch(Clock::time_point deadline) {
    const Clock::time_point start_time = Clock::now();
    BatchPlan plan = communicator_.rank() == reader_index_ && start_time < deadline ? read_log() : BatchPlan();
    communicator_.broadcast(std::span(&plan, 1), reader_index_).throw_if_failed();
    if (plan.step_count == 0) return false;
    log_.resize(plan.log_bytes);
    communicator_.broadcast(log_, reader_index_).throw_if_failed();
    steps_.resize(plan.step_count);
    budget_.start_backlog_period();
    fold_steps();
    communicator_
        .run({.collective = Collective::kExclusiveScan,
              .count = steps_.size(),
              .input = blocks_.get(),
              .prefix = blocks_.get(),
              .operation = operation_.get_view()})
        .throw_if_failed();
    // The next batch repeats the steps for which any member's budget had no room.
    const std::uint64_t remaining_count = group_ranks_->reduce_max(is_member_ ? steps_.size() - apply_steps() : 0);
    RANKSCAN_ASSERT(remaining_count < steps_.size());
    const std::uint64_t step_count = steps_.size() - remaining_count;
    parameters_ = steps_[step_count - 1].parameters;
    next_step_ += step_count;
    if (remaining_count > 0) {
      batch_length_ = step_count;
      has_exceeded_budget_ = true;
    } else if (Clock::now() - start_time >= slice_time_ / 4) {
      batch_length_ = (batch_length_ + 1) / 2;
    } else {
      batch_length_ =
          std::min(has_exceeded_budget_ ? batch_length_ + batch_length_ / 4 + 1 : 4 * batch_length_, max_batch_length_);
    }
    return remaining_count == 0;
  }

  // Fills log_ with a byte for each step, which tells whether its entry has the carry, and then the entries.
  BatchPlan read_log() {
    const std::optional<storage::LogEntries> entries =
        store_.read_state_log(group_.log_rank, {next_step_, std::min(next_step_ + batch_length_, group_.steps.end)});
    if (!entries) return {};
    const std::size_t vector_bytes = operation_.get_vector_bytes();
    const auto has_valid_size = [&](const auto& entry) {
      return entry.size() == vector_bytes || entry.size() == 2 * vector_bytes;
    };
    if (entries->empty() || !std::ranges::all_of(*entries, has_valid_size))
      throw std::runtime_error("the state log is corrupt");
    log_.clear();
    for (const auto& entry : *entries) log_.push_back(std::byte{entry.size() > vector_bytes});
    for (const auto& entry : *entries) log_.insert(log_.end(), entry.begin(), entry.end());
    return {entries->size(), log_.size()};
  }

  // Returns an aligned copy.
  const std::byte* load_vector(const std::byte* bytes) {
    std::memcpy(logged_vector_.get(), bytes, operation_.get_vector_bytes());
    return logged_vector_.get();
  }

  void fold_steps() {
    const std::size_t vector_bytes = operation_.get_vector_bytes();
    const std::byte* entry = &log_[steps_.size()];
    for (std::size_t index = 0; index < steps_.size(); ++index) {
      const std::uint64_t step = next_step_ + index;
      std::byte* const block = blocks_.get() + index * operation_.get_block_bytes();
      operation_.initialize_block(step, block);
      if (is_member_ && !budget_.try_reserve_fold()) {
        get_header(block).is_fold_skipped = true;
        steps_[index] = {};
        continue;
      }
      const bool has_carry = log_[index] != std::byte{0};
      if (has_carry)
        parameters_ = program_.get_parameters(step, {load_vector(entry + vector_bytes), vector_bytes}, parameters_);
      if (parameters_ == nullptr) throw std::runtime_error("the state log lacks the carry of a key step");
      steps_[index] = {entry, parameters_};
      entry += (has_carry ? 2 : 1) * vector_bytes;
      if (is_member_) program_.fold(step, parameters_.get(), {operation_.get_vector(block), vector_bytes});
    }
  }

  // Returns how many of the batch's steps this rank has applied, now or in earlier batches.
  std::size_t apply_steps() {
    for (; next_applied_step_ < next_step_ + steps_.size(); ++next_applied_step_) {
      const std::size_t index = next_applied_step_ - next_step_;
      if (steps_[index].state == nullptr || (store_.needs_output(next_applied_step_) && !try_apply(index))) break;
      store_.end_step();
    }
    const auto folded_count =
        static_cast<std::size_t>(std::ranges::find(steps_, nullptr, &Step::state) - steps_.begin());
    return std::min<std::size_t>(next_applied_step_ - next_step_, folded_count);
  }

  bool try_apply(std::size_t index) {
    const std::byte* const prefix =
        communicator_.rank() == 0 ? nullptr : blocks_.get() + index * operation_.get_block_bytes();
    if ((prefix != nullptr && get_header(prefix).is_fold_skipped) || !budget_.try_reserve_apply(output_bytes_)) {
      return false;
    }
    if (prefix == nullptr) {
      std::memcpy(state_.get(), steps_[index].state, operation_.get_vector_bytes());
    } else if (get_header(prefix).has_vector()) {
      operation_.combine_vectors(load_vector(steps_[index].state), operation_.get_vector(prefix), state_.get());
    } else {
      throw std::runtime_error("the operator failed on a partial result that the scan of all ranks does not need");
    }
    program_.apply(next_step_ + index, steps_[index].parameters.get(), {state_.get(), operation_.get_vector_bytes()},
                   *this);
    return true;
  }

  struct Step {
    const std::byte* state = nullptr;  // Of the group's first rank, in log_. Null if the step was not folded.
    StepProgram::Parameters parameters;
  };

  StepProgram& program_;
  const BlockOperator& operation_;
  storage::OutputStore& store_;
  storage::RepairGroup group_;
  Communicator communicator_;
  std::unique_ptr<storage::RankGroup> group_ranks_ = storage::make_rank_group(communicator_);
  bool is_member_;
  bool has_exceeded_budget_ = false;
  int reader_index_;
  std::chrono::nanoseconds slice_time_;
  std::uint64_t max_batch_length_;
  std::uint64_t batch_length_ = 1;   // Only the reader's value counts.
  std::uint64_t next_step_;          // The first that some member has not applied.
  std::uint64_t next_applied_step_;  // The first that this rank has not applied.
  std::uint64_t output_bytes_ = 0;
  WorkBudget budget_;
  StepProgram::Parameters parameters_;
  std::vector<std::byte> log_;
  std::vector<Step> steps_;
  AlignedBuffer blocks_;
  AlignedBuffer logged_vector_;
  AlignedBuffer state_;
};

}  // namespace

RepairOutcome run_repair_groups(LoopContext& context, std::uint64_t& failure_count) {
  Communicator& communicator = context.communicator;
  if (context.store->get_repair_groups().empty() || context.operation.get_block_bytes() > kMaxSegmentBytes) {
    return RepairOutcome::kFailed;
  }
  const std::unique_ptr<storage::RankGroup> all_ranks = storage::make_rank_group(communicator);
  failure_count = all_ranks->reduce_max(failure_count + 1);  // Until this attempt has succeeded.
  if (failure_count > kMaxFailureCount) return RepairOutcome::kFailed;
  const std::uint64_t tag = all_ranks->reduce_max(communicator.rank() == 0 ? storage::generate_unique_id() : 0);
  std::unique_ptr<GroupRepair> repair;
  RepairOutcome outcome = RepairOutcome::kComplete;
  for (const storage::RepairGroup& group : context.store->get_repair_groups()) {
    if (!group.has_member(communicator.rank()) && std::cmp_not_equal(group.reader_rank, communicator.rank())) continue;
    try {
      repair = std::make_unique<GroupRepair>(context, group, tag);
      outcome = RepairOutcome::kRunning;
    } catch (const Error&) {
      outcome = RepairOutcome::kFailed;
    }
  }
  while (true) {
    if (outcome == RepairOutcome::kRunning) outcome = repair->run_slice();
    context.store->wait_for_disks();
    const bool must_stop = context.poll_halt_request();
    const auto agreed = static_cast<RepairOutcome>(
        all_ranks->reduce_max(static_cast<std::uint64_t>(must_stop ? RepairOutcome::kStopped : outcome)));
    if (agreed == RepairOutcome::kComplete) failure_count = 0;
    if (agreed != RepairOutcome::kRunning) return agreed;
  }
}

}  // namespace rankscan::loop
