#include "loop/result_log.hpp"

#include <algorithm>
#include <stdexcept>
#include <utility>

#include "base/assert.hpp"
#include "base/padding_hint.hpp"
#include "storage/format/checksum.hpp"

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

std::uint64_t ResultLog::allocate_directory_key(const std::filesystem::path& directory) {
  const std::uint64_t path_hash = storage::compute_checksum(std::as_bytes(std::span(directory.native())));
  return path_hash + directory_use_counts_[path_hash]++;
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
  // A process that made another call instead of a failed loop got the failure from that call.
  const auto is_delivered = [&](std::uint64_t index) {
    return has_failed(index) && first_recovery_count_ <= get_record(index).recovery_count &&
           get_record(index).recovery_count < recovery_count;
  };
  while (is_delivered(next_index_)) ++next_index_;
  if (is_catching_up_ && matches) {
    // Any later loop is a candidate, because a restarted program may omit the finished ones.
    std::vector<std::uint64_t> candidates = list_candidates(next_index_, matches);
    std::erase_if(candidates, is_delivered);
    const std::optional<std::uint64_t> index = select_loop(std::move(candidates), matches);
    if (!index) {
      throw std::runtime_error(
          std::string(
              "this restarted rank cannot tell which of the program's step loops it has called; give each loop its own "
              "output.identity") +
          kPaddingHint);
    }
    next_index_ = *index;
  }
  return next_index_ < get_end_index() ? &get_record(next_index_++) : nullptr;
}

// In these methods, get_end_index() stands for the running loop.
const LoopKey& ResultLog::get_key(std::uint64_t index) const {
  return index < get_end_index() ? get_record(index).key : running_key_;
}

bool ResultLog::has_failed(std::uint64_t index) const {
  return index < get_end_index() && get_record(index).code != StatusCode::kOk;
}

// Such a loop has no signatures, and its ranks may have had different configurations.
bool ResultLog::has_failed_at_entry(std::uint64_t index) const {
  return has_failed(index) && !get_key(index).is_agreed;
}

std::vector<std::uint64_t> ResultLog::list_candidates(std::uint64_t first_index, const KeyMatcher& matches) const {
  std::vector<std::uint64_t> indexes;
  for (std::uint64_t index = first_index; index <= get_end_index(); ++index) {
    if (matches(get_key(index), MatchLevel::kConfiguration)) indexes.push_back(index);
  }
  return indexes;
}

std::optional<std::uint64_t> ResultLog::select_loop(std::vector<std::uint64_t> candidates,
                                                    const KeyMatcher& matches) const {
  // An unknown loop fails the comparison of the ranks' settings, or has failed it.
  if (candidates.empty()) return has_failed_at_entry(next_index_) ? next_index_ : get_end_index();
  // This rank has no signature in a loop that it had not reached, so only a path can exclude that loop.
  const bool may_be_new = candidates.back() == get_end_index() && !running_key_.is_agreed;
  if (candidates.size() == 1 && (may_be_new || list_candidates(first_index_, matches).size() == 1)) {
    return candidates.front();
  }
  const auto is_match = [&](std::uint64_t index) { return matches(get_key(index), MatchLevel::kInput); };
  std::erase_if(candidates,
                [&](std::uint64_t index) { return !get_key(index).signatures.empty() && !is_match(index); });
  if (candidates.empty()) return std::nullopt;
  // A program cannot omit a loop that has only thrown, so the failed attempts precede their retry.
  const auto retry = std::ranges::find_if_not(candidates, std::bind_front(&ResultLog::has_failed, this));
  if (retry == candidates.end()) return candidates.front();
  // Without signatures, only its position links a failure to a later loop.
  if (has_failed_at_entry(candidates.front()) &&
      *retry - candidates.front() != static_cast<std::uint64_t>(retry - candidates.begin())) {
    return std::nullopt;
  }
  const auto is_equivalent = [&](std::uint64_t index) {
    // A loop without steps returns its initial carry.
    if (get_key(index).step_count == 0) return get_key(index).initial == get_key(*retry).initial;
    return index == *retry || (index < get_end_index() && have_same_result(get_record(index), get_record(*retry)));
  };
  // A signature that this process cannot reproduce must not select the running loop by exclusion.
  const bool is_selected = retry != candidates.begin() || is_match(*retry);
  return is_selected && std::all_of(retry, candidates.end(), is_equivalent) ? std::optional(candidates.front())
                                                                            : std::nullopt;
}

}  // namespace rankscan::loop
