#include "base/loop_order.hpp"

#include <algorithm>
#include <iterator>
#include <span>

namespace rankscan::detail {
namespace {

// Of each other subgroup. A program that repeats a loop begins at its first one, or has not saved its latest progress.
constexpr std::size_t kMaxRetainedRecordCount = 16;

}  // namespace

// A retry of the next loop can repeat calls that precede it, while another subgroup has completed that loop already. So
// only the first epoch with a successful call counts, which for a repeated loop is that of the earlier process.
void LoopPositions::update_next_position(const JobCallProgress& calls) {
  const std::uint64_t recovery_count = calls.succeeded.recovery_count;
  if (!calls.has_success_after(previous_call_) || success_recovery_count_.value_or(recovery_count) != recovery_count)
    return;
  success_recovery_count_ = recovery_count;
  next_position_ = repeated_call_ == kMaxJobCallId ? calls.succeeded : repeated_call_.get_next();
  first_position_ = std::min(first_position_, calls.succeeded);
}

bool LoopPositions::record_loop(std::uint64_t hash, const JobCallProgress& calls, const JobCallId& repeated_call) {
  update_next_position(calls);
  const auto [entry, is_new] = entries_.try_emplace(hash, Entry{entries_.size(), next_position_});
  if (is_new) {
    previous_call_ = calls.started;
    repeated_call_ = repeated_call;
    success_recovery_count_.reset();
  }
  if (!resume_position_ || entry->second.index != latest_.index + 1) resume_position_ = entry->second.position;
  latest_ = entry->second;
  return is_new;
}

void LoopPositions::end_epoch(const JobCallProgress& calls) {
  update_next_position(calls);
  resume_position_.reset();
}

JobCallId LoopPositions::get_resume_position(const JobCallId& retry_position) const {
  return resume_position_.value_or(std::min(latest_.position, retry_position));
}

void LoopOrder::record_loop(const CompletedSubgroupLoop& loop, std::optional<std::uint64_t> unnamed_id,
                            const JobCallProgress& calls) {
  const SubgroupLoopRecord record{calls.started, loop.member_hash, loop.hashes};
  const bool is_accepted = is_repetition_accepted(calls);
  Repetition repetition{calls.started};
  JobCallId repeated_call = kMaxJobCallId;
  for (std::size_t kind = 0; kind < kLoopHashCount; ++kind) {
    if (repetition_ && is_accepted && repetition_->repeated_calls[kind] != kMaxJobCallId)
      min_calls_[kind] = repetition_->repeated_calls[kind].get_next();
    const JobCallId call = inherited_records_ ? find_repeated_loop(*inherited_records_, record, loop.naming, kind,
                                                                   min_calls_[kind], has_split_)
                                              : kMaxJobCallId;
    repeated_call = std::min(repeated_call, call);
    // A member that has outlived the earlier loop repeats it on purpose.
    repetition.repeated_calls[kind] = call.recovery_count < loop.first_recovery_count ? call : kMaxJobCallId;
  }
  repetition_ = repetition;
  bool is_new = false;
  for (std::size_t kind = 0; kind < kLoopHashCount; ++kind)
    is_new |= positions_[kind].record_loop(unnamed_id.value_or(loop.hashes[kind]), calls, repeated_call);
  if (is_new) own_records_.push_back(record);
}

// A call of a later epoch may precede the loop in the program, which may then reuse the loop's result.
bool LoopOrder::is_repetition_accepted(const JobCallProgress& calls) const {
  return repetition_ && repetition_->previous_call.recovery_count == calls.succeeded.recovery_count &&
         calls.has_success_after(repetition_->previous_call);
}

void LoopOrder::end_epoch(const JobCallProgress& calls) {
  for (LoopPositions& positions : positions_) positions.end_epoch(calls);
  if (is_repetition_accepted(calls)) repetition_.reset();
  min_calls_ = {};
}

JobCallId LoopOrder::get_repeated_call(std::size_t kind, const JobCallProgress& calls) const {
  return repetition_ && !is_repetition_accepted(calls) ? repetition_->repeated_calls.at(kind) : kMaxJobCallId;
}

std::set<SubgroupLoopRecord> LoopOrder::list_unpublished_records() const {
  const auto records = std::span(own_records_).subspan(published_count_);
  return {records.begin(), records.end()};
}

void LoopOrder::add_published_records(const std::vector<SubgroupLoopRecord>& records) {
  // Another thread may have completed a loop during the exchange.
  while (published_count_ < own_records_.size() && std::ranges::binary_search(records, own_records_[published_count_]))
    ++published_count_;
  for (const SubgroupLoopRecord& record : records) {
    std::set<SubgroupLoopRecord>& retained = retained_records_[record.member_hash];
    retained.insert(record);
    if (retained.size() > kMaxRetainedRecordCount)
      retained.erase(std::next(retained.begin(), kMaxRetainedRecordCount / 2));
  }
}

std::set<SubgroupLoopRecord> LoopOrder::list_all_records() const {
  std::set records(own_records_.begin(), own_records_.end());
  for (const auto& [member_hash, retained] : retained_records_) records.insert(retained.begin(), retained.end());
  return records;
}

void LoopOrder::inherit_records(const std::vector<SubgroupLoopRecord>& records) {
  SubgroupLoopRecords& inherited = inherited_records_.emplace();
  for (const SubgroupLoopRecord& record : records) inherited[record.member_hash].insert(record);
}

}  // namespace rankscan::detail
