#include "input/host_rounds.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/duration.hpp"
#include "base/lane.hpp"
#include "base/loop_state.hpp"
#include "rankscan/recovery.hpp"
#include "system/clock.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::input {
namespace {

// A round wakes all ranks twice, and a host gets new tasks only in a round.
constexpr std::chrono::nanoseconds kMaxInterval = std::chrono::milliseconds(100);
constexpr int kIntervalsPerTimeout = 8;
constexpr Nanoseconds kWarningDelayNs = 1'000'000'000;

// A rank that has nothing to say sends none.
struct Envelope {
  std::uint32_t host_index = 0;
  JobRequest request = JobRequest::kNone;
  std::string wait{};
  StatusCode failure_code = StatusCode::kOk;
  std::string failure_message{};
  std::vector<std::byte> bytes{};

  [[nodiscard]] bool is_empty() const {
    return request == JobRequest::kNone && wait.empty() && failure_code == StatusCode::kOk && bytes.empty();
  }
  static auto get_fields(auto& self) {
    return std::tie(self.host_index, self.request, self.wait, self.failure_code, self.failure_message, self.bytes);
  }
};

}  // namespace

HostRounds::HostRounds(Communicator& communicator, std::shared_ptr<const CopyClient> client, RoundOptions options)
    : communicator_(communicator),
      group_(storage::make_rank_group(communicator)),
      client_(std::move(client)),
      options_(std::move(options)),
      interval_(std::min(communicator.get_timeout() / kIntervalsPerTimeout, kMaxInterval)) {}

HostRounds::~HostRounds() {
  if (wait_signal_) communicator_.report_wait({});
}

std::vector<HostRounds::Message> HostRounds::exchange_messages(std::vector<std::byte> bytes) {
  if (const std::string fault = client_->find_timed_out_read(); !fault.empty()) {
    request_eviction(fault);
    throw std::runtime_error(fault);
  }
  const Status own_failure = std::exchange(own_failure_, {});
  Envelope own{static_cast<std::uint32_t>(communicator_.get_host_index()),
               communicator_.poll_job_request(),
               own_wait_,
               own_failure.code(),
               own_failure.message(),
               std::move(bytes)};
  if (options_.is_stop_requested && options_.is_stop_requested()) own.request = JobRequest::kStop;
  if (own.wait.empty()) own.wait = client_->describe_blocked_transfer();
  const std::vector<std::byte> envelopes = group_->all_gather_bytes(own.is_empty() ? Bytes() : encode_fields(own));

  std::vector<Message> messages;
  std::string wait;
  request_ = JobRequest::kNone;
  for (FieldReader reader(envelopes); !reader.get_remaining_bytes().empty();) {
    Envelope envelope;
    if (!reader.read(envelope)) throw std::runtime_error("the ranks run different versions of the library");
    if (envelope.failure_code != StatusCode::kOk) throw AgreedError(envelope.failure_code, envelope.failure_message);
    request_ = std::max(request_, envelope.request);
    if (wait.empty()) wait = std::move(envelope.wait);
    if (!envelope.bytes.empty()) messages.push_back({envelope.host_index, std::move(envelope.bytes)});
  }
  show_wait(wait);
  if (options_.throws_on_request && request_ == JobRequest::kStop) {
    throw AgreedError(StatusCode::kInterrupted, "the job was stopped");
  }
  if (options_.throws_on_request && request_ == JobRequest::kDrain) throw DrainRequest();
  return messages;
}

void HostRounds::request_eviction(const std::string& fault) {
  const detail::LoopState& state = detail::get_loop_state(communicator_);
  if (disk_failure_signal_ || state.is_subgroup || communicator_.get_host_count() == 1) return;
  disk_failure_signal_.emplace(state.reporter, LoopSignal::kDiskFailure);
  print_diagnostic(fmt::format("warning: {}", fault));
  throw RecoveryRequest(fault);
}

void HostRounds::limit_wait(std::optional<Nanoseconds>& deadline) {
  const Nanoseconds timeout_ns = detail::Lane(communicator_).describe_host().resources.recover_timeout_ns;
  if (!deadline) deadline = add_duration(get_monotonic_time(), timeout_ns);
  if (get_monotonic_time() >= *deadline) announce_failure(make_wait_failure(own_wait_, timeout_ns));
}

void HostRounds::show_wait(const std::string& description) {
  if (description.empty() && !wait_signal_) return;
  communicator_.report_wait(description);
  if (description.empty()) return wait_signal_.reset();
  const Nanoseconds now = get_monotonic_time();
  if (!wait_signal_) {
    wait_signal_.emplace(detail::get_loop_state(communicator_).reporter, LoopSignal::kNeedsIdleHosts);
    warning_time_ = now + kWarningDelayNs;
  }
  if (!is_leader_ || now < warning_time_) return;
  warning_time_ = kNever;
  const Nanoseconds timeout_ns = detail::Lane(communicator_).describe_host().resources.recover_timeout_ns;
  print_diagnostic(fmt::format("warning: waiting up to {} (--recover-timeout), because {}", format_duration(timeout_ns),
                               description));
}

}  // namespace rankscan::input
