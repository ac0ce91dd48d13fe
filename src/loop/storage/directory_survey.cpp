#include "loop/storage/directory_survey.hpp"

#include <fmt/core.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <set>
#include <stdexcept>
#include <system_error>

#include "loop/storage/checkpoint_file.hpp"
#include "loop/storage/checksum.hpp"
#include "loop/storage/part_reader.hpp"
#include "loop/storage/version_1.hpp"

namespace rankscan::storage {
namespace {

// Some rank has thrown, and fails the next call with its message.
[[noreturn]] void wait_for_failure(RankGroup& group) {
  group.reduce_max(0);
  throw std::logic_error("a rank that refused the output directory did not fail the next call");
}

}  // namespace

void check_files_belong_to_run(const Directory& directory, const std::vector<std::string>& names,
                               const Manifest& manifest) {
  for (const std::string& name : names) {
    bool is_foreign = name == kVersion1CheckpointName && !manifest.version_1_parts;
    if (parse_part_name(name)) {
      const std::optional<StoredBlock> block = PartReader(directory, name).read_next_block();
      is_foreign = block && !block->belongs_to(manifest);
    } else if (parse_checkpoint_name(name)) {
      const auto file = decode_checkpoint(directory.read_file(name).value_or(std::vector<std::byte>()));
      is_foreign = file && file->run_id != manifest.run_id;
    }
    if (is_foreign) throw std::runtime_error(fmt::format("{} belongs to another run", directory.get_path(name)));
  }
}

struct DirectorySurvey::LeaderReport {
  std::uint32_t rank = 0;
  std::int32_t host_index = 0;
  std::uint64_t launch_id = 0;
  std::uint64_t directory_key = 0;  // Equal for leaders that share the directory. 0 if it has no manifest.
  std::uint64_t checkpoint_step = 0;
  Version1Parts version_1_parts;
  std::uint32_t generation_count = 0;
  std::uint32_t part_rank_count = 0;
  std::uint16_t core_count = 0;
  // Flags, in fields that leave no padding.
  std::uint16_t has_run = 0;
  std::uint16_t is_refused = 0;
  std::uint16_t may_continue_run = 0;
};

struct DirectorySurvey::Inspection {
  LeaderReport report;
  bool is_from_this_launch = false;
  std::string refusal;
};

DirectorySurvey::DirectorySurvey(const CollectiveIo& io, std::shared_ptr<const Directory> directory, Manifest manifest,
                                 bool is_resumed, Launch launch)
    : io_(io),
      directory_(std::move(directory)),
      manifest_(std::make_shared<Manifest>(std::move(manifest))),
      launch_id_(launch.id),
      may_continue_run_(is_resumed),
      may_have_created_directory_(launch.is_restarted) {}

SurveyResult DirectorySurvey::open_directories() {
  const std::string location = fmt::format("{} {}", io_.group.get_host_index(), directory_->get_path());
  const std::uint64_t location_key = compute_checksum(std::as_bytes(std::span(location))) | 1U;
  const bool is_leader = io_.group.scan_last(location_key) != location_key;
  std::vector<LeaderReport> reports = inspect_directories(is_leader);
  if (std::ranges::count(reports, 0U, &LeaderReport::directory_key) > 0) {
    create_directories(reports);
    // A concurrent job may have created a manifest first.
    reports = inspect_directories(is_leader);
  }
  if (const auto report = std::ranges::find(reports, 0U, &LeaderReport::directory_key); report != reports.end()) {
    throw std::runtime_error(fmt::format("{} of rank {} was removed after its creation", kManifestName, report->rank));
  }
  may_continue_run_ = true;
  return summarize_reports(reports);
}

DirectorySurvey::Inspection DirectorySurvey::inspect_directory(const Directory& directory, const Manifest& expected,
                                                               std::uint64_t launch_id) {
  Inspection inspection;
  LeaderReport& report = inspection.report;
  const std::vector<std::string> names = directory.list_files();
  for (const std::string& name : names) {
    const std::optional<PartName> part = parse_part_name(name);
    if (part) {
      report.generation_count = std::max(report.generation_count, part->generation + 1);
      report.part_rank_count = std::max(report.part_rank_count, part->rank + 1);
    }
    if (part || parse_checkpoint_name(name) || name == kVersion1CheckpointName) report.has_run = 1;
  }
  try {
    if (const std::optional<Manifest> manifest = read_manifest(directory)) {
      report.has_run = 1;
      check_same_run(*manifest, expected, directory.get_path());
      // The change time tells a copy of the directory from the original.
      report.directory_key =
          (manifest->directory_id ^ directory.read_status(kManifestName).value_or(FileStatus()).change_time_ns) | 1U;
      report.version_1_parts = manifest->version_1_parts.value_or(Version1Parts());
      inspection.is_from_this_launch = std::ranges::count(manifest->launch_ids, launch_id) > 0;
    } else {
      check_files_belong_to_run(directory, names, expected);
    }
  } catch (const std::system_error&) {
    throw;
  } catch (const std::runtime_error& error) {
    inspection.refusal = error.what();
    report.is_refused = 1;
    return inspection;
  }
  const CheckpointSearch search = find_checkpoint(directory, expected.run_id, expected.step_count);
  report.checkpoint_step = search.checkpoint ? search.checkpoint->step : 0;
  return inspection;
}

std::vector<DirectorySurvey::LeaderReport> DirectorySurvey::inspect_directories(bool is_leader) {
  Inspection inspection =
      io_.run_task([is_leader, directory = directory_, manifest = manifest_, launch_id = launch_id_] {
        return is_leader ? inspect_directory(*directory, *manifest, launch_id) : Inspection();
      });
  LeaderReport& report = inspection.report;
  report.rank = io_.group.get_rank();
  report.host_index = io_.group.get_host_index();
  report.core_count = static_cast<std::uint16_t>(::sysconf(_SC_NPROCESSORS_ONLN));
  report.launch_id = launch_id_;
  report.may_continue_run =
      may_continue_run_ || (may_have_created_directory_ && inspection.is_from_this_launch) ? 1 : 0;
  std::vector<LeaderReport> reports = io_.group.all_gather<LeaderReport>({&report, is_leader ? 1U : 0U});

  const auto is_set_anywhere = [&](auto flag) { return std::ranges::any_of(reports, std::identity(), flag); };
  if (is_set_anywhere(&LeaderReport::has_run) && !is_set_anywhere(&LeaderReport::may_continue_run)) {
    if (report.has_run == 0) wait_for_failure(io_.group);
    throw std::runtime_error(fmt::format(
        "{} already holds a run; continue it with the resume option (--resume), or choose another output directory",
        directory_->get_path()));
  }
  if (report.is_refused != 0) throw std::runtime_error(inspection.refusal);
  if (is_set_anywhere(&LeaderReport::is_refused)) wait_for_failure(io_.group);
  return reports;
}

void DirectorySurvey::create_directories(const std::vector<LeaderReport>& reports) {
  may_have_created_directory_ = true;
  std::optional<Manifest> manifest;
  const auto own_report = std::ranges::find(reports, io_.group.get_rank(), &LeaderReport::rank);
  if (own_report != reports.end() && own_report->directory_key == 0) {
    std::set<std::uint64_t> launch_ids;
    for (const LeaderReport& report : reports) launch_ids.insert(report.launch_id);
    manifest.emplace(*manifest_).launch_ids.assign(launch_ids.begin(), launch_ids.end());
  }
  io_.run_task([directory = directory_, manifest = std::move(manifest)] {
    if (manifest) publish_manifest(*directory, *manifest);
  });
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
    result.generation_count = std::max(result.generation_count, report.generation_count);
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
