#include "replay/input/csv/book_event_log.hpp"

#include <fmt/format.h>

#include <array>

#include "replay/hash.hpp"
#include "replay/input/csv/row_time.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {

void BookEventLog::check_row(const Event& event, const RowDetails& details) {
  using enum EventKind;
  if (!is_enabled_ || (event.kind != kSplit && event.kind != kDividend && event.kind != kFinancing) ||
      !has_own_date(details.time)) {
    return;
  }
  const std::uint64_t key = hash_object(
      std::array<std::int64_t, 4>{event.quantity, event.price, event.book, static_cast<std::int64_t>(event.kind)});
  const Entry entry{details.time, file_names_.size() - 1, details.line, details.id_hash != 0};
  for (const auto* const entries : {&newer_entries_, &older_entries_}) {
    const auto match = entries->find(key);
    if (match == entries->end()) {
      continue;
    }
    if (const Entry& earlier = match->second; earlier.file_index != entry.file_index &&
                                              !(earlier.has_identifier && entry.has_identifier) &&
                                              may_be_same_time(earlier.time, entry.time)) {
      throw InputError(fmt::format(
          "line {}: the row has the event and the date of line {} ({}), so the files may overlap; remove the rows that "
          "repeat that file, or pass --duplicates keep if the event applies twice",
          entry.line, earlier.line, file_names_[earlier.file_index]));
    }
  }
  if (newer_entries_.size() == RecentEvents::kMaxDistance) {
    older_entries_ = std::exchange(newer_entries_, {});
  }
  newer_entries_[key] = entry;
}

}  // namespace rankscan::replay
