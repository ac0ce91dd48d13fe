#include "storage/replication/replica_server.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstring>
#include <future>

#include "base/field_codec.hpp"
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
                             std::chrono::nanoseconds io_timeout, const std::shared_ptr<LoopReporter>& reporter,
                             const std::function<LocalCellReader()>& make_cell_reader, std::size_t thread_count)
    : writers_(thread_count) {
  for (Writer& writer : writers_) {
    writer.files = std::make_shared<Files>(file_system, path, io_timeout);
    if (make_cell_reader) writer.files->read_cell = make_cell_reader();
    writer.thread = std::make_unique<IoThread>(writer.files->watchdog, reporter);
  }
}

bool ReplicaServer::has_failed() const {
  return std::ranges::any_of(writers_, [](const Writer& writer) { return writer.thread->has_failed(); });
}

void ReplicaServer::throw_if_failed() const {
  for (const Writer& writer : writers_) writer.thread->throw_if_failed();
}

bool ReplicaServer::take_foreign_change() noexcept {
  return std::ranges::count_if(writers_, [](Writer& writer) { return writer.files->writer.take_foreign_change(); }) > 0;
}

bool ReplicaServer::has_foreign_change() const noexcept {
  return std::ranges::any_of(writers_, [](const Writer& writer) { return writer.files->writer.has_foreign_change(); });
}

ServerAddress ReplicaServer::listen(const Manifest& manifest, const detail::HostDescription& host) {
  const protocol::Address preferred{host.ip, host.port};
  run_ = manifest.get_start();
  is_closing_ = false;
  for (const Writer& writer : writers_) {
    writer.thread->submit_task([files = writer.files, run = run_, host] {
      enter_host_thread(host.resources);
      files->writer.configure({run, host.has_shared_cores});
    });
  }
  FileDescriptor listener = open_listener(preferred);
  const ServerAddress address{{preferred.ip, transport::get_bound_address(listener.get()).port},
                              transport::generate_key()};
  const auto handle_request = [this](Bytes request) { return on_request(request); };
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

std::vector<std::byte> ReplicaServer::on_request(Bytes request) {
  ChunkHeader header;
  if (request.size() < sizeof(header)) throw transport::RequestRefusal("the request has no header");
  std::memcpy(&header, request.data(), sizeof(header));
  std::unique_lock lock(mutex_);
  std::vector<std::byte> message = std::move(messages_[header.sender_id]);
  messages_.erase(header.sender_id);
  lock.unlock();
  if (header.offset == 0) {
    message = message_buffers_->take_buffer();
    message.clear();
  }
  if (header.offset != message.size()) throw transport::RequestRefusal("a chunk is out of order");
  message.insert(message.end(), request.begin() + sizeof(header), request.end());
  if (message.size() >= header.message_bytes) return write_message(std::move(message), header.omits_input != 0);
  lock.lock();
  messages_[header.sender_id] = std::move(message);
  return {};
}

std::vector<std::byte> ReplicaServer::write_message(std::vector<std::byte> message, bool omits_input) {
  BlockHeader first_header;
  if (message.size() < sizeof first_header) throw transport::RequestRefusal("the message has no block");
  std::memcpy(&first_header, message.data(), sizeof first_header);
  const Writer& writer = writers_[first_header.partition % writers_.size()];
  const auto reply = std::make_shared<std::optional<std::vector<std::byte>>>();
  const IoThread::Ticket ticket =
      writer.thread->submit_task([files = writer.files, buffers = message_buffers_, run = run_,
                                  message = std::move(message), omits_input, reply]() mutable {
        *reply = files->write_blocks(message, run, omits_input);
        buffers->return_buffer(std::move(message));
      });
  while (!writer.thread->wait_for_task(ticket, kClosePollInterval)) {
    if (is_closing_) throw transport::RequestRefusal("its epoch has ended");
  }
  if (!*reply) throw transport::RequestRefusal("a block is corrupt or belongs to another run");
  return std::move(**reply);
}

std::optional<std::vector<std::byte>> ReplicaServer::Files::write_blocks(Bytes message, const RunStart& run,
                                                                         bool omits_input) {
  while (!message.empty()) {
    const std::optional<ReceivedBlock> received =
        take_block_message(message, omits_input ? &read_cell : nullptr, block);
    if (!received) return std::nullopt;
    const BlockHeader& header = received->header;
    if (header.run_id != run.run_id || header.group_host_count != run.group_host_count) return std::nullopt;
    if (!received->is_intact) return omits_input ? std::optional(encode_fields(header.first_step)) : std::nullopt;
    writer.append_block(block, header.partition, header.partition_count);
  }
  return std::vector<std::byte>();
}

}  // namespace rankscan::storage
