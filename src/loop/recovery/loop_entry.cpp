#include "loop/recovery/loop_entry.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "context/loop_state.hpp"
#include "loop/broadcast_fields.hpp"
#include "loop/recovery/loop_scope.hpp"
#include "loop/recovery/recovery_policy.hpp"
#include "storage/format/checksum.hpp"

namespace rankscan::loop {
namespace {

// Keeps each call of a transfer far below the timeout.
constexpr std::size_t kMaxTransferBytes = std::size_t{256} << 10U;
// Far more than a burst of faults causes. Timeouts on the same hosts have the lower bound of AttemptCounter.
constexpr std::uint64_t kMaxStalledAttemptCount = 50;

// Lets the ranks that have lost contact in the final barrier of the latest loop return from it. A failed call needs no
// handling, because the program's next call returns its failure.
Status confirm_loop_end(Communicator& communicator) {
  detail::PositionTracker& position = detail::get_loop_state(communicator).position;
  ResultLog& log = get_result_log(communicator);
  log.allow_repetitions();
  if (!position.is_at_unconfirmed_loop_end()) return {};
  const std::uint64_t loop_number = position.get_position().loop_count;
  const bool has_returned =
      loop_number > log.get_first_index() && log.get_outcome(loop_number - 1).code == StatusCode::kOk;
  const PositionSummary offer{.loop_ends = make_value_range(has_returned ? loop_number : 0, communicator.rank())};
  const LoopScope loop_scope(communicator);
  const detail::ExchangeScope exchange_scope(position);
  Status status;
  try {
    // This program has seen a failure. The further recovery fails the next call of the late ranks too.
    while (status.ok() && exchange_positions(communicator, offer).has_late_rank()) status = communicator.recover();
  } catch (const Error&) {  // NOLINT(bugprone-empty-catch)
  }
  position.record_end_of_recovery();
  return status;
}

}  // namespace

// A log receives all outcomes or none, since a loop can be selected only among all candidates.
void transfer_outcomes(Communicator& communicator, const OfferRange<LoopEntryOffer>& range) {
  ResultLog& log = get_result_log(communicator);
  if (range.least.loop_index < range.greatest.first_logged_index) {
    throw Error(StatusCode::kResourceExhausted,
                fmt::format("rank {} was restarted and cannot reach step loop {}: the results of the first {} loops "
                            "were dropped, because a rank keeps about {} MiB of results",
                            range.least_rank, range.greatest.loop_index + 1, range.greatest.first_logged_index,
                            ResultLog::kDefaultMaxBytes >> 20U));
  }
  const int sender = static_cast<int>(range.greatest_rank);
  const std::size_t expected_bytes = std::min<std::size_t>(range.greatest.logged_bytes, kMaxTransferBytes);
  std::vector<LoopOutcome> missing_outcomes;
  for (std::uint64_t index = range.least.loop_index; index < range.greatest.loop_index;) {
    std::vector<LoopOutcome> outcomes;
    if (communicator.rank() == sender) outcomes = log.copy_outcomes(index, kMaxTransferBytes);
    for (LoopOutcome& outcome : broadcast_fields(communicator, outcomes, sender, expected_bytes)) {
      if (index++ >= log.get_end_index()) missing_outcomes.push_back(std::move(outcome));
    }
  }
  if (!missing_outcomes.empty()) log.add_received_outcomes(std::move(missing_outcomes), range.greatest.result_hash);
}

LoopEntryOffer describe_log(const ResultLog& log) {
  return {.loop_index = log.get_end_index(),
          .failure_count = log.get_failure_count(),
          .first_logged_index = log.get_first_index(),
          .logged_bytes = log.get_total_bytes()};
}

LoopEntry::LoopEntry(Communicator& communicator, LoopConfiguration configuration,
                     std::span<const std::byte> initial_carry)
    : communicator_(communicator),
      log_(get_result_log(communicator)),
      configuration_(std::move(configuration)),
      initial_carry_(initial_carry),
      initial_hash_(storage::compute_checksum(initial_carry)),
      recovery_count_(communicator.get_recovery_count()) {
  detail::LoopState& state = detail::get_loop_state(communicator);
  log_.get_progress() = {};
  state.loop_key = state.allocate_call_key(fmt::format("loop {:016x}", configuration_.result_hash));
  if (log_.has_delivered(configuration_.result_hash)) repetition_path_ = state.position.hash_path();
  // A new process that omits the first of two equal loops makes the same call as one that does not.
  if (state.history->may_restart() && !state.is_subgroup && !state.position.get_state_size() &&
      !configuration_.has_identity && log_.has_completed(configuration_.result_hash)) {
    throw std::invalid_argument(
        "this step loop has the settings of an earlier one, so a restarted rank could not tell them apart; give each "
        "loop its own output.identity, or use marks");
  }
}

bool LoopEntry::enter_loop(std::uint64_t attempt_flags) {
  attempt_flags_ = attempt_flags;
  detail::LoopState& state = detail::get_loop_state(communicator_);
  const detail::ExchangeScope scope(state.position);
  while (true) {
    const std::uint64_t index = index_ ? *index_ : log_.select_loop(configuration_.result_hash);
    if (index < log_.get_end_index()) {
      check_identity();
      index_ = index;
      return false;
    }
    const PositionSummary summary = offer_position();
    if (index_ && summary.has_late_rank()) return false;
    log_.record_visible_end(summary.has_visible_loop_end != 0);
    if (const auto range = summary.find_block_transfer()) transfer_outcomes(communicator_, *range);
    if (summary.has_rank_at_end()) continue;
    must_rewind_ = !summary.marks.is_empty();
    if (must_rewind_) throw Error(make_rewind_error(summary));
    const OfferRange<LoopEntryOffer>& range = summary.loops;
    if (range.least.loop_index < range.greatest.loop_index) {
      transfer_outcomes(communicator_, range);
      continue;
    }
    if (range.least.failure_count != range.greatest.failure_count) {
      throw Error(StatusCode::kMismatch,
                  fmt::format("step loop {} cannot start: an earlier loop has returned on some ranks, and failed on "
                              "others that had lost contact with them",
                              index + 1));
    }
    if (range.least.settings_hash != range.greatest.settings_hash) {
      check_same_settings(communicator_, configuration_.settings);
    }
    if (const auto& paths = summary.repetition_paths; paths.has_different_offers()) {
      throw Error(
          StatusCode::kMismatch,
          fmt::format("mismatched positions: ranks {} and {} have recovered at different positions before a step "
                      "loop that equals an earlier one; give each loop its own output.identity, or use marks",
                      paths.least_rank, paths.greatest_rank));
    }
    if (const auto& carries = summary.initial_carries;
        range.greatest.has_initial_carry == 0 && carries.has_different_offers()) {
      throw Error(
          StatusCode::kMismatch,
          fmt::format("the initial carry differs between ranks {} and {}; a step loop on a data set needs the same "
                      "one on all ranks, because rank 0 can move to another host",
                      carries.least_rank, carries.greatest_rank));
    }
    check_identity();
    check_progress(summary.stalled_attempt_count);
    share_initial_carry(summary);
    attempt_flags_ = summary.attempt_flags;
    log_.record_entry();
    log_.set_finished_block_count(summary.finished_block_count);
    is_delivered_ = summary.has_undelivered_loop == 0;
    // A restarted rank may have omitted the connections of finished loops.
    const auto connection_index = static_cast<std::uint32_t>(summary.connections.greatest.value);
    state.history->connection_count = connection_index + 1;
    state.position.enter_loop(index, connection_index);
    index_ = index;
    return true;
  }
}

// A program that has recorded a loop as finished may omit it, and call a later loop with equal settings instead.
void LoopEntry::check_identity() const {
  if (configuration_.has_identity || !log_.may_be_ahead()) return;
  throw std::runtime_error(
      "this rank was restarted after the last step of a step loop without an identity, and could have called a later "
      "one; give each loop its own output.identity, or use marks");
}

void LoopEntry::check_progress(std::uint64_t stalled_attempt_count) {
  log_.get_progress().set_stalled_attempt_count(stalled_attempt_count);
  if (stalled_attempt_count < kMaxStalledAttemptCount) return;
  throw std::runtime_error(fmt::format(
      "{} consecutive attempts have made no net progress, because faults occur faster than the job replaces "
      "the lost work and copies; resume it on stable hosts, or with a shared directory",
      stalled_attempt_count));
}

PositionSummary LoopEntry::offer_position() try {
  const int rank = communicator_.rank();
  LoopEntryOffer offer = describe_log(log_);
  offer.settings_hash = configuration_.settings_hash;
  offer.has_initial_carry = has_initial_carry_ ? 1U : 0U;
  offer.has_run_all_steps = has_run_all_steps_ ? 1U : 0U;
  offer.result_hash = configuration_.result_hash;
  return exchange_positions(
      communicator_, {.loops = make_range(offer, rank),
                      .entered_loops = make_value_range(index_ ? std::optional(*index_ + 1) : std::nullopt, rank),
                      .repetition_paths = make_value_range(repetition_path_, rank),
                      .initial_carries = make_value_range(configuration_.initial_checksum, rank),
                      .held_carries = make_value_range(initial_hash_, rank),
                      .has_undelivered_loop = is_delivered_ ? 0U : 1U,
                      .stalled_attempt_count = log_.get_progress().begin_attempt(communicator_.get_recovery_count()),
                      .attempt_flags = attempt_flags_});
} catch (const Error& error) {
  if (error.status().code() != StatusCode::kMismatch || communicator_.get_recovery_count() == recovery_count_) throw;
  throw Error(append_to_message(error.status(),
                                "; a restarted rank cannot rejoin a step loop if the program makes collective calls "
                                "before that loop, so make them in on_start or on_finish, or use marks"));
}

// If no rank has it yet, all offers are equal, so the sender is rank 0.
void LoopEntry::share_initial_carry(const PositionSummary& summary) {
  const OfferRange<LoopEntryOffer>& range = summary.loops;
  if (range.least.has_initial_carry != 0) return;
  if (summary.held_carries.has_different_offers()) {
    std::vector<std::byte> carry(initial_carry_.begin(), initial_carry_.end());
    communicator_.broadcast(carry, static_cast<int>(range.greatest_rank)).throw_if_failed();
    initial_carry_ = received_carry_ = std::move(carry);
    initial_hash_ = storage::compute_checksum(initial_carry_);
  }
  if (!std::exchange(has_initial_carry_, true) && range.greatest.has_run_all_steps != 0) {
    has_run_all_steps_ = true;
    log_.record_late_join(configuration_.result_hash);
  }
}

const LoopOutcome& LoopEntry::leave_loop(LoopOutcome outcome) {
  // Some ranks may not have called a loop that has failed at its entry, so it does not count.
  if (!index_ || must_rewind_) throw Error(outcome.get_status());
  outcome.key = configuration_.result_hash;
  const LoopOutcome& logged =
      *index_ < log_.get_end_index() ? log_.replay_loop(*index_) : log_.add_own_outcome(std::move(outcome));
  log_.record_delivery(logged);
  detail::LoopState& state = detail::get_loop_state(communicator_);
  state.position.leave_loop(*index_);
  state.finish_recovery = &confirm_loop_end;
  logged.get_status().throw_if_failed();
  return logged;
}

}  // namespace rankscan::loop
