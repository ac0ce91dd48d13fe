#include "replay/worker/job_plan.hpp"

#include <algorithm>

#include "base/field_codec.hpp"
#include "system/file.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kProgressScale = 1 << 20;

// The greatest one counts, so the steps of this job precede any stored run, and the furthest attempt the others.
struct StepCountOffer {
  std::uint64_t has_started = 0;
  std::uint64_t saved_share = 0;  // Of the stored run's steps, in units of 1 / kProgressScale.
  std::uint64_t step_count = 0;
  std::uint64_t identity_bytes = 0;
  std::int64_t rank = 0;

  auto operator<=>(const StepCountOffer&) const = default;  // NOLINT(modernize-use-nullptr): a false positive.
};

struct PlanOffer {
  StepCountOffer steps{};
  FingerprintAlias fingerprint_alias{};
  std::uint64_t has_run = 0;
  std::uint64_t has_event_set = 0;
  std::uint64_t is_resumed = 0;
  std::uint64_t is_verified = 0;
  std::uint64_t has_earlier_run = 0;
  std::uint64_t event_identity_hash = 0;
};

std::uint64_t merge_hashes(std::uint64_t lower, std::uint64_t upper) noexcept {
  return lower == 0 || upper == 0 || lower == upper ? lower | upper : kAmbiguousIdentityHash;
}

PlanOffer merge_offers(const PlanOffer& lower, const PlanOffer& upper) noexcept {
  return {std::max(lower.steps, upper.steps),
          std::max(lower.fingerprint_alias, upper.fingerprint_alias),
          lower.has_run | upper.has_run,
          lower.has_event_set | upper.has_event_set,
          lower.is_resumed | upper.is_resumed,
          lower.is_verified | upper.is_verified,
          lower.has_earlier_run | upper.has_earlier_run,
          merge_hashes(lower.event_identity_hash, upper.event_identity_hash)};
}

// Collective. Returns the `identity` of the rank that has made `offer`.
std::vector<std::byte> broadcast_identity(Communicator& communicator, const StepCountOffer& offer, Bytes identity) {
  std::vector<std::byte> bytes(offer.identity_bytes);
  if (bytes.empty()) return bytes;
  if (communicator.rank() == offer.rank) std::ranges::copy(identity, bytes.begin());
  communicator.broadcast(bytes, static_cast<int>(offer.rank)).throw_if_failed();
  return bytes;
}

}  // namespace

JobPlan agree_on_plan(Communicator& communicator, const ReplayConfig& config, const ReplayProgress& progress) {
  const StoredRun& stored = config.stored_run;
  const bool has_started = progress.start_seconds > 0;
  const bool offers_stored_count = !has_started && config.step_count == 0 && stored.step_count != 0;
  const std::vector<std::byte> identity =
      offers_stored_count ? read_whole_file(stored.identity_file) : std::vector<std::byte>();
  const PlanOffer offer{
      .steps = {has_started ? 1U : 0U,
                offers_stored_count ? stored.saved_step_count * kProgressScale / stored.step_count : 0,
                has_started ? progress.total_step_count.load() : stored.step_count, identity.size(),
                communicator.rank()},
      .fingerprint_alias = config.input.fingerprint_alias,
      .has_run = stored.has_run || has_started ? 1U : 0U,
      .has_event_set = stored.has_event_set || has_started ? 1U : 0U,
      .is_resumed = config.is_resumed ? 1U : 0U,
      .is_verified = config.is_verified || progress.is_verification_required ? 1U : 0U,
      .has_earlier_run = stored.has_run ? 1U : 0U,
      .event_identity_hash = stored.event_identity_hash};
  const auto make_plan = [&] {
    PlanOffer merged;
    const auto operation = make_operator("replay-plan", PlanOffer{}, merge_offers, {.is_exact = true});
    communicator.all_reduce({&offer, 1}, {&merged, 1}, operation).throw_if_failed();
    return encode_fields(JobPlan{merged.steps.step_count, merged.fingerprint_alias, merged.has_run,
                                 merged.has_event_set, merged.is_resumed, merged.is_verified,
                                 broadcast_identity(communicator, merged.steps, identity),
                                 merged.has_earlier_run != 0 ? merged.event_identity_hash : 0});
  };
  return decode_fields<JobPlan>(run_stage(communicator, {.stage = "start", .is_relocatable = true}, make_plan)).value();
}

}  // namespace rankscan::replay
