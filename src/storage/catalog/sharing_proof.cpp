#include "storage/catalog/sharing_proof.hpp"

#include <fmt/core.h>

#include <algorithm>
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

}  // namespace

std::vector<StorageNode> find_shared_directories(const CollectiveIo& io,
                                                 const std::shared_ptr<const Directory>& directory,
                                                 std::span<const DirectoryUser> users) {
  std::set<std::uint64_t> keys;
  for (const DirectoryUser& user : users) keys.insert(user.directory_key);
  std::vector<std::uint32_t> found_indices(users.size());
  std::iota(found_indices.begin(), found_indices.end(), 0);
  if (keys.size() < users.size()) found_indices = probe_directories(io, directory, users);

  std::vector<StorageNode> nodes;
  std::map<int, std::uint32_t> machine_indices;  // By host.
  std::vector<bool> is_shared;                   // By directory.
  for (std::uint32_t index = 0; index < users.size(); ++index) {
    const DirectoryUser& user = users[index];
    const std::uint32_t found = found_indices.at(index);
    if (found == index) is_shared.push_back(false);
    const auto directory_index =
        found == index ? static_cast<std::uint32_t>(is_shared.size() - 1) : nodes.at(found).directory_index;
    if (user.is_known_shared || users[found].host_index != user.host_index) is_shared[directory_index] = true;
    const auto machine =
        machine_indices.try_emplace(user.host_index, static_cast<std::uint32_t>(machine_indices.size()));
    nodes.push_back({user.leader_rank, machine.first->second, directory_index});
  }
  for (StorageNode& node : nodes) node.is_shared = is_shared[node.directory_index];
  return nodes;
}

}  // namespace rankscan::storage
