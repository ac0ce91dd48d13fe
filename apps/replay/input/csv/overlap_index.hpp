// Finds the rows of earlier files that a row may repeat, although no equal identifier and time show that it does.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <unordered_map>
#include <vector>

#include "replay/input/book_table.hpp"

namespace rankscan::replay {

class OverlapIndex {
 public:
  // `key` is a hash of the values that a repetition has too.
  void add_row(std::uint64_t key, std::uint64_t row, const RowTime& time);
  // The latest row with `key` that may have the time `time`, and that satisfies `is_candidate`.
  [[nodiscard]] std::optional<std::uint64_t> find_row(std::uint64_t key, const RowTime& time,
                                                      const std::function<bool(std::uint64_t)>& is_candidate) const;

 private:
  struct Entry {
    std::uint64_t row = 0;
    RowTime time;
  };
  struct Group {
    std::vector<Entry> entries;
    bool is_ascending = true;  // A time after the last entry then needs one comparison.
  };

  std::unordered_map<std::uint64_t, Group> groups_;
};

}  // namespace rankscan::replay
