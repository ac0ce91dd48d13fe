// The ordered events of a replay, generated or read from a binary trade file.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>

#include "replay/config.hpp"
#include "replay/generator.hpp"
#include "replay/input/trade_file.hpp"
#include "replay/partition.hpp"

namespace rankscan::replay {

class EventSource {
 public:
  explicit EventSource(const InputConfig& config);

  [[nodiscard]] bool is_generated() const noexcept { return generator_.has_value(); }
  [[nodiscard]] std::uint64_t get_event_count() const noexcept { return event_count_; }
  [[nodiscard]] std::size_t get_book_count() const noexcept { return book_count_; }
  // Identifies the events, together with the two counts.
  [[nodiscard]] std::uint64_t get_fingerprint() const noexcept { return fingerprint_; }
  [[nodiscard]] std::string get_symbol(std::size_t book) const;

  void read_block(EventRange range, EventBlock& block) {
    block.event_count = std::min<std::uint64_t>(range.end - range.begin, EventBlock::kCapacity);
    if (generator_) return generator_->generate_block(range.begin, block);
    visit_events({range.begin, range.begin + block.event_count},
                 [&](std::uint64_t index, const Event& event) { block.set_event(index - range.begin, event); });
  }

  // Calls visit(index, event) for each event of `range`, in order.
  template <typename Visitor>
  void visit_events(EventRange range, Visitor&& visit) {
    std::uint64_t index = range.begin;
    if (generator_) {
      for (; index < range.end; ++index) {
        visit(index, generator_->get_event(index));
      }
    } else {
      file_->visit_events(range.begin, range.end, [&](const Event& event) { visit(index++, event); });
    }
  }

 private:
  std::optional<EventGenerator> generator_;
  std::unique_ptr<TradeFile> file_;
  std::uint64_t event_count_ = 0;
  std::size_t book_count_ = 0;
  std::uint64_t fingerprint_ = 0;
};

}  // namespace rankscan::replay
