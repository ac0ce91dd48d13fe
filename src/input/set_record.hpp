// The commit record of a data set. It lists the chunks that make up the cells, but not where they are stored.
#pragma once

#include <algorithm>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "base/field_codec.hpp"
#include "input/fragment.hpp"
#include "storage/io/directory.hpp"

namespace rankscan::input {

struct IdentityEntry {
  std::string name;
  std::string value;

  static auto get_fields(auto& self) { return std::tie(self.name, self.value); }
};

[[nodiscard]] std::vector<IdentityEntry> make_identity_entries(const RunIdentity& identity);

// What is known before any task has run.
struct SetDefinition {
  std::vector<IdentityEntry> identity{};
  std::uint64_t step_count = 0;
  std::uint64_t partition_count = 0;
  std::uint64_t task_count = 0;
  std::uint64_t task_name_hash = 0;
  std::string metadata{};

  // The names of the set's files begin with it.
  [[nodiscard]] std::uint64_t compute_key() const;
  [[nodiscard]] RunIdentity get_identity() const;
  // All of it as names and values, for comparisons and messages.
  [[nodiscard]] RunIdentity list_settings() const;

  static auto get_fields(auto& self) {
    return std::tie(self.identity, self.step_count, self.partition_count, self.task_count, self.task_name_hash,
                    self.metadata);
  }
};

struct SetRecord {
  SetDefinition definition{};
  std::uint64_t origin_id = 0;                      // Of the job and the call that have written it. A restart keeps it.
  std::uint64_t copy_count = 1;                     // That the set had at its commit. Lost copies are replaced.
  std::vector<ChunkDescriptor> chunks{};            // In the order of the cells' bytes.
  std::vector<std::uint32_t> chunk_counts{};        // By task.
  std::vector<std::vector<std::byte>> summaries{};  // By task.
  // Of the sets that it replaces. Their files are removed after its commit, and they count as absent beside it.
  std::vector<std::uint64_t> replaced_origin_ids{};

  [[nodiscard]] std::uint64_t compute_fingerprint() const;
  // It also covers the definition and the summaries.
  [[nodiscard]] std::uint64_t compute_content_hash() const;

  static auto get_fields(auto& self) {
    return std::tuple_cat(
        std::tie(self.definition, self.origin_id, self.copy_count, self.chunks, self.chunk_counts, self.summaries),
        std::tuple(mark_added_in<3>(self.replaced_origin_ids)));
  }
};

// True if `other` replaces `record`. Both are a SetRecord or a summary of one.
template <typename Record>
[[nodiscard]] bool is_replaced_by(const Record& record, const Record& other) {
  // A program that returns to a mark can write the earlier set again.
  return std::ranges::count(other.replaced_origin_ids, record.origin_id) != 0 &&
         std::ranges::count(record.replaced_origin_ids, other.origin_id) == 0;
}

[[nodiscard]] std::vector<std::byte> encode_set_record(const SetRecord& record);
// Returns nullopt if `bytes` are damaged. Throws Error(kInvalidArgument) for an intact record of another version.
[[nodiscard]] std::optional<SetRecord> decode_set_record(Bytes bytes);

// Returns nullopt if the file is missing or damaged.
[[nodiscard]] std::optional<SetRecord> read_set_record(const storage::Directory& directory, const std::string& name);
// Returns the directory's intact records. A damaged one causes a warning.
[[nodiscard]] std::vector<SetRecord> read_set_records(const storage::Directory& directory);

// "the NAME is A, but B was expected", for the first name whose values differ. Empty if only their order does.
[[nodiscard]] std::string describe_difference(const RunIdentity& found, const RunIdentity& expected);
// For two sets with these settings, which differ in them or in their cells.
[[nodiscard]] std::string describe_different_sets(std::string_view location, const RunIdentity& found,
                                                  const RunIdentity& expected);

}  // namespace rankscan::input
