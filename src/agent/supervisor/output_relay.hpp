// Copies the ranks' output to this process's, and prefixes each line with the rank. It has its own thread, so that a
// slow reader blocks the ranks' writes and never the agent.
#pragma once

#include <atomic>
#include <functional>
#include <mutex>
#include <string>
#include <thread>
#include <unordered_map>

#include "system/file_descriptor.hpp"

namespace rankscan::agent {

class OutputRelay {
 public:
  // Called with errno if a destination fails for another reason than a closed pipe, such as a full disk.
  using ErrorHandler = std::function<void(int error_number)>;

  // `open_pipe_count` outlives the relay, and counts the pipes that have not been copied to their end.
  OutputRelay(ErrorHandler on_error, std::atomic<int>& open_pipe_count);
  OutputRelay(const OutputRelay&) = delete;
  OutputRelay& operator=(const OutputRelay&) = delete;
  // Copies what has been written so far.
  ~OutputRelay();

  // Returns the write end of a pipe whose lines go to the descriptor `destination`.
  FileDescriptor create_pipe(int rank, int destination);

 private:
  struct Stream {
    FileDescriptor pipe;
    int destination = -1;
    std::string label;
    std::string incomplete_line;
  };

  void run();
  bool relay_available_text(Stream& stream);
  bool write_complete_lines(Stream& stream) const;
  void close_stream(Stream& stream);

  ErrorHandler on_error_;
  std::atomic<int>& open_pipe_count_;
  FileDescriptor poller_;
  FileDescriptor stop_event_;
  std::mutex mutex_;  // Guards the map. Only the thread uses or erases an element.
  std::unordered_map<int, Stream> streams_;
  std::thread thread_;
};

}  // namespace rankscan::agent
