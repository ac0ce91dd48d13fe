// The first phase of opening a job's output: decide together whether the job may use its directories, create the
// missing ones, and find out which ranks share one.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <vector>

#include "storage/catalog/storage_layout.hpp"
#include "storage/collective_io.hpp"
#include "storage/format/manifest.hpp"
#include "storage/format/part_format.hpp"

namespace rankscan::storage {

struct Launch {
  std::uint64_t id = 0;       // Equal for all processes that one launcher starts.
  bool is_restarted = false;  // An earlier process of this job may have created the directory.
  std::uint64_t job_id = 0;   // Like `id`, but equal for all launchers of the job, even later ones. 0 if there is none.
  bool has_mark = false;      // A mark tells which loop of the program this is.
  std::uint64_t boot_hash = 0;  // See get_boot_hash().
};

struct OpenedDirectories {
  RunStart run_start;
  bool is_new_run = false;            // No directory held a run, and this process knows of none.
  std::uint64_t checkpoint_step = 0;  // The latest in any directory, including snapshots.
  Version1Parts version_1_parts;      // Of this rank's directory.
  StorageLayout layout;
  std::function<Manifest()> make_manifest{};  // Thread-safe. For a directory that loses its own; on its leader.
};

// Without a manifest, only the files themselves tell whose directory it is. Throws if one of `names` is another run's.
// Returns false if one has only the identity_id of `manifest`, as before manifest version 3, and so may be another
// run's.
bool check_files_belong_to_run(const Directory& directory, const std::vector<std::string>& names,
                               const Manifest& manifest);

// Only the first of consecutive ranks on a host, their leader, reads the directory. No rank creates anything before all
// leaders have accepted their directories.
class DirectoryValidator {
 public:
  DirectoryValidator(const CollectiveIo& io, std::shared_ptr<const Directory> directory, Manifest manifest,
                     bool is_resumed, Launch launch, std::function<std::string()> make_metadata = {});

  // Collective. Throws on a leader whose directory holds another run, or an earlier run unless is_resumed.
  // Without a program identity, nothing shows that an earlier run has this job's input, so a new run supersedes it.
  // With one, the job continues one of the attempts that the directories have, which supersedes the others.
  OpenedDirectories open_directories(std::uint32_t copy_count);

 private:
  struct LeaderReport;
  struct Inspection;
  struct Findings;

  static Inspection inspect_directory(const Directory& directory, const Manifest& expected, const Launch& launch);
  [[nodiscard]] std::uint64_t get_location_key() const;
  Findings inspect_directories(bool is_leader, bool may_supersede);
  void reject_ambiguous_run(std::vector<LeaderReport>& reports);
  [[nodiscard]] std::optional<RunStart> select_stored_run(const std::vector<LeaderReport>& reports) const;
  [[nodiscard]] static bool is_known_run(const LeaderReport& report, std::optional<RunStart> start);
  [[nodiscard]] bool must_supersede(const LeaderReport& report, std::optional<RunStart> start) const;
  void check_directory(const Inspection& inspection, std::optional<RunStart> start, bool may_supersede) const;
  void supersede_earlier_runs(Findings& findings) const;
  [[nodiscard]] bool can_join_other_job(const Findings& findings) const;
  void create_directories(const Findings& findings, bool is_first_only);
  void update_manifests(const std::vector<LeaderReport>& reports, const StorageLayout& layout) const;
  [[nodiscard]] StorageLayout find_layout(const std::vector<LeaderReport>& reports, std::uint32_t copy_count) const;

  CollectiveIo io_;
  std::shared_ptr<const Directory> directory_;
  std::shared_ptr<const Manifest> manifest_;
  std::function<std::string()> make_metadata_;  // Null once manifest_ has the metadata.
  Launch launch_;
  bool is_resumed_;
  bool may_have_created_directory_;
  bool has_opened_directory_ = false;
  bool is_directory_shared_ = false;      // A proof outlasts the hosts that gave it.
  RunStart run_start_;                    // Zero until the job is committed to a run.
  std::uint64_t proposed_origin_id_ = 0;  // Of the latest attempt to create directories.
  std::uint64_t origin_offset_ = 0;       // Gives a run another id than the one of this launch that it supersedes.
};

}  // namespace rankscan::storage
