#include "storage/catalog/directory_survey.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <set>
#include <stdexcept>
#include <system_error>
#include <tuple>

#include "storage/format/checkpoint_file.hpp"
#include "storage/format/checksum.hpp"
#include "storage/format/part_reader.hpp"
#include "storage/migration/version_1.hpp"

namespace rankscan::storage {

bool check_files_belong_to_run(const Directory& directory, const std::vector<std::string>& names,
                               const Manifest& manifest) {
  bool is_proven = true;
  for (const std::string& name : names) {
    std::optional<std::uint64_t> foreign_id;
    if (name == kVersion1CheckpointName && !manifest.version_1_parts) {
      foreign_id = 0;
    } else if (parse_part_name(name)) {
      const std::optional<StoredBlock> block = PartReader(directory, name).read_next_block();
      if (block && !block->belongs_to(manifest)) foreign_id = block->header.run_id;
    } else if (parse_checkpoint_name(name, CheckpointKind::kSnapshot)) {
      const std::optional<CheckpointFile> file = read_checkpoint_file(directory, name);
      if (file && file->run_id != manifest.run_id) foreign_id = file->run_id;
    }
    if (foreign_id == manifest.identity_id) {
      is_proven = false;
    } else if (foreign_id) {
      throw std::runtime_error(fmt::format("{} belongs to another run", directory.get_path(name)));
    }
  }
  return is_proven;
}

struct DirectorySurvey::LeaderReport {
  std::uint32_t rank = 0;
  std::int32_t host_index = 0;
  std::uint64_t launch_id = 0;
  std::uint64_t job_id = 0;         // See Launch.
  std::uint64_t directory_key = 0;  // Equal for leaders that share the directory. 0 if it has no manifest.
  RunStart run_start;               // Of the manifest.
  std::uint64_t creator_id = 0;     // The first of the manifest's launch ids.
  std::uint64_t checkpoint_step = 0;
  Version1Parts version_1_parts;
  std::uint32_t part_rank_count = 0;
  std::uint32_t core_count = 0;
  // Flags, in fields that leave no padding.
  std::uint16_t has_run = 0;
  std::uint16_t is_resumed = 0;  // It may differ between hosts, so no collective call may depend on is_resumed_.
  std::uint16_t is_finished = 0;
  std::uint16_t is_from_this_job = 0;  // This process has opened the directory before, or its launch has created it.
};

struct DirectorySurvey::Inspection {
  LeaderReport report;
  std::vector<std::uint64_t> generations;
  bool is_from_this_launch = false;
  bool has_unproven_files = false;  // See check_files_belong_to_run().
  std::string refusal;
};

// Equal on all ranks, except for own_generations.
struct DirectorySurvey::Findings {
  std::vector<LeaderReport> reports;
  std::optional<RunStart> run_start;  // Of the run that the job continues.
  std::vector<std::uint64_t> own_generations;

  [[nodiscard]] bool are_all_resumed() const { return std::ranges::all_of(reports, &LeaderReport::is_resumed); }
};

DirectorySurvey::DirectorySurvey(const CollectiveIo& io, std::shared_ptr<const Directory> directory, Manifest manifest,
                                 bool is_resumed, Launch launch)
    : io_(io),
      directory_(std::move(directory)),
      manifest_(std::make_shared<Manifest>(std::move(manifest))),
      launch_(launch),
      is_resumed_(is_resumed),
      may_have_created_directory_(launch.is_restarted) {}

SurveyResult DirectorySurvey::open_directories() {
  const std::string location = fmt::format("{} {}", io_.group.get_host_index(), directory_->get_path());
  const std::uint64_t location_key = compute_checksum(std::as_bytes(std::span(location))) | 1U;
  const bool is_leader = io_.group.scan_last(location_key) != location_key;
  Findings findings = inspect_directories(is_leader);
  const bool is_new_run = run_start_.run_id == 0 && std::ranges::none_of(findings.reports, &LeaderReport::has_run);
  std::vector<LeaderReport>& reports = findings.reports;
  if (std::ranges::count(reports, 0U, &LeaderReport::directory_key) > 0) {
    // A concurrent job may create a manifest first. Both jobs take the run's start from the first directory, so that
    // they do not give different ones to the others.
    if (findings.are_all_resumed() && !findings.run_start && reports.size() > 1) {
      create_directories(findings, true);
      findings = inspect_directories(is_leader);
    }
    create_directories(findings, false);
    findings = inspect_directories(is_leader);
  }
  if (const auto report = std::ranges::find(reports, 0U, &LeaderReport::directory_key); report != reports.end()) {
    throw std::runtime_error(fmt::format("{} of rank {} was removed after its creation", kManifestName, report->rank));
  }
  run_start_ = findings.run_start.value_or(RunStart());
  has_opened_directory_ = true;
  for (const LeaderReport& report : reports) known_creator_ids_.insert(report.creator_id);
  separate_copied_directories(reports);

  SurveyResult result = summarize_reports(reports);
  result.run_start = run_start_;
  result.is_new_run = is_new_run;
  const std::vector<std::uint64_t> generations = io_.group.all_gather<std::uint64_t>(findings.own_generations);
  const std::set<std::uint64_t> distinct_generations(generations.begin(), generations.end());
  result.generations = {{distinct_generations.begin(), distinct_generations.end()},
                        io_.group.reduce_max(is_new_run && generations.empty() ? 0 : generate_part_generation())};
  return result;
}

DirectorySurvey::Inspection DirectorySurvey::inspect_directory(const Directory& directory, const Manifest& expected,
                                                               const Launch& launch) {
  Inspection inspection;
  LeaderReport& report = inspection.report;
  const std::vector<std::string> names = directory.list_files();
  std::set<std::uint64_t> generations;
  for (const std::string& name : names) {
    const std::optional<PartName> part = parse_part_name(name);
    if (part) {
      generations.insert(part->generation);
      report.part_rank_count = std::max(report.part_rank_count, part->rank + 1);
    }
    if (part || parse_checkpoint_name(name, CheckpointKind::kSnapshot) || name == kVersion1CheckpointName)
      report.has_run = 1;
  }
  inspection.generations.assign(generations.begin(), generations.end());
  try {
    const std::optional<Manifest> manifest = read_manifest(directory);
    if (!manifest) {
      inspection.has_unproven_files = !check_files_belong_to_run(directory, names, expected);
      return inspection;
    }
    report.has_run = 1;
    // A launch id grows with each of a process's loops on one path, and a restarted process may have omitted some.
    // Only the program's identity then shows which loop has created the directory.
    const std::uint64_t max_omitted_count = expected.has_program_identity() ? UINT32_MAX : 0;
    inspection.is_from_this_launch = std::ranges::any_of(manifest->launch_ids, [&](std::uint64_t id) {
      return id - launch.id <= max_omitted_count || (launch.job_id != 0 && id - launch.job_id <= max_omitted_count);
    });
    check_same_run(*manifest, expected, directory.get_path());
    // The change time tells most copies of the directory from the original.
    report.directory_key =
        (manifest->directory_id ^ directory.read_status(kManifestName).value_or(FileStatus()).change_time_ns) | 1U;
    report.run_start = manifest->get_start();
    report.creator_id = manifest->launch_ids.empty() ? 0 : manifest->launch_ids.front();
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
  report.is_finished = report.checkpoint_step == expected.step_count && search.kind == CheckpointKind::kSaved ? 1 : 0;
  return inspection;
}

DirectorySurvey::Findings DirectorySurvey::inspect_directories(bool is_leader) {
  Inspection inspection = io_.run_task([is_leader, directory = directory_, manifest = manifest_, launch = launch_] {
    return is_leader ? inspect_directory(*directory, *manifest, launch) : Inspection();
  });
  LeaderReport& report = inspection.report;
  report.rank = io_.group.get_rank();
  report.host_index = io_.group.get_host_index();
  report.core_count = static_cast<std::uint32_t>(::sysconf(_SC_NPROCESSORS_ONLN));
  report.launch_id = launch_.id;
  report.job_id = launch_.job_id;
  report.is_resumed = is_resumed_ ? 1 : 0;
  report.is_from_this_job =
      has_opened_directory_ || (may_have_created_directory_ && inspection.is_from_this_launch) ? 1 : 0;
  Findings findings{.reports = io_.group.all_gather<LeaderReport>({&report, is_leader ? 1U : 0U}),
                    .own_generations = std::move(inspection.generations)};
  findings.run_start = select_run_start(findings.reports);

  check_directory(inspection, findings.run_start);
  check_creators(findings.reports);
  // A rank that has thrown fails this call, so the others create nothing.
  io_.group.reduce_max(0);
  return findings;
}

// Collective. Returns the run that some rank has joined already, or else a stored run that the job may continue.
std::optional<RunStart> DirectorySurvey::select_run_start(const std::vector<LeaderReport>& reports) const {
  if (const std::uint64_t run_id = io_.group.reduce_max(run_start_.run_id); run_id != 0) {
    return RunStart{run_id, io_.group.reduce_max(run_start_.origin_id)};
  }
  for (const LeaderReport& report : reports) {
    if (report.directory_key != 0 && report.is_from_this_job != 0) return report.run_start;
  }
  const auto is_refused = [](const LeaderReport& report) { return report.has_run != 0 && report.is_resumed == 0; };
  if (std::ranges::any_of(reports, is_refused)) return std::nullopt;
  for (const LeaderReport& report : reports) {
    if (report.directory_key != 0) return report.run_start;
  }
  return std::nullopt;
}

// Throws unless this rank's directory is empty, or belongs to the run `start`.
void DirectorySurvey::check_directory(const Inspection& inspection, std::optional<RunStart> start) const {
  const LeaderReport& report = inspection.report;
  const bool has_manifest = report.directory_key != 0;
  const bool is_known =
      report.is_from_this_job != 0 || (has_manifest && start && report.run_start.origin_id == start->origin_id);
  if (report.has_run != 0 && !is_known && !is_resumed_) {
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
  if (has_manifest && start) check_same_start(report.run_start, *start, *manifest_, directory_->get_path());
}

// A run of manifest version 2 has no origin_id. Without an identity, only the launch ids then show that a directory
// which joins the running job belongs to its run.
void DirectorySurvey::check_creators(const std::vector<LeaderReport>& reports) const {
  if (!has_opened_directory_ || run_start_.origin_id != 0 || manifest_->has_program_identity()) return;
  for (const LeaderReport& report : reports) {
    const bool is_known =
        known_creator_ids_.contains(report.creator_id) || std::ranges::any_of(reports, [&](const LeaderReport& other) {
          return other.is_from_this_job != 0 && other.directory_key == report.directory_key;
        });
    if (report.directory_key == 0 || is_known) continue;
    throw std::runtime_error(fmt::format(
        "the output directory of rank {} may belong to another run: another job of an earlier version created it, and "
        "no identity names the input; remove that directory",
        report.rank));
  }
}

void DirectorySurvey::create_directories(const Findings& findings, bool is_first_only) {
  may_have_created_directory_ = true;
  const bool is_resumed = findings.are_all_resumed();
  // A host that has left may have created its manifest in an earlier attempt, and may return with it.
  if (is_resumed && !findings.run_start) proposed_origin_id_ = io_.group.reduce_max(proposed_origin_id_);
  if (!is_resumed || proposed_origin_id_ == 0) proposed_origin_id_ = findings.reports.front().launch_id;
  const RunStart start = findings.run_start.value_or(RunStart{manifest_->run_id, proposed_origin_id_});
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
    manifest->run_id = start.run_id;
    manifest->origin_id = start.origin_id;
  }
  io_.run_task([directory = directory_, manifest = std::move(manifest)] {
    if (manifest) publish_manifest(*directory, *manifest);
  });
}

// Collective. The copies of a disk image agree in all that is stored. So the leaders of one key all try to create one
// new file, and take the key that its creator has written.
void DirectorySurvey::separate_copied_directories(std::vector<LeaderReport>& reports) const {
  std::map<std::uint64_t, std::size_t> leader_counts;  // By key.
  for (const LeaderReport& report : reports) ++leader_counts[report.directory_key];
  // Each directory of a finished run has the last checkpoint, and may be read-only.
  if (leader_counts.size() == reports.size() || std::ranges::all_of(reports, &LeaderReport::is_finished)) return;

  const auto own_report = std::ranges::find(reports, io_.group.get_rank(), &LeaderReport::rank);
  const bool is_leader = own_report != reports.end();
  const bool must_probe = is_leader && leader_counts[own_report->directory_key] > 1;
  const std::string name = fmt::format("probe.{:016x}.tmp", io_.group.reduce_max(generate_unique_id()));
  const std::uint64_t new_key = generate_unique_id() | 1U;
  io_.run_task([directory = directory_, must_probe, name, new_key] {
    std::optional<File> file = must_probe ? directory->create_file(name) : std::nullopt;
    if (file) file->append(std::as_bytes(std::span(&new_key, 1)));
  });
  const std::uint64_t found_key = io_.run_task([directory = directory_, must_probe, name, new_key] {
    std::uint64_t stored_key = new_key;
    const std::optional<File> file = must_probe ? directory->open_file(name) : std::nullopt;
    if (file) std::ignore = file->read_at(0, std::as_writable_bytes(std::span(&stored_key, 1)));
    return stored_key;
  });
  if (must_probe && found_key == new_key) {
    io_.io_thread.submit_task([directory = directory_, name] { directory->remove_file(name); });
  }
  const std::vector<std::uint64_t> keys = io_.group.all_gather<std::uint64_t>({&found_key, is_leader ? 1U : 0U});
  for (std::size_t index = 0; index < reports.size(); ++index) reports[index].directory_key = keys.at(index);
}

std::uint32_t DirectorySurvey::get_end_rank(const std::vector<LeaderReport>& reports, std::size_t index) const {
  return index + 1 < reports.size() ? reports[index + 1].rank : io_.group.get_rank_count();
}

std::vector<std::uint32_t> DirectorySurvey::select_worker_ranks(const std::vector<LeaderReport>& reports) const {
  const auto count_ranks = [&](std::size_t index) { return get_end_rank(reports, index) - reports[index].rank; };
  std::map<std::int32_t, std::size_t> longest_ranges;  // By host: the index of the report with the most ranks.
  for (std::size_t index = 0; index < reports.size(); ++index) {
    std::size_t& longest = longest_ranges.try_emplace(reports[index].host_index, index).first->second;
    if (count_ranks(index) > count_ranks(longest)) longest = index;
  }
  std::vector<std::uint32_t> ranks;
  for (std::uint32_t core = 0; !longest_ranges.empty(); ++core) {
    for (auto entry = longest_ranges.begin(); entry != longest_ranges.end();) {
      const std::size_t index = entry->second;
      const std::uint32_t core_count = std::min<std::uint32_t>(reports[index].core_count, count_ranks(index));
      // Consecutive ranks share a core.
      ranks.push_back(reports[index].rank + (2 * core + 1) * count_ranks(index) / (2 * core_count));
      entry = core + 1 < core_count ? std::next(entry) : longest_ranges.erase(entry);
    }
  }
  return ranks;
}

SurveyResult DirectorySurvey::summarize_reports(const std::vector<LeaderReport>& reports) const {
  const LeaderReport& own_leader =
      *std::prev(std::ranges::upper_bound(reports, io_.group.get_rank(), {}, &LeaderReport::rank));
  SurveyResult result{.worker_ranks = select_worker_ranks(reports), .version_1_parts = own_leader.version_1_parts};
  for (std::size_t index = 0; index < reports.size(); ++index) {
    const LeaderReport& report = reports[index];
    result.checkpoint_step = std::max(result.checkpoint_step, report.checkpoint_step);
    result.part_rank_count = std::max(result.part_rank_count, report.part_rank_count);
    if (report.directory_key != own_leader.directory_key) continue;
    const std::uint32_t end_rank = get_end_rank(reports, index);
    if (result.rank_ranges.empty() || result.rank_ranges.back().second != report.rank)
      result.rank_ranges.emplace_back(report.rank, 0);
    result.rank_ranges.back().second = end_rank;
    if (report.host_index == own_leader.host_index) result.host_rank_count += end_rank - report.rank;
    result.is_shared = result.is_shared || report.host_index != own_leader.host_index;
  }
  return result;
}

}  // namespace rankscan::storage
