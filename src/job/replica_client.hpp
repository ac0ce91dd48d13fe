// Fetches parts of files of which several hosts of the job store a replica, from whichever host answers.
#pragma once

#include <deque>
#include <functional>
#include <map>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <vector>

#include "job/host_table.hpp"
#include "transport/secure_stream.hpp"

namespace rankscan::job {

struct ReplicaRequest {
  std::string file_name;
  // The hosts that should store the file. All others are asked after them, so the list may be wrong or empty.
  std::vector<int> replica_host_ids;
  std::vector<std::byte> message;  // For transport::send_request.
  std::size_t max_reply_bytes = 0;
  std::function<bool(Bytes reply)> decode_reply;  // Returns false if the reply is invalid.
  // The hosts that should store the file in place of lost ones. They are asked like replica hosts. It may be null.
  std::function<std::vector<int>(const HostList&)> list_substitute_hosts{};
};

// Every host of the job has refused a request.
class NoReplicaError : public std::runtime_error {
 public:
  using std::runtime_error::runtime_error;
};

// A running fetch in which each of the replica hosts has failed at least once.
struct BlockedFetch {
  Nanoseconds start_time = 0;  // Of being blocked.
  std::string description;     // Names the file, its hosts and their errors.
};

// Thread-safe.
class ReplicaClient {
 public:
  explicit ReplicaClient(HostTable table) : table_(std::move(table)) {}

  // Asks hosts until request.decode_reply has accepted a reply, or a stop is requested. There is no time limit, because
  // a host that does not answer may return with its replica. Throws NoReplicaError.
  void fetch(const ReplicaRequest& request, const std::stop_token& stop_token);

  // The fetch that has been blocked longest.
  [[nodiscard]] std::optional<BlockedFetch> find_blocked_fetch() const;

 private:
  class Fetch;

  struct HostHistory {
    Nanoseconds suspicion_end_time = 0;  // Until then, other replicas are preferred.
    Nanoseconds reply_time_ns = 0;       // Of the latest request that succeeded.
  };
  struct IdleStream {
    protocol::Address address;
    transport::SecureStream stream;
  };

  [[nodiscard]] std::optional<transport::SecureStream> take_idle_stream(const protocol::Address& address);
  void keep_idle_stream(const protocol::Address& address, transport::SecureStream stream);

  HostTable table_;
  mutable std::mutex mutex_;  // Guards the remaining members.
  std::map<int, HostHistory> histories_;
  std::map<std::string, int> latest_host_ids_;  // By file name: the host that has supplied it last.
  std::deque<IdleStream> idle_streams_;         // The oldest first.
  std::map<const Fetch*, BlockedFetch> blocked_fetches_;
  // By request message. A loop folds many steps before it reports the first error, and must not ask all hosts for each.
  std::vector<std::pair<std::vector<std::byte>, std::string>> final_errors_;
};

}  // namespace rankscan::job
