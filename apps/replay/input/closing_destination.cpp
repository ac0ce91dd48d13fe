#include "replay/input/closing_destination.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>

#include "replay/input/books_file.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/staged_file.hpp"
#include "system/file.hpp"

namespace rankscan::replay {
namespace {

// Renaming a file over such a file would discard what the shell appends to it, as in "--closing /dev/stdout >> FILE".
bool is_open_for_writing(const std::filesystem::path& path) {
  std::error_code error;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd", error)) {
    const int flags = ::fcntl(std::stoi(entry.path().filename()), F_GETFL);
    if (flags >= 0 && (flags & O_ACCMODE) != O_RDONLY && std::filesystem::equivalent(entry.path(), path, error)) {
      return true;
    }
  }
  return false;
}

}  // namespace

void check_is_replaceable(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) {
    return;
  }
  if (is_open_for_writing(path)) {
    throw InputError(fmt::format(
        "{} is the target of a redirection of this command, so it is not replaced; give --closing a file of its own",
        path.string()));
  }
  const File file = File::open_for_reading(path);
  std::string text(std::min(file.get_size(), kMaxBooksFileBytes), '\0');
  text.resize(file.read_at(0, std::as_writable_bytes(std::span(text))));
  if (!text.empty() && !is_closing_text(text)) {
    throw InputError(fmt::format("{} exists and is not a closing file, so it is not replaced", path.string()));
  }
}

bool is_stream(const std::filesystem::path& path) {
  return std::filesystem::is_fifo(path) || std::filesystem::is_character_file(path);
}

void check_books_file_destination(const std::filesystem::path& path) {
  if (is_stream(path)) {
    return;
  }
  check_is_replaceable(path);
  std::filesystem::remove(create_sibling_file(resolve_symbolic_links(path)));
}

}  // namespace rankscan::replay
