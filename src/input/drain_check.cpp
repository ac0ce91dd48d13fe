#include "input/drain_check.hpp"

#include <algorithm>
#include <array>

#include "context/lane.hpp"
#include "context/loop_state.hpp"
#include "input/host_network.hpp"
#include "rankscan/builtin_operators.hpp"
#include "system/clock.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::input {
namespace {

// A drain waits this long for copies other than the only ones. It leaves most of the default grace period.
constexpr Nanoseconds kMaxFurtherCopyTimeNs = 8'000'000'000;

using SetList = std::vector<std::shared_ptr<DataSetState>>;

// True if a draining host may have a partition that no other host has. A restarted leader may not know of the set,
// and a read error may pass. A recomputable set need not wait for that.
bool needs_draining_hosts(const DataSetState& set) {
  const std::shared_ptr<const SetPlacement> placement_owner = set.get_remote()->get_placement();
  const SetPlacement& placement = *placement_owner;
  PartitionSet draining;
  PartitionSet remaining;
  bool has_empty_draining_host = false;
  for (std::size_t host = 0; host < placement.copies.size(); ++host) {
    const HostCopies& copies = placement.copies[host];
    const bool is_draining = placement.layout->leaders[host].is_draining;
    (is_draining ? draining : remaining).insert(copies.complete);
    const bool has_error = !copies.has_read_all_files || !copies.damaged.get_ranges().empty();
    if (is_draining && (copies.server.address.port == 0 || (has_error && !set.get_options().is_recomputable)))
      draining.insert({0, set.get_record()->definition.partition_count});
    has_empty_draining_host |= is_draining && copies.held.get_ranges().empty();
  }
  // An unmounted directory looks empty. A set of which no host has anything has been deleted.
  if (has_empty_draining_host && !remaining.get_ranges().empty() && !set.get_options().is_recomputable) {
    draining.insert({0, set.get_record()->definition.partition_count});
  }
  return !subtract_partitions(draining, remaining).get_ranges().empty();
}

// Collective. Waits until each leader's `jobs` have ended, or until `end_time`.
void wait_for_jobs(const LeaderContext& context, const std::vector<std::future<bool>>& jobs, Nanoseconds end_time) {
  context.group.gather_reports<bool>([&]() -> std::optional<bool> {
    const auto deadline = std::chrono::steady_clock::now() + kLeaderPollInterval;
    const bool is_finished = std::ranges::all_of(jobs, [&](const std::future<bool>& job) {
      return !job.valid() || job.wait_until(deadline) == std::future_status::ready;
    });
    return is_finished || context.rounds.get_request() == JobRequest::kStop || get_monotonic_time() >= end_time
               ? std::optional(true)
               : std::nullopt;
  });
}

// Waits until the remaining hosts have stored their copies or have failed, or until `end_time`.
void restore_copies(const LeaderContext& context, const SetList& sets, std::size_t max_copy_count,
                    Nanoseconds end_time) {
  std::vector<std::future<bool>> restorations;
  for (const std::shared_ptr<DataSetState>& set : sets) {
    restorations.push_back(set->start_restoration(std::min(max_copy_count, set->get_record()->copy_count),
                                                  /*skips_hosts_without_set=*/true));
  }
  wait_for_jobs(context, restorations, end_time);
}

// A new copy is read back, but a set that keeps only one host gets none. Returns true if this host has such a set.
bool is_last_host(const DataSetState& set) {
  const std::shared_ptr<const SetPlacement> placement = set.get_remote()->get_placement();
  for (std::size_t host = 0; host < placement->copies.size(); ++host) {
    const bool remains =
        !placement->layout->leaders[host].is_draining && placement->copies[host].server.address.port != 0;
    if (remains != (host == placement->layout->own_index)) return false;
  }
  return !set.get_options().is_recomputable;
}

class DrainCheck {
 public:
  DrainCheck(Communicator& communicator, const DrainTerms& terms, const OutputHandover& output)
      : communicator_(communicator), terms_(terms), output_(output) {}

  // Collective. Returns false unless some rank has a drain request, and none a stop request.
  bool answer_request() {
    const bool has_sets =
        network_->has_known_sets() || (state_.set_registry && state_.set_registry->summarize_sets().has_sets);
    std::array<std::uint64_t, 2> values{static_cast<std::uint64_t>(communicator_.poll_job_request()),
                                        has_sets ? 1U : 0U};
    communicator_.all_reduce(values, values, make_max_operator<std::uint64_t>()).throw_if_failed();
    has_sets_ = values[1] != 0;
    if (static_cast<JobRequest>(values[0]) != JobRequest::kDrain) return false;
    release_hosts();
    return true;
  }

 private:
  // The statement precedes the copies that the job can do without, because the drain's time limit may end the epoch.
  void release_hosts() {
    const int draining_count = has_sets_ ? network_->count_draining_hosts(rounds_) : terms_.draining_host_count;
    const bool must_copy_sets = has_sets_ && draining_count > 0;
    if (must_copy_sets && !hand_over_only_copies()) {
      publish_state(ReleaseState::kRefused);
      output_.copy_output();
      return;
    }
    const ReleaseState state = terms_.may_release ? ReleaseState::kGranted : ReleaseState::kPending;
    const bool has_other_output = output_.copy_count == 0 || output_.copy_count > draining_count;
    publish_state(has_other_output ? state : ReleaseState::kPending);
    output_.copy_output();
    publish_state(state);
    network_->set_handed_over_host_count(terms_.draining_host_count);
    if (must_copy_sets) replace_other_copies();
  }

  // A host that has begun to drain after the ranks' agreement has not been checked.
  void publish_state(ReleaseState state) const {
    if (!terms_.is_host_draining) return;
    const int machine_count = std::max<int>(terms_.machine_count, output_.copy_count);
    state_.reporter->publish_release(state, static_cast<std::uint16_t>(machine_count));
  }

  bool locate_only_copies(const LeaderContext& context) {
    network_->locate_copies(context, sets_);
    return context.group.is_true_anywhere(std::ranges::any_of(
        sets_, [](const std::shared_ptr<DataSetState>& set) { return needs_draining_hosts(*set); }));
  }

  bool hand_over_only_copies() {
    const auto hand_over = [this](const LeaderContext& context) {
      const bool has_unknown_set = !network_->share_registered_sets(context);
      if (context.group.is_true_anywhere(has_unknown_set && context.layout->own_host.is_draining)) {
        print_diagnostic("warning: a draining host may have the only copy of a data set, and cannot read its record");
        return encode_fields(false);
      }
      sets_ = network_->open_known_sets();
      if (!locate_only_copies(context)) return encode_fields(true);
      publish_state(ReleaseState::kPending);
      restore_copies(context, sets_, 1, kNever);
      const bool is_needed = locate_only_copies(context);
      if (is_needed)
        print_diagnostic(
            "warning: only draining hosts have some partitions, so the job stops unless a host without ranks has them "
            "too");
      return encode_fields(!is_needed);
    };
    return decode_message<bool>(network_->run_function(rounds_, hand_over, {}));
  }

  // The restoration then replaces the damaged pieces, while the draining hosts still have them.
  void verify_last_copies(const LeaderContext& context, Nanoseconds end_time) {
    std::vector<std::future<bool>> verifications;
    for (const std::shared_ptr<DataSetState>& set : sets_) {
      if (is_last_host(*set)) verifications.push_back(set->start_verification(context.layout->own_host.resources));
    }
    if (!context.group.is_true_anywhere(!verifications.empty())) return;
    wait_for_jobs(context, verifications, end_time);
    if (!context.group.is_true_anywhere(get_monotonic_time() >= end_time)) network_->locate_copies(context, sets_);
  }

  void replace_other_copies() {
    const auto replace_copies = [this](const LeaderContext& context) {
      const Nanoseconds end_time = get_monotonic_time() + kMaxFurtherCopyTimeNs;
      verify_last_copies(context, end_time);
      restore_copies(context, sets_, SIZE_MAX, end_time);
      return std::vector<std::byte>();
    };
    network_->run_function(rounds_, replace_copies, {});
  }

  Communicator& communicator_;
  DrainTerms terms_;
  const OutputHandover& output_;
  const detail::LoopState& state_ = detail::get_loop_state(communicator_);
  std::shared_ptr<HostNetwork> network_ = get_host_network(communicator_);
  HostRounds rounds_{communicator_, network_->get_client(), {.throws_on_request = false}};
  bool has_sets_ = false;  // On any rank.
  SetList sets_;           // On a leader.
};

}  // namespace

void answer_drain(Communicator& communicator, const DrainTerms& terms) {
  OutputHandover output;
  if (const std::function<void()>& copy_output = detail::get_loop_state(communicator).copy_draining_output) {
    output = {get_host_network(communicator)->get_output_copy_count(), copy_output};
  }
  DrainCheck(communicator, terms, output).answer_request();
}

bool answer_pending_drain(Communicator& communicator, const OutputHandover& output) {
  return DrainCheck(communicator, {detail::Lane(communicator).describe_host().is_draining}, output).answer_request();
}

}  // namespace rankscan::input
