#include "replay/ingest/scratch_directory.hpp"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <string>
#include <vector>

#include "rankscan/data_set.hpp"
#include "system/io_deadline.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDecimalDigits = "0123456789";
constexpr std::string_view kHexadecimalDigits = "0123456789abcdef";

// Removes `prefix` and the following digits from `text`. Returns their count, or 0 if it lacks either.
std::size_t take_number(std::string_view& text, std::string_view prefix, std::string_view digits) {
  if (!text.starts_with(prefix)) return 0;
  const std::size_t count = std::min(text.find_first_not_of(digits, prefix.size()), text.size()) - prefix.size();
  if (count != 0) text.remove_prefix(prefix.size() + count);
  return count;
}

// See StageRunner.
bool is_set_directory_name(std::string_view name) {
  return (take_number(name, "stage-", kDecimalDigits) != 0 || take_number(name, "checkpoint-", kDecimalDigits) != 0) &&
         name.empty();
}

// See RowSpool: the hash of a part, optionally the number of a block, and optionally the suffix of a pending file.
bool is_row_file_name(std::string_view name) {
  if (take_number(name, "", kHexadecimalDigits) != 16) return false;
  take_number(name, "-", kDecimalDigits);
  return name.empty() || (take_number(name, ".", kHexadecimalDigits) == 8 && name == ".tmp");
}

// Another rank may remove them too, so errors are ignored.
std::vector<fs::path> list_entries(const fs::path& directory) {
  const WatchedOperation operation("list", directory);
  std::vector<fs::path> paths;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator(); entry.increment(error)) {
    if (!entry->is_symlink(error)) paths.push_back(entry->path());
  }
  return paths;
}

FileDescriptor open_directory(const fs::path& path) {
  const WatchedOperation operation("open", path);
  return FileDescriptor(::open(path.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
}

void remove_path(const fs::path& path, int (*system_call)(const char*)) {
  run_file_operation("remove", path, [&] { system_call(path.c_str()); });
}

}  // namespace

FileDescriptor use_scratch_directory(const fs::path& path) {
  constexpr int kMaxAttemptCount = 4;
  for (int attempt = 1;; ++attempt) {
    std::error_code error;
    run_file_operation("create", path, [&] { fs::create_directories(path, error); });
    FileDescriptor directory = open_directory(path);
    const WatchedOperation operation("lock", path);
    if (!directory.is_open() || ::flock(directory.get(), LOCK_SH) != 0) return {};
    // Another job may have removed it before it released its lock.
    if (struct stat status{};
        ::fstat(directory.get(), &status) != 0 || status.st_nlink != 0 || attempt == kMaxAttemptCount)
      return directory;
  }
}

FileDescriptor lock_unused_scratch_directory(const fs::path& path) {
  FileDescriptor directory = open_directory(path);
  const WatchedOperation operation("lock", path);
  const bool is_used = directory.is_open() && ::flock(directory.get(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK;
  return is_used ? FileDescriptor() : std::move(directory);
}

void remove_scratch_files(const fs::path& path) {
  for (const fs::path& directory : list_entries(path)) {
    const bool has_rows = directory.filename() == "rows";
    if (!has_rows && !is_set_directory_name(directory.filename().native())) continue;
    for (const fs::path& file : list_entries(directory)) {
      if (has_rows ? is_row_file_name(file.filename().native()) : DataSet::is_file_name(file.filename()))
        remove_path(file, ::unlink);
    }
    remove_path(directory, ::rmdir);
  }
  remove_path(path, ::rmdir);
}

}  // namespace rankscan::replay
