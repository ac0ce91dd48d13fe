#include "replay/input/conversion.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <string>
#include <thread>

#include "replay/input/chunk_reader.hpp"
#include "replay/input/csv_header.hpp"
#include "replay/input/csv_reader.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/trade_file.hpp"
#include "replay/input/trade_file_writer.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kHeaderSearchBytes = 256 << 10;
constexpr unsigned kMaxThreadCount = 16;  // Beyond this, the thread that reads and writes is the limit.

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
  const std::string_view start = input.peek_text().substr(0, kHeaderSearchBytes);
  check_is_text(start);
  const CsvHeader header = find_csv_header(start, options);
  input.skip_bytes(header.offset);
  TradeFileWriter writer(output);
  CsvReader reader(header, options, writer, std::min(std::thread::hardware_concurrency(), kMaxThreadCount));
  while (!input.peek_text().empty()) {
    reader.add_chunk(input.take_chunk());
  }
  const std::vector<std::string>& symbols = reader.finish();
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
  if (is_binary_trade_file(input.peek_text())) {
    if (!std::filesystem::is_regular_file(path)) {
      throw InputError(fmt::format("{} is a binary trade file in a pipe; ranks read it by offset, so save it to a file",
                                   input.get_name()));
    }
    const TradeFile checked(path);  // Fails once here, and not in every rank.
    path_ = std::filesystem::canonical(path);
    return;
  }
  converted_file_ = File::create_unnamed(std::filesystem::temp_directory_path());
  convert_named_input(input, *converted_file_, options);
  path_ = converted_file_->get_descriptor_path();
}

}  // namespace rankscan::replay
