#include "replay/export/export_directory.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <fstream>
#include <sstream>

#include "replay/input/input_error.hpp"
#include "system/file.hpp"
#include "system/random_id.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;

// It has the file kIdName, and the staging directories.
constexpr std::string_view kStateName = ".rankscan-export";
constexpr std::string_view kIdName = "id";

void write_new_file(const fs::path& path, std::string_view text) {
  File file = File::create_new(path);
  file.write_next(std::as_bytes(std::span(text)));
  file.sync();
}

struct DirectoryIds {
  std::uint64_t export_id = 0;
  std::uint64_t directory_id = 0;
};

DirectoryIds read_ids(const fs::path& directory) {
  DirectoryIds ids;
  const fs::path path = directory / kStateName / kIdName;
  if (std::ifstream(path) >> std::hex >> ids.export_id >> ids.directory_id) return ids;
  throw InputError(fmt::format("{} is missing or malformed; remove the export directory", path.string()));
}

std::vector<fs::path> list_entries(const fs::path& path) { return {fs::directory_iterator(path), {}}; }

// Returns false if the source or the target's directory is missing.
bool try_rename(const fs::path& source, const fs::path& target) {
  std::error_code error;
  fs::rename(source, target, error);
  if (error && error != std::errc::no_such_file_or_directory)
    throw fs::filesystem_error("cannot rename", source, error);
  return !error;
}

}  // namespace

void check_export_directory(const fs::path& path, bool allows_export) {
  fs::create_directories(path);
  if (::access(path.c_str(), W_OK) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write to the export directory " + path.string());
  }
  // The state directory precedes all files of an export, so it is looked for after them.
  for (const fs::path& entry : list_entries(path)) {
    const std::string name = entry.filename();
    if (name.starts_with('.') || name == "lost+found") continue;
    if (!fs::exists(path / kStateName)) {
      throw InputError(fmt::format("the export directory {} is not empty: it has {}", path.string(), name));
    }
    if (name == kExportMarkerName && !allows_export) {
      throw InputError(fmt::format("{} already has an export; use --resume to complete it, or name another directory",
                                   path.string()));
    }
  }
}

ExportDirectory::ExportDirectory(fs::path path, std::uint64_t job_id)
    : path_(std::move(path)), staging_path_(path_ / kStateName / fmt::format("staging-{:016x}", job_id)) {}

std::uint64_t ExportDirectory::open_staging(std::uint64_t export_id) const {
  check_export_directory(path_, true);
  const fs::path state_path = path_ / kStateName;
  if (!fs::exists(state_path)) {
    // A rename does not replace a directory that has a file, on any file system, so one of several hosts succeeds.
    const fs::path draft_path = path_ / fmt::format("{}.{:016x}.tmp", kStateName, generate_random_id());
    fs::create_directory(draft_path);
    write_new_file(draft_path / kIdName, fmt::format("{:016x} {:016x}\n", export_id, generate_random_id()));
    sync_parent_directory(draft_path / kIdName);
    std::error_code error;
    fs::rename(draft_path, state_path, error);
    if (error) fs::remove_all(draft_path);
    if (error && !fs::exists(state_path)) throw fs::filesystem_error("cannot rename", draft_path, error);
    sync();
    sync_parent_directory(fs::canonical(path_));
  }
  const DirectoryIds ids = read_ids(path_);
  if (ids.export_id != export_id) {
    throw InputError(
        fmt::format("{} holds the export of another run, format or selection; remove the directory, or "
                    "name another one",
                    path_.string()));
  }
  fs::create_directory(staging_path_);
  return ids.directory_id;
}

fs::path ExportDirectory::make_staged_path() const {
  return staging_path_ / fmt::format("{:016x}.tmp", generate_random_id());
}

std::optional<std::string> ExportDirectory::read_marker() const {
  std::ifstream file(get_path(kExportMarkerName));
  std::ostringstream text;
  return file && text << file.rdbuf() ? std::optional(text.str()) : std::nullopt;
}

void ExportDirectory::discard_entry(const fs::path& path) const { try_rename(path, make_staged_path()); }

void ExportDirectory::remove_obsolete_files(std::string_view marker,
                                            const std::function<bool(const std::string&)>& is_listed) const {
  for (const fs::path& entry : list_entries(path_ / kStateName)) {
    if (entry.filename() != kIdName && entry != staging_path_) discard_entry(entry);
  }
  if (const std::optional<std::string> stored = read_marker(); stored && *stored != marker) {
    discard_entry(get_path(kExportMarkerName));
    sync();
  }
  for (const fs::path& entry : list_entries(path_)) {
    const std::string name = entry.filename();
    if (name.starts_with("part-") && !is_listed(name)) discard_entry(entry);
  }
}

void ExportDirectory::sync() const { File::open_for_reading(path_).sync(); }

void ExportDirectory::commit_marker(std::string_view marker,
                                    const std::function<void(std::uint64_t)>& check_files) const {
  const fs::path closing_path = fs::path(staging_path_).concat("-closing");
  // Another host may have renamed it, after which a restarted process can have created it again.
  std::error_code error;
  fs::rename(staging_path_, closing_path, error);
  if (!fs::exists(closing_path)) {
    if (error && error != std::errc::no_such_file_or_directory) {
      throw fs::filesystem_error("cannot rename", staging_path_, error);
    }
    return;
  }
  check_files(read_ids(path_).directory_id);
  try {
    const fs::path draft_path = closing_path / fmt::format("{:016x}.tmp", generate_random_id());
    if (read_marker() != marker) {
      write_new_file(draft_path, marker);
      fs::rename(draft_path, get_path(kExportMarkerName));
    }
  } catch (const std::system_error&) {
    // Another host that shares the directory removes closing_path once it has written the marker.
    if (read_marker() != marker) throw;
  }
  sync();
  // What remains after a failure is hidden, and the next export removes it.
  fs::remove_all(closing_path, error);
  fs::remove_all(staging_path_, error);
}

}  // namespace rankscan::replay
