#include "replay/input/conversion.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <string>

#include "replay/input/csv_header.hpp"
#include "replay/input/csv_tokenizer.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/row_parser.hpp"
#include "replay/input/trade_file.hpp"
#include "replay/input/trade_file_writer.hpp"

namespace rankscan::replay {
namespace {

// The header must be within the first chunk.
constexpr std::size_t kChunkBytes = 256 << 10;

// Reads sequentially, so that the input may be a pipe.
class ChunkReader {
 public:
  explicit ChunkReader(const std::filesystem::path& path) : file_(File::open_for_reading(path)) { read_next_chunk(); }

  [[nodiscard]] const std::string& get_name() const noexcept { return file_.get_name(); }
  // Empty at the end of the file.
  [[nodiscard]] std::string_view get_chunk() const noexcept { return chunk_; }

  void read_next_chunk() {
    chunk_.resize(kChunkBytes);
    chunk_.resize(file_.read_next(std::as_writable_bytes(std::span(chunk_))));
  }

 private:
  File file_;
  std::string chunk_;
};

// Matches half of the magic number, so that TradeFile diagnoses a file whose line ends were translated.
bool is_binary_trade_file(std::string_view start) {
  return start.starts_with(std::string_view(kTradeFileMagic.data(), kTradeFileMagic.size() / 2));
}

void check_is_text(std::string_view start) {
  if (start.empty()) {
    throw InputError("the file is empty");
  }
  if (is_binary_trade_file(start)) {
    throw InputError("the file is already a binary trade file");
  }
  if (start.find('\0') != std::string_view::npos) {
    throw InputError("the file has NUL bytes, as UTF-16, spreadsheet and compressed files do; save it as CSV in UTF-8");
  }
}

ConversionSummary convert_rows(ChunkReader& input, File& output, const CsvOptions& options) {
  check_is_text(input.get_chunk());
  const CsvHeader header = find_csv_header(input.get_chunk(), options);
  RowParser parser(header, options);
  TradeFileWriter writer(output);
  CsvTokenizer tokenizer(header.delimiter, header.line, [&](const CsvRow& row) {
    if (const std::optional<Event> event = parser.parse_row(row)) {
      writer.append_event(*event);
    }
  });
  for (std::size_t offset = header.offset; !input.get_chunk().empty(); offset = 0) {
    tokenizer.parse_text(input.get_chunk().substr(offset));
    input.read_next_chunk();
  }
  tokenizer.finish();
  const std::vector<std::string>& symbols = parser.finish();
  const TradeFileHeader written = writer.finish(symbols);
  return {.event_count = written.event_count, .book_count = symbols.size(), .fingerprint = written.fingerprint};
}

ConversionSummary convert_named_input(ChunkReader& input, File& output, const CsvOptions& options) {
  try {
    return convert_rows(input, output, options);
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", input.get_name(), error.what()));
  }
}

}  // namespace

ConversionSummary convert_csv_file(const std::filesystem::path& csv_path, const std::filesystem::path& output_path,
                                   const CsvOptions& options) {
  ChunkReader input(csv_path);
  File output = File::create_new(output_path);
  try {
    const ConversionSummary summary = convert_named_input(input, output, options);
    output.sync();
    File::open_for_reading(std::filesystem::absolute(output_path).parent_path()).sync();
    return summary;
  } catch (...) {
    std::error_code ignored;
    std::filesystem::remove(output_path, ignored);
    throw;
  }
}

PreparedTradeFile::PreparedTradeFile(const std::filesystem::path& path, const CsvOptions& options) {
  ChunkReader input(path);
  if (is_binary_trade_file(input.get_chunk())) {
    const TradeFile checked(path);  // Fails once here, and not in every rank.
    path_ = std::filesystem::canonical(path);
    return;
  }
  converted_file_ = File::create_unnamed(std::filesystem::temp_directory_path());
  convert_named_input(input, *converted_file_, options);
  path_ = converted_file_->get_descriptor_path();
}

}  // namespace rankscan::replay
