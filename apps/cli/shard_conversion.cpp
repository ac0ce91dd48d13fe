#include "cli/shard_conversion.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <functional>
#include <memory>

#include "base/field_codec.hpp"
#include "cli/input_identity.hpp"
#include "cli/replay_extensions.hpp"
#include "cli/worker_job.hpp"
#include "rankscan/builtin_operators.hpp"
#include "replay/event_source.hpp"
#include "replay/ingest/ingest.hpp"
#include "replay/ingest/local_ingest.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/resolved_input.hpp"
#include "replay/input/work_directory.hpp"
#include "replay/job_size.hpp"
#include "replay/reconciliation/intermediate_codec.hpp"
#include "replay/worker/notice_channel.hpp"
#include "system/diagnostic.hpp"
#include "system/io_deadline.hpp"

namespace rankscan::cli {
namespace {

namespace fs = std::filesystem;

// The command has no --io-timeout.
Nanoseconds get_io_timeout() { return DataSetOptions().io_timeout.count(); }

// What a launcher passes to its ranks.
struct WorkerOptions {
  std::vector<std::byte> input;
  ShardOptions shards;
  std::string scratch_directory;
  std::string notice_path;             // Of the NoticeChannel, or empty if the job has one launcher.
  std::string result_path;             // For write_result.
  bool has_uncommitted_files = false;  // At the launcher's start.

  static auto get_fields(auto& self) {
    return std::tie(self.input, self.shards, self.scratch_directory, self.notice_path, self.result_path,
                    self.has_uncommitted_files);
  }
};

// Empty if there is no such directory.
std::vector<fs::path> list_entries(const fs::path& directory) {
  std::vector<fs::path> paths;
  if (!fs::exists(directory)) return paths;
  for (const fs::directory_entry& entry : fs::directory_iterator(directory)) {
    if (entry.path().filename() != "lost+found") paths.push_back(entry.path());
  }
  return paths;
}

[[noreturn]] void throw_not_empty(const std::string& directory) {
  throw replay::InputError(fmt::format("{} is not empty; remove it, or give another output directory", directory));
}

// Returns the path of a new file, which is the directory's only one. No other conversion then writes there.
fs::path lock_directory(const std::string& directory) {
  fs::path path = fs::path(directory) / "incomplete";
  try {
    std::ignore = File::create_new(path);
  } catch (const std::system_error& error) {
    if (error.code() != std::errc::file_exists) throw;
    throw_not_empty(directory);
  }
  if (list_entries(directory).size() == 1) return path;
  fs::remove(path);
  throw_not_empty(directory);
}

// Collective, and a stage. Any other shards that the hosts have are refused.
bool agree_on_incomplete_commit(Communicator& communicator, bool has_uncommitted_files) {
  const auto reduce_flags = [&] {
    std::array flags{has_uncommitted_files ? 1 : 0};
    communicator.all_reduce(flags, flags, make_max_operator<int>()).throw_if_failed();
    return std::vector<std::byte>(flags[0]);
  };
  return !run_stage(communicator, {.stage = "start", .is_relocatable = true}, reduce_flags).empty();
}

replay::IngestedInput write_shards(Communicator& communicator, const replay::TradeInput& input,
                                   const ShardOptions& shards, const fs::path& scratch_directory,
                                   std::function<void()> on_copies_compared = {}, bool completes_commit = false) {
  replay::IngestOptions options{.input = input,
                                .directory = shards.directory,
                                .scratch_directory = scratch_directory,
                                .partition_count = shards.partition_count,
                                .copy_count = shards.copy_count,
                                .min_copy_count = shards.min_copy_count,
                                .has_other_hosts = communicator.size() > 1};  // Each host starts with one rank.
  options.max_row_memory_bytes = replay::find_row_memory_limit(communicator);
  options.on_copies_compared = std::move(on_copies_compared);
  options.completes_commit = completes_commit;
  options.has_given_step_count = shards.step_count != 0;
  if (options.has_given_step_count)
    options.choose_step_count = [&](std::uint64_t, std::uint64_t) { return shards.step_count; };
  if (!shards.generated) return replay::ingest_trades(communicator, options);
  const replay::InputConfig config{.event_count = shards.generated->event_count,
                                   .seed = shards.generated->seed,
                                   .book_count = static_cast<std::uint32_t>(shards.generated->book_count)};
  return replay::ingest_events(
      communicator, [&] { return replay::open_event_reader(config); }, options);
}

// The job's result, which its outcome carries to the hosts without ranks. All results have one length.
std::string format_result(const replay::IngestedInput& shards) {
  return fmt::format("{:016x}{:016x}", replay::get_input_id(shards.totals), shards.events.get_fingerprint());
}

// It does not truncate the file, which another process may be reading.
void write_result(const std::string& path, const std::string& result) {
  std::ofstream(path, std::ios::in | std::ios::out) << result;
}

std::string read_result(const std::string& path) {
  std::string result;
  std::ifstream(path) >> result;
  return result;
}

// The ranks refuse another job's shards, but a host may have had none.
void check_own_shards(const std::string& directory, const std::string& result) {
  if (!DataSet::is_committed(directory)) return;
  if (format_result(replay::describe_event_set(DataSet::open_local(directory))) == result) return;
  throw replay::InputError(fmt::format(
      "the job is complete, but this host has had no rank, and {} has the shards of another conversion; remove them",
      directory));
}

// A replay takes an absent path for a trade file, so a host that will store no shard needs the directory too. The
// conversion can succeed without it.
void create_shard_directory(const std::string& directory) try {
  const WatchedOperation operation("create", directory);
  if (fs::create_directories(directory)) sync_parent_directory(fs::canonical(directory));
} catch (const std::system_error& error) {
  print_diagnostic(fmt::format("warning: a replay on this host needs the directory {}: {}", directory, error.what()));
}

protocol::JobIdentity make_job_identity(const replay::TradeInput& input, const ShardOptions& shards) {
  protocol::JobIdentity identity;
  if (const std::optional<GeneratedEvents>& events = shards.generated) {
    identity.parameters.push_back({"--generate", fmt::format("{} with --seed {} and --books {}", events->event_count,
                                                             events->seed, events->book_count)});
  } else {
    add_input_parameters(replay::describe_trade_input(input), identity);
    add_trade_path_labels(input.paths, identity);
  }
  identity.parameters.insert(
      identity.parameters.end(),
      {{"--ranks", std::to_string(shards.partition_count)},
       {"--steps", std::to_string(shards.step_count)},
       {"--copies", shards.min_copy_count > 0 ? "the default" : std::to_string(shards.copy_count)}});
  if (!shards.job_name.empty())
    identity.parameters.push_back({"--job-name", protocol::abbreviate_value(shards.job_name)});
  return identity;
}

// Collective. Compares the trade files of the hosts that have had no ranks in the conversion.
void compare_remaining_copies(Communicator& communicator, const replay::TradeInput& input,
                              const std::vector<std::byte>& file_versions, replay::NoticeChannel& channel) try {
  TaskOptions options{.stage = "compare late copies"};
  options.commit_results = [&](std::span<const TaskResult> /*results*/) {
    const std::uint64_t notice_id = channel.publish_notice({file_versions});
    channel.compare_copies(input, file_versions, get_io_timeout());
    channel.wait_for_verdict(notice_id);
  };
  run_tasks(
      communicator, {}, [](const TaskContext& /*context*/) { return std::vector<std::byte>(); }, options);
} catch (const Error& error) {
  // Any exception of a task has the code of a usage error.
  if (error.status().code() == StatusCode::kInvalidArgument) throw replay::InputError(error.what());
  throw;
}

int run_worker(const std::string& options_path) {
  set_io_timeout(std::chrono::nanoseconds(get_io_timeout()));
  const File file = File::open_for_reading(options_path);
  std::vector<std::byte> bytes(file.get_size());
  const auto options = replay::decode_intermediate<WorkerOptions>(std::span(bytes).first(file.read_at(0, bytes)));
  replay::TradeInput input = replay::decode_trade_input(options.input);
  Communicator communicator = Communicator::connect();
  if (!options.notice_path.empty() || communicator.rank() == 0) {
    input.on_notice = [](std::string_view notice) { print_diagnostic(notice); };
  }
  std::optional<replay::NoticeChannel> channel;
  std::function<void()> on_copies_compared;
  if (!options.notice_path.empty()) {
    on_copies_compared =
        std::bind_front(&replay::NoticeChannel::on_copies_compared, &channel.emplace(options.notice_path));
  }
  const replay::IngestedInput shards =
      write_shards(communicator, input, options.shards, options.scratch_directory, on_copies_compared,
                   agree_on_incomplete_commit(communicator, options.has_uncommitted_files));
  if (channel && !shards.file_versions.empty())
    compare_remaining_copies(communicator, input, shards.file_versions, *channel);
  write_result(options.result_path, format_result(shards));
  communicator.declare_job_complete();
  return EXIT_SUCCESS;
}

}  // namespace

replay::EventTotals convert_to_shards(const replay::TradeInput& input, const ShardOptions& options) {
  if (!list_entries(options.directory).empty()) throw_not_empty(options.directory);
  const bool is_new = fs::create_directories(options.directory);
  const fs::path lock_path = lock_directory(options.directory);
  try {
    if (is_new) sync_parent_directory(fs::canonical(options.directory));
    const replay::WorkDirectory work_directory;
    Communicator communicator = replay::connect_local_job();
    replay::EventTotals summary =
        write_shards(communicator, input, options, work_directory.get_path() / "scratch").totals;
    fs::remove(lock_path);
    return summary;
  } catch (...) {
    std::error_code ignored;
    // No other conversion has entered the directory, but a user may have.
    if (!DataSet::is_committed(options.directory)) {
      for (const fs::path& path : list_entries(options.directory)) {
        if (DataSet::is_file_name(path.filename())) fs::remove(path, ignored);
      }
    }
    fs::remove(lock_path, ignored);
    if (is_new) fs::remove(options.directory, ignored);
    throw;
  }
}

int launch_conversion(const replay::TradeInput& input, const ShardOptions& options, job::LaunchOptions launch) {
  launcher::StallWatchdog watchdog(get_io_timeout(), "the timeout of a file operation");
  watch_preparation(watchdog, input.paths);
  // Another host or an earlier launcher of this conversion may have written files. The job refuses another job's set.
  const auto is_set_file = [](const fs::path& path) { return DataSet::is_file_name(path.filename()); };
  const std::vector<fs::path> entries = list_entries(options.directory);
  const bool is_committed = DataSet::is_committed(options.directory);
  if (!std::ranges::all_of(entries, is_set_file) || (launch.node_count == 0 && is_committed))
    throw_not_empty(options.directory);
  const replay::ResolvedInput resolved(input);
  if (launch.node_count > 0) create_shard_directory(options.directory);
  const replay::WorkDirectory work_directory;
  File file = File::create_unnamed(work_directory.get_path());
  const File result_file = File::create_unnamed(work_directory.get_path());
  const std::string result_path = result_file.get_descriptor_path();
  agent::JobExtensions extensions{.read_result_summary = std::bind_front(read_result, result_path),
                                  .write_result_summary = std::bind_front(write_result, result_path)};
  std::optional<replay::NoticeChannel> channel;
  const std::string notice_path = launch.node_count > 0 ? channel.emplace().get_path() : "";
  if (channel) {
    extensions.notices = make_notice_handlers(notice_path, resolved.get_input(), get_io_timeout());
  }
  file.write_at(0, encode_fields(WorkerOptions{replay::encode_trade_input(resolved.get_input()), options,
                                               work_directory.get_path() / "scratch", notice_path, result_path,
                                               !entries.empty() && !is_committed}));
  launch.rank_count = launch.get_host_count();
  launch.identity = make_job_identity(resolved.get_input(), options);
  launch.may_reuse_identity = false;  // It does not cover the contents of the files.
  extensions.rank_descriptor_count = count_stage_descriptors(launch);
  const int exit_status = watchdog.run_unwatched([&] {
    return launch_workers(launch, kConvertWorkerCommandName, {"--options=" + file.get_descriptor_path().string()},
                          extensions);
  });
  if (exit_status == EXIT_SUCCESS && launch.node_count > 0)
    check_own_shards(options.directory, read_result(result_path));
  return exit_status;
}

void add_convert_worker_command(CLI::App& app, int& exit_status) {
  auto options_path = std::make_shared<std::string>();
  add_worker_command(app, kConvertWorkerCommandName, exit_status, [options_path] {
    return run_worker(*options_path);
  })->add_option("--options", *options_path);
}

}  // namespace rankscan::cli
