// The files of a RowSpool: in a directory, or in memory on a host whose disk has failed.
#pragma once

#include <filesystem>
#include <map>
#include <mutex>
#include <optional>
#include <string>
#include <unordered_set>

#include "system/file.hpp"

namespace rankscan::replay {

// Thread-safe.
class RowFiles {
 public:
  // With `max_memory_bytes` the files are in memory, and `directory` is only for messages.
  RowFiles(std::filesystem::path directory, std::optional<std::uint64_t> max_memory_bytes);

  [[nodiscard]] std::unordered_set<std::string> list_names() const;
  [[nodiscard]] bool has_file(const std::string& name) const;
  [[nodiscard]] std::optional<File> open_file(const std::string& name) const;

  void create_directory() const;
  // The file gets its name from publish_file, once it is complete. Several hosts may write the same one on a shared
  // file system. Throws HostError if the files in memory exceed their limit.
  [[nodiscard]] File create_file(const std::string& name) const;
  void publish_file(File file, const std::string& name);

 private:
  std::filesystem::path directory_;
  bool is_in_memory_;
  std::uint64_t max_memory_bytes_;
  mutable std::mutex mutex_;  // Guards the rest.
  std::map<std::string, File> memory_files_;
  std::uint64_t memory_bytes_ = 0;
};

}  // namespace rankscan::replay
