#include "replay/export/export_directory.hpp"

#include <fmt/core.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <sstream>

#include "replay/export/export_marker.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/staged_file.hpp"
#include "system/diagnostic.hpp"
#include "system/file.hpp"
#include "system/io_deadline.hpp"
#include "system/path_operations.hpp"
#include "system/process_info.hpp"
#include "system/random_id.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;

// It has the file kIdName, the records of the plans and of the published files, the receipts, and the staging
// directories.
constexpr std::string_view kStateName = ".rankscan-export";
constexpr std::string_view kIdName = "id";
constexpr std::string_view kStagingPrefix = "staging-";
constexpr std::string_view kPlanPrefix = "plan-";
constexpr std::string_view kProbePrefix = "probe-";

void write_new_file(const fs::path& path, std::string_view text) {
  File file = File::create_new(path);
  file.write_next(std::as_bytes(std::span(text)));
  file.sync();
}

// Returns nullopt if the file does not exist.
std::optional<std::string> read_text(const fs::path& path) try {
  const std::vector<std::byte> bytes = read_whole_file(path);
  return std::string(reinterpret_cast<const char*>(bytes.data()), bytes.size());
} catch (const std::system_error& error) {
  if (!is_missing_file_error(error.code())) throw;
  return std::nullopt;
}

// Returns nullopt if the file does not exist. It does not follow a symbolic link.
std::optional<struct stat> read_attributes(const fs::path& path) {
  const WatchedOperation operation("read the attributes of", path);
  if (struct stat attributes{}; ::lstat(path.c_str(), &attributes) == 0) return attributes;
  const std::error_code error(errno, std::generic_category());
  if (!is_missing_file_error(error)) throw fs::filesystem_error("cannot read the attributes", path, error);
  return std::nullopt;
}

// Returns nullopt if the file is missing or malformed.
std::optional<std::uint64_t> read_export_id(const fs::path& directory) {
  const fs::path path = directory / kStateName / kIdName;
  if (std::uint64_t export_id = 0; std::istringstream(read_text(path).value_or("")) >> std::hex >> export_id)
    return export_id;
  return std::nullopt;
}

// It also makes an NFS client drop its cached lookups of names that other hosts have changed.
std::vector<fs::path> list_entries(const fs::path& path) { return {fs::directory_iterator(path), {}}; }

// sshfs reports EPERM if another host has just created the directory.
void create_shared_directory(const fs::path& path) {
  std::error_code error;
  fs::create_directory(path, error);
  if (error && !fs::is_directory(path)) throw fs::filesystem_error("cannot create", path, error);
}

// A missing directory has none.
std::vector<fs::path> list_data_files(const fs::path& directory) {
  if (!fs::exists(directory)) return {};
  std::vector<fs::path> paths = list_entries(directory);
  std::erase_if(paths, [](const fs::path& path) { return !parse_plan_id(path.filename()); });
  return paths;
}

bool has_prefix(std::string_view prefix, const fs::path& entry) {
  return entry.filename().native().starts_with(prefix);
}

std::string format_plan_prefix(std::uint64_t export_id) { return fmt::format("{}{:016x}", kPlanPrefix, export_id); }

bool is_ignored_entry(const fs::path& entry) {
  return entry.filename().native().starts_with('.') || entry.filename() == "lost+found";
}

// Whether it has only the state of an export that no job is writing, as after `rm DIRECTORY/*`.
bool is_emptied(const fs::path& directory) {
  return std::ranges::none_of(list_entries(directory / kStateName), std::bind_front(has_prefix, kStagingPrefix)) &&
         std::ranges::all_of(list_entries(directory), is_ignored_entry);
}

// Any process may have created them, and been killed before this. Those on other file systems have existed before.
void sync_ancestors(const fs::path& file_path) {
  const auto read_device = [](const fs::path& path) {
    const std::optional<struct stat> attributes = read_attributes(path);
    return attributes ? attributes->st_dev : 0;
  };
  const dev_t device = read_device(file_path);
  for (fs::path path = fs::canonical(file_path); path.has_relative_path() && read_device(path.parent_path()) == device;
       path = path.parent_path()) {
    sync_parent_directory(path);
  }
}

}  // namespace

void throw_other_export(const fs::path& path) {
  throw InputError(
      fmt::format("{} holds the export of another run, format or selection; remove the directory, or name another one",
                  path.string()));
}

void check_export_directory(const fs::path& path, bool allows_export) {
  fs::create_directories(path);
  if (::access(path.c_str(), W_OK) != 0) {
    throw std::system_error(errno, std::generic_category(), "cannot write to the export directory " + path.string());
  }
  // The state directory precedes all files of an export, so it is looked for after them.
  for (const fs::path& entry : list_entries(path)) {
    if (is_ignored_entry(entry)) continue;
    const std::string name = entry.filename();
    if (!fs::exists(path / kStateName)) {
      throw InputError(fmt::format("the export directory {} is not empty: it has {}", path.string(), name));
    }
    if (name == kExportMarkerName && !allows_export) {
      throw InputError(fmt::format("{} already has an export; use --resume to complete it, or name another directory",
                                   path.string()));
    }
  }
}

std::optional<std::string> read_export_marker(const fs::path& path) { return read_text(path / kExportMarkerName); }

bool has_all_listed_files(const fs::path& path, const StoredMarker& marker) {
  return std::ranges::all_of(marker.files, [&](const auto& entry) { return path_exists(path / entry.first); });
}

bool has_unrecorded_file(const fs::path& path) {
  const std::vector<fs::path> files = list_data_files(path);
  if (files.empty() || !fs::exists(path / kStateName)) return !files.empty();
  std::set<std::uint64_t> plan_ids;
  for (const fs::path& entry : list_entries(path / kStateName)) {
    const std::string name = entry.filename();
    if (has_prefix(kPlanPrefix, entry)) plan_ids.insert(std::strtoull(&name[name.rfind('-') + 1], nullptr, 16));
  }
  return std::ranges::any_of(
      files, [&](const fs::path& file) { return !plan_ids.contains(parse_plan_id(file.filename()).value()); });
}

ExportDirectory::ExportDirectory(fs::path path, std::uint64_t export_id, std::uint64_t job_id)
    : path_(std::move(path)),
      export_id_(export_id),
      staging_path_(path_ / kStateName / fmt::format("{}{:016x}", kStagingPrefix, job_id)) {}

// The marker has a checksum, and the file with the id has none. Without either, the names of the plans have the id.
bool ExportDirectory::has_other_export() const {
  if (const auto marker_id = parse_marker(read_marker().value_or("")).export_id) return *marker_id != export_id_;
  if (!fs::exists(path_ / kStateName) || is_emptied(path_)) return false;
  if (const std::optional<std::uint64_t> export_id = read_export_id(path_)) return *export_id != export_id_;
  const std::string plan_prefix = format_plan_prefix(export_id_);
  std::vector<fs::path> plans = list_entries(path_ / kStateName);
  std::erase_if(plans, std::not_fn(std::bind_front(has_prefix, kPlanPrefix)));
  // Release 0.4.0 has recorded no plan.
  if (plans.empty()) return read_marker() || !list_data_files(path_).empty();
  return !std::ranges::all_of(plans, std::bind_front(has_prefix, plan_prefix));
}

void ExportDirectory::check_export_id() const {
  if (has_other_export()) throw_other_export(path_);
}

bool ExportDirectory::is_unused() const {
  if (!fs::exists(path_)) return true;
  const std::string draft_prefix = fmt::format("{}.", kStateName);
  const auto shows_use = [&](const fs::path& entry) {
    return !is_ignored_entry(entry) || has_prefix(draft_prefix, entry);
  };
  if (std::ranges::any_of(list_entries(path_), shows_use)) return false;
  if (!fs::exists(path_ / kStateName)) return true;
  const std::string plan_prefix = format_plan_prefix(export_id_);
  return is_emptied(path_) &&
         (read_export_id(path_) != export_id_ ||
          std::ranges::any_of(list_entries(path_ / kStateName), std::bind_front(has_prefix, plan_prefix)));
}

void ExportDirectory::open_staging() const {
  check_export_directory(path_, true);
  open_staging_beside_other_files();
}

void ExportDirectory::open_staging_beside_other_files() const {
  const fs::path state_path = path_ / kStateName;
  const bool has_state = fs::exists(state_path);
  if (!has_state || (read_export_id(path_) != export_id_ && !has_other_export())) {
    // A rename does not replace a directory that has a file, on any file system, so one of several hosts succeeds.
    const fs::path draft_path = path_ / fmt::format("{}.{:016x}.tmp", kStateName, generate_random_id());
    fs::create_directory(draft_path);
    // Only release 0.4.0 reads the second number.
    write_new_file(draft_path / kIdName, fmt::format("{:016x} {:016x}\n", export_id_, generate_random_id()));
    sync_parent_directory(draft_path / kIdName);
    std::error_code error;
    has_state ? fs::rename(draft_path / kIdName, state_path / kIdName) : fs::rename(draft_path, state_path, error);
    if (error && !fs::exists(state_path)) throw fs::filesystem_error("cannot rename", draft_path, error);
    fs::remove_all(draft_path);
  }
  check_export_id();
  sync_ancestors(state_path / kIdName);
  record_interrupted_plans();
  create_shared_directory(staging_path_);
  // Another export may have taken the directory while it counted as emptied.
  if (read_export_id(path_) != export_id_) throw_other_export(path_);
}

fs::path ExportDirectory::get_plan_path(std::uint64_t plan_id) const {
  return path_ / kStateName / fmt::format("{}{:016x}-{:016x}", kPlanPrefix, export_id_, plan_id);
}

void ExportDirectory::record_plan(std::uint64_t plan_id, std::string_view content) const {
  const fs::path path = get_plan_path(plan_id);
  if (!fs::exists(path) || (!content.empty() && read_plan(plan_id) != content)) {
    const fs::path draft_path = make_staged_path();
    write_new_file(draft_path, content);
    fs::rename(draft_path, path);
  }
  sync_parent_directory(path);
}

std::optional<std::string> ExportDirectory::read_plan(std::uint64_t plan_id) const {
  return read_text(get_plan_path(plan_id));
}

// Release 0.4.0 has recorded no plan, so only its marker names its files. A job that was killed before that has left
// its staging directory, whose last change was the last publication, and had removed all other data files by then.
void ExportDirectory::record_interrupted_plans() const {
  const std::vector<fs::path> state_entries = list_entries(path_ / kStateName);
  if (std::ranges::any_of(state_entries, std::bind_front(has_prefix, kPlanPrefix)) || read_marker()) return;
  const auto to_pair = [](const timespec& time) { return std::pair(time.tv_sec, time.tv_nsec); };
  const std::optional<struct stat> id_file = read_attributes(path_ / kStateName / kIdName);
  for (const fs::path& entry : state_entries) {
    const std::optional<struct stat> staging = read_attributes(entry);
    if (!has_prefix(kStagingPrefix, entry) || entry == staging_path_ || !staging || !id_file) continue;
    for (const fs::path& path : list_data_files(path_)) {
      const std::optional<struct stat> file = read_attributes(path);
      if (file && to_pair(file->st_mtim) >= to_pair(id_file->st_mtim) &&
          to_pair(file->st_ctim) <= to_pair(staging->st_mtim)) {
        std::ignore = File::open_for_writing(get_plan_path(parse_plan_id(path.filename()).value()));
      }
    }
  }
}

fs::path ExportDirectory::create_probe(std::uint64_t process_token) const {
  fs::path path = staging_path_ / fmt::format("{}{:016x}", kProbePrefix, process_token);
  if (!fs::exists(path)) std::ignore = File::create_new(path);
  return path;
}

std::set<std::uint64_t> ExportDirectory::list_probe_tokens() const {
  std::set<std::uint64_t> tokens;
  if (!fs::exists(staging_path_)) return tokens;
  for (const fs::path& entry : list_entries(staging_path_)) {
    const std::string name = entry.filename();
    if (name.starts_with(kProbePrefix)) tokens.insert(std::strtoull(&name[kProbePrefix.size()], nullptr, 16));
  }
  return tokens;
}

fs::path ExportDirectory::make_staged_path() const {
  return staging_path_ / fmt::format("{:016x}.tmp", generate_random_id());
}

// The inode tells the file from a copy, also if the state directory was copied with it.
fs::path ExportDirectory::get_publication_path(const fs::path& file_path, std::string_view name) const {
  const std::optional<struct stat> attributes = read_attributes(file_path);
  return path_ / kStateName / fmt::format("published-{}-{}", attributes ? attributes->st_ino : 0, name);
}

// A record precedes its file's name, and outlasts it. A file without one would count as gathered.
void ExportDirectory::publish_file(const fs::path& staged_path, std::string_view name) const {
  const fs::path path = get_path(name);
  if (!fs::exists(staged_path)) return;
  const fs::path earlier_record = get_publication_path(path, name);
  const fs::path record = get_publication_path(staged_path, name);
  // A file that replaces a gathered one belongs to the gathered export too.
  if (!fs::exists(path) || fs::exists(earlier_record)) std::ignore = File::open_for_writing(record);
  if (try_rename(staged_path, path) && earlier_record != record) fs::remove(earlier_record);
}

void ExportDirectory::record_earlier_publications(const StoredMarker& marker) const {
  const auto is_listed_here = [host = get_host_name(), directory = fs::absolute(path_)](const auto& entry) {
    return entry.second.host == host && entry.second.directory == directory;
  };
  // If all hosts have one name and one path, the marker does not tell a gathered file.
  if (marker.export_id || std::ranges::all_of(marker.files, is_listed_here) || !fs::exists(path_ / kStateName)) return;
  for (const auto& entry : marker.files) {
    if (is_listed_here(entry) && parse_plan_id(entry.first) && path_exists(get_path(entry.first)))
      std::ignore = File::open_for_writing(get_publication_path(get_path(entry.first), entry.first));
  }
}

bool ExportDirectory::may_have_gathered_files() const {
  return std::ranges::any_of(list_data_files(path_), [this](const fs::path& path) {
    return !fs::exists(get_publication_path(path, path.filename().native()));
  });
}

void ExportDirectory::remove_published_files(bool keeps_marker) const {
  const std::vector<fs::path> paths = list_data_files(path_);
  if (paths.empty() || may_have_gathered_files()) return;
  if (!keeps_marker && fs::remove(get_path(kExportMarkerName))) sync();
  for (const fs::path& path : paths) {
    const fs::path record = get_publication_path(path, path.filename().native());
    fs::remove(path);
    fs::remove(record);
  }
  sync();
}

fs::path ExportDirectory::get_receipt_path(std::uint64_t commit_id) const {
  return path_ / kStateName / fmt::format("commit-{:016x}", commit_id);
}

void ExportDirectory::write_receipt(std::uint64_t commit_id) const {
  const fs::path path = get_receipt_path(commit_id);
  create_shared_directory(path);
  sync_parent_directory(path);
}

// No host has looked for the name before, so no client of a network file system has cached its absence.
bool ExportDirectory::has_receipt(std::uint64_t commit_id) const { return fs::exists(get_receipt_path(commit_id)); }

void ExportDirectory::revoke_other_jobs() const {
  for (const fs::path& entry : list_entries(path_ / kStateName)) {
    if (has_prefix(kStagingPrefix, entry) && entry != staging_path_) {
      try_rename(entry, make_staged_path());
    }
  }
}

void ExportDirectory::remove_staging() const {
  std::error_code error;  // What remains is hidden, and the next export removes it.
  fs::remove_all(staging_path_, error);
}

void ExportDirectory::sync() const {
  if (fs::exists(path_ / kStateName)) sync_parent_directory(path_ / kStateName / kIdName);
  sync_parent_directory(path_ / kStateName);
}

void ExportDirectory::remove_obsolete_files(const fs::path& trash_path, const FilePredicate& is_obsolete) const {
  std::size_t foreign_count = 0;
  bool has_removed_file = false;
  for (const fs::path& entry : list_data_files(path_)) {
    const std::string name = entry.filename();
    const std::optional<struct stat> attributes = read_attributes(entry);  // Another host may remove it.
    if (!attributes || !S_ISREG(attributes->st_mode)) continue;
    if (!fs::exists(get_plan_path(parse_plan_id(name).value()))) {
      ++foreign_count;
    } else if (is_obsolete(name)) {
      const fs::path record = get_publication_path(entry, name);
      if (try_rename(entry, trash_path / name)) fs::remove(record);
      has_removed_file = true;
    }
  }
  if (has_removed_file) sync();
  if (foreign_count == 0) return;
  print_diagnostic(fmt::format("warning: {} also has {} files of another export, which {} does not list",
                               path_.string(), foreign_count, kExportMarkerName));
}

void ExportDirectory::commit_marker(std::string_view marker, const FilePredicate& is_obsolete) const {
  const fs::path closing_path = fs::path(staging_path_).concat("-closing");
  // Another host may have renamed it, after which a restarted process can have created it again.
  std::error_code error;
  fs::rename(staging_path_, closing_path, error);
  if (!fs::exists(closing_path)) {
    if (error && !is_missing_file_error(error)) throw fs::filesystem_error("cannot rename", staging_path_, error);
    return;
  }
  try {
    const fs::path draft_path = closing_path / fmt::format("{:016x}.tmp", generate_random_id());
    if (read_marker() != marker) {
      write_new_file(draft_path, marker);
      fs::rename(draft_path, get_path(kExportMarkerName));
    }
  } catch (const std::system_error&) {
    // Another host that shares the directory removes closing_path once it has written the marker.
    list_entries(path_);
    if (read_marker() != marker) throw;
  }
  sync();
  remove_obsolete_files(closing_path, is_obsolete);
  fs::remove_all(closing_path, error);
  remove_staging();
}

}  // namespace rankscan::replay
