#include "replay/input/csv/recent_events.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <unordered_set>

#include "base/assert.hpp"
#include "replay/hash.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kBucketCount = 4 * RecentEvents::kMaxDistance;

// An exchange may number the trades of each symbol separately.
std::size_t get_bucket(std::uint64_t key, std::uint32_t book) {
  constexpr std::uint64_t kGoldenRatio = 0x9E3779B97F4A7C15;
  return (key + book * kGoldenRatio) * kGoldenRatio >> static_cast<unsigned>(std::countl_zero(kBucketCount - 1));
}

std::uint32_t hash_time(const RowTime& time) {
  const std::uint64_t bits =
      std::bit_cast<std::uint64_t>(time.values[0]) * 3 + std::bit_cast<std::uint64_t>(time.values[1]) * 2;
  return static_cast<std::uint32_t>(bits ^ (bits >> 32U));
}

std::uint64_t make_key(const Event& event, const RowDetails& details) {
  if (details.is_id_unique) {
    return details.id_hash;
  }
  return hash_object(std::array{event.quantity, event.price}, hash_object(details.id_hash, hash_time(details.time))) |
         1U;
}

bool has_same_magnitudes(const Event& left, const Event& right) {
  return left.price == right.price && left.book == right.book && left.kind == right.kind &&
         std::abs(left.quantity) == std::abs(right.quantity);
}

}  // namespace

RecentEvents::RecentEvents(DuplicatePolicy policy, EventSink sink) : policy_(policy), sink_(std::move(sink)) {}

void RecentEvents::begin_file(std::string file_name, std::string id_column) {
  files_.push_back({row_count_, std::move(file_name)});
  id_column_ = std::move(id_column);
}

// Returns whether `id_hash` exceeds all earlier ones of the book. Most files number their trades in ascending order,
// and then never pay for the cache misses of the index.
bool RecentEvents::update_greatest_id(std::uint32_t book, std::uint64_t id_hash) {
  if (book >= greatest_id_hashes_.size()) {
    greatest_id_hashes_.resize(book + 1);
  }
  return id_hash > std::exchange(greatest_id_hashes_[book], std::max(id_hash, greatest_id_hashes_[book]));
}

bool RecentEvents::add_row(const Event& event, const RowDetails& details) {
  if (details.id_hash != 0 && bucket_heads_.empty()) {
    bucket_heads_.resize(kBucketCount);
    identifiers_.resize(events_.size());
  }
  State state = State::kLive;
  if (details.role != RowRole::kEvent) {
    cancel_trade(event, details);
    state = State::kCancelled;
  } else if (details.id_hash != 0 && policy_ != DuplicatePolicy::kKeep &&
             !update_greatest_id(event.book, details.id_hash)) {
    if (const std::optional<std::uint64_t> row = find_same_identifier(event, details)) {
      const std::size_t index = *row % kCapacity;
      skip_duplicate(*row, details,
                     events_[index] == event && identifiers_[index].time_hash == hash_time(details.time));
      state = State::kDuplicate;
    }
  }
  append_row(event, details, state);
  return state == State::kLive;
}

void RecentEvents::append_row(const Event& event, const RowDetails& details, State state) {
  if (row_count_ % kBlockRowCount == 0) {
    begin_block();
  }
  const std::size_t index = row_count_ % kCapacity;
  events_[index] = event;
  states_[index] = state;
  if (details.id_hash != 0) {
    identifiers_[index] = {make_key(event, details), details.line, hash_time(details.time)};
  }
  ++row_count_;
}

void RecentEvents::add_events(std::span<const Event> events) {
  while (!events.empty()) {
    if (row_count_ % kBlockRowCount == 0) {
      begin_block();
    }
    const std::size_t count = std::min<std::size_t>(events.size(), kBlockRowCount - row_count_ % kBlockRowCount);
    std::ranges::copy(events.first(count), &events_[row_count_ % kCapacity]);
    row_count_ += count;
    events = events.subspan(count);
  }
}

// Afterwards the block's rows are live and have no identifier.
void RecentEvents::begin_block() {
  const std::size_t index = row_count_ % kCapacity;
  if (events_.size() < kCapacity) {
    events_.resize(row_count_ < kMaxDistance ? index + kBlockRowCount : kCapacity);
    states_.resize(events_.size());
  }
  if (row_count_ - emitted_row_count_ == kMaxDistance + kBatchRowCount) {
    wait_for_sink();
    const EventRange rows{emitted_row_count_, emitted_row_count_ + kBatchRowCount};
    pending_batch_ = std::async(std::launch::async | std::launch::deferred, &RecentEvents::emit_rows, this, rows);
    emitted_row_count_ = rows.end;
  }
  RANKSCAN_ASSERT(row_count_ + kBlockRowCount - emitted_row_count_ <= kCapacity - kBatchRowCount);
  std::fill_n(&states_[index], kBlockRowCount, State::kLive);
  if (!bucket_heads_.empty()) {
    identifiers_.resize(events_.size());
    std::fill_n(&identifiers_[index], kBlockRowCount, Identifier{});
  }
}

void RecentEvents::wait_for_sink() {
  if (pending_batch_.valid()) {
    pending_batch_.get();
  }
}

void RecentEvents::finish() {
  wait_for_sink();
  emit_rows({std::exchange(emitted_row_count_, row_count_), row_count_});
}

void RecentEvents::emit_rows(EventRange rows) const {
  while (rows.begin < rows.end) {
    const std::size_t index = rows.begin % kCapacity;
    const std::span<const State> states =
        std::span(states_).subspan(index, std::min<std::uint64_t>(rows.end - rows.begin, kCapacity - index));
    const std::size_t live_count =
        std::ranges::find_if(states, [](State state) { return state != State::kLive; }) - states.begin();
    if (live_count > 0) {
      sink_(std::span(events_).subspan(index, live_count));
    }
    rows.begin += std::max<std::size_t>(live_count, 1);
  }
}

std::uint64_t RecentEvents::get_max_distance() const noexcept {
  return std::min<std::uint64_t>(row_count_, kMaxDistance);
}

void RecentEvents::update_index() {
  for (std::uint64_t row = std::max(indexed_row_count_, row_count_ - get_max_distance()); row < row_count_; ++row) {
    const std::size_t index = row % kCapacity;
    if (Identifier& identifier = identifiers_[index]; identifier.key != 0 && states_[index] == State::kLive) {
      identifier.previous_row = std::exchange(bucket_heads_[get_bucket(identifier.key, events_[index].book)],
                                              static_cast<std::uint32_t>(row));
    }
  }
  indexed_row_count_ = row_count_;
}

void RecentEvents::prefetch_rows(std::span<const Event> events, std::span<const RowDetails> details) const noexcept {
  constexpr std::size_t kBucketDistance = 32;
  constexpr std::size_t kChainDistance = 16;
  if (events.size() <= kBucketDistance || indexed_row_count_ + kChainDistance < row_count_ || bucket_heads_.empty()) {
    return;
  }
  const auto get_head = [&](std::size_t index) {
    return &bucket_heads_[get_bucket(make_key(events[index], details[index]), events[index].book)];
  };
  __builtin_prefetch(get_head(kBucketDistance));
  const std::uint32_t link = *get_head(kChainDistance);
  const bool is_recent = static_cast<std::uint32_t>(row_count_) - link <= kMaxDistance;
  __builtin_prefetch(&identifiers_[is_recent ? link % kCapacity : 0]);
}

std::optional<std::uint64_t> RecentEvents::find_same_identifier(const Event& event, const RowDetails& details) {
  update_index();
  const std::uint64_t key = make_key(event, details);
  std::uint32_t link = bucket_heads_[get_bucket(key, event.book)];
  // No link is ever removed. The chain ends where it leaves the recent rows, or where a stale link does not lead back.
  for (std::uint32_t previous_distance = 0;;) {
    const std::uint32_t distance = static_cast<std::uint32_t>(row_count_) - link;
    if (distance <= previous_distance || distance > get_max_distance()) {
      return std::nullopt;
    }
    const std::size_t index = link % kCapacity;
    const Event& other = events_[index];
    // The purchase and the sale of one trade share its identifier.
    if (identifiers_[index].key == key && states_[index] == State::kLive && other.book == event.book &&
        other.kind == event.kind && (other.quantity < 0) == (event.quantity < 0)) {
      return row_count_ - distance;
    }
    link = identifiers_[index].previous_row;
    previous_distance = distance;
  }
}

void RecentEvents::skip_duplicate(std::uint64_t earlier_row, const RowDetails& details, bool has_same_values) {
  if (has_same_values && policy_ == DuplicatePolicy::kSkip) {
    ++duplicate_count_;
    return;
  }
  const auto next_file = std::ranges::upper_bound(files_, earlier_row, {}, &FileStart::first_row);
  RANKSCAN_ASSERT(next_file != files_.begin());
  throw InputError(
      fmt::format("line {}: column {} repeats the identifier of line {}{}, {}", details.line, quote_value(id_column_),
                  identifiers_[earlier_row % kCapacity].line,
                  next_file == files_.end() ? "" : fmt::format(" ({})", next_file[-1].name),
                  has_same_values ? "with the same values; pass --duplicates skip if such rows are one trade, or "
                                    "--duplicates keep if they are separate executions of one order"
                                  : fmt::format("with other values; remove the earlier row if this one corrects it, or "
                                                "pass --ignore-column {} if they are two trades",
                                                quote_value(id_column_))));
}

// Exports that overlap repeat a cancelled trade along with its cancellation. That trade was not found to be a
// duplicate, because a rebooking may reuse its identifier.
void RecentEvents::remove_repeated_trade(std::uint64_t cancellation_row) {
  const Event& cancellation = events_[cancellation_row % kCapacity];
  std::unordered_set<std::uint64_t> cancelled_keys;
  for (std::uint64_t row = row_count_ - get_max_distance(); row < row_count_; ++row) {
    const std::size_t index = row % kCapacity;
    if (!has_same_magnitudes(events_[index], cancellation) || identifiers_[index].key == 0) {
      continue;
    }
    if (row < cancellation_row && states_[index] == State::kCancelled) {
      cancelled_keys.insert(identifiers_[index].key);
    } else if (row > cancellation_row && states_[index] == State::kLive &&
               cancelled_keys.contains(identifiers_[index].key)) {
      states_[index] = State::kDuplicate;
      ++duplicate_count_;
      return;
    }
  }
}

// Cancellations are rare, so a linear search costs less than an index of all trades.
void RecentEvents::cancel_trade(const Event& event, const RowDetails& details) {
  // Among the rows with the same values:
  std::optional<std::uint64_t> id_row;         // a trade with the same identifier,
  std::optional<std::uint64_t> cancelled_row;  // one that is already cancelled,
  std::optional<std::uint64_t> trade_row;      // and the latest other trade.
  bool is_side_ambiguous = false;
  for (std::uint64_t row = row_count_, first_row = row_count_ - get_max_distance(); row-- > first_row;) {
    const std::size_t index = row % kCapacity;
    const Event& other = events_[index];
    if (!has_same_magnitudes(other, event) ||
        (other.quantity != event.quantity && details.role == RowRole::kSameSideCancellation)) {
      continue;
    }
    const bool has_same_id = details.id_hash != 0 && identifiers_[index].key == make_key(event, details);
    if (states_[index] != State::kLive) {
      cancelled_row = has_same_id && !cancelled_row ? row : cancelled_row;
    } else if (has_same_id) {
      // If both sides of the trade are in the book, the row cancels its own side.
      id_row = !id_row || other.quantity == event.quantity ? row : id_row;
    } else {
      trade_row = trade_row.value_or(row);
      const Event& reference = details.role == RowRole::kSidedCancellation ? event : events_[*trade_row % kCapacity];
      is_side_ambiguous = is_side_ambiguous || other.quantity != reference.quantity;
    }
  }
  if (!id_row && cancelled_row) {
    skip_duplicate(*cancelled_row, details, true);
    return remove_repeated_trade(*cancelled_row);
  }
  if (!id_row && !trade_row) {
    throw InputError(
        fmt::format("line {}: the row cancels a trade, but none of the {} rows before it has that trade; remove both "
                    "rows or, if the trade is in the opening books, write the opposite trade",
                    details.line, get_max_distance()));
  }
  if (!id_row && is_side_ambiguous) {
    throw InputError(
        fmt::format("line {}: the row may cancel a purchase or a sale with its quantity and price; remove it and the "
                    "trade that it cancels or, if that is in the opening books, write the opposite trade",
                    details.line));
  }
  if (!id_row && details.requires_same_id) {
    throw InputError(
        fmt::format("line {}: the row may cancel an earlier trade with the same values, or be a cancelled trade "
                    "itself, and no identifier links the two; keep only the trades that stand",
                    details.line));
  }
  states_[(id_row ? *id_row : *trade_row) % kCapacity] = State::kCancelled;
  ++cancellation_count_;
}

}  // namespace rankscan::replay
