#include "loop/recovery/result_log.hpp"

#include <algorithm>
#include <memory>
#include <stdexcept>
#include <utility>

#include "context/loop_state.hpp"

namespace rankscan::loop {
namespace {

// A running loop holds at least this many copies of its carry, so they do not raise a rank's peak memory by much.
constexpr std::size_t kLargeRecordCount = 4;

std::size_t count_bytes(const LoopOutcome& outcome) {
  return sizeof(outcome) + outcome.message.size() + outcome.failed_ranks.size() * sizeof(int) + outcome.carry.size();
}

}  // namespace

Status LoopOutcome::get_status() const {
  return code == StatusCode::kOk ? Status() : Status(code, cause, message, sequence, failed_ranks);
}

void LoopOutcome::set_status(const Status& status) {
  code = status.code();
  cause = status.cause();
  message = status.message();
  sequence = status.sequence();
  failed_ranks.assign(status.failed_ranks().begin(), status.failed_ranks().end());
}

std::vector<LoopOutcome> ResultLog::copy_outcomes(std::uint64_t index, std::size_t max_bytes) const {
  std::vector<LoopOutcome> outcomes{get_outcome(index)};
  std::size_t byte_count = count_bytes(outcomes.front());
  while (++index < get_end_index() && (byte_count += count_bytes(get_outcome(index))) <= max_bytes) {
    outcomes.push_back(get_outcome(index));
  }
  return outcomes;
}

const LoopOutcome& ResultLog::add_own_outcome(LoopOutcome outcome) {
  next_index_ = get_end_index();
  running_key_.reset();
  append_outcome(std::move(outcome));
  return get_outcome(next_index_++);
}

void ResultLog::add_received_outcomes(std::vector<LoopOutcome> outcomes, std::uint64_t running_key) {
  running_key_ = running_key;
  for (LoopOutcome& outcome : outcomes) append_outcome(std::move(outcome));
}

void ResultLog::append_outcome(LoopOutcome outcome) {
  outcomes_.push_back(std::move(outcome));
  failure_count_ += outcomes_.back().code == StatusCode::kOk ? 0 : 1;
  total_bytes_ += count_bytes(outcomes_.back());
  max_outcome_bytes_ = std::max(max_outcome_bytes_, count_bytes(outcomes_.back()));
  while (total_bytes_ > max_bytes_ + kLargeRecordCount * max_outcome_bytes_ && first_index_ < next_index_) {
    total_bytes_ -= count_bytes(outcomes_.front());
    outcomes_.pop_front();
    ++first_index_;
  }
}

std::uint64_t ResultLog::select_loop(std::uint64_t key) const {
  std::vector<std::uint64_t> candidates;
  for (std::uint64_t index = next_index_; index < get_end_index(); ++index) {
    if (get_outcome(index).key == key) candidates.push_back(index);
  }
  if (running_key_ == key || candidates.empty()) candidates.push_back(get_end_index());
  // A program cannot omit a loop that has only thrown, so it repeats the failed attempts before their retry.
  const auto has_returned = [this](std::uint64_t index) { return get_outcome(index).code == StatusCode::kOk; };
  if (late_join_keys_.contains(key) || std::any_of(candidates.begin(), candidates.end() - 1, has_returned)) {
    throw std::runtime_error(
        "this restarted rank cannot tell which of the program's step loops it has called; give each loop its own "
        "output.identity");
  }
  return candidates.front();
}

const LoopOutcome& ResultLog::replay_loop(std::uint64_t index) {
  next_index_ = index + 1;
  return get_outcome(index);
}

void ResultLog::record_delivery(const LoopOutcome& outcome) {
  delivered_keys_.insert(outcome.key);
  if (outcome.code == StatusCode::kOk && !outcome.summary.is_stopped) completed_keys_.insert(outcome.key);
}

ResultLog& get_result_log(Communicator& communicator) {
  std::shared_ptr<void>& log = detail::get_loop_state(communicator).history->result_log;
  if (!log) log = std::make_shared<ResultLog>();
  return *static_cast<ResultLog*>(log.get());
}

}  // namespace rankscan::loop
