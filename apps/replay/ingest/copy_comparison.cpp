// A task verifies one copy of its file, preferably the parsed one, which needs no read, and returns its signature. Each
// host then hashes its copies with other signatures. So a shared file is read at most once, and no task is bound to a
// host that may be lost.
#include "replay/ingest/copy_comparison.hpp"

#include <fmt/core.h>

#include <atomic>
#include <future>
#include <system_error>
#include <vector>

#include "base/duration.hpp"
#include "replay/input/input_error.hpp"
#include "system/clock.hpp"
#include "system/detached_task.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kReaderThreadCount = 4;  // Of each host. The disk is the limit, not the hash function.
constexpr std::uint64_t kNoSignature = 0;
constexpr std::chrono::milliseconds kProgressCheckInterval(50);

void visit_in_parallel(std::size_t count, const std::function<void(std::size_t)>& visit_index) {
  std::atomic<std::size_t> next_index = 0;
  const auto visit_remaining_indices = [&] {
    for (std::size_t index = next_index++; index < count; index = next_index++) visit_index(index);
  };
  std::vector<std::future<void>> readers(kReaderThreadCount);
  for (std::future<void>& reader : readers) reader = std::async(std::launch::async, visit_remaining_indices);
  for (std::future<void>& reader : readers) reader.get();
}

}  // namespace

void CopyComparison::start_hashing() {
  if (file_count_ == 0) return;
  std::call_once(hashing_flag_, [this] {
    hashing_thread_ = std::jthread([this](const std::stop_token& stop_token) { hash_own_copies(stop_token); });
  });
}

// The spool remembers each copy that is equal. One with the survey's signature may be shared, so only the host that has
// surveyed it reads it here, and only from a local disk.
void CopyComparison::hash_own_copies(const std::stop_token& stop_token) try {
  for (std::size_t task = 0; task < file_count_ && !stop_token.stop_requested(); ++task) {
    const PlannedFile& file = plan_.files[task];
    if (file.version.ranges.empty() || !is_file_available(file.input, false)) continue;
    const std::string& path = file.input.get_data_path();
    if (read_file_signature(path, plan_.has_hashes) != file.version.ranges[0].signature ||
        (file.is_surveyed_here && is_on_local_file_system(path))) {
      static_cast<void>(spool_.verify_local_copy(task));
    }
  }
} catch (const std::exception&) {
  return;  // The tasks meet it again, and report it.
}

// Returns the signature of this host's copy, or kNoSignature if it has no readable one. It does not read a copy with
// `verified_signature`.
std::uint64_t CopyComparison::compare_local_copy(std::size_t task, std::uint64_t verified_signature) {
  const PlannedFile& file = plan_.files[task];
  if (file.version.ranges.empty() || !is_file_available(file.input, false)) return kNoSignature;
  try {
    const std::uint64_t signature = read_file_signature(file.input.get_data_path(), plan_.has_hashes);
    return signature == verified_signature ? signature : spool_.verify_local_copy(task);
  } catch (const std::system_error& error) {
    // No row comes from this copy unless a later parse verifies it, so a failed disk must not refuse the input.
    warn_of_unreadable_copy(file.input, error.what());
    return kNoSignature;
  }
}

void CopyComparison::compare_other_copies(std::span<const TaskResult> results) {
  visit_in_parallel(results.size(), [&](std::size_t task) {
    compare_local_copy(task, decode_intermediate<std::uint64_t>(results[task].summary));
  });
}

SideTasks CopyComparison::make_tasks(const IngestOptions& options) {
  const auto check_results = [this, &options](std::span<const TaskResult> results) {
    compare_other_copies(results);
    if (options.on_copies_compared) options.on_copies_compared();
  };
  SideTasks side{.get_locality = get_locality_,
                 .run_task = [this](std::size_t task) { return encode_fields(compare_local_copy(task, kNoSignature)); },
                 .check_results = check_results};
  for (std::size_t task = 0; task < file_count_; ++task) {
    side.tasks.push_back({plan_.files[task].input.path});
  }
  return side;
}

void compare_all_copies(StageRunner& stages, const InputPlan& plan) {
  if (stages.has_one_host()) return;
  const auto get_locality = [&plan](std::size_t file_index) {
    const PlannedFile& file = plan.files[file_index];
    if (!is_file_available(file.input, false)) return TaskLocality::kUnavailable;
    return file.is_surveyed_here ? TaskLocality::kPreferred : TaskLocality::kAvailable;
  };
  RowSpool spool(plan, plan.schema, {}, false);  // It only verifies copies.
  CopyComparison comparison(plan, spool, plan.files.size(), get_locality);
  const Stage stage{.name = "compare", .tasks = {}, .is_saved = false, .waits_for_disk = true};
  std::ignore = stages.run_stage(
      stage, [](const TaskContext& /*context*/) { return false; }, comparison.make_tasks(stages.get_options()));
}

std::vector<std::byte> encode_file_versions(const InputPlan& plan, const TradeInput& input) {
  std::vector<FileVersion> versions;
  auto file = plan.files.begin();
  std::size_t empty_count = 0;
  for (const std::string& path : input.paths) {
    const bool is_planned = file != plan.files.end() && file->input.path == path;
    versions.push_back(is_planned ? (file++)->version : plan.empty_file_versions.at(empty_count++));
  }
  return encode_fields(versions);
}

void compare_local_copies(const TradeInput& input, Bytes file_versions, Nanoseconds io_timeout_ns) {
  const auto progress_time = std::make_shared<std::atomic<Nanoseconds>>(get_monotonic_time());
  const ReadObserver record_progress = [progress_time] { *progress_time = get_monotonic_time(); };
  const auto differing_index = std::make_shared<std::atomic<std::size_t>>(SIZE_MAX);
  const auto compare_copy = [input, record_progress, differing_index,
                             versions =
                                 decode_intermediate<std::vector<FileVersion>>(file_versions)](std::size_t index) {
    const InputFile file = make_input_file(input, index);
    if (versions.at(index).ranges.empty()) return;
    try {
      CopyVerifier().verify_copy(file.path, file.get_data_path(), versions[index], true, record_progress);
    } catch (const InputError&) {
      *differing_index = index;
      throw;
    } catch (const std::system_error& error) {
      if (error.code() != std::errc::no_such_file_or_directory) warn_of_unreadable_copy(file, error.what());
    }
    record_progress();
  };
  std::future<void> task =
      start_detached_task([compare_copy, count = input.paths.size()] { visit_in_parallel(count, compare_copy); });
  while (task.wait_for(kProgressCheckInterval) != std::future_status::ready) {
    if (get_monotonic_time() < add_duration(progress_time->load(), io_timeout_ns)) continue;
    if (*differing_index != SIZE_MAX) throw_changed_file(input.paths[*differing_index]);
    return print_diagnostic(
        fmt::format("warning: a read of this host's trade files has blocked for {} (--io-timeout), so not all of "
                    "them are compared with the other hosts' copies",
                    format_duration(io_timeout_ns)));
  }
  task.get();
}

}  // namespace rankscan::replay
