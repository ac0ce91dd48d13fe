// --generate divides a step unevenly among the ranks, and shards of the same events divide it evenly. Both have one
// fingerprint, but a rank's stored records fit only the division that wrote them.
#pragma once

#include <vector>

#include "rankscan/output.hpp"
#include "replay/config.hpp"
#include "replay/input/partition.hpp"
#include "replay/record.hpp"
#include "storage/format/part_reader.hpp"

namespace rankscan::replay {

// `extent` is intact.
// Returns nullopt for a continuation, which only a run that has started with its whole identity has.
[[nodiscard]] std::optional<std::vector<Record>> read_stored_records(storage::PartReader& reader,
                                                                     storage::Extent extent);

// For a directory whose manifest lacks that parameter. Throws std::runtime_error unless its records show that they fit
// `partition`. The stored rank counts replace its own. With `input`, the events decide where the records alone do not.
void check_stored_step_division(const storage::Directory& directory, Partition partition,
                                const InputConfig* input = nullptr);

// For a reader. A job may have completed such a run with the other division, without a host that refused it. If one
// directory proves a division, this removes those that may lack its records, and throws if one contradicts it.
void remove_directories_of_other_division(std::vector<storage::Directory>& directories, Partition partition);

}  // namespace rankscan::replay
