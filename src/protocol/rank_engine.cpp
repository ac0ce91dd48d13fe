// The fault-free path of RankEngine. rank_engine_failure.cpp has timeouts, causes and decisions.
#include "protocol/rank_engine.hpp"

#include <algorithm>
#include <cstring>
#include <utility>

#include "protocol/streaming_copy.hpp"
#include "protocol/vector_copy.hpp"

namespace rankscan::protocol {
namespace {

// A reserve lets a rank that gives up be scheduled within the timeout. Scheduling delays on a busy machine do not
// shrink with the timeout, so the reserve has a floor.
Nanoseconds compute_deadline_interval(const EpochSettings& settings) {
  constexpr Nanoseconds kMinReserveNs = 60'000'000;
  if (settings.timeout_ns == kNever) return kNever;
  const Nanoseconds reserve_ns =
      std::max(settings.view_change_timeout_ns / 8, std::min(kMinReserveNs, settings.timeout_ns / 8));
  return std::max(settings.timeout_ns - settings.view_change_timeout_ns - reserve_ns, settings.timeout_ns / 8);
}

}  // namespace

RankEngine::RankEngine(const SharedRegion& region, int rank, Platform& platform, Network& network,
                       Statistics& statistics)
    : rank_(rank),
      rank_count_(region.get_topology().get_rank_count()),
      agreement_(region.get_settings().plan.agreement),
      deadline_ns_(compute_deadline_interval(region.get_settings())),
      platform_(platform),
      statistics_(statistics),
      plans_({region.get_topology(), region.get_settings().plan, region.get_settings().costs}, rank),
      window_(region, rank, platform, network, statistics),
      region_(region) {}

[[gnu::hot]] void RankEngine::start(PendingCall& pending, const Call& call) {
  pending.reset(call, ++started_sequence_);
  ++statistics_.calls;
  if (is_failed_) return;
  (tail_ == nullptr ? head_ : tail_->next) = &pending;
  tail_ = &pending;
  advance();
}

[[gnu::hot]] bool RankEngine::poll(PendingCall& pending, Goal goal) {
  const auto has_reached_goal = [&] {
    return is_failed_ || (goal == Goal::kValue ? pending.has_value : is_committed(pending));
  };
  if (goal == Goal::kOutcome && pending.call.commit == Commit::kDeferred && !pending.is_commit_requested) {
    // The barrier follows all calls started so far, whether or not they have finished on this rank. It is requested
    // even if a decision has committed the call, so that later calls have the same step numbers as on the other ranks.
    pending.is_commit_requested = true;
    std::uint64_t& awaited_sequence = tail_ == nullptr ? awaited_sequence_ : tail_->awaited_sequence;
    awaited_sequence = std::max(awaited_sequence, pending.sequence);
  }
  if (has_reached_goal()) return true;
  advance();
  return has_reached_goal();
}

[[gnu::hot]] void RankEngine::list_working_set(WorkingSet& working_set) const {
  if (head_ == nullptr || window_.get_size() == 0) return;
  working_set.add_members(head_, area_holder_);
  working_set.add(&entries_, kCacheLineBytes);
  working_set.add_members(entry_holders_[0], entry_holders_[1]);
  window_.list_working_set(working_set);
  working_set.add_members(head_->outcome_step, head_->outcome);
  working_set.add_members(statistics_.calls, statistics_.max_rounds);
  working_set.add_vector(head_->call.input, head_->get_byte_count());
}

[[gnu::hot]] bool RankEngine::is_committed(const PendingCall& pending) const {
  return pending.has_value && (pending.sequence <= committed_sequence_ || pending.outcome_step <= commit_index_);
}

[[gnu::hot]] Provisional RankEngine::read_value(PendingCall& pending) {
  // Calls that have already started would reuse the entry while the caller still reads it.
  if (pending.holder != nullptr && head_ != nullptr) pending.release_shared_memory();
  if (is_failed_ && !is_committed(pending)) return {.status = get_failure(pending)};
  pending.is_value_read = true;
  pending.deadline = 0;
  const auto make_view = [&](const std::byte* value) {
    return value == nullptr ? Bytes() : Bytes(value, pending.get_byte_count());
  };
  return {.prefix = make_view(pending.prefix_value),
          .total = make_view(pending.total_value),
          .element_type = pending.call.operation.element_type};
}

[[gnu::hot]] Status RankEngine::complete(PendingCall& pending) {
  if (pending.holder != nullptr) *pending.holder = nullptr;
  if (!is_committed(pending)) {
    failure_return_sequence_ = std::min(failure_return_sequence_, started_sequence_);
    return get_failure(pending);
  }
  pending.write_outputs();
  return {};
}

[[gnu::hot]] void RankEngine::advance() {
  // A step that is blocked may be released by a decision, so the steps run again once it has been read.
  do {
    if (is_halted_ || is_failed_) break;
    try {
      run_steps();
    } catch (...) {
      raise_current_exception();
    }
  } while (read_decision());
  if (is_halted_) read_decision();
  if (is_decided_) fail_if_beyond_commit_index();
}

[[gnu::hot]] void RankEngine::run_steps() {
  while (true) {
    while (!is_halted_ && enter_next_step()) {
    }
    if (is_halted_ || window_.get_size() == 0 || (is_decided_ && deviates_at_commit_index())) return;
    if (!window_.advance(commit_index_) && !(is_decided_ && recompute_committed_step())) return;
    const StepRun& run = window_.get_oldest();
    window_.remove_oldest();
    finish_step(run);
    read_decision();  // The lane's leader may have finished the step through it.
  }
}

// Returns false if there is no step to enter, or no room for one.
[[gnu::hot]] bool RankEngine::enter_next_step() {
  // A step that finished through the commit index proves nothing about hosts that are not members. The next step could
  // reuse an entry whose messages they still need.
  if (is_decided_ && last_step_ >= commit_index_) return false;
  if (active_.cached != nullptr) {
    const plan::Plan& plan = active_.cached->plan;
    if (active_.entered_segment_count < plan.segment_count) {
      if (window_.get_size() == plan.window) return false;
      enter_segment();
      return true;
    }
  }
  if (window_.get_size() != 0) return false;
  if (active_.cached != nullptr || awaited_sequence_ > committed_sequence_) {
    enter_barrier();
    return true;
  }
  if (head_ == nullptr) return false;
  begin_call();
  return true;
}

[[gnu::hot]] void RankEngine::begin_call() {
  PendingCall& pending = *head_;
  validate_call(pending, rank_, rank_count_);
  CachedPlan& cached = plans_.find_plan(pending.call);
  const plan::Plan& plan = cached.plan;
  // One entry always stays free, for the barrier that frees the others.
  if (!entries_.has_free_entries(plan.window + 1)) {
    enter_barrier();
    return;
  }
  active_ = {.cached = &cached, .first_step = last_step_ + 1};
  latest_algorithm_ = plan.algorithm;
  pending.outcome_step = last_step_ + plan.segment_count;
  if (!plan.is_pipelined) return;
  active_.is_direct = agreement_ == Agreement::kNone && pending.call.commit == Commit::kBlocking;
  if (active_.is_direct) {
    active_.destinations = {static_cast<std::byte*>(pending.call.prefix), static_cast<std::byte*>(pending.call.total)};
    return;
  }
  ++pending.outcome_step;  // The commit barrier.
  if (pending.call.collective != Collective::kReduce || pending.call.root == rank_) {
    active_.destinations = pending.reserve_staging();
  }
}

[[gnu::hot]] void RankEngine::enter_segment() {
  CachedPlan& cached = *active_.cached;
  const std::uint64_t index = active_.entered_segment_count++;
  StepRun run{.step = ++last_step_, .cached = &cached, .operation = &head_->call.operation};
  run.first_element = index * cached.segment_elements;
  run.element_count = std::min(cached.segment_elements, cached.signature.count - run.first_element);
  run.value_bytes = run.element_count * cached.signature.element_bytes;
  if (index != 0) {
    run.variant = static_cast<int>(index % cached.plan.variant_count);
    // This rank has finished the step one window back, so all ranks have entered that one, and have finished the step
    // a window before it, or all steps before this call.
    const auto window = static_cast<std::uint64_t>(cached.plan.window);
    if (index >= window) entries_.record_finished_everywhere(run.step - std::min(2 * window, index + 1));
  }
  run.entry = entries_.allocate(run.step);
  if (run.value_bytes != 0) {
    if (cached.is_in_place) {
      if (std::exchange(area_stride_, cached.stride) != cached.stride) area_.index ^= 1U;
      area_.total_index ^= 1U;
      run.area = area_;
    }
    // The lane overwrites the previous outputs only after all its ranks have entered this step.
    if (PendingCall* holder = entry_holders_[run.entry]) holder->release_shared_memory();
    if (cached.is_in_place && area_holder_ != nullptr) area_holder_->release_shared_memory();
    write_input(run);
  }
  enter_step(run);
}

void RankEngine::enter_barrier() {
  ++statistics_.barriers;
  StepRun run{.step = ++last_step_, .cached = &plans_.get_commit_plan()};
  run.entry = entries_.allocate(run.step);
  enter_step(run);
}

[[gnu::hot]] void RankEngine::enter_step(const StepRun& run) {
  if (const auto mismatch = window_.enter(run)) raise(*mismatch);
}

[[gnu::hot]] void RankEngine::write_input(const StepRun& run) {
  const Call& call = head_->call;
  if (call.collective == Collective::kBroadcast && call.root != rank_) return;
  const std::uint64_t offset = run.first_element * call.operation.element_bytes;
  const std::byte* input = static_cast<const std::byte*>(call.input) + offset;
  if (rank_ != 0 || call.initial == nullptr || call.collective == Collective::kBroadcast) {
    copy_vector(window_.get_input_slot(run), input, run.value_bytes);
    return;
  }
  // The copies give the operator aligned operands.
  std::byte* lower = initial_operands_.reserve(2 * run.cached->stride);
  std::byte* upper = lower + run.cached->stride;
  std::memcpy(lower, static_cast<const std::byte*>(call.initial) + offset, run.value_bytes);
  std::memcpy(upper, input, run.value_bytes);
  call.operation.apply(call.operation.context, lower, upper, window_.get_input_slot(run), run.element_count);
  ++statistics_.applications;
}

[[gnu::hot]] void RankEngine::finish_step(const StepRun& run) {
  statistics_.rounds += run.round_count;
  statistics_.max_rounds = std::max<std::uint64_t>(statistics_.max_rounds, run.round_count);
  if (run.cached != active_.cached) {
    finish_barrier(run);
  } else if (run.cached->plan.is_pipelined) {
    finish_segment(run);
  } else {
    finish_single_step(run);
  }
}

void RankEngine::finish_barrier(const StepRun& run) {
  entries_.record_finished_everywhere(run.step - 1);
  if (active_.cached != nullptr) finish_call(true);
  committed_sequence_ = finished_sequence_;
}

void RankEngine::finish_segment(const StepRun& run) {
  PendingCall& pending = *head_;
  const CachedPlan& cached = *run.cached;
  const OutputSlots slots = plans_.get_output_slots(cached, run.variant);
  const auto [prefix, total] = active_.destinations;
  const std::uint64_t offset = run.first_element * cached.signature.element_bytes;
  const auto copy_output = [&](int slot, std::byte* destination) {
    if (slot < 0) return false;
    copy_result(destination + offset, window_.get_lane().get_slot(run.entry, slot, cached.stride), run.value_bytes,
                pending.get_byte_count());
    return true;
  };
  const bool has_prefix =
      slots.prefix == plan::ValueRef::kIdentity
          ? prefix != nullptr && pending.write_first_prefix(prefix + offset, run.first_element, run.element_count)
          : copy_output(slots.prefix, prefix);
  const bool has_total = copy_output(slots.total, total);

  const std::uint64_t finished_count = run.step - active_.first_step + 1;
  if (finished_count < cached.plan.segment_count) return;
  entries_.record_finished_everywhere(run.step - std::min<std::uint64_t>(cached.plan.window, finished_count));
  if (active_.is_direct) {
    finish_call(true);
    return;
  }
  pending.prefix_value = has_prefix ? prefix : nullptr;
  pending.total_value = has_total ? total : nullptr;
}

[[gnu::hot]] void RankEngine::finish_single_step(const StepRun& run) {
  PendingCall& pending = *head_;
  CachedPlan& cached = *run.cached;
  if (run.value_bytes != 0 && !run.is_recomputed) {
    const auto get_output = [&](int slot) { return slot < 0 ? nullptr : run.get_slot(window_.get_lane(), slot); };
    pending.prefix_value = get_output(cached.first_outputs.prefix);
    pending.total_value = get_output(cached.first_outputs.total);
    pending.holder = cached.is_in_place ? &area_holder_ : &entry_holders_[run.entry];
    *pending.holder = &pending;
  }
  if (run.value_bytes != 0 && cached.first_outputs.prefix == plan::ValueRef::kIdentity) {
    std::byte* prefix = pending.reserve_staging().prefix;
    if (pending.write_first_prefix(prefix, 0, run.element_count)) pending.prefix_value = prefix;
  }
  // Every lane started this step after it had prepared the previous call, so this step is that call's confirmation.
  if (cached.plan.is_synchronizing || cached.plan.has_confirm) {
    entries_.record_finished_everywhere(run.step - 1);
    committed_sequence_ = finished_sequence_;
  }
  finish_call(pending.call.commit == Commit::kBlocking || agreement_ == Agreement::kNone);
  if (cached.is_calibrating) plans_.record_use(cached, run.application_ns);
}

[[gnu::hot]] void RankEngine::finish_call(bool is_committed) {
  PendingCall& pending = *head_;
  pending.has_value = true;
  finished_sequence_ = pending.sequence;
  if (is_committed) committed_sequence_ = pending.sequence;
  awaited_sequence_ = std::max(awaited_sequence_, pending.awaited_sequence);
  head_ = pending.next;
  if (head_ == nullptr) tail_ = nullptr;
  active_.cached = nullptr;
}

}  // namespace rankscan::protocol
