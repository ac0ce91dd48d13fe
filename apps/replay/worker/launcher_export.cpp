#include "replay/worker/launcher_export.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/duration.hpp"
#include "replay/export/export_directory.hpp"
#include "replay/export/export_marker.hpp"
#include "replay/hash.hpp"
#include "replay/input/binary/compression.hpp"
#include "replay/worker/background_task.hpp"
#include "replay/worker/closing_file.hpp"
#include "system/diagnostic.hpp"
#include "system/random_id.hpp"

namespace rankscan::replay {
namespace {

// The checksums make a marker about this much shorter at most.
constexpr std::size_t kMaxCompressionRatio = 32;

// Whether `path` has all files of `marker`, although they were written to several directories.
bool is_gathered(const std::filesystem::path& path, const StoredMarker& marker) {
  std::set<std::pair<std::string, std::string>> origins;
  for (const auto& [name, file] : marker.files) origins.emplace(file.host, file.directory);
  return origins.size() > 1 && has_all_listed_files(path, marker);
}

// Returns false unless the directory has the agreed marker afterwards.
bool try_write_marker(const std::filesystem::path& path, const ExportDirectory& directory,
                      const MarkerSummary& agreed) {
  const std::optional<std::vector<std::byte>> bytes = decompress_bytes(agreed.compressed_text);
  if (!bytes || bytes->empty()) return false;
  const std::string text(reinterpret_cast<const char*>(bytes->data()), bytes->size());
  const StoredMarker marker = parse_marker(text);
  const StoredMarker earlier = parse_marker(directory.read_marker().value_or(""));
  if (earlier.plan_id != marker.plan_id && is_gathered(path, earlier) && directory.may_have_gathered_files()) {
    throw std::runtime_error(
        fmt::format("it has written other export files while this host had no ranks; {} keeps the earlier export that "
                    "was gathered there",
                    path.string()));
  }
  directory.open_staging_beside_other_files();
  directory.record_plan(marker.plan_id.value(), "");
  // Release 0.4.0 has recorded no plan, and has written some files with other bytes.
  if (earlier.plan_id) directory.record_plan(*earlier.plan_id, "");
  directory.commit_marker(text, [&](const std::string& name) {
    return !marker.files.contains(name) ||
           (earlier.files.contains(name) && earlier.files.at(name).checksum != marker.files.at(name).checksum);
  });
  return directory.read_marker() == text;
}

}  // namespace

std::uint64_t hash_marker(const std::string& marker) { return hash_bytes(std::as_bytes(std::span(marker))); }

MarkerSummary summarize_marker(const ExportSummary& exported) {
  const std::string marker = exported.make_marker();
  MarkerSummary summary{exported.export_id, exported.job_id, hash_marker(marker), {}, exported.commit_id};
  if (marker.size() > kMaxCompressionRatio * kMaxSummaryMarkerBytes) return summary;
  summary.compressed_text = compress_bytes(std::as_bytes(std::span(marker)));
  if (summary.compressed_text.size() > kMaxSummaryMarkerBytes) summary.compressed_text.clear();
  return summary;
}

bool has_own_export_share(const MarkerSummary& agreed, const ReplayProgress& progress) {
  return progress.has_own_export_directory && progress.audit_id == agreed.get_audit_id();
}

LauncherExport::LauncherExport(const ReplayConfig& config)
    : directory_(config.export_directory), io_timeout_ns_(config.io_timeout_ns) {
  if (directory_.empty()) return;
  initial_time_ = read_modification_time(directory_ / kExportMarkerName);
  initial_directory_time_ = read_modification_time(directory_);
}

void LauncherExport::complete_marker(const MarkerSummary& agreed, const ReplayProgress& progress) const {
  // A script may move a shared export once any host has exited.
  if (directory_.empty() || progress.audit_id == agreed.get_audit_id()) return;
  const std::vector<std::uint64_t> own_hashes(progress.marker_hashes.begin(), progress.marker_hashes.end());
  const auto update_directory = [agreed, own_hashes, path = directory_, initial_time = initial_time_,
                                 initial_directory_time = initial_directory_time_] {
    const ExportDirectory directory(path, agreed.export_id, generate_random_id());
    const std::filesystem::path marker_path = directory.get_path(kExportMarkerName);
    // A host with ranks shares the directory, and has completed it.
    if (directory.has_receipt(agreed.commit_id)) return;
    const std::optional<std::string> stored = directory.read_marker();
    const bool has_agreed_marker = stored && hash_marker(*stored) == agreed.hash;
    const bool may_have_later_marker = stored && read_modification_time(marker_path) != initial_time &&
                                       std::ranges::count(own_hashes, hash_marker(*stored)) == 0;
    if (has_agreed_marker && may_have_later_marker) return;
    // Once a script has moved the directory or its files away, the path belongs to the next job.
    const bool was_moved = read_modification_time(path) != initial_directory_time && directory.is_unused();
    // The files that this host's ranks have left there may be what has filled the disk.
    ExportDirectory(path, agreed.export_id, agreed.job_id).remove_staging();
    directory.check_export_id();
    if (may_have_later_marker) {
      throw std::runtime_error(fmt::format("{} is not this job's, and is kept because a later job may have written it",
                                           marker_path.string()));
    }
    directory.record_earlier_publications(parse_marker(stored.value_or("")));
    // Without the receipt, all files that the job has listed are in other directories.
    directory.remove_published_files(has_agreed_marker);
    if (has_agreed_marker) return;
    const auto remove_stale_marker = [&] {
      if (stored && std::filesystem::remove(marker_path)) directory.sync();
    };
    try {
      if (!was_moved && std::filesystem::exists(path) && try_write_marker(path, directory, agreed)) return;
    } catch (const std::system_error&) {
      remove_stale_marker();
      directory.remove_staging();
      throw;
    }
    remove_stale_marker();
    print_diagnostic(
        fmt::format("warning: this host had no ranks at the job's end, so {} has no {}; use that of a host with ranks",
                    path.string(), kExportMarkerName));
  };
  access_directory(update_directory);
}

bool LauncherExport::has_receipt(const MarkerSummary& agreed) const {
  if (directory_.empty()) return true;
  const auto is_present = std::make_shared<bool>(false);
  access_directory([is_present, path = directory_, agreed] {
    *is_present = ExportDirectory(path, agreed.export_id, agreed.job_id).has_receipt(agreed.commit_id);
  });
  return *is_present;
}

void LauncherExport::access_directory(std::function<void()> access) const {
  if (run_with_timeout(std::move(access), io_timeout_ns_)) return;
  throw std::runtime_error(fmt::format("--export {} has blocked for {} (--io-timeout)", directory_.string(),
                                       format_duration(io_timeout_ns_)));
}

void LauncherExport::retire_stale_files(MarkerSummary agreed, const ReplayProgress& progress) const try {
  // An earlier job's gathered export is whole without this job, and this host's ranks have not changed it.
  const auto is_kept = std::make_shared<bool>(false);
  if (!directory_.empty() && progress.marker_count == 0) {
    access_directory([is_kept, path = directory_] {
      *is_kept = is_gathered(path, parse_marker(read_export_marker(path).value_or("")));
    });
  }
  if (*is_kept) return;
  agreed.compressed_text.clear();
  complete_marker(agreed, progress);
  if (!has_own_export_share(agreed, progress)) return;
  access_directory([path = directory_, agreed] {
    const ExportDirectory directory(path, agreed.export_id, agreed.job_id);
    if (hash_marker(directory.read_marker().value_or("")) != agreed.hash) return;
    std::filesystem::remove(directory.get_path(kExportMarkerName));
    directory.sync();
  });
} catch (const std::runtime_error& error) {
  print_diagnostic(fmt::format("warning: {}", error.what()));
}

}  // namespace rankscan::replay
