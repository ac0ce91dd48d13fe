#include "replay/input/trade_input.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <thread>

#include "replay/input/binary/trade_file.hpp"
#include "replay/input/binary/trade_file_writer.hpp"
#include "replay/input/book_renumbering.hpp"
#include "replay/input/csv/chunk_reader.hpp"
#include "replay/input/csv/csv_reader.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/row_table.hpp"
#include "replay/input/shards/shard_reader.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

constexpr unsigned kMaxThreadCount = 16;  // Beyond this, the thread that reads and writes is the limit.
constexpr std::uint64_t kReversalBlockEventCount = 1 << 16;

// Matches half of the magic number, so that TradeFile diagnoses a file whose line ends were translated.
bool is_binary_trade_file(std::string_view start) {
  return start.starts_with(std::string_view(kTradeFileMagic.data(), kTradeFileMagic.size() / 2));
}

// Ignoring one of these would give other books than the user asked for.
void check_no_csv_option(const std::string& path, const TradeInput& input) {
  const CsvOptions& options = input.csv;
  const auto check_option = [&](bool is_set, const char* name) {
    if (is_set) {
      throw InputError(fmt::format("{} is already converted, so {} cannot apply; pass it when you convert the CSV file",
                                   path, name));
    }
  };
  check_option(!options.filters.empty(), "--where or --where-not");
  check_option(options.row_order == RowOrder::kReverse, "--row-order reverse");
  // Another file of the input may need the option.
  check_option(!options.side_values.empty() && input.paths.size() == 1, "--side-value");
}

// A user may mistake --symbol for a filter.
void check_symbol_option(const CsvOptions& options, bool is_used) {
  if (!options.symbol.empty() && !is_used) {
    throw InputError(
        "--symbol applies to a file without a symbol column, but every file has its own symbols; omit the option");
  }
}

void check_accounts(const std::string& path, const std::vector<std::string>& book_names, bool needs_accounts) {
  const auto has_account = [](const std::string& name) { return !split_book_name(name).account.empty(); };
  if ((needs_accounts || std::ranges::any_of(book_names, has_account)) &&
      !std::ranges::all_of(book_names, has_account)) {
    throw InputError(fmt::format(
        "{}: some books would have no account; convert and replay all files with --account-column, or none", path));
  }
}

// The ranks read such an input as it is.
void check_symbol_case(const std::string& path, const std::vector<std::string>& book_names, SymbolCase symbol_case) {
  for (const std::string& name : book_names) {
    if (symbol_case == SymbolCase::kUpper && !std::ranges::equal(name, name, {}, to_upper)) {
      throw InputError(
          fmt::format("{} is already converted, and has {}; apply the option with `rankscan convert --symbol-case "
                      "upper INPUT OUTPUT`",
                      path, describe_book(split_book_name(name))));
    }
  }
}

// The count of events cannot show that a file was truncated within its last value.
void check_final_line_end(const CsvColumns& columns, char last_character) {
  const std::size_t last_field = columns.names.size() - 1;
  const bool is_used = std::ranges::count(columns.fields, last_field) > 0 || columns.account_field == last_field ||
                       std::ranges::count(columns.extra_symbol_fields, last_field) > 0;
  if (is_used && last_character != '\n' && last_character != '\r' && last_character != '"') {
    throw InputError(
        fmt::format("the last line has no line end, so --expect-events cannot show that its {} is complete; copy the "
                    "file again, or "
                    "add the line end if it is",
                    quote_value(columns.names.back())));
  }
}

class FileSequenceReader {
 public:
  // It fills `row_table`, except for the amounts.
  FileSequenceReader(const TradeInput& input, StatedAmounts& amounts, RowTable& row_table, const EventSink& sink)
      : input_(input),
        row_table_(row_table),
        sink_(sink),
        context_(
            input.csv, [this](std::span<const Event> events) { emit_events(events); }, input.paths.size()) {
    context_.stated_amounts = &amounts;
  }

  void read_file(const std::string& path) {
    if (std::filesystem::is_directory(path)) {
      read_stored_events(path, path);
    } else if (const std::optional<File> binary_file = read_csv_or_spool(path)) {
      read_stored_events(path, binary_file->get_descriptor_path());
    }
    context_.repeated_files.finish_file(path, context_.recent_events.get_ineffective_row_count());
    check_accounts(path, context_.symbols.get_book_names(), !input_.csv.account_column.empty());
  }

  BookTable finish() {
    RecentEvents& recent_events = context_.recent_events;
    recent_events.finish();
    row_table_.identifiers = recent_events.take_identifier_sample();
    if (recent_events.get_cancellation_count() > 0) {
      input_.on_notice(fmt::format("trades removed by a cancellation: {}", recent_events.get_cancellation_count()));
    }
    if (input_.csv.duplicate_policy == DuplicatePolicy::kSkip) {
      input_.on_notice(fmt::format("rows skipped as duplicates: {}", recent_events.get_duplicate_count()));
    }
    check_symbol_option(input_.csv, has_used_symbol_option_);
    if (event_count_ == 0 && filtered_row_count_ > 0) {
      throw InputError(fmt::format("--where and --where-not leave none of the {} rows", filtered_row_count_));
    }
    check_event_count(event_count_, input_.expected_event_count);
    row_table_.owners.columns = context_.symbols.get_owner_columns();
    row_table_.file_signatures = context_.repeated_files.list_signatures();
    row_table_.instruments = context_.symbols.get_instruments();
    for (const auto& [source, conventions] : context_.amount_conventions) {
      row_table_.amount_conventions.push_back({source.first, source.second, conventions});
    }
    row_table_.book_events = context_.book_events.take_table(input_.csv.row_order == RowOrder::kReverse);
    row_table_.identifier_index = recent_events.get_identifier_index();
    BookTable books{context_.symbols.get_book_names(), context_.time_order.get_time_ranges(),
                    context_.symbols.get_properties()};
    books.rows.lists[kIdentifierList] = recent_events.get_identifier_table().get_blocks();
    return books;
  }

 private:
  void emit_events(std::span<const Event> events) {
    event_count_ += events.size();
    sink_(events);
  }

  // Reads a CSV file, or returns a binary file in a form that can be read by offset, since its symbols come last.
  std::optional<File> read_csv_or_spool(const std::string& path) {
    try {
      ChunkReader chunks(path);
      if (is_shard_file(chunks.peek_text())) {
        throw InputError("the file is a part of a directory of shards; pass that directory");
      }
      if (!is_binary_trade_file(chunks.peek_text())) {
        context_.stated_amounts->begin_file(path);
        read_csv_rows(chunks);
        return std::nullopt;
      }
      if (!chunks.is_compressed() && std::filesystem::is_regular_file(path)) {
        return File::open_for_reading(path);
      }
      File copy = File::create_unnamed(std::filesystem::temp_directory_path());
      while (!chunks.peek_text().empty()) {
        const std::string chunk = chunks.take_chunk();
        copy.write_at(copy.get_size(), std::as_bytes(std::span(chunk)));
      }
      return copy;
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", path, error.what()));
    }
  }

  void read_csv_rows(ChunkReader& chunks) {
    const CsvHeader header = find_csv_header(chunks.peek_text(), input_.csv);
    // Files with the same columns get one notice.
    if (std::string description = describe_columns(header.columns); description != column_description_) {
      input_.on_notice(fmt::format("{}: {}", chunks.get_name(), description));
      column_description_ = std::move(description);
    }
    if (header.columns.owner_field != kNoField) {
      add_owner_column(header.columns.names[header.columns.owner_field]);
    }
    chunks.skip_bytes(header.start.offset);
    has_used_symbol_option_ = has_used_symbol_option_ || !header.columns.symbol.empty();
    CsvReader reader(chunks.get_name(), header, input_.csv, context_,
                     std::min(std::thread::hardware_concurrency(), kMaxThreadCount));
    char last_character = '\n';
    while (!chunks.peek_text().empty()) {
      std::string chunk = chunks.take_chunk();
      last_character = chunk.back();
      reader.add_chunk(std::move(chunk));
    }
    const std::uint64_t filtered_row_count = reader.finish();
    std::vector<std::string> owner_names(header.columns.owner_fields.size());
    std::ranges::transform(header.columns.owner_fields, owner_names.begin(),
                           [&](std::size_t field) { return header.columns.names[field]; });
    context_.symbols.check_owner_roles(owner_names);
    if (input_.expected_event_count && !chunks.is_compressed() && reader.get_footer_line() == 0) {
      check_final_line_end(header.columns, last_character);
    }
    filtered_row_count_ += filtered_row_count;
    if (reader.get_footer_line() != 0) {
      input_.on_notice(fmt::format("{}: the text from line {} on is skipped as a footer", chunks.get_name(),
                                   reader.get_footer_line()));
    }
    if (!input_.csv.filters.empty()) {
      input_.on_notice(fmt::format("{}: rows skipped by the filters: {}", chunks.get_name(), filtered_row_count));
    }
  }

  void add_row_table(const std::string& file_name, const EventReader& reader, RowTable table,
                     std::span<const std::uint32_t> books) {
    context_.symbols.merge_owner_columns(table.owners.columns, books);
    context_.repeated_files.add_parts(std::move(table.file_signatures));
    context_.symbols.merge_instruments(table.instruments, books);
    for (const auto& [names, fields, conventions] : table.amount_conventions) {
      merge_conventions(context_.amount_conventions.try_emplace({names, fields}, conventions).first->second,
                        conventions);
    }
    context_.recent_events.begin_converted_file(file_name, reader.get_summary().event_count, table.identifier_index,
                                                open_row_list(reader, table, kIdentifierList), table.identifiers,
                                                books);
    BlockList later_amounts = open_row_list(reader, table, kAmountList);
    context_.stated_amounts->add_table(std::move(table.amounts), std::move(later_amounts));
    context_.book_events.begin_converted_file(std::move(table.book_events));
    for (const std::string& name : table.owners.hashed_column_names) {
      add_owner_column(name);
    }
  }

  void add_owner_column(const std::string& name) {
    if (std::ranges::count(row_table_.owners.hashed_column_names, name) == 0) {
      row_table_.owners.hashed_column_names.push_back(name);
    }
  }

  void read_stored_events(const std::string& name, const std::filesystem::path& path) {
    check_no_csv_option(name, input_);
    try {
      const std::unique_ptr<EventReader> reader = open_stored_events(path);
      reader->check_fingerprint();
      const EventSummary& summary = reader->get_summary();
      const BookTable stored = load_book_table(*reader);
      const std::vector<std::uint32_t> books = context_.symbols.add_stored_books(summary.book_names, stored.properties);
      RowTable table = load_row_table(*reader);
      if (input_.csv.row_order != RowOrder::kFile) {
        context_.time_order.begin_file(name, "");
        for (std::size_t book = 0; book < stored.time_ranges.size(); ++book) {
          TimeRange range = stored.time_ranges[book];
          if (book < table.range_nanoseconds.size()) {
            range.first.nanosecond = table.range_nanoseconds[book][0];
            range.last.nanosecond = table.range_nanoseconds[book][1];
          }
          context_.time_order.check_range(books[book], range);
        }
        context_.time_order.finish_file();
      }
      for (const TimeRange& range : stored.time_ranges) {
        context_.repeated_files.add_details(range.first);
      }
      add_row_table(name, *reader, std::move(table), books);
      BookRenumbering renumbering(books);
      reader->copy_events({0, summary.event_count}, [&](std::span<const Event> stored_events) {
        context_.add_events(renumbering.renumber_events(stored_events));
      });
    } catch (const InputError& error) {
      throw InputError(fmt::format("{}: {}", name, error.what()));
    }
  }

  const TradeInput& input_;
  RowTable& row_table_;
  const EventSink& sink_;
  std::string column_description_;
  std::uint64_t event_count_ = 0;
  std::uint64_t filtered_row_count_ = 0;
  bool has_used_symbol_option_ = false;
  InputContext context_;  // Destroyed first, which joins the thread that calls emit_events.
};

BookTable read_files(const TradeInput& input, const std::vector<std::string>& paths, StatedAmounts& amounts,
                     RowTable& row_table, const EventSink& sink) {
  if (input.csv.duplicate_policy != DuplicatePolicy::kKeep) {
    check_distinct_paths(paths);
  }
  FileSequenceReader reader(input, amounts, row_table, sink);
  for (const std::string& path : paths) {
    reader.read_file(path);
  }
  return reader.finish();
}

constexpr std::uint32_t kUnnumbered = IdentifierTable::kRemovedBook;

// `values` are by book, and `books` has the new index of each.
template <typename Value>
void renumber_values(std::vector<Value>& values, std::span<const std::uint32_t> books, std::size_t book_count) {
  std::vector<Value> new_values(book_count);
  for (std::size_t book = 0; book < values.size(); ++book) {
    if (books[book] != kUnnumbered) {
      new_values[books[book]] = std::move(values[book]);
    }
  }
  values = std::move(new_values);
}

// Stores all rows from the newest to the oldest, and reads them backwards. Books are numbered again, so that the result
// equals that of files in ascending order.
BookTable read_reversed_files(const TradeInput& input, StatedAmounts& amounts, RowTable& row_table,
                              const EventSink& sink) {
  File file = File::create_unnamed(std::filesystem::temp_directory_path());
  TradeFileWriter writer(file);
  std::uint64_t event_count = 0;
  BookTable reversed = read_files(input, {input.paths.rbegin(), input.paths.rend()}, amounts, row_table,
                                  [&](std::span<const Event> events) {
                                    writer.append_batch({event_count, {events.begin(), events.end()}});
                                    event_count += events.size();
                                  });
  reversed.time_ranges.resize(reversed.names.size());
  const EventSummary summary = writer.finish({std::move(reversed.names)});
  TradeFile reader(file.get_descriptor_path());
  std::vector<std::uint32_t> books(summary.book_names.size(), kUnnumbered);
  BookTable table;
  std::vector<Event> block;
  for (std::uint64_t end = summary.event_count; end > 0; end -= block.size()) {
    block.clear();
    reader.copy_events({end - std::min(end, kReversalBlockEventCount), end},
                       [&](std::span<const Event> events) { block.insert(block.end(), events.begin(), events.end()); });
    std::reverse(block.begin(), block.end());
    for (Event& event : block) {
      if (books[event.book] == kUnnumbered) {
        books[event.book] = static_cast<std::uint32_t>(table.names.size());
        table.names.push_back(summary.book_names[event.book]);
        table.time_ranges.push_back(reversed.time_ranges[event.book]);
        table.properties.push_back(reversed.properties[event.book]);
      }
      event.book = books[event.book];
    }
    sink(block);
  }
  table.rows = std::move(reversed.rows);
  row_table.identifier_index.books = books;
  for (OwnerColumn& column : row_table.owners.columns) {
    renumber_values(column.values, books, table.names.size());
  }
  for (PropertyColumn& column : row_table.instruments.columns) {
    renumber_values(column.values, books, table.names.size());
  }
  renumber_values(row_table.instruments.contracts, books, table.names.size());
  return table;
}

}  // namespace

BookTable read_trade_input(const TradeInput& input, const EventSink& sink) {
  StatedAmounts amounts(input.csv.row_order == RowOrder::kReverse);
  RowTable row_table;
  const EventSink apply_events = [&](std::span<const Event> events) {
    amounts.apply_events(events);
    sink(events);
  };
  BookTable books = input.csv.row_order == RowOrder::kReverse
                        ? read_reversed_files(input, amounts, row_table, apply_events)
                        : read_files(input, input.paths, amounts, row_table, apply_events);
  std::tie(row_table.amounts, books.rows.lists[kAmountList]) = amounts.take_rows();
  std::ranges::transform(books.rows.lists, row_table.list_digests.begin(), &BlockList::get_digest);
  for (const auto& [first, last] : books.time_ranges) {
    row_table.range_nanoseconds.push_back({first.nanosecond, last.nanosecond});
  }
  books.rows.table = encode_row_table(row_table);
  return books;
}

InputMetadata read_trade_batches(const TradeInput& input, const BatchSink& sink) {
  std::uint64_t event_count = 0;
  return store_book_table(read_trade_input(input, [&](std::span<const Event> events) {
    sink({event_count, {events.begin(), events.end()}});
    event_count += events.size();
  }));
}

bool is_stored_input(const TradeInput& input) {
  if (input.paths.size() != 1) {
    return false;
  }
  const std::string& path = input.paths.front();
  std::string start(kTradeFileMagic.size(), '\0');
  if (std::filesystem::is_regular_file(path)) {
    start.resize(File::open_for_reading(path).read_at(0, std::as_writable_bytes(std::span(start))));
  }
  return is_binary_trade_file(start) || std::filesystem::is_directory(path);
}

EventSummary check_stored_input(const TradeInput& input) {
  const std::string& path = input.paths.front();
  check_no_csv_option(path, input);
  check_symbol_option(input.csv, false);
  const std::unique_ptr<EventReader> reader = open_stored_events(path);
  check_accounts(path, reader->get_summary().book_names, !input.csv.account_column.empty());
  check_symbol_case(path, reader->get_summary().book_names, input.csv.symbol_case);
  check_event_count(reader->get_summary().event_count, input.expected_event_count);
  reader->check_fingerprint();
  return reader->get_summary();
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
