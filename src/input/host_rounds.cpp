#include "input/host_rounds.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "base/duration.hpp"
#include "base/lane.hpp"
#include "base/loop_state.hpp"
#include "rankscan/builtin_operators.hpp"
#include "rankscan/recovery.hpp"
#include "system/clock.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::input {
namespace {

// A round wakes all ranks, and a host gets new tasks only in a round.
constexpr std::chrono::nanoseconds kMaxInterval = std::chrono::milliseconds(100);
constexpr int kIntervalsPerTimeout = 8;
constexpr std::size_t kSlotWordCount = 2048;  // Of all hosts.
constexpr std::size_t kMaxHostWordCount = 64;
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

// Each leader has a slot for its envelope's size and, if they fit, its bytes. Most rounds thus take one call.
std::vector<std::byte> HostRounds::gather_envelopes(Bytes own) {
  const auto reduce_words = [this](std::vector<std::uint64_t>& words) {
    communicator_.all_reduce(words, words, make_bitwise_or_operator<std::uint64_t>()).throw_if_failed();
  };
  const auto host_count = static_cast<std::size_t>(communicator_.get_host_count());
  const auto own_host = static_cast<std::size_t>(communicator_.get_host_index());
  const std::size_t word_count = std::clamp<std::size_t>(kSlotWordCount / host_count, 1, kMaxHostWordCount);
  std::vector<std::uint64_t> slots(host_count * word_count + 1);
  const auto get_slot_bytes = [&](std::size_t host) {
    return std::as_writable_bytes(std::span(slots).subspan(host * word_count + 1, word_count - 1));
  };
  if (is_leader_) {
    slots[own_host * word_count] = own.size();
    if (own.size() <= get_slot_bytes(own_host).size()) std::ranges::copy(own, get_slot_bytes(own_host).begin());
  }
  slots.back() = !is_leader_ && !own.empty() ? 1 : 0;
  reduce_words(slots);
  if (slots.back() != 0) return group_->all_gather_bytes(own);

  std::vector<std::size_t> offsets{0};
  bool do_all_fit = true;
  for (std::size_t host = 0; host < host_count; ++host) {
    offsets.push_back(offsets.back() + slots[host * word_count]);
    do_all_fit = do_all_fit && slots[host * word_count] <= get_slot_bytes(host).size();
  }
  std::vector<std::uint64_t> words((offsets.back() + sizeof(std::uint64_t) - 1) / sizeof(std::uint64_t));
  const std::span<std::byte> bytes = std::as_writable_bytes(std::span(words)).first(offsets.back());
  if (do_all_fit) {
    for (std::size_t host = 0; host < host_count; ++host) {
      std::ranges::copy(get_slot_bytes(host).first(slots[host * word_count]), bytes.subspan(offsets[host]).begin());
    }
  } else {
    std::ranges::copy(own, bytes.subspan(offsets[own_host]).begin());
    reduce_words(words);
  }
  return {bytes.begin(), bytes.end()};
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
  const std::vector<std::byte> envelopes = gather_envelopes(own.is_empty() ? Bytes() : encode_fields(own));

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
