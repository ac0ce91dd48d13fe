// rankscan-parquet, the child process that links Apache Arrow, so that the command itself does not need it.
#pragma once

#include <sys/types.h>

#include <span>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "system/file_descriptor.hpp"
#include "system/host_error.hpp"

namespace rankscan::replay {

// The child has ended without a verdict on its work. Another may succeed, so callers repeat that work once.
class ParquetHelperDeath : public HostError {
 public:
  ParquetHelperDeath(const std::string& message, bool is_crash) : HostError(ECHILD, message), is_crash_(is_crash) {}

  // Whether its signal was one that malformed data can cause.
  [[nodiscard]] bool is_crash() const noexcept { return is_crash_; }

 private:
  bool is_crash_;
};

// Its standard input and output are one stream socket, and each wait for it is a WatchedOperation. If the child refuses
// its work, that is a std::runtime_error with its message. Any other failure is a HostError.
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

  std::string path_;
  FileDescriptor socket_;
  FileDescriptor error_file_;
  pid_t process_ = 0;
};

// Returns the version of its Arrow. If it is missing or does not run, the error says how to get it.
std::string check_parquet_helper();

}  // namespace rankscan::replay
