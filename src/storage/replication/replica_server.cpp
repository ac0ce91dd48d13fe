#include "storage/replication/replica_server.hpp"

#include <fmt/core.h>

#include <algorithm>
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

struct ReplicaServer::FramedBlock {
  enum class Outcome : std::uint8_t { kLacksInput, kWritten, kInvalid };  // The first two are bytes of the reply.

  Bytes bytes;
  bool omits_input = false;
  std::size_t thread_index = 0;
  Outcome outcome = Outcome::kInvalid;
};

ReplicaServer::ReplicaServer(FileSystem& file_system, const std::filesystem::path& path,
                             std::chrono::nanoseconds io_timeout, const std::shared_ptr<LoopReporter>& reporter,
                             const std::function<LocalCellReader()>& make_cell_reader, ThreadAssignment threads)
    : threads_(threads), writers_(threads.thread_count) {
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

ServerAddress ReplicaServer::listen(const Manifest& manifest, const detail::HostDescription& host,
                                    bool combines_partitions) {
  const protocol::Address preferred{host.ip, host.port};
  run_ = manifest.get_start();
  is_closing_ = false;
  for (const Writer& writer : writers_) {
    writer.thread->submit_task([files = writer.files, run = run_, host, combines_partitions] {
      enter_host_thread(host.resources);
      files->writer.configure(
          {.run = run, .uses_direct_io = host.has_shared_cores, .combines_partitions = combines_partitions});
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
    message = message_buffers_.take_buffer();
    message.clear();
  }
  if (header.offset != message.size()) throw transport::RequestRefusal("a chunk is out of order");
  message.insert(message.end(), request.begin() + sizeof(header), request.end());
  if (message.size() >= header.message_bytes) return write_message(std::move(message));
  lock.lock();
  messages_[header.sender_id] = std::move(message);
  return {};
}

std::vector<std::byte> ReplicaServer::write_message(std::vector<std::byte> bytes) {
  struct Message {
    std::vector<std::byte> bytes;
    std::vector<FramedBlock> blocks{};
  };
  const auto message = std::make_shared<Message>(Message{std::move(bytes)});
  std::map<std::size_t, IoThread::Ticket> tickets;  // By thread.
  for (Bytes rest = message->bytes; !rest.empty();) {
    struct {
      BlockFrame frame;
      BlockHeader header;
    } start;
    if (rest.size() >= sizeof start) std::memcpy(&start, rest.data(), sizeof start);
    if (start.frame.byte_count < sizeof start.header || start.frame.byte_count > rest.size() - sizeof start.frame)
      throw transport::RequestRefusal("a block is truncated");
    const std::size_t thread_index = threads_.find_thread(start.header.partition);
    message->blocks.push_back(
        {rest.subspan(sizeof start.frame, start.frame.byte_count), start.frame.omits_input != 0, thread_index});
    tickets.try_emplace(thread_index);
    rest = rest.subspan(sizeof start.frame + start.frame.byte_count);
  }
  for (auto& [thread_index, ticket] : tickets) {
    const Writer& writer = writers_[thread_index];
    ticket = writer.thread->submit_task([files = writer.files, run = run_, message, index = thread_index] {
      for (FramedBlock& block : message->blocks) {
        if (block.thread_index == index) files->write_block(block, run);
      }
    });
  }
  for (const auto& [thread_index, ticket] : tickets) {
    while (!writers_[thread_index].thread->wait_for_task(ticket, kClosePollInterval)) {
      if (is_closing_) throw transport::RequestRefusal("its epoch has ended");
    }
  }
  std::vector<std::byte> reply;
  for (const FramedBlock& block : message->blocks) {
    if (block.outcome == FramedBlock::Outcome::kInvalid)
      throw transport::RequestRefusal("a block is corrupt or belongs to another run");
    reply.push_back(static_cast<std::byte>(block.outcome));
  }
  message_buffers_.return_buffer(std::move(message->bytes));
  return reply;
}

void ReplicaServer::Files::write_block(FramedBlock& framed, const RunStart& run) {
  const std::optional<ReceivedBlock> received =
      take_block_message(framed.bytes, framed.omits_input ? &read_cell : nullptr, block);
  if (!received) return;
  const BlockHeader& header = received->header;
  if (header.run_id != run.run_id || header.group_host_count != run.group_host_count) return;
  if (received->is_intact) {
    writer.append_block(block, header.partition, header.partition_count);
    framed.outcome = FramedBlock::Outcome::kWritten;
  } else if (framed.omits_input) {
    framed.outcome = FramedBlock::Outcome::kLacksInput;
  }
}

}  // namespace rankscan::storage
