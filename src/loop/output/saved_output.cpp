#include "loop/output/saved_output.hpp"

#include <algorithm>
#include <map>

#include "base/assert.hpp"
#include "loop/output/running_output.hpp"
#include "loop/recovery/snapshot.hpp"
#include "rankscan/status.hpp"
#include "storage/format/partition_groups.hpp"
#include "storage/local_output.hpp"
#include "storage/output_ranges.hpp"

namespace rankscan {

using storage::StepsByPartition;

struct detail::SavedOutputState {
  std::vector<storage::Directory> directories;
  storage::SavedRun run;
  loop::Snapshot snapshot;
  std::optional<storage::LocalOutput> local_output{};  // Set if the run has a commit record.
};

struct OutputCursor::State {
  State(const detail::SavedOutputState& saved, std::vector<OutputRange> ranges)
      : output(saved.directories, saved.run, true, std::move(ranges)) {}

  storage::MergedOutput output;
  Status status;
};

namespace {

template <typename Operation>
auto convert_errors(const Operation& operation) try {
  return operation();
} catch (const std::runtime_error& error) {
  throw Error(StatusCode::kUnavailable, error.what());
}

bool has_steps(const StepsByPartition& stored_steps, const OutputRange& range, std::uint64_t step_count) {
  return std::ranges::all_of(range.partitions, [&](std::uint32_t partition) {
    const auto entry = stored_steps.find({range.partition_count, partition});
    return entry != stored_steps.end() &&
           entry->second.contains({range.first_step, std::min(range.end_step, step_count)});
  });
}

}  // namespace

SavedOutput loop::open_saved_output(std::vector<storage::Directory> directories, std::optional<storage::SavedRun> run,
                                    bool allows_partial) {
  storage::check_readable_run(run, directories, allows_partial);
  RANKSCAN_ASSERT(run && run->checkpoint);
  Snapshot snapshot = decode_checkpoint_state(run->checkpoint->step, std::exchange(run->checkpoint->state, {}));
  detail::SavedOutputState state{std::move(directories), std::move(*run), std::move(snapshot)};
  if (state.run.is_finished) state.local_output = find_local_output(state.directories, state.run);
  return SavedOutput(std::make_shared<const detail::SavedOutputState>(std::move(state)));
}

std::optional<SavedOutput> loop::open_running_output(const std::filesystem::path& directory) {
  std::vector<storage::Directory> directories = storage::make_directories({&directory, 1});
  std::optional<storage::Manifest> manifest = storage::read_manifest(directories.front());
  if (!manifest) return std::nullopt;
  const storage::Checkpoint end{.step = manifest->step_count};
  return SavedOutput(std::make_shared<const detail::SavedOutputState>(
      detail::SavedOutputState{std::move(directories), {std::move(*manifest), end}, {}}));
}

PartitionGroup loop::find_output_group(const SavedOutput& output, std::uint32_t partition_count,
                                       std::uint32_t partition) {
  return storage::find_partition_group(partition_count, output.get_state().run.manifest.group_host_count, partition);
}

OutputCursor::OutputCursor(std::unique_ptr<State> state) noexcept : state_(std::move(state)) {}
OutputCursor::OutputCursor(OutputCursor&&) noexcept = default;
OutputCursor& OutputCursor::operator=(OutputCursor&&) noexcept = default;
OutputCursor::~OutputCursor() = default;

std::optional<OutputExtent> OutputCursor::read_extent() {
  state_->status.throw_if_failed();
  try {
    return state_->output.read_extent();
  } catch (const std::runtime_error& error) {
    state_->status = {StatusCode::kUnavailable, error.what()};
    throw Error(state_->status);
  }
}

SavedOutput::SavedOutput(std::span<const std::filesystem::path> directories, OutputReaderOptions options)
    : SavedOutput(convert_errors([&] {
        const std::vector<storage::Directory> opened = storage::make_directories(directories);
        return loop::open_saved_output(opened, storage::read_saved_run(opened), options.allows_partial);
      })) {}

SavedOutput::SavedOutput(std::shared_ptr<const detail::SavedOutputState> state) noexcept : state_(std::move(state)) {}

std::uint64_t SavedOutput::get_run_id() const noexcept { return state_->run.manifest.run_id; }
const RunIdentity& SavedOutput::get_identity() const noexcept { return state_->run.manifest.identity; }
const std::string& SavedOutput::get_metadata() const noexcept { return state_->run.manifest.metadata; }
std::uint64_t SavedOutput::get_step_count() const noexcept { return state_->run.manifest.step_count; }
std::uint64_t SavedOutput::get_saved_step_count() const noexcept { return state_->snapshot.step; }
std::uint64_t SavedOutput::get_digest() const noexcept { return state_->snapshot.digest; }
std::span<const std::byte> SavedOutput::get_carry() const noexcept { return state_->snapshot.carry; }
bool SavedOutput::has_earlier_format() const noexcept { return !state_->run.manifest.needs_commit_record; }
bool SavedOutput::has_commit_record() const noexcept { return state_->local_output.has_value(); }

std::optional<std::uint64_t> SavedOutput::compute_content_hash() const {
  return state_->local_output ? hash_committed_output(state_->local_output->commit_record) : std::nullopt;
}

std::vector<StoredOutputRange> SavedOutput::divide_output(std::uint64_t range_bytes,
                                                          std::uint64_t min_range_count) const {
  return convert_errors([&] {
    const std::optional<storage::LocalOutput>& output = state_->local_output;
    if (!output) throw std::runtime_error("the run has no commit record, which says where its output is stored");
    const storage::Manifest& manifest = state_->run.manifest;
    std::uint64_t extent_count = range_bytes / output->mean_extent_bytes;
    const storage::CommitRecord& record = output->commit_record;
    if (min_range_count > 1 && !record.ranges.empty())
      extent_count =
          std::min(extent_count, manifest.step_count * record.ranges.front().partition_count / min_range_count);
    return divide_committed_output(record, manifest.group_host_count, std::max<std::uint64_t>(extent_count, 1),
                                   output->steps);
  });
}

bool SavedOutput::are_ranges_undivided(std::span<const OutputRange> ranges) const {
  std::map<std::uint64_t, StepsByPartition> directories;
  for (const storage::CommittedRange& range : state_->local_output.value().commit_record.ranges)
    directories[range.directory_index][{range.partition_count, range.partition}].insert(
        {range.first_step, range.end_step});
  return std::ranges::all_of(ranges, [&](const OutputRange& range) {
    return std::ranges::any_of(directories,
                               [&](const auto& entry) { return has_steps(entry.second, range, get_step_count()); });
  });
}

bool SavedOutput::contains_range(const OutputRange& range) const {
  return range.partition_count != 0 && state_->local_output &&
         has_steps(state_->local_output->steps, range, get_step_count());
}

OutputCursor SavedOutput::make_cursor(std::vector<OutputRange> ranges) const {
  return convert_errors(
      [&] { return OutputCursor(std::make_unique<OutputCursor::State>(*state_, std::move(ranges))); });
}

}  // namespace rankscan
