#include "cli/migration/stored_run.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <set>
#include <stdexcept>

#include "base/field_codec.hpp"
#include "cli/migration/checkpoint_state.hpp"
#include "cli/migration/input_book_count.hpp"
#include "cli/migration/step_division.hpp"
#include "cli/migration/version_1.hpp"
#include "loop/configuration_check.hpp"
#include "rankscan/data_set.hpp"
#include "replay/ingest/ingest.hpp"
#include "replay/input/input_error.hpp"
#include "replay/kernel/step_kernel.hpp"
#include "replay/migration/chained_fingerprint.hpp"
#include "replay/output/output_options.hpp"
#include "storage/catalog/directory_validator.hpp"
#include "storage/format/checksum.hpp"
#include "storage/format/part_reader.hpp"
#include "storage/io/directory_task.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::replay {
namespace {

// The ranks refuse another fingerprint by its stored name, which omits --opening.
void report_changed_fingerprint(const RunIdentity& stored, const RunIdentity& expected, const ReplayConfig& config) {
  const auto found = std::ranges::find(stored, kFingerprintName, &RunIdentity::value_type::first);
  if (found == stored.end() || std::ranges::count(expected, *found) != 0) return;
  print_diagnostic(
      fmt::format("the events or the --opening books differ from those of the run in {}", config.output_directory));
}

bool inspect_output_directory(const ReplayConfig& config, std::optional<std::chrono::nanoseconds> timeout,
                              std::function<void(const storage::Directory&)> task) {
  return storage::run_directory_task(config.output_directory, std::chrono::nanoseconds(config.io_timeout_ns),
                                     std::move(task), timeout);
}

struct StoredIdentity {
  std::string directory;
  std::vector<std::byte> manifest;

  static auto get_fields(auto& self) { return std::tie(self.directory, self.manifest); }
};

// Returns nullopt unless `config` resumes a run, and `task` returns a manifest with a valid step count in time.
std::optional<ResumedRun> inspect_run(
    const ReplayConfig& config, std::function<std::optional<storage::Manifest>(const storage::Directory&)> task) try {
  if (!config.is_resumed) return std::nullopt;
  const auto run = std::make_shared<std::optional<ResumedRun>>();
  const auto describe_run = [run, task = std::move(task)](const storage::Directory& directory) {
    std::optional<storage::Manifest> manifest = task(directory);
    if (!manifest || manifest->step_count == 0 || manifest->step_count > kMaxStepCount) return;
    manifest->metadata.clear();
    manifest->launch_ids.clear();
    *run = {manifest->step_count, encode_fields(StoredIdentity{directory.get_path(), encode_manifest(*manifest)})};
    if (const auto checkpoint = storage::find_checkpoint(directory, manifest->run_id, manifest->step_count).checkpoint)
      (*run)->saved_step_count = checkpoint->step;
  };
  const bool is_complete =
      inspect_output_directory(config, std::chrono::nanoseconds(config.io_timeout_ns / 10), describe_run);
  return is_complete ? *run : std::nullopt;
} catch (const std::runtime_error&) {
  return std::nullopt;
}

// Its identity_id is that of the manifest which the step loop makes.
storage::Manifest describe_identity(RunIdentity identity, RunIdentity added_identity, std::uint64_t step_count) {
  return storage::make_manifest(
      {.identity = std::move(identity), .allows_other_rank_count = true, .added_identity = std::move(added_identity)},
      step_count, 0);
}

// With all that the step loop adds to the identity, but without the metadata, which no id covers and which can be long.
OutputOptions make_loop_output_options(const ReplayConfig& config, const EventSource& source) {
  std::vector<AffineMap> initial;
  load_initial_value({.books = source.get_opening_books()}, initial);
  OutputOptions options = loop::extend_identity(make_output_options(config, source), make_affine_operator().get_view(),
                                                storage::compute_checksum(std::as_bytes(std::span(initial))));
  options.metadata.clear();
  return options;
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

std::uint64_t hash_stored_events(const std::string& directory) try {
  return hash_event_identity(DataSet::open_local(directory).get_identity());
} catch (const Error&) {
  return kAmbiguousIdentityHash;
}

// Returns an empty identity if the directory has no run, and nullopt if its run has lost its manifest.
std::optional<RunIdentity> read_identity(const storage::Directory& directory) {
  if (std::optional<storage::Manifest> manifest = storage::read_intact_manifest(directory))
    return std::move(manifest->identity);
  if (const auto run = storage::read_version_1_run(directory)) {
    return make_identity(decode_version_1_identity(run->identity));
  }
  return list_stored_runs(directory).empty() ? std::optional(RunIdentity()) : std::nullopt;
}

}  // namespace

std::optional<ResumedRun> read_resumed_run(const ReplayConfig& config) {
  return inspect_run(config, [](const storage::Directory& directory) -> std::optional<storage::Manifest> {
    if (std::optional<storage::Manifest> manifest = storage::read_intact_manifest(directory)) return manifest;
    const std::optional<storage::Version1Run> run = storage::read_version_1_run(directory);
    if (!run) return std::nullopt;
    const RunParameters stored = decode_version_1_identity(run->identity);
    return describe_identity(make_identity(stored), {}, stored.step_count);
  });
}

std::optional<ResumedRun> infer_resumed_run(const ReplayConfig& config, const EventSource& source) {
  if (!config.is_resumed) return std::nullopt;
  const OutputOptions options = make_loop_output_options(config, source);
  return inspect_run(config, [options](const storage::Directory& directory) -> std::optional<storage::Manifest> {
    if (storage::read_intact_manifest(directory)) return std::nullopt;
    const std::optional<std::uint64_t> step_count = search_step_count(directory, options);
    if (!step_count) return std::nullopt;
    RunIdentity identity = options.identity;
    std::ranges::find(identity, kStepCountName, &RunIdentity::value_type::first)->second = std::to_string(*step_count);
    return describe_identity(std::move(identity), options.added_identity, *step_count);
  });
}

void check_stored_identity(Bytes identity, const ReplayConfig& config, const EventSource& source) try {
  const auto stored = decode_fields<StoredIdentity>(identity).value();
  ReplayConfig without_output = config;  // Its options have no metadata, which can be long.
  without_output.output_directory.clear();
  OutputOptions options = make_output_options(without_output, source);
  storage::check_same_run(
      storage::decode_manifest(stored.manifest, stored.directory),
      describe_identity(std::move(options.identity), std::move(options.added_identity), config.step_count),
      stored.directory);
} catch (const std::runtime_error& error) {
  throw InputError(error.what());
}

std::vector<std::byte> encode_run_identity(const ReplayConfig& config, const EventSource& source) {
  ReplayConfig without_output = config;
  without_output.output_directory.clear();
  OutputOptions options = make_loop_output_options(without_output, source);
  return encode_manifest(
      describe_identity(std::move(options.identity), std::move(options.added_identity), config.step_count));
}

void check_output_identity(ReplayConfig config, Bytes identity) {
  config.is_resumed = true;
  const std::optional<ResumedRun> run = read_resumed_run(config);
  if (!run) return;
  const auto stored = decode_fields<StoredIdentity>(run->identity).value();
  storage::Manifest expected = storage::decode_manifest(identity, "the job's result");
  expected.added_identity = expected.identity;  // An encoded manifest does not tell which parameters were added.
  config.has_given_step_count = config.step_count != 0;
  if (config.has_variable_step_count()) expected.variable_step_count_name = kStepCountName;
  const storage::Manifest found = storage::decode_manifest(stored.manifest, stored.directory);
  if (!storage::has_other_step_count(found, expected)) storage::check_same_run(found, expected, stored.directory);
}

DirectoryContent inspect_directory_content(const ReplayConfig& config) {
  if (config.output_directory.empty()) return {};
  struct RunState {
    bool has_run = false;
    std::optional<bool> needs_conversion;  // Absent without a manifest.
  };
  const auto run = std::make_shared<std::optional<RunState>>();
  inspect_output_directory(config, std::nullopt, [run](const storage::Directory& directory) {
    try {
      const std::optional<storage::Manifest> manifest = storage::read_intact_manifest(directory);
      *run = {manifest || storage::read_version_1_run(directory) || !list_stored_runs(directory).empty(),
              manifest ? std::optional(!manifest->needs_commit_record) : std::nullopt};
    } catch (const std::runtime_error&) {
      run->reset();
    }
  });
  if (!*run) return {};  // The ranks report the error.
  // That task has deadlines only for the operations on its `directory`. The launcher's StallWatchdog covers the rest.
  try {
    DirectoryContent content;
    content.is_absent = !std::filesystem::exists(config.output_directory);
    content.has_run = (*run)->has_run;
    content.has_event_set = DataSet::is_committed(config.get_event_set_directory());
    if (content.has_event_set) content.event_identity_hash = hash_stored_events(config.get_event_set_directory());
    content.needs_conversion = (*run)->needs_conversion.value_or(content.has_run && !content.has_event_set);
    return content;
  } catch (const std::runtime_error&) {
    return {};
  }
}

FingerprintAlias find_fingerprint_alias(const ReplayConfig& config, const EventSource& source) {
  if (!config.is_resumed || source.is_generated()) return {};
  const auto stored = std::make_shared<std::optional<RunIdentity>>();
  inspect_output_directory(config, std::nullopt,
                           [stored](const storage::Directory& directory) { *stored = read_identity(directory); });
  const bool is_identity_lost = !*stored;
  const RunIdentity identity = stored->value_or(RunIdentity());
  if (!is_identity_lost && (identity.empty() || get_number(identity, kFingerprintName) == source.get_fingerprint() ||
                            get_number(identity, kEventCountName) != source.get_event_count())) {
    return {};
  }
  if (is_identity_lost && infer_resumed_run(config, source)) return {};
  ReplayConfig aliased = config;
  try {
    aliased.input.fingerprint_alias = {source.get_reader().get_summary().fingerprint,
                                       compute_chained_fingerprint(source.get_reader())};
  } catch (const InputError&) {
    return {};  // This host has only a share of the events.
  }
  const EventSource aliased_source(aliased.input);
  const bool is_alias = is_identity_lost ? infer_resumed_run(aliased, aliased_source).has_value()
                                         : get_number(identity, kFingerprintName) == aliased_source.get_fingerprint();
  return is_alias ? aliased.input.fingerprint_alias : FingerprintAlias();
}

void check_finished_output(const ReplayConfig& config) {
  if (config.output_directory.empty()) return;
  inspect_output_directory(config, std::nullopt, [config](const storage::Directory& directory) {
    const std::optional<storage::Manifest> manifest = storage::read_intact_manifest(directory);
    if (!manifest) return;
    const bool has_count =
        std::ranges::count(manifest->identity, kInputBookCountName, &RunIdentity::value_type::first) != 0;
    // A new directory may have continued from another host's checkpoint. A launcher reads no shard of another host.
    if (has_count ? manifest->origin_id == 0 : config.input.event_set != nullptr) {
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
                                      has_ambiguous_identity(source)](const storage::Directory& directory) {
    const std::optional<storage::Manifest> manifest = storage::read_intact_manifest(directory);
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
