#include "replay/ingest/input_plan.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <unordered_set>

#include "replay/hash.hpp"
#include "replay/ingest/stored_source.hpp"
#include "replay/input/book_name.hpp"
#include "replay/input/event_set_reader.hpp"
#include "replay/input/text.hpp"
#include "replay/migration/shard_import.hpp"
#include "system/diagnostic.hpp"
#include "system/io_deadline.hpp"
#include "system/path_operations.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;

// A job of any size has enough blocks for balance, and no more than its ranks can afford to list.
constexpr std::uint64_t kTargetBlockCount = 512;
constexpr std::uint64_t kMinBlockRowCount = 1 << 17;
constexpr std::uint64_t kMaxBlockRowCount = 3 << 19;
constexpr std::uint64_t kPlainRowBytes = 64;
constexpr std::uint64_t kCompressedRowBytes = 16;

struct FileSurvey {
  std::string error;
  SourceKind kind = SourceKind::kEmpty;
  bool is_divisible = false;
  std::uint64_t path_id = 0;  // A hash of the canonical path, or 0 if it has none.
  FileDescription description;
  std::string stored_description;
  FileVersion version;  // Its first range is the head.
  DirectoryKind directory_kind = DirectoryKind::kNone;

  // The scan hashes the ranges of a divided file, and the header of a stored one has a hash of its contents.
  [[nodiscard]] bool needs_whole_hash() const noexcept {
    return error.empty() && kind != SourceKind::kEmpty && !is_divisible && !version.ranges.empty();
  }
  [[nodiscard]] std::uint64_t get_row_bytes() const noexcept {
    return description.is_compressed ? kCompressedRowBytes : kPlainRowBytes;
  }
  static auto get_fields(auto& self) {
    return std::tie(self.error, self.kind, self.is_divisible, self.path_id, self.description, self.stored_description,
                    self.version, self.directory_kind);
  }
};

struct ScannedRange {
  RangeScan scan;
  RangeVersion version;

  static auto get_fields(auto& self) { return std::tie(self.scan, self.version); }
};

std::uint64_t hash_text(std::string_view text) { return hash_bytes(std::as_bytes(std::span(text))); }

DirectoryKind read_directory_kind(const fs::path& path) {
  if (!fs::exists(get_manifest_path(path))) return DirectoryKind::kDataSet;
  return read_manifest_file(get_manifest_path(path), path).host_count > 1 ? DirectoryKind::kLegacyShare
                                                                          : DirectoryKind::kNone;
}

IngestedInput import_legacy_shares(StageRunner& stages, const fs::path& path) {
  const IngestOptions& ingest = stages.get_options();
  DataSetOptions options{{.is_stop_requested = ingest.is_stop_requested, .on_progress = ingest.on_progress}};
  options.directory = ingest.scratch_directory / "stage-0";  // StageRunner counts from 1.
  options.copy_count = ingest.copy_count;
  options.io_timeout = ingest.io_timeout;
  return import_shards(stages.get_communicator(), path, read_manifest_file(get_manifest_path(path), path),
                       std::move(options), true);
}

IngestedInput open_shards(StageRunner& stages, const PlannedFile& file) {
  std::optional<DataSet> events = open_data_set(stages.get_communicator(), file.input.path,
                                                {.waits_for_partitions = true,
                                                 .stage = "open shards",
                                                 .is_stop_requested = stages.get_options().is_stop_requested,
                                                 .io_timeout = stages.get_options().io_timeout});
  if (!events) throw_incomplete_shards(file.input.path);
  auto input = std::make_shared<const IngestedInput>(describe_event_set(std::move(*events)));
  const EventSetReader reader(input);
  if (hash_text(encode_input_description({reader.get_summary(), reader.read_metadata()})) !=
      file.stored->description_hash) {
    throw_changed_file(file.input.path);
  }
  return *input;
}

class InputPlanner {
 public:
  InputPlanner(StageRunner& stages, ContentHashing hashing)
      : stages_(stages),
        input_(stages.get_options().input),
        hashing_(hashing),
        plan_{input_.schema, input_.limits, hashing != ContentHashing::kNone} {
    for (std::size_t index = 0; index < input_.paths.size(); ++index) files_.push_back(make_input_file(input_, index));
    plan_.kept_column_names = input_.schema.get_kept_names();
  }

  InputPlan make_plan() {
    const RunIdentity identity = describe_trade_input(input_);
    stages_.set_identity(identity);
    Stage stage{"survey", {}, std::bind_front(&InputPlanner::get_survey_locality, this)};
    for (const InputFile& file : files_) stage.tasks.push_back({file.path});
    if (!stages_.has_one_host()) stage.check_results = std::bind_front(&InputPlanner::check_local_sizes, this);
    stage.waits_for_disk = true;
    std::vector<std::atomic<bool>> is_surveyed_here(files_.size());
    std::vector<FileSurvey> surveys = stages_.run_stage(stage, [&](const TaskContext& context) {
      is_surveyed_here[context.task_index] = true;
      return survey_file(files_[context.task_index]);
    });
    if (input_.schema.duplicate_policy != DuplicatePolicy::kKeep) check_distinct_paths(surveys);
    plan_.files.reserve(files_.size());
    for (std::size_t file = 0; file < files_.size() && plan_.error.empty(); ++file) {
      add_file(files_[file], std::move(surveys[file]), is_surveyed_here[file]);
    }
    if (plan_.limits.block_row_count == 0) {
      plan_.limits.block_row_count =
          std::clamp(plan_.estimated_row_count / kTargetBlockCount, kMinBlockRowCount, kMaxBlockRowCount);
    }
    for (const auto& [file, row_bytes] : divisible_files_) divide_file(plan_.files[file], row_bytes);
    scan_ranges();
    plan_.options_hash = hash_bytes(encode_fields(plan_.limits), kIntermediateVersion);
    for (const auto& [name, value] : identity) plan_.options_hash = hash_object(hash_text(value), plan_.options_hash);
    stages_.set_identity(plan_.make_identity(input_));
    return std::move(plan_);
  }

 private:
  [[nodiscard]] TaskLocality get_locality(const InputFile& file) const {
    return is_file_available(file, stages_.has_one_host()) ? TaskLocality::kAvailable : TaskLocality::kUnavailable;
  }

  // No later stage uses a copy that is unavailable, so this one reports any that exists.
  [[nodiscard]] TaskLocality get_survey_locality(std::size_t file_index) {
    const InputFile& file = files_[file_index];
    if (is_file_available(file, stages_.has_one_host())) return TaskLocality::kAvailable;
    const std::error_code error(errno, std::generic_category());
    if (error != std::errc::no_such_file_or_directory && unreadable_files_.insert(file_index).second) {
      warn_of_unreadable_copy(file, error.message());
    }
    return TaskLocality::kUnavailable;
  }

  [[nodiscard]] std::uint64_t get_range_bytes(std::uint64_t block_row_count, std::uint64_t row_bytes) const {
    return plan_.limits.range_bytes != 0 ? plan_.limits.range_bytes : block_row_count * row_bytes;
  }

  [[nodiscard]] RangeVersion identify_range(const InputFile& file,
                                            const std::function<RangeVersion()>& read_range) const {
    return replay::identify_range(file.path, file.get_data_path(), plan_.has_hashes, read_range);
  }

  [[nodiscard]] FileSurvey survey_file(InputFile file) const {
    FileSurvey survey;
    if (const std::optional<fs::path> path = find_canonical_path(file.path)) survey.path_id = hash_text(path->native());
    file.may_be_empty = has_success_marker(file.path);
    const fs::file_status status = read_required_status(file.get_data_path());
    if (is_directory(status)) {
      read_header(file, survey);
      if (survey.error.empty() && !stages_.has_one_host()) survey.directory_kind = read_directory_kind(file.path);
      return survey;
    }
    survey.version.ranges.push_back(identify_range(file, [&] {
      read_header(file, survey);
      survey.version.size =
          is_regular_file(status) ? File::open_for_reading(file.get_data_path()).get_size() : UINT64_MAX;
      const std::uint64_t size = survey.version.size;
      const std::uint64_t block_row_count = std::max(kMinBlockRowCount, plan_.limits.block_row_count);
      const bool is_stored = survey.kind == SourceKind::kOtherFormat;
      survey.is_divisible &= is_stored || size > get_range_bytes(block_row_count, survey.get_row_bytes());
      return RangeVersion{0, std::min<std::uint64_t>(size, csv::kHeadBytes)};
    }));
    if (hashing_ == ContentHashing::kFirst && survey.needs_whole_hash()) {
      const RangeVersion whole = identify_range(file, [&] { return RangeVersion{0, survey.version.size}; });
      const bool has_changed_signature = whole.signature != survey.version.ranges[0].signature;
      survey.version.ranges.push_back(whole);
      if (has_changed_signature) CopyVerifier().verify_copy(file.path, file.get_data_path(), survey.version, true);
    }
    return survey;
  }

  // It precedes the parse, and also covers an empty copy, whose file the plan omits and CopyComparison never sees.
  void check_local_sizes(std::span<const TaskResult> surveys) const {
    for (std::size_t index = 0; index < files_.size(); ++index) {
      const std::optional<std::uint64_t> size = read_file_size(files_[index].get_data_path());
      if (size && size != decode_intermediate<FileSurvey>(surveys[index].summary).version.size) {
        throw_changed_file(files_[index].path);
      }
    }
  }

  void read_header(const InputFile& file, FileSurvey& survey) const {
    try {
      TradeSource source(file, input_.schema, is_stored_format);
      survey.kind = source.get_kind();
      if (survey.kind == SourceKind::kOtherFormat) read_stored_header(file, source, survey);
      if (survey.kind != SourceKind::kRows) return;
      survey.description = source.describe_file();
      survey.is_divisible = source.is_divisible();
      if (!file.data_path.empty() && needs_event_count(input_)) {
        throw InputError(
            fmt::format("{} is a pipe, and a failure of its writer would look like the end of the input; pass "
                        "--expect-events with the event count, or save the data in a file",
                        file.path));
      }
    } catch (const InputError& error) {
      survey.error = error.what();
    }
  }

  void read_stored_header(const InputFile& file, TradeSource& source, FileSurvey& survey) const {
    try {
      check_no_csv_option(input_.schema, files_.size() == 1);
      StoredSource stored(source, file.get_data_path());
      stored.get_reader().check_fingerprint();
      check_stored_accounts(stored.get_reader().get_summary().book_names, input_.schema);
      survey.stored_description = encode_input_description(stored.describe_input());
      survey.is_divisible = stored.is_divisible();
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", file.path, error.what()));
    }
  }

  void check_distinct_paths(std::span<const FileSurvey> surveys) const {
    std::unordered_set<std::uint64_t> path_ids;
    std::unordered_set<std::string_view> paths;
    for (std::size_t file = 0; file < files_.size(); ++file) {
      const std::uint64_t path_id = surveys[file].path_id;
      if (path_id != 0 && (!path_ids.insert(path_id).second || !paths.insert(files_[file].path).second)) {
        throw InputError(fmt::format("{} is given twice, so its events would be applied twice; give each file once",
                                     files_[file].path));
      }
    }
  }

  void add_file(const InputFile& input, FileSurvey survey, bool is_surveyed_here) {
    plan_.error = std::move(survey.error);
    if (!plan_.error.empty() && !survey.description.column_summary.empty()) {
      plan_.error_notice = fmt::format("{}: {}", input.path, survey.description.column_summary);
    }
    if (survey.kind == SourceKind::kEmpty) plan_.empty_file_versions.push_back(survey.version);
    if (!plan_.error.empty() || survey.kind == SourceKind::kEmpty) return;
    const bool is_stored = survey.kind == SourceKind::kOtherFormat;
    if (survey.is_divisible) divisible_files_.emplace_back(plan_.files.size(), survey.get_row_bytes());
    PlannedFile& file = plan_.files.emplace_back(PlannedFile{input});
    file.estimated_row_count = survey.version.size / survey.get_row_bytes();
    file.needs_hash = hashing_ == ContentHashing::kWhileParsing && survey.needs_whole_hash();
    file.is_surveyed_here = is_surveyed_here;
    file.description = std::move(survey.description);
    file.version = std::move(survey.version);
    file.ranges.emplace_back();
    if (is_stored) add_stored_description(survey.stored_description, survey.directory_kind, file);
    plan_.estimated_row_count += file.estimated_row_count;
  }

  void add_stored_description(std::string_view text, DirectoryKind directory_kind, PlannedFile& file) {
    StoredFile stored{decode_input_description(text), hash_text(text)};
    stored.directory_kind = directory_kind;
    InputMetadata& metadata = stored.description.metadata;
    file.ranges[0].end = file.estimated_row_count = stored.description.summary.event_count;
    file.description.key_names = metadata.key_column_names;
    for (std::string& name : metadata.book_names) {
      if (plan_.schema.symbol_case == SymbolCase::kUpper) convert_name_to_upper(name);
    }
    std::vector<std::string>& kept_names = plan_.kept_column_names;
    for (const std::string& name : metadata.kept_column_names) {
      stored.kept_indices.push_back(std::ranges::find(kept_names, name) - kept_names.begin());
      if (stored.kept_indices.back() == kept_names.size()) kept_names.push_back(name);
    }
    stored.kept_column_count = kept_names.size();
    file.stored = std::make_shared<const StoredFile>(std::move(stored));
    if (files_.size() == 1) {  // Its conversion has made the checks, or has been told not to.
      plan_.schema.duplicate_policy = DuplicatePolicy::kKeep;
      plan_.schema.row_order = RowOrder::kFile;
    }
  }

  void divide_file(PlannedFile& file, std::uint64_t row_bytes) const {
    const std::uint64_t block_row_count = plan_.limits.block_row_count;
    const std::uint64_t size = file.stored ? file.estimated_row_count : file.version.size;
    const std::uint64_t length = file.stored ? block_row_count : get_range_bytes(block_row_count, row_bytes);
    const Partition ranges{size, std::max<std::uint64_t>(1, (size + length - 1) / length)};
    file.ranges.clear();
    for (std::uint64_t range = 0; range < ranges.step_count; ++range) {
      file.ranges.push_back({ranges.get_step_begin(range), ranges.get_step_begin(range + 1)});
    }
  }

  // The context of a range is a prefix scan of the earlier ones.
  void scan_ranges() {
    std::vector<std::pair<PlannedFile*, std::size_t>> ranges;
    Stage stage{"scan", {}, [&](std::size_t task) { return get_locality(ranges[task].first->input); }};
    for (const auto& [file_index, row_bytes] : divisible_files_) {
      PlannedFile& file = plan_.files[file_index];
      for (std::size_t range = 0; !file.stored && range + (plan_.has_hashes ? 0 : 1) < file.ranges.size(); ++range) {
        ranges.emplace_back(&file, range);
        stage.tasks.push_back({file.input.path, file.ranges[range].end - file.ranges[range].begin});
      }
    }
    const std::vector<ScannedRange> results = stages_.run_stage(stage, [&](const TaskContext& context) {
      const auto& [file, range] = ranges[context.task_index];
      return scan_range(*file, range);
    });
    for (std::size_t task = 0; task < results.size(); ++task) {
      const auto& [file, range] = ranges[task];
      file->version.ranges.push_back(results[task].version);
      if (range + 1 == file->ranges.size()) continue;
      RangeContext& context = file->ranges[range + 1].context = file->ranges[range].context;
      context.append_range(results[task].scan);
    }
  }

  [[nodiscard]] ScannedRange scan_range(const PlannedFile& file, std::size_t range_index) const {
    const FileRange& range = file.ranges[range_index];
    ScannedRange result;
    result.version = identify_range(file.input, [&] {
      // The scan also depends on the header.
      CopyVerifier().verify_copy(file.input.path, file.input.get_data_path(), file.version, plan_.has_hashes);
      if (range_index + 1 < file.ranges.size()) result.scan = TradeSource(file.input, input_.schema).scan_range(range);
      return RangeVersion{range.begin, range.end};
    });
    return result;
  }

  StageRunner& stages_;
  const TradeInput& input_;
  ContentHashing hashing_;
  std::vector<InputFile> files_;
  std::unordered_set<std::size_t> unreadable_files_;  // Indices in files_.
  InputPlan plan_;
  std::vector<std::pair<std::size_t, std::uint64_t>> divisible_files_;  // Indices in the plan, and bytes of a row.
};

}  // namespace

RunIdentity InputPlan::make_identity(const TradeInput& input) const {
  std::uint64_t hash = hash_bytes(encode_fields(limits), hash_text(error));
  for (const PlannedFile& file : files) {
    const std::uint64_t description_hash = file.stored ? file.stored->description_hash : 0;
    hash = hash_object(std::array{hash_text(file.input.path), file.version.combine_hashes(), description_hash}, hash);
  }
  RunIdentity identity = describe_trade_input(input);
  identity.emplace_back("contents of the trade files", fmt::format("{:016x}", hash));
  return identity;
}

InputPlan plan_input(StageRunner& stages, ContentHashing hashing) {
  check_schema(stages.get_options().input.schema);
  return InputPlanner(stages, hashing).make_plan();
}

void open_distributed_inputs(StageRunner& stages, InputPlan& plan) {
  for (PlannedFile& file : plan.files) {
    if (!file.stored || file.stored->directory_kind == DirectoryKind::kNone) continue;
    StoredFile stored = *file.stored;
    stored.events = std::make_shared<const IngestedInput>(stored.directory_kind == DirectoryKind::kDataSet
                                                              ? open_shards(stages, file)
                                                              : import_legacy_shares(stages, file.input.path));
    file.stored = std::make_shared<const StoredFile>(std::move(stored));
  }
}

InputFile make_input_file(const TradeInput& input, std::size_t path_index) {
  const std::string& path = input.paths[path_index];
  const auto copy = input.pipe_copies.find(path);
  return {.path = path, .data_path = copy != input.pipe_copies.end() ? copy->second : ""};
}

bool is_file_available(const InputFile& file, bool has_one_host) {
  const WatchedOperation operation("look up", file.get_data_path());
  if (has_one_host) return true;
  // No task runs here to meet an I/O error again, so a transient one must not hide the file.
  constexpr int kMaxAttemptCount = 3;
  for (int attempt = 0; attempt < kMaxAttemptCount; ++attempt) {
    if (::faccessat(AT_FDCWD, file.get_data_path().c_str(), R_OK, AT_EACCESS) == 0) return true;
    if (errno == ENOENT) break;
  }
  return false;
}

void warn_of_unreadable_copy(const InputFile& file, const std::string& cause) {
  print_diagnostic(fmt::format("warning: this host's copy of {} is not compared: {}", file.path, cause));
}

}  // namespace rankscan::replay
