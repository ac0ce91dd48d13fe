#include "input/host_rounds.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <cstring>
#include <utility>

#include "base/duration.hpp"
#include "base/job_scale.hpp"
#include "context/lane.hpp"
#include "context/loop_state.hpp"
#include "rankscan/builtin_operators.hpp"
#include "rankscan/recovery.hpp"
#include "system/clock.hpp"
#include "system/diagnostic.hpp"
#include "system/host_error.hpp"
#include "system/io_deadline.hpp"

namespace rankscan::input {
namespace {

constexpr std::chrono::nanoseconds kSmallJobInterval = std::chrono::milliseconds(100);
// A round costs each host more messages in a larger job.
constexpr std::chrono::nanoseconds kMaxInterval = std::chrono::milliseconds(500);
constexpr int kIntervalsPerTimeout = 8;
constexpr std::chrono::milliseconds kFailurePollInterval{20};
constexpr Nanoseconds kWarningDelayNs = 1'000'000'000;

constexpr std::uint64_t kIsBusy = 1U << 0U;
constexpr std::uint64_t kHasStopRequest = 1U << 1U;
constexpr std::uint64_t kHasDrainRequest = 1U << 2U;
constexpr std::uint64_t kHasText = 1U << 3U;
constexpr std::uint64_t kHasProgress = 1U << 4U;
constexpr std::uint64_t kHasReleaseRequest = 1U << 5U;

// A rank that has neither a wait nor a failure sends none.
struct RoundText {
  std::string wait{};
  StatusCode failure_code = StatusCode::kOk;
  std::string failure_message{};

  static auto get_fields(auto& self) { return std::tie(self.wait, self.failure_code, self.failure_message); }
};

}  // namespace

HostRounds::HostRounds(Communicator& communicator, std::shared_ptr<const CopyClient> client, RoundOptions options)
    : communicator_(communicator),
      group_(storage::make_rank_group(communicator)),
      client_(std::move(client)),
      reporter_(detail::get_loop_state(communicator).reporter),
      options_(std::move(options)),
      interval_(std::min(communicator.get_timeout() / kIntervalsPerTimeout,
                         scale_duration(kSmallJobInterval, kMaxInterval, communicator.get_host_count()))),
      recover_timeout_ns_(detail::Lane(communicator).describe_host().resources.recover_timeout_ns) {
  begin_attempt();
}

HostRounds::~HostRounds() {
  if (wait_signal_) communicator_.report_wait({});
  // The recovery of an enclosing loop must still see a new request.
  if (std::uncaught_exceptions() == exception_count_ || !can_request_eviction()) withdraw_eviction_request();
}

void HostRounds::begin_attempt(bool may_evict) {
  recovery_count_ = communicator_.get_recovery_count();
  is_subgroup_ = detail::get_loop_state(communicator_).is_subgroup;
  can_evict_ = may_evict && (is_subgroup_ ? detail::Lane(communicator_).describe_host().resources.has_explicit_eviction
                                          : communicator_.get_host_count() > 1);
  drain_wait_signal_.reset();
  needs_.allow_stage_end();
  own_failure_ = {};
  own_wait_.clear();
  own_progress_ = {};
  activity_.has_run_task = activity_.has_finished_task = false;
}

bool HostRounds::poll_own_stop_request() {
  has_own_stop_request_ = has_own_stop_request_ || communicator_.poll_job_request() == JobRequest::kStop ||
                          (options_.is_stop_requested && options_.is_stop_requested());
  return has_own_stop_request_ && options_.throws_on_request;
}

bool HostRounds::run_round(bool is_busy) {
  if (const std::optional<IoTimeout> timeout = find_io_timeout()) {
    request_eviction(timeout->message, /*is_printed=*/true);
    throw HostError(ETIMEDOUT, timeout->message);
  }
  poll_own_stop_request();
  std::unique_lock lock(mutex_);
  RoundValue value = own_progress_;
  std::string own_wait = own_wait_;
  lock.unlock();
  if (own_wait.empty()) own_wait = client_->describe_blocked_transfer();
  const Status own_failure = std::exchange(own_failure_, {});
  value.flags |= (is_busy ? kIsBusy : 0) | (has_own_stop_request_ ? kHasStopRequest : 0) |
                 (communicator_.poll_job_request() == JobRequest::kDrain ? kHasDrainRequest : 0) |
                 (reporter_->is_release_requested() ? kHasReleaseRequest : 0) |
                 (own_wait.empty() && own_failure.ok() ? 0 : kHasText);
  auto words = std::bit_cast<std::array<std::uint64_t, sizeof value / sizeof(std::uint64_t)>>(value);
  communicator_.all_reduce(words, words, make_bitwise_or_operator<std::uint64_t>()).throw_if_failed();
  value = std::bit_cast<RoundValue>(words);

  show_wait((value.flags & kHasText) != 0 ? gather_texts(own_wait, own_failure) : std::string());
  request_ = (value.flags & kHasStopRequest) != 0    ? JobRequest::kStop
             : (value.flags & kHasDrainRequest) != 0 ? JobRequest::kDrain
                                                     : JobRequest::kNone;
  if (options_.throws_on_request && request_ == JobRequest::kStop) {
    throw AgreedError(StatusCode::kInterrupted, "the job was stopped");
  }
  if (options_.throws_on_request && request_ == JobRequest::kDrain) respond_to_drain();
  if (options_.throws_on_request && (value.flags & kHasReleaseRequest) != 0) respond_to_release_request();
  if ((value.flags & kHasProgress) != 0) show_progress(value);
  return (value.flags & kIsBusy) != 0;
}

std::vector<NeedsReport> HostRounds::gather_needs(bool is_draining) {
  return gather_values(is_leader_ ? std::optional(needs_.make_report(is_draining)) : std::nullopt);
}

void HostRounds::respond_to_drain() {
  const bool is_draining = is_leader_ && detail::Lane(communicator_).describe_host().is_draining;
  const std::vector<NeedsReport> reports = gather_needs(is_draining);
  if (const DrainResponse response = choose_drain_response(reports); response != DrainResponse::kContinue) {
    throw DrainRequest({is_draining, response == DrainResponse::kRelease,
                        std::ranges::max(reports, {}, &NeedsReport::machine_count).machine_count,
                        static_cast<int>(std::ranges::count(reports, true, &NeedsReport::is_draining))});
  }
  needs_.allow_stage_end();
  // A host without ranks may have the files for which the stage needs the draining ones.
  if (!drain_wait_signal_ && std::ranges::all_of(reports, &NeedsReport::is_known)) {
    drain_wait_signal_.emplace(reporter_, LoopSignal::kNeedsIdleHosts);
  }
  if (is_draining) reporter_->publish_release(ReleaseState::kPending);
}

// A subgroup cannot move its ranks, so its stage continues until the drain ends the epoch. The job's communicator hands
// over its durable sets.
void HostRounds::respond_to_release_request() {
  const bool is_draining = is_leader_ && reporter_->is_release_requested();
  const std::vector<NeedsReport> reports = gather_needs(is_draining);
  needs_.allow_stage_end();
  if (!is_draining || !std::ranges::all_of(reports, &NeedsReport::is_known)) return;
  const bool may_release = choose_drain_response(reports) == DrainResponse::kRelease;
  reporter_->publish_release(may_release ? ReleaseState::kGranted : ReleaseState::kPending);
}

// Throws the failure of the lowest rank that has one. Otherwise it returns the first wait.
std::string HostRounds::gather_texts(const std::string& own_wait, const Status& own_failure) {
  const RoundText own{own_wait, own_failure.code(), own_failure.message()};
  std::string wait;
  for (RoundText& text : gather_values(own_wait.empty() && own_failure.ok() ? std::nullopt : std::optional(own))) {
    if (text.failure_code != StatusCode::kOk) throw AgreedError(text.failure_code, text.failure_message);
    if (wait.empty()) wait = std::move(text.wait);
  }
  return wait;
}

void HostRounds::wait_for_interval() {
  const detail::Lane lane(communicator_);
  const auto end_time = std::chrono::steady_clock::now() + interval_;
  std::unique_lock lock(mutex_);
  for (auto now = end_time - interval_; now < end_time && !is_woken_ && !lane.is_epoch_ending();
       now = std::chrono::steady_clock::now()) {
    woken_.wait_until(lock, std::min(end_time, now + kFailurePollInterval));
  }
  is_woken_ = false;
}

void HostRounds::wake_rounds() {
  const std::scoped_lock lock(mutex_);
  is_woken_ = true;
  woken_.notify_one();
}

void HostRounds::set_wait(std::string description) {
  const std::scoped_lock lock(mutex_);
  own_wait_ = std::move(description);
}

void HostRounds::set_progress(const StageProgress& progress) {
  const std::scoped_lock lock(mutex_);
  own_progress_ = {kHasProgress,
                   {progress.finished_task_count, progress.task_count, progress.finished_cost, progress.total_cost}};
  progress.stage.copy(own_progress_.stage_name.data(), kMaxStageNameBytes);
}

void HostRounds::show_progress(const RoundValue& value) const {
  const std::string_view stage(value.stage_name.data(), ::strnlen(value.stage_name.data(), kMaxStageNameBytes));
  const std::array<std::uint64_t, 4>& counts = value.progress_counts;
  communicator_.report_progress(counts[0], counts[1], stage.empty() ? "tasks" : stage);
  if (options_.on_progress) options_.on_progress({stage, counts[0], counts[1], counts[2], counts[3]});
}

bool HostRounds::can_request_eviction() const {
  return can_evict_ &&
         reporter_->find_eviction_request(options_.stage_key).value_or(recovery_count_) == recovery_count_;
}

void HostRounds::request_eviction(const std::string& fault, bool is_printed) {
  if (!can_request_eviction()) return;
  const bool is_new = !reporter_->find_eviction_request(options_.stage_key);
  if (is_new && !is_printed) print_diagnostic(fmt::format("warning: {}", fault));
  reporter_->request_eviction(options_.stage_key, recovery_count_);
  if (is_new && is_subgroup_) wait_for_eviction();
  throw RecoveryRequest(fault);
}

void HostRounds::limit_wait(std::optional<Nanoseconds>& deadline) {
  if (!deadline) deadline = add_duration(get_monotonic_time(), recover_timeout_ns_);
  const std::scoped_lock lock(mutex_);
  if (get_monotonic_time() >= *deadline) throw AgreedError(make_wait_failure(own_wait_, recover_timeout_ns_));
}

void HostRounds::show_wait(const std::string& description) {
  if (description.empty() && !wait_signal_) return;
  communicator_.report_wait(description);
  if (description.empty()) return wait_signal_.reset();
  const Nanoseconds now = get_monotonic_time();
  if (!wait_signal_) {
    wait_signal_.emplace(reporter_, LoopSignal::kNeedsIdleHosts);
    warning_time_ = now + kWarningDelayNs;
  }
  if (!is_leader_ || now < warning_time_) return;
  warning_time_ = kNever;
  print_diagnostic(fmt::format("warning: waiting up to {} (--recover-timeout), because {}",
                               format_duration(recover_timeout_ns_), description));
}

}  // namespace rankscan::input
