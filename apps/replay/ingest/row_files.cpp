#include "replay/ingest/row_files.hpp"

#include <fmt/format.h>

#include <cerrno>
#include <random>

#include "system/host_error.hpp"
#include "system/io_deadline.hpp"
#include "system/path_operations.hpp"

namespace rankscan::replay {

namespace fs = std::filesystem;

RowFiles::RowFiles(fs::path directory, std::optional<std::uint64_t> max_memory_bytes)
    : directory_(std::move(directory)),
      is_in_memory_(max_memory_bytes.has_value()),
      max_memory_bytes_(max_memory_bytes.value_or(0)) {}

std::unordered_set<std::string> RowFiles::list_names() const {
  std::unordered_set<std::string> names;
  if (is_in_memory_) {
    const std::scoped_lock lock(mutex_);
    for (const auto& [name, file] : memory_files_) names.insert(name);
  } else {
    for (const fs::directory_entry& entry : list_directory(directory_)) names.insert(entry.path().filename());
  }
  return names;
}

bool RowFiles::has_file(const std::string& name) const {
  if (!is_in_memory_) return path_exists(directory_ / name);
  const std::scoped_lock lock(mutex_);
  return memory_files_.contains(name);
}

std::optional<File> RowFiles::open_file(const std::string& name) const {
  if (!has_file(name)) return std::nullopt;
  if (!is_in_memory_) return File::open_for_reading(directory_ / name);
  const std::scoped_lock lock(mutex_);
  return File::open_for_reading(memory_files_.at(name).get_descriptor_path());
}

void RowFiles::create_directory() const {
  if (!is_in_memory_) run_file_operation("create", directory_, [&] { fs::create_directories(directory_); });
}

File RowFiles::create_file(const std::string& name) const {
  if (!is_in_memory_) return File::create_new(directory_ / fmt::format("{}.{:08x}.tmp", name, std::random_device()()));
  if (const std::scoped_lock lock(mutex_); memory_bytes_ > max_memory_bytes_) {
    throw HostError(ENOMEM, fmt::format("the disk of {} has failed, and the parsed rows exceed {} MiB of memory",
                                        directory_.native(), max_memory_bytes_ >> 20U));
  }
  return File::create_in_memory("parsed rows in memory");
}

void RowFiles::publish_file(File file, const std::string& name) {
  const fs::path path = directory_ / name;
  if (!is_in_memory_) return run_file_operation("create", path, [&] { fs::rename(file.get_name(), path); });
  const std::scoped_lock lock(mutex_);
  memory_bytes_ += file.get_size();
  memory_files_.insert_or_assign(name, std::move(file));
}

}  // namespace rankscan::replay
