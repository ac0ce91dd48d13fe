// A host's server for the stages and all data sets of a communicator. It runs in the host's leader.
#pragma once

#include <memory>
#include <optional>

#include "context/host_description.hpp"
#include "input/host_layout.hpp"
#include "input/leader_group.hpp"
#include "input/set_files.hpp"

namespace rankscan::input {

// Returns the reply. Throws transport::RequestRefusal. `find_files` returns null for an unknown set.
std::vector<std::byte> handle_copy_request(Bytes request,
                                           const std::function<std::shared_ptr<SetFiles>(std::uint64_t)>& find_files,
                                           const std::stop_token& stop_token);

class CopyServer {
 public:
  // It listens on the TCP port with the number of the agent's UDP port, if that is free. Throws std::runtime_error.
  explicit CopyServer(const detail::HostDescription& host);
  CopyServer(const CopyServer&) = delete;
  CopyServer& operator=(const CopyServer&) = delete;
  // It abandons a request that a disk blocks.
  ~CopyServer();

  [[nodiscard]] const ServerAddress& get_address() const noexcept { return address_; }
  void set_max_connection_count(std::size_t count);
  void add_set(std::uint64_t set_id, std::weak_ptr<SetFiles> files);
  void set_group(std::uint64_t run_id, std::weak_ptr<LeaderGroup> group);

 private:
  struct State;

  std::shared_ptr<State> state_;
  ServerAddress address_;
  storage::IoThread thread_;
};

}  // namespace rankscan::input
