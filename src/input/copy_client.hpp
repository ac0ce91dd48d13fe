// One process's connections to the servers of other hosts, and its transfers that wait for a host or a disk.
#pragma once

#include <list>
#include <map>
#include <mutex>
#include <optional>
#include <string>

#include "input/copy_protocol.hpp"
#include "input/host_layout.hpp"
#include "input/work_meter.hpp"
#include "storage/restoration_progress.hpp"
#include "transport/request_server.hpp"

namespace rankscan::input {

// The connections that a leader of a job of `host_count` hosts may keep in each direction. It raises the process's soft
// limit of descriptors if that is too low for them, as far as the hard limit allows.
std::size_t reserve_connections(std::size_t host_count);

// Thread-safe.
class CopyClient {
 public:
  void set_max_idle_stream_count(std::size_t count);
  // Sends the concatenation of `body`, and `trailer`. Throws transport::StreamError or transport::RequestRefusal.
  std::vector<std::byte> send_request(const ServerAddress& server, std::uint32_t link_local_interface,
                                      std::span<const Bytes> body, const RequestTrailer& trailer,
                                      const transport::WaitLimit& limit);
  [[nodiscard]] WorkMeter& get_work_meter() noexcept { return work_meter_; }
  // True if the server's latest request has failed, and not long ago.
  [[nodiscard]] bool is_suspected(const ServerAddress& server) const;

  // The description of any BlockedTransfer, or an empty string.
  [[nodiscard]] std::string describe_blocked_transfer() const;
  // For one CopyRestoration job, which counts as advancing from now on, until the result is destroyed.
  [[nodiscard]] std::shared_ptr<storage::RestorationProgress> begin_restoration();
  [[nodiscard]] bool is_any_restoration_advancing() const;

 private:
  friend class BlockedTransfer;

  struct IdleStream {
    protocol::Key key;  // It identifies the server.
    transport::SecureStream stream;
  };

  // Returns the oldest one.
  [[nodiscard]] std::optional<transport::SecureStream> take_idle_stream(const protocol::Key& key);
  std::vector<std::byte> exchange_messages(transport::SecureStream stream, const protocol::Key& key,
                                           std::span<const Bytes> body, const RequestTrailer& trailer,
                                           const transport::WaitLimit& limit);

  WorkMeter work_meter_;
  mutable std::mutex mutex_;
  std::size_t max_idle_stream_count_ = transport::RequestServer::kMaxConnectionCount;
  std::list<IdleStream> idle_streams_;                                               // The oldest first.
  std::multimap<protocol::Key, std::list<IdleStream>::iterator> idle_stream_index_;  // Equal keys have the same order.
  std::map<protocol::Key, Nanoseconds> failure_times_;
  std::map<const void*, std::string> blocked_transfers_;
  std::vector<std::weak_ptr<storage::RestorationProgress>> restorations_;
};

// A transfer for which no host answers. The ranks' next round reports it, unless its description is empty.
class BlockedTransfer {
 public:
  explicit BlockedTransfer(CopyClient& client) : client_(client) {}
  BlockedTransfer(const BlockedTransfer&) = delete;
  BlockedTransfer& operator=(const BlockedTransfer&) = delete;
  ~BlockedTransfer();

  // Sleeps before the next attempt. Throws Error(kUnavailable) once `timeout_ns` has passed since the first call.
  void wait(const std::string& description, Nanoseconds timeout_ns, const std::stop_token& stop_token);

 private:
  CopyClient& client_;
  std::optional<Nanoseconds> start_time_;
  std::chrono::milliseconds pause_{5};
};

// The message of a wait that has exceeded the recover timeout.
[[nodiscard]] Status make_wait_failure(const std::string& description, Nanoseconds timeout_ns);

}  // namespace rankscan::input
