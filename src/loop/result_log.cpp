#include "loop/result_log.hpp"

#include <algorithm>
#include <memory>
#include <stdexcept>
#include <utility>

#include "base/loop_state.hpp"

namespace rankscan::loop {
namespace {

// A running loop holds at least this many copies of its carry, so they do not raise a rank's peak memory by much.
constexpr std::size_t kLargeRecordCount = 4;

std::size_t count_bytes(const LoopRecord& record) {
  return sizeof(record) + record.message.size() + record.failed_ranks.size() * sizeof(int) + record.carry.size();
}

}  // namespace

Status LoopRecord::get_status() const {
  return code == StatusCode::kOk ? Status() : Status(code, cause, message, sequence, failed_ranks);
}

void LoopRecord::set_status(const Status& status) {
  code = status.code();
  cause = status.cause();
  message = status.message();
  sequence = status.sequence();
  failed_ranks.assign(status.failed_ranks().begin(), status.failed_ranks().end());
}

std::vector<LoopRecord> ResultLog::copy_records(std::uint64_t index, std::size_t max_bytes) const {
  std::vector<LoopRecord> records{get_record(index)};
  std::size_t byte_count = count_bytes(records.front());
  while (++index < get_end_index() && (byte_count += count_bytes(get_record(index))) <= max_bytes) {
    records.push_back(get_record(index));
  }
  return records;
}

const LoopRecord& ResultLog::add_own_record(LoopRecord record) {
  next_index_ = get_end_index();
  running_key_.reset();
  append_record(std::move(record));
  return get_record(next_index_++);
}

void ResultLog::add_received_records(std::vector<LoopRecord> records, std::uint64_t running_key) {
  running_key_ = running_key;
  for (LoopRecord& record : records) append_record(std::move(record));
}

void ResultLog::append_record(LoopRecord record) {
  records_.push_back(std::move(record));
  failure_count_ += records_.back().code == StatusCode::kOk ? 0 : 1;
  total_bytes_ += count_bytes(records_.back());
  max_record_bytes_ = std::max(max_record_bytes_, count_bytes(records_.back()));
  while (total_bytes_ > max_bytes_ + kLargeRecordCount * max_record_bytes_ && first_index_ < next_index_) {
    total_bytes_ -= count_bytes(records_.front());
    records_.pop_front();
    ++first_index_;
  }
}

std::uint64_t ResultLog::select_loop(std::uint64_t key) const {
  std::vector<std::uint64_t> candidates;
  for (std::uint64_t index = next_index_; index < get_end_index(); ++index) {
    if (get_record(index).key == key) candidates.push_back(index);
  }
  if (running_key_ == key || candidates.empty()) candidates.push_back(get_end_index());
  // A program cannot omit a loop that has only thrown, so it repeats the failed attempts before their retry.
  const auto has_returned = [this](std::uint64_t index) { return get_record(index).code == StatusCode::kOk; };
  if (late_join_keys_.contains(key) || std::any_of(candidates.begin(), candidates.end() - 1, has_returned)) {
    throw std::runtime_error(
        "this restarted rank cannot tell which of the program's step loops it has called; give each loop its own "
        "output.identity");
  }
  return candidates.front();
}

const LoopRecord& ResultLog::replay_loop(std::uint64_t index) {
  next_index_ = index + 1;
  return get_record(index);
}

void ResultLog::record_delivery(const LoopRecord& record) {
  delivered_keys_.insert(record.key);
  if (record.code == StatusCode::kOk && !record.summary.is_stopped) completed_keys_.insert(record.key);
}

ResultLog& get_result_log(Communicator& communicator) {
  std::shared_ptr<void>& log = detail::get_loop_state(communicator).history->result_log;
  if (!log) log = std::make_shared<ResultLog>();
  return *static_cast<ResultLog*>(log.get());
}

}  // namespace rankscan::loop
