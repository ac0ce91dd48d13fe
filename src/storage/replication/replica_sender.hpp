// Sends the blocks that a catalog reads to the targets of this node's transfers.
#pragma once

#include <chrono>
#include <map>

#include "base/buffer_pool.hpp"
#include "storage/catalog/file_catalog.hpp"
#include "storage/replication/replica_protocol.hpp"
#include "storage/restoration_progress.hpp"
#include "system/random_id.hpp"
#include "transport/secure_stream.hpp"

namespace rankscan::storage {

// The servers of an epoch's nodes.
struct ReplicaNetwork {
  std::uint64_t run_id = 0;
  std::vector<ServerAddress> servers;  // By node.
  std::uint32_t link_local_interface = 0;
  std::chrono::nanoseconds reply_timeout{};  // A reply can wait for a slow disk.
  std::stop_token stop_token;                // Of the epoch.
};

// Every send to some target has failed since start_time.
struct SendFailure {
  std::chrono::steady_clock::time_point start_time;
  std::string description;
};

// One thread uses it. It throws for no error of the network: a block that is not sent stays needed.
class ReplicaSender final : public BlockConsumer {
 public:
  void set_network(std::shared_ptr<const ReplicaNetwork> network);
  // Replaces the earlier ones.
  void set_transfers(std::span<const Transfer> transfers);
  // Unless it is null, `progress` records each message that a target has answered.
  void set_progress(RestorationProgress* progress) noexcept { progress_ = progress; }
  // A target that has failed gets nothing until this call.
  void retry_failed_targets();
  [[nodiscard]] std::optional<SendFailure> find_oldest_failure() const;

  [[nodiscard]] bool needs_segment(const Segment& segment) const override;
  void add_block(PartReader& reader, const StoredBlock& block, std::span<const Extent> extents) override;
  bool end_pass() override;

 private:
  // The transfers of one partition to one target.
  struct Route {
    std::uint32_t target_node = 0;
    StepSet unneeded_steps;  // Sent already, in the target's message, or in no transfer.
    // Blocks omit the input from this time on. After the target has lacked it, at least one includes it.
    std::chrono::steady_clock::time_point omission_time{};
  };
  struct AddedBlock {
    Route* route = nullptr;
    StepRange steps;
    bool omits_input = false;
  };
  struct Target {
    std::optional<transport::SecureStream> stream;
    std::optional<SendFailure> failure;
    bool is_suspended = false;
    std::vector<std::byte> message;
    std::vector<AddedBlock> blocks;  // Those of `message`.
  };

  [[nodiscard]] bool needs_steps(const Route& route, StepRange steps) const;
  void flush_message(std::uint32_t target_node);
  // Returns the reply, which is empty after a failure.
  std::vector<std::byte> send_message(std::uint32_t target_node);
  [[nodiscard]] std::vector<std::byte> send_chunks(transport::SecureStream& stream, const Target& target) const;

  std::shared_ptr<const ReplicaNetwork> network_;
  std::uint64_t sender_id_ = generate_random_id();
  std::map<std::pair<std::uint32_t, std::uint32_t>, std::vector<Route>> routes_;  // By partition count and partition.
  std::map<std::uint32_t, Target> targets_;                                       // By node.
  BufferPool message_buffers_;
  RestorationProgress* progress_ = nullptr;
  bool needs_blocks_again_ = false;  // Of this pass.
};

}  // namespace rankscan::storage
