// One host's record of the output directories of finished step loops. The launcher keeps this file in memory, so it
// outlives the ranks. They append to it. The agent adds other hosts' loops, and reads it before it reports the host's
// result. It also keeps a durable copy; see agent/holder_store.hpp.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <tuple>
#include <variant>
#include <vector>

#include "base/bytes.hpp"
#include "system/file_descriptor.hpp"

namespace rankscan {

struct OutputDirectory {
  std::uint64_t token = 0;       // Identifies its files.
  std::uint32_t first_rank = 0;  // The lowest rank that used it, in the loop's communicator.
  std::string path;              // On the host of that rank.
  bool is_lost = false;          // No host of the latest epoch has it.

  bool operator==(const OutputDirectory&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.token, self.first_rank, self.path, self.is_lost); }
};

// Every host with ranks has a copy. It replaces an entry with the same loop_id, unless that has a later epoch.
struct LoopOutput {
  std::uint64_t loop_id = 0;
  std::uint64_t run_id = 0;
  std::uint64_t recovery_count = 0;  // Of the job, when the loop completed its output.
  // For a loop on a subgroup, the job rank of its rank 0. Only that rank's host is sure to see the loop run again.
  std::optional<int> owner_rank;
  std::int64_t io_timeout_ns = 0;
  std::vector<OutputDirectory> directories;  // Empty if the job no longer depends on them.

  // Null if none is lost.
  [[nodiscard]] const OutputDirectory* find_lost_directory() const;
  bool operator==(const LoopOutput&) const = default;
  static auto get_fields(auto& self) {
    return std::tie(self.loop_id, self.run_id, self.recovery_count, self.owner_rank, self.io_timeout_ns,
                    self.directories);
  }
};

struct Mount {
  static constexpr std::uint64_t kUnverifiedId = 1;  // It differs from that of any file system, and of a missing one.

  std::string path;
  std::uint64_t file_system_id = 0;

  auto operator<=>(const Mount&) const = default;  // NOLINT(modernize-use-nullptr): a false positive.
  static auto get_fields(auto& self) { return std::tie(self.path, self.file_system_id); }
};

// Returns 0 if `root` is missing.
[[nodiscard]] std::uint64_t read_file_system_id(const std::string& root);

// This host has the files of an OutputDirectory. The program may have moved or deleted them since.
struct HeldDirectory {
  std::uint64_t token = 0;
  std::string path;
  Mount mount;
  bool is_shared = false;  // Another host has used it too.

  static auto get_fields(auto& self) { return std::tie(self.token, self.path, self.mount, self.is_shared); }
};

// Removes a HeldDirectory.
struct RevokedDirectory {
  std::uint64_t token = 0;
};

// While a loop has a directory open, only a lost disk explains its disappearance.
struct RunningDirectory {
  std::string path;
  bool is_open = false;

  static auto get_fields(auto& self) { return std::tie(self.path, self.is_open); }
};

// A rank has found at its end that the file system of a HeldDirectory is gone.
struct DiskLoss {
  std::string path;

  static auto get_fields(auto& self) { return std::tie(self.path); }
};

// This host may be in the majority that keeps a LoopOutput for the job, so it hands that over even without ranks.
struct RetainedLoop {
  std::uint64_t loop_id = 0;
};

using HolderEntry = std::variant<LoopOutput, HeldDirectory, RevokedDirectory, RunningDirectory, DiskLoss, RetainedLoop>;

struct HolderState {
  std::map<std::uint64_t, LoopOutput> loops;                // By loop_id.
  std::map<std::uint64_t, HeldDirectory> held_directories;  // By token.
  std::set<std::uint64_t> revoked_tokens;  // Of directories that this host held on a disk that it has lost.
  std::set<std::string> running_paths;
  std::optional<DiskLoss> disk_loss;
  std::set<std::uint64_t> retained_loop_ids;

  void apply_entry(HolderEntry entry);
  // `bytes` are those of a HolderFile, and may have damaged frames. Returns the offset after the last intact one.
  std::size_t apply_frames(Bytes bytes);
  // True if output is lost with a disk of this host, and not only because another host has left.
  [[nodiscard]] bool has_lost_own_directory() const;
  // The held directories on which the job depends, and which no other host has used.
  [[nodiscard]] std::vector<HeldDirectory> list_unshared_directories() const;
};

// Thread-safe. Several processes may use one file, and any of them may be killed in a write.
class HolderFile {
 public:
  // For the launcher.
  static FileDescriptor create_file();
  static std::string get_path(pid_t launcher, const FileDescriptor& file);

  // If `path` is not such a file, the entries stay in this process. That is the case under another launcher, and for a
  // rank in another user or process namespace.
  explicit HolderFile(std::string path);

  [[nodiscard]] bool is_shared() const { return !path_.empty(); }
  // True if the file was shared and can no longer be opened, as when its launcher has died. False if this process has
  // changed its user or group, or its root to one without /proc.
  [[nodiscard]] bool is_orphaned() const;
  [[nodiscard]] bool has_entries() const;
  [[nodiscard]] std::size_t get_byte_count() const;  // 0 unless the file is shared.
  // These throw Error(kResourceExhausted).
  [[nodiscard]] std::vector<std::byte> read_bytes(std::size_t offset) const;
  void append_entries(std::span<const HolderEntry> entries);
  [[nodiscard]] HolderState load_state();
  [[nodiscard]] std::optional<LoopOutput> find_loop(std::uint64_t loop_id);
  [[nodiscard]] bool is_loop_retained(std::uint64_t loop_id);

 private:
  void load_new_entries();

  std::string path_;
  uid_t user_id_ = ::geteuid();
  gid_t group_id_ = ::getegid();
  mutable std::mutex mutex_;
  HolderState state_;
  std::size_t loaded_bytes_ = 0;
};

// Returns the first offset from `offset` on at which a frame can begin.
std::size_t align_holder_frame(std::size_t offset);

// These return the message of the error.
std::string describe_lost_output(const std::string& loop_name, const OutputDirectory& directory);
std::string describe_disk_loss(const DiskLoss& loss);
// Returns nullopt if a host with `ranks` knows of no lost output.
std::optional<std::string> find_lost_output(const HolderState& state, std::span<const int> ranks);

}  // namespace rankscan
