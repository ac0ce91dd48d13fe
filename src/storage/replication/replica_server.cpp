#include "storage/replication/replica_server.hpp"

#include <fmt/core.h>

#include <cstring>
#include <future>

#include "transport/keys.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::storage {
namespace {

constexpr std::chrono::milliseconds kClosePollInterval{10};

FileDescriptor open_listener(const protocol::Address& preferred) try {
  return transport::listen_on_any_port(preferred);
} catch (const transport::StreamError& error) {
  throw std::runtime_error(fmt::format("cannot listen for copies of the output: {}", error.what()));
}

}  // namespace

ReplicaServer::ReplicaServer(FileSystem& file_system, const std::filesystem::path& path,
                             std::chrono::nanoseconds io_timeout, std::shared_ptr<LoopReporter> reporter)
    : files_(std::make_shared<Files>(file_system, path, io_timeout)),
      io_thread_(files_->watchdog, std::move(reporter)) {}

ServerAddress ReplicaServer::listen(const Manifest& manifest, const detail::HostDescription& host) {
  const protocol::Address preferred{host.ip, host.port};
  run_id_ = manifest.run_id;
  is_closing_ = false;
  io_thread_.submit_task([files = files_, run_id = run_id_, host] {
    enter_host_thread(host.resources);
    files->writer.configure({run_id, host.has_shared_cores});
  });
  FileDescriptor listener = open_listener(preferred);
  const ServerAddress address{{preferred.ip, transport::get_bound_address(listener.get()).port},
                              transport::generate_key()};
  const auto handle_request = [this](Bytes request) {
    on_request(request);
    return std::vector<std::byte>();
  };
  // The server's threads inherit the signal mask and the cores.
  std::async(std::launch::async, [&] {
    enter_host_thread(host.resources);
    server_.emplace(std::move(listener), address.key, handle_request, transport::RequestServer::kMaxConnectionCount,
                    sizeof(ChunkHeader) + kMaxChunkBytes);
  }).get();
  return address;
}

void ReplicaServer::close() noexcept {
  is_closing_ = true;
  server_.reset();
  messages_.clear();
}

void ReplicaServer::on_request(Bytes request) {
  ChunkHeader header;
  if (request.size() < sizeof(header)) throw transport::RequestRefusal("the request has no header");
  std::memcpy(&header, request.data(), sizeof(header));
  std::unique_lock lock(mutex_);
  std::vector<std::byte> message = std::move(messages_[header.sender_id]);
  messages_.erase(header.sender_id);
  lock.unlock();
  if (header.offset == 0) {
    message = files_->message_buffers.take_buffer();
    message.clear();
  }
  if (header.offset != message.size()) throw transport::RequestRefusal("a chunk is out of order");
  message.insert(message.end(), request.begin() + sizeof(header), request.end());
  if (message.size() >= header.message_bytes) return write_message(std::move(message));
  lock.lock();
  messages_[header.sender_id] = std::move(message);
}

void ReplicaServer::write_message(std::vector<std::byte> message) {
  const auto is_valid = std::make_shared<bool>(false);
  const IoThread::Ticket ticket =
      io_thread_.submit_task([files = files_, run_id = run_id_, message = std::move(message), is_valid]() mutable {
        for (Bytes rest = message; !rest.empty();) {
          const std::optional<BlockHeader> header = files->block.decode_block(rest);
          if (!header || header->run_id != run_id) return;
          files->writer.append_block(files->block, header->partition, header->partition_count);
        }
        files->message_buffers.return_buffer(std::move(message));
        *is_valid = true;
      });
  while (!io_thread_.wait_for_task(ticket, kClosePollInterval)) {
    if (is_closing_) throw transport::RequestRefusal("its epoch has ended");
  }
  if (!*is_valid) throw transport::RequestRefusal("a block is corrupt or belongs to another run");
}

}  // namespace rankscan::storage
