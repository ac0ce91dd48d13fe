#include "replay/csv/trade_parser.hpp"

#include <algorithm>
#include <condition_variable>
#include <exception>
#include <mutex>
#include <thread>
#include <utility>

#include "replay/csv/row_converter.hpp"

namespace rankscan::replay {
namespace {

// Lets the owners of the numbers 0, 1, 2, ... run one after another.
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

  [[nodiscard]] bool is_cancelled() {
    const std::lock_guard lock(mutex_);
    return is_cancelled_;
  }

 private:
  std::mutex mutex_;
  std::condition_variable changed_;
  std::uint64_t next_number_ = 0;
  bool is_cancelled_ = false;
};

struct Chunk {
  std::uint64_t index = 0;
  csv::ByteRange bytes;  // If it is read by its offsets.
  std::string_view text;
  std::exception_ptr error;  // Of reading. It is thrown in the chunk's turn, after any error of an earlier row.
};

}  // namespace

struct TradeParser::Worker {
  BookDictionary books;
  csv::RangeReader range_reader;
  std::string stream_rows;
  RowBatch batch;
};

// Each thread claims the next chunk, parses it as if nothing preceded it, and consumes it in its turn. A single thread
// parses it in its turn.
class TradeParser::Pipeline {
 public:
  // If `is_line_estimated`, state.line counts only the lines that begin before the range.
  Pipeline(TradeParser& parser, TradeSource& source, std::uint32_t file_index, const FileRange& range,
           csv::ParseState& state, bool is_line_estimated, const BatchHandlers& handlers)
      : parser_(parser),
        source_(source),
        layout_(*source.layout_),
        file_index_(file_index),
        handlers_(handlers),
        unclaimed_(source.get_data_bytes(range)),
        is_exhausted_(source.parquet_file_ ? source.parquet_file_->count_rows(unclaimed_) == 0
                                           : source.is_divisible() && unclaimed_.begin == unclaimed_.end),
        quote_state_(range.context.quote_state),
        state_(state),
        is_line_estimated_(is_line_estimated && reads_offsets()) {
    if (source.parquet_file_ && !is_exhausted_) {
      parquet_rows_ = source.parquet_file_->open_range(unclaimed_, &layout_.binding,
                                                       parser.schema_.decimal_separator.value_or('.'));
    }
  }

  // Returns the InputError of the file, or null. Passes on what a handler throws.
  std::exception_ptr run() {
    std::vector<std::jthread> threads;
    run_worker(0, [&] {
      for (std::uint32_t index = 1; index < parser_.workers_.size(); ++index) {
        threads.emplace_back([this, index] { run_worker(index, {}); });
      }
    });
    threads.clear();
    if (handler_error_) std::rethrow_exception(handler_error_);
    return file_error_;
  }

 private:
  // Whether the threads read the chunks by their offsets, and not from one stream.
  [[nodiscard]] bool reads_offsets() const noexcept { return source_.is_divisible() && !source_.parquet_file_; }

  // `start_workers` is called if the range has a second chunk, so that a small file starts no thread.
  void run_worker(std::uint32_t index, std::function<void()> start_workers) {
    Worker& worker = parser_.workers_[index];
    csv::RowConverter converter(layout_, parser_.schema_, worker.books);
    while (std::optional<Chunk> chunk = claim_chunk(worker)) {
      if (start_workers && !is_exhausted_) std::exchange(start_workers, {})();
      worker.batch.parser_index = index;
      worker.batch.file_index = file_index_;
      if (reads_offsets()) read_range_rows(*chunk, worker);
      const std::optional<csv::ParseState> state = try_parse_alone(chunk->text, converter, worker.batch);
      const auto finish = [&] {
        try {
          file_error_ = finish_chunk(*chunk, state, converter, worker);
        } catch (...) {
          handler_error_ = std::current_exception();
        }
        if (file_error_ || handler_error_) consumer_turnstile_.cancel();
      };
      if (!consumer_turnstile_.run_in_order(chunk->index, finish)) return;
    }
  }

  // Adds the name of the file to an InputError.
  template <typename Function>
  std::exception_ptr capture_error(const Function& function) const {
    try {
      try {
        function();
        return nullptr;
      } catch (const InputError& error) {
        source_.throw_file_error(error);
      }
    } catch (...) {
      return std::current_exception();
    }
  }

  std::optional<Chunk> claim_chunk(Worker& worker) {
    const std::lock_guard lock(source_mutex_);
    if (is_exhausted_ || consumer_turnstile_.is_cancelled()) return std::nullopt;
    Chunk chunk{chunk_count_++};
    const std::size_t chunk_bytes = parser_.options_.chunk_bytes;
    if (reads_offsets()) {
      const std::uint64_t end = std::min(unclaimed_.begin + chunk_bytes, unclaimed_.end);
      chunk.bytes = {std::exchange(unclaimed_.begin, end), end};
      is_exhausted_ = end == unclaimed_.end;
      return chunk;
    }
    is_exhausted_ = true;
    chunk.error = capture_error([&] {
      if (parquet_rows_) {
        parquet_rows_->read_rows(worker.stream_rows);
        is_exhausted_ = worker.stream_rows.empty();
      } else {
        csv::read_stream_rows(*source_.stream_, chunk_bytes, layout_.dialect, worker.stream_rows);
        is_exhausted_ = source_.stream_->peek_text(1).empty();
      }
      chunk.text = worker.stream_rows;
    });
    return chunk;
  }

  void read_range_rows(Chunk& chunk, Worker& worker) {
    const File& file = source_.stream_->get_file();
    csv::QuoteTransition transition;
    chunk.error = capture_error([&] {
      transition = worker.range_reader.load_range(file, chunk.bytes, layout_.dialect,
                                                  chunk.bytes.begin == layout_.data_start.offset);
    });
    csv::QuoteState start_state{};
    quote_turnstile_.run_in_order(chunk.index,
                                  [&] { start_state = std::exchange(quote_state_, transition.apply(quote_state_)); });
    if (chunk.error) return;
    chunk.error = capture_error([&] { chunk.text = worker.range_reader.read_rows(file, start_state); });
  }

  // Returns nullopt if the chunk must be parsed in its turn. That reproduces any error, with its line.
  std::optional<csv::ParseState> try_parse_alone(std::string_view text, csv::RowConverter& converter,
                                                 RowBatch& batch) const {
    if (text.empty() || parser_.workers_.size() == 1) return std::nullopt;
    csv::ParseState state;
    const auto parse = [&] {
      converter.convert_chunk(text, state, batch);
      if (handlers_.prepare_batch) handlers_.prepare_batch(batch);
    };
    return capture_error(parse) ? std::nullopt : std::optional(std::move(state));
  }

  std::exception_ptr finish_chunk(const Chunk& chunk, const std::optional<csv::ParseState>& state,
                                  csv::RowConverter& converter, Worker& worker) {
    if (is_line_estimated_) {
      state_.first_line = state_.line += worker.range_reader.get_skipped_line_count();
      is_line_estimated_ = chunk.text.empty();
    }
    if (chunk.text.empty()) return chunk.error;
    RowBatch& batch = worker.batch;
    batch.first_line = state_.line;
    std::exception_ptr error;
    if (!state || !state_.try_append(*state)) {
      error = capture_error([&] { converter.convert_chunk(chunk.text, state_, batch); });
      if (handlers_.prepare_batch) handlers_.prepare_batch(batch);
    }
    if (handlers_.consume_batch) handlers_.consume_batch(batch);
    batch.new_book_names.clear();
    return error;
  }

  TradeParser& parser_;
  TradeSource& source_;
  const csv::FileLayout& layout_;
  std::uint32_t file_index_;
  const BatchHandlers& handlers_;

  std::mutex source_mutex_;  // Guards the next four members, and the stream.
  std::unique_ptr<ParquetRowReader> parquet_rows_;
  csv::ByteRange unclaimed_;
  bool is_exhausted_;
  std::uint64_t chunk_count_ = 0;

  Turnstile quote_turnstile_;
  csv::QuoteState quote_state_;  // After the chunks that have passed quote_turnstile_.

  Turnstile consumer_turnstile_;  // Guards the remaining members.
  csv::ParseState& state_;
  bool is_line_estimated_;
  std::exception_ptr file_error_;
  std::exception_ptr handler_error_;
};

TradeParser::TradeParser(const Schema& schema, const ReaderOptions& options) : schema_(schema), options_(options) {
  workers_.reserve(options.thread_count);
  do {
    workers_.push_back({BookDictionary(schema)});
    workers_.back().batch.collects_omitted_keys = options.collects_omitted_keys;
  } while (workers_.size() < options.thread_count);
}

TradeParser::~TradeParser() = default;

csv::ParseState TradeParser::parse_range(TradeSource& source, std::uint32_t file_index, const FileRange& range,
                                         csv::ParseState state, const BatchHandlers& handlers) {
  if (const std::exception_ptr error = Pipeline(*this, source, file_index, range, state, false, handlers).run()) {
    std::rethrow_exception(error);
  }
  return state;
}

std::optional<csv::ParseState> TradeParser::try_parse_range(TradeSource& source, std::uint32_t file_index,
                                                            const FileRange& range, const BatchHandlers& handlers) {
  csv::ParseState state{source.layout_->data_start.line + range.context.line_count};
  if (const std::exception_ptr error = Pipeline(*this, source, file_index, range, state, true, handlers).run()) {
    try {
      std::rethrow_exception(error);
    } catch (const InputError&) {
      return std::nullopt;
    }
  }
  return state;
}

}  // namespace rankscan::replay
