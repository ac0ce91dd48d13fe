// rankscan-parquet, the child process that links Apache Arrow, so that the command itself does not need it.
#pragma once

#include <sys/types.h>

#include <span>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "system/file_descriptor.hpp"

namespace rankscan::replay {

// Its standard input and output are one stream socket. Every failure is a std::runtime_error with the child's message.
// The child ignores the signals of a terminal, and ends when the socket is closed.
class ParquetHelper {
 public:
  explicit ParquetHelper(const std::vector<std::string>& arguments);
  ParquetHelper(const ParquetHelper&) = delete;
  ParquetHelper& operator=(const ParquetHelper&) = delete;
  // Kills the child if it still runs.
  ~ParquetHelper();

  void write_bytes(Bytes bytes);
  // Fills `buffer`, unless the child has exited successfully. Returns the byte count.
  std::size_t read_bytes(std::span<std::byte> buffer);

 private:
  void check_exit_status();

  FileDescriptor socket_;
  FileDescriptor error_file_;
  pid_t process_ = 0;
};

// Returns the version of its Arrow. If it is missing or does not run, the error says how to get it.
std::string check_parquet_helper();

}  // namespace rankscan::replay
