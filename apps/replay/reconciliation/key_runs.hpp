// Keeps most rows of a frequent key out of the key join.
//
// A run is the new trades of one block with one key and scope, and no amendment of any key between them. After its
// second row, the key is refused with DuplicatePolicy::kRefuse and ambiguous with kKeep, whatever follows in the run.
// With kSkip, a row that equals the previous one is skipped. The join needs the last row too, which messages name.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <unordered_set>
#include <vector>

#include "replay/reconciliation/input_layout.hpp"

namespace rankscan::replay {

struct KeyRunOutput {
  // `omitted_row_count` is that of the run since its previous sent row.
  std::function<void(Row row, std::uint32_t omitted_row_count)> send_row;
  std::function<void(std::uint64_t row_index)> skip_row;  // For an omitted row that DuplicatePolicy::kSkip removes.
};

class KeyRunFilter {
 public:
  // `amendment_count` is that of the whole input.
  KeyRunFilter(const Schema& schema, std::uint64_t amendment_count, KeyRunOutput output);

  // Takes all rows of one block that the join would compare, in their order.
  void add_row(Row row);
  void finish_block();

 private:
  struct Run {
    std::uint64_t earlier_amendment_count = UINT64_MAX;  // Of the block.
    std::string key;
    std::uint64_t scope = 0;
    bool has_second_row = false;
    // Of the latest row.
    Event event;
    EventTime time;
    Currency currency;
    std::optional<Row> unsent_row;
    bool repeats_previous_row = false;

    std::uint32_t omitted_row_count = 0;
    std::unordered_set<std::uint64_t> event_hashes;  // Only with DuplicatePolicy::kSkip.
  };

  // Whether no further row of `run` can change the outcome, because it is refused or only makes its key ambiguous.
  [[nodiscard]] bool is_decided(const Run& run) const noexcept;
  void continue_run(Run& run, const Row& row);
  void send_unsent_row(Run& run) const;

  bool skips_duplicates_;
  bool has_global_keys_;
  std::uint64_t input_amendment_count_;
  KeyRunOutput output_;
  std::uint64_t block_amendment_count_ = 0;
  std::vector<Run> runs_;  // By a hash of the key and the scope. A run ends when another takes its element.
};

}  // namespace rankscan::replay
