#include "loop/loop_entry.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <memory>
#include <stdexcept>
#include <utility>

#include "base/loop_state.hpp"
#include "base/padding_hint.hpp"
#include "loop/broadcast_fields.hpp"
#include "loop/recovery_policy.hpp"
#include "storage/output_store.hpp"

namespace rankscan::loop {
namespace {

// Keeps each call of a transfer far below the timeout.
constexpr std::size_t kMaxTransferBytes = std::size_t{256} << 10U;

thread_local std::function<void()> recovery_callback;

struct RankPosition {
  std::uint64_t loop_index = 0;  // The end of the rank's log.
  std::uint64_t failure_count = 0;
  std::uint64_t settings_hash = 0;
  std::uint32_t has_key = 0;
  std::uint32_t is_finishing = 0;
  std::uint64_t first_logged_index = 0;
  std::int64_t rank = 0;

  friend bool operator<(const RankPosition& first, const RankPosition& second) noexcept {
    return std::tie(first.loop_index, first.failure_count, first.settings_hash, first.has_key, first.is_finishing) <
           std::tie(second.loop_index, second.failure_count, second.settings_hash, second.has_key, second.is_finishing);
  }
};

struct PositionRange {
  RankPosition earliest{.loop_index = UINT64_MAX};
  RankPosition latest{};
};

PositionRange merge_ranges(const PositionRange& lower, const PositionRange& upper) noexcept {
  return {std::min(lower.earliest, upper.earliest), std::max(lower.latest, upper.latest)};
}

// No call of a program has this operator's name, so a restarted rank that repeats such a call causes kMismatch.
PositionRange gather_positions(Communicator& communicator, const RankPosition& position, bool has_recovered) {
  const auto operation = make_operator("rankscan-step-loop-entry", PositionRange{}, &merge_ranges, {.is_exact = true});
  PositionRange range{position, position};
  const Status status = communicator.all_reduce({&range, 1}, {&range, 1}, operation);
  if (status.code() == StatusCode::kMismatch && has_recovered) {
    throw Error(append_to_message(status,
                                  "; a restarted rank cannot rejoin a step loop if the program makes collective calls "
                                  "before that loop, so make them in on_start or on_finish"));
  }
  status.throw_if_failed();
  return range;
}

// If this rank cannot tell its loop from one of those from `first_index` on, neither may a restarted rank.
LoopKey estimate_running_key(const ResultLog& log, std::uint64_t first_index, LoopCall& call, int rank_count) {
  for (std::uint64_t index = first_index; index < log.get_end_index(); ++index) {
    if (const LoopKey& key = log.get_record(index).key; call.matches_key(key, MatchLevel::kInput)) {
      return {key.configuration, key.step_count, false, key.initial, key.signatures};
    }
  }
  return call.estimate_key(rank_count);
}

// A log receives all records or none, since a loop can be selected only among all candidates.
void transfer_records(Communicator& communicator, ResultLog& log, const PositionRange& range, LoopCall& call,
                      const LoopKey& key) {
  if (range.earliest.loop_index < range.latest.first_logged_index) {
    throw Error(StatusCode::kResourceExhausted,
                fmt::format("rank {} was restarted and cannot reach step loop {}: the results of the first {} loops "
                            "were dropped, because a rank keeps about {} MiB of results",
                            range.earliest.rank, range.latest.loop_index + 1, range.latest.first_logged_index,
                            ResultLog::kDefaultMaxBytes >> 20U));
  }
  const int sender = static_cast<int>(range.latest.rank);
  const bool is_sender = communicator.rank() == sender;
  LoopKey running_key;
  if (is_sender) {
    running_key = key.is_agreed ? key : estimate_running_key(log, range.earliest.loop_index, call, communicator.size());
  }
  running_key = broadcast_fields(communicator, running_key, sender);
  std::vector<LoopRecord> missing_records;
  for (std::uint64_t index = range.earliest.loop_index; index < range.latest.loop_index;) {
    std::vector<LoopRecord> records;
    if (is_sender) records = log.copy_records(index, kMaxTransferBytes);
    for (LoopRecord& record : broadcast_fields(communicator, records, sender)) {
      if (index++ >= log.get_end_index()) missing_records.push_back(std::move(record));
    }
  }
  if (!missing_records.empty()) log.add_received_records(std::move(missing_records), std::move(running_key));
}

// Under the launcher, the first connect() of a restarted rank pairs with any connect() of the others. So the job's
// communicators of a process, of which one is open at a time, continue one log.
std::shared_ptr<ResultLog> open_result_log(const detail::LoopState& state) {
  if (state.is_subgroup || !storage::read_launch_id()) return std::make_shared<ResultLog>(state.first_recovery_count);
  static const auto job_log = std::make_shared<ResultLog>(state.first_recovery_count);
  return job_log;
}

}  // namespace

ScopedRecoveryCallback::ScopedRecoveryCallback(std::function<void()> callback) {
  recovery_callback = std::move(callback);
}

ScopedRecoveryCallback::~ScopedRecoveryCallback() { recovery_callback = nullptr; }

ResultLog& get_result_log(Communicator& communicator) {
  detail::LoopState& state = detail::get_loop_state(communicator);
  if (!state.result_log) state.result_log = open_result_log(state);
  return *static_cast<ResultLog*>(state.result_log.get());
}

const LoopRecord* enter_loop(Communicator& communicator, const LoopConfiguration& configuration, LoopCall& call,
                             LoopKey& key, std::uint64_t recovery_count) {
  if (recovery_callback && communicator.get_recovery_count() > recovery_count) recovery_callback();
  ResultLog& log = get_result_log(communicator);
  const KeyMatcher matches = key.is_agreed ? KeyMatcher() : std::bind_front(&LoopCall::matches_key, &call);
  while (true) {
    if (const LoopRecord* record = log.replay_loop(matches, recovery_count)) return record;
    const RankPosition position{log.get_end_index(),     log.get_failure_count(),    configuration.settings_hash,
                                key.is_agreed ? 1U : 0U, key.is_finishing ? 1U : 0U, log.get_first_index(),
                                communicator.rank()};
    const PositionRange range =
        gather_positions(communicator, position, communicator.get_recovery_count() > recovery_count);
    if (range.earliest.loop_index < range.latest.loop_index) {
      transfer_records(communicator, log, range, call, key);
      continue;
    }
    if (range.earliest.failure_count != range.latest.failure_count) {
      throw Error(StatusCode::kMismatch,
                  fmt::format("step loop {} cannot start: an earlier loop has returned on some ranks, and failed on "
                              "others that had lost contact with them",
                              position.loop_index + 1));
    }
    if (range.earliest.settings_hash != range.latest.settings_hash) {
      check_same_settings(communicator, configuration.settings);
    }
    if (range.latest.has_key == 0) {
      key = call.agree_on_key(communicator);
    } else if (range.earliest.has_key == 0) {
      key = broadcast_fields(communicator, key, static_cast<int>(range.latest.rank));
      if (position.has_key == 0 && key.is_finishing && call.contradicts_key(key)) {
        throw std::runtime_error(
            fmt::format("this restarted rank has omitted step loop {}, which has not returned on the other ranks; "
                        "record a loop as finished only after it has returned{}",
                        position.loop_index + 1, kPaddingHint));
      }
    }
    return nullptr;
  }
}

}  // namespace rankscan::loop
