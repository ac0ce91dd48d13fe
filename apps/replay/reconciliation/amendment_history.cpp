#include "replay/reconciliation/amendment_history.hpp"

#include <algorithm>
#include <array>
#include <functional>

#include "replay/hash.hpp"
#include "replay/input/book_row.hpp"
#include "replay/schema/calendar.hpp"

namespace rankscan::replay {
namespace {

// The two lowest bits of a reversal's id. Only times of one form have comparable seconds.
enum class OriginalTimeForm : std::uint8_t { kNone, kDate, kLocal, kUtc };
constexpr std::uint32_t kFormMask = 3;
// The bits of the low half that do not depend on the key.
constexpr std::uint32_t kValueMask = 0xfff0'0000;

OriginalTimeForm get_time_form(const EventTime& time) {
  if (!has_date(time)) return OriginalTimeForm::kNone;
  if (time.is_date()) return OriginalTimeForm::kDate;
  return time.base == TimeBase::kUtc ? OriginalTimeForm::kUtc : OriginalTimeForm::kLocal;
}

// A reversal that is sent again may have another time of its own, and state less or more of its trade's time. One that
// names its trade by the key of a correction shows that only by the values and the second of the trade.
bool may_be_same_reversal(std::uint64_t left_id, std::uint64_t right_id) {
  const std::uint64_t difference = left_id ^ right_id;
  const auto left_form = static_cast<OriginalTimeForm>(left_id & kFormMask);
  if (static_cast<std::uint32_t>(difference) > kFormMask) {
    return left_form >= OriginalTimeForm::kLocal && difference >> 32U == 0 &&
           (difference & (kValueMask | kFormMask)) == 0;
  }
  const auto right_form = static_cast<OriginalTimeForm>(right_id & kFormMask);
  if (left_form == OriginalTimeForm::kNone || right_form == OriginalTimeForm::kNone) return true;
  const std::uint64_t distance_s = (std::max(left_id, right_id) >> 32U) - (std::min(left_id, right_id) >> 32U);
  return left_form == right_form ? distance_s == 0 : distance_s < kDayNs / kSecondNs;
}

}  // namespace

// Another delivery may add or omit the decimals of a second. Without a key, only the time identifies the trade.
std::uint64_t make_reversal_id(const Event& trade, const Amendment& reversal, const EventTime& row_time) {
  const std::int64_t keyless_seconds =
      reversal.referenced_key.empty() ? reversal.original_time.nanoseconds / kSecondNs : 0;
  const std::uint64_t seed = hash_object(std::array{trade.quantity, trade.price, keyless_seconds});
  const std::uint64_t key_hash = hash_bytes(std::as_bytes(std::span(reversal.referenced_key)), seed);
  const auto hash = static_cast<std::uint32_t>((seed & kValueMask) | (key_hash & ~kValueMask));
  const EventTime& time = has_date(reversal.original_time) ? reversal.original_time : row_time;
  const auto seconds = static_cast<std::uint64_t>(
      std::clamp<std::int64_t>(has_date(time) ? time.nanoseconds / kSecondNs : 0, 0, UINT32_MAX));
  return seconds << 32U | (hash & ~kFormMask) | static_cast<std::uint32_t>(get_time_form(reversal.original_time));
}

void add_reversal_ids(std::vector<std::uint64_t>& ids, std::span<const std::uint64_t> other_ids) {
  for (const std::uint64_t id : other_ids) {
    const auto position = std::ranges::lower_bound(ids, id);
    if (position == ids.end() || *position != id) ids.insert(position, id);
    if (ids.size() > kMaxReversalIdCount) ids.erase(ids.begin());
  }
}

void AmendmentHistory::add_booked_reversals(std::span<const BookedReversal> others) {
  if (others.empty()) return;
  const auto middle = booked_reversals.insert(booked_reversals.end(), others.begin(), others.end());
  const auto end = booked_reversals.end();
  std::ranges::stable_sort(middle, end, {}, &BookedReversal::id);
  const auto first = std::ranges::lower_bound(booked_reversals.begin(), middle, middle->id, {}, &BookedReversal::id);
  std::ranges::inplace_merge(first, middle, end, {}, &BookedReversal::id);
  const auto have_equal_ids = [](const BookedReversal& left, const BookedReversal& right) {
    return left.id == right.id;
  };
  booked_reversals.erase(std::unique(first, end, have_equal_ids), end);
}

void AmendmentHistory::add_history(const AmendmentHistory& other) {
  row_times.add_span(other.row_times);
  add_reversal_ids(reversal_ids, other.reversal_ids);
  add_booked_reversals(other.booked_reversals);
  if (other.least_untimed_reversal &&
      (!least_untimed_reversal || other.least_untimed_reversal->id < least_untimed_reversal->id)) {
    least_untimed_reversal = other.least_untimed_reversal;
  }
  if (other.last_original_time.has_value() &&
      (!last_original_time.has_value() || other.last_original_time.nanoseconds > last_original_time.nanoseconds)) {
    last_original_time = other.last_original_time;
    last_original_source = other.last_original_source;
  }
  if (other.first_crossing_time.has_value() &&
      (!first_crossing_time.has_value() || other.first_crossing_time.nanoseconds < first_crossing_time.nanoseconds)) {
    first_crossing_time = other.first_crossing_time;
    first_crossing_source = other.first_crossing_source;
  }
}

void AmendmentHistory::shift_source_files(std::uint32_t offset) noexcept {
  for (BookedReversal& reversal : booked_reversals) reversal.source.file_index += offset;
  if (least_untimed_reversal) least_untimed_reversal->source.file_index += offset;
  if (last_original_time.has_value()) last_original_source.file_index += offset;
  if (first_crossing_time.has_value()) first_crossing_source.file_index += offset;
}

const BookedReversal* AmendmentHistory::find_repeated_reversal(std::span<const std::uint64_t> opening_ids) const {
  const auto repeated = std::ranges::find_if(booked_reversals, [&](const BookedReversal& reversal) {
    return std::ranges::any_of(opening_ids, std::bind_front(may_be_same_reversal, reversal.id));
  });
  return repeated == booked_reversals.end() ? nullptr : &*repeated;
}

bool AmendmentHistory::may_repeat_unlisted_reversal(std::span<const std::uint64_t> opening_ids) const {
  return least_untimed_reversal && opening_ids.size() == kMaxReversalIdCount &&
         least_untimed_reversal->id <= opening_ids.front();
}

}  // namespace rankscan::replay
