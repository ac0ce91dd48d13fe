// Tells which trades of the converted files precede an event whose stated amount depends on the position.
#pragma once

#include <cstdint>
#include <map>

#include "replay/reconciliation/input_layout.hpp"

namespace rankscan::replay {

class StoredAmounts {
 public:
  explicit StoredAmounts(const InputLayout& layout) noexcept : layout_(layout) {}

  // `trade` is a row of a converted file. Returns true if `book` may have such an event after it in that file.
  [[nodiscard]] bool may_depend_on(const Row& trade, std::uint32_t book) {
    const auto [file, is_new] = last_event_times_.try_emplace(trade.file_index);
    if (is_new) {
      for (const auto& [index, history] : layout_.files[trade.file_index].stored_history.value().books) {
        if (history.position.has_constraints()) file->second.emplace(index, history.last_position_event_time);
      }
    }
    const auto entry = file->second.find(book);
    return entry != file->second.end() && !Reversals{trade.time, {}}.follow_event(entry->second);
  }

 private:
  const InputLayout& layout_;
  std::map<std::uint32_t, std::map<std::uint32_t, EventTime>> last_event_times_;  // By file, and then by book.
};

}  // namespace rankscan::replay
