// Reads trade files into row batches, one file after another.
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
#include "replay/csv/trade_parser.hpp"
#include "replay/input/input_stream.hpp"
#include "replay/schema/schema.hpp"

namespace rankscan::replay {

// Any handler may be unset. All but is_other_format and prepare_batch run one at a time, in the order of the input, on
// any thread.
struct RowHandlers {
  // Whether a file whose decompressed data begins with `start` is for read_other_file. A directory always is.
  std::function<bool(std::string_view start)> is_other_format;
  // Nothing has been consumed from `stream`. It is null for a directory.
  std::function<void(std::uint32_t file_index, InputStream* stream)> read_other_file;
  // Before the first batch of a CSV file. Neither it nor on_file_end is called for a file that is empty, and may be.
  std::function<void(std::uint32_t file_index, const FileDescription&)> on_file_begin;
  std::function<void(RowBatch&)> prepare_batch;  // Both as in BatchHandlers.
  std::function<void(RowBatch&)> consume_batch;
  std::function<void(std::uint32_t file_index, const FileSummary&)> on_file_end;
};

// Passes on what a handler throws. Throws InputError, with the file's name, for the earliest invalid row, after all
// rows before it have been consumed.
void read_trade_files(std::span<const InputFile> files, const Schema& schema, const ReaderOptions& options,
                      const RowHandlers& handlers);

}  // namespace rankscan::replay
