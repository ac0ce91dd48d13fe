// The directory of an export, which may be one host's or shared, and in which any process can pause at any time.
//
// Every change of a visible file is a rename into or out of a hidden staging directory of one job. A job that commits
// revokes all staging directories, so nothing that an earlier process does afterwards has an effect.
//
// A data file is the export's own only if its name has a plan that the directory has recorded for this export. No other
// file is ever removed, and no file is removed before the marker has ceased to list it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <vector>

namespace rankscan::replay {

struct StoredMarker;

inline constexpr std::string_view kExportMarkerName = "_export.json";

[[noreturn]] void throw_other_export(const std::filesystem::path& path);

// Throws InputError if the directory has files other than an export's, or, unless `allows_export`, a finished export.
// Creates it, so that a path that is not writable fails here.
void check_export_directory(const std::filesystem::path& path, bool allows_export);

// Returns nullopt if the directory has no marker.
[[nodiscard]] std::optional<std::string> read_export_marker(const std::filesystem::path& path);
[[nodiscard]] bool has_all_listed_files(const std::filesystem::path& path, const StoredMarker& marker);
// Whether the directory has a data file whose plan it has not recorded, for any export.
[[nodiscard]] bool has_unrecorded_file(const std::filesystem::path& path);

// Failures are std::system_error.
class ExportDirectory {
 public:
  // Whether to remove a data file of this export, by its name.
  using FilePredicate = std::function<bool(const std::string&)>;

  // `job_id` is equal on all hosts, and differs between jobs.
  ExportDirectory(std::filesystem::path path, std::uint64_t export_id, std::uint64_t job_id);

  // Throws InputError if the directory is assigned to another export, or has the marker of another.
  void check_export_id() const;
  // True if it is absent, or has neither a visible file nor the staging directory of any job, nor what remains of
  // an open_staging for this export that has failed.
  [[nodiscard]] bool is_unused() const;
  // Assigns the directory to the export, and creates the staging directory. Throws InputError if it has other files or
  // another export.
  void open_staging() const;
  // As open_staging, but accepts other files, such as the closing file that the caller has written there.
  void open_staging_beside_other_files() const;

  // It precedes the first file of the plan, and an empty `content` replaces no earlier record.
  void record_plan(std::uint64_t plan_id, std::string_view content) const;
  [[nodiscard]] std::optional<std::string> read_plan(std::uint64_t plan_id) const;

  // Only a process that shares this directory sees the probe, because no copy has this job's staging directory.
  // Returns its path.
  std::filesystem::path create_probe(std::uint64_t process_token) const;
  [[nodiscard]] std::set<std::uint64_t> list_probe_tokens() const;

  [[nodiscard]] std::filesystem::path get_path(std::string_view name) const { return path_ / name; }
  // A new name in the staging directory.
  [[nodiscard]] std::filesystem::path make_staged_path() const;
  [[nodiscard]] std::optional<std::string> read_marker() const { return read_export_marker(path_); }

  // Gives a staged file its name, unless an earlier call has done so.
  void publish_file(const std::filesystem::path& staged_path, std::string_view name) const;
  // Release 0.4.0 has not recorded its publications. If it has written `marker`, those that it lists here count.
  void record_earlier_publications(const StoredMarker& marker) const;
  // False if publish_file has created all data files here. Otherwise an operator may have copied some from other hosts.
  [[nodiscard]] bool may_have_gathered_files() const;
  // Removes the files that publish_file has created here, and before them the marker unless `keeps_marker`. It needs no
  // free space. Does nothing if there is no such file, or may be a gathered one.
  void remove_published_files(bool keeps_marker) const;

  // Each directory in which a commit lists files gets its receipt before the job ends. No later job removes that.
  void write_receipt(std::uint64_t commit_id) const;
  [[nodiscard]] bool has_receipt(std::uint64_t commit_id) const;

  void revoke_other_jobs() const;
  void remove_staging() const;
  // Makes the visible names and the records durable.
  void sync() const;
  // Revokes this job's staging directory, writes the marker, and then removes the obsolete data files. Does nothing if
  // the job has not opened this directory, or has been revoked.
  void commit_marker(std::string_view marker, const FilePredicate& is_obsolete) const;

 private:
  [[nodiscard]] bool has_other_export() const;
  [[nodiscard]] std::filesystem::path get_plan_path(std::uint64_t plan_id) const;
  [[nodiscard]] std::filesystem::path get_publication_path(const std::filesystem::path& file_path,
                                                           std::string_view name) const;
  [[nodiscard]] std::filesystem::path get_receipt_path(std::uint64_t commit_id) const;
  void record_interrupted_plans() const;
  void remove_obsolete_files(const std::filesystem::path& trash_path, const FilePredicate& is_obsolete) const;

  std::filesystem::path path_;
  std::uint64_t export_id_;
  std::filesystem::path staging_path_;
};

}  // namespace rankscan::replay
