// Appends fragments to a cell file of this process, and lists them in its index file once they are stored.
#pragma once

#include <filesystem>
#include <memory>
#include <mutex>
#include <stop_token>
#include <vector>

#include "base/aligned_buffer.hpp"
#include "context/host_description.hpp"
#include "input/fragment_index.hpp"
#include "input/set_claim.hpp"
#include "storage/io/directory.hpp"
#include "storage/io/io_thread.hpp"

namespace rankscan::input {

struct StoreOptions {
  std::filesystem::path directory;
  std::uint64_t key = 0;
  bool must_synchronise = true;
  std::chrono::nanoseconds io_timeout{};
  detail::HostResources resources{};
  std::uint64_t origin_id = 0;
  std::shared_ptr<SetClaim> claim{};  // Null if the set has a commit record.
};

// It also creates the directory, with `is_durable` durably, and `claim` unless that is null. `name` is random. Throws
// std::system_error.
storage::DirectoryFile create_unique_file(const storage::Directory& directory, const std::string& name, bool is_durable,
                                          SetClaim* claim = nullptr, int agent_process_id = 0);

// Thread-safe. Once a file operation has failed or timed out, every method that waits throws its exception.
class FragmentStore {
 public:
  explicit FragmentStore(const StoreOptions& options);

  // Waits while the disk is behind. Returns false if a stop is requested first. The fragments have valid headers.
  bool append_fragments(Bytes fragments, const std::stop_token& stop_token);
  // Call it periodically. It bounds the work that the death of this process loses. It does not wait.
  void poll();
  // Returns once the index lists all earlier fragments.
  void flush();

 private:
  class Files;

  // The bytes of one write. A fragment can continue in the next segments.
  struct Segment {
    AlignedBuffer buffer;
    std::size_t byte_count = 0;
    std::vector<IndexEntry> entries;  // Of the fragments that begin in it, with offsets from its beginning.
  };

  bool wait_for_queue(const std::stop_token& stop_token);
  storage::IoThread::Ticket submit_index_update();
  void submit_segment();  // It needs the mutex.

  std::shared_ptr<Files> files_;
  std::mutex mutex_;  // Guards the open segment, and the order of the thread's tasks.
  Segment segment_;
  storage::IoThread thread_;
};

}  // namespace rankscan::input
