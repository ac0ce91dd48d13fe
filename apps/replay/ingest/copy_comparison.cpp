// A task verifies one copy of its file, preferably the parsed one, which needs no read, and returns its signature. Each
// host then hashes its copies with other signatures. So a shared file is read at most once, and no task is bound to a
// host that may be lost.
#include "replay/ingest/copy_comparison.hpp"

#include <fmt/format.h>

#include <atomic>
#include <future>
#include <system_error>
#include <vector>

#include "system/diagnostic.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kReaderThreadCount = 4;  // Of each host. The disk is the limit, not the hash function.
constexpr std::uint64_t kNoSignature = 0;

// Returns the signature of this host's copy, or kNoSignature if it has no readable one. It does not read a copy with
// `verified_signature`.
std::uint64_t compare_local_copy(const InputPlan& plan, RowSpool& spool, std::size_t file_index,
                                 std::uint64_t verified_signature) {
  const PlannedFile& file = plan.files[file_index];
  if (file.version.ranges.empty() || !is_file_available(file.input, false)) return kNoSignature;
  try {
    const std::uint64_t signature = read_file_signature(file.input.get_data_path(), plan.has_hashes);
    return signature == verified_signature ? signature : spool.verify_local_copy(file_index);
  } catch (const std::system_error& error) {
    // No row comes from this copy unless a later parse verifies it, so a failed disk must not refuse the input.
    print_diagnostic(fmt::format("warning: this host's copy of {} is not compared: {}", file.input.path, error.what()));
    return kNoSignature;
  }
}

}  // namespace

void compare_copies(StageRunner& stages, const InputPlan& plan, RowSpool& spool,
                    std::span<const std::size_t> part_ids) {
  if (stages.has_one_host()) return;
  const auto get_file_index = [&](std::size_t task) { return spool.get_part(part_ids[task]).file_index; };
  Stage stage{"compare copies", {}, [&](std::size_t task) { return spool.get_locality(part_ids[task]); }};
  for (std::size_t task = 0; task < part_ids.size(); ++task) {
    stage.tasks.push_back({plan.files[get_file_index(task)].input.path});
  }
  stage.is_saved = false;  // A later job may have other hosts and copies.
  stage.check_results = [&](std::span<const TaskResult> results) {
    std::atomic<std::size_t> next_task = 0;
    const auto compare_remaining_files = [&] {
      for (std::size_t task = next_task++; task < results.size(); task = next_task++) {
        compare_local_copy(plan, spool, get_file_index(task),
                           decode_intermediate<std::uint64_t>(results[task].summary));
      }
    };
    std::vector<std::future<void>> readers(kReaderThreadCount);
    for (std::future<void>& reader : readers) reader = std::async(std::launch::async, compare_remaining_files);
    for (std::future<void>& reader : readers) reader.get();
  };
  static_cast<void>(stages.run_stage(stage, [&](const TaskContext& context) {
    return compare_local_copy(plan, spool, get_file_index(context.task_index), kNoSignature);
  }));
}

}  // namespace rankscan::replay
