// The addresses of the job's hosts and the key of their request servers, in memory that an agent writes and its ranks
// read.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <tuple>
#include <vector>

#include "protocol/epoch_config.hpp"
#include "system/file_descriptor.hpp"

namespace rankscan::job {

// In descending order of the chance of a quick reply: an idle host may have lost its ranks because it is slow.
enum class HostRole : std::uint8_t { kActive, kIdle, kLost };

struct HostEntry {
  int host_id = 0;
  std::uint64_t incarnation = 0;  // Changes when the host restarts.
  HostRole role = HostRole::kLost;
  protocol::Address address;  // Its port is 0 if the host has never joined the job.

  static auto get_fields(auto& self) { return std::tie(self.host_id, self.incarnation, self.role, self.address); }
};

struct HostList {
  protocol::Key stream_key{};
  std::uint32_t link_local_interface = 0;
  std::vector<HostEntry> hosts;
  int own_host_id = -1;  // -1 until this host is listed.

  static auto get_fields(auto& self) {
    return std::tie(self.stream_key, self.link_local_interface, self.hosts, self.own_host_id);
  }
};

class HostTable {
 public:
  // Creates a table without a list. Both constructors throw Error(kResourceExhausted).
  HostTable();
  explicit HostTable(const std::string& path);

  // A path by which this user's processes on this machine can open the table, while this object exists.
  [[nodiscard]] std::string get_path() const;

  // Returns false if there is no memory for the list.
  bool write_hosts(const HostList& list) const;
  // Returns nullopt before the first write, during a write, and after a writer was killed in one.
  [[nodiscard]] std::optional<HostList> read_hosts() const;

 private:
  FileDescriptor memory_;
};

}  // namespace rankscan::job
