#include "replay/input/resolved_input.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "replay/csv/trade_source.hpp"
#include "replay/ingest/stored_source.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kBufferBytes = 4 << 20;

// Whether the start of a pipe already shows that the input is refused.
bool has_invalid_header(const InputFile& start, const TradeInput& input) {
  try {
    return TradeSource(start, input.schema, is_stored_format).get_kind() == SourceKind::kRows &&
           needs_event_count(input);
  } catch (const InputError&) {
    return true;
  }
}

// Returns false if it has copied only a start that is refused, because such a pipe may be endless.
bool copy_pipe(const std::string& path, const TradeInput& input, File& copy) {
  File pipe = File::open_for_reading(path);
  std::vector<std::byte> buffer(kBufferBytes);
  for (bool is_first = true;; is_first = false) {
    const std::size_t byte_count = pipe.read_next(buffer);
    copy.write_next(std::span(buffer).first(byte_count));
    if (byte_count < buffer.size()) return true;
    if (is_first && has_invalid_header({.path = path, .data_path = copy.get_descriptor_path()}, input)) return false;
  }
}

}  // namespace

ResolvedInput::ResolvedInput(TradeInput input) : input_(std::move(input)) {
  if (std::exchange(input_.is_resolved, true)) return;
  check_schema(input_.schema);
  for (InputFile& file : list_input_files(std::exchange(input_.paths, {}), is_stored_directory)) {
    const std::string& path = input_.paths.emplace_back(std::move(file.path));
    std::error_code ignored;  // Another host may have the file.
    if (!fs::is_other(path, ignored) || input_.pipe_copies.contains(path)) continue;
    File& copy = pipe_copies_.emplace_back(File::create_unnamed(fs::temp_directory_path()));
    input_.pipe_copies[path] = copy.get_descriptor_path();
    if (!copy_pipe(path, input_, copy)) break;
  }
}

std::vector<std::string> read_path_list(const fs::path& path) {
  File file = File::open_for_reading(path);
  std::string text;
  for (std::string buffer(1 << 16, '\0');
       const std::size_t byte_count = file.read_next(std::as_writable_bytes(std::span(buffer)));) {
    if (std::string_view(buffer).substr(0, byte_count).find('\0') != std::string_view::npos) {
      throw InputError(fmt::format("{} is no text file with one path in each line", path.native()));
    }
    text.append(buffer, 0, byte_count);
  }
  std::vector<std::string> paths;
  for (std::size_t begin = text.starts_with("\xEF\xBB\xBF") ? 3 : 0; begin < text.size();) {
    const std::size_t end = std::min(text.find_first_of("\r\n", begin), text.size());
    if (end > begin) paths.push_back(text.substr(begin, end - begin));
    begin = end + 1;
  }
  if (paths.empty()) throw InputError(fmt::format("{} lists no trade file", path.native()));
  return paths;
}

}  // namespace rankscan::replay
