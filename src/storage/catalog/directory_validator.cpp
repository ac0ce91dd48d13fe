#include "storage/catalog/directory_validator.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <map>
#include <set>
#include <stdexcept>
#include <system_error>
#include <tuple>

#include "storage/catalog/sharing_proof.hpp"
#include "storage/format/checkpoint_file.hpp"
#include "storage/format/checksum.hpp"
#include "storage/format/part_reader.hpp"
#include "storage/migration/version_1.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::storage {

bool check_files_belong_to_run(const Directory& directory, const std::vector<std::string>& names,
                               const Manifest& manifest) {
  bool is_proven = true;
  Manifest run = manifest;
  const auto is_superseded = [&](std::uint64_t run_id) {
    const std::string name = format_retired_manifest_name(run_id);
    const std::optional<std::vector<std::byte>> content = directory.read_file(name);
    return content && has_other_step_count(decode_manifest(*content, directory.get_path(name)), manifest);
  };
  for (const std::string& name : names) {
    std::optional<std::uint64_t> foreign_id;
    if (name == kVersion1CheckpointName && !manifest.version_1_parts) {
      foreign_id = 0;
    } else if (parse_part_name(name)) {
      const std::optional<StoredBlock> block = PartReader(directory, name).read_next_block();
      if (block) run.group_host_count = block->header.group_host_count;
      if (block && !block->belongs_to(run)) foreign_id = block->header.run_id;
    } else if (parse_checkpoint_name(name, CheckpointKind::kSnapshot)) {
      const std::optional<CheckpointFile> file = read_checkpoint_file(directory, name);
      if (file && file->run_id != manifest.run_id) foreign_id = file->run_id;
    }
    if (foreign_id == manifest.identity_id) {
      is_proven = false;
    } else if (foreign_id && !is_superseded(*foreign_id)) {
      throw std::runtime_error(fmt::format("{} belongs to another run", directory.get_path(name)));
    }
  }
  return is_proven;
}

namespace {

// Returns the start of a block of the run `run_id`, without an origin, or zeros if no file has one.
RunStart find_start_of_blocks(const Directory& directory, const std::vector<std::string>& names, std::uint64_t run_id) {
  for (const std::string& name : names) {
    if (!parse_part_name(name)) continue;
    const std::optional<StoredBlock> block = PartReader(directory, name).read_next_block();
    if (block && block->header.run_id == run_id) return {run_id, 0, block->header.group_host_count};
  }
  return {};
}

}  // namespace

struct DirectoryValidator::LeaderReport {
  std::uint32_t rank = 0;
  std::int32_t host_index = 0;
  std::uint64_t location_key = 0;  // Of the host and the path.
  std::uint64_t boot_hash = 0;
  std::uint64_t launch_id = 0;
  std::uint64_t job_id = 0;         // See Launch.
  std::uint64_t directory_key = 0;  // Equal for a directory and its copies. 0 if it has no manifest.
  RunStart run_start;               // Of the manifest, or else of the blocks.
  std::uint64_t checkpoint_step = 0;
  Version1Parts version_1_parts;
  std::uint64_t metadata_version = 0;
  std::uint32_t has_outdated_metadata = 0;
  // Flags, in fields that leave no padding.
  std::uint16_t is_before_version_4 = 0;
  std::uint16_t has_other_step_count = 0;  // Only directory_key and run_start then describe the manifest.
  std::uint16_t has_run = 0;
  std::uint16_t is_resumed = 0;  // It may differ between hosts, so no collective call may depend on is_resumed_.
  std::uint16_t is_known_shared = 0;
  std::uint16_t is_from_this_job = 0;  // This process has opened the directory before, or its launch has created it.
};

struct DirectoryValidator::Inspection {
  LeaderReport report;
  bool is_from_this_launch = false;
  bool has_unproven_files = false;  // See check_files_belong_to_run().
  std::string refusal;
};

// Equal on all ranks.
struct DirectoryValidator::Findings {
  std::vector<LeaderReport> reports;
  std::optional<RunStart> run_start;  // Of the run that the job continues.

  [[nodiscard]] bool are_all_resumed() const { return std::ranges::all_of(reports, &LeaderReport::is_resumed); }
};

DirectoryValidator::DirectoryValidator(const CollectiveIo& io, std::shared_ptr<const Directory> directory,
                                       Manifest manifest, bool is_resumed, Launch launch,
                                       std::function<std::string()> make_metadata)
    : io_(io),
      directory_(std::move(directory)),
      manifest_(std::make_shared<Manifest>(std::move(manifest))),
      make_metadata_(std::move(make_metadata)),
      launch_(launch),
      is_resumed_(is_resumed),
      may_have_created_directory_(launch.is_restarted) {}

std::uint64_t DirectoryValidator::get_location_key() const {
  return hash_text(fmt::format("{} {}", io_.group.get_host_index(), directory_->get_path()));
}

OpenedDirectories DirectoryValidator::open_directories(std::uint32_t copy_count) {
  const std::uint64_t location_key = get_location_key();
  const bool is_leader = io_.group.scan_last(location_key) != location_key;
  if (is_leader && make_metadata_) {
    const auto manifest = std::make_shared<Manifest>(*manifest_);
    check_metadata(manifest->metadata = make_metadata_());
    manifest_ = manifest;
    make_metadata_ = nullptr;
  }
  Findings findings = inspect_directories(is_leader, true);
  const bool is_new_run = run_start_.run_id == 0 && std::ranges::none_of(findings.reports, &LeaderReport::has_run);
  supersede_earlier_runs(findings);
  const std::vector<LeaderReport>& reports = findings.reports;
  if (std::ranges::count(reports, 0U, &LeaderReport::directory_key) > 0) {
    // A concurrent job may create a manifest first. Both jobs take the run's start from the first directory, so that
    // they do not give different ones to the others.
    if (can_join_other_job(findings) && !findings.run_start && reports.size() > 1) {
      create_directories(findings, true);
      findings = inspect_directories(is_leader, false);
    }
    create_directories(findings, false);
    findings = inspect_directories(is_leader, false);
  }
  if (const auto report = std::ranges::find(reports, 0U, &LeaderReport::directory_key); report != reports.end()) {
    throw std::runtime_error(fmt::format("{} of rank {} was removed after its creation", kManifestName, report->rank));
  }
  run_start_ = findings.run_start.value_or(RunStart());
  has_opened_directory_ = true;
  const std::uint32_t rank = io_.group.get_rank();
  OpenedDirectories result{
      .run_start = run_start_,
      .is_new_run = is_new_run,
      .checkpoint_step = std::ranges::max(reports, {}, &LeaderReport::checkpoint_step).checkpoint_step,
      .version_1_parts = std::prev(std::ranges::upper_bound(reports, rank, {}, &LeaderReport::rank))->version_1_parts,
      .layout = find_layout(reports, copy_count)};
  is_directory_shared_ = result.layout.get_nodes()[result.layout.find_node(rank)].is_shared;
  update_manifests(reports, result.layout);
  result.make_manifest = [manifest = manifest_, start = run_start_, launch = launch_] {
    Manifest copy = *manifest;
    copy.set_start(start);
    copy.launch_ids = {launch.id, launch.job_id != 0 ? launch.job_id : launch.id};
    return copy;
  };
  return result;
}

// Collective. It precedes every block of this job.
void DirectoryValidator::update_manifests(const std::vector<LeaderReport>& reports, const StorageLayout& layout) const {
  const std::uint64_t version = std::ranges::max(reports, {}, &LeaderReport::metadata_version).metadata_version +
                                (std::ranges::any_of(reports, &LeaderReport::has_outdated_metadata) ? 1 : 0);
  const auto needs_update = [&](const LeaderReport& report) {
    return report.metadata_version < version || report.is_before_version_4 != 0;
  };
  if (std::ranges::none_of(reports, needs_update)) return;
  io_.run_task([directory = directory_, manifest = manifest_, version,
                is_writer = layout.is_first_rank_of_directory(io_.group.get_rank())] {
    if (is_writer) update_manifest(*directory, manifest->metadata, version);
  });
}

DirectoryValidator::Inspection DirectoryValidator::inspect_directory(const Directory& directory,
                                                                     const Manifest& expected, const Launch& launch) {
  Inspection inspection;
  LeaderReport& report = inspection.report;
  const std::vector<std::string> names = directory.list_files();
  for (const std::string& name : names) {
    if (parse_part_name(name) || parse_checkpoint_name(name, CheckpointKind::kSnapshot) ||
        name == kVersion1CheckpointName) {
      report.has_run = 1;
    }
  }
  try {
    const std::optional<Manifest> manifest = read_intact_manifest(directory);
    if (!manifest) {
      if (std::ranges::count(names, kManifestName) != 0) report.has_run = 1;
      inspection.has_unproven_files =
          expected.has_program_identity() && !check_files_belong_to_run(directory, names, expected);
      report.run_start = find_start_of_blocks(directory, names, expected.run_id);
      return inspection;
    }
    report.has_run = 1;
    if (has_other_step_count(*manifest, expected)) {
      report.has_other_step_count = 1;
      report.directory_key = manifest->directory_id | 1U;
      report.run_start = manifest->get_start();
      return inspection;
    }
    // A launch id grows with each of a process's loops on one path, and a restarted process may have omitted some.
    // Only the program's identity then shows which loop has created the directory.
    const std::uint64_t max_omitted_count = expected.has_program_identity() ? UINT32_MAX : 0;
    inspection.is_from_this_launch = std::ranges::any_of(manifest->launch_ids, [&](std::uint64_t id) {
      return id - launch.id <= max_omitted_count || (launch.job_id != 0 && id - launch.job_id <= max_omitted_count);
    });
    check_same_run(*manifest, expected, directory.get_path());
    check_resumable_run(*manifest, expected, directory.get_path());
    report.directory_key = manifest->directory_id | 1U;
    report.is_known_shared = directory.is_on_network_file_system() ? 1 : 0;
    report.run_start = manifest->get_start();
    report.metadata_version = manifest->metadata_version;
    report.has_outdated_metadata = has_outdated_metadata(*manifest, expected.metadata) ? 1 : 0;
    report.is_before_version_4 = manifest->is_before_version_4 ? 1 : 0;
    report.version_1_parts = manifest->version_1_parts.value_or(Version1Parts());
  } catch (const std::system_error&) {
    throw;
  } catch (const std::runtime_error& error) {
    inspection.refusal = error.what();
    return inspection;
  }
  const CheckpointSearch search =
      find_checkpoint(directory, report.run_start.run_id, expected.step_count, CheckpointKind::kSnapshot);
  report.checkpoint_step = search.checkpoint ? search.checkpoint->step : 0;
  return inspection;
}

DirectoryValidator::Findings DirectoryValidator::inspect_directories(bool is_leader, bool may_supersede) {
  const auto result = std::make_shared<Inspection>();
  const IoThread::Ticket ticket =
      io_.io_thread.submit_task([result, is_leader, directory = directory_, manifest = manifest_, launch = launch_] {
        if (is_leader) *result = inspect_directory(*directory, *manifest, launch);
      });
  const Inspection& inspection = *result;
  LeaderReport& report = result->report;
  const auto complete_report = [&] {
    report.rank = io_.group.get_rank();
    report.host_index = io_.group.get_host_index();
    report.location_key = get_location_key();
    if (is_directory_shared_) report.is_known_shared = 1;
    report.boot_hash = launch_.boot_hash;
    report.launch_id = launch_.id;
    report.job_id = launch_.job_id;
    report.is_resumed = is_resumed_ ? 1 : 0;
    report.is_from_this_job =
        has_opened_directory_ || (may_have_created_directory_ && inspection.is_from_this_launch) ? 1 : 0;
    return std::span<const LeaderReport>(&report, is_leader ? 1U : 0U);
  };
  std::array joined{run_start_.run_id, run_start_.origin_id, run_start_.group_host_count,
                    run_start_.has_earlier_format};
  Findings findings{.reports = io_.gather_after_task<LeaderReport>(ticket, complete_report, joined)};
  const bool has_joined_run = joined[0] != 0;  // Some rank has.
  if (may_supersede && !has_joined_run) reject_ambiguous_run(findings.reports);
  findings.run_start =
      has_joined_run ? RunStart{joined[0], joined[1], joined[2], joined[3]} : select_stored_run(findings.reports);
  // Release 0.4.0 did not mark the directories that it added to such a run.
  for (const LeaderReport& other : findings.reports) {
    if (findings.run_start && other.run_start.run_id == findings.run_start->run_id)
      findings.run_start->has_earlier_format |= other.run_start.has_earlier_format;
  }

  if (is_leader) report = *std::ranges::find(findings.reports, report.rank, &LeaderReport::rank);
  check_directory(inspection, findings.run_start, may_supersede);
  // A rank that has thrown fails this call, so the others create nothing. Directories that the job's run has already
  // need no such protection, and the next call fails instead.
  const auto needs_manifest = [&](const LeaderReport& other) {
    return other.directory_key == 0 || must_supersede(other, findings.run_start);
  };
  if (!has_joined_run || std::ranges::any_of(findings.reports, needs_manifest)) io_.group.reduce_max(0);
  return findings;
}

// New processes may omit a finished loop, and without an identity or a mark the next loop equals it. So if
// no process remembers a finished run, it counts as an earlier job's, and a new run supersedes it.
void DirectoryValidator::reject_ambiguous_run(std::vector<LeaderReport>& reports) {
  const auto finished_report = std::ranges::find_if(reports, [this](const LeaderReport& report) {
    return report.is_from_this_job != 0 && report.directory_key != 0 && report.checkpoint_step == manifest_->step_count;
  });
  if (manifest_->has_program_identity() || launch_.has_mark || finished_report == reports.end()) return;
  is_resumed_ = true;
  origin_offset_ = finished_report->run_start.run_id;
  for (LeaderReport& report : reports) report.is_from_this_job = 0;
}

// Returns a stored run that the job may continue.
std::optional<RunStart> DirectoryValidator::select_stored_run(const std::vector<LeaderReport>& reports) const {
  for (const LeaderReport& report : reports) {
    if (report.directory_key != 0 && report.is_from_this_job != 0 && report.has_other_step_count == 0)
      return report.run_start;
  }
  const auto is_refused = [](const LeaderReport& report) { return report.has_run != 0 && report.is_resumed == 0; };
  if (std::ranges::any_of(reports, is_refused) || !manifest_->has_program_identity()) return std::nullopt;
  // Of several attempts, one whose id covers the whole identity, and then the one that has most likely saved the most.
  std::map<RunStart::BlockKey, std::tuple<bool, std::uint64_t, std::size_t>> merits;
  for (const LeaderReport& report : reports) {
    if (report.directory_key == 0 || report.has_other_step_count != 0) continue;
    auto& [has_whole_identity, checkpoint_step, directory_count] = merits[report.run_start.get_block_key()];
    has_whole_identity = report.run_start.run_id == manifest_->run_id;
    checkpoint_step = std::max(checkpoint_step, report.checkpoint_step);
    ++directory_count;
  }
  if (merits.empty()) return std::nullopt;
  const auto best = std::ranges::max_element(merits, {}, [](const auto& entry) { return entry.second; });
  for (const LeaderReport& report : reports) {
    if (report.directory_key != 0 && report.run_start.get_block_key() == best->first) return report.run_start;
  }
  return std::nullopt;
}

bool DirectoryValidator::is_known_run(const LeaderReport& report, std::optional<RunStart> start) {
  return report.is_from_this_job != 0 ||
         (report.directory_key != 0 && start && report.run_start.origin_id == start->origin_id);
}

bool DirectoryValidator::must_supersede(const LeaderReport& report, std::optional<RunStart> start) const {
  if (report.directory_key == 0) return false;
  if (!manifest_->has_program_identity()) return !is_known_run(report, start);
  return start && report.run_start.get_block_key() != start->get_block_key();
}

// Throws unless this rank's directory is empty, or belongs to the run `start`.
void DirectoryValidator::check_directory(const Inspection& inspection, std::optional<RunStart> start,
                                         bool may_supersede) const {
  const LeaderReport& report = inspection.report;
  const bool has_manifest = report.directory_key != 0;
  // Copies refill a directory that is removed while the job runs.
  const bool has_lost_manifest = start && !has_manifest && inspection.refusal.empty();
  if (report.has_run != 0 && !is_known_run(report, start) && !has_lost_manifest && !is_resumed_) {
    throw std::runtime_error(fmt::format(
        "{} already holds a run; continue it with the resume option (--resume), or choose another output directory",
        directory_->get_path()));
  }
  if (!inspection.refusal.empty()) throw std::runtime_error(inspection.refusal);
  // A run with another id ignores these files, and recomputes their output.
  if (inspection.has_unproven_files && start && start->run_id == manifest_->identity_id) {
    throw std::runtime_error(fmt::format(
        "{} may belong to another run: an earlier version started it, and stored a part of its identity only in {}, "
        "which is missing. Copy that file from another directory of the run",
        directory_->get_path(), kManifestName));
  }
  if (may_supersede && must_supersede(report, start)) return;
  // Only an attempt that exists supersedes it, because a new one would discard a run that may be finished.
  if (report.has_other_step_count != 0) {
    throw std::runtime_error(fmt::format("{} belongs to another run: its step count is not {}", directory_->get_path(),
                                         manifest_->step_count));
  }
  if (has_manifest && start) check_same_start(report.run_start, *start, *manifest_, directory_->get_path());
}

// Collective. The files of the earlier run stay, and its manifest gets another name.
void DirectoryValidator::supersede_earlier_runs(Findings& findings) const {
  bool has_earlier_run = false;
  std::optional<RunStart> own_start;
  for (LeaderReport& report : findings.reports) {
    if (!must_supersede(report, findings.run_start)) continue;
    if (report.rank == io_.group.get_rank()) own_start = report.run_start;
    if (own_start && !has_earlier_run) {
      print_diagnostic(fmt::format("warning: recomputing the run in {}, because {}", directory_->get_path(),
                                   manifest_->has_program_identity()
                                       ? "another attempt has had other hosts, ranks or another release"
                                       : "a resume needs an output identity"));
    }
    has_earlier_run = true;
    report.directory_key = 0;
  }
  if (!has_earlier_run) return;
  io_.run_task([directory = directory_, own_start] {
    if (own_start) retire_manifest(*directory, *own_start);
  });
}

bool DirectoryValidator::can_join_other_job(const Findings& findings) const {
  return findings.are_all_resumed() && manifest_->has_program_identity();
}

void DirectoryValidator::create_directories(const Findings& findings, bool is_first_only) {
  may_have_created_directory_ = true;
  const bool is_resumed = can_join_other_job(findings);
  // A host that has left may have created its manifest in an earlier attempt, and may return with it.
  if (is_resumed && !findings.run_start) proposed_origin_id_ = io_.group.reduce_max(proposed_origin_id_);
  if (!is_resumed || proposed_origin_id_ == 0)
    proposed_origin_id_ = findings.reports.front().launch_id + origin_offset_;
  // Without an identity, the output of one job is no substitute for another's.
  const std::uint64_t new_run_id =
      manifest_->has_program_identity()
          ? manifest_->run_id
          : compute_checksum(std::as_bytes(std::span(&proposed_origin_id_, 1)), manifest_->run_id) | 1U;
  RunStart new_start{new_run_id, proposed_origin_id_, manifest_->group_host_count};
  // The output of a run whose manifests were deleted stays usable only with its own groups.
  for (const LeaderReport& report : findings.reports) {
    if (report.run_start.run_id == new_run_id) new_start.group_host_count = report.run_start.group_host_count;
  }
  const RunStart start = findings.run_start.value_or(new_start);
  proposed_origin_id_ = start.origin_id;
  // A job that resumes joins the run of a concurrent job that creates the manifest first.
  if (!is_resumed) run_start_ = start;
  std::optional<Manifest> manifest;
  const auto own_report = std::ranges::find(findings.reports, io_.group.get_rank(), &LeaderReport::rank);
  if (own_report != findings.reports.end() && own_report->directory_key == 0 &&
      (!is_first_only || own_report == findings.reports.begin())) {
    std::set<std::uint64_t> launch_ids;
    for (const LeaderReport& report : findings.reports) {
      launch_ids.insert(report.launch_id);
      if (report.job_id != 0) launch_ids.insert(report.job_id);
    }
    manifest.emplace(*manifest_).launch_ids.assign(launch_ids.begin(), launch_ids.end());
    manifest->set_start(start);
  }
  io_.run_task([directory = directory_, manifest = std::move(manifest)] {
    if (manifest) publish_manifest(*directory, *manifest);
  });
}

// Collective.
StorageLayout DirectoryValidator::find_layout(const std::vector<LeaderReport>& reports,
                                              std::uint32_t copy_count) const {
  std::vector<DirectoryUser> users;
  std::vector<std::uint32_t> first_ranks;
  std::vector<std::uint32_t> node_indices;
  std::map<std::uint64_t, std::uint32_t> nodes_by_location;
  for (const LeaderReport& report : reports) {
    const auto [node, is_new] =
        nodes_by_location.try_emplace(report.location_key, static_cast<std::uint32_t>(users.size()));
    if (is_new) users.push_back({report.rank, report.host_index, report.boot_hash, report.directory_key});
    users[node->second].is_known_shared = users[node->second].is_known_shared || report.is_known_shared != 0;
    first_ranks.push_back(report.rank);
    node_indices.push_back(node->second);
  }
  return {find_shared_directories(io_, directory_, users, copy_count),
          std::move(first_ranks),
          std::move(node_indices),
          {manifest_->partition_count, io_.group.get_rank_count()}};
}

}  // namespace rankscan::storage
