#include "replay/csv/trade_reader.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <condition_variable>
#include <exception>
#include <memory>
#include <mutex>
#include <optional>
#include <thread>

#include "replay/csv/chunker.hpp"
#include "replay/csv/row_converter.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {
namespace {

// Lets the holders of the numbers 0, 1, 2, ... run one after another.
class Turnstile {
 public:
  // Returns false, without calling `function`, after cancel().
  template <typename Function>
  bool run_in_order(std::uint64_t number, const Function& function) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return next_number_ == number || is_cancelled_; });
    if (is_cancelled_) {
      return false;
    }
    lock.unlock();
    function();
    lock.lock();
    ++next_number_;
    changed_.notify_all();
    return true;
  }

  void cancel() {
    const std::lock_guard lock(mutex_);
    is_cancelled_ = true;
    changed_.notify_all();
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::uint64_t next_number_ = 0;
  bool is_cancelled_ = false;
};

struct OpenFile {
  std::uint32_t index = 0;
  std::optional<InputStream> stream;      // Absent for a directory.
  std::optional<csv::FileLayout> layout;  // Absent unless it is a CSV file.
  bool is_other_format = false;
  bool is_regular_file = false;
  std::optional<csv::ByteRange> unclaimed;  // Of a plain file, which is read by ranges.
  std::uint64_t chunk_count = 0;            // That have been claimed.
  Turnstile quote_turnstile;
  csv::QuoteState quote_state = csv::QuoteState::kOutside;  // After the ranges that have passed quote_turnstile.
  csv::ParseState state;                                    // After the chunks that have been consumed.
};

struct Task {
  std::uint64_t number = 0;
  std::shared_ptr<OpenFile> file;
  std::uint64_t chunk_index = 0;
  bool is_last = true;  // Of its file.
  std::optional<csv::ByteRange> range;
  std::exception_ptr error;  // Of reading. It is thrown in the task's turn, after any error of an earlier row.
};

struct Parser {
  csv::RangeReader range_reader;
  std::string stream_rows;
  BookDictionary books;
  std::shared_ptr<OpenFile> file;  // Of the converter.
  std::optional<csv::RowConverter> converter;
  RowBatch batch;
};

template <typename Handler, typename... Arguments>
void call_if_set(const Handler& handler, Arguments&&... arguments) {
  if (handler) {
    handler(std::forward<Arguments>(arguments)...);
  }
}

FileDescription describe_file(const OpenFile& file) {
  const ColumnBinding& binding = file.layout->binding;
  FileDescription description{.column_summary = describe_binding(binding),
                              .has_accounts = !binding.get_columns(Role::kAccount).empty(),
                              .has_symbol_column = !binding.get_columns(Role::kSymbol).empty(),
                              .has_fees = !binding.get_columns(Role::kFee).empty(),
                              .is_compressed = file.stream->is_compressed(),
                              .is_regular_file = file.is_regular_file};
  for (const Role role : {Role::kKey, Role::kKeyScope}) {
    for (const std::size_t column : binding.get_columns(role)) {
      if (!binding.get_columns(Role::kKey).empty()) {
        description.key_names.push_back(normalize_name(binding.columns[column].name));
      }
    }
  }
  return description;
}

// Each thread claims the next chunk, parses it as if nothing preceded it, and consumes it in its turn.
class Pipeline {
 public:
  Pipeline(std::span<const InputFile> files, const Schema& schema, const ReaderOptions& options,
           const RowHandlers& handlers)
      : files_(files), schema_(schema), options_(options), handlers_(handlers) {}

  void run() {
    std::vector<std::jthread> threads;
    for (std::uint32_t index = 1; index < options_.thread_count; ++index) {
      threads.emplace_back([this, index] { run_parser(index); });
    }
    run_parser(0);
    threads.clear();
    if (error_) {
      std::rethrow_exception(error_);
    }
  }

 private:
  void run_parser(std::uint32_t index) {
    Parser parser{.books = BookDictionary(schema_)};
    while (std::optional<Task> task = claim_task(parser)) {
      parser.batch.parser_index = index;
      parser.batch.file_index = task->file->index;
      const std::string_view text = read_rows(*task, parser);
      const std::optional<csv::ParseState> state = try_parse_alone(*task, text, parser);
      const auto finish = [&] {
        try {
          finish_task(*task, text, state, parser);
        } catch (...) {
          error_ = std::current_exception();
          consumer_turnstile_.cancel();
        }
      };
      if (!consumer_turnstile_.run_in_order(task->number, finish)) {
        return;
      }
    }
  }

  // Adds the name of the file to an InputError.
  template <typename Function>
  std::exception_ptr capture_error(const OpenFile& file, const Function& function) const {
    try {
      function();
      return nullptr;
    } catch (const InputError& error) {
      return std::make_exception_ptr(InputError(fmt::format("{}: {}", files_[file.index].path, error.what())));
    } catch (...) {
      return std::current_exception();
    }
  }

  void open_file(OpenFile& file) const {
    const InputFile& input = files_[file.index];
    std::error_code error;
    const std::filesystem::file_status status = std::filesystem::status(input.path, error);
    file.is_regular_file = std::filesystem::is_regular_file(status);
    if (std::filesystem::is_directory(status)) {
      file.is_other_format = true;
      return;
    }
    const std::string_view head = file.stream.emplace(input.path).peek_text(csv::kHeadBytes);
    file.is_other_format = handlers_.is_other_format && handlers_.is_other_format(head);
    if (file.is_other_format || (head.empty() && input.may_be_empty)) {
      return;
    }
    csv::FileLayout layout = csv::detect_layout(head, input.path, schema_);
    try {
      check_binding(layout.binding, schema_);
    } catch (const InputError& binding_error) {
      csv::throw_line_error(layout.header_line, binding_error.what());
    }
    file.state = csv::make_initial_state(layout);
    const std::uint64_t size = file.is_regular_file ? file.stream->get_file().get_size() : 0;
    if (!file.stream->is_compressed() && size >= head.size()) {
      file.unclaimed = {layout.data_start.offset, size};
    } else {
      file.stream->skip_peeked_bytes(layout.data_start.offset);
    }
    file.layout = std::move(layout);
  }

  void claim_chunk(Task& task, Parser& parser) const {
    OpenFile& file = *task.file;
    task.chunk_index = file.chunk_count++;
    if (task.chunk_index == 0) {
      open_file(file);
    }
    if (file.unclaimed) {
      const std::uint64_t end = std::min(file.unclaimed->begin + options_.chunk_bytes, file.unclaimed->end);
      task.range = {std::exchange(file.unclaimed->begin, end), end};
      task.is_last = end == file.unclaimed->end;
    } else if (file.layout) {
      csv::read_stream_rows(*file.stream, options_.chunk_bytes, file.layout->dialect.escape, parser.stream_rows);
      task.is_last = file.stream->peek_text(1).empty();
    }
  }

  std::optional<Task> claim_task(Parser& parser) {
    const std::lock_guard lock(source_mutex_);
    if (!current_file_) {
      if (next_file_index_ == files_.size()) {
        return std::nullopt;
      }
      current_file_ = std::make_shared<OpenFile>();
      current_file_->index = static_cast<std::uint32_t>(next_file_index_++);
    }
    Task task{task_count_++, current_file_};
    task.error = capture_error(*task.file, [&] { claim_chunk(task, parser); });
    if (task.is_last || task.error) {
      current_file_ = nullptr;
      next_file_index_ = task.error ? files_.size() : next_file_index_;
    }
    return task;
  }

  std::string_view read_rows(Task& task, Parser& parser) const {
    OpenFile& file = *task.file;
    if (!task.range) {
      return file.layout && !task.error ? std::string_view(parser.stream_rows) : "";
    }
    csv::QuoteTransition transition;
    task.error = capture_error(file, [&] {
      transition = parser.range_reader.load_range(file.stream->get_file(), *task.range, file.layout->dialect.escape);
    });
    csv::QuoteState start_state{};
    file.quote_turnstile.run_in_order(
        task.chunk_index, [&] { start_state = std::exchange(file.quote_state, transition.apply(file.quote_state)); });
    std::string_view text;
    task.error = task.error ? task.error : capture_error(file, [&] {
      text = parser.range_reader.read_rows(file.stream->get_file(), start_state, task.chunk_index == 0);
    });
    return text;
  }

  void convert_chunk(const Task& task, std::string_view text, csv::ParseState& state, Parser& parser) const {
    if (parser.file != task.file) {
      parser.converter.emplace(*task.file->layout, schema_, parser.books);
      parser.file = task.file;
    }
    parser.converter->convert_chunk(text, state, parser.batch);
  }

  // Returns nullopt if the chunk must be parsed in its turn. That reproduces any error, with its line.
  std::optional<csv::ParseState> try_parse_alone(const Task& task, std::string_view text, Parser& parser) const {
    csv::ParseState state;
    const auto parse = [&] {
      convert_chunk(task, text, state, parser);
      call_if_set(handlers_.prepare_batch, parser.batch);
    };
    return text.empty() || capture_error(*task.file, parse) ? std::nullopt : std::optional(std::move(state));
  }

  void finish_task(const Task& task, std::string_view text, const std::optional<csv::ParseState>& state,
                   Parser& parser) const {
    OpenFile& file = *task.file;
    std::exception_ptr error = task.error;
    if (file.is_other_format) {
      call_if_set(handlers_.read_other_file, file.index, file.stream ? &*file.stream : nullptr);
    } else if (file.layout && task.chunk_index == 0) {
      call_if_set(handlers_.on_file_begin, file.index, describe_file(file));
    }
    if (!text.empty()) {
      parser.batch.first_line = file.state.line;
      if (!state || !file.state.try_append(*state)) {
        error = capture_error(file, [&] { convert_chunk(task, text, file.state, parser); });
        call_if_set(handlers_.prepare_batch, parser.batch);
      }
      call_if_set(handlers_.consume_batch, parser.batch);
      parser.batch.new_book_names.clear();
    }
    if (!error && file.layout && task.is_last) {
      error = capture_error(file, [&] { csv::check_file_end(*file.layout, schema_, file.state); });
    }
    if (error) {
      std::rethrow_exception(error);
    }
    if (file.layout && task.is_last) {
      call_if_set(handlers_.on_file_end, file.index, file.state.summary);
    }
  }

  std::span<const InputFile> files_;
  const Schema& schema_;
  const ReaderOptions& options_;
  const RowHandlers& handlers_;

  std::mutex source_mutex_;  // Guards the next three members, and the streams.
  std::size_t next_file_index_ = 0;
  std::shared_ptr<OpenFile> current_file_;
  std::uint64_t task_count_ = 0;

  Turnstile consumer_turnstile_;
  std::exception_ptr error_;  // Set in a turn, which is then the last.
};

}  // namespace

void record_netted_account(std::string_view account, std::optional<std::string>& netted_account) {
  if (netted_account && *netted_account != account) {
    throw InputError(fmt::format(
        "the ignored accounts {} and {} both have splits, dividends, financing or close-outs, but each applies to the "
        "netted position; do not ignore the column, or list each such event once and without an account",
        quote_value(*netted_account), quote_value(account)));
  }
  netted_account = account;
}

void read_trade_files(std::span<const InputFile> files, const Schema& schema, const ReaderOptions& options,
                      const RowHandlers& handlers) {
  check_schema(schema);
  Pipeline(files, schema, options, handlers).run();
}

}  // namespace rankscan::replay
