// All changes to the commit records of a directory, and all removals of a data set's files. A removal names an origin,
// and never a key.
#pragma once

#include <span>

#include "input/set_file_name.hpp"
#include "input/set_record.hpp"

namespace rankscan::input {

// Durably stores the record, unless the directory has it. The intact record of another origin stays.
void publish_set_record(const storage::Directory& directory, const SetRecord& record);
// After publish_set_record. The origin's files can then never count as abandoned, even if the record is lost.
void remove_claims(const storage::Directory& directory, std::uint64_t origin_id);

// Removes each record before its files, so that a set that is partly removed is absent.
void remove_sets(const storage::Directory& directory, std::span<const std::uint64_t> origin_ids);
// Once all hosts have published `record`: removes the sets that it replaces, and takes over their record's name.
void complete_replacement(const storage::Directory& directory, const SetRecord& record,
                          std::span<const std::uint64_t> replaced_origin_ids);

// Removes the uncommitted sets whose claim no process has locked, except those of `kept_origin_ids`. It also keeps
// those of other communicators of the job of `writer`, and of other jobs that run on this machine, since they may be
// open while their leader is being replaced.
void remove_abandoned_sets(const storage::Directory& directory, SetWriter writer,
                           std::span<const std::uint64_t> kept_origin_ids);

}  // namespace rankscan::input
