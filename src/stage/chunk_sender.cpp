#include "stage/chunk_sender.hpp"

#include <fmt/core.h>

#include "input/host_thread.hpp"
#include "input/linked_stop_source.hpp"
#include "loop/exception_status.hpp"
#include "transport/request_server.hpp"

namespace rankscan::stage {
namespace {

// Each has one message in flight. Together they fill a link whose round trip is several milliseconds.
constexpr std::size_t kThreadCount = 8;
constexpr std::size_t kMaxPendingBytes = 3 * input::kMaxChunkBytes;
// A receiver waits for its disk. A recovery ends the wait for a host that has failed.
constexpr Nanoseconds kIdleTimeoutNs = 10'000'000'000;

}  // namespace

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
    std::vector<std::byte> fragments = chunk.encode_fragments(targets->partitions[host], store_->get_buffer_pool());
    if (fragments.empty()) continue;
    if (host != layout.own_index) {
      input::append_request_trailer(fragments, remote_->get_set_id(), input::RequestKind::kStore);
      enqueue_message({layout.leaders[host].process_id, std::move(fragments)}, layout.own_host.resources, stop_token);
    } else {
      try {
        store_->append_fragments(std::move(fragments), stop_token);
      } catch (const std::runtime_error&) {
        // It is the host's fault and not the task's. The leader gets it when it polls the store.
        continue;
      }
    }
  }
}

void ChunkSender::enqueue_message(Message message, const detail::HostResources& resources,
                                  const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  if (!message_ended_.wait(lock, stop_token, [this] { return pending_bytes_ < kMaxPendingBytes; })) return;
  pending_bytes_ += message.request.size();
  queue_.push_back(std::move(message));
  if (threads_.size() < kThreadCount) {
    threads_.emplace_back([this, resources](const std::stop_token& thread_stop_token) {
      input::enter_host_thread(resources);
      run_thread(thread_stop_token);
    });
  }
  message_added_.notify_one();
}

void ChunkSender::run_thread(const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  while (message_added_.wait(lock, stop_token, [this] { return !queue_.empty(); }) && !stop_token.stop_requested()) {
    Message message = std::move(queue_.front());
    queue_.pop_front();
    lock.unlock();
    Status status;
    try {
      deliver_message(message, stop_token);
    } catch (const Error& error) {
      status = error.status();
    } catch (const std::exception&) {
      status = loop::convert_current_exception(StatusCode::kResourceExhausted);
    }
    const std::size_t byte_count = message.request.size();
    store_->get_buffer_pool().return_buffer(std::move(message.request));
    lock.lock();
    if (status_.ok()) status_ = status;
    pending_bytes_ -= byte_count;
    message_ended_.notify_all();
  }
}

void ChunkSender::deliver_message(const Message& message, const std::stop_token& stop_token) const {
  input::BlockedTransfer blocked(remote_->get_client());
  while (!stop_token.stop_requested()) {
    const std::shared_ptr<const input::SetPlacement> placement = remote_->get_placement();
    const input::HostLayout& layout = *placement->layout;
    const std::size_t host = layout.find_host(message.process_id);
    if (host == layout.leaders.size()) return;
    const input::ServerAddress& server = placement->copies[host].server;
    const input::LinkedStopSource transfer(stop_token, placement->replacement_token);
    std::string error_text;
    try {
      if (!transfer.get_token().stop_requested()) {
        remote_->get_client().send_request(server, layout.own_host.link_local_interface, message.request,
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
  return message_ended_.wait_for(lock, timeout, [this] { return pending_bytes_ == 0; });
}

Status ChunkSender::get_status() const {
  const std::scoped_lock lock(mutex_);
  return status_;
}

}  // namespace rankscan::stage
