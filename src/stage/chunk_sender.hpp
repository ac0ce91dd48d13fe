// Gives each finished chunk to the hosts that should store its partitions, while the tasks continue. It promises no
// delivery: the hosts' indices later show what is missing.
//
// Each receiver has a queue of its own, and one message in flight. So a slow one delays neither the others nor the
// tasks, until its queue has all the memory. Small fragments wait for further ones, since a message costs as much as
// tens of kilobytes.
#pragma once

#include <condition_variable>
#include <deque>
#include <map>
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
  ChunkSender(const ChunkSender&) = delete;
  ChunkSender& operator=(const ChunkSender&) = delete;
  ~ChunkSender();

  // `partitions` has those that each host of `layout` needs.
  void set_targets(std::shared_ptr<const input::HostLayout> layout, std::vector<input::PartitionSet> partitions);
  // Waits while the disk or the network is behind, unless a stop is requested.
  void send_chunk(const input::Chunk& chunk, const std::stop_token& stop_token);
  // Call it periodically. Sends the fragments that have waited long enough, or with `is_flushing` all.
  void poll_queues(bool is_flushing);
  // Returns true once every fragment has arrived, or its host has left the job.
  bool wait_until_idle(std::chrono::nanoseconds timeout);
  // Fails once a host of the job has not taken a message within the recover timeout.
  [[nodiscard]] Status get_status() const;

 private:
  using Clock = std::chrono::steady_clock;

  struct Targets {
    std::shared_ptr<const input::HostLayout> layout;
    std::vector<input::PartitionSet> partitions;
  };
  struct ReceiverQueue {
    std::deque<std::vector<std::byte>> parts;
    std::size_t byte_count = 0;
    Clock::time_point first_time;  // At which it has last been empty.
    bool is_scheduled = false;     // It is in ready_receivers_, or has a message in flight.
  };

  void enqueue_part(std::uint64_t process_id, std::vector<std::byte> part, const std::stop_token& stop_token);
  // These two need the mutex.
  void schedule_if_due(std::uint64_t process_id, ReceiverQueue& queue);
  void schedule_queues(Clock::time_point due_time);
  void run_thread(const std::stop_token& stop_token);
  [[nodiscard]] Status send_message(std::uint64_t process_id, std::span<const std::vector<std::byte>> parts,
                                    const std::stop_token& stop_token) const;
  void deliver_message(std::uint64_t process_id, std::span<const Bytes> parts, const std::stop_token& stop_token) const;

  std::shared_ptr<input::FragmentStore> store_;
  std::shared_ptr<input::RemoteCopies> remote_;
  input::BufferPool buffer_pool_;
  mutable std::mutex mutex_;
  std::condition_variable_any receiver_scheduled_;
  std::condition_variable_any message_ended_;
  std::shared_ptr<const Targets> targets_;
  std::map<std::uint64_t, ReceiverQueue> queues_;  // By the receiver's process id.
  std::deque<std::uint64_t> ready_receivers_;
  std::size_t scheduled_count_ = 0;
  Clock::time_point due_time_;     // A queue whose first_time is not later is sent, whatever its size.
  std::size_t pending_bytes_ = 0;  // Of the queues and the messages in flight.
  Status status_;
  std::vector<std::jthread> threads_;
};

}  // namespace rankscan::stage
