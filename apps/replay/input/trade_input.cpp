#include "replay/input/trade_input.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <exception>

#include "replay/csv/trade_reader.hpp"
#include "replay/input/binary/trade_file.hpp"
#include "replay/input/book_name.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/shards/shard_reader.hpp"
#include "replay/input/text.hpp"
#include "replay/migration/legacy_amounts.hpp"
#include "replay/reconciliation/file_checks.hpp"
#include "replay/reconciliation/reconciliation.hpp"

namespace rankscan::replay {
namespace {

// Matches half of the magic number, so that TradeFile diagnoses a file whose line ends were translated.
bool is_binary_trade_file(std::string_view start) {
  return start.starts_with(std::string_view(kTradeFileMagic.data(), kTradeFileMagic.size() / 2));
}

std::string read_file_start(const std::filesystem::path& path) {
  std::string start(kTradeFileMagic.size(), '\0');
  const bool is_regular = std::filesystem::is_regular_file(path);
  start.resize(is_regular ? File::open_for_reading(path).read_at(0, std::as_writable_bytes(std::span(start))) : 0);
  return start;
}

// Also an incomplete one, or one with a subdirectory for each host, so that ShardReader diagnoses it.
bool is_shard_directory(const std::filesystem::path& path) {
  const auto belongs_to_shards = [](const std::filesystem::directory_entry& entry) {
    std::error_code ignored;  // `lost+found` may be unreadable.
    return std::filesystem::exists(get_manifest_path(entry.path()), ignored) ||
           is_shard_file(read_file_start(entry.path()));
  };
  return std::filesystem::is_directory(path) &&
         (std::filesystem::exists(get_manifest_path(path)) || std::filesystem::is_empty(path) ||
          std::ranges::any_of(std::filesystem::directory_iterator(path), belongs_to_shards));
}

// Ignoring one of these would give other books than the user asked for.
void check_no_csv_option(const TradeInput& input, bool is_sole_file) {
  const Schema& schema = input.schema;
  const auto check_option = [&](bool is_set, const char* name) {
    if (is_set) {
      throw InputError(fmt::format(
          "the input is already converted, so {} cannot apply; pass it when you convert the CSV file", name));
    }
  };
  check_option(!schema.filters.empty(), "--where or --where-not");
  check_option(schema.row_order == RowOrder::kReverse, "--row-order reverse");
  // Another file of the input may need these.
  check_option(is_sole_file && !schema.side_codes.empty(), "--side-value");
  check_option(is_sole_file && !schema.date.empty(), "--date");
  check_option(is_sole_file && schema.multiplier != kPriceScale, "a multiplier");
}

// A user may mistake --symbol for a filter.
void check_symbol_option(const Schema& schema, bool is_used) {
  if (!schema.symbol.empty() && !is_used) {
    throw InputError(
        "--symbol applies to a file without a symbol column, but every file has its own symbols; omit the option");
  }
}

void check_accounts(const std::vector<std::string>& book_names, const Schema& schema) {
  if (schema.declares_role(Role::kAccount) && !book_names.empty() && split_book_name(book_names[0]).account.empty()) {
    throw InputError("some books would have no account; convert and replay all files with --account-column, or none");
  }
}

// A binary file is read by offset, so a pipe or a compressed file needs a copy.
File copy_stream(InputStream& stream) {
  File copy = File::create_unnamed(std::filesystem::temp_directory_path());
  std::vector<std::byte> buffer(1 << 20);
  while (const std::size_t byte_count = stream.read_next(buffer)) copy.write_next(std::span(buffer).first(byte_count));
  return copy;
}

class InputReader {
 public:
  explicit InputReader(const TradeInput& input)
      : input_(input),
        files_(list_input_files(input.paths, is_shard_directory)),
        schema_(input.schema),
        limits_(resolve_thread_count(input.limits)),
        spool_(schema_, limits_, limits_.thread_count + files_.size()) {
    metadata_.kept_column_names = schema_.get_kept_names();
  }

  InputMetadata read_input(const BatchSink& sink) {
    if (schema_.duplicate_policy != DuplicatePolicy::kKeep) check_distinct_paths(files_);
    const std::exception_ptr read_error = spool_files();
    // The rows before that error may have an earlier one.
    const ReconciledInput result = reconcile_rows(spool_, metadata_.kept_column_names.size(),
                                                  read_error ? BatchSink([](const EventBatch&) {}) : sink);
    if (read_error) std::rethrow_exception(read_error);
    report_counts(result.counts);
    check_symbol_option(schema_, has_used_symbol_option_);
    if (result.event_count == 0 && skipped_row_count_ > 0 && !schema_.filters.empty()) {
      throw InputError(fmt::format("--where and --where-not leave none of the {} rows", skipped_row_count_));
    }
    check_event_count(result.event_count, input_.expected_event_count);
    metadata_.book_names = spool_.get_book_names();
    metadata_.source_files = spool_.get_source_files();
    store_input_history(result.history, metadata_);
    return std::move(metadata_);
  }

 private:
  // Returns the InputError that has ended the reading, if any.
  std::exception_ptr spool_files() {
    const RowHandlers handlers{
        .is_other_format = [](std::string_view start) { return is_binary_trade_file(start) || is_shard_file(start); },
        .read_other_file = std::bind_front(&InputReader::read_stored_file, this),
        .on_file_begin = std::bind_front(&InputReader::begin_csv_file, this),
        .prepare_batch = [this](const RowBatch& batch) { spool_.prepare_batch(batch); },
        .consume_batch = [this](const RowBatch& batch) { spool_.append_batch(batch); },
        .on_file_end = std::bind_front(&InputReader::finish_csv_file, this)};
    std::exception_ptr error;
    try {
      read_trade_files(files_, input_.schema, {limits_.thread_count, limits_.chunk_bytes}, handlers);
    } catch (const InputError&) {
      error = std::current_exception();
    }
    try {
      spool_.finish_input();
    } catch (const InputError&) {
      error = std::current_exception();
    }
    return error;
  }

  void begin_csv_file(std::uint32_t file_index, const FileDescription& description) {
    const std::string& path = files_[file_index].path;
    // Files with the same columns get one notice.
    if (description.column_summary != description_.column_summary) {
      input_.on_notice(fmt::format("{}: {}", path, description.column_summary));
    }
    description_ = description;
    has_used_symbol_option_ |= !description.has_symbol_column;
    if (metadata_.key_column_names.empty()) metadata_.key_column_names = description.key_names;
    spool_.begin_file(path, description.key_names, description.may_name_owners);
    if (!description.is_regular_file && !input_.expected_event_count && !schema_.trailer) {
      throw InputError(
          fmt::format("{} is a pipe, and a failure of its writer would look like the end of the input; pass "
                      "--expect-events with the event count, or save the data in a file",
                      path));
    }
  }

  void finish_csv_file(std::uint32_t file_index, const FileSummary& summary) {
    const std::string& path = files_[file_index].path;
    try {
      if (summary.netted_account) record_netted_account(*summary.netted_account, netted_account_);
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", path, error.what()));
    }
    spool_.finish_file();
    skipped_row_count_ += summary.skipped_row_count;
    if (summary.footer_line != 0) {
      input_.on_notice(fmt::format("{}: the text from line {} on is skipped as a footer", path, summary.footer_line));
    }
    if (!schema_.filters.empty() || summary.skipped_row_count > 0) {
      input_.on_notice(fmt::format("{}: rows skipped by the filters: {}", path, summary.skipped_row_count));
    }
  }

  void read_stored_file(std::uint32_t file_index, InputStream* stream) {
    const std::string& path = files_[file_index].path;
    try {
      check_no_csv_option(input_, files_.size() == 1);
      std::optional<File> copy;
      if (stream != nullptr && (stream->is_compressed() || !std::filesystem::is_regular_file(path)))
        copy = copy_stream(*stream);
      const std::filesystem::path readable_path = copy ? copy->get_descriptor_path() : std::filesystem::path(path);
      if (is_shard_file(read_file_start(readable_path))) {
        throw InputError("the file is a part of a directory of shards; pass that directory");
      }
      spool_stored_events(path, *open_stored_events(readable_path),
                          static_cast<std::uint32_t>(limits_.thread_count + file_index));
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", path, error.what()));
    }
  }

  void spool_stored_events(const std::string& path, EventReader& reader, std::uint32_t parser_index) {
    reader.check_fingerprint();
    InputMetadata stored = reader.read_metadata();
    check_accounts(stored.book_names, schema_);
    for (std::size_t book = 0; book < stored.book_names.size() && schema_.symbol_case == SymbolCase::kUpper; ++book) {
      std::ranges::transform(stored.book_names[book], stored.book_names[book].begin(), to_upper);
    }
    if (files_.size() == 1) {  // Its conversion has made the checks, or has been told not to.
      schema_.duplicate_policy = DuplicatePolicy::kKeep;
      schema_.row_order = RowOrder::kFile;
    }
    if (files_.size() == 1 && stored.book_names == reader.get_summary().book_names) {
      metadata_.stored_fingerprint = reader.get_summary().fingerprint;
    }
    spool_.begin_stored_file(path, stored, load_input_history(stored), parser_index);
    if (const auto amounts = stored.attachments.find(kLegacyAmountsAttachment); amounts != stored.attachments.end()) {
      if (spool_.get_files().size() > 1 || spool_.get_book_names() != stored.book_names) {
        throw InputError(
            "an earlier version has stored amounts that can be checked only if this is the first file, with "
            "its own books; convert its CSV files again");
      }
      metadata_.attachments.insert(*amounts);
    }
    if (metadata_.key_column_names.empty()) metadata_.key_column_names = stored.key_column_names;
    std::vector<std::string>& kept_names = metadata_.kept_column_names;
    std::vector<std::size_t> kept_indices;
    for (const std::string& name : stored.kept_column_names) {
      kept_indices.push_back(std::ranges::find(kept_names, name) - kept_names.begin());
      if (kept_indices.back() == kept_names.size()) kept_names.push_back(name);
    }
    reader.copy_batches({0, reader.get_summary().event_count}, [&](EventBatch batch) {
      EventAnnotations& annotations = batch.annotations;
      RowBatch rows;
      rows.parser_index = parser_index;
      rows.actions.assign(batch.events.size(), RowAction::kBook);
      rows.events = std::move(batch.events);
      rows.keys = std::move(annotations.keys);
      rows.times = std::move(annotations.times);
      rows.kept_columns.resize(kept_names.size());
      for (std::size_t column = 0; column < std::min(annotations.kept_columns.size(), kept_indices.size()); ++column) {
        rows.kept_columns[kept_indices[column]] = std::move(annotations.kept_columns[column]);
      }
      spool_.prepare_batch(rows, annotations.source_rows);
      spool_.append_batch(rows);
    });
    spool_.finish_file();
  }

  void report_counts(const JoinCounts& counts) const {
    const auto report_count = [&](const char* label, std::uint64_t count) {
      if (count > 0) input_.on_notice(fmt::format("{}: {}", label, count));
    };
    report_count("trades removed by a cancellation", counts.cancellation_count);
    report_count("corrections applied", counts.correction_count);
    report_count("trades of earlier nights reversed", counts.reversal_count);
    if (schema_.duplicate_policy == DuplicatePolicy::kSkip) {
      input_.on_notice(fmt::format("rows skipped as duplicates: {}", counts.duplicate_count));
    }
  }

  const TradeInput& input_;
  std::vector<InputFile> files_;
  Schema schema_;
  ReconciliationLimits limits_;
  RowSpool spool_;  // Each stored file has a parser index after those of the threads.
  InputMetadata metadata_;
  FileDescription description_;                // Of the latest CSV file.
  std::optional<std::string> netted_account_;  // As in FileSummary, for all files.
  std::uint64_t skipped_row_count_ = 0;
  bool has_used_symbol_option_ = false;
};

}  // namespace

InputMetadata read_trade_input(const TradeInput& input, const BatchSink& sink) {
  return InputReader(input).read_input(sink);
}

bool is_stored_input(const TradeInput& input) {
  return input.paths.size() == 1 &&
         (is_shard_directory(input.paths.front()) || is_binary_trade_file(read_file_start(input.paths.front())));
}

EventSummary check_stored_input(const TradeInput& input) {
  const std::string& path = input.paths.front();
  check_symbol_option(input.schema, false);
  const std::unique_ptr<EventReader> reader = open_stored_events(path);
  const EventSummary& summary = reader->get_summary();
  try {
    check_no_csv_option(input, true);
    check_accounts(summary.book_names, input.schema);
    // The ranks read such an input as it is.
    for (const std::string& name : summary.book_names) {
      if (input.schema.symbol_case == SymbolCase::kUpper && !std::ranges::equal(name, name, {}, to_upper)) {
        throw InputError(
            fmt::format("the input is already converted, and has {}; apply the option with `rankscan convert "
                        "--symbol-case upper INPUT OUTPUT`",
                        describe_book(split_book_name(name))));
      }
    }
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", path, error.what()));
  }
  check_event_count(summary.event_count, input.expected_event_count);
  reader->check_fingerprint();
  return summary;
}

std::unique_ptr<EventReader> open_stored_events(const std::filesystem::path& path) {
  if (std::filesystem::is_directory(path)) {
    return std::make_unique<ShardReader>(path);
  }
  return std::make_unique<TradeFile>(path);
}

void check_event_count(std::uint64_t event_count, std::optional<std::uint64_t> expected_event_count) {
  if (expected_event_count && event_count != *expected_event_count) {
    throw InputError(
        fmt::format("the input has {} events, but --expect-events is {}", event_count, *expected_event_count));
  }
}

}  // namespace rankscan::replay
