// The replay's part of an output directory's manifest: the layout of a record, and the names that it refers to.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "replay/input/event_batch.hpp"

namespace rankscan::replay {

// By EventKind.
inline constexpr std::array<std::string_view, 6> kRecordKindNames{"trade", "financing",      "dividend",
                                                                  "split", "fee-settlement", "close-out"};

// By book index. Both are empty in format version 1, and `accounts` is if no book has an account.
struct BookLabels {
  std::vector<std::string> symbols;
  std::vector<std::string> accounts;
};

// Versions 0.3.0 and earlier stored only the labels.
struct ReplayMetadata {
  BookLabels labels;
  bool has_events = false;  // Whether the run began with extents that have their events.
  bool has_times = false;
  std::vector<std::string> source_files{};  // As in InputMetadata, like the next two.
  std::vector<std::string> key_column_names{};
  std::vector<std::string> kept_column_names{};
};

// `labels` has an account for each book, which may be empty. Generated events have a default `input`.
[[nodiscard]] std::string encode_metadata(BookLabels labels, const InputMetadata& input);
// Returns nullopt if the metadata is not that of a replay.
[[nodiscard]] std::optional<ReplayMetadata> decode_metadata(std::string_view metadata);
// Returns a replay's metadata without its run_version, which a resume may raise. Any other text is unchanged.
[[nodiscard]] std::string remove_run_version(std::string_view metadata);

}  // namespace rankscan::replay
