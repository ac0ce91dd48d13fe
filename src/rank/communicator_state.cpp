#include "rank/communicator_state.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <set>
#include <utility>

#include "job/stage_imports.hpp"
#include "protocol/engine/call_group.hpp"
#include "system/clock.hpp"

namespace rankscan::runtime {
namespace {

constexpr const char* kUnrequestedPlacementText =
    "ranks have moved to hosts that may lack their input, so only stages and step loops on a data set can run; if each "
    "host has all input, pass --takeover-after auto, and otherwise --takeover-after never";

// Otherwise a rank can finish a call without the inputs of some others.
bool needs_all_ranks(const Call& call, Agreement agreement) {
  const bool has_total =
      call.collective == Collective::kAllReduce || call.collective == Collective::kExclusiveScanWithTotal;
  return agreement != Agreement::kNone || call.collective == Collective::kBarrier || is_exchange(call.collective) ||
         (has_total && call.count != 0);
}

}  // namespace

CommunicatorState::CommunicatorState(std::shared_ptr<Session> session, CommunicatorSpec spec, ConnectOptions options,
                                     std::shared_ptr<detail::ConnectionHistory> history, detail::SubgroupOrigin origin)
    : session_(std::move(session)),
      spec_(std::move(spec)),
      options_(std::move(options)),
      loop_state_{detail::PositionTracker(std::move(origin), history->connection_count), std::move(history)} {
  trace_ = job::TraceWriter::open(session_->get_job_rank(), spec_.id);
  loop_state_.allow_relocation = [this] { raise_relocation(Relocation::kAllowed); };
  loop_state_.update_timeout = [this] { extend_timeout(min_timeout_ns_); };
  if (spec_.id == 0 && (options_.has_stages || job::imports_stage_function())) raise_relocation(Relocation::kAllowed);
  attach();
  rank_ = epoch_->get_rank();
  rank_count_ = epoch_->get_region().get_topology().get_rank_count();
  loop_state_.position.record_connection(rank_, epoch_->get_region().get_settings().recovery_count);
  loop_state_.is_subgroup = spec_.id != 0;
  loop_state_.member_hash = XXH3_64bits(spec_.job_ranks.data(), std::span(spec_.job_ranks).size_bytes());
  loop_state_.send_output_report = std::bind_front(&Session::send_output_report, session_.get());
  loop_state_.query_disk_id = std::bind_front(&Session::query_disk_id, session_.get());
  loop_state_.job_id = epoch_->get_region().get_settings().job_id;
  ++loop_state_.history->connection_count;
  agreement_ = epoch_->get_region().get_settings().plan.agreement;
  if (spec_.id != 0) return;
  if (epoch_->get_region().get_settings().recovery_count == 0)
    loop_state_.history->process_history->record_first_epoch();
  // A rank that has closed its communicator is not restarted, and a new process would block in the same way.
  io_timeout_handler_.emplace(std::bind_front(&CommunicatorState::report_io_timeout, this),
                              [this] { session_->close(0); });
}

CommunicatorState::~CommunicatorState() {
  io_timeout_handler_.reset();
  loop_state_.reporter->set_shared_counts(nullptr);  // A blocked I/O thread may outlive the shared memory.
  session_->close(spec_.id);
}

void CommunicatorState::attach() {
  // Without the members, a recovery cannot create a subgroup again that the agent has disposed of.
  const CommunicatorSpec spec = epoch_ ? CommunicatorSpec{.id = spec_.id} : spec_;
  Attachment attachment = session_->attach(spec);
  loop_state_.storage_host = attachment.storage_host;
  try {
    auto epoch =
        std::make_unique<RankEpoch>(std::move(attachment), *session_, spec_.id, options_, statistics_, trace_.get());
    loop_state_.reporter->set_shared_counts(&epoch->get_region().get_loop_signals());
    if (epoch_) {
      epoch_->get_engine().record_recovery();
      loop_state_.position.record_recovery(loop_state_.is_in_loop, epoch->get_region().get_settings().has_new_process);
    }
    epoch_ = std::move(epoch);
    loop_state_.host_set_id = epoch_->get_region().get_settings().host_set_id;
    loop_state_.set_registry = session_->get_set_registry();
    if (loop_state_.set_registry && spec_.id == 0) {
      loop_state_.set_registry->select_job(epoch_->get_region().get_settings().job_id, loop_state_.host_set_id);
    }
    loop_state_.has_unrequested_placement = epoch_->get_region().get_settings().has_unrequested_placement;
  } catch (const std::exception& error) {
    // The other members have the epoch already, and would wait for this rank until their timeout.
    session_->cancel_attachment(spec_.id, error.what());
    throw;
  }
  has_other_hosts_ = epoch_->get_region().get_settings().host_count > 1;
  extend_timeout(min_timeout_ns_);
  const protocol::LaneView first_lane = epoch_->get_region().list_local_lanes().front();
  progress_ = first_lane.first_rank == epoch_->get_rank() ? &first_lane.control->progress : nullptr;
}

// A barrier and an exchange of positions have no input of the program.
[[gnu::hot]] bool CommunicatorState::may_have_local_input(const Call& call) const {
  return loop_state_.relocatable_depth.load(std::memory_order_relaxed) == 0 &&
         call.collective != Collective::kBarrier && !loop_state_.position.is_in_exchange();
}

// A subgroup exists only in relocatable work, or after the job's communicator has forbidden relocation.
[[gnu::hot]] void CommunicatorState::raise_relocation(Relocation relocation) {
  if (spec_.id != 0 || loop_state_.history->relocation.load(std::memory_order_relaxed) >= relocation) return;
  Relocation previous = Relocation::kUnknown;
  while (previous < relocation && !loop_state_.history->relocation.compare_exchange_weak(previous, relocation)) {
  }
  session_->report_relocation(relocation);
}

[[gnu::hot]] void CommunicatorState::report_progress(std::uint64_t completed_step_count, std::uint64_t step_count,
                                                     std::string_view stage) noexcept {
  if (progress_ == nullptr) return;
  progress_->stage.store_text(stage);
  progress_->completed_step_count.store(completed_step_count, std::memory_order_relaxed);
  progress_->step_count.store(step_count, std::memory_order_relaxed);
}

Nanoseconds CommunicatorState::get_timeout() const noexcept {
  const protocol::EpochSettings& settings = epoch_->get_region().get_settings();
  const bool is_supervised = spec_.id == 0 && loop_state_.supervised_depth != 0 && settings.has_default_timeout;
  return std::max(is_supervised ? protocol::kSupervisedTimeoutNs : settings.timeout_ns, min_timeout_ns_);
}

void CommunicatorState::extend_timeout(Nanoseconds timeout_ns) noexcept {
  min_timeout_ns_ = std::max(min_timeout_ns_, timeout_ns);
  epoch_->get_engine().set_timeout(get_timeout());
}

void CommunicatorState::report_disk_failure(bool has_failed) noexcept {
  if (!has_failed) {
    disk_failure_.reset();
  } else if (!disk_failure_) {
    disk_failure_.emplace(loop_state_.reporter, LoopSignal::kDiskFailure);
  }
}

bool CommunicatorState::report_io_timeout(bool has_timeout) {
  if (std::exchange(has_io_timeout_, has_timeout) != has_timeout) {
    for (const LoopSignal signal : {LoopSignal::kDiskFailure, LoopSignal::kIoTimeout}) {
      loop_state_.reporter->add_to_count(signal, has_timeout ? 1 : -1);
    }
  }
  return has_other_hosts_;
}

[[gnu::hot]] protocol::PendingCall& CommunicatorState::allocate_call(protocol::ArgumentErrorKind argument_error_kind) {
  if (free_calls_.empty()) {
    calls_.push_back(std::make_unique<protocol::PendingCall>());
    free_calls_.reserve(calls_.capacity());
    free_calls_.push_back(calls_.back().get());
  }
  protocol::PendingCall& pending = *free_calls_.back();
  free_calls_.pop_back();
  staging_cache_.record_reuse(pending.staging);
  pending.argument_error_kind = argument_error_kind;
  if (trace_) pending.start_time = get_monotonic_time();
  return pending;
}

[[gnu::hot]] protocol::PendingCall& CommunicatorState::start(const Call& call, protocol::BatchInput batch,
                                                             protocol::ArgumentErrorKind argument_error_kind) {
  if (loop_state_.has_unrequested_placement.load(std::memory_order_relaxed) && may_have_local_input(call))
      [[unlikely]] {
    Call refused_call = call;
    refused_call.argument_error = kUnrequestedPlacementText;
    return enqueue_call(refused_call, batch, {});
  }
  const PendingOutputs::Overlap overlap = pending_outputs_.find_overlap(call, rank_);
  if (overlap == PendingOutputs::Overlap::kNone || call.argument_error != nullptr)
    return enqueue_call(call, batch, argument_error_kind);
  Call refused_call = call;
  if (overlap == PendingOutputs::Overlap::kFreeInput) {
    Call copied_call = call;
    try {
      pending_outputs_.copy_sources(copied_call, rank_);
    } catch (const Error& error) {
      refused_call.argument_error = error.what();
      return enqueue_call(refused_call, batch, {error.status().code()});
    }
    return enqueue_call(copied_call, batch, argument_error_kind);
  }
  refused_call.argument_error =
      "the input or the initial value overlaps an output of an incomplete request; wait for that request first";
  return enqueue_call(refused_call, batch, {});
}

[[gnu::hot]] protocol::PendingCall& CommunicatorState::enqueue_call(const Call& call, protocol::BatchInput batch,
                                                                    protocol::ArgumentErrorKind argument_error_kind) {
  const bool is_fused =
      loop_state_.group_depth != 0 && batch.write_input == nullptr && protocol::CallGroup::is_short_enough(call);
  protocol::PendingCall& pending = allocate_call(argument_error_kind);
  if (is_fused) {
    add_to_group(pending, call);
  } else {
    start_in_engine(pending, call, batch);
  }
  pending_outputs_.add_call(pending);
  return pending;
}

[[gnu::hot]] void CommunicatorState::start_in_engine(protocol::PendingCall& pending, const Call& call,
                                                     protocol::BatchInput batch) {
  if (may_have_local_input(call)) raise_relocation(Relocation::kForbidden);
  staging_cache_.prepare_buffer(pending.staging, call);
  pending.position = loop_state_.position.get_call_position();
  if (grouped_call_count_ != 0) [[unlikely]] {
    pending.position.flags |= ProgramPosition::kAfterGroupedCalls;
    pending.position.hash += grouped_call_count_;
  }
  epoch_->get_engine().start(pending, call, batch);
  loop_state_.position.record_start(pending.sequence);
}

void CommunicatorState::add_to_group(protocol::PendingCall& pending, const Call& call) {
  if (!open_group_) open_group_ = std::make_shared<protocol::CallGroup>();
  pending.reset(call, {}, epoch_->get_engine().get_call_count() + 1);
  pending.group = open_group_;
  open_group_->add_member(pending, rank_, rank_count_);
  ++grouped_call_count_;
}

void CommunicatorState::end_group() {
  if (loop_state_.group_depth != 0) {
    if (--loop_state_.group_depth == 0) flush_group();
  } else if (recovered_group_count_ != 0) {
    --recovered_group_count_;
  } else {
    throw Error(StatusCode::kInvalidArgument, "end_group() has no matching begin_group()");
  }
}

void CommunicatorState::flush_group() {
  if (!open_group_) return;
  grouped_call_count_ = 0;
  open_group_->started_calls.reserve(open_group_->fused_calls.size());
  const std::shared_ptr<protocol::CallGroup> group = std::exchange(open_group_, nullptr);
  for (protocol::FusedCall& fused : group->fused_calls) {
    const Call call = fused.make_call(&fused == &group->fused_calls.back() ? Commit::kBlocking : Commit::kDeferred);
    protocol::PendingCall& pending = allocate_call(fused.get_argument_error_kind());
    group->started_calls.push_back(&pending);
    start_in_engine(pending, call, {.is_group = true});
  }
}

void CommunicatorState::wait_for_group(protocol::CallGroup& group) {
  if (&group == open_group_.get()) flush_group();
  RANKSCAN_ASSERT(!group.started_calls.empty());
  // The last call succeeds only if all do, so one wait and its timeout cover the group.
  const Status status = wait(*group.started_calls.back());
  for (protocol::PendingCall* pending : std::exchange(group.started_calls, {})) {
    static_cast<void>(wait(*pending));
    release(*pending);
  }
  for (protocol::FusedCall& fused : group.fused_calls) fused.finish_members(status, rank_);
}

bool CommunicatorState::test(protocol::PendingCall& pending) {
  if (pending.outcome) return true;
  if (pending.group == open_group_) flush_group();
  return epoch_->test(pending.group ? *pending.group->started_calls.back() : pending, protocol::Goal::kOutcome);
}

[[gnu::hot]] const Status& CommunicatorState::wait(protocol::PendingCall& pending) {
  if (pending.group && !pending.outcome) wait_for_group(*pending.group);
  if (!pending.outcome) {
    epoch_->wait_until(pending, protocol::Goal::kOutcome);
    pending.outcome = epoch_->get_engine().complete(pending);
    if (pending.outcome->ok()) {
      loop_state_.position.record_success(pending.sequence, needs_all_ranks(pending.call, agreement_));
      if (progress_ != nullptr) progress_->call_count.fetch_add(1, std::memory_order_relaxed);
    } else {
      loop_state_.position.record_failure(pending.sequence, *pending.outcome);
    }
    if (trace_) trace_->record_call(pending.call, pending.sequence, pending.start_time, *pending.outcome);
  }
  return *pending.outcome;
}

Status CommunicatorState::recover() {
  flush_group();
  recovered_group_count_ += std::exchange(loop_state_.group_depth, 0);  // A restarted rank has no open group either.
  std::ranges::sort(calls_, {}, [](const auto& pending) { return pending->sequence; });
  for (const auto& pending : calls_) static_cast<void>(wait(*pending));
  epoch_->rethrow_idle_exception();
  const Nanoseconds start_time = get_monotonic_time();
  Status status;
  try {
    attach();
  } catch (const Error& error) {
    status = error.status();
  }
  if (trace_) trace_->record_recovery(start_time, status);
  return status;
}

std::uint64_t CommunicatorState::make_split_tag(int color) const {
  const std::array<std::uint64_t, 2> origin = {epoch_->get_region().get_settings().epoch_id,
                                               epoch_->get_engine().get_call_count()};
  return XXH3_64bits_withSeed(origin.data(), sizeof origin, color);
}

std::shared_ptr<CommunicatorState> CommunicatorState::create_child(std::span<const int> members, std::uint64_t tag) {
  const std::set<int> distinct(members.begin(), members.end());
  if (distinct.size() != members.size() || !distinct.contains(rank_) || *distinct.begin() < 0 ||
      *distinct.rbegin() >= rank_count_) {
    throw Error(
        StatusCode::kInvalidArgument,
        fmt::format("ranks must be distinct, from 0 to {}, and include the caller, {}", rank_count_ - 1, rank_));
  }
  if (loop_state_.relocatable_depth == 0) {
    raise_relocation(Relocation::kForbidden);
    if (loop_state_.has_unrequested_placement) throw Error(StatusCode::kInvalidArgument, kUnrequestedPlacementText);
  }
  CommunicatorSpec spec;
  for (const int member : members) spec.job_ranks.push_back(spec_.job_ranks.empty() ? member : spec_.job_ranks[member]);
  // The identifier omits the members' order, so that ranks with different orders meet, and are refused.
  std::vector<std::uint64_t> identity = {spec_.id, tag};
  identity.insert(identity.end(), distinct.begin(), distinct.end());
  spec.id = XXH3_64bits(identity.data(), std::span(identity).size_bytes()) | 1U;  // 0 is the job's communicator.
  const detail::SubgroupOrigin child_origin = loop_state_.position.create_subgroup_origin();
  auto history = std::make_shared<detail::ConnectionHistory>();
  history->has_restart_option = loop_state_.history->may_restart();
  history->directory_keys = loop_state_.history->directory_keys;
  history->process_history = loop_state_.history->process_history;
  try {
    return std::make_shared<CommunicatorState>(session_, std::move(spec), options_, std::move(history), child_origin);
  } catch (...) {
    child_origin.record_failure();
    throw;
  }
}

}  // namespace rankscan::runtime
