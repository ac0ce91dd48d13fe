// The ordered events of a replay, generated or stored, and the books that they start from.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <span>
#include <stop_token>
#include <string>
#include <vector>

#include "rankscan/affine.hpp"
#include "replay/book_table.hpp"
#include "replay/config.hpp"
#include "replay/generator.hpp"
#include "replay/input/book_renumbering.hpp"
#include "replay/input/book_row.hpp"
#include "replay/input/cell_decoder.hpp"
#include "replay/input/event_stream.hpp"
#include "replay/input/partition.hpp"

namespace rankscan::replay {

// The events that `config` selects, without its opening books. `stop_token` ends a wait for another host.
[[nodiscard]] std::unique_ptr<EventReader> open_event_reader(const InputConfig& config,
                                                             std::stop_token stop_token = {});

// The books are numbered as in a BookTable. Not thread-safe.
class EventSource {
 public:
  explicit EventSource(const InputConfig& config, std::stop_token stop_token = {});

  [[nodiscard]] const std::optional<EventGenerator>& get_generator() const noexcept { return generator_; }
  [[nodiscard]] bool is_generated() const noexcept { return generator_.has_value(); }
  [[nodiscard]] std::uint64_t get_event_count() const noexcept { return totals_.event_count; }
  [[nodiscard]] std::size_t get_book_count() const noexcept { return books_.get_book_count(); }
  [[nodiscard]] std::size_t get_opening_book_count() const noexcept { return books_.get_opening_states().size(); }
  // The books of the events, without those that only the opening books have.
  [[nodiscard]] std::size_t get_input_book_count() const noexcept { return totals_.book_count; }
  // Identifies the events and the opening books, together with the counts of the events and of their books.
  [[nodiscard]] std::uint64_t get_fingerprint() const noexcept { return books_.get_fingerprint(); }
  [[nodiscard]] std::string get_symbol(std::size_t book) const;
  // Empty if the books have no accounts.
  [[nodiscard]] std::string get_account(std::size_t book) const;
  // The state of every book before event 0.
  [[nodiscard]] std::vector<AffineState> get_opening_books() const;
  // `input_book` is the index that the input's events have.
  [[nodiscard]] Int128 get_opening_position(std::uint32_t input_book);
  // The rows of the closing file. It reads the opening file and the input's metadata again.
  [[nodiscard]] std::vector<BookRow> list_closing_books(std::span<const AffineState> states) const;
  // With the names of the input's books.
  [[nodiscard]] std::vector<BookRow> read_opening_rows() const;
  // From the indices that the input's events have.
  [[nodiscard]] const BookRenumbering& get_renumbering() const noexcept { return renumbering_; }
  [[nodiscard]] EventReader& get_reader() const noexcept { return *reader_; }

  [[nodiscard]] Partition make_partition(std::uint64_t step_count, std::uint64_t partition_count) const noexcept {
    return {totals_.event_count, step_count, partition_count, is_generated()};
  }
  // Reads ahead of the events of `rank` from now on.
  void select_rank(std::uint64_t step_count, std::uint64_t rank_count, std::uint64_t rank) {
    reader_->prepare_reads({make_partition(step_count, rank_count), rank, host_count_});
  }
  // All later reads are of `range`, whose events are in `cell`, until the next call.
  void select_cell(Bytes cell, EventRange range);
  [[nodiscard]] bool has_cell() const noexcept { return cell_decoder_ != nullptr; }
  // The events of `range` with their annotations, which is the cell if there is one. Valid until the next call.
  [[nodiscard]] Bytes read_runs(EventRange range);

  // Returns the events at the start of the nonempty `range`: at least one, valid until the next read.
  [[nodiscard]] std::span<const Event> read_events(EventRange range);

  // Returns null unless the selected cell has a whole run of trades at the start of the nonempty `range`. Their books
  // are those of the input.
  [[nodiscard]] const PackedTrades* view_trades(EventRange range) {
    return cell_decoder_ ? cell_decoder_->view_trades(range) : nullptr;
  }

  // Reads at least one event at the start of the nonempty `range`. A block ends with its run.
  void read_block(EventRange range, EventBlock& block) {
    range.end = std::min<std::uint64_t>(range.end, range.begin + EventBlock::kCapacity);
    if (generator_ && renumbering_.is_identity() && !cell_decoder_) {
      block.reset(range.end - range.begin);
      return generator_->generate_block(range.begin, block);
    }
    const std::span<const Event> events = read_events(range);
    block.reset(events.size());
    for (std::size_t index = 0; index < events.size(); ++index) block.set_event(index, events[index]);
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
  [[nodiscard]] BookTable load_books(const InputConfig& config) const;

  std::optional<EventGenerator> generator_;
  std::unique_ptr<EventReader> reader_;
  std::unique_ptr<CellDecoder> cell_decoder_;  // Null until select_cell.
  std::vector<std::byte> runs_;
  EventTotals totals_;
  std::uint32_t host_count_;
  std::string opening_path_;
  BookTable books_;
  BookRenumbering renumbering_;  // From the books of reader_.
};

// The default of --steps for events that have no stored step count.
[[nodiscard]] std::uint64_t choose_default_step_count(const Surcharge& surcharge, std::uint64_t event_count,
                                                      std::uint64_t book_count, std::uint64_t partition_count);

}  // namespace rankscan::replay
