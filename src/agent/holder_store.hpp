// A durable copy of the host's HolderFile, beside its state file, from which the next launcher of the job restores it.
// Another thread writes it, so that the agent answers its peers while the disk is busy.
//
// The file is a header with the job's id, and then the bytes of the HolderFile of each agent that has run in that job.
#pragma once

#include <future>

#include "base/time.hpp"
#include "system/holder_file.hpp"

namespace rankscan::agent {

struct HolderStoreOptions {
  int directory = -1;  // A descriptor that is open until the process exits, or -1 if the host stores no state.
  std::string file_name;
  std::vector<std::byte> contents;  // Of that file, when the launcher started.
};

class HolderStore {
 public:
  // The arguments outlive this object. Nothing waits for a write beyond `timeout_ns`.
  HolderStore(const HolderStoreOptions& options, HolderFile& file, Nanoseconds timeout_ns)
      : options_(options), file_(file), timeout_ns_(timeout_ns) {}

  // Precedes the job's first entry in `file`. Restores the stored entries if they are that job's, and `file` has none.
  void begin_job(std::uint64_t job_id);
  void on_tick(Nanoseconds now);
  [[nodiscard]] Nanoseconds get_next_deadline() const { return deadline_; }
  // False once the first `byte_count` bytes of `file` are durable, and while writes fail or have timed out.
  [[nodiscard]] bool is_pending(std::size_t byte_count) const;

 private:
  void finish_write(Nanoseconds now);
  void record_failure(std::string_view reason);

  const HolderStoreOptions& options_;
  HolderFile& file_;
  Nanoseconds timeout_ns_;
  std::optional<std::uint64_t> job_id_;    // Absent if nothing is stored.
  std::size_t stored_bytes_ = 0;           // Of file_.
  std::size_t writing_bytes_ = 0;          // They follow those.
  std::optional<std::size_t> end_offset_;  // Of the stored bytes in the copy. Absent before the first write.
  std::future<std::size_t> write_;         // Returns the next end_offset_.
  Nanoseconds write_time_ = 0;             // When write_ began, or when the next one may begin.
  Nanoseconds deadline_ = kNever;
  bool has_failed_ = false;
};

}  // namespace rankscan::agent
