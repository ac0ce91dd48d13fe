#include "replay/output/output_options.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <set>
#include <stdexcept>

#include "loop/configuration_check.hpp"
#include "replay/input/decimal.hpp"
#include "replay/kernel/step_kernel.hpp"
#include "replay/output/input_book_count.hpp"
#include "replay/output/metadata.hpp"
#include "replay/output/step_division.hpp"
#include "replay/output/version_1.hpp"
#include "storage/catalog/directory_validator.hpp"
#include "storage/format/checksum.hpp"
#include "storage/format/part_reader.hpp"
#include "storage/io/directory_task.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::replay {
namespace {

constexpr const char* kEventCountName = "event count";
constexpr const char* kStepCountName = "--steps";
constexpr const char* kFingerprintName = "input fingerprint (of --trades or --seed)";

// These names and formats are stored, and determine the run's id.
RunIdentity make_identity(const RunParameters& parameters) {
  return {{kEventCountName, std::to_string(parameters.event_count)},
          {"book count", std::to_string(parameters.book_count)},
          {kFingerprintName, std::to_string(parameters.input_fingerprint)},
          {"--fee-bps", format_decimal(parameters.fee_rate, kFeeBpsDecimals)},
          {kStepCountName, std::to_string(parameters.step_count)}};
}

// The ranks refuse another fingerprint by its stored name, which omits --opening.
void report_changed_fingerprint(const RunIdentity& stored, const RunIdentity& expected, const ReplayConfig& config) {
  const auto found = std::ranges::find(stored, kFingerprintName, &RunIdentity::value_type::first);
  if (found == stored.end() || std::ranges::count(expected, *found) != 0) return;
  print_diagnostic(
      fmt::format("the events or the --opening books differ from those of the run in {}", config.output_directory));
}

// True for --generate and its shards, whose fingerprint covers neither the book count nor the division of the steps.
bool has_generated_books(const EventSource& source) {
  const std::vector<std::string>& names = source.get_input_book_names();
  return !names.empty() && names.back() == fmt::format("BOOK-{}", names.size() - 1);
}

bool inspect_output_directory(const ReplayConfig& config, std::optional<std::chrono::nanoseconds> timeout,
                              std::function<void(const storage::Directory&)> task) {
  return storage::run_directory_task(config.output_directory, std::chrono::nanoseconds(config.io_timeout_ns),
                                     std::move(task), timeout);
}

// Returns nullopt unless `config` resumes a run, and `task` returns a valid step count in time.
std::optional<std::uint64_t> inspect_step_count(
    const ReplayConfig& config, std::function<std::optional<std::uint64_t>(const storage::Directory&)> task) try {
  if (!config.is_resumed) return std::nullopt;
  const auto step_count = std::make_shared<std::optional<std::uint64_t>>();
  const bool is_complete = inspect_output_directory(
      config, std::chrono::nanoseconds(config.io_timeout_ns / 10),
      [step_count, task = std::move(task)](const storage::Directory& directory) { *step_count = task(directory); });
  return is_complete && *step_count > 0U && *step_count <= kMaxStepCount ? *step_count : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

// Returns the run ids of the checkpoints, and of each part file's first block.
std::set<std::uint64_t> list_stored_runs(const storage::Directory& directory) {
  std::set<std::uint64_t> runs;
  for (const std::string& name : directory.list_files()) {
    if (storage::parse_checkpoint_name(name, storage::CheckpointKind::kSnapshot)) {
      const std::optional<storage::CheckpointFile> file = storage::read_checkpoint_file(directory, name);
      if (file) runs.insert(file->run_id);
    } else if (storage::parse_part_name(name)) {
      const std::optional<storage::StoredBlock> block = storage::PartReader(directory, name).read_next_block();
      if (block) runs.insert(block->header.run_id);
    }
  }
  return runs;
}

// Returns the step count with which `options` has the id of the directory's files.
std::optional<std::uint64_t> search_step_count(const storage::Directory& directory, const OutputOptions& options) {
  for (const std::uint64_t run_id : list_stored_runs(directory)) {
    if (const auto count = storage::find_step_count(options, kStepCountName, run_id, kMaxStepCount)) return count;
  }
  return std::nullopt;
}

// Returns the manifest for a directory of such a release that has lost its own. The replay's identity determines its
// operator and its initial carry, which the step loop could not compare.
std::optional<storage::Manifest> restore_manifest(const storage::Directory& directory, const OutputOptions& options,
                                                  std::uint64_t step_count) {
  storage::Manifest manifest = storage::make_manifest(options, step_count, 0);
  if (!list_stored_runs(directory).contains(manifest.identity_id)) return std::nullopt;
  manifest.run_id = manifest.identity_id;
  manifest.needs_commit_record = false;
  storage::check_files_belong_to_run(directory, directory.list_files(), manifest);
  return manifest;
}

// Returns the latest checkpoint or snapshot.
std::optional<Snapshot> read_latest_state(const storage::Directory& directory, const storage::Manifest& manifest) {
  const std::optional<storage::Checkpoint> checkpoint =
      storage::find_checkpoint(directory, manifest.run_id, manifest.step_count, storage::CheckpointKind::kSnapshot)
          .checkpoint;
  return checkpoint ? std::optional(decode_checkpoint_state(checkpoint->step, checkpoint->state)) : std::nullopt;
}

void migrate_directory(const storage::Directory& directory, storage::Version1Run run, const OutputOptions& options,
                       std::uint64_t step_count) {
  const RunParameters stored = decode_version_1_identity(run.identity);
  storage::check_same_identity(make_identity(stored), options.identity, directory.get_path());
  if (run.checkpoint) run.checkpoint->state = encode_checkpoint_state(decode_version_1_checkpoint(*run.checkpoint));
  storage::migrate_version_1_run(directory, run,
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
  BookLabels labels;
  for (std::size_t book = 0; book < source.get_book_count(); ++book) {
    labels.symbols.push_back(source.get_symbol(book));
    labels.accounts.push_back(source.get_account(book));
  }
  return {.directory = config.output_directory,
          .resume = config.is_resumed,
          .identity = identity,
          .allows_other_rank_count = true,
          .metadata = encode_metadata(std::move(labels), {}),
          .checkpoint_interval = std::chrono::nanoseconds(config.checkpoint_interval_ns),
          .io_timeout = std::chrono::nanoseconds(config.io_timeout_ns),
          .added_identity = added_identity,
          .copy_count = config.output_copy_count,
          .has_complete_identity = true};
}

std::uint64_t get_event_count(const RunIdentity& identity) {
  const auto parameter = std::ranges::find(identity, kEventCountName, &RunIdentity::value_type::first);
  return parameter == identity.end() ? 0 : std::strtoull(parameter->second.c_str(), nullptr, 10);
}

std::optional<std::uint64_t> read_resumed_step_count(const ReplayConfig& config) {
  return inspect_step_count(config, [](const storage::Directory& directory) -> std::optional<std::uint64_t> {
    if (const std::optional<storage::Manifest> manifest = storage::read_manifest(directory))
      return manifest->step_count;
    const std::optional<storage::Version1Run> run = storage::read_version_1_run(directory);
    return run ? std::optional(decode_version_1_identity(run->identity).step_count) : std::nullopt;
  });
}

std::optional<std::uint64_t> infer_resumed_step_count(const ReplayConfig& config, const EventSource& source) {
  if (!config.is_resumed) return std::nullopt;
  std::vector<AffineMap> initial;
  load_initial_value({.books = source.get_opening_books()}, initial);
  OutputOptions options = loop::extend_identity(make_output_options(config, source), make_affine_operator().get_view(),
                                                storage::compute_checksum(std::as_bytes(std::span(initial))));
  options.metadata.clear();  // No id covers it, and each candidate would parse it.
  return inspect_step_count(config, [options](const storage::Directory& directory) {
    return storage::read_manifest(directory) ? std::nullopt : search_step_count(directory, options);
  });
}

bool has_ambiguous_identity(const EventSource& source) {
  return has_generated_books(source) && is_input_book_count_hidden(source);
}

void check_finished_output(const ReplayConfig& config) {
  inspect_output_directory(config, std::nullopt, [config](const storage::Directory& directory) {
    const std::optional<storage::Manifest> manifest = storage::read_manifest(directory);
    if (!manifest) return;
    const bool has_count =
        std::ranges::count(manifest->identity, kInputBookCountName, &RunIdentity::value_type::first) != 0;
    // A new directory may have continued from another host's checkpoint. A launcher reads no shard of another host.
    if (has_count ? manifest->origin_id == 0 : !config.input.host_table.empty()) {
      check_stored_content(directory, read_latest_state(directory, *manifest), config);
    }
  });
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
  const auto prepare_directory = [config, partition, options = make_output_options(config, source),
                                  is_generated = has_generated_books(source),
                                  is_count_hidden =
                                      is_input_book_count_hidden(source)](const storage::Directory& directory) {
    const std::optional<storage::Manifest> manifest = storage::read_manifest(directory);
    const auto old_run = manifest ? std::nullopt : storage::read_version_1_run(directory);
    const auto restored = manifest || old_run ? std::nullopt : restore_manifest(directory, options, config.step_count);
    RunIdentity stored = restored ? options.identity : manifest.value_or(storage::Manifest()).identity;
    if (old_run) stored = make_identity(decode_version_1_identity(old_run->identity));
    const auto is_stored = [&](const auto& parameter) { return std::ranges::count(stored, parameter) != 0; };
    const auto has_name = [&](const std::string& name) {
      return std::ranges::count(stored, name, &RunIdentity::value_type::first) != 0;
    };
    report_changed_fingerprint(stored, options.identity, config);
    // The ranks name any other parameter that differs.
    if (is_generated && std::ranges::all_of(options.identity, is_stored)) {
      if (is_count_hidden && !has_name(kInputBookCountName)) {
        std::optional<Snapshot> state;
        if (!old_run)
          state = read_latest_state(directory, manifest ? *manifest : restored.value_or(storage::Manifest()));
        if (old_run && old_run->checkpoint) state = decode_version_1_checkpoint(*old_run->checkpoint);
        check_stored_input_book_count(directory, state, config);
      }
      if (!has_name(describe_step_division(false).first))
        check_stored_step_division(directory, partition, &config.input);
    }
    if (old_run) migrate_directory(directory, *old_run, options, config.step_count);
    if (restored) storage::publish_manifest(directory, *restored);
  };
  inspect_output_directory(config, std::nullopt, prepare_directory);
}

}  // namespace rankscan::replay
