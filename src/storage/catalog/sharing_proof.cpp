#include "storage/catalog/sharing_proof.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <functional>
#include <map>
#include <numeric>
#include <set>
#include <system_error>

#include "system/random_id.hpp"

namespace rankscan::storage {
namespace {

// No two hosts create one name, and none looks it up before it exists, so neither a race nor a cache interferes.
std::string format_probe_name(std::uint64_t probe_id, std::uint32_t user_index) {
  return fmt::format("probe.{:016x}.{}.tmp", probe_id, user_index);
}

// Collective. Returns for each user the lowest one whose probe file it sees, or else itself.
std::vector<std::uint32_t> probe_directories(const CollectiveIo& io, const std::shared_ptr<const Directory>& directory,
                                             std::span<const DirectoryUser> users) {
  const auto own = std::ranges::find(users, io.group.get_rank(), &DirectoryUser::leader_rank);
  const auto own_index = static_cast<std::uint32_t>(own - users.begin());
  std::vector<std::uint32_t> lower_indices;
  bool has_higher_user = false;
  for (std::uint32_t index = 0; index < users.size() && own != users.end(); ++index) {
    if (users[index].directory_key != own->directory_key) continue;
    if (index < own_index) lower_indices.push_back(index);
    has_higher_user = index > own_index;
  }
  const std::uint64_t probe_id = io.group.reduce_max(generate_random_id());
  const std::string own_name = format_probe_name(probe_id, own_index);
  const bool has_probe = io.run_task([directory, own_name, has_higher_user] {
    try {
      return has_higher_user && directory->create_file(own_name).has_value();
    } catch (const std::system_error& error) {
      if (!is_write_forbidden(error)) throw;
      return false;
    }
  });
  const std::uint32_t found_index = io.run_task([directory, probe_id, lower_indices, own_index] {
    const auto found = std::ranges::find_if(lower_indices, [&](std::uint32_t index) {
      return directory->read_status(format_probe_name(probe_id, index)).has_value();
    });
    return found == lower_indices.end() ? own_index : *found;
  });
  if (has_probe) io.io_thread.submit_task([directory, own_name] { directory->remove_file(own_name); });
  return io.group.all_gather<std::uint32_t>({&found_index, own != users.end() ? 1U : 0U});
}

// Merges the machines of any two nodes with equal keys, unless that key is 0. Returns the machine count.
std::uint32_t merge_machines(std::span<StorageNode> nodes, const std::function<std::uint64_t(std::size_t)>& get_key) {
  std::map<std::uint64_t, const StorageNode*> first_nodes;  // By key.
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    if (get_key(index) == 0) continue;
    const std::uint32_t first = first_nodes.try_emplace(get_key(index), &nodes[index]).first->second->machine_index;
    const std::uint32_t own = nodes[index].machine_index;
    if (first == own) continue;
    for (StorageNode& node : nodes) node.machine_index = node.machine_index == own ? first : node.machine_index;
  }
  std::map<std::uint32_t, std::uint32_t> indices;
  for (StorageNode& node : nodes)
    node.machine_index =
        indices.try_emplace(node.machine_index, static_cast<std::uint32_t>(indices.size())).first->second;
  return static_cast<std::uint32_t>(indices.size());
}

}  // namespace

std::vector<StorageNode> find_shared_directories(const CollectiveIo& io,
                                                 const std::shared_ptr<const Directory>& directory,
                                                 std::span<const DirectoryUser> users, std::uint32_t copy_count) {
  std::set<std::uint64_t> keys;
  for (const DirectoryUser& user : users) keys.insert(user.directory_key);
  std::vector<std::uint32_t> found_indices(users.size());
  std::iota(found_indices.begin(), found_indices.end(), 0);
  if (keys.size() < users.size()) found_indices = probe_directories(io, directory, users);

  std::vector<StorageNode> nodes;
  std::vector<std::set<int>> directory_hosts;
  std::set<std::uint32_t> known_shared_indices;
  std::set<int> hosts;
  for (std::uint32_t index = 0; index < users.size(); ++index) {
    const DirectoryUser& user = users[index];
    const std::uint32_t found = found_indices.at(index);
    if (found == index) directory_hosts.emplace_back();
    const auto directory_index =
        found == index ? static_cast<std::uint32_t>(directory_hosts.size() - 1) : nodes.at(found).directory_index;
    directory_hosts[directory_index].insert(user.host_index);
    hosts.insert(user.host_index);
    if (user.is_known_shared) known_shared_indices.insert(directory_index);
    nodes.push_back({user.leader_rank, static_cast<std::uint32_t>(user.host_index), directory_index});
  }
  // A directory that only some hosts see may be the local disk of a machine with several launchers.
  for (StorageNode& node : nodes) {
    node.is_shared = known_shared_indices.contains(node.directory_index) ||
                     (hosts.size() > 1 && directory_hosts[node.directory_index] == hosts);
  }
  merge_machines(nodes,
                 [&](std::size_t index) { return nodes[index].is_shared ? 0 : nodes[index].directory_index + 1; });
  std::vector<StorageNode> merged = nodes;
  const std::uint32_t machine_count = merge_machines(merged, [&](std::size_t index) { return users[index].boot_hash; });
  return machine_count >= std::max(copy_count, 2U) ? merged : nodes;
}

}  // namespace rankscan::storage
