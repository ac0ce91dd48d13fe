#include "cli/migration/legacy_output.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "cli/migration/checkpoint_state.hpp"
#include "cli/migration/step_division.hpp"
#include "cli/migration/version_1.hpp"
#include "loop/output/saved_output.hpp"
#include "replay/export/record_printer.hpp"
#include "replay/input/input_error.hpp"
#include "replay/output/metadata.hpp"
#include "replay/output/output_options.hpp"

namespace rankscan::cli {
namespace {

using namespace replay;

// Describes directories of format version 1 as their migration would, without writing to them.
std::optional<storage::SavedRun> read_version_1_directories(std::span<const storage::Directory> directories) {
  std::optional<storage::Version1Run> latest;
  for (const storage::Directory& directory : directories) {
    std::optional<storage::Version1Run> run = storage::read_version_1_run(directory);
    if (!run) continue;
    if (latest && run->identity != latest->identity) {
      throw InputError(fmt::format("{} belongs to another run than the directories before it", directory.get_path()));
    }
    if (!latest || run->get_parts().durable_step_count > latest->get_parts().durable_step_count)
      latest = std::move(run);
  }
  if (!latest) return std::nullopt;
  storage::SavedRun run{{.step_count = decode_version_1_identity(latest->identity).step_count,
                         .metadata = R"({"program":"rankscan replay"})",
                         .version_1_parts = latest->get_parts()},
                        latest->checkpoint};
  if (run.checkpoint) run.checkpoint->state = encode_checkpoint_state(decode_version_1_checkpoint(*run.checkpoint));
  run.is_finished = run.checkpoint && run.checkpoint->step == run.manifest.step_count;
  return run;
}

// True if the directories have exactly the records that the digest of the checkpoint of `run` covers.
bool has_saved_records(const std::vector<storage::Directory>& directories, const storage::SavedRun& run) try {
  check_records(loop::open_saved_output(directories, run, true), 1);
  return true;
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

SavedOutput open_any_output(std::span<const std::filesystem::path> paths, bool allows_partial) {
  std::vector<storage::Directory> directories = storage::make_directories(paths);
  std::optional<storage::SavedRun> run = storage::read_saved_run(directories);
  // Only generated events have two divisions. Manifests have stored the division since before commit records.
  if (!run) {
    run = read_version_1_directories(directories);
  } else if (!run->manifest.needs_commit_record &&
             std::ranges::count(decode_metadata(run->manifest.metadata).value_or(ReplayMetadata()).labels.symbols,
                                "BOOK-0") != 0) {
    std::vector<storage::Directory> proven = directories;
    remove_directories_of_other_division(
        proven, {get_number(run->manifest.identity, kEventCountName), run->manifest.step_count});
    if (proven.size() < directories.size() && !has_saved_records(directories, *run)) directories = std::move(proven);
  }
  return loop::open_saved_output(std::move(directories), std::move(run), allows_partial);
}

}  // namespace rankscan::cli
