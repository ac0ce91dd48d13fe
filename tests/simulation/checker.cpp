#include "simulation/checker.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <map>
#include <set>
#include <utility>

namespace rankscan::simulation {
namespace {

template <typename... Arguments>
void require(bool condition, fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  if (!condition) throw Violation(fmt::format(format, std::forward<Arguments>(arguments)...));
}

bool are_equal(const Status& first, const Status& second) {
  return first.code() == second.code() && first.message() == second.message() &&
         first.sequence() == second.sequence() && std::ranges::equal(first.failed_ranks(), second.failed_ranks());
}

class OutcomeChecker {
 public:
  OutcomeChecker(const Job& job, const EpochScript& script, const History& history)
      : job_(job), settings_(job.config.settings), script_(script), history_(history) {
    for (const FaultRecord& record : history.faults) {
      affected_hosts_.insert(record.hosts.begin(), record.hosts.end());
      has_loss_ = has_loss_ || record.fault.kind == FaultKind::kLoss;
    }
  }

  void check_all() const {
    for (int rank = 0; rank < job_.get_rank_count(); ++rank) {
      require(history_.ranks[rank].is_dead || history_.ranks[rank].is_finished, "termination: rank {} hangs", rank);
    }
    for (int call = script_.first_call; call < static_cast<int>(job_.calls.size()); ++call) {
      const Status* agreed_status = nullptr;
      for (int rank = 0; rank < job_.get_rank_count(); ++rank) {
        const CallRecord& record = history_.ranks[rank].calls[call];
        require(record.longest_wait_ns <= settings_.timeout_ns, "timeout: rank {} waited {} ns for call {}", rank,
                record.longest_wait_ns, call);
        if (!record.status) continue;
        check_buffers(call, rank, record, record.status->ok());
        check_liveness(call, rank, *record.status);
        check_cause(call, rank, record, *record.status);
        check_agreement(call, rank, *record.status, agreed_status);
        check_mismatch(call, rank, *record.status);
      }
      check_commit_is_shared(call);
    }
    if (history_.faults.empty() && !has_loss_ && !has_program_error()) {
      check_fault_free_bounds();
      check_application_bound();
    }
  }

  // Whether the history guarantees that the rank's host reaches a quorum in time.
  [[nodiscard]] bool is_live(int rank) const {
    const int stable_count = settings_.host_count - static_cast<int>(affected_hosts_.size());
    const bool has_quorum = 2 * stable_count + (affected_hosts_.contains(0) ? 0 : 1) > settings_.host_count;
    return has_quorum && !has_loss_ &&
           (!affected_hosts_.contains(job_.find_host(rank)) || is_only_fault_a_host_pause());
  }

 private:
  void check_buffers(int call, int rank, const CallRecord& record, bool is_success) const {
    require(record.is_input_unchanged, "buffers: call {} changed the input of rank {}", call, rank);
    require(is_success || record.are_outputs_unchanged || settings_.plan.agreement == Agreement::kNone,
            "buffers: failed call {} changed an output of rank {}", call, rank);
    require(!is_success || !record.provisional_status || record.provisional_status->ok(),
            "agreement: call {} succeeded on rank {} after its provisional wait failed", call, rank);
  }

  void check_agreement(int call, int rank, const Status& status, const Status*& agreed_status) const {
    const Agreement agreement = settings_.plan.agreement;
    if (agreement == Agreement::kNone || is_unknown_outcome(status.code())) return;
    if (agreement == Agreement::kSurvivors && status.ok() && !is_member(rank)) return;
    if (agreed_status == nullptr) agreed_status = &status;
    require(are_equal(status, *agreed_status),
            R"(agreement: call {} is {} "{}" on rank {} and {} "{}" on a lower rank)", call,
            get_code_name(status.code()), status.message(), rank, get_code_name(agreed_status->code()),
            agreed_status->message());
  }

  // A rank succeeds only if all members made the same call as it did. Members cannot distinguish a silent host that
  // made another call from one that has returned success.
  void check_mismatch(int call, int rank, const Status& status) const {
    const std::optional<Defect>& defect = script_.defect;
    if (!defect || defect->call != call || !status.ok()) return;
    for (int other = 0; other < job_.get_rank_count(); ++other) {
      const bool is_same_call = (rank == defect->rank) == (other == defect->rank);
      require(is_same_call || !is_member(other),
              "mismatch: call {} succeeded on rank {}, but member rank {} made another call", call, rank, other);
    }
  }

  // On each side of a partition, no rank reports kNoQuorum for a call that succeeded well before on that side.
  void check_commit_is_shared(int call) const {
    if (has_loss_ || history_.faults.size() != 1 || history_.faults.front().fault.kind != FaultKind::kPartition) return;
    if (settings_.plan.agreement != Agreement::kUniform || settings_.host_count > kMaxSmallEndpointCount) return;
    std::map<bool, Nanoseconds> success_times{{false, kNever}, {true, kNever}};  // By side.
    for (const StatusCode code : {StatusCode::kOk, StatusCode::kNoQuorum}) {
      for (int rank = 0; rank < job_.get_rank_count(); ++rank) {
        const CallRecord& record = history_.ranks[rank].calls[call];
        if (!record.status || record.status->code() != code) continue;
        Nanoseconds& success_time = success_times[affected_hosts_.contains(job_.find_host(rank))];
        if (code == StatusCode::kOk) success_time = std::min(success_time, record.end_time);
        require(code == StatusCode::kOk || success_time > record.end_time - settings_.view_change_timeout_ns / 2,
                "liveness: rank {} has no quorum for call {}, which succeeded on a host that it reaches", rank, call);
      }
    }
  }

  void check_liveness(int call, int rank, const Status& status) const {
    const bool must_know_outcome =
        is_live(rank) && (status.code() == StatusCode::kNoQuorum || can_reach_commit_index());
    require(!is_unknown_outcome(status.code()) || !must_know_outcome, R"(liveness: call {} is "{}" on live rank {})",
            call, status.message(), rank);
    require(status.ok() || has_program_error() || !are_faults_transient(),
            R"(progress: call {} is "{}" on rank {}, although every fault healed in time)", call, status.message(),
            rank);
  }

  // With a single possible cause, the status names it.
  void check_cause(int call, int rank, const CallRecord& record, const Status& status) const {
    if (has_loss_ || settings_.plan.agreement == Agreement::kNone || is_unknown_outcome(status.code())) return;
    StatusCode expected = status.code();
    if (history_.faults.empty() && script_.defect && call >= script_.defect->call) {
      const bool is_invalid = script_.defect->kind == DefectKind::kInvalidArgument;
      expected = is_invalid ? StatusCode::kInvalidArgument : StatusCode::kMismatch;
    } else if (history_.faults.empty() && history_.has_operator_failed && !status.ok()) {
      expected = StatusCode::kOperatorFailed;
    } else if (const int killed_rank = find_only_faulty_rank(kNever); killed_rank >= 0 && !status.ok()) {
      expected = StatusCode::kRankFailed;
      require(std::ranges::equal(status.failed_ranks(), std::array{killed_rank}), "cause: killed rank {} is not named",
              killed_rank);
      require(record.end_time - history_.faults.front().time < get_kill_report_bound(),
              "cause: rank {} learned of the killed rank {} only through a timeout", rank, killed_rank);
    } else if (const int stopped_rank = find_only_faulty_rank(settings_.timeout_ns);
               stopped_rank >= 0 && !status.ok()) {
      expected = StatusCode::kTimeout;
      check_suspects(status, stopped_rank);
    }
    require(status.code() == expected, R"(cause: call {} is {} "{}" on rank {}; expected {})", call,
            get_code_name(status.code()), status.message(), rank, get_code_name(expected));
  }

  // A leader that stops before it wakes its lane makes the lane's other ranks late too, so they may be named.
  void check_suspects(const Status& status, int stopped_rank) const {
    require(std::ranges::binary_search(status.failed_ranks(), stopped_rank),
            R"(cause: "{}" does not name the stopped rank {})", status.message(), stopped_rank);
    const plan::EndpointLayout& endpoint =
        job_.config.endpoints[plan::Topology{job_.config.endpoints}.find_endpoint(stopped_rank)];
    const int lane = endpoint.find_lane(stopped_rank);
    require(status.failed_ranks().front() >= endpoint.get_first_rank(lane) &&
                status.failed_ranks().back() < endpoint.get_first_rank(lane + 1),
            R"(cause: "{}" names a rank outside the lane of the stopped rank {})", status.message(), stopped_rank);
  }

  void check_fault_free_bounds() const {
    const auto max_round_count = static_cast<std::uint64_t>(get_round_bound());
    for (const RankHistory& rank : history_.ranks) {
      require(rank.statistics.max_rounds <= max_round_count && rank.statistics.max_hops <= max_round_count,
              "bounded: {} rounds and {} hops exceed {}", rank.statistics.max_rounds, rank.statistics.max_hops,
              max_round_count);
      for (const CallRecord& record : rank.calls) {
        require(record.longest_wait_ns < settings_.timeout_ns / 2, "progress: a fault-free wait took {} ns",
                record.longest_wait_ns);
      }
    }
  }

  // docs/internals/algorithms.md: with an exact operator, a flat plan other than an all-gather applies it at most twice
  // for each port and round, and twice more. A gateway does so for each endpoint of its host.
  void check_application_bound() const {
    const bool is_flat = std::cmp_equal(job_.config.endpoints.size(), job_.get_rank_count());
    if (!is_flat || settings_.plan.lane_shape == plan::LaneShape::kFenwick) return;
    if (settings_.plan.parenthesisation == Parenthesisation::kCanonical) return;
    if (!std::ranges::all_of(job_.calls, &CallSpec::is_exact)) return;
    const bool has_survivors = settings_.plan.agreement == Agreement::kSurvivors;
    if (has_survivors || settings_.plan.algorithm == plan::Algorithm::kAllGather) return;
    for (const RankHistory& rank : history_.ranks) {
      const auto endpoint = static_cast<int>(&rank - history_.ranks.data());
      const std::uint64_t bound =
          (2 * rank.statistics.max_ports * rank.statistics.max_rounds + 2) *
          (1 + std::ranges::count(job_.config.endpoints, endpoint, &plan::EndpointLayout::gateway));
      require(rank.statistics.max_applications <= bound, "bounded: {} applications exceed {}",
              rank.statistics.max_applications, bound);
    }
  }

  // Promise 4 and its documented exceptions: forced plans, pipelines, and two ranks.
  [[nodiscard]] int get_round_bound() const {
    const plan::PlanSettings& forced = settings_.plan;
    if (forced.algorithm != plan::Algorithm::kAuto || forced.max_ports != 0 || forced.segment_bytes != 0)
      return INT32_MAX;
    int extra_round_count = 0;
    for (const CallSpec& call : job_.calls) {
      if (call.collective <= Collective::kExclusiveScanWithTotal) extra_round_count = 1;
    }
    const auto log_rank_count = static_cast<int>(std::bit_width(static_cast<unsigned>(job_.get_rank_count() - 1)));
    return std::max(2, log_rank_count + extra_round_count);
  }

  [[nodiscard]] bool has_program_error() const { return script_.defect || history_.has_operator_failed; }

  [[nodiscard]] bool is_member(int rank) const {
    return !std::ranges::binary_search(history_.silent_hosts, job_.find_host(rank));
  }

  [[nodiscard]] bool is_only_fault_a_host_pause() const {
    return history_.faults.size() == 1 && history_.faults.front().fault.kind == FaultKind::kHost &&
           history_.faults.front().fault.duration_ns != kNever && !has_program_error();
  }

  // Under kSurvivors the commit index can exceed what a member has prepared, and only the loss of the repair host
  // may prevent the repair.
  [[nodiscard]] bool can_reach_commit_index() const {
    if (is_only_fault_a_host_pause()) return true;
    return settings_.plan.agreement != Agreement::kNone && !affected_hosts_.contains(history_.repair_host);
  }

  [[nodiscard]] bool are_faults_transient() const {
    if (!has_loss_ && history_.faults.size() == 1 && history_.faults.front().fault.kind <= FaultKind::kHost) {
      return history_.faults.front().fault.duration_ns <= settings_.timeout_ns / 8;
    }
    return script_.loss_percent == 0 && std::ranges::all_of(history_.faults, [&](const FaultRecord& record) {
             return record.fault.kind != FaultKind::kInterrupt && record.fault.duration_ns <= settings_.timeout_ns / 16;
           });
  }

  // It depends on the size of the job, so that a long timeout does not relax it.
  [[nodiscard]] Nanoseconds get_kill_report_bound() const {
    return (settings_.host_count > kMaxSmallEndpointCount ? 500 : 100) * kMillisecond;
  }

  // Returns -1 unless the only fault kills a rank, or stops it for at least `min_duration_ns`.
  [[nodiscard]] int find_only_faulty_rank(Nanoseconds min_duration_ns) const {
    if (history_.faults.size() != 1 || has_program_error()) return -1;
    const FaultRecord& record = history_.faults.front();
    return record.fault.kind == FaultKind::kProcess && record.fault.duration_ns >= min_duration_ns ? record.rank : -1;
  }

  const Job& job_;
  const protocol::EpochSettings& settings_;
  const EpochScript& script_;
  const History& history_;
  std::set<int> affected_hosts_;
  bool has_loss_ = script_.loss_percent != 0;
};

}  // namespace

void check_outcomes(const Job& job, const EpochScript& script, const History& history) {
  OutcomeChecker(job, script, history).check_all();
}

bool is_live(const Job& job, const EpochScript& script, const History& history, int rank) {
  return OutcomeChecker(job, script, history).is_live(rank);
}

ValueChecker::ValueChecker(const Job& job) : job_(job) {
  for (int call = 0; call < static_cast<int>(job.calls.size()); ++call) {
    expected_.push_back(compute_expected_outputs(job, call));
  }
}

void ValueChecker::check_values(const EpochScript& script, const History& history) {
  for (int rank = 0; rank < job_.get_rank_count(); ++rank) {
    for (int call = script.first_call; call < static_cast<int>(job_.calls.size()); ++call) {
      const CallRecord& record = history.ranks[rank].calls[call];
      if (record.provisional_value) check_outputs(call, rank, *record.provisional_value);
      // The expected outputs are those of the other ranks' call. check_mismatch decides whether this one may succeed.
      if (script.defect && script.defect->call == call && script.defect->rank == rank) continue;
      if (record.status && record.status->ok() && job_.calls[call].batch_concurrency == 0)
        check_outputs(call, rank, record.outputs);
    }
  }
}

void ValueChecker::check_outputs(int call, int rank, const Outputs& outputs) {
  const CallSpec& spec = job_.calls[call];
  if (has_prefix(spec)) check_vector(call, rank, outputs.prefix, expected_[call].prefixes[rank]);
  if (is_exchange(spec.collective)) check_vector(call, rank, outputs.total, expected_[call].exchanged[rank]);
  if (has_total(spec, rank)) check_vector(call, -1, outputs.total, expected_[call].total);
}

void ValueChecker::check_vector(int call, int owner, const Vector& actual, const Vector& expected) {
  const auto is_same_map = [](const Element& first, const Element& second) {
    return first.scale == second.scale && first.offset == second.offset;
  };
  require(std::ranges::equal(actual, expected, is_same_map), "exact: output {} of call {} is wrong", owner, call);
  const Vector& first_value = first_values_.try_emplace({call, owner}, actual).first->second;
  require(actual == first_value, "reproducible: output {} of call {} has different bits", owner, call);
  if (job_.calls[call].batch_concurrency == 0) return;
  const std::uint64_t tree = batch_trees_.try_emplace(owner, actual.front().tree).first->second;
  require(std::ranges::all_of(actual, [&](const Element& element) { return element.tree == tree; }),
          "reproducible: the parenthesisation of output {} of batch {} differs from that of another batch", owner,
          call);
}

}  // namespace rankscan::simulation
