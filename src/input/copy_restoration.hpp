// Fetches the pieces of a committed set that this host lacks, or has only in damaged files.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>

#include "input/host_thread.hpp"
#include "input/remote_copies.hpp"
#include "input/set_files.hpp"
#include "input/set_record.hpp"

namespace rankscan::input {

// Stores the `missing` pieces that other hosts have, and returns the rest. It waits for hosts that do not answer, until
// the placement is outdated. Without `progress`, a stage needs the pieces: the job then shows that wait, which ends
// with the recover timeout.
std::vector<ChunkRange> copy_pieces(const RemoteCopies& remote, const std::shared_ptr<const SetPlacement>& placement,
                                    FragmentStore& store, std::vector<ChunkRange> missing,
                                    storage::RestorationProgress* progress = nullptr);

// Throws if the `missing` pieces exceed a quarter of the free space, after it has added them to any `reserved_bytes`.
void check_free_space(const storage::Directory& directory, const SetRecord& record, std::span<const ChunkRange> missing,
                      std::atomic<std::uint64_t>* reserved_bytes);

// A job for a DirectoryWorker. It returns true if the host then has all of `partitions`. A fault only causes a warning.
struct CopyRestoration {
  std::shared_ptr<SetFiles> files;
  std::shared_ptr<RemoteCopies> remote;
  std::shared_ptr<const SetRecord> record;
  std::shared_ptr<const SetPlacement> placement;
  PartitionSet partitions;
  StoreOptions options;
  // If it is set: the sum over the restorations that share one limit on their space.
  std::shared_ptr<std::atomic<std::uint64_t>> reserved_bytes{};
  // It begins at once, because the worker may start after a loop's first poll.
  std::shared_ptr<storage::RestorationProgress> progress = remote->get_client().begin_restoration();

  bool operator()(const storage::Directory& directory) const;
};

// Thread-safe. It runs the restorations that this process begins when it finds damage, on a thread of its own.
class DamageRepair {
 public:
  void start_restoration(CopyRestoration restoration);

 private:
  std::mutex mutex_;
  std::optional<DirectoryWorker> worker_;
};

}  // namespace rankscan::input
