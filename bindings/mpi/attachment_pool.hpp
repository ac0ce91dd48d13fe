// Owns this process's attachments: the rankscan subgroups on which the calls of MPI communicators run.
#pragma once

#include <cstdint>
#include <list>
#include <memory>
#include <mutex>
#include <vector>

#include "rankscan/communicator.hpp"

namespace rankscan::mpi {

struct Attachment {
  std::vector<int> world_ranks;
  std::int64_t tag = 0;  // Positive, equal on all members, and unique in the job.
  Communicator communicator;
  bool is_in_use = true;
};

// Thread-safe, and it makes no MPI call. Creating an attachment costs far more than creating an MPI communicator, so
// that of a freed communicator is kept for the next with the same members. The job's communicator runs no call, so the
// failure of one MPI communicator affects no other.
class AttachmentPool {
 public:
  explicit AttachmentPool(Communicator job) : job_(std::make_shared<Communicator>(std::move(job))) {}

  // Collective over `world_ranks`. Throws Error.
  Attachment& create_attachment(const std::vector<int>& world_ranks, std::int64_t tag);
  // Of the unused attachments with these members, returns the one with the least tag, or null.
  Attachment* take_unused_attachment(const std::vector<int>& world_ranks);
  // It has no effect for null, or after close().
  void release_attachment(const Attachment* attachment, bool is_reusable);
  // Closes unused attachments as needed. Returns false if those in use exceed the limit of their count or size.
  bool enforce_limits();
  void close();

 private:
  // The caller holds `mutex_`. Returns false if there is none.
  bool close_oldest_unused_attachment();

  std::mutex mutex_;  // Guards the following; never held during a collective.
  std::shared_ptr<Communicator> job_;
  std::list<Attachment> attachments_;  // Unused ones are in the order of their release.
};

}  // namespace rankscan::mpi
