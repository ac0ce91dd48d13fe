// The join of rows by their keys, which matches each cancellation, correction and repetition with its trade at any
// distance. It compares the bytes of the keys, so a collision of their hashes changes nothing.
//
// It has three partitioned sorts, of only the rows that the hash filter has selected:
// 1. By key. The first row with a key defines it, and each amendment gets the row that defines its reference.
// 2. By that row, if it is a correction with a key of its own. Pointer jumping finds the trade at the start of such a
//    chain in a logarithmic number of rounds. The rows of the chain stay in their blocks until then.
// 3. By trade. Its amendments apply in order. For a trade without such a chain, that is a part of the first sort.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <tuple>
#include <utility>
#include <vector>

#include "replay/reconciliation/earliest_error.hpp"
#include "replay/reconciliation/external_sorter.hpp"
#include "replay/reconciliation/input_layout.hpp"
#include "replay/reconciliation/omitted_key_check.hpp"
#include "replay/reconciliation/restored_ranges.hpp"

namespace rankscan::replay {

// With filters, each use of a key has a copy in this scope, where it meets the amendments that a filter omits.
inline constexpr std::uint32_t kFilterScope = UINT32_MAX;

struct KeyUse {
  std::uint64_t hash = 0;  // Equal for all spellings of the key.
  bool is_reference = false;
  std::uint32_t scope = 0;  // The book of an undeclared key.
  Row row;
  std::uint32_t omitted_row_count = 0;  // As in KeyRunOutput.

  [[nodiscard]] const std::string& get_key() const noexcept {
    return is_reference ? row.amendment.referenced_key : row.key;
  }
  static auto get_fields(auto& self) {
    return std::tie(self.hash, self.is_reference, self.scope, self.row, self.omitted_row_count);
  }
  friend bool operator<(const KeyUse& left, const KeyUse& right) {
    if (left.hash != right.hash) return left.hash < right.hash;
    return std::tie(left.scope, left.get_key(), left.row.index) <
           std::tie(right.scope, right.get_key(), right.row.index);
  }
};

// It has no values of a row, because each round of pointer jumping writes all links again.
struct ChainLink {
  // What the row `other_index` is to the amendment `row_index`. An amendment has at most one link of the first three.
  enum class Kind : std::uint8_t {
    kTrade,              // Its trade, and the amendment is already a TradeRow.
    kTradeOfUnsentRow,   // Its trade, and the amendment must be fetched from its block.
    kEarlierCorrection,  // The earliest known correction of its chain.
    kLaterAmendment,     // One whose kEarlierCorrection it is.
  };

  std::uint64_t row_index = 0;
  Kind kind = Kind::kTrade;
  std::uint64_t other_index = 0;
  std::uint32_t trade_partition = 0;  // With the first two kinds.

  // Neighbouring rows share a partition, so that their links compress better.
  [[nodiscard]] std::uint64_t get_partition_key() const noexcept { return hash_object(row_index / 256); }
  static auto get_fields(auto& self) {
    return std::tie(self.row_index, self.kind, self.other_index, self.trade_partition);
  }
  friend bool operator<(const ChainLink& left, const ChainLink& right) { return get_fields(left) < get_fields(right); }
};

// A trade itself, an amendment of it, or a repetition.
struct TradeRow {
  std::uint64_t trade_index = 0;
  Row row;

  static auto get_fields(auto& self) { return std::tie(self.trade_index, self.row); }
  friend bool operator<(const TradeRow& left, const TradeRow& right) {
    return std::tie(left.trade_index, left.row.index) < std::tie(right.trade_index, right.row.index);
  }
};

struct JoinCounts {
  std::uint64_t cancellation_count = 0;
  std::uint64_t correction_count = 0;
  std::uint64_t reversal_count = 0;
  std::uint64_t duplicate_count = 0;  // Of skipped rows.

  void add_counts(const JoinCounts& other) noexcept {
    cancellation_count += other.cancellation_count;
    correction_count += other.correction_count;
    reversal_count += other.reversal_count;
    duplicate_count += other.duplicate_count;
  }
};

// What one partition of a sort has found.
struct JoinSummary {
  JoinCounts counts;
  std::uint64_t trade_row_count = 0;
  bool has_unresolved_link = false;  // The links need another round.
  bool has_unsent_row = false;       // A link is of the kind kTradeOfUnsentRow.
  EarliestError error;
  std::uint64_t key_check_count = 0;  // Of the calls of JoinOutput::add_key_check.
  std::vector<RestoredRange> restored_ranges;

  void add_summary(const JoinSummary& other);
  static auto get_fields(auto& self) {
    return std::tie(self.counts, self.trade_row_count, self.has_unresolved_link, self.has_unsent_row, self.error,
                    self.key_check_count, self.restored_ranges);
  }
};

// All sorts together give a row at most one edit.
struct JoinOutput {
  std::function<void(const RowEdit&)> add_edit;
  std::function<void(const ChainLink&)> add_link;
  std::function<void(const TradeRow&)> add_trade_row;
  std::function<void(const OmittedKeyCheck&)> add_key_check;  // Only the first sort calls it.
  // Of the first sort, and so of the third for its trades. Their rows then need not be divided again.
  std::uint32_t partition = 0;
};

// The value of KeyUse::hash.
[[nodiscard]] std::uint64_t hash_key_use(const InputLayout& layout, const KeyUse& use);
// The input of the first sort, for a row that amends a trade or that the filter has selected.
void add_key_uses(const InputLayout& layout, Row row, const std::function<void(KeyUse&)>& add_use,
                  std::uint32_t omitted_row_count = 0);

// Each takes all records of one partition. The first also checks the spellings of the keys.
[[nodiscard]] JoinSummary resolve_keys(const InputLayout& layout, ExternalSorter<KeyUse>& uses,
                                       const JoinOutput& output);
[[nodiscard]] JoinSummary follow_links(const InputLayout& layout, ExternalSorter<ChainLink>& links,
                                       const JoinOutput& output);
[[nodiscard]] JoinSummary amend_trades(const InputLayout& layout, ExternalSorter<TradeRow>& rows,
                                       const JoinOutput& output);

}  // namespace rankscan::replay
