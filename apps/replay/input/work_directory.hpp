// A private directory in $TMPDIR for the data sets of a command that has no other directory for them.
#pragma once

#include <filesystem>

#include "system/file_descriptor.hpp"

namespace rankscan::replay {

// It is removed with its files by the destructor. If the process is killed, this user's next WorkDirectory does that.
class WorkDirectory {
 public:
  WorkDirectory();
  WorkDirectory(const WorkDirectory&) = delete;
  WorkDirectory& operator=(const WorkDirectory&) = delete;
  ~WorkDirectory();

  [[nodiscard]] const std::filesystem::path& get_path() const noexcept { return path_; }

 private:
  std::filesystem::path path_;
  FileDescriptor lock_;  // It shows that the directory is in use.
};

}  // namespace rankscan::replay
