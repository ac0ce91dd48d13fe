// The ordered events of a replay, generated or stored, and the books that they start from.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "rankscan/affine.hpp"
#include "replay/config.hpp"
#include "replay/generator.hpp"
#include "replay/input/book_renumbering.hpp"
#include "replay/input/book_row.hpp"
#include "replay/input/event_stream.hpp"
#include "replay/input/partition.hpp"

namespace rankscan::replay {

// The events that `config` selects, without its opening books.
[[nodiscard]] std::unique_ptr<EventReader> open_event_reader(const InputConfig& config);

// The opening books come first, in their order, and then the other books of the events. Not thread-safe.
class EventSource {
 public:
  explicit EventSource(const InputConfig& config);

  [[nodiscard]] bool is_generated() const noexcept { return generator_.has_value(); }
  [[nodiscard]] std::uint64_t get_event_count() const noexcept { return event_count_; }
  [[nodiscard]] std::size_t get_book_count() const noexcept { return book_names_.size(); }
  [[nodiscard]] std::size_t get_opening_book_count() const noexcept { return opening_books_.size(); }
  // The books of the events, without those that only the opening books have.
  [[nodiscard]] const std::vector<std::string>& get_input_book_names() const noexcept {
    return reader_->get_summary().book_names;
  }
  // Identifies the events and the opening books, together with the counts of the events and of their books.
  [[nodiscard]] std::uint64_t get_fingerprint() const noexcept { return fingerprint_; }
  [[nodiscard]] std::string get_symbol(std::size_t book) const;
  // Empty if the books have no accounts.
  [[nodiscard]] std::string get_account(std::size_t book) const;
  // The state of every book before event 0.
  [[nodiscard]] std::vector<AffineState> get_opening_books() const;
  // `input_book` is an index into get_input_book_names().
  [[nodiscard]] Int128 get_opening_position(std::uint32_t input_book);
  // The rows of the closing file. It reads the opening file and the input's metadata again.
  [[nodiscard]] std::vector<BookRow> list_closing_books(std::span<const AffineState> states) const;
  // The default of --steps: that of the shards, or else one that suits `rank_count`, or else the standard one.
  [[nodiscard]] std::uint64_t choose_step_count(std::optional<std::uint64_t> rank_count) const;

  // Returns the job's partition, and reads ahead of the events of `rank` from now on. Throws InputError if a shard that
  // holds them is missing, foreign or truncated, unless InputConfig::host_table lets it come from another host.
  Partition select_rank(std::uint64_t step_count, std::uint64_t rank_count, std::uint64_t rank) {
    return select_steps(step_count, rank_count, rank, 0, step_count);
  }
  // The same for the steps [first_step, end_step), of any rank. Each call replaces the previous selection.
  Partition select_steps(std::uint64_t step_count, std::uint64_t rank_count, std::uint64_t rank,
                         std::uint64_t first_step, std::uint64_t end_step);
  // See EventReader. A read that cannot reach a host with its events throws RecoveryRequest instead of waiting long.
  [[nodiscard]] std::optional<std::string> wait_for_step(std::uint64_t step, std::chrono::nanoseconds timeout) const {
    return reader_->wait_for_step(step, timeout);
  }

  // Returns the events at the start of the nonempty `range`: at least one, valid until the next read.
  [[nodiscard]] std::span<const Event> read_events(EventRange range);

  void read_block(EventRange range, EventBlock& block) {
    block.reset(std::min<std::uint64_t>(range.end - range.begin, EventBlock::kCapacity));
    if (generator_ && renumbering_.is_identity()) return generator_->generate_block(range.begin, block);
    visit_events({range.begin, range.begin + block.event_count},
                 [&](std::uint64_t index, const Event& event) { block.set_event(index - range.begin, event); });
  }

  // Calls visit(index, event) for each event of `range`, in order.
  template <typename Visitor>
  void visit_events(EventRange range, Visitor&& visit) {
    std::uint64_t index = range.begin;
    if (generator_ && renumbering_.is_identity()) {
      for (; index < range.end; ++index) {
        visit(index, generator_->get_event(index));
      }
    }
    while (index < range.end) {
      for (const Event& event : read_events({index, range.end})) {
        visit(index++, event);
      }
    }
  }

 private:
  void load_opening_books();

  std::optional<EventGenerator> generator_;
  BookRenumbering renumbering_;  // From the books of reader_.
  std::unique_ptr<EventReader> reader_;
  std::uint64_t event_count_;
  std::uint64_t fingerprint_;
  std::uint32_t host_count_;
  std::string opening_path_;
  std::vector<std::string> book_names_;
  std::vector<AffineState> opening_books_;  // Of the first books.
};

}  // namespace rankscan::replay
