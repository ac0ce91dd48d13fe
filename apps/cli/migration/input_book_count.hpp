// The fingerprint of --generate and its shards does not cover --books, and earlier releases stored only the book count
// after the merge with the opening books.
#pragma once

#include <optional>

#include "replay/event_source.hpp"
#include "replay/snapshot.hpp"
#include "storage/io/directory.hpp"

namespace rankscan::replay {

// For a directory whose manifest lacks kInputBookCountName, and whose latest checkpoint is `checkpoint`. Throws
// std::runtime_error unless it stores nothing, or its content shows that it stems from the events of `config`.
void check_stored_input_book_count(const storage::Directory& directory, const std::optional<Snapshot>& checkpoint,
                                   const ReplayConfig& config);

// Throws std::runtime_error unless `checkpoint` and all intact records equal those of a sequential replay. Throws
// InputError if it cannot read the events.
void check_stored_content(const storage::Directory& directory, const std::optional<Snapshot>& checkpoint,
                          const ReplayConfig& config);

}  // namespace rankscan::replay
