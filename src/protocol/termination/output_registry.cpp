#include "protocol/termination/output_registry.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "base/index_ranges.hpp"

namespace rankscan::protocol {

std::string LostOutput::describe_loss() const {
  std::vector<int> host_ids;
  for (const StorageHost& host : copy_set) host_ids.push_back(host.host_id);
  return fmt::format(
      "the output of a finished step loop is incomplete: all copies of a part of '{}' were on {}, which left the job, "
      "restarted or lost that disk; run the job again with output.resume, and without omitting that loop",
      name, format_index_list("host", normalize_indices(host_ids)));
}

void OutputRegistry::add_report(const OutputReport& report) {
  if (contains(report)) return;
  ++report_count_;
  for (Group& group : groups_) std::erase(group.output_ids, report.output_id);
  std::erase_if(groups_, [](const Group& group) { return group.output_ids.empty() && !group.has_unlisted_outputs; });
  if (report.copies.is_empty()) return;
  drop_oldest_output_id();
  auto group = std::ranges::find_if(groups_, [&](const Group& candidate) { return candidate.matches(report); });
  if (group == groups_.end())
    group = groups_.insert(group, {.copies = report.copies, .is_maintained = report.is_maintained});
  group->output_ids.push_back(report.output_id);
  group->name = report.name;
}

void OutputRegistry::drop_oldest_output_id() {
  std::size_t id_count = 0;
  for (const Group& group : groups_) id_count += group.output_ids.size();
  if (id_count < kMaxOutputIdCount) return;
  Group& largest = *std::ranges::max_element(groups_, {}, [](const Group& group) { return group.output_ids.size(); });
  largest.output_ids.erase(largest.output_ids.begin());
  largest.has_unlisted_outputs = true;
}

void OutputRegistry::revoke_host(int host_id) {
  for (Group& group : groups_) group.copies.revoke_host(host_id);
}

const OutputRegistry::Group* OutputRegistry::find_group(std::uint64_t output_id) const {
  const auto group = std::ranges::find_if(
      groups_, [&](const Group& candidate) { return std::ranges::count(candidate.output_ids, output_id) > 0; });
  return group == groups_.end() ? nullptr : &*group;
}

bool OutputRegistry::contains(const OutputReport& report) const {
  const Group* const group = find_group(report.output_id);
  return group != nullptr ? group->matches(report) : report.copies.is_empty();
}

bool OutputRegistry::has_room_for(const OutputReport& report, int host_count) const {
  OutputRegistry next = *this;
  next.add_report(report);
  return encode_fields(next).size() <= get_max_bytes(host_count);
}

bool OutputRegistry::has_launcher(std::uint64_t launcher_id) const {
  return std::ranges::any_of(groups_, [&](const Group& group) { return group.copies.has_launcher(launcher_id); });
}

std::vector<std::uint64_t> OutputRegistry::list_disks(std::uint64_t launcher_id) const {
  std::set<std::uint64_t> disk_ids;
  for (const Group& group : groups_) {
    for (const StorageHost& host : group.copies.get_hosts()) {
      if (host.launcher_id == launcher_id && host.disk_id != StorageHost::kNoDisk) disk_ids.insert(host.disk_id);
    }
  }
  return {disk_ids.begin(), disk_ids.end()};
}

std::optional<LostOutput> OutputRegistry::find_copy_set(const CopySetPredicate& is_lost,
                                                        bool includes_maintained) const {
  for (const Group& group : groups_) {
    if (group.is_maintained && !includes_maintained) continue;
    for (CopySet& copy_set : group.copies.list_copy_sets()) {
      if (is_lost(copy_set)) return LostOutput{group.name, std::move(copy_set)};
    }
  }
  return std::nullopt;
}

}  // namespace rankscan::protocol
