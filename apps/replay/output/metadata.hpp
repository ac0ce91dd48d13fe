// The replay's part of an output directory's manifest: the layout of a record, and the names of the books.
#pragma once

#include <array>
#include <string>
#include <string_view>
#include <vector>

#include "replay/event_source.hpp"

namespace rankscan::replay {

// By EventKind.
inline constexpr std::array<std::string_view, 6> kRecordKindNames{"trade", "financing",      "dividend",
                                                                  "split", "fee-settlement", "close-out"};

// By book index. Both are empty in format version 1, and `accounts` is if no book has an account.
struct BookLabels {
  std::vector<std::string> symbols;
  std::vector<std::string> accounts;
};

[[nodiscard]] std::string encode_metadata(const EventSource& source);
// Throws InputError if the metadata is not that of a replay.
[[nodiscard]] BookLabels decode_metadata(std::string_view metadata);

}  // namespace rankscan::replay
