#include "loop/result_log.hpp"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "base/assert.hpp"

namespace rankscan::loop {
namespace {

// A running loop holds at least this many copies of its carry, so they do not raise a rank's peak memory by much.
constexpr std::size_t kLargeRecordCount = 4;

std::size_t count_bytes(const LoopRecord& record) {
  return sizeof(record) + record.message.size() + record.failed_ranks.size() * sizeof(int) + record.carry.size() +
         record.key.initial.size() + record.key.signatures.size() * sizeof(RankSignature);
}

bool have_same_result(const LoopRecord& first, const LoopRecord& second) {
  const auto get_result = [](const LoopRecord& record) {
    return std::tie(record.code, record.summary.step_count, record.summary.is_stopped, record.summary.digest,
                    record.carry);
  };
  return get_result(first) == get_result(second);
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
  is_catching_up_ = false;
  running_key_ = {};
  append_record(std::move(record));
  return get_record(next_index_++);
}

void ResultLog::add_received_records(std::vector<LoopRecord> records, LoopKey running_key) {
  is_catching_up_ = true;
  running_key_ = std::move(running_key);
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

const LoopRecord* ResultLog::replay_loop(const KeyMatcher& matches, std::uint64_t recovery_count) {
  RANKSCAN_ASSERT(first_index_ <= next_index_ && next_index_ <= get_end_index());
  while (next_index_ < get_end_index() && get_record(next_index_).code != StatusCode::kOk) {
    const LoopRecord& failure = get_record(next_index_++);
    // A process that made another call in the place of that loop got the failure from that call.
    const bool is_delivered =
        first_recovery_count_ <= failure.recovery_count && failure.recovery_count < recovery_count;
    if (!is_delivered) return &failure;
  }
  if (is_catching_up_ && matches) {
    const std::optional<std::uint64_t> index = find_loop(matches);
    if (!index) {
      throw std::runtime_error(
          "this restarted rank cannot tell which of the program's step loops it has called; give each loop its own "
          "output.identity");
    }
    next_index_ = *index;
  }
  return next_index_ < get_end_index() ? &get_record(next_index_++) : nullptr;
}

// get_end_index() stands for the running loop.
const LoopKey& ResultLog::get_key(std::uint64_t index) const {
  return index < get_end_index() ? get_record(index).key : running_key_;
}

std::vector<std::uint64_t> ResultLog::list_matches(std::uint64_t first_index, const KeyMatcher& matches,
                                                   MatchLevel level) const {
  std::vector<std::uint64_t> indexes;
  for (std::uint64_t index = first_index; index <= get_end_index(); ++index) {
    if (matches(get_key(index), level)) indexes.push_back(index);
  }
  return indexes;
}

// Any loop from next_index_ on is a candidate, because a restarted program may omit the finished ones.
std::optional<std::uint64_t> ResultLog::find_loop(const KeyMatcher& matches) const {
  const std::vector<std::uint64_t> candidates = list_matches(next_index_, matches, MatchLevel::kConfiguration);
  // An unknown loop then fails the comparison of the ranks' settings.
  if (candidates.empty()) return get_end_index();
  // This rank has no signature in a loop that it had not reached, so nothing excludes that loop.
  const bool may_be_new = candidates.back() == get_end_index() && !running_key_.is_agreed;
  if (candidates.size() == 1 &&
      (may_be_new || list_matches(first_index_, matches, MatchLevel::kConfiguration).size() == 1)) {
    return candidates.front();
  }
  std::vector<std::uint64_t> indexes = list_matches(next_index_, matches, MatchLevel::kInitial);
  if (indexes.empty() && !may_be_new) indexes = list_matches(next_index_, matches, MatchLevel::kInput);
  const auto is_equivalent = [&](std::uint64_t index) {
    // A loop without steps returns its initial carry.
    if (get_key(index).step_count == 0) return get_key(index).initial == get_key(indexes.front()).initial;
    return index == indexes.front() ||
           (index < get_end_index() && have_same_result(get_record(index), get_record(indexes.front())));
  };
  if (indexes.empty() || !std::ranges::all_of(indexes, is_equivalent)) return std::nullopt;
  return indexes.front();
}

}  // namespace rankscan::loop
