#include "runtime/communicator_state.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <array>
#include <set>
#include <utility>

namespace rankscan::runtime {

CommunicatorState::CommunicatorState(std::shared_ptr<Session> session, CommunicatorSpec spec, ConnectOptions options)
    : session_(std::move(session)), spec_(std::move(spec)), options_(std::move(options)) {
  trace_ = TraceWriter::open(session_->get_job_rank(), spec_.id);
  attach();
  rank_ = epoch_->get_rank();
  rank_count_ = epoch_->get_region().get_topology().get_rank_count();
}

CommunicatorState::~CommunicatorState() { session_->close(spec_.id); }

void CommunicatorState::attach() {
  Attachment attachment = session_->attach(spec_);
  try {
    epoch_ =
        std::make_unique<RankEpoch>(std::move(attachment), *session_, spec_.id, options_, statistics_, trace_.get());
  } catch (const std::exception& error) {
    // The other members have the epoch already, and would wait for this rank until their timeout.
    session_->cancel_attachment(spec_.id, error.what());
    throw;
  }
}

[[gnu::hot]] protocol::PendingCall& CommunicatorState::start(const Call& call, protocol::BatchInput batch,
                                                             StatusCode argument_error_code) {
  if (free_calls_.empty()) {
    calls_.push_back(std::make_unique<protocol::PendingCall>());
    free_calls_.reserve(calls_.capacity());
    free_calls_.push_back(calls_.back().get());
  }
  protocol::PendingCall& pending = *free_calls_.back();
  free_calls_.pop_back();
  pending.argument_error_code = argument_error_code;
  if (trace_) pending.start_time = transport::get_monotonic_time();
  epoch_->get_engine().start(pending, call, batch);
  return pending;
}

[[gnu::hot]] const Status& CommunicatorState::wait(protocol::PendingCall& pending) {
  if (!pending.outcome) {
    epoch_->wait_until(pending, protocol::Goal::kOutcome);
    pending.outcome = epoch_->get_engine().complete(pending);
    if (trace_) trace_->record_call(pending.call, pending.sequence, pending.start_time, *pending.outcome);
  }
  return *pending.outcome;
}

Status CommunicatorState::recover() {
  std::ranges::sort(calls_, {}, [](const auto& pending) { return pending->sequence; });
  for (const auto& pending : calls_) static_cast<void>(wait(*pending));
  epoch_->rethrow_idle_exception();
  const protocol::Nanoseconds start_time = transport::get_monotonic_time();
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

std::shared_ptr<CommunicatorState> CommunicatorState::create_child(std::span<const int> members,
                                                                   std::uint64_t tag) const {
  const std::set<int> distinct(members.begin(), members.end());
  if (distinct.size() != members.size() || !distinct.contains(rank_) || *distinct.begin() < 0 ||
      *distinct.rbegin() >= rank_count_) {
    throw Error(
        StatusCode::kInvalidArgument,
        fmt::format("ranks must be distinct, from 0 to {}, and include the caller, {}", rank_count_ - 1, rank_));
  }
  const std::array<std::uint64_t, 2> origin = {spec_.id, tag};
  CommunicatorSpec spec{.id = XXH3_64bits(origin.data(), sizeof origin) | 1U};  // 0 is the job's communicator.
  for (const int member : members) spec.job_ranks.push_back(spec_.job_ranks.empty() ? member : spec_.job_ranks[member]);
  return std::make_shared<CommunicatorState>(session_, std::move(spec), options_);
}

}  // namespace rankscan::runtime
