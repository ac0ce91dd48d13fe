// Opens the connections of a large job's leader to all other hosts gradually, and keeps them in use.
//
// The first packet to a peer is expensive in tunnels, firewalls and neighbor caches, which drop a path that is idle for
// about 30 s. A stage that opened all paths at once would delay the heartbeats of every host.
#pragma once

#include <chrono>
#include <memory>
#include <thread>
#include <vector>

#include "input/copy_client.hpp"

namespace rankscan::input {

class KeepaliveSender {
 public:
  // The first requests to two successive hosts are `connect_interval` apart. Each host then gets one in each `period`.
  // In a small job it starts no thread, and sends nothing.
  KeepaliveSender(const std::shared_ptr<const HostLayout>& layout, const std::shared_ptr<CopyClient>& client,
                  std::chrono::nanoseconds connect_interval = std::chrono::milliseconds(20),
                  std::chrono::nanoseconds period = std::chrono::seconds(20));

 private:
  std::vector<std::jthread> threads_;
};

}  // namespace rankscan::input
