#include "replay/event_source.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>

#include "replay/hash.hpp"
#include "replay/input/book_name.hpp"
#include "replay/input/books_file.hpp"
#include "replay/input/event_set_reader.hpp"
#include "replay/input/trade_input.hpp"
#include "replay/reconciliation/input_history.hpp"

namespace rankscan::replay {
namespace {

class GeneratedEvents final : public EventReader {
 public:
  explicit GeneratedEvents(const InputConfig& config)
      : generator_(config.seed, config.book_count),
        totals_{config.event_count, hash_object(config.seed, EventGenerator::kVersion), config.book_count},
        summary_{totals_.event_count, totals_.fingerprint, {}} {}

  [[nodiscard]] const EventSummary& get_summary() const override {
    std::vector<std::string>& names = summary_.book_names;
    while (names.size() < totals_.book_count) names.push_back(fmt::format("BOOK-{}", names.size()));
    return summary_;
  }
  [[nodiscard]] EventTotals get_totals() const override { return totals_; }

 private:
  [[nodiscard]] std::span<const Event> read_valid_range(EventRange range) override {
    constexpr std::uint64_t kMaxEventCountInCache = 1024;
    const std::size_t count = std::min(range.end - range.begin, kMaxEventCountInCache);
    events_.resize(std::max(events_.size(), count));
    for (std::size_t index = 0; index < count; ++index) {
      events_[index] = generator_.get_event(range.begin + index);
    }
    return std::span(events_).first(count);
  }

  EventGenerator generator_;
  EventTotals totals_;
  mutable EventSummary summary_;  // Without names until get_summary.
  std::vector<Event> events_;
};

}  // namespace

std::unique_ptr<EventReader> open_event_reader(const InputConfig& config, std::stop_token stop_token) {
  if (config.is_generated()) return std::make_unique<GeneratedEvents>(config);
  if (config.event_set) return std::make_unique<EventSetReader>(config.event_set, std::move(stop_token));
  std::unique_ptr<EventReader> reader = open_stored_events(config.trade_file);
  if (config.input_id != 0) {
    check_same_input(config.trade_file, reader->get_totals(), config.input_id);
  }
  return reader;
}

EventSource::EventSource(const InputConfig& config, std::stop_token stop_token)
    : reader_(open_event_reader(config, std::move(stop_token))),
      totals_(reader_->get_totals()),
      host_count_(config.host_count),
      opening_path_(config.opening_file),
      books_(load_books(config)),
      renumbering_({books_.get_input_books().begin(), books_.get_input_books().end()}) {
  if (config.is_generated()) {
    generator_.emplace(config.seed, config.book_count);
  }
}

std::vector<BookRow> EventSource::read_opening_rows() const {
  if (opening_path_.empty()) return {};
  std::vector<BookRow> rows = read_books_file(opening_path_);
  adopt_composed_names(rows, reader_->get_summary().book_names);
  return rows;
}

BookTable EventSource::load_books(const InputConfig& config) const {
  const FingerprintAlias& alias = config.fingerprint_alias;
  const std::uint64_t fingerprint = totals_.fingerprint == alias.current ? alias.chained : totals_.fingerprint;
  const std::uint64_t key =
      hash_object(std::array{fingerprint, totals_.book_count}, hash_bytes(std::as_bytes(std::span(opening_path_))));
  return BookTable(load_cached_array<std::byte>(config.cache_path, key, [&] {
    return BookTable::encode_books(read_opening_rows(), reader_->get_summary().book_names, fingerprint);
  }));
}

std::vector<BookRow> EventSource::list_closing_books(std::span<const AffineState> states) const {
  std::vector<BookRow> rows = read_opening_rows();
  rows.resize(get_book_count());
  for (std::size_t book = 0; book < rows.size(); ++book) {
    rows[book].name = books_.get_name(book);
    rows[book].state = states[book];
  }
  const InputMetadata metadata = reader_->read_metadata();
  for (const auto& [book, history] : load_input_history(metadata).books) {
    BookRow& row = rows[renumbering_.renumber_book(book)];
    merge_book_history(row, history);
    if (!is_of_release_0_4(metadata) || history.last_event_hash == 0) continue;
    // Such input states no more than that release's closing file, so the next night must read both alike.
    assume_final_settlement(row);
    row.last_trade_hash = kUnknownTradeHash;
  }
  return rows;
}

std::string EventSource::get_symbol(std::size_t book) const {
  return std::string(split_book_name(books_.get_name(book)).symbol);
}

std::string EventSource::get_account(std::size_t book) const {
  return std::string(split_book_name(books_.get_name(book)).account);
}

std::vector<AffineState> EventSource::get_opening_books() const {
  std::vector<AffineState> books(get_book_count());
  std::ranges::copy(books_.get_opening_states(), books.begin());
  return books;
}

Int128 EventSource::get_opening_position(std::uint32_t input_book) {
  const std::uint32_t book = renumbering_.renumber_book(input_book);
  return book < get_opening_book_count() ? books_.get_opening_states()[book][kPosition] : 0;
}

[[gnu::hot]] void EventSource::select_cell(Bytes cell, EventRange range) {
  if (!cell_decoder_) cell_decoder_ = std::make_unique<CellDecoder>(get_input_book_count());
  cell_decoder_->begin_cell(cell, range);
}

[[gnu::hot]] Bytes EventSource::read_runs(EventRange range) {
  if (cell_decoder_) return cell_decoder_->get_cell();
  runs_.clear();
  reader_->copy_batches(range, [this](const EventBatch& batch) {
    append_event_run(batch, {0, batch.events.size()}, runs_);
  });
  return runs_;
}

[[gnu::hot]] std::span<const Event> EventSource::read_events(EventRange range) {
  return renumbering_.renumber_events(cell_decoder_ ? cell_decoder_->read_events(range) : reader_->read_events(range));
}

// With a surcharge the result depends on the step count, so its default must not depend on the job.
std::uint64_t choose_default_step_count(const Surcharge& surcharge, std::uint64_t event_count, std::uint64_t book_count,
                                        std::uint64_t partition_count) {
  return surcharge.is_enabled() ? get_standard_step_count(event_count)
                                : choose_step_count(event_count, partition_count, book_count);
}

}  // namespace rankscan::replay
