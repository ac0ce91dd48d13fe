// The directory of an export, which may be one host's or shared, and in which any process can pause at any time.
//
// Every change of a visible file is a rename into or out of a hidden staging directory of one job. A job that commits
// revokes all staging directories, so nothing that an earlier process does afterwards has an effect.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

namespace rankscan::replay {

inline constexpr std::string_view kExportMarkerName = "_export.json";

// Throws InputError if the directory has files other than an export's, or, unless `allows_export`, a finished export.
// Creates it, so that a path that is not writable fails here.
void check_export_directory(const std::filesystem::path& path, bool allows_export);

// Failures are std::system_error.
class ExportDirectory {
 public:
  // `job_id` is equal on all hosts, and differs between jobs.
  ExportDirectory(std::filesystem::path path, std::uint64_t job_id);

  // Assigns the directory to `export_id`, and creates the staging directory. Returns a random id, which hosts have in
  // common only if they share the directory. Throws InputError if it has other files or another export.
  std::uint64_t open_staging(std::uint64_t export_id) const;

  [[nodiscard]] std::filesystem::path get_path(std::string_view name) const { return path_ / name; }
  // A new name in the staging directory.
  [[nodiscard]] std::filesystem::path make_staged_path() const;
  [[nodiscard]] std::optional<std::string> read_marker() const;

  // Revokes all other staging directories. Then removes the marker unless it is `marker`, and each data file
  // that is_listed(name) rejects.
  void remove_obsolete_files(std::string_view marker, const std::function<bool(const std::string&)>& is_listed) const;
  void sync() const;
  // Revokes this job's staging directory, and writes the marker unless check_files(directory_id) throws. Does nothing
  // if the job has not opened this directory.
  void commit_marker(std::string_view marker, const std::function<void(std::uint64_t)>& check_files) const;

 private:
  void discard_entry(const std::filesystem::path& path) const;

  std::filesystem::path path_;
  std::filesystem::path staging_path_;
};

}  // namespace rankscan::replay
