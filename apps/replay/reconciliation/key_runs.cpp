#include "replay/reconciliation/key_runs.hpp"

#include <utility>

#include "replay/hash.hpp"

namespace rankscan::replay {
namespace {

// The rows of a key that is too rare to stay in this table are a small share of the join.
constexpr std::size_t kRunCount = 1024;

}  // namespace

KeyRunFilter::KeyRunFilter(const Schema& schema, std::uint64_t amendment_count, KeyRunOutput output)
    : skips_duplicates_(schema.duplicate_policy == DuplicatePolicy::kSkip),
      has_global_keys_(schema.has_global_keys()),
      input_amendment_count_(amendment_count),
      output_(std::move(output)),
      runs_(kRunCount) {}

void KeyRunFilter::add_row(Row row) {
  if (row.action != RowAction::kBook) {
    ++block_amendment_count_;
    return output_.send_row(std::move(row), 0);
  }
  const std::uint64_t scope = has_global_keys_ ? 0 : 2 * row.event.book + (row.event.quantity < 0 ? 1 : 0);
  Run& run = runs_[hash_bytes(std::as_bytes(std::span(row.key)), scope) % kRunCount];
  bool is_sent = true;
  if (run.earlier_amendment_count == block_amendment_count_ && run.scope == scope && run.key == row.key) {
    continue_run(run, row);
    is_sent = !std::exchange(run.has_second_row, true);
  } else {
    send_unsent_row(run);
    run.earlier_amendment_count = block_amendment_count_;
    run.key = row.key;
    run.scope = scope;
    run.has_second_row = false;
    if (!run.event_hashes.empty()) run.event_hashes = decltype(run.event_hashes)();  // clear() visits all buckets.
  }
  std::tie(run.event, run.time, run.currency) = std::tie(row.event, row.time, row.currency);
  if (is_sent) return output_.send_row(std::move(row), 0);
  run.unsent_row = std::move(row);
}

// A key can have a trade with other values only after an amendment has cancelled the previous one.
bool KeyRunFilter::is_decided(const Run& run) const noexcept {
  return !skips_duplicates_ || run.event_hashes.size() > input_amendment_count_ + 1;
}

void KeyRunFilter::continue_run(Run& run, const Row& row) {
  if (run.unsent_row) {
    if (skips_duplicates_ && run.repeats_previous_row) {
      output_.skip_row(run.unsent_row->index);
      ++run.omitted_row_count;
    } else if (is_decided(run)) {
      ++run.omitted_row_count;
    } else {
      // Only the events of sent rows count, so that the join gets the row that it refuses.
      const Event& event = run.event;
      run.event_hashes.insert(hash_event(event, std::uint64_t{event.book} << 8U));
      send_unsent_row(run);
    }
  }
  run.repeats_previous_row = run.event == row.event && run.time == row.time && run.currency == row.currency;
}

void KeyRunFilter::send_unsent_row(Run& run) const {
  if (!run.unsent_row) return;
  output_.send_row(std::move(*run.unsent_row), std::exchange(run.omitted_row_count, 0));
  run.unsent_row.reset();
}

void KeyRunFilter::finish_block() {
  for (Run& run : runs_) send_unsent_row(run);
}

}  // namespace rankscan::replay
