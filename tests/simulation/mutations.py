"""Deliberate defects of the production code. check_mutations.py requires that a simulator or a test finds each."""

from typing import NamedTuple


class Mutation(NamedTuple):
    name: str
    file_name: str  # Relative to src/protocol.
    original: str  # Every occurrence is replaced.
    replacement: str


# For rankscan_simulator.
CALL_MUTATIONS = [
    Mutation("prepare-after-freeze", "engine/lane_executor.cpp", "(expected & LaneControl::kFrozen) != 0", "false"),
    Mutation("initial-value-is-appended", "engine/pending_call.cpp", "operands, operands + stride,",
             "operands + stride, operands,"),
    Mutation("fragment-fills-earlier-gap", "../base/fragments.cpp", "!lower.is_empty())", "lower.is_empty() && false)"),
    Mutation("fallible-operator-follows-the-commit", "../plan/plan_options.cpp",
             "return !shape.can_fail && (shape.is_builtin ||", "return (true ||"),
    Mutation("total-area-is-overwritten", "engine/value_transfer.cpp",
             "if (total_area_holder_ != nullptr) total_area_holder_->release_shared_memory();", ""),
    Mutation("sent-output-is-not-in-shared-memory", "engine/plan_cache.cpp",
             "kSend && is_in_message", "kSend && false"),
    Mutation("exchange-overwrites-a-held-result", "engine/rank_engine.cpp", "values_.release_entries();", ""),
    Mutation("entry-reused-early", "engine/execution_sequencer.hpp", "get_released_execution(plan, position)",
             "position.execution"),
    Mutation("deferred-call-commits-at-once", "engine/commit_rule.hpp", "plan.has_confirm ? position.execution",
             "true ? position.execution"),
    Mutation("batch-commits-the-previous-execution", "engine/commit_rule.hpp",
             ": get_released_execution(plan, position)",
             ": position.execution - 1"),
    Mutation("batches-are-prepared-out-of-order", "engine/lane_executor.cpp", "run.depth > 1 &&", "false &&"),
    Mutation("batch-area-reused-early", "engine/value_transfer.cpp", "execution <= run.get_predecessor()",
             "execution <= run.get_predecessor() + 1"),
    Mutation("view-is-overwritten", "engine/rank_engine.cpp", "&& calls_.get_first_unentered() != nullptr", "&& false"),
    Mutation("failed-call-writes-outputs", "engine/rank_engine.cpp", "if (!is_committed(pending)) return",
             "if (!is_committed(pending)) return pending.write_outputs(),"),
    Mutation("committed-wait-skips-barrier", "engine/rank_engine.cpp", "&& !pending.is_commit_requested)",
             "&& !pending.is_commit_requested && !has_reached_goal())"),
    Mutation("execution-beyond-commit-index-reuses-entry", "engine/rank_engine.cpp",
             "sequencer_.get_last_execution() >= failure_.get_commit_index()", "false"),
    Mutation("deadline-ignores-view-change-timeout", "engine/failure_tracker.cpp",
             "timeout_ns - settings.view_change_timeout_ns -", "timeout_ns -"),
    Mutation("commit-index-commits-unprepared-execution", "engine/execution_queue.cpp",
             "kExecutionMask) >= run.execution",
             "kExecutionMask) + 1 >= run.execution"),
    Mutation("publish-wakes-only-if-armed", "engine/host_control.cpp", "notify_unconditionally(", "notify("),
    Mutation("waiting-leader-is-not-reported", "engine/host_control.cpp", "lane.entered_executions[0].load() >", "0 >"),
    Mutation("stopped-ranks-are-ignored", "view_change/proposal.cpp", "reports_.stopped_ranks", "IndexSet()"),
    Mutation("no-retransmission", "engine/message_source.cpp", "if (sent_count == 0)", "if (true)"),
    Mutation("rounding-operator-is-exact", "engine/plan_cache.cpp",
             ".is_exact = signature.is_exact != 0", ".is_exact = true"),
    Mutation("round-bound-ignored", "../plan/planner.cpp", "is_pipelined ? 0 : candidate.excess_rounds", "0"),
    Mutation("commit-index-is-the-greatest", "view_change/report_summary.cpp",
             "other.least_prepared > summary.least_prepared", "other.least_prepared < summary.least_prepared"),
    Mutation("commit-index-ignores-committed-execution", "view_change/proposal.cpp",
             "std::max(least_prepared, greatest_committed)",
             "least_prepared"),
    Mutation("commit-index-is-not-recomputed", "engine/rank_engine.cpp", "failure_.is_catching_up()) completion",
             "false) completion"),
    Mutation("prepared-counts-as-confirmed", "engine/host_control.cpp", "std::max(confirmed, get_confirmed_execution(",
             "std::max(get_prepared_execution(lane), get_confirmed_execution("),
    Mutation("any-half-is-a-quorum", "view_change/view_change.cpp", "is_majority(",
             "[](auto votes, auto voters, bool) { return 2 * votes >= voters; }("),
    Mutation("peer-commit-is-ignored", "view_change/view_change.cpp",
             "std::max(state.confirmed_execution,", "std::max(ExecutionIndex{0},"),
    Mutation("accepted-proposal-ignored", "view_change/view_change.cpp", "? *state.proposal",
             "? compose_proposal(epoch_, summarize_report(epoch_.settings.host, freeze()))"),
    Mutation("proposal-needs-no-votes", "view_change/view_change.cpp",
             "state.is_accepting() && is_quorum(state.voters)",
             "state.is_accepting()"),
    Mutation("quorum-needs-no-coordinator", "view_change/view_change.cpp",
             "Ballot{} && report_count_ == epoch_.settings.host_count", "Ballot{} && is_quorum(state.voters)"),
]

# For membership_simulator.
MEMBERSHIP_MUTATIONS = [
    Mutation("any-half-chooses-a-membership", "membership/membership.cpp", "is_majority(",
             "[](auto votes, auto voters, bool) { return 2 * votes >= voters; }("),
    Mutation("restarted-agent-is-a-member", "membership/membership.cpp",
             "hosts[*host].incarnation == peer.incarnation", "true"),
    Mutation("learner-votes", "membership/formation_coordinator.cpp", "response.role != HostRole::kVoter", "false"),
    Mutation("accepted-membership-ignored", "membership/formation_coordinator.cpp", "accepted ? accepted->update",
             "false ? accepted->update"),
    Mutation("membership-needs-no-votes", "membership/formation_coordinator.cpp", "return vote.has_accepted;",
             "return true;"),
    Mutation("proposal-is-not-stored", "membership/durable_record.cpp", "options_.store_state(state_)",
             "options_.store_state([state = state_]() mutable { state.accepted.reset(); return state; }())"),
    Mutation("failed-store-is-ignored", "membership/durable_record.cpp", "options_.store_state(state_)",
             "(options_.store_state(state_), true)"),
    Mutation("failed-store-is-not-retried", "membership/durable_record.cpp", "now >= retry_time_", "false"),
    Mutation("returned-host-has-no-vote", "membership/formation_coordinator.cpp",
             "entry.response.role != HostRole::kSpare", "false"),
    Mutation("idle-voters-move-running-ranks", "membership/formation_coordinator.cpp", "!has_epoch_ended_", "false"),
    Mutation("new-job-ignores-the-old", "membership/earlier_jobs.cpp", "is_forced = false", "is_forced = true"),
    Mutation("minority-ends-a-job", "membership/earlier_jobs.cpp", "membership.is_quorum(is_included)", "true"),
    Mutation("later-launcher-inherits-the-outcome", "membership/formation_end.cpp", "has_taken_part ?", "true ?"),
    Mutation("declaration-is-ignored", "termination/outcome_selector.cpp", "if (summary.declared_outcome) return",
             "if (false) return"),
    Mutation("silent-host-counts-as-complete", "membership/host_response.cpp", "summary.have_all_responded = ",
             "summary.have_all_responded = true || "),
    Mutation("no-quarantine", "policy/placement_policy.cpp", "kQuarantineCrashCount = ",
             "kQuarantineCrashCount = 1'000'000 * "),
    Mutation("links-are-not-probed", "policy/placement_policy.cpp", "!has_timed_out", "true"),
    Mutation("every-drain-is-a-stop", "policy/placement_policy.cpp", "is_stop_certain = ",
             "is_stop_certain = true || "),
]

# For loop_simulator.
LOOP_MUTATIONS = [
    Mutation("misprediction-is-kept", "../loop/speculator.cpp",
             "!parameters_.are_equal(entry.parameters, parameters)", "false"),
    Mutation("predicted-fold-fails-the-loop", "../loop/step_folder.cpp", "if (!errors_.empty()) errors_.erase(step);",
             ""),
    Mutation("failed-prefix-is-applied", "../loop/lane_scan.cpp", "!get_header(prefix).has_vector()", "false"),
    Mutation("failed-apply-is-ignored", "../loop/step_applier.cpp", "record_failure(state_.partitions.describe",
             "++next_step_; return BacklogCause::kNone; record_failure(state_.partitions.describe"),
    Mutation("folds-have-no-budget", "../loop/step_folder.cpp", "state_.budget.try_reserve_fold()", "true"),
    Mutation("backlog-is-overwritten", "../loop/step_folder.cpp",
             "if (has_backlog || ", "if ((has_backlog && false) || "),
    Mutation("in-place-rank-overtakes", "../loop/step_applier.cpp", "return BacklogCause::kLowerRank;", ""),
    Mutation("follower-keeps-stale-parameters", "../loop/speculator.cpp",
             "lane_.set_parameter_carry(step, {carry,", "if (false) lane_.set_parameter_carry(step, {carry,"),
]

# For loop_simulator --chained.
CHAIN_MUTATIONS = [
    Mutation("chained-misprediction-is-kept", "../loop/speculator.cpp", "return entry.parameters != nullptr &&",
             "return entry.parameters != nullptr ||"),
    Mutation("chain-continues-after-a-gap", "../loop/chained_batch.cpp",
             " && get_header(get_block(reports, index)).is_validated", ""),
    Mutation("chain-ignores-the-previous-batch", "../loop/chained_batch.cpp", "follows_accepted_steps()", "true"),
    Mutation("chained-carries-are-released-early", "../loop/lane_leader.cpp",
             "if (!signals.needs_verdict) carry_.release", "carry_.release"),
]

# For loop_simulator --false-promises.
VERIFICATION_MUTATIONS = [
    Mutation("batch-sum-is-ignored", "../loop/lane_leader.cpp", "!signals.verification_sum.is_zero()", "false"),
    Mutation("verdict-sum-is-ignored", "../loop/step_verdict.cpp", "total.verification_sum.is_zero()", "true"),
    Mutation("sequential-sum-is-ignored", "../loop/sequential_step.cpp", "cause_.step, round.sums)",
             "cause_.step, {})"),
    Mutation("applied-lane-escapes-a-sequential-step", "../loop/step_verdict.cpp",
             "if (!state.verifier.accept_sequential_step(", "if (2 == state.verifier.accept_sequential_step("),
    Mutation("separate-apply-is-unchecked", "../loop/step_applier.cpp", "if (successor_hash_ &&", "if (false &&"),
    Mutation("slices-are-not-compared", "../loop/chained_batch.cpp", "verifier_.record_slice_boundary(",
             "if (false) verifier_.record_slice_boundary("),
    Mutation("leaders-keep-their-parameters", "../loop/speculator.cpp", "if (parameters_.is_uniform())", "if (false)"),
    Mutation("followers-keep-their-parameters", "../loop/step_folder.cpp", "state_.parameters.is_uniform() &&",
             "false &&"),
    Mutation("rank-0-trusts-the-owner", "../loop/speculator.cpp", "is_chained && checks_chained_parameters_", "false"),
]

# For loop_simulator --endings.
ENDING_MUTATIONS = [
    Mutation("live-rank-stays-in-recover", "engine/lane_executor.cpp", "(expected & LaneControl::kFrozen) != 0",
             "false"),
]

# For loop_simulator --positions.
POSITION_MUTATIONS = [
    Mutation("position-is-not-compared", "engine/execution_state.hpp", " + program_position.hash", ""),
    Mutation("mark-is-stable-at-once", "../base/position_tracker.cpp", "has_unstable_marks_ = true;",
             "stable_mark_ = mark;"),
]

# No seed of a simulator finds these. Each entry has a test program, the test that must fail, and the defect.
TEST_MUTATIONS = [
    ("loop_tests", "StepVerifier.AnyWrongStateOrCarryChangesTheSum",
     Mutation("carries-are-not-compared", "../loop/verification/step_verifier.cpp",
              "compare_with_neighbors(carry.term, step, kCarryDomain)", "Hash128()")),
    ("protocol_tests", "MailboxTest.ALateDuplicateKeepsTheMessagesOfALaterExecution",
     Mutation("late-duplicate-resets-an-inbox", "messaging/mailbox.cpp",
              "if (header.key.execution < inbox.execution) return {};",
              "if (header.key.execution < inbox.execution) reset_inbox(inbox, header.key.execution);")),
    ("protocol_tests", "ComposeProposal.CommitIndexStaysBelowTheInvalidExecutionOfASecondaryCause",
     Mutation("commit-index-ignores-invalid-execution", "view_change/proposal.cpp", "reports_.invalid_execution}",
              "Cause().invalid_execution}")),
    ("protocol_tests", "ViewChange.PauseDoesNotConsumeTheViewChangeTimeout",
     Mutation("pause-consumes-view-change-timeout", "view_change/view_change.cpp", "kMaxCreditedIntervalCount = ",
              "kMaxCreditedIntervalCount = 1'000'000 * ")),
    ("protocol_tests", "DecidedLane.SendsNoConfirmationOfTheCommitIndex",
     Mutation("decided-lane-confirms", "engine/lane_executor.cpp", "if (is_confirmed) break;", "")),
    ("protocol_tests", "JobEnd.AStoppedLearnerAndIdleVotersDoNotEndAJobWhoseRanksMayRun",
     Mutation("idle-voters-end-a-running-job", "termination/outcome_selector.cpp",
              "(survey.has_epoch_ended ||", "(true ||")),
    ("protocol_tests", "JobEnd.ALearnersFailureDoesNotSpreadInAJobWhoseRanksMayRun",
     Mutation("learner-fails-a-running-job", "membership/formation_coordinator.cpp",
              "is_member_recent || !has_epoch_ended_", "is_member_recent")),
    ("membership_tests", "CommittedOutput.ALossJustBeforeTheLastRankExitsFailsTheJob",
     Mutation("output-is-not-audited", "termination/outcome_selector.cpp", "!membership_.outputs.is_empty()", "false")),
    ("membership_tests", "CommittedOutput.ReplacedDisksFailTheJobOnlyWithAWholeCopySet",
     Mutation("missing-disk-counts", "termination/output_audit.cpp", "host.disk_id) == 0", "host.disk_id) >= 0")),
    ("membership_tests", "CommittedOutput.ADrainOfTheLastHostOfACopySetStopsTheJob",
     Mutation("drain-takes-the-last-copy", "policy/placement_policy.cpp", "keeps_all_output(membership_, survey)",
              "true")),
    ("membership_tests", "Admission.AllOtherHostsMayBeReplacedInTurnWhileOneIsDown",
     Mutation("learner-waits-for-an-epoch", "membership/formation_coordinator.cpp", "has_learner && has_epoch_ended_",
              "has_learner && false")),
    ("membership_tests", "HostCounts/EarlySuspicion.OneObserverEndsNoEpoch/8",
     Mutation("one-observer-suffices", "view_change/failure_detector.cpp", " && is_confirmed(peer)", "")),
    ("membership_tests", "HostCounts/EarlySuspicion.APauseOfAllHostsEndsNoEpoch/8",
     Mutation("own-lateness-is-ignored", "view_change/failure_detector.cpp", "kLatenessFactor = 3",
              "kLatenessFactor = 0")),
    ("membership_tests", "HostCounts/EarlySuspicion.PlainCallsAndAnExplicitTimeoutKeepTheirDeadline/3",
     Mutation("plain-calls-are-supervised", "membership/supervision.cpp",
              " || !epoch.has_loop_signal(LoopSignal::kSupervised)", " || epoch.is_frozen()")),
    ("membership_tests", "Takeover.AHostWithoutAVoteDoesNotJoinADeadJobThroughASpare",
     Mutation("spare-passes-on-a-dead-job", "membership/formation_start.cpp", "!has_vote &&", "false &&")),
]
