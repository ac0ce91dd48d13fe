// What the ranks of one epoch state about the hosts that the job could finish without. A host's ranks write it into
// that epoch's shared memory, so it outlives them, and no later epoch inherits it.
#pragma once

#include <atomic>
#include <cstdint>
#include <tuple>

#include "base/field_codec.hpp"

namespace rankscan {

// Of one draining host. It covers all hosts that were draining when the ranks checked it.
enum class ReleaseState : std::uint8_t {
  kUnknown,
  kPending,  // The job still needs the host, but is finishing the tasks or copying the data that only it has.
  kRefused,  // The other hosts could not store that data.
  kGranted,
  kWaived,  // Only the agent reports it: the ranks have not answered in time, so the host leaves like a lost one.
};

struct HostRelease {
  ReleaseState state = ReleaseState::kUnknown;
  std::uint16_t machine_count = 0;  // With kGranted: how many hosts must have ranks, for the copies being written.
  // Independent of a drain: the fewest copies that the epoch's hosts have of a partition of any data set, or 0 if that
  // is unknown.
  std::uint16_t min_copy_count = 0;
  bool has_counted_copies = false;  // False if neither the host's ranks nor its SetRegistry have a count.
  // Only the agent reports it: a stage of a subgroup may still need this draining host.
  bool is_held_by_subgroup = false;

  bool operator==(const HostRelease&) const = default;
  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.state, self.machine_count, self.min_copy_count),
                          std::tuple(pack_flags(self.has_counted_copies, self.is_held_by_subgroup)));
  }
};

// What a leader knows of the copies of all data sets. It is valid for the hosts of `host_set_id`.
struct DataSetCopies {
  std::uint64_t host_set_id = 0;
  std::uint16_t min_copy_count = 0;
};

class SharedHostRelease {
 public:
  void store_state(ReleaseState state, std::uint16_t machine_count) {
    machine_count_ = machine_count;
    state_ = state;
  }
  void store_copies(const DataSetCopies& copies) {
    min_copy_count_ = copies.min_copy_count;
    host_set_id_ = copies.host_set_id;
    has_counted_copies_ = true;
  }
  // In a subgroup, whose ranks do not see the job's requests: the host is draining.
  void request_release() { is_requested_ = true; }
  [[nodiscard]] bool is_requested() const { return is_requested_; }
  // `host_set_id` is that of the epoch.
  [[nodiscard]] HostRelease load_release(std::uint64_t host_set_id) const {
    return {state_, machine_count_, host_set_id_ == host_set_id ? min_copy_count_.load() : std::uint16_t{0},
            has_counted_copies_};
  }

 private:
  std::atomic<ReleaseState> state_;
  std::atomic<std::uint16_t> machine_count_;
  std::atomic<std::uint16_t> min_copy_count_;
  std::atomic<std::uint64_t> host_set_id_;
  std::atomic<bool> has_counted_copies_;
  std::atomic<bool> is_requested_;
};

}  // namespace rankscan
