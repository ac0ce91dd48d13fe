#include "rankscan/status.hpp"

#include <array>
#include <utility>

namespace rankscan {

struct Status::Details {
  StatusCode code;
  FailureCause cause;
  std::string message;
  std::uint64_t sequence;
  std::vector<int> failed_ranks;
};

std::string_view get_code_name(StatusCode code) noexcept {
  static constexpr std::array<std::string_view, 11> kNames = {
      "ok",         "timeout",          "rank-failed",        "interrupted", "operator-failed",
      "mismatch",   "invalid-argument", "resource-exhausted", "no-quorum",   "evicted",
      "unavailable"};
  const auto index = static_cast<std::size_t>(code);
  return index < kNames.size() ? kNames[index] : "unknown";
}

Status::Status(StatusCode code, std::string message, std::uint64_t sequence, std::vector<int> failed_ranks)
    : Status(code, FailureCause::kUnspecified, std::move(message), sequence, std::move(failed_ranks)) {}

Status::Status(StatusCode code, FailureCause cause, std::string message, std::uint64_t sequence,
               std::vector<int> failed_ranks) {
  if (code != StatusCode::kOk) {
    details_ = std::make_shared<Details>(Details{code, cause, std::move(message), sequence, std::move(failed_ranks)});
  }
}

StatusCode Status::code() const noexcept { return ok() ? StatusCode::kOk : details_->code; }

FailureCause Status::cause() const noexcept { return ok() ? FailureCause::kUnspecified : details_->cause; }

const std::string& Status::message() const noexcept {
  // It is never destroyed, because an exit handler may still read it.
  alignas(std::string) static std::array<std::byte, sizeof(std::string)> storage;
  static const auto& empty_message = *new (storage.data()) std::string;
  return ok() ? empty_message : details_->message;
}

std::uint64_t Status::sequence() const noexcept { return ok() ? 0 : details_->sequence; }

std::span<const int> Status::failed_ranks() const noexcept {
  return ok() ? std::span<const int>() : details_->failed_ranks;
}

bool Status::is_transient() const noexcept {
  const StatusCode value = code();
  return value == StatusCode::kTimeout || value == StatusCode::kRankFailed || value == StatusCode::kNoQuorum ||
         value == StatusCode::kEvicted;
}

[[gnu::hot]] void Status::throw_if_failed() const {
  if (!ok()) throw Error(*this);
}

Error::Error(Status status) : std::runtime_error(status.message()), status_(std::move(status)) {}

Error::Error(StatusCode code, std::string message) : Error(Status(code, std::move(message))) {}

}  // namespace rankscan
