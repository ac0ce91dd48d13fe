#include "stage/chunk_sender.hpp"

#include <fmt/core.h>

#include "base/job_scale.hpp"
#include "input/host_thread.hpp"
#include "input/linked_stop_source.hpp"
#include "loop/exception_status.hpp"
#include "transport/request_server.hpp"

namespace rankscan::stage {
namespace {

constexpr std::size_t kMaxPendingBytes = 4 * input::kMaxChunkBytes;
constexpr std::size_t kMinMessageBytes = std::size_t{256} << 10U;
// The receiver has a buffer for each sender's message. A single chunk can exceed it.
constexpr std::size_t kMaxBatchBytes = std::size_t{512} << 10U;
// A receiver waits for its disk. A recovery ends the wait for a host that has failed.
constexpr Nanoseconds kIdleTimeoutNs = 10'000'000'000;

// Each has one message in flight. Together they fill a link whose round trip is several milliseconds, although more
// hosts have shorter messages.
std::size_t choose_thread_count(std::size_t host_count) { return std::clamp<std::size_t>(host_count / 16, 8, 32); }

// It bounds the rate of the messages that are sent before they are full. A large job has more of them than of full
// ones.
std::chrono::nanoseconds choose_max_queue_time(std::size_t host_count) {
  return is_large_job(host_count) ? static_cast<int>(host_count) * std::chrono::milliseconds(32)
                                  : std::chrono::milliseconds(250);
}

}  // namespace

// A thread that has seen the request starts no other thread.
ChunkSender::~ChunkSender() {
  const std::scoped_lock lock(mutex_);
  for (std::jthread& thread : threads_) thread.request_stop();
}

void ChunkSender::set_targets(std::shared_ptr<const input::HostLayout> layout,
                              std::vector<input::PartitionSet> partitions) {
  const std::scoped_lock lock(mutex_);
  targets_ = std::make_shared<const Targets>(Targets{std::move(layout), std::move(partitions)});
}

void ChunkSender::send_chunk(const input::Chunk& chunk, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  const std::shared_ptr<const Targets> targets = targets_;
  lock.unlock();
  const input::HostLayout& layout = *targets->layout;
  // Hosts that began with the same receiver would all overload that one.
  for (std::size_t offset = 0; offset < layout.leaders.size(); ++offset) {
    const std::size_t host = (chunk.descriptor.id % layout.leaders.size() + offset) % layout.leaders.size();
    std::vector<std::byte> fragments = chunk.encode_fragments(targets->partitions[host], buffer_pool_);
    if (fragments.empty()) continue;
    if (host != layout.own_index) {
      enqueue_part(layout.leaders[host].process_id, std::move(fragments), stop_token);
      continue;
    }
    try {
      store_->append_fragments(fragments, stop_token);
    } catch (const std::runtime_error&) {
      // It is the host's fault and not the task's. The leader gets it when it polls the store.
      continue;
    }
    buffer_pool_.return_buffer(std::move(fragments));
  }
}

void ChunkSender::enqueue_part(std::uint64_t process_id, std::vector<std::byte> part,
                               const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (pending_bytes_ >= kMaxPendingBytes) schedule_queues(Clock::now());
  if (!message_ended_.wait(lock, stop_token, [this] { return pending_bytes_ < kMaxPendingBytes; })) return;
  ReceiverQueue& queue = queues_[process_id];
  if (queue.parts.empty()) queue.first_time = Clock::now();
  pending_bytes_ += part.size();
  queue.byte_count += part.size();
  queue.parts.push_back(std::move(part));
  schedule_if_due(process_id, queue);
}

void ChunkSender::schedule_if_due(std::uint64_t process_id, ReceiverQueue& queue) {
  if (queue.is_scheduled || queue.parts.empty()) return;
  if (queue.byte_count < kMinMessageBytes && queue.first_time > due_time_) return;
  queue.is_scheduled = true;
  ready_receivers_.push_back(process_id);
  if (threads_.size() < std::min(++scheduled_count_, choose_thread_count(queues_.size()))) {
    threads_.emplace_back([this, resources = targets_->layout->own_host.resources](const std::stop_token& stop_token) {
      input::enter_host_thread(resources);
      run_thread(stop_token);
    });
  }
  receiver_scheduled_.notify_one();
}

// Hosts that began with the same receiver would all overload that one.
void ChunkSender::schedule_queues(Clock::time_point due_time) {
  due_time_ = std::max(due_time_, due_time);
  if (queues_.empty()) return;
  auto entry = queues_.upper_bound(targets_->layout->leaders[targets_->layout->own_index].process_id);
  for (std::size_t count = 0; count < queues_.size(); ++count, ++entry) {
    if (entry == queues_.end()) entry = queues_.begin();
    schedule_if_due(entry->first, entry->second);
  }
}

void ChunkSender::poll_queues(bool is_flushing) {
  const std::scoped_lock lock(mutex_);
  schedule_queues(is_flushing ? Clock::now() : Clock::now() - choose_max_queue_time(queues_.size()));
}

void ChunkSender::run_thread(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (receiver_scheduled_.wait(lock, stop_token, [this] { return !ready_receivers_.empty(); }) &&
         !stop_token.stop_requested()) {
    const std::uint64_t process_id = ready_receivers_.front();
    ready_receivers_.pop_front();
    ReceiverQueue& queue = queues_[process_id];
    std::vector<std::vector<std::byte>> parts;
    std::size_t byte_count = 0;
    for (; !queue.parts.empty() && byte_count < kMaxBatchBytes; queue.parts.pop_front()) {
      byte_count += parts.emplace_back(std::move(queue.parts.front())).size();
    }
    queue.byte_count -= byte_count;
    lock.unlock();
    const Status status = send_message(process_id, parts, stop_token);
    for (std::vector<std::byte>& part : parts) buffer_pool_.return_buffer(std::move(part));
    lock.lock();
    if (status_.ok()) status_ = status;
    pending_bytes_ -= byte_count;
    queue.is_scheduled = false;
    --scheduled_count_;
    if (!stop_token.stop_requested()) schedule_if_due(process_id, queue);
    message_ended_.notify_all();
  }
}

Status ChunkSender::send_message(std::uint64_t process_id, std::span<const std::vector<std::byte>> parts,
                                 const std::stop_token& stop_token) const try {
  deliver_message(process_id, std::vector<Bytes>(parts.begin(), parts.end()), stop_token);
  return {};
} catch (const Error& error) {
  return error.status();
} catch (const std::exception&) {
  return loop::convert_current_exception(StatusCode::kResourceExhausted);
}

void ChunkSender::deliver_message(std::uint64_t process_id, std::span<const Bytes> parts,
                                  const std::stop_token& stop_token) const {
  input::BlockedTransfer blocked(remote_->get_client());
  while (!stop_token.stop_requested()) {
    const std::shared_ptr<const input::SetPlacement> placement = remote_->get_placement();
    const input::HostLayout& layout = *placement->layout;
    const std::size_t host = layout.find_host(process_id);
    if (host == layout.leaders.size()) return;
    const input::ServerAddress& server = placement->copies[host].server;
    const input::LinkedStopSource transfer(stop_token, placement->replacement_token);
    std::string error_text;
    try {
      if (!transfer.get_token().stop_requested()) {
        remote_->get_client().send_request(server, layout.own_host.link_local_interface, parts,
                                           {remote_->get_set_id(), input::RequestKind::kStore},
                                           {kIdleTimeoutNs, transfer.get_token()});
        return;
      }
    } catch (const transport::RequestRefusal& refusal) {
      error_text = refusal.what();
    } catch (const transport::StreamError& error) {
      error_text = fmt::format("TCP port {}: {}", server.address.port, error.what());
    }
    if (transfer.get_token().stop_requested()) {
      blocked.wait({}, kNever, stop_token);
      continue;
    }
    blocked.wait(fmt::format("host {} cannot send its part of the data set to host {}: {}",
                             layout.leaders[layout.own_index].host_id, layout.leaders[host].host_id, error_text),
                 layout.own_host.resources.recover_timeout_ns, transfer.get_token());
  }
}

bool ChunkSender::wait_until_idle(std::chrono::nanoseconds timeout) {
  std::unique_lock lock(mutex_);
  schedule_queues(Clock::now());
  return message_ended_.wait_for(lock, timeout, [this] { return pending_bytes_ == 0; });
}

Status ChunkSender::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

}  // namespace rankscan::stage
