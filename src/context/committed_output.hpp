// What a step loop tells its job after it has committed its output: which hosts store the copies.
#pragma once

#include <cstdint>
#include <string>
#include <tuple>
#include <vector>

#include "base/field_codec.hpp"

namespace rankscan {

// One file system of a host, for the lifetime of one launcher. A later launcher may have an empty disk, so it is
// another StorageHost, even with the same state directory.
struct StorageHost {
  static constexpr std::uint64_t kNoLauncher = 0;
  static constexpr std::uint64_t kNoDisk = 0;  // The launcher's mount namespace does not have the file system.

  int host_id = 0;
  std::uint64_t launcher_id = kNoLauncher;
  std::uint64_t disk_id = kNoDisk;  // See read_disk_id.

  auto operator<=>(const StorageHost&) const = default;  // NOLINT(modernize-use-nullptr): a false positive.
  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.host_id, self.launcher_id), std::tuple(mark_added_in<5>(self.disk_id)));
  }
};

// The hosts that store one range of the output. The range is lost once all of them have left the job.
using CopySet = std::vector<StorageHost>;

struct CommittedOutput {
  std::uint64_t output_id = 0;     // Equal only for the same output, whose later commit replaces the earlier one.
  std::string name;                // For messages.
  std::vector<CopySet> copy_sets;  // Empty for a shared directory.
  bool is_maintained = false;      // The program still replaces lost copies, and will commit again.
};

// A compact encoding of copy sets that depends neither on their order nor on repetitions.
class CopyTable {
 public:
  CopyTable() = default;
  explicit CopyTable(std::vector<CopySet> copy_sets);

  [[nodiscard]] bool is_empty() const { return host_indexes_.empty(); }
  // An index that is out of range, as in a malformed message, contributes no host to its set.
  [[nodiscard]] std::vector<CopySet> list_copy_sets() const;
  [[nodiscard]] bool has_launcher(std::uint64_t launcher_id) const;
  [[nodiscard]] const std::vector<StorageHost>& get_hosts() const { return hosts_; }
  // The host's entries stay for messages, but match no launcher.
  void revoke_host(int host_id);

  bool operator==(const CopyTable&) const = default;
  static auto get_fields(auto& self) { return std::tuple(Packed(self.hosts_), Packed(self.host_indexes_)); }

 private:
  static constexpr int kEndOfSet = -1;

  std::vector<StorageHost> hosts_;
  std::vector<int> host_indexes_;  // Into hosts_. kEndOfSet follows each set.
};

// A CommittedOutput on its way from a rank to the job's membership.
struct OutputReport {
  std::uint64_t output_id = 0;
  std::string name;
  CopyTable copies;
  bool is_maintained = false;

  bool operator==(const OutputReport&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.output_id, self.name, self.copies, self.is_maintained); }
};

}  // namespace rankscan
