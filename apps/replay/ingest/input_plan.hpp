// The first stages: they read the header of each file, identify its contents and divide it into ranges.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "replay/csv/trade_source.hpp"
#include "replay/ingest/event_set.hpp"
#include "replay/ingest/file_version.hpp"
#include "replay/ingest/stage_runner.hpp"

namespace rankscan::replay {

// Of a directory of shards that no single host needs to have in full.
enum class DirectoryKind : std::uint8_t { kNone, kDataSet, kLegacyShare };

struct StoredFile {
  InputDescription description;  // Its metadata has the names that the schema makes of the stored ones.
  std::uint64_t description_hash = 0;
  std::vector<std::size_t> kept_indices{};  // The index in the input of each of its kept columns.
  std::size_t kept_column_count = 0;        // Of the input up to this file.
  DirectoryKind directory_kind = DirectoryKind::kNone;
  std::shared_ptr<const IngestedInput> events{};  // Set by open_distributed_inputs. Any host can read them.
};

struct PlannedFile {
  InputFile input;
  FileDescription description{};
  std::shared_ptr<const StoredFile> stored{};
  FileVersion version{};          // Without ranges for a directory.
  bool needs_hash = false;        // The version has only the head of this undivided file.
  bool is_surveyed_here = false;  // By this process. All other members are equal on all ranks.
  // Of the bytes, or of the events of a stored file. They follow each other.
  std::vector<FileRange> ranges{};
  std::uint64_t estimated_row_count = 0;
};

enum class ContentHashing : std::uint8_t {
  kNone,          // The job has one host, and its result is not reused.
  kFirst,         // The plan has the hashes of all files.
  kWhileParsing,  // The task that parses an undivided file hashes it, which saves reading it twice.
};

struct InputPlan {
  Schema schema;                // With which the rows are reconciled.
  ReconciliationLimits limits;  // With a block_row_count.
  // Whether the versions have hashes of the contents.
  bool has_hashes = false;
  std::vector<PlannedFile> files{};  // Without those that are empty, and may be.
  std::string error{};               // Of the file after them, if it is not empty.
  std::string error_notice{};        // For the columns of that file, if they are known.
  std::vector<std::string> kept_column_names{};
  std::uint64_t estimated_row_count = 0;
  std::uint64_t options_hash = 0;
  std::vector<FileVersion> empty_file_versions{};  // Of those that `files` omits, in order.

  // Of the options, and of the contents as far as the versions cover them.
  [[nodiscard]] RunIdentity make_identity(const TradeInput& input) const;
};

// Throws InputError for a list of files that is invalid as a whole.
[[nodiscard]] InputPlan plan_input(StageRunner& stages, ContentHashing hashing);

// Collective. It precedes the parse of a plan of several hosts, and waits for those that have the only copy of a shard.
void open_distributed_inputs(StageRunner& stages, InputPlan& plan);

[[nodiscard]] InputFile make_input_file(const TradeInput& input, std::size_t path_index);
// Whether this host may read its copy; if not, errno has the cause. A job of one host must not wait for a missing file,
// so all its files count as available.
[[nodiscard]] bool is_file_available(const InputFile& file, bool has_one_host);
void warn_of_unreadable_copy(const InputFile& file, const std::string& cause);

}  // namespace rankscan::replay
