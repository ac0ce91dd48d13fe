#include "replay/migration/shard_import.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "replay/input/binary/event_run.hpp"
#include "system/diagnostic.hpp"
#include "system/path_operations.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kChunkEventCount = 16'384;
constexpr std::uint64_t kMaxTaskCount = 4096;  // Unless there are more shards.

// A task copies consecutive steps of one shard.
class ShardImporter {
 public:
  ShardImporter(const std::filesystem::path& directory, const ShardManifest& manifest)
      : directory_(directory),
        manifest_(manifest),
        layout_(manifest.layout),
        step_groups_{
            layout_.step_count,
            std::max<std::uint64_t>(1, std::min({kMaxTaskCount / layout_.shard_count, layout_.step_count,
                                                 layout_.event_count / layout_.shard_count / kChunkEventCount}))} {}

  [[nodiscard]] std::vector<Task> list_tasks() const {
    std::vector<Task> tasks;
    for (std::size_t index = 0; index < layout_.shard_count * step_groups_.step_count; ++index) {
      const EventRange steps = get_steps(index);
      tasks.push_back({fmt::format("an intact copy of steps {} to {} of {}", steps.begin, steps.end - 1,
                                   get_shard_path("", get_shard(index)).string())});
    }
    return tasks;
  }

  void copy_steps(DataSetWriter& writer) const {
    const std::uint32_t shard = get_shard(writer.get_context().task_index);
    std::vector<std::byte> runs;
    visit_events(writer.get_context().task_index, [&](std::uint64_t step, std::span<const Event> events) {
      runs.clear();
      append_event_run(events, runs);
      writer.append(step, shard, runs);
    });
  }

  // Only a read shows that a copy is intact.
  [[nodiscard]] TaskLocality check_local_copy(std::size_t task_index) {
    const std::uint32_t shard = get_shard(task_index);
    try {
      if (!path_exists(get_shard_path(directory_, shard))) return TaskLocality::kUnavailable;
      if (!intact_tasks_.contains(task_index)) visit_events(task_index, [](std::uint64_t, std::span<const Event>) {});
    } catch (const std::runtime_error& error) {
      if (reported_shards_.insert(shard).second) {
        print_diagnostic(fmt::format("warning: looking for a copy on another host, because {}", error.what()));
      }
      return TaskLocality::kUnavailable;
    }
    intact_tasks_.insert(task_index);
    return TaskLocality::kAvailable;
  }

 private:
  [[nodiscard]] std::uint32_t get_shard(std::size_t task_index) const {
    return static_cast<std::uint32_t>(task_index / step_groups_.step_count);
  }
  [[nodiscard]] EventRange get_steps(std::size_t task_index) const {
    return step_groups_.get_range(task_index % step_groups_.step_count, 0);
  }

  // Calls visit(step, events) for consecutive parts of the task's events.
  template <typename Visitor>
  void visit_events(std::size_t task_index, const Visitor& visit) const {
    const std::uint32_t shard = get_shard(task_index);
    const std::unique_ptr<EventFile> file = open_shard(directory_, manifest_, shard);
    const EventRange steps = get_steps(task_index);
    const std::uint64_t end_index = layout_.count_events_before(steps.end, shard);
    std::uint64_t index = layout_.count_events_before(steps.begin, shard);
    std::vector<Event> chunk;
    std::span<const Event> unread;
    for (std::uint64_t step = steps.begin; step < steps.end; ++step) {
      for (const std::uint64_t step_end = layout_.count_events_before(step + 1, shard); index < step_end;) {
        if (unread.empty()) {
          chunk.resize(std::min(kChunkEventCount, end_index - index));
          file->read_events(index, chunk);
          unread = chunk;
        }
        const std::size_t count = std::min(unread.size(), step_end - index);
        visit(step, unread.first(count));
        unread = unread.subspan(count);
        index += count;
      }
    }
  }

  const std::filesystem::path& directory_;
  const ShardManifest& manifest_;
  ShardLayout layout_;
  Partition step_groups_;  // Its events are the steps.
  std::set<std::size_t> intact_tasks_;
  std::set<std::uint32_t> reported_shards_;
};

}  // namespace

IngestedInput import_shards(Communicator& communicator, const std::filesystem::path& directory,
                            const ShardManifest& manifest, DataSetOptions options, bool may_use_other_hosts) {
  ShardImporter importer(directory, manifest);
  options.stage = "import";
  options.identity = {{"input", std::to_string(get_input_id(manifest.summary))}};
  options.step_count = manifest.layout.step_count;
  options.partition_count = manifest.layout.shard_count;
  options.is_durable = false;
  if (may_use_other_hosts) options.get_locality = std::bind_front(&ShardImporter::check_local_copy, &importer);
  DataSet events = write_data_set(communicator, importer.list_tasks(),
                                  std::bind_front(&ShardImporter::copy_steps, &importer), options);
  const auto metadata = std::make_shared<InputMetadata>(manifest.metadata->read_metadata());
  metadata->book_names = manifest.summary.book_names;
  metadata->stored_fingerprint = manifest.summary.fingerprint;
  return {std::move(events),
          manifest.summary.get_totals(),
          {metadata->annotation_hash, metadata->kept_column_names},
          [metadata] { return metadata->book_names; },
          [metadata] { return *metadata; }};
}

}  // namespace rankscan::replay
