#include "cli/records_command.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdio>
#include <cstdlib>
#include <memory>
#include <stdexcept>
#include <string>

#include "cli/export_job.hpp"
#include "cli/export_options.hpp"
#include "cli/integer_range.hpp"
#include "cli/migration/legacy_output.hpp"
#include "replay/export/export_stage.hpp"
#include "replay/export/record_printer.hpp"
#include "replay/ingest/local_ingest.hpp"
#include "replay/worker/launcher_export.hpp"
#include "storage/catalog/directory_check.hpp"
#include "storage/merged_output.hpp"
#include "system/diagnostic.hpp"
#include "system/io_deadline.hpp"
#include "system/process_info.hpp"

namespace rankscan::cli {
namespace {

struct RecordsOptions {
  std::vector<std::string> directories;
  replay::PrintOptions printing{.thread_count = get_allowed_cores().size()};
  std::string export_directory;
  replay::ExportFormat export_format = replay::ExportFormat::kParquet;
  bool is_check = false;
  bool is_directory_check = false;
  bool allows_partial = false;
};

// The other hosts' directories have a copy of what a missing one held.
std::vector<std::filesystem::path> list_existing_directories(const std::vector<std::string>& names) {
  std::vector<std::filesystem::path> directories;
  std::vector<std::string> missing_names;
  for (const std::string& name : names) {
    std::error_code error;
    if (std::filesystem::is_directory(name, error)) {
      directories.emplace_back(name);
    } else {
      missing_names.push_back(name);
    }
  }
  if (directories.empty()) throw std::invalid_argument(fmt::format("{} is not a directory", names.front()));
  for (const std::string& name : missing_names) print_diagnostic(fmt::format("warning: {} is not a directory", name));
  return directories;
}

void check_directories(const std::vector<std::string>& names) {
  const std::vector<std::filesystem::path> paths(names.begin(), names.end());
  for (const storage::Directory& directory : storage::make_directories(paths)) {
    if (storage::is_unused_directory(directory)) {
      fmt::print("{} is unused: its host had no ranks when the run was committed\n", directory.get_path());
      continue;
    }
    const std::size_t range_count = storage::check_committed_directory(directory);
    fmt::print("{} is intact, with {} ranges of its commit record\n", directory.get_path(), range_count);
  }
}

SavedOutput open_output(const RecordsOptions& options) {
  const std::vector<std::filesystem::path> paths = list_existing_directories(options.directories);
  // A check reads the devices instead of the page cache.
  if (options.is_check) {
    storage::visit_readable_directories(storage::make_directories(paths), [](const storage::Directory& directory) {
      storage::flush_stored_files(directory, true);
    });
  }
  SavedOutput output = open_any_output(paths, options.allows_partial);
  if (output.get_saved_step_count() < output.get_step_count()) {
    print_diagnostic(fmt::format("the run is unfinished; {} of its {} steps are saved", output.get_saved_step_count(),
                                 output.get_step_count()));
  }
  return output;
}

void print_records(const RecordsOptions& options) {
  replay::PrintOptions printing = options.printing;
  std::vector<std::string>& columns = printing.selection.columns;
  if (columns.empty()) columns.emplace_back(replay::kSummaryColumns);
  replay::print_records(open_output(options), printing, [](Bytes bytes) {
    return bytes.empty() || std::fwrite(bytes.data(), 1, bytes.size(), stdout) == bytes.size();
  });
}

void check_records(const RecordsOptions& options) {
  const SavedOutput output = open_output(options);
  const replay::RecordTotals totals = replay::check_records(output, options.printing.thread_count);
  fmt::print("{} records of {} of {} steps are intact, digest {:016x}\n", totals.record_count,
             output.get_saved_step_count(), output.get_step_count(), output.get_digest());
}

// Under `rankscan run`, all hosts export together.
void export_records(const RecordsOptions& options) try {
  set_io_timeout(std::chrono::nanoseconds(replay::ReplayConfig().io_timeout_ns));
  const std::string encoder_version = replay::get_encoder_version(options.export_format);
  // The stage opens the directory, so that a host whose disk has failed is evicted.
  for (const std::string& directory : options.directories)
    replay::check_export_location(options.export_directory, directory);
  const bool is_rank = std::getenv("RANKSCAN_LAUNCH_ID") != nullptr;
  Communicator communicator = is_rank ? Communicator::connect() : replay::connect_local_job();
  const std::unique_ptr<replay::ReplayMonitor> monitor = is_rank ? open_export_monitor() : nullptr;
  const auto on_marker = [&](const std::string& marker) {
    if (monitor) monitor->on_marker(replay::hash_marker(marker));
  };
  const replay::ExportSummary summary = replay::export_records(
      communicator, {.open_output = [&] { return open_output(options); },
                     .directory = options.export_directory,
                     .content = {options.export_format, options.printing.selection, options.printing.is_local},
                     .encoder_version = encoder_version,
                     .on_marker = on_marker});
  // Any rank's declaration may be the first of its host, and all write the same bytes.
  if (monitor) {
    const replay::MarkerSummary marker = replay::summarize_marker(summary);
    monitor->on_export_audited(marker);
    monitor->write_summary({.marker = marker});
  }
  communicator.declare_job_complete();
  if (communicator.rank() != 0) return;
  fmt::print("exported {} records to {} files of {} bytes in {}\n", summary.row_count, summary.file_count,
             summary.byte_count, options.export_directory);
} catch (const Error& error) {
  // Any exception of a task has the code of a usage error.
  if (error.status().code() == StatusCode::kInvalidArgument) throw std::runtime_error(error.what());
  throw;
}

void add_selection_options(CLI::App& command, replay::PrintOptions& options) {
  replay::RecordSelection& selection = options.selection;
  command.add_option("--book", selection.books, "Only the books with this symbol, or else this index; repeatable")
      ->allow_extra_args(false);
  command.add_option("--account", selection.accounts, "Only the books of this account; repeatable")
      ->allow_extra_args(false);
  command.add_option("--columns", selection.columns, "Column names separated by commas, or 'all'")
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_flag("--local", options.is_local, "Only the records that these directories have, such as one host's");
  command.add_option("--offset", selection.first_offset, "The first record")
      ->transform(make_integer_range(std::uint64_t{0}));
  command.add_option("--count", options.max_row_count, "The most records to print")
      ->transform(make_integer_range(std::uint64_t{0}));
  command.add_flag("--binary", options.is_binary, "Write binary records instead of CSV")->excludes("--columns");
}

}  // namespace

void add_records_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("records", "Print, export or check the saved records of a run");
  auto options = std::make_shared<RecordsOptions>();
  command->add_option("DIRECTORY", options->directories, "The run's --output; with local disks, that of every host")
      ->required();
  add_selection_options(*command, options->printing);
  CLI::Option* partial =
      command->add_flag("--partial", options->allows_partial, "Read the saved steps of an unfinished run");
  command->add_flag("--expect-complete")->description("Refuse an unfinished run (the default)")->excludes(partial);
  command->get_option("--local")->excludes(partial)->excludes("--offset");
  CLI::Option* check = command->add_flag("--check", options->is_check, "Only check all records against the digest");
  CLI::Option* directory_check = command->add_flag("--check-directory", options->is_directory_check,
                                                   "Only check each directory by itself, against its commit record");
  CLI::Option* exporting = add_export_options(*command, options->export_directory, options->export_format);
  for (const char* name : {"--partial", "--offset", "--count", "--binary"}) exporting->excludes(name);
  for (const char* name :
       {"--book", "--account", "--columns", "--local", "--offset", "--count", "--binary", "--export"}) {
    check->excludes(name);
    directory_check->excludes(name);
  }
  directory_check->excludes(check)->excludes(partial);
  command->callback([options] {
    if (options->is_directory_check) return check_directories(options->directories);
    if (!options->export_directory.empty()) return export_records(*options);
    options->is_check ? check_records(*options) : print_records(*options);
  });
}

}  // namespace rankscan::cli
