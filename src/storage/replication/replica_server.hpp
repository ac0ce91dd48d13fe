// Receives other nodes' blocks over TCP, and appends them to replica files in this node's directory.
#pragma once

#include <map>
#include <mutex>

#include "context/host_description.hpp"
#include "storage/format/manifest.hpp"
#include "storage/format/part_writer.hpp"
#include "storage/io/io_thread.hpp"
#include "storage/replication/block_message.hpp"
#include "storage/replication/replica_protocol.hpp"
#include "transport/request_server.hpp"

namespace rankscan::storage {

// Its writes have threads of their own, each for a share of the partitions. If they shared those of the sends, two
// nodes could wait for each other.
class ReplicaServer {
 public:
  ReplicaServer(FileSystem& file_system, const std::filesystem::path& path, std::chrono::nanoseconds io_timeout,
                const std::shared_ptr<LoopReporter>& reporter, const std::function<LocalCellReader()>& make_cell_reader,
                ThreadAssignment threads);
  ReplicaServer(const ReplicaServer&) = delete;
  ReplicaServer& operator=(const ReplicaServer&) = delete;
  ~ReplicaServer() { close(); }

  // Listens on the TCP port of `host`, or on any port if that is taken. The server must be closed.
  ServerAddress listen(const Manifest& manifest, const detail::HostDescription& host, bool combines_partitions);
  // Does not wait for the disk.
  void close() noexcept;

  // See IoThread.
  [[nodiscard]] bool has_failed() const;
  void throw_if_failed() const;
  // See PartWriter.
  [[nodiscard]] bool take_foreign_change() noexcept;
  [[nodiscard]] bool has_foreign_change() const noexcept;

 private:
  struct FramedBlock;

  struct Files {
    Files(FileSystem& file_system, const std::filesystem::path& path, std::chrono::nanoseconds io_timeout)
        : watchdog(std::make_shared<IoWatchdog>(io_timeout)), directory(file_system, path, watchdog) {}

    void write_block(FramedBlock& framed, const RunStart& run);

    std::shared_ptr<IoWatchdog> watchdog;
    Directory directory;
    PartWriter writer{directory, PartKind::kReplica};
    BlockBuffer block;
    LocalCellReader read_cell;  // Empty if the loop has no input.
  };
  struct Writer {
    std::shared_ptr<Files> files;
    std::unique_ptr<IoThread> thread;
  };

  // Both return the reply.
  std::vector<std::byte> on_request(Bytes request);
  std::vector<std::byte> write_message(std::vector<std::byte> bytes);

  ThreadAssignment threads_;
  std::vector<Writer> writers_;
  BufferPool message_buffers_;
  RunStart run_;
  std::atomic<bool> is_closing_ = false;
  std::mutex mutex_;                                          // Guards messages_.
  std::map<std::uint64_t, std::vector<std::byte>> messages_;  // The incomplete ones, by sender.
  std::optional<transport::RequestServer> server_;
};

}  // namespace rankscan::storage
