#include "replay/input/shards/shard_writer.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <future>
#include <list>
#include <utility>

#include "base/assert.hpp"
#include "replay/input/binary/fingerprint.hpp"
#include "replay/input/binary/trade_file_writer.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/shards/shard_format.hpp"
#include "replay/input/shards/shard_group_writer.hpp"

namespace rankscan::replay {
namespace {

// Starting the threads costs little beside the encoding of this many events.
constexpr std::size_t kRoundEventCount = 1 << 18;

struct WrittenInput {
  EventSummary summary;
  InputMetadata metadata;
};

// Divides the shards among one writer for each thread.
class ParallelShardWriter {
 public:
  ParallelShardWriter(const std::filesystem::path& directory, const ShardLayout& layout,
                      std::span<const std::uint32_t> shards) {
    const std::size_t group_count = std::min(shards.size(), get_encoder_thread_count());
    for (std::size_t group = 0; group < group_count; ++group) {
      groups_.emplace_back(directory, layout,
                           std::span(shards.begin() + group * shards.size() / group_count,
                                     shards.begin() + (group + 1) * shards.size() / group_count),
                           shards.size());
    }
  }

  // Waits for the previous tasks, and then starts `task` for each writer.
  void start_tasks(const std::function<void(ShardGroupWriter&)>& task) {
    wait_for_tasks();
    for (ShardGroupWriter& group : groups_) tasks_.push_back(std::async(std::launch::async, task, std::ref(group)));
  }

  void finish(const WrittenInput& input) {
    start_tasks([input_id = get_input_id(input.summary), annotation_id = get_annotation_id(input.metadata)](
                    ShardGroupWriter& group) { group.finish(input_id, annotation_id); });
    wait_for_tasks();
  }

 private:
  void wait_for_tasks() {
    for (std::future<void>& task : std::exchange(tasks_, {})) task.get();
  }

  std::list<ShardGroupWriter> groups_;
  std::vector<std::future<void>> tasks_;  // Destroyed first, which joins the threads.
};

ShardSelection select_share(const ShardOptions& options, std::uint32_t host) {
  return {options.host_count, host, std::min(options.copy_count, options.host_count)};
}

void link_host_directories(const std::filesystem::path& directory, ShardManifest manifest,
                           const InputMetadata& metadata, const ShardOptions& options) {
  for (std::uint32_t host = 0; host < options.host_count; ++host) {
    const std::filesystem::path host_directory = directory / fmt::format("host-{}", host);
    std::filesystem::create_directory(host_directory);
    manifest.selection = select_share(options, host);
    const std::vector<std::uint32_t> shards = manifest.selection.list_shards(manifest.layout.shard_count);
    for (const std::uint32_t shard : shards) {
      std::filesystem::create_hard_link(get_shard_path(directory, shard), get_shard_path(host_directory, shard));
    }
    write_manifest(host_directory, manifest, metadata);
  }
}

// The root of a new file system has lost+found.
std::ptrdiff_t count_entries(const std::filesystem::path& directory) {
  return std::ranges::count_if(std::filesystem::directory_iterator(directory),
                               [](const auto& entry) { return entry.path().filename() != "lost+found"; });
}

// Returns the path of a marker file, which excludes other conversions until the caller removes it.
std::filesystem::path lock_empty_directory(const std::filesystem::path& directory) {
  if (count_entries(directory) == 0) {
    std::filesystem::path marker_path = directory / "incomplete";
    std::ignore = File::create_new(marker_path);
    // Another conversion may have run to its end since the first check.
    if (count_entries(directory) == 1) return marker_path;
    std::filesystem::remove(marker_path);
  }
  throw InputError(fmt::format("the directory {} is not empty", directory.string()));
}

// Calls write_events, and then completes or cleans the directory.
EventSummary fill_directory(const std::filesystem::path& directory, const ShardLayout& layout,
                            const ShardOptions& options,
                            const std::function<WrittenInput(ParallelShardWriter&)>& write_events) {
  const bool is_created = std::filesystem::create_directories(directory);
  const std::filesystem::path marker_path = lock_empty_directory(directory);
  try {
    ShardManifest manifest{layout, options.host ? select_share(options, *options.host) : ShardSelection{}};
    const std::vector<std::uint32_t> shards = manifest.selection.list_shards(layout.shard_count);
    ParallelShardWriter writer(directory, layout, shards);
    const WrittenInput input = write_events(writer);
    writer.finish(input);
    manifest.summary = input.summary;
    if (!options.host && options.host_count > 1) {
      link_host_directories(directory, manifest, input.metadata, options);
    }
    write_manifest(directory, manifest, input.metadata);
    sync_parent_directory(std::filesystem::canonical(directory));
    std::filesystem::remove(marker_path);
    return manifest.summary;
  } catch (...) {
    std::error_code ignored;
    for (const auto& entry : std::filesystem::directory_iterator(directory, ignored)) {
      const std::string name = entry.path().filename();
      if (name.starts_with("shard-") || name.starts_with("host-") || entry.path() == get_manifest_path(directory)) {
        std::filesystem::remove_all(entry.path(), ignored);
      }
    }
    std::filesystem::remove(marker_path, ignored);
    if (is_created) {
      std::filesystem::remove(directory, ignored);
    }
    throw;
  }
}

}  // namespace

EventSummary write_shards(const std::function<std::unique_ptr<EventReader>()>& open_reader, const ShardOptions& options,
                          const std::filesystem::path& directory) {
  const std::unique_ptr<EventReader> reader = open_reader();
  const EventSummary& summary = reader->get_summary();
  const std::uint64_t default_step_count =
      reader->get_stored_step_count().value_or(get_standard_step_count(summary.event_count));
  const ShardLayout layout{summary.event_count, options.step_count != 0 ? options.step_count : default_step_count,
                           options.rank_count};
  return fill_directory(directory, layout, options, [&](ParallelShardWriter& writer) {
    WrittenInput input{summary, reader->read_metadata()};
    writer.start_tasks([&open_reader](ShardGroupWriter& group) { group.copy_events(*open_reader()); });
    return input;
  });
}

EventSummary write_shards_in_order(const BatchProducer& produce_batches, std::uint64_t event_count,
                                   const ShardOptions& options, const std::filesystem::path& directory) {
  const ShardLayout layout{event_count,
                           options.step_count != 0 ? options.step_count : get_standard_step_count(event_count),
                           options.rank_count};
  return fill_directory(directory, layout, options, [&](ParallelShardWriter& writer) {
    Fingerprinter fingerprinter;
    std::uint64_t end_index = 0;
    std::vector<EventBatch> round;
    const auto start_round = [&] {
      const auto batches = std::make_shared<const std::vector<EventBatch>>(std::exchange(round, {}));
      writer.start_tasks([batches](ShardGroupWriter& group) {
        for (const EventBatch& batch : *batches) group.append_batch(batch);
      });
    };
    InputMetadata metadata = produce_batches([&](EventBatch batch) {
      RANKSCAN_ASSERT(batch.first_index == end_index);
      end_index += batch.events.size();
      fingerprinter.append_events(batch.events);
      round.push_back(std::move(batch));
      if (end_index - round.front().first_index >= kRoundEventCount) start_round();
    });
    RANKSCAN_ASSERT(end_index == event_count);
    start_round();
    EventSummary summary{event_count, fingerprinter.finish_events(metadata.book_names), metadata.book_names};
    return WrittenInput{std::move(summary), std::move(metadata)};
  });
}

}  // namespace rankscan::replay
