// The step loop's access to its rank's lane: the consecutive ranks that share a core. The lane's first rank is its
// leader, and the others are its followers. The rank layer implements this class.
#pragma once

#include <atomic>
#include <cstddef>
#include <cstdint>
#include <span>

#include "context/batch_chain.hpp"
#include "context/host_description.hpp"
#include "context/lane_types.hpp"
#include "context/stage_work.hpp"
#include "rankscan/communicator.hpp"

namespace rankscan::detail {

// It is valid until the communicator's next recover(). All objects of one communicator share their state.
class Lane {
 public:
  explicit Lane(Communicator& communicator);

  [[nodiscard]] const LaneGeometry& get_geometry() const noexcept { return geometry_; }
  [[nodiscard]] bool is_leader() const noexcept { return geometry_.rank_index == 0; }

  // Page-aligned memory that the lane's ranks share, at a different address in each. It is zero after connect() and
  // recover(), and only touched pages are resident. It has room for kLaneMemoryBatchCount of the longest batches with
  // BatchScope::kLane, plus kLaneMemoryBytesPerRank for each rank of the lane.
  [[nodiscard]] std::span<std::byte> get_memory() const noexcept { return memory_; }
  // The same for all ranks of the host. Stages use it. It has at least a page.
  [[nodiscard]] std::span<std::byte> get_host_memory() const;

  // Like the methods of Communicator. Every rank starts every batch and completes its request. Once the leader has a
  // value, the followers get it without sleeping. With kLedRanks they should, because an unread value is copied.
  // A leader passes the `chain` of a chained batch, which is valid until the batch has its values or has failed.
  [[nodiscard]] Request start_batch(const Batch& batch, BatchScope scope, const InputWriter& write_input,
                                    BatchPlanning planning = {}, BatchChain* chain = nullptr);
  [[nodiscard]] std::uint64_t find_max_batch_count(const Batch& batch, BatchScope scope) const;
  // Whether the batch has a plan with planning.chaining, which is faster than none. Equal on all ranks.
  [[nodiscard]] bool should_chain(const Batch& batch, BatchScope scope, BatchPlanning planning) const;

  // For the leader, after a successful wait_provisional() of a batch with BatchScope::kLedRanks: the prefix of the
  // lane's rank `rank_index`, which is empty for rank 0 of the communicator. It is valid until the request
  // completes, or a rank of the lane starts a call that does not overlap the batch.
  [[nodiscard]] std::span<const std::byte> get_rank_prefix(const Request& request, int rank_index) const;

  // In a turn, each rank of the lane runs once. The leader works, calls pass_turn(), and later wait_for_followers(). A
  // follower calls wait_for_turn(), works, and calls pass_turn(). All use the same `order`, and take the same number of
  // turns. A wait that succeeds makes the writes of the awaited ranks visible.
  //
  // A wait has the timeout of a call, and advances the calls in flight. If the communicator has failed, it returns that
  // failure. Its success is not agreed, so a collective call must follow the last turn. Never wait in an InputWriter.
  void pass_turn(TurnOrder order) noexcept;
  // `working_set` is prefetched after each context switch, together with the engine's own.
  Status wait_for_turn(TurnOrder order, std::span<const std::span<const std::byte>> working_set = {});
  // Returns once all followers have passed every turn that the leader has.
  Status wait_for_followers();

  // Advances the calls in flight without blocking. Other lanes wait for this one's leader, so the leader calls this
  // about every 200 µs of a long computation, but never in an InputWriter. The next wait reports any failure.
  void advance_calls();
  // True once the agent has begun to fail this epoch. It reads one shared word.
  [[nodiscard]] bool is_frozen() const noexcept;
  [[nodiscard]] HostDescription describe_host() const;
  // True once the agent has begun to end the epoch, so that the next call will fail. It only reads shared memory.
  [[nodiscard]] bool is_epoch_ending() const;
  // For the leader of a host's stages.
  void publish_stage_work(const StageWork& work) const;
  // While it is false, this rank sleeps in its waits at once.
  void set_spinning_enabled(bool is_enabled) const;
  // For a wait outside any call. Returns the result of ConnectOptions::on_idle, or true without one.
  [[nodiscard]] bool run_idle_callback() const;
  // False if the communicator's last call has failed or is incomplete.
  [[nodiscard]] bool has_last_call_succeeded() const;
  // Changes when a call of this process fails on any communicator. That communicator's recovery reverts the change.
  [[nodiscard]] static std::uint64_t get_failed_epoch_hash();

 private:
  Communicator& communicator_;
  LaneGeometry geometry_;
  std::span<std::byte> memory_;
  const std::atomic<std::uint64_t>* control_state_;
};

}  // namespace rankscan::detail
