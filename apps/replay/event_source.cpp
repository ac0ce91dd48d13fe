#include "replay/event_source.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <unordered_map>

#include "replay/hash.hpp"
#include "replay/input/book_name.hpp"
#include "replay/input/books_file.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/shards/cluster_shard_reader.hpp"
#include "replay/input/trade_input.hpp"

namespace rankscan::replay {
namespace {

class GeneratedEvents final : public EventReader {
 public:
  explicit GeneratedEvents(const InputConfig& config)
      : generator_(config.seed, config.book_count),
        summary_{config.event_count, hash_object(config.seed, EventGenerator::kVersion), {}} {
    for (std::uint32_t book = 0; book < config.book_count; ++book) {
      summary_.book_names.push_back(fmt::format("BOOK-{}", book));
    }
  }

  [[nodiscard]] const EventSummary& get_summary() const noexcept override { return summary_; }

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
  EventSummary summary_;
  std::vector<Event> events_;
};

}  // namespace

std::unique_ptr<EventReader> open_event_reader(const InputConfig& config) {
  if (config.trade_file.empty()) {
    return std::make_unique<GeneratedEvents>(config);
  }
  std::unique_ptr<EventReader> reader =
      config.host_table.empty() ? open_stored_events(config.trade_file)
                                : std::make_unique<ClusterShardReader>(
                                      config.trade_file, read_manifest_file(config.manifest_file, config.trade_file),
                                      job::HostTable(config.host_table), config.shard_timeout_ns);
  if (config.input_id != 0) {
    check_same_input(config.trade_file, reader->get_summary(), config.input_id);
  }
  return reader;
}

EventSource::EventSource(const InputConfig& config)
    : reader_(open_event_reader(config)),
      event_count_(reader_->get_summary().event_count),
      fingerprint_(reader_->get_summary().fingerprint),
      host_count_(config.host_count),
      opening_path_(config.opening_file),
      book_names_(reader_->get_summary().book_names) {
  if (config.trade_file.empty()) {
    generator_.emplace(config.seed, config.book_count);
  }
  if (!config.opening_file.empty()) {
    load_opening_books();
  }
}

void EventSource::load_opening_books() {
  const std::vector<BookRow> rows = read_books_file(opening_path_);
  std::unordered_map<std::string_view, std::uint32_t> opening_indices;
  book_names_.clear();
  for (const BookRow& row : rows) {
    opening_indices.emplace(row.name, book_names_.size());
    book_names_.push_back(row.name);
    opening_books_.push_back(row.state);
    fingerprint_ = hash_object(row.state, hash_bytes(std::as_bytes(std::span(row.name)), fingerprint_));
  }
  std::vector<std::uint32_t> books;
  for (const std::string& name : get_input_book_names()) {
    const auto entry = opening_indices.find(name);
    books.push_back(entry != opening_indices.end() ? entry->second : static_cast<std::uint32_t>(book_names_.size()));
    if (entry == opening_indices.end()) book_names_.push_back(name);
  }
  if (book_names_.size() > kMaxBookCount) {
    throw InputError(fmt::format("the opening books and the events together have more than {} books", kMaxBookCount));
  }
  renumbering_ = BookRenumbering(std::move(books));
}

std::vector<BookRow> EventSource::list_closing_books(std::span<const AffineState> states) const {
  std::vector<BookRow> rows = opening_path_.empty() ? std::vector<BookRow>() : read_books_file(opening_path_);
  rows.resize(book_names_.size());
  for (std::size_t book = 0; book < rows.size(); ++book) {
    rows[book].name = book_names_[book];
    rows[book].state = states[book];
  }
  const std::vector<BookMetadata> input_books = reader_->read_book_metadata();
  for (std::uint32_t book = 0; book < input_books.size(); ++book) {
    merge_book_metadata(rows[renumbering_.renumber_book(book)], input_books[book]);
  }
  return rows;
}

std::string EventSource::get_symbol(std::size_t book) const {
  return std::string(split_book_name(book_names_.at(book)).symbol);
}

std::string EventSource::get_account(std::size_t book) const {
  return std::string(split_book_name(book_names_.at(book)).account);
}

std::vector<AffineState> EventSource::get_opening_books() const {
  std::vector<AffineState> books = opening_books_;
  books.resize(book_names_.size());
  return books;
}

Int128 EventSource::get_opening_position(std::uint32_t input_book) {
  const std::uint32_t book = renumbering_.renumber_book(input_book);
  return book < opening_books_.size() ? opening_books_[book][kPosition] : 0;
}

std::uint64_t EventSource::choose_step_count(std::optional<std::uint64_t> rank_count) const {
  return reader_->get_stored_step_count().value_or(
      rank_count ? replay::choose_step_count(event_count_, *rank_count, book_names_.size())
                 : get_standard_step_count(event_count_));
}

Partition EventSource::select_steps(std::uint64_t step_count, std::uint64_t rank_count, std::uint64_t rank,
                                    std::uint64_t first_step, std::uint64_t end_step) {
  const Partition partition{event_count_, step_count, rank_count, is_generated()};
  reader_->prepare_reads({partition, rank, host_count_, first_step, end_step});
  return partition;
}

std::span<const Event> EventSource::read_events(EventRange range) {
  return renumbering_.renumber_events(reader_->read_events(range));
}

}  // namespace rankscan::replay
