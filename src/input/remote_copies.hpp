// The copies that other hosts have of one data set.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <set>

#include "input/copy_client.hpp"

namespace rankscan::input {

// Thread-safe.
class RemoteCopies {
 public:
  explicit RemoteCopies(std::shared_ptr<CopyClient> client) : client_(std::move(client)) {}

  [[nodiscard]] CopyClient& get_client() const noexcept { return *client_; }
  [[nodiscard]] std::uint64_t get_set_id() const noexcept { return set_id_; }
  void assign_set_id(std::uint64_t set_id) noexcept { set_id_ = set_id; }
  // Null until the ranks have agreed on one.
  [[nodiscard]] std::shared_ptr<const SetPlacement> get_placement() const;
  void set_placement(std::shared_ptr<const HostLayout> layout, std::vector<HostCopies> copies,
                     std::uint64_t partition_count);
  // Ends the transfers that depend on the current placement.
  void outdate_placement();

  // See LeaderOptions::recompute_data_set.
  void allow_recomputation() noexcept { can_recompute_ = true; }
  // Returns false unless it is allowed. The request takes effect in the next recovery.
  bool request_recomputation() noexcept { return has_recomputation_request_ = can_recompute_.load(); }
  bool take_recomputation_request() noexcept { return has_recomputation_request_.exchange(false); }

 private:
  std::shared_ptr<CopyClient> client_;
  std::atomic<std::uint64_t> set_id_ = 0;
  std::atomic<bool> can_recompute_ = false;
  std::atomic<bool> has_recomputation_request_ = false;
  mutable std::mutex mutex_;
  std::shared_ptr<const SetPlacement> placement_;
  std::stop_source replacement_source_;
};

// Asks the hosts of one placement for some pieces. One thread at a time may use it.
class PieceFetch {
 public:
  using FragmentVisitor = std::function<void(const FragmentView& fragment)>;

  // Fetches of the same partitions with different values of `seed` ask equal hosts in different orders.
  PieceFetch(const RemoteCopies& remote, std::shared_ptr<const SetPlacement> placement, std::uint64_t seed = 0)
      : remote_(remote), placement_(std::move(placement)), seed_(seed) {}

  [[nodiscard]] const std::shared_ptr<const SetPlacement>& get_placement() const noexcept { return placement_; }
  // Asks each host that has listed such partitions, and has not answered an earlier call. With `asks_all_hosts` it then
  // asks the others, which may have replaced a lost copy. It passes verified fragments to `visit`, and removes their
  // pieces from `missing`. Returns true if no piece is missing, or all those hosts have answered.
  bool ask_hosts(std::vector<ChunkRange>& missing, bool asks_all_hosts, const FragmentVisitor& visit,
                 const std::stop_token& stop_token);
  // "; host N: ERROR" for the first few hosts that have not answered, or have a damaged copy.
  [[nodiscard]] std::string describe_errors() const;

 private:
  struct HostState {
    bool has_answered = false;
    Nanoseconds idle_timeout_ns = 500'000'000;  // Two stalled hosts then fit the default call timeout.
    std::string error;
  };

  [[nodiscard]] std::vector<std::size_t> order_hosts(const PartitionSet& partitions, bool asks_all_hosts) const;
  void ask_host(std::size_t host, std::vector<ChunkRange>& missing, const FragmentVisitor& visit,
                const std::stop_token& stop_token);

  const RemoteCopies& remote_;
  std::shared_ptr<const SetPlacement> placement_;
  std::uint64_t seed_;
  std::map<std::size_t, HostState> hosts_;
};

}  // namespace rankscan::input
