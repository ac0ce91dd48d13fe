#include "replay/ingest/ingest.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <optional>

#include "replay/hash.hpp"
#include "replay/ingest/copy_comparison.hpp"
#include "replay/ingest/reconciled_input.hpp"
#include "replay/ingest/scratch_directory.hpp"
#include "replay/input/resolved_input.hpp"
#include "replay/reconciliation/input_history.hpp"
#include "system/diagnostic.hpp"
#include "system/hidden_directories.hpp"
#include "system/io_deadline.hpp"
#include "system/path_operations.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kMinTaskEventCount = 1 << 18;
constexpr std::uint64_t kMaxCopyTaskCount = 4096;

bool may_shorten_steps(const IngestOptions& options) {
  return !options.has_given_step_count && !options.has_fixed_step_count;
}

// A rank holds its cell of a step in memory, so a long row counts as several events. `byte_count` is of all kept
// values.
Partition choose_partition(const IngestOptions& options, const EventTotals& totals, std::uint64_t byte_count = 0) {
  constexpr std::uint64_t kEventBytes = 1024;
  const std::uint64_t event_count = totals.event_count;
  const std::uint64_t book_count = totals.book_count;
  Partition partition{event_count,
                      options.choose_step_count
                          ? options.choose_step_count(event_count, book_count)
                          : std::min(get_standard_step_count(event_count),
                                     choose_step_count(event_count, options.partition_count, book_count)),
                      options.partition_count};
  if (may_shorten_steps(options) && byte_count / kEventBytes > event_count) {
    const std::uint64_t step_count = choose_step_count(byte_count / kEventBytes, options.partition_count, book_count);
    partition.step_count = std::max(partition.step_count, std::min(step_count, event_count / options.partition_count));
  }
  return partition;
}

// Returns the committed set with the runner's identity, if it has the step count that the options choose.
std::optional<IngestedInput> open_events(StageRunner& stages) {
  std::optional<DataSet> events = stages.open_result_set();
  if (!events) return std::nullopt;
  IngestedInput input = describe_event_set(std::move(*events));
  const std::uint64_t step_count = choose_partition(stages.get_options(), input.totals).step_count;
  const bool has_shortened_steps =
      may_shorten_steps(stages.get_options()) && input.has_default_steps && input.events.get_step_count() > step_count;
  if (input.events.get_step_count() != step_count && !has_shortened_steps) return std::nullopt;
  check_event_count(input.totals.event_count, stages.get_options().input.expected_event_count);
  return input;
}

// All hosts need the same bytes, so one of them compresses a long description.
std::string encode_set_metadata(StageRunner& stages, const InputDescription& description) {
  const std::string text = encode_input_description(description);
  if (text.size() <= kMaxPlainDescriptionBytes) return make_event_set_metadata(text);
  const auto compress_text = [&](const TaskContext& /*context*/) { return make_event_set_metadata(text); };
  return stages.run_stage({.name = "describe", .tasks = {{"the books"}}, .is_saved = false}, compress_text).front();
}

using PackFunction = std::function<void(const TaskContext&, CellPacker&)>;

DataSet write_cells(StageRunner& stages, const Stage& stage, const Partition& partition, std::string metadata,
                    const PackFunction& pack_events) {
  return stages.write_result_set(stage, partition.step_count, std::move(metadata), [&](DataSetWriter& writer) {
    CellPacker packer(partition, writer);
    pack_events(writer.get_context(), packer);
    packer.finish_task();
  });
}

IngestedInput write_events(StageRunner& stages, const Stage& stage, InputDescription description,
                           const PackFunction& pack_events, std::uint64_t byte_count = 0) {
  const Partition partition = choose_partition(stages.get_options(), description.summary.get_totals(), byte_count);
  description.has_default_steps = !stages.get_options().has_given_step_count &&
                                  partition.step_count != get_standard_step_count(partition.event_count);
  return describe_event_set(
      write_cells(stages, stage, partition, encode_set_metadata(stages, description), pack_events));
}

Stage make_pack_stage(const ReconciledInput& input) {
  return input.get_blocks().make_stage("pack", input.get_blocks().layout.list_block_indices());
}

std::uint64_t count_kept_bytes(const ReconciledInput& input) {
  std::uint64_t byte_count = 0;
  for (const LayoutBlock& block : input.get_blocks().layout.blocks) byte_count += block.summary.kept_byte_count;
  return byte_count;
}

void pack_block(const ReconciledInput& input, const TaskContext& context, CellPacker& packer) {
  const EditedBlock block = input.get_blocks().open_block(context.task_index, context);
  EventColumns events{.first_index = input.get_first_event_index(context.task_index)};
  for (const BlockIndex::Batch& batch : block.rows.get_batches()) {
    const PackedBatch rows = block.rows.load_batch(batch);
    unpack_final_events(block, batch, rows, Scaling::kWithExponents, events);
    packer.append_batch(events);
    events.first_index += events.row_count;
  }
}

// False on a host with a failed disk, which the job has recalled only to parse its trade files.
bool has_disk(const IngestOptions& options) { return !options.max_row_memory_bytes; }

// Such a host neither reads nor writes the data sets of the conversion on its own disk, where any call may block.
void hide_failed_directories(const IngestOptions& options) {
  if (has_disk(options)) return;
  add_dispensable_directory(options.directory);
  add_dispensable_directory(options.scratch_directory);
}

FileDescriptor lock_scratch_directory(const IngestOptions& options) {
  return has_disk(options) ? use_scratch_directory(options.scratch_directory) : FileDescriptor();
}

void remove_unused_scratch_files(const IngestOptions& options) {
  if (!has_disk(options)) return;
  if (const FileDescriptor lock = lock_unused_scratch_directory(options.scratch_directory); lock.is_open())
    remove_scratch_files(options.scratch_directory);
}

// Repeats the stages of the conversion, but packs only the blocks whose cells `events` has lost.
void repair_events(Communicator& communicator, const IngestOptions& options, const DataSet& events) {
  if (is_of_release_0_4(describe_event_set(events).read_metadata())) {
    throw InputError(
        fmt::format("no host has an intact copy of some events in {}, which release 0.4.0 has converted; resume the "
                    "job to convert all of them again",
                    options.directory.native()));
  }
  const FileDescriptor scratch_lock = lock_scratch_directory(options);
  StageRunner stages(communicator, options);
  InputPlan plan = plan_input(stages, ContentHashing::kFirst);
  if (stages.get_identity() != events.get_identity()) {
    throw InputError(
        fmt::format("no host has an intact copy of some events in {}, and the trade files have changed "
                    "since their conversion",
                    options.directory.native()));
  }
  open_distributed_inputs(stages, plan);
  const ReconciledInput input(stages, plan);
  const Partition partition{input.get_description().summary.event_count, events.get_step_count(),
                            events.get_partition_count()};
  write_cells(stages, make_pack_stage(input), partition, events.get_metadata(),
              std::bind_front(pack_block, std::cref(input)));
}

// For LeaderOptions::recompute_data_set. It keeps only those callbacks of `options` that outlive the events.
auto make_event_repair(const IngestOptions& options) {
  IngestOptions repair{.input = options.input,
                       .directory = options.directory,
                       .scratch_directory = options.scratch_directory,
                       .copy_count = options.copy_count,
                       .has_other_hosts = options.has_other_hosts,
                       .resumes = true,
                       .is_stop_requested = options.is_stop_requested,
                       .io_timeout = options.io_timeout,
                       .max_row_memory_bytes = options.max_row_memory_bytes};
  repair.input.on_notice = [](std::string_view /*notice*/) {};
  return [repair = std::move(repair)](Communicator& communicator, const DataSet& events) mutable {
    print_diagnostic(fmt::format("warning: some events in {} have no intact copy; converting the trade files again",
                                 repair.directory.native()));
    repair.partition_count = events.get_partition_count();
    repair_events(communicator, repair, events);
    remove_unused_scratch_files(repair);
  };
}

void check_input_is_not_replaced(const IngestOptions& options) {
  std::error_code ignored;
  if (!is_directory(read_path_status(options.directory))) return;
  for (const auto& path : options.input.paths) {
    const WatchedOperation operation("look up", path);
    if (!std::filesystem::equivalent(path, options.directory, ignored)) continue;
    throw InputError(
        fmt::format("the input {} is the directory of the converted events, and would be replaced; move it, or use "
                    "another output directory",
                    std::string(path)));
  }
}

// Returns nullopt if the directory must keep the events of another input.
std::optional<IngestedInput> run_stages(Communicator& communicator, const IngestOptions& options) {
  if (has_disk(options)) check_input_is_not_replaced(options);
  const FileDescriptor scratch_lock = lock_scratch_directory(options);
  StageRunner stages(communicator, options);
  InputPlan plan = plan_input(stages, options.resumes ? ContentHashing::kFirst : ContentHashing::kWhileParsing);
  const auto add_file_versions = [&](IngestedInput events) {
    if (!options.on_copies_compared) return events;
    if (stages.has_one_host()) options.on_copies_compared();
    events.file_versions = encode_file_versions(plan, options.input);
    return events;
  };
  stages.begin_saving();
  if (options.resumes) {
    if (std::optional<IngestedInput> committed = open_events(stages)) {
      compare_all_copies(stages, plan);
      return add_file_versions(std::move(*committed));
    }
    if (options.kept_identity_hash && options.kept_identity_hash != hash_event_identity(stages.get_identity()))
      return std::nullopt;
    stages.load_checkpoints();
  }
  open_distributed_inputs(stages, plan);
  const ReconciledInput input(stages, plan);
  return add_file_versions(write_events(stages, make_pack_stage(input), input.get_description(),
                                        std::bind_front(pack_block, std::cref(input)), count_kept_bytes(input)));
}

struct LeaderSummary {
  std::vector<std::string> notices;
  bool is_accepted = false;
  std::vector<std::byte> file_versions;

  static auto get_fields(auto& self) { return std::tie(self.notices, self.is_accepted, self.file_versions); }
};

// Only each host's leader derives the layouts between the stages. Any other rank gets the notices at the end.
std::optional<IngestedInput> run_stages_on_leaders(Communicator& communicator, const IngestOptions& options,
                                                   const char* stage) {
  hide_failed_directories(options);
  bool is_leader = false;
  std::exception_ptr own_error;
  const auto convert_input = [&]() -> LeaderResult {
    is_leader = true;
    std::vector<std::string> notices;
    IngestOptions leader_options = options;
    leader_options.input.on_notice = [&](std::string_view notice) {
      notices.emplace_back(notice);
      if (options.input.on_notice) options.input.on_notice(notice);
    };
    try {
      std::optional<IngestedInput> input = run_stages(communicator, leader_options);
      if (!input) return {};
      const bool is_accepted = options.accept_input && options.accept_input(*input);
      return {encode_fields(LeaderSummary{std::move(notices), is_accepted, std::move(input->file_versions)}),
              std::move(input->events)};
    } catch (...) {
      own_error = std::current_exception();
      throw;
    }
  };
  LeaderResult result;
  try {
    result = run_on_leaders(communicator,
                            {.stage = stage,
                             .is_stop_requested = options.is_stop_requested,
                             .on_progress = options.on_progress,
                             .directory = options.directory,
                             .io_timeout = options.io_timeout,
                             .scratch_directory = options.scratch_directory,
                             .recompute_data_set = make_event_repair(options)},
                            convert_input);
  } catch (const Error& error) {
    if (communicator.size() == 1 && own_error) std::rethrow_exception(own_error);
    if (error.status().code() == StatusCode::kInvalidArgument) throw InputError(error.status().message());
    throw;
  }
  if (!result.data_set) return std::nullopt;
  auto summary = decode_intermediate<LeaderSummary>(result.summary);
  for (const std::string& notice : summary.notices) {
    if (!is_leader && options.input.on_notice) options.input.on_notice(notice);
  }
  IngestedInput input = describe_event_set(std::move(result.data_set.value()));
  input.is_accepted = summary.is_accepted;
  input.file_versions = std::move(summary.file_versions);
  return input;
}

}  // namespace

IngestedInput ingest_trades(Communicator& communicator, const IngestOptions& options) {
  const ResolvedInput input(options.input);
  IngestOptions resolved_options = options;
  resolved_options.input = input.get_input();
  try {
    std::optional<IngestedInput> events = run_stages_on_leaders(communicator, resolved_options, "convert");
    if (!events) {
      resolved_options.directory = options.temporary_directory;
      resolved_options.kept_identity_hash.reset();
      events = run_stages_on_leaders(communicator, resolved_options, "convert again");
      events.value().is_temporary = true;
    }
    IngestedInput result = std::move(*events);
    if (!has_disk(options)) return result;
    if (FileDescriptor lock = lock_unused_scratch_directory(options.scratch_directory); lock.is_open()) {
      result.cleanup = std::make_shared<std::jthread>(
          [lock = std::move(lock), path = options.scratch_directory] { remove_scratch_files(path); });
    }
    return result;
  } catch (const InputError&) {
    // After any other failure, a later job can continue from it.
    remove_unused_scratch_files(options);
    throw;
  }
}

IngestedInput ingest_events(Communicator& communicator,
                            const std::function<std::unique_ptr<EventReader>()>& open_reader,
                            const IngestOptions& options) {
  const std::unique_ptr<EventReader> first_reader = open_reader();
  const InputDescription description{first_reader->get_summary(), first_reader->read_metadata()};
  const std::uint64_t event_count = description.summary.event_count;
  const std::uint64_t input_id = get_input_id(description.summary);
  check_event_count(event_count, options.input.expected_event_count);
  StageRunner stages(communicator, options);
  stages.set_identity({{"events", fmt::format("{} with the id {:016x}", event_count, input_id)},
                       {"annotations", fmt::format("{:016x}", description.metadata.annotation_hash)}});
  if (std::optional<IngestedInput> committed = options.resumes ? open_events(stages) : std::nullopt)
    return std::move(*committed);
  const Partition tasks{event_count, std::clamp<std::uint64_t>(event_count / kMinTaskEventCount, 1, kMaxCopyTaskCount)};
  Stage stage{"pack", {}};
  for (std::uint64_t task = 0; task < tasks.step_count; ++task) {
    stage.tasks.push_back({fmt::format("the events from {}", tasks.get_step_begin(task))});
  }
  return write_events(stages, stage, description, [&](const TaskContext& context, CellPacker& packer) {
    const std::unique_ptr<EventReader> reader = open_reader();
    check_same_input("the input", reader->get_totals(), input_id);
    reader->copy_batches(tasks.get_range(context.task_index, 0), [&](const EventBatch& batch) {
      check_stop_request(context);
      packer.append_batch(batch);
    });
  });
}

std::uint64_t hash_event_identity(const RunIdentity& identity) {
  std::uint64_t hash = 0;
  for (const auto& [name, value] : identity) {
    hash = hash_bytes(std::as_bytes(std::span(value)), hash_bytes(std::as_bytes(std::span(name)), hash));
  }
  return hash;
}

IngestedInput describe_event_set(DataSet events) {
  InputOverview overview = decode_input_overview(events.get_metadata());
  if (events.get_step_count() > kMaxStepCount) throw InputError("the step count of the events is out of range");
  const std::uint64_t annotation_hash = sum_annotation_hashes(events);
  const auto read_book_names = [events] { return decode_input_book_names(events.get_metadata()); };
  const auto read_metadata = [events, annotation_hash] {
    InputMetadata metadata = decode_input_description(events.get_metadata()).metadata;
    metadata.annotation_hash = annotation_hash;
    return metadata;
  };
  return {std::move(events), overview.totals, {annotation_hash, std::move(overview.kept_column_names)},
          read_book_names,   read_metadata,   overview.has_default_steps};
}

}  // namespace rankscan::replay
