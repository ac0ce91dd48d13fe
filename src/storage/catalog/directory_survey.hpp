// The first phase of opening a job's output: decide together whether the job may use its directories, create the
// missing ones, and find out which ranks share one.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "storage/collective_io.hpp"
#include "storage/format/manifest.hpp"
#include "storage/format/part_format.hpp"

namespace rankscan::storage {

struct Launch {
  std::uint64_t id = 0;       // Equal for all processes that one launcher starts.
  bool is_restarted = false;  // An earlier process of this job may have created the directory.
  std::uint64_t job_id = 0;   // Like `id`, but equal for all launchers of the job, even later ones. 0 if there is none.
};

struct SurveyResult {
  RunStart run_start;
  PartGenerations generations;
  bool is_new_run = false;  // No directory held a run, and this process knows of none.

  // Maxima over all directories of the job.
  std::uint64_t checkpoint_step = 0;  // Including snapshots.
  std::uint32_t part_rank_count = 0;  // Exceeds the rank in every part's name.

  // One rank for each core of the job. Neighbours in this list are on different hosts, as far as possible.
  std::vector<std::uint32_t> worker_ranks;

  // Of this rank's directory.
  Version1Parts version_1_parts;
  std::vector<std::pair<std::uint32_t, std::uint32_t>> rank_ranges;  // The ranks that use it, as maximal ranges.
  std::uint32_t host_rank_count = 0;                                 // Those among them on this rank's host.
  bool is_shared = false;                                            // Ranks of another host use it too.
};

// Without a manifest, only the files themselves tell whose directory it is. Throws if one of `names` is another run's.
// Returns false if one has only the identity_id of `manifest`, as before manifest version 3, and so may be another
// run's.
bool check_files_belong_to_run(const Directory& directory, const std::vector<std::string>& names,
                               const Manifest& manifest);

// Only the first of consecutive ranks on a host, their leader, reads the directory. No rank creates anything before all
// leaders have accepted their directories.
class DirectorySurvey {
 public:
  DirectorySurvey(const CollectiveIo& io, std::shared_ptr<const Directory> directory, Manifest manifest,
                  bool is_resumed, Launch launch);

  // Collective. Throws on a leader whose directory holds another run, or an earlier run unless is_resumed.
  SurveyResult open_directories();

 private:
  struct LeaderReport;
  struct Inspection;
  struct Findings;

  static Inspection inspect_directory(const Directory& directory, const Manifest& expected, const Launch& launch);
  Findings inspect_directories(bool is_leader);
  [[nodiscard]] std::optional<RunStart> select_run_start(const std::vector<LeaderReport>& reports) const;
  void check_directory(const Inspection& inspection, std::optional<RunStart> start) const;
  void check_creators(const std::vector<LeaderReport>& reports) const;
  void create_directories(const Findings& findings, bool is_first_only);
  void separate_copied_directories(std::vector<LeaderReport>& reports) const;
  [[nodiscard]] std::uint32_t get_end_rank(const std::vector<LeaderReport>& reports, std::size_t index) const;
  [[nodiscard]] std::vector<std::uint32_t> select_worker_ranks(const std::vector<LeaderReport>& reports) const;
  [[nodiscard]] SurveyResult summarize_reports(const std::vector<LeaderReport>& reports) const;

  CollectiveIo io_;
  std::shared_ptr<const Directory> directory_;
  std::shared_ptr<const Manifest> manifest_;
  Launch launch_;
  bool is_resumed_;
  bool may_have_created_directory_;
  bool has_opened_directory_ = false;
  std::set<std::uint64_t> known_creator_ids_;  // Of the directories that this process has seen the job accept.
  RunStart run_start_;                         // Zero until the job is committed to a run.
  std::uint64_t proposed_origin_id_ = 0;       // Of the latest attempt to create directories.
};

}  // namespace rankscan::storage
