// Memory that a command shares with the ranks that it launches. It leaves no file behind.
#pragma once

#include <string>

#include "system/shared_memory.hpp"

namespace rankscan::apps {

class WorkerMemory {
 public:
  // Creates `byte_count` zero bytes.
  explicit WorkerMemory(std::size_t byte_count);
  // `path` is get_path() of the command's object, which must still exist. If the command has exited, the process is
  // killed.
  explicit WorkerMemory(const std::string& path);

  [[nodiscard]] std::string get_path() const;
  [[nodiscard]] std::byte* get_address() const { return mapping_.get_address(); }

 private:
  FileDescriptor memory_;
  SharedMapping mapping_{memory_};
};

}  // namespace rankscan::apps
