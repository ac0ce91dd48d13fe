#include "replay/reconciliation/amendment_history.hpp"

#include <algorithm>
#include <array>
#include <functional>

#include "replay/hash.hpp"
#include "replay/input/book_row.hpp"
#include "replay/schema/calendar.hpp"

namespace rankscan::replay {
namespace {

template <typename Entry, typename Projection>
void add_greatest_entries(std::vector<Entry>& entries, std::span<const Entry> other_entries, Projection get_id) {
  for (const Entry& entry : other_entries) {
    const std::uint64_t id = std::invoke(get_id, entry);
    const auto position = std::ranges::lower_bound(entries, id, {}, get_id);
    if (position == entries.end() || std::invoke(get_id, *position) != id) entries.insert(position, entry);
    if (entries.size() > kMaxReversalIdCount) entries.erase(entries.begin());
  }
}

}  // namespace

// Another delivery may add or omit the decimals of a second.
std::uint64_t make_reversal_id(const Event& trade, const Amendment& reversal, const EventTime& row_time) {
  const std::uint64_t seed =
      hash_object(std::array{trade.quantity, trade.price, reversal.original_time.nanoseconds / kSecondNs});
  const auto hash = static_cast<std::uint32_t>(hash_bytes(std::as_bytes(std::span(reversal.referenced_key)), seed));
  const EventTime& time = has_date(reversal.original_time) ? reversal.original_time : row_time;
  const auto seconds = static_cast<std::uint64_t>(
      std::clamp<std::int64_t>(has_date(time) ? time.nanoseconds / kSecondNs : 0, 0, UINT32_MAX));
  return seconds << 32U | hash;
}

void add_reversal_ids(std::vector<std::uint64_t>& ids, std::span<const std::uint64_t> other_ids) {
  add_greatest_entries(ids, other_ids, std::identity());
}

void AmendmentHistory::add_history(const AmendmentHistory& other) {
  row_times.add_span(other.row_times);
  add_reversal_ids(reversal_ids, other.reversal_ids);
  add_greatest_entries(booked_reversals, std::span(other.booked_reversals), &BookedReversal::id);
  if (other.least_untimed_reversal &&
      (!least_untimed_reversal || other.least_untimed_reversal->id < least_untimed_reversal->id)) {
    least_untimed_reversal = other.least_untimed_reversal;
  }
  if (other.last_original_time.has_value() &&
      (!last_original_time.has_value() || other.last_original_time.nanoseconds > last_original_time.nanoseconds)) {
    last_original_time = other.last_original_time;
    last_original_source = other.last_original_source;
  }
}

void AmendmentHistory::shift_source_files(std::uint32_t offset) noexcept {
  for (BookedReversal& reversal : booked_reversals) reversal.source.file_index += offset;
  if (least_untimed_reversal) least_untimed_reversal->source.file_index += offset;
  if (last_original_time.has_value()) last_original_source.file_index += offset;
}

// A reversal that is sent again may have another time of its own, so only the hashes are compared.
const BookedReversal* AmendmentHistory::find_repeated_reversal(std::span<const std::uint64_t> opening_ids) const {
  const auto get_hash = [](std::uint64_t id) { return static_cast<std::uint32_t>(id); };
  const auto repeated = std::ranges::find_if(booked_reversals, [&](const BookedReversal& reversal) {
    return std::ranges::count(opening_ids, get_hash(reversal.id), get_hash) > 0;
  });
  return repeated == booked_reversals.end() ? nullptr : &*repeated;
}

bool AmendmentHistory::may_repeat_unlisted_reversal(std::span<const std::uint64_t> opening_ids) const {
  if (!least_untimed_reversal) return false;
  const auto next_id = std::ranges::lower_bound(opening_ids, least_untimed_reversal->id);
  return (opening_ids.size() == kMaxReversalIdCount && next_id == opening_ids.begin()) ||
         (booked_reversals.size() == kMaxReversalIdCount && next_id != opening_ids.end() &&
          *next_id < booked_reversals.front().id);
}

}  // namespace rankscan::replay
