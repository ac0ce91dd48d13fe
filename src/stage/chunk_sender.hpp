// Gives each finished chunk to the hosts that should store its partitions, while the tasks continue. It promises no
// delivery: the hosts' indices later show what is missing.
#pragma once

#include <condition_variable>
#include <deque>
#include <mutex>
#include <thread>

#include "input/chunk_builder.hpp"
#include "input/fragment_store.hpp"
#include "input/remote_copies.hpp"

namespace rankscan::stage {

// Thread-safe.
class ChunkSender {
 public:
  ChunkSender(std::shared_ptr<input::FragmentStore> store, std::shared_ptr<input::RemoteCopies> remote)
      : store_(std::move(store)), remote_(std::move(remote)) {}

  // `partitions` has those that each host of `layout` needs.
  void set_targets(std::shared_ptr<const input::HostLayout> layout, std::vector<input::PartitionSet> partitions);
  // Waits while the disk or the network is behind, unless a stop is requested.
  void send_chunk(const input::Chunk& chunk, const std::stop_token& stop_token);
  // Returns true once every message has arrived, or its host has left the job.
  bool wait_until_idle(std::chrono::nanoseconds timeout);
  // Fails once a host of the job has not taken a message within the recover timeout.
  [[nodiscard]] Status get_status() const;

 private:
  struct Targets {
    std::shared_ptr<const input::HostLayout> layout;
    std::vector<input::PartitionSet> partitions;
  };
  struct Message {
    std::uint64_t process_id = 0;
    std::vector<std::byte> request;
  };

  void enqueue_message(Message message, const detail::HostResources& resources, const std::stop_token& stop_token);
  void run_thread(const std::stop_token& stop_token);
  void deliver_message(const Message& message, const std::stop_token& stop_token) const;

  std::shared_ptr<input::FragmentStore> store_;
  std::shared_ptr<input::RemoteCopies> remote_;
  mutable std::mutex mutex_;
  std::condition_variable_any message_added_;
  std::condition_variable_any message_ended_;
  std::shared_ptr<const Targets> targets_;
  std::deque<Message> queue_;
  std::size_t pending_bytes_ = 0;  // Of the queue and the messages in flight.
  Status status_;
  std::vector<std::jthread> threads_;
};

}  // namespace rankscan::stage
