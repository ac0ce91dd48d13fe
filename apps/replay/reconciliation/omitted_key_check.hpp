// An amendment that is refused or accepted according to whether a row that no block has defines a key.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <tuple>

#include "replay/hash.hpp"
#include "replay/reconciliation/hidden_amendments.hpp"

namespace rankscan::replay {

[[nodiscard]] inline std::uint64_t hash_omitted_key(std::string_view key) {
  return hash_bytes(std::as_bytes(std::span(key)));
}

struct OmittedKeyCheck {
  // The first two are refused if the key is absent, and the others if it is present.
  enum class Kind : std::uint8_t {
    kCorrection,      // Into an omitted book, and without a trade among the rows that the filters select.
    kScopedConflict,  // A hidden amendment that states another book than the kept trade with its key.
    kReversal,        // A booked one.
    kReinstatement,   // A hidden reversal, after which a kept row books its key.
  };

  Kind kind = Kind::kCorrection;
  std::string omitted_key;   // As in RowBatch::omitted_keys.
  HiddenConflict amendment;  // A correction or a booked reversal has only its key, index and source.

  [[nodiscard]] bool is_refused(bool is_key_present) const noexcept {
    return is_key_present == (kind == Kind::kReversal || kind == Kind::kReinstatement);
  }
  [[nodiscard]] std::string describe_refusal(const InputLayout& layout) const;

  [[nodiscard]] std::uint64_t get_partition_key() const { return hash_omitted_key(omitted_key); }
  static auto get_fields(auto& self) { return std::tie(self.kind, self.omitted_key, self.amendment); }
};

// `conflict` has a scope_hash.
[[nodiscard]] OmittedKeyCheck make_conflict_check(HiddenConflict conflict, bool has_global_keys);

}  // namespace rankscan::replay
