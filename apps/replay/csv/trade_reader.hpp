// Reads CSV trade files into row batches, on several threads.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "replay/csv/file_list.hpp"
#include "replay/csv/row_batch.hpp"
#include "replay/input/input_stream.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay {

// What the header of a file says.
struct FileDescription {
  std::string column_summary;  // For a notice: symbol = "Ticker", ...; ignored: "Note".
  // The normalised names of the key and key scope columns, or none. Keys of files that differ here are not comparable.
  std::vector<std::string> key_names;
  bool has_accounts = false;
  bool has_symbol_column = false;
  bool has_fees = false;
  bool is_compressed = false;
  bool is_regular_file = false;  // Otherwise a pipe or a device.
};

// What is known after the last row of a file.
struct FileSummary {
  std::uint64_t row_count = 0;                // In the batches.
  std::uint64_t skipped_row_count = 0;        // By filters and by the action kSkip.
  std::uint64_t footer_line = 0;              // Where skipped text at the end begins, or 0.
  bool has_trailer = false;                   // The declared trailer shows that the file is complete.
  std::optional<std::string> netted_account;  // The ignored account of all events that depend on a position.
  // If the last row has no line end, and its last field can change an event and is not quoted: that column's name. The
  // file may have been truncated within the value, or just before it.
  std::string unterminated_column;
  bool is_unterminated_number = false;  // That field is a number that enters an event.
};

// Records that an event which depends on a position has the ignored account `account`. Throws InputError if an earlier
// one has another, because each would apply to the netted position.
void record_netted_account(std::string_view account, std::optional<std::string>& netted_account);

// Any handler may be unset. All but is_other_format and prepare_batch run one at a time, in the order of the input, on
// any thread.
struct RowHandlers {
  // Whether a file whose decompressed data begins with `start` is for read_other_file. A directory always is.
  std::function<bool(std::string_view start)> is_other_format;
  // Nothing has been consumed from `stream`. It is null for a directory.
  std::function<void(std::uint32_t file_index, InputStream* stream)> read_other_file;
  // Before the first batch of a CSV file. Neither it nor on_file_end is called for a file that is empty, and may be.
  std::function<void(std::uint32_t file_index, const FileDescription&)> on_file_begin;
  // Runs in parallel, before RowBatch::first_line is known. If the rows depend on earlier ones, as a footer does, they
  // are parsed and prepared again before they are consumed, and RowBatch::new_book_names may then have grown.
  std::function<void(RowBatch&)> prepare_batch;
  // Runs on the thread that has prepared the batch. A parser has one batch at a time, so state can be kept by
  // RowBatch::parser_index. Both handlers may modify the batch, or move its columns away.
  std::function<void(RowBatch&)> consume_batch;
  std::function<void(std::uint32_t file_index, const FileSummary&)> on_file_end;
};

struct ReaderOptions {
  std::size_t thread_count = 1;  // RowBatch::parser_index is below it.
  std::size_t chunk_bytes = 256 << 10;
};

// Passes on what a handler throws. Throws InputError, with the file's name, for the earliest invalid row, after all
// rows before it have been consumed.
void read_trade_files(std::span<const InputFile> files, const Schema& schema, const ReaderOptions& options,
                      const RowHandlers& handlers);

}  // namespace rankscan::replay
