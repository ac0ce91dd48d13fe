#include "loop/result_log.hpp"

#include <algorithm>
#include <utility>

#include "base/assert.hpp"

namespace rankscan::loop {
namespace {

// A running loop holds at least this many copies of its carry, so they do not raise a rank's peak memory by much.
constexpr std::size_t kLargeRecordCount = 4;

std::size_t count_bytes(const LoopRecord& record) {
  return sizeof(record) + record.message.size() + record.failed_ranks.size() * sizeof(int) + record.carry.size();
}

}  // namespace

Status LoopRecord::get_status() const {
  return code == StatusCode::kOk ? Status() : Status(code, message, sequence, failed_ranks);
}

void LoopRecord::set_status(const Status& status) {
  code = status.code();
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
  // A loop that fails during a transfer leaves records that the program has not reached.
  next_index_ = get_end_index();
  append_record(std::move(record));
  return get_record(next_index_++);
}

void ResultLog::add_received_record(LoopRecord record, const LoopKey& running_key) {
  running_key_ = running_key;
  append_record(std::move(record));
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

const LoopRecord* ResultLog::replay_loop(const LoopKey& key, std::uint64_t recovery_count) {
  RANKSCAN_ASSERT(first_index_ <= next_index_ && next_index_ <= get_end_index());
  while (next_index_ < get_end_index() && get_record(next_index_).code != StatusCode::kOk) {
    const LoopRecord& failure = get_record(next_index_++);
    // A process that made another call in the place of that loop got the failure from that call.
    const bool is_delivered =
        first_recovery_count_ <= failure.recovery_count && failure.recovery_count < recovery_count;
    if (!is_delivered) return &failure;
  }
  next_index_ = find_loop(key);
  return next_index_ < get_end_index() ? &get_record(next_index_++) : nullptr;
}

// A restarted program may omit loops, such as those whose output it finds complete. Returns get_end_index() for the
// running loop, and also for an unknown one, which then fails the comparison of the ranks' settings.
std::uint64_t ResultLog::find_loop(const LoopKey& key) const {
  for (std::uint64_t index = next_index_; index < get_end_index(); ++index) {
    if (get_record(index).key == key) return index;
  }
  for (std::uint64_t index = next_index_; index < get_end_index() && key != running_key_; ++index) {
    if (get_record(index).key.configuration == key.configuration) return index;
  }
  return get_end_index();
}

}  // namespace rankscan::loop
