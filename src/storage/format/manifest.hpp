// manifest.json, which describes an output directory and assigns it to one run. Only its metadata ever changes.
#pragma once

#include <cstdint>
#include <optional>
#include <stdexcept>
#include <string>
#include <string_view>
#include <vector>

#include "rankscan/output.hpp"
#include "storage/io/directory.hpp"

namespace rankscan::storage {

inline constexpr const char* kInitialChecksumName = "initial carry's checksum";

inline constexpr std::uint32_t kFormatVersion = 2;  // Of blocks and checkpoints.
inline constexpr std::string_view kManifestName = "manifest.json";

// The part files of format version 1 that belong to a migrated run.
struct Version1Parts {
  std::uint64_t identity_checksum = 0;   // Of the identity in their headers.
  std::uint64_t durable_step_count = 0;  // The step of their checkpoint.
};

// What all directories of a run copy from its first one.
struct RunStart {
  std::uint64_t run_id = 0;
  std::uint64_t origin_id = 0;
  std::uint64_t group_host_count = 0;
  std::uint64_t has_earlier_format = 0;  // 1 if release 0.3 or an earlier one has started the run.

  // Attempts that have started on separate disks can differ in it. Each then ignores the blocks of the other.
  using BlockKey = std::pair<std::uint64_t, std::uint64_t>;
  [[nodiscard]] BlockKey get_block_key() const noexcept { return {run_id, group_host_count}; }
};

// The file shows that it was a manifest, but is not intact.
class DamagedManifest : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

struct Manifest {
  // Every checkpoint and block carries it, and those with another one are ignored. It is a hash of the whole identity
  // with which the run started, or identity_id if the run started before manifest version 3.
  std::uint64_t run_id = 0;
  std::uint64_t identity_id = 0;  // A hash of the identity without added_identity.
  // The launch id under which the run started. It tells runs of one identity apart. 0 before manifest version 3.
  std::uint64_t origin_id = 0;
  RunIdentity identity;
  std::uint64_t step_count = 0;
  // Of the job that created the directory. Each block has its own, which a later job may change. 0 before version 4.
  std::uint32_t partition_count = 0;
  // Determines the groups of partitions; see find_partition_group. Every block carries it, like run_id.
  std::uint32_t group_host_count = 0;
  // False in all directories of a run that began before version 4: its last checkpoint alone may finish it.
  bool needs_commit_record = false;
  std::string metadata;
  std::uint64_t metadata_version = 0;  // It grows with each job that has other metadata. Readers use the greatest.
  // The launchers of the job that created the directory. Their restarted ranks continue the run without `resume`.
  std::vector<std::uint64_t> launch_ids;
  std::uint64_t directory_id = 0;    // Random. Hosts with different ids do not share the directory.
  bool is_before_version_4 = false;  // Of the file from which it was read.
  std::optional<Version1Parts> version_1_parts;
  RunIdentity added_identity;          // Of the options that made this manifest. It is stored as a part of `identity`.
  bool has_complete_identity = false;  // Likewise. It is not stored.
  std::string variable_step_count_name{};  // Likewise.
  // Neither are these. Release 0.4 did not number the entries with one name, and stored only the last of them.
  std::uint64_t unordered_identity_id = 0;
  RunIdentity unordered_identity{};  // Reversed.

  [[nodiscard]] RunStart get_start() const noexcept {
    return {run_id, origin_id, group_host_count, needs_commit_record ? 0U : 1U};
  }
  void set_start(const RunStart& start) noexcept {
    run_id = start.run_id;
    origin_id = start.origin_id;
    group_host_count = static_cast<std::uint32_t>(start.group_host_count);
    needs_commit_record = start.has_earlier_format == 0;
  }
  // True if the program has named a parameter.
  [[nodiscard]] bool has_program_identity() const noexcept;
};

// The order of the parameters does not matter, so make_manifest numbers those that have one name.
[[nodiscard]] std::uint64_t hash_identity(const RunIdentity& identity);
// False if `identity` is empty, apart from what a binding has added.
[[nodiscard]] bool has_program_parameter(const RunIdentity& identity) noexcept;

// Adds the step count to the identity, and the partition count unless the options allow another.
[[nodiscard]] Manifest make_manifest(const OutputOptions& options, std::uint64_t step_count, int partition_count);
// Returns the step count with which make_manifest gives `run_id` as its run_id or identity_id. `options` allows another
// rank count, and its identity has the step count too, as `parameter_name`.
[[nodiscard]] std::optional<std::uint64_t> find_step_count(const OutputOptions& options,
                                                           std::string_view parameter_name, std::uint64_t run_id,
                                                           std::uint64_t max_step_count);

// Both throw an error that names `origin`, the first parameter that differs, and both of its values. check_same_run
// does not compare run_id and origin_id, which a job takes from the stored run.
void check_same_identity(const RunIdentity& found, const RunIdentity& expected, std::string_view origin);
void check_same_run(const Manifest& found, const Manifest& expected, std::string_view origin);
// True if `expected` has a variable_step_count_name, and `found` differs from it only in the step count.
[[nodiscard]] bool has_other_step_count(const Manifest& found, const Manifest& expected);
// Throws if nothing shows that the run `found` has the operator and the initial carry of `expected`.
void check_resumable_run(const Manifest& found, const Manifest& expected, std::string_view origin);
// Throws unless the directories of two starts with the identity of `run` have the same output. If the program has named
// no parameter, equal identities are no evidence of that.
void check_same_start(RunStart found, RunStart expected, const Manifest& run, std::string_view origin);

[[nodiscard]] std::vector<std::byte> encode_manifest(const Manifest& manifest);
// Throws an error that names `origin` unless the content is an intact manifest of version 2 to 4.
[[nodiscard]] Manifest decode_manifest(std::span<const std::byte> content, std::string_view origin);

[[nodiscard]] std::optional<Manifest> read_manifest(const Directory& directory);
// The same, but a damaged manifest counts as missing.
[[nodiscard]] std::optional<Manifest> read_intact_manifest(const Directory& directory);
[[nodiscard]] std::string format_retired_manifest_name(std::uint64_t run_id);
// Renames the manifest to manifest.json.RUN_ID, if it has the block key of `start`.
void retire_manifest(const Directory& directory, RunStart start);
// Creates the directory and, unless it has an intact one, its manifest, with a new directory_id. A damaged one is
// renamed to manifest.json.damaged.
void publish_manifest(const Directory& directory, Manifest manifest);
// Throws std::invalid_argument unless a manifest can store `metadata`.
void check_metadata(const std::string& metadata);
// Whether a job with `metadata` replaces that of `stored`. The metadata of a run of release 0.3 or earlier stays,
// because it describes that release's records.
[[nodiscard]] bool has_outdated_metadata(const Manifest& stored, const std::string& metadata);
// Writes the manifest again if its metadata is outdated or of an earlier version, or its format precedes version 4.
// Releases up to 0.3 then refuse the directory, whose new blocks they would misread.
void update_manifest(const Directory& directory, const std::string& metadata, std::uint64_t metadata_version);

}  // namespace rankscan::storage
