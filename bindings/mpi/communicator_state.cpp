#include "communicator_state.hpp"

#include <xxhash.h>

#include <array>
#include <string>
#include <utility>

#include "idle_work.hpp"
#include "rankscan/builtin_operators.hpp"

namespace rankscan::mpi {
namespace {

enum class Derivation : std::uint8_t { kDuplicate, kAttachment };

// The result is positive.
std::int64_t derive_id(std::uint64_t id, Derivation derivation, std::uint64_t index) {
  const std::array<std::uint64_t, 3> origin{id, static_cast<std::uint64_t>(derivation), index};
  return static_cast<std::int64_t>(XXH3_64bits(origin.data(), sizeof origin) >> 1U | 1U);
}

}  // namespace

void CommunicatorState::initialize(CommunicatorDescriptor descriptor, Attachment* attachment) {
  descriptor_ = std::move(descriptor);
  attachment_ = attachment;
}

std::shared_ptr<CommunicatorState> CommunicatorState::make_duplicate() {
  auto duplicate = std::make_shared<CommunicatorState>(pool_, timeout_);
  duplicate->descriptor_ = descriptor_;
  duplicate->descriptor_.id = derive_id(descriptor_.id, Derivation::kDuplicate, duplicate_count_++);
  return duplicate;
}

void CommunicatorState::await_calls(std::uint64_t end_index) {
  std::uint64_t current = awaited_end_index_;
  while (current < end_index && !awaited_end_index_.compare_exchange_weak(current, end_index)) {
  }
}

void CommunicatorState::attach(std::optional<std::uint64_t> call_index) noexcept {
  const ScopedWaitLimit wait_limit(timeout_, [&] { return !call_index || is_awaited(*call_index); });
  try {
    const std::int64_t tag = derive_id(descriptor_.id, Derivation::kAttachment, attachment_count_++);
    attachment_ = &pool_.create_attachment(descriptor_.world_ranks, tag);
    const bool can_keep = pool_.enforce_limits() || descriptor_.id == kWorldId;
    // Under a weaker agreement level, a failure can end an attachment at different calls on different members.
    std::array<std::int64_t, 3> minima{can_keep ? 1 : 0, call_count_, -call_count_};
    get_communicator().all_reduce(minima, minima, make_min_operator<std::int64_t>()).throw_if_failed();
    if (minima[1] != -minima[2]) {
      throw Error(StatusCode::kMismatch, "the ranks have made between " + std::to_string(minima[1]) + " and " +
                                             std::to_string(-minima[2]) + " calls on it");
    }
    is_attachment_temporary_ = minima[0] == 0;
    return;
  } catch (const Error& error) {
    failure_ = error.status();
  } catch (const std::exception& error) {
    failure_ = {StatusCode::kResourceExhausted, error.what()};
  }
  if (wait_limit.has_expired()) failure_ = {StatusCode::kTimeout, "timeout: a rank was late (RANKSCAN_TIMEOUT)"};
  failure_ = {failure_.code(), "cannot attach the communicator: " + failure_.message()};
  close_attachment();
}

void CommunicatorState::record_outcome(const Status& outcome) {
  ++call_count_;
  if (outcome.ok() && !is_attachment_temporary_) return;
  close_attachment();
  // A mismatch leaves all members running, and after the same call.
  if (outcome.code() != StatusCode::kMismatch) failure_ = outcome;
}

void CommunicatorState::close_attachment() {
  pool_.release_attachment(std::exchange(attachment_, nullptr), /*is_reusable=*/false);
}

}  // namespace rankscan::mpi
