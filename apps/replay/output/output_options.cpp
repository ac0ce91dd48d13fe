#include "replay/output/output_options.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <stdexcept>

#include "loop/storage/io_thread.hpp"
#include "replay/input/decimal.hpp"
#include "replay/output/metadata.hpp"
#include "replay/output/step_division.hpp"
#include "replay/output/version_1.hpp"

namespace rankscan::replay {
namespace {

constexpr const char* kEventCountName = "event count";
constexpr const char* kInputBookCountName = "input's book count (--books)";

// These names and formats are stored, and determine the run's id.
RunIdentity make_identity(const RunParameters& parameters) {
  return {{kEventCountName, std::to_string(parameters.event_count)},
          {"book count", std::to_string(parameters.book_count)},
          {"input fingerprint (of --trades or --seed)", std::to_string(parameters.input_fingerprint)},
          {"--fee-bps", format_decimal(parameters.fee_rate, kFeeBpsDecimals)},
          {"--steps", std::to_string(parameters.step_count)}};
}

// True for --generate and its shards, whose fingerprint covers neither the book count nor the division of the steps.
bool has_generated_books(const EventSource& source) {
  const std::vector<std::string>& names = source.get_input_book_names();
  return !names.empty() && names.back() == fmt::format("BOOK-{}", names.size() - 1);
}

// True if generated events of one more or one less book would give the same count together with the opening books.
bool is_input_book_count_hidden(const EventSource& source) {
  const std::size_t count = source.get_input_book_names().size();
  for (std::size_t book = 0; book < source.get_opening_book_count(); ++book) {
    const std::string symbol = source.get_symbol(book);
    if (symbol == fmt::format("BOOK-{}", count - 1) || symbol == fmt::format("BOOK-{}", count)) return true;
  }
  return false;
}

// Passes on what the task throws, and throws if one of its file operations blocks for longer than --io-timeout. Returns
// false if the task has not finished after `timeout`. In these cases it may outlive the call.
bool inspect_output_directory(const ReplayConfig& config, std::optional<std::chrono::nanoseconds> timeout,
                              std::function<void(const storage::Directory&)> task) {
  const std::chrono::nanoseconds io_timeout(config.io_timeout_ns);
  const auto watchdog = std::make_shared<storage::IoWatchdog>(io_timeout);
  storage::IoThread io_thread(watchdog);
  const storage::IoThread::Ticket ticket =
      io_thread.submit_task([watchdog, task = std::move(task), path = config.output_directory] {
        task(storage::Directory(storage::get_kernel_file_system(), path, watchdog));
      });
  while (!io_thread.wait_for_task(ticket, timeout.value_or(io_timeout / 10))) {
    if (timeout) return false;
  }
  return true;
}

std::optional<RunIdentity> read_stored_identity(const storage::Directory& directory) {
  if (std::optional<storage::Manifest> manifest = storage::read_manifest(directory)) {
    return std::move(manifest->identity);
  }
  const std::optional<storage::Version1Run> run = storage::read_version_1_run(directory);
  return run ? std::optional(make_identity(decode_version_1_identity(run->identity))) : std::nullopt;
}

void migrate_directory(const storage::Directory& directory, const OutputOptions& options, std::uint64_t step_count) {
  if (storage::read_manifest(directory)) return;
  std::optional<storage::Version1Run> run = storage::read_version_1_run(directory);
  if (!run) return;
  const RunParameters stored = decode_version_1_identity(run->identity);
  storage::check_same_identity(make_identity(stored), options.identity, directory.get_path());
  if (run->checkpoint) run->checkpoint->state = encode_checkpoint_state(decode_version_1_checkpoint(*run->checkpoint));
  storage::migrate_version_1_run(directory, *run,
                                 storage::make_manifest(options, step_count, static_cast<int>(stored.rank_count)));
}

}  // namespace

OutputOptions make_output_options(const ReplayConfig& config, const EventSource& source) {
  RunIdentity identity = make_identity({.input_fingerprint = source.get_fingerprint(),
                                        .event_count = source.get_event_count(),
                                        .book_count = source.get_book_count(),
                                        .fee_rate = config.input.fee_rate.numerator,
                                        .step_count = config.step_count});
  if (config.surcharge.is_enabled()) {
    identity.emplace_back("--position-limit", format_decimal(config.surcharge.position_limit, kQuantityDecimals));
    identity.emplace_back("--surcharge-bps", format_decimal(config.surcharge.rate.numerator, kFeeBpsDecimals));
  }
  const RunIdentity added_identity{describe_step_division(source.is_generated()),
                                   {kInputBookCountName, std::to_string(source.get_input_book_names().size())}};
  if (config.output_directory.empty()) return {.identity = identity, .added_identity = added_identity};
  return {.directory = config.output_directory,
          .resume = config.is_resumed,
          .identity = identity,
          .allows_other_rank_count = true,
          .metadata = encode_metadata(source),
          .checkpoint_interval = std::chrono::nanoseconds(config.checkpoint_interval_ns),
          .io_timeout = std::chrono::nanoseconds(config.io_timeout_ns),
          .added_identity = added_identity};
}

std::uint64_t get_event_count(const RunIdentity& identity) {
  const auto parameter = std::ranges::find(identity, kEventCountName, &RunIdentity::value_type::first);
  return parameter == identity.end() ? 0 : std::strtoull(parameter->second.c_str(), nullptr, 10);
}

std::optional<std::uint64_t> read_resumed_step_count(const ReplayConfig& config) {
  if (!config.is_resumed) return std::nullopt;
  const auto step_count = std::make_shared<std::optional<std::uint64_t>>();
  const auto read_step_count = [step_count](const storage::Directory& directory) {
    if (const std::optional<storage::Manifest> manifest = storage::read_manifest(directory)) {
      *step_count = manifest->step_count;
    } else if (const std::optional<storage::Version1Run> run = storage::read_version_1_run(directory)) {
      *step_count = decode_version_1_identity(run->identity).step_count;
    }
  };
  try {
    const bool is_valid =
        inspect_output_directory(config, std::chrono::nanoseconds(config.io_timeout_ns / 10), read_step_count) &&
        *step_count > 0U && *step_count <= kMaxStepCount;
    return is_valid ? *step_count : std::nullopt;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

void create_directory_for_closing_file(const ReplayConfig& config) {
  if (config.output_directory.empty() || config.closing_path.empty()) return;
  const auto normalize_path = [](const std::string& path) {
    return std::filesystem::absolute(path).lexically_normal();
  };
  const std::filesystem::path parent = normalize_path(config.closing_path).parent_path();
  const std::filesystem::path output = normalize_path(config.output_directory);
  if (std::ranges::mismatch(parent, output).in1 != parent.end() || std::filesystem::exists(parent)) return;
  inspect_output_directory(config, std::nullopt, [](const storage::Directory& directory) { directory.create(); });
}

void prepare_resumed_output(const ReplayConfig& config, const EventSource& source) {
  if (!config.is_resumed) return;
  const Partition partition{source.get_event_count(), config.step_count, 1, source.is_generated()};
  const auto prepare_directory =
      [partition, options = make_output_options(config, source), is_generated = has_generated_books(source),
       is_count_hidden = is_input_book_count_hidden(source)](const storage::Directory& directory) {
        const RunIdentity stored = read_stored_identity(directory).value_or(RunIdentity());
        const auto is_stored = [&](const auto& parameter) { return std::ranges::count(stored, parameter) != 0; };
        const auto has_name = [&](const std::string& name) {
          return std::ranges::count(stored, name, &RunIdentity::value_type::first) != 0;
        };
        // The ranks name any other parameter that differs.
        if (is_generated && std::ranges::all_of(options.identity, is_stored)) {
          if (is_count_hidden && !has_name(kInputBookCountName)) {
            throw std::runtime_error(fmt::format(
                "{} may belong to another run: its {} is not stored, and --opening hides it. Remove the directory to "
                "recompute it",
                directory.get_path(), kInputBookCountName));
          }
          if (!has_name(describe_step_division(false).first)) check_stored_step_division(directory, partition);
        }
        migrate_directory(directory, options, partition.step_count);
      };
  inspect_output_directory(config, std::nullopt, prepare_directory);
}

}  // namespace rankscan::replay
