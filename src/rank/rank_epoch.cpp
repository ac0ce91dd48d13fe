#include "rank/rank_epoch.hpp"

#include <cxxabi.h>

#include <sched.h>
#include <sys/resource.h>
#include <unistd.h>
#include <algorithm>
#include <utility>

#include "system/clock.hpp"
#include "system/futex.hpp"
#include "system/polling.hpp"
#include "system/process_info.hpp"
#include "system/system_call.hpp"
#include "transport/udp_socket.hpp"
#include "transport/vector_state.hpp"

namespace rankscan::runtime {
namespace {

void pause_processor() {
#if defined(__x86_64__)
  __builtin_ia32_pause();
#endif
}

}  // namespace

RankEpoch::RankEpoch(Attachment attachment, Session& session, std::uint64_t communicator_id,
                     const ConnectOptions& options, Statistics& statistics, protocol::Observer* observer)
    : attachment_(std::move(attachment)),
      mapping_(std::exchange(attachment_.memory, {})),
      region_(protocol::SharedRegion::attach(mapping_.get_address())),
      link_(attachment_.socket.get(), region_.get_settings(), static_cast<std::uint32_t>(attachment_.rank)),
      session_(session),
      communicator_id_(communicator_id),
      options_(options),
      observer_(observer),
      has_avx512_state_(transport::has_avx512_state()),
      has_idle_callback_(static_cast<bool>(options.on_idle)),
      policy_(choose_wait_policy(region_)),
      engine_(region_, attachment_.rank, *this, link_, statistics) {
  if (!region_.get_settings().has_exclusive_cores) {
    contention_.emplace(get_system_scheduler(), policy_.core_execution_ns);
  } else if (get_allowed_cores().size() > 1) {
    contention_.emplace(get_system_scheduler());
  }
}

[[gnu::hot]] Nanoseconds RankEpoch::get_time() { return get_monotonic_time(); }

[[gnu::hot]] void RankEpoch::wake_all(std::atomic<std::uint32_t>& word) { wake_futex(word); }

void RankEpoch::wake_chain(std::atomic<std::uint32_t>& word, std::uint32_t chain_mask) {
  wake_one_waiter(word, chain_mask);
}

void RankEpoch::notify_agent() { session_.notify_failure(communicator_id_, region_.get_settings().epoch_id); }

std::optional<protocol::Decision> RankEpoch::fetch_decision() {
  if (region_.get_settings().host_count == 1) return std::nullopt;
  try {
    if (!fetcher_) fetcher_.emplace(region_, attachment_.rank, link_);
    return fetcher_->poll_decision(get_time());
  } catch (const Error&) {
    return std::nullopt;  // The call must not end before its outcome, which is then kNoQuorum.
  }
}

bool RankEpoch::test(protocol::PendingCall& pending, protocol::Goal goal) {
  if (engine_.poll(pending, goal)) return true;
  engine_.run_timers(pending, get_time());
  return false;
}

template <typename Function>
[[gnu::always_inline]] inline void RankEpoch::switch_context(std::span<const Bytes> caller_memory,
                                                             const Function& system_call) {
  constexpr std::uint64_t kCallerStackBytes = 1024;
  protocol::WorkingSet working_set;
  engine_.list_working_set(working_set);
  working_set.add_members(observer_, policy_);
  working_set.add(__builtin_frame_address(0), kCallerStackBytes);
  for (const Bytes range : caller_memory) working_set.add(range.data(), range.size());
  if (has_avx512_state_) transport::discard_avx512_state();
  system_call();
  working_set.prefetch_all();
}

template <typename Function>
[[gnu::always_inline]] inline bool RankEpoch::try_yield(const Function& yield) {
  const bool is_timed = policy_.are_yields_timed && lane_contention_.must_time_yield();
  const Nanoseconds start_time = is_timed ? get_time() : 0;
  if (is_timed && !lane_contention_.may_yield(start_time)) return false;
  yield();
  if (is_timed) lane_contention_.record_yield(start_time, get_time());
  return true;
}

[[gnu::hot]] void RankEpoch::wait_until(protocol::PendingCall& pending, protocol::Goal goal,
                                        std::span<const Bytes> caller_memory) {
  const auto yield_core = [] { invoke_system_call(SYS_sched_yield); };
  Nanoseconds idle_time = 0;
  Nanoseconds progress_time = 0;
  protocol::WaitClock clock;
  std::uint64_t spin_progress = UINT64_MAX;
  bool is_wait_published = false;
  for (unsigned poll_count = 0; !engine_.poll(pending, goal); ++poll_count) {
    const protocol::Blocker blocker = engine_.get_blocker();
    if (!blocker.is_leader && blocker.chain_mask == 0 &&
        poll_count < std::min<unsigned>(policy_.max_yield_count, blocker.max_yield_count) &&
        try_yield([&] { switch_context(caller_memory, yield_core); })) {
      continue;
    }
    bool may_spin = blocker.is_leader && policy_.spin_ns != 0;
    // Ranks that the agent has moved here need the core while this leader waits for them.
    const bool has_migrated_ranks =
        may_spin && engine_.get_lane_control().has_migrated_ranks.load(std::memory_order_relaxed);
    if (has_migrated_ranks) may_spin = try_yield(yield_core);
    // A wait that ends within the first polls reads no clock.
    constexpr unsigned kPollsPerClockRead = 32;
    const bool is_core_shared = has_migrated_ranks || (contention_ && contention_->is_core_shared());
    if (may_spin && !is_core_shared && blocker.word != nullptr && (poll_count + 1) % kPollsPerClockRead != 0) {
      pause_processor();
      continue;
    }
    if (blocker.is_leader && goal != protocol::Goal::kTurn && !std::exchange(is_wait_published, true)) {
      engine_.get_lane_control().is_awaiting_call.store(true, std::memory_order_relaxed);
    }
    const Nanoseconds now = get_time();
    if (has_idle_callback_) idle_time = run_idle_callback(pending, now, idle_time);
    Nanoseconds wake_time = engine_.run_timers(pending, clock, now);
    if (has_idle_callback_) wake_time = std::min(wake_time, idle_time);
    if (std::exchange(spin_progress, engine_.get_progress_count()) != engine_.get_progress_count()) {
      progress_time = now;
    }
    if (wake_time <= now || (may_spin && continue_spinning(now, now - progress_time))) continue;
    sleep(pending, goal, blocker, wake_time, caller_memory);
  }
  if (is_wait_published) engine_.get_lane_control().is_awaiting_call.store(false, std::memory_order_relaxed);
}

bool RankEpoch::continue_spinning(Nanoseconds now, Nanoseconds stall_ns) {
  return stall_ns < policy_.spin_ns && (!contention_ || contention_->continue_spinning(now, stall_ns));
}

[[gnu::hot]] void RankEpoch::sleep(protocol::PendingCall& pending, protocol::Goal goal,
                                   const protocol::Blocker& blocker, Nanoseconds wake_time,
                                   std::span<const Bytes> caller_memory) {
  if (blocker.word == nullptr) {
    wait_until_readable(attachment_.socket.get(), wake_time);
    return;
  }
  const std::uint64_t progress_count = engine_.get_progress_count();
  const std::uint32_t expected = blocker.word->arm();
  if (!engine_.poll(pending, goal) && engine_.get_progress_count() == progress_count &&
      engine_.get_blocker() == blocker) {
    std::atomic<std::uint32_t>& value = blocker.word->value;
    switch_context(caller_memory, [&] { wait_on_futex(value, expected, wake_time, std::max(blocker.chain_mask, 1U)); });
    if (blocker.chain_mask != 0 && value.load() != expected) wake_chain(value, blocker.chain_mask);
  }
}

Nanoseconds RankEpoch::run_idle_callback(protocol::PendingCall& pending, Nanoseconds now, Nanoseconds idle_time) {
  if (now < idle_time) return idle_time;
  bool should_continue = false;
  try {
    should_continue = !idle_exception_ && (idle_time == 0 || options_.on_idle());
  } catch (const abi::__forced_unwind&) {
    throw;  // The thread is exiting.
  } catch (...) {
    idle_exception_ = std::current_exception();
  }
  if (!should_continue) engine_.interrupt(pending, now);
  return now + options_.idle_interval.count();
}

}  // namespace rankscan::runtime
