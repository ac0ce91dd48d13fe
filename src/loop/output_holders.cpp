#include "loop/output_holders.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <map>
#include <set>
#include <string>
#include <system_error>

#include "base/loop_state.hpp"
#include "loop/holder_file.hpp"
#include "loop/storage/checksum.hpp"
#include "loop/storage/directory_task.hpp"
#include "loop/storage/output_store.hpp"
#include "loop/storage/part_format.hpp"

namespace rankscan::loop {
namespace {

// Never 0.
std::uint64_t hash_text(const std::string& text) {
  return storage::compute_checksum(std::as_bytes(std::span(text))) | 1U;
}

// Equal for all processes that one launcher starts on one host. Another launcher can have another disk.
std::uint64_t get_host_token() {
  static const std::uint64_t token = [] {
    const char* const host = std::getenv("RANKSCAN_HOST");
    return hash_text(fmt::format("{} {}", storage::read_launch_id().value_or(storage::generate_unique_id()),
                                 host != nullptr ? host : ""));
  }();
  return token;
}

// Covers the run, and the names and sizes of the part files.
std::uint64_t hash_directory(const storage::Directory& directory) {
  const std::optional<storage::Manifest> manifest = storage::read_manifest(directory);
  if (!manifest) return 0;
  std::uint64_t sum = 0;
  for (const std::string& name : directory.list_files()) {
    if (!storage::parse_part_name(name)) continue;
    sum +=
        hash_text(fmt::format("{} {}", name, directory.read_status(name).value_or(storage::FileStatus()).byte_count));
  }
  return hash_text(fmt::format("{} {}", manifest->directory_id, sum));
}

// Returns 0 if the directory is unreadable, or blocks for longer than io_timeout.
std::uint64_t read_directory_token(const OutputOptions& output) try {
  const auto token = std::make_shared<std::uint64_t>();
  storage::run_directory_task(output.directory, output.io_timeout,
                              [token](const storage::Directory& directory) { *token = hash_directory(directory); });
  return *token;
} catch (const std::runtime_error&) {
  return 0;
}

// Equal whenever the program calls the loop again.
std::uint64_t get_loop_id(const storage::SurveyResult& survey) {
  return hash_text(fmt::format("{} {}", survey.run_start.run_id, survey.run_start.origin_id));
}

// Collective.
bool is_first_on_host(storage::RankGroup& group) { return group.scan_last(get_host_token()) != get_host_token(); }

// Returns OutputHolder::first_rank of a directory that has none of `tokens`.
std::optional<std::uint64_t> find_lost_directory(std::span<const OutputHolder> holders,
                                                 const std::set<std::uint64_t>& tokens) {
  std::map<std::uint64_t, bool> is_held;
  for (const OutputHolder& holder : holders) is_held[holder.first_rank] |= tokens.contains(holder.token);
  for (const auto& [first_rank, has_holder] : is_held) {
    if (!has_holder) return first_rank;
  }
  return std::nullopt;
}

[[noreturn]] void throw_lost_output(const std::string& loop_name, std::uint64_t first_rank) {
  throw Error(StatusCode::kUnavailable,
              fmt::format("the output of {} is incomplete on the remaining hosts, because the host with the output "
                          "directory of rank {} has left the job or lost its disk; run the job again with "
                          "output.resume, and without omitting that loop, to recompute it",
                          loop_name, first_rank));
}

std::vector<OutputHolder> gather_holders(storage::RankGroup& group, const storage::SurveyResult& survey,
                                         const OutputOptions& output) {
  const auto [first_rank, end_rank] = survey.rank_ranges.front();
  if (end_rank - first_rank == group.get_rank_count()) return {};
  std::vector<OutputHolder> holders;
  const std::uint64_t holder_hash = hash_text(fmt::format("{} {}", first_rank, get_host_token()));
  if (group.scan_last(holder_hash) != holder_hash) holders.push_back({first_rank, get_host_token()});
  if (const std::uint64_t token = group.get_rank() == first_rank ? read_directory_token(output) : 0; token != 0) {
    holders.push_back({first_rank, token});
  }
  return group.all_gather<OutputHolder>(holders);
}

}  // namespace

std::vector<OutputHolder> record_output_holders(Communicator& communicator, const storage::SurveyResult& survey,
                                                const OutputOptions& output) {
  const std::unique_ptr<storage::RankGroup> group = storage::make_rank_group(communicator);
  std::vector<OutputHolder> holders = gather_holders(*group, survey, output);
  if (!detail::get_loop_state(communicator).is_subgroup && is_first_on_host(*group)) {
    store_holders(get_loop_id(survey), communicator.get_recovery_count(), holders);
  }
  return holders;
}

void inspect_replayed_output(ResultLog& log, const LoopRecord& record, const OutputOptions& output) {
  if (record.output_holders.empty()) return;
  const std::uint64_t token = read_directory_token(output);
  if (token != 0 && std::ranges::count(record.output_holders, token, &OutputHolder::token) > 0)
    log.add_directory_token(token);
}

void revoke_lost_disks(Communicator& communicator, ResultLog& log, const storage::SurveyResult& survey) {
  if (communicator.get_recovery_count() == 0 || log.get_end_index() == 0) return;
  const std::uint64_t own_token = get_host_token();
  for (const std::uint64_t token :
       storage::make_rank_group(communicator)
           ->all_gather<std::uint64_t>({&own_token, survey.was_directory_missing ? 1U : 0U})) {
    log.revoke_holder(token, communicator.get_recovery_count());
    if (token == own_token) log.clear_directory_tokens();
  }
}

void check_earlier_output(Communicator& communicator, const ResultLog& log, const storage::SurveyResult* survey) {
  // Only a recovery changes the hosts.
  if (communicator.get_recovery_count() == 0 || (log.get_end_index() == 0 && survey == nullptr)) return;
  const std::unique_ptr<storage::RankGroup> group = storage::make_rank_group(communicator);
  const bool is_first = is_first_on_host(*group);
  std::vector<std::uint64_t> own_tokens = log.get_directory_tokens();
  if (is_first) own_tokens.push_back(get_host_token());
  const std::vector<std::uint64_t> all_tokens = group->all_gather<std::uint64_t>(own_tokens);
  const std::set<std::uint64_t> tokens(all_tokens.begin(), all_tokens.end());
  for (std::uint64_t index = log.get_first_index(); index < log.get_end_index(); ++index) {
    if (const auto first_rank = find_lost_directory(log.get_record(index).output_holders, tokens)) {
      throw_lost_output(fmt::format("step loop {}", index + 1), *first_rank);
    }
  }
  // The log lacks the loops that ended before all ranks restarted, and that the program has omitted since.
  if (survey == nullptr || detail::get_loop_state(communicator).is_subgroup) return;
  // If the running loop has ended before, the program may yet repeat the others too.
  constexpr std::uint64_t kIsRepeated = UINT64_MAX;
  std::uint64_t rank_end = 0;
  if (is_first) {
    for (const auto& [loop_id, holders] : load_holders()) {
      if (loop_id == get_loop_id(*survey)) rank_end = kIsRepeated;
      if (const auto first_rank = find_lost_directory(holders, tokens)) rank_end = std::max(rank_end, *first_rank + 1);
    }
  }
  rank_end = group->reduce_max(rank_end);
  if (rank_end != 0 && rank_end != kIsRepeated) throw_lost_output("an earlier step loop", rank_end - 1);
}

}  // namespace rankscan::loop
