#include "protocol/messaging/loss_detector.hpp"

#include <algorithm>
#include <utility>

namespace rankscan::protocol {

// The leader and the agent each send in the order of their sequence numbers and offsets. Between the two, only the
// answer to a probe has a known order: it follows the leader's burst of that message.
Nanoseconds LossDetector::record_arrival(const FragmentHeader& header, const Arrival& arrival) {
  const bool is_probe_answer = header.kind == DatagramKind::kGranted && arrival.range.is_empty();
  std::optional<std::uint32_t> probed_sequence;
  for (const ExpectedRange& expected : expected_ranges_) {
    if (is_probe_answer && expected.kind == DatagramKind::kEager && expected.key == header.key) {
      probed_sequence = expected.sequence;
    }
  }
  Nanoseconds grant_time = kNever;
  for (ExpectedRange& expected : expected_ranges_) {
    OffsetRange overtaken;
    if (expected.kind != header.kind) {
      if (probed_sequence && !is_sequence_before(*probed_sequence, expected.sequence)) {
        overtaken = std::exchange(expected.range, {});
      }
    } else if (is_sequence_before(expected.sequence, header.sequence)) {
      overtaken = std::exchange(expected.range, {});
    } else if (expected.sequence == header.sequence) {
      overtaken = {expected.range.begin, std::min(expected.range.end, arrival.range.begin)};
      expected.range.begin = std::max(expected.range.begin, arrival.range.end);
      grant_time = std::exchange(expected.grant_time, kNever);
    }
    if (overtaken.is_empty()) continue;
    overtaken_ranges_.push_back({expected.key, overtaken, arrival.loss_time, arrival.queueing_delay_ns, is_probe_answer,
                                 expected.grant_time != kNever});
  }
  std::erase_if(expected_ranges_, [](const ExpectedRange& expected) { return expected.range.is_empty(); });
  return grant_time;
}

void LossDetector::remove_message(const MessageKey& key) {
  const auto has_key = [&](const auto& entry) { return entry.key == key; };
  std::erase_if(expected_ranges_, has_key);
  std::erase_if(overtaken_ranges_, has_key);
}

std::optional<OvertakenRange> LossDetector::take_overdue_range(Nanoseconds now) {
  if (now < get_next_loss_time()) return std::nullopt;
  const OvertakenRange overdue = overtaken_ranges_.front();
  overtaken_ranges_.erase(overtaken_ranges_.begin());
  return overdue;
}

Nanoseconds LossDetector::get_next_loss_time() const {
  return overtaken_ranges_.empty() ? kNever : overtaken_ranges_.front().loss_time;
}

const MessageKey* LossDetector::find_newest_message(DatagramKind kind) const {
  const MessageKey* newest = nullptr;
  for (const ExpectedRange& expected : expected_ranges_) {
    if (expected.kind == kind) newest = &expected.key;
  }
  return newest;
}

std::uint64_t LossDetector::count_granted_bytes() const {
  std::uint64_t byte_count = 0;
  for (const ExpectedRange& expected : expected_ranges_) {
    if (expected.kind == DatagramKind::kGranted) byte_count += expected.range.get_size();
  }
  return byte_count;
}

}  // namespace rankscan::protocol
