// A launcher's part of --export, for a host that may have missed the job's last attempt at it.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>

#include "replay/config.hpp"
#include "replay/export/export_stage.hpp"
#include "replay/worker/replay_monitor.hpp"

namespace rankscan::replay {

[[nodiscard]] std::uint64_t hash_marker(const std::string& marker);
// It has the marker itself if that is small enough.
[[nodiscard]] MarkerSummary summarize_marker(const ExportSummary& exported);
// Whether this host has taken part in the agreed export with a directory that no other host shares.
[[nodiscard]] bool has_own_export_share(const MarkerSummary& agreed, const ReplayProgress& progress);

// It is constructed before the host joins the job.
class LauncherExport {
 public:
  explicit LauncherExport(const ReplayConfig& config);

  // Afterwards the export directory has the marker of the complete job, or none, and no file that this host has written
  // in an earlier attempt or job, except beside gathered files. Throws if it has another run's export, or a marker that
  // a later job may have written, or if it fails, is full, or blocks for --io-timeout.
  void complete_marker(const MarkerSummary& agreed, const ReplayProgress& progress) const;
  // Whether the ranks of any launcher have completed the agreed export in this directory. True without --export.
  [[nodiscard]] bool has_receipt(const MarkerSummary& agreed) const;
  // For a host that fails for another reason. It writes no marker, and removes the job's from a directory of its own,
  // because a marker shows that the host has its closing file. An earlier job's gathered export stays. Its errors
  // are only warnings.
  void retire_stale_files(MarkerSummary agreed, const ReplayProgress& progress) const;

 private:
  // `access` owns its data, because it outlives a timeout.
  void access_directory(std::function<void()> access) const;

  std::filesystem::path directory_;
  std::int64_t io_timeout_ns_;
  std::optional<std::filesystem::file_time_type> initial_time_;  // Of the marker.
  std::optional<std::filesystem::file_time_type> initial_directory_time_;
};

}  // namespace rankscan::replay
