#include "runtime/job_options.hpp"

#include <array>

namespace rankscan::runtime {
namespace {

constexpr std::array<std::string_view, 3> kAgreementNames = {"uniform", "survivors", "none"};

}  // namespace

protocol::Nanoseconds get_recover_timeout(const LaunchOptions& options, bool spans_machines) {
  constexpr protocol::Nanoseconds kMinuteNs = 60'000'000'000;
  if (options.recover_timeout_ns != 0) return options.recover_timeout_ns;
  return spans_machines ? 5 * kMinuteNs : kMinuteNs;
}

std::optional<Agreement> parse_agreement(std::string_view name) {
  const auto* const match = std::ranges::find(kAgreementNames, name);
  if (match == kAgreementNames.end()) return std::nullopt;
  return static_cast<Agreement>(match - kAgreementNames.begin());
}

std::string_view get_agreement_name(Agreement agreement) {
  return kAgreementNames.at(static_cast<std::size_t>(agreement));
}

}  // namespace rankscan::runtime
