#include "simulation/loop/simulated_rank.hpp"

#include <chrono>

#include "base/assert.hpp"
#include "rank/rank_epoch.hpp"
#include "simulation/agent_process.hpp"
#include "simulation/checker.hpp"
#include "system/clock.hpp"
#include "system/coarse_clock.hpp"

namespace rankscan::simulation {
namespace {

SimulatedRank* current_rank = nullptr;

Status make_killed_status() { return {StatusCode::kUnavailable, "the rank was killed"}; }

class SimulatedSession final : public runtime::Session {
 public:
  [[nodiscard]] int get_job_rank() const override { return rank_.get_rank(); }
  runtime::Attachment attach(const runtime::CommunicatorSpec& spec) override {
    RANKSCAN_ASSERT(spec.id == 0);
    rank_.wait_for_epoch();
    return {.rank = rank_.get_rank()};
  }
  void cancel_attachment(std::uint64_t /*communicator_id*/, const std::string& /*reason*/) override {}
  // The engine notifies the agent through its process.
  void notify_failure(std::uint64_t /*communicator_id*/, std::uint64_t /*epoch_id*/) noexcept override {}
  void declare_job_complete() noexcept override {}
  StatusCode send_output_report(const OutputReport& /*report*/, Nanoseconds /*timeout_ns*/) override {
    return StatusCode::kOk;
  }
  std::optional<std::uint64_t> query_disk_id(const MountKey& /*mount*/, Nanoseconds /*timeout_ns*/) override {
    return StorageHost::kNoDisk;
  }
  void close(std::uint64_t /*communicator_id*/) noexcept override {}

 private:
  SimulatedRank& rank_ = SimulatedRank::get_current();
};

}  // namespace

class SimulatedRank::EpochProcess final : public EngineProcess {
 public:
  EpochProcess(Epoch& epoch, int rank, SimulatedRank& owner) : EngineProcess(epoch, rank), owner_(owner) {}

  void run_turn() override {
    end_sleep();
    if (owner_.state_ == State::kRunning) owner_.resume_program();
  }
  void on_resume() override { current_rank = &owner_; }

  using EngineProcess::pass_boundary;
  using EngineProcess::poll_or_sleep;

 private:
  SimulatedRank& owner_;
};

SimulatedRank::SimulatedRank(std::function<void()> program)
    : fiber_([this, program = std::move(program)] {
        program();
        if (!is_killed()) leave_epoch(State::kExited);
      }) {}

SimulatedRank::~SimulatedRank() {
  if (fiber_.is_inside_body()) resume_program();
  RANKSCAN_ASSERT(!fiber_.is_inside_body());
}

SimulatedRank& SimulatedRank::get_current() { return *current_rank; }

std::unique_ptr<EngineProcess> SimulatedRank::join_epoch(Epoch& epoch, int rank, Nanoseconds start_time) {
  RANKSCAN_ASSERT(state_ == State::kAwaitingEpoch);
  auto process = std::make_unique<EpochProcess>(epoch, rank, *this);
  process_ = process.get();
  epoch_ = &epoch;
  start_time_ = start_time;
  state_ = State::kRunning;
  has_new_epoch_ = true;
  has_unknown_outcome_ = false;
  return process;
}

// A program runs after the end of its epoch only to unwind its stack.
bool SimulatedRank::is_killed() const { return epoch_->scheduler.is_stopping(); }

void SimulatedRank::record_status(const Status& status) { has_unknown_outcome_ |= is_unknown_outcome(status.code()); }

int SimulatedRank::get_rank() const { return process_->get_rank(); }

Nanoseconds SimulatedRank::get_time() const { return start_time_ + epoch_->scheduler.get_time(); }

protocol::SharedRegion SimulatedRank::get_region() const {
  return epoch_->get_agent(process_->get_host()).get_region();
}

EngineProcess& SimulatedRank::get_process() const { return *process_; }

void SimulatedRank::compute_for(Nanoseconds duration_ns) {
  epoch_->scheduler.pause_process(*process_, duration_ns);
  process_->pass_boundary();
}

void SimulatedRank::wait_until(protocol::RankEngine& engine, protocol::PendingCall& pending, protocol::Goal goal) {
  while (!is_killed() && !process_->poll_or_sleep(engine, pending, goal) && !is_killed()) fiber_.yield();
}

void SimulatedRank::wait_for_epoch() {
  if (!has_new_epoch_ && !is_killed()) {
    leave_epoch(State::kAwaitingEpoch);
    fiber_.yield();
  }
  if (is_killed()) throw Error(make_killed_status());
  has_new_epoch_ = false;
}

void SimulatedRank::resume_program() {
  current_rank = this;
  fiber_.resume();
  current_rank = nullptr;
}

void SimulatedRank::leave_epoch(State state) {
  state_ = state;
  if (state == State::kAwaitingEpoch) {
    epoch_->get_agent(process_->get_host()).post_cause({StatusCode::kRankFailed, "a rank called recover()"});
  }
  epoch_->history.ranks[get_rank()].is_finished = true;
  epoch_->stop_if_finished();
}

void KillableEngine::start(protocol::PendingCall& pending, const Call& call, protocol::BatchInput batch) {
  if (current_rank->is_killed()) {
    pending.reset(call, batch, get_call_count());
  } else {
    RankEngine::start(pending, call, batch);
  }
}

Provisional KillableEngine::read_value(protocol::PendingCall& pending) {
  return current_rank->is_killed() ? Provisional{make_killed_status()} : RankEngine::read_value(pending);
}

Status KillableEngine::complete(protocol::PendingCall& pending) {
  if (current_rank->is_killed()) return make_killed_status();
  Status status = RankEngine::complete(pending);
  current_rank->record_status(status);
  return status;
}

void KillableEngine::advance_calls(Nanoseconds now) {
  if (!current_rank->is_killed()) RankEngine::advance_calls(now);
}

void KillableEngine::pass_turn(detail::TurnOrder order) noexcept {
  if (!current_rank->is_killed()) RankEngine::pass_turn(order);
}

Status KillableEngine::end_turn_wait() {
  return current_rank->is_killed() ? make_killed_status() : RankEngine::end_turn_wait();
}

}  // namespace rankscan::simulation

namespace rankscan {

std::shared_ptr<runtime::Session> runtime::Session::connect(const ConnectOptions& /*options*/) {
  return std::make_shared<simulation::SimulatedSession>();
}

runtime::RankEpoch::RankEpoch(Attachment attachment, Session& /*session*/, std::uint64_t /*communicator_id*/,
                              const ConnectOptions& /*options*/, Statistics& statistics,
                              protocol::Observer* /*observer*/)
    : attachment_(std::move(attachment)),
      rank_(simulation::SimulatedRank::get_current()),
      region_(rank_.get_region()),
      engine_(region_, attachment_.rank, rank_.get_process(), rank_.get_process(), statistics) {}

Nanoseconds runtime::RankEpoch::get_time() const { return rank_.get_process().get_time(); }

void runtime::RankEpoch::wait_until(protocol::PendingCall& pending, protocol::Goal goal,
                                    std::span<const Bytes> /*caller_memory*/) {
  rank_.wait_until(engine_, pending, goal);
}

Nanoseconds get_monotonic_time() { return simulation::SimulatedRank::get_current().get_time(); }
Nanoseconds get_coarse_time() { return get_monotonic_time(); }

}  // namespace rankscan

// The linker redirects std::chrono::steady_clock::now() here. The test framework still gets the real time.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" rankscan::Nanoseconds __real__ZNSt6chrono3_V212steady_clock3nowEv();
extern "C" rankscan::Nanoseconds __wrap__ZNSt6chrono3_V212steady_clock3nowEv() {
  return rankscan::simulation::current_rank != nullptr ? rankscan::get_monotonic_time()
                                                       : __real__ZNSt6chrono3_V212steady_clock3nowEv();
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
