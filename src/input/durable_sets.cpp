#include "input/durable_sets.hpp"

#include <algorithm>

namespace rankscan::input {
namespace {

struct SetSummary {
  std::uint64_t set_id = 0;
  bool is_received = false;
  std::optional<std::uint16_t> min_copy_count{};  // For the current hosts.

  static auto get_fields(auto& self) { return std::tie(self.set_id, self.is_received, self.min_copy_count); }
};

// What all leaders together know of one set.
struct MergedSummary {
  std::size_t source_index = 0;
  std::size_t leader_count = 0;
  bool has_had_handle = false;
  std::optional<std::uint16_t> min_copy_count{};
};

struct HostDirectory {
  int host_id = 0;
  std::string path{};

  static auto get_fields(auto& self) { return std::tie(self.host_id, self.path); }
};

struct SetMessage {
  std::uint64_t key = 0;
  bool is_recomputable = false;
  std::int64_t io_timeout_ns = 0;
  SetRecord record{};
  std::vector<HostDirectory> directories{};

  static auto get_fields(auto& self) {
    return std::tie(self.key, self.is_recomputable, self.io_timeout_ns, self.record, self.directories);
  }
};

std::map<std::uint64_t, MergedSummary> merge_summaries(std::span<const std::vector<SetSummary>> summaries) {
  std::map<std::uint64_t, MergedSummary> sets;
  for (std::size_t host_index = 0; host_index < summaries.size(); ++host_index) {
    for (const SetSummary& summary : summaries[host_index]) {
      MergedSummary& merged = sets.try_emplace(summary.set_id, MergedSummary{host_index}).first->second;
      ++merged.leader_count;
      merged.has_had_handle |= !summary.is_received;
      if (summary.min_copy_count) {
        merged.min_copy_count = std::min(*summary.min_copy_count, merged.min_copy_count.value_or(UINT16_MAX));
      }
    }
  }
  return sets;
}

bool is_same_set(const SetOptions& options, const SetOptions& other) {
  return options.set_id == other.set_id ||
         (options.key == other.key && !options.directories.empty() && options.directories == other.directories);
}

}  // namespace

void DurableSets::add_set(const DataSetState& set, std::shared_ptr<const SetRecord> record) {
  Entry added{set.get_options(), std::move(record), set.get_removal_flag()};
  if (const std::shared_ptr<const SetPlacement> placement = set.get_remote()->get_placement()) {
    for (std::size_t host_index = 0; host_index < placement->copies.size(); ++host_index) {
      const std::string& path = placement->copies[host_index].directory;
      if (!path.empty()) added.host_directories[placement->layout->leaders.at(host_index).host_id] = path;
    }
  }
  forget_sets_if([&](const Entry& entry) {
    if (!is_same_set(entry.options, added.options)) return false;
    added.host_directories.insert(entry.host_directories.begin(), entry.host_directories.end());
    return true;
  });
  const std::uint64_t set_id = added.options.set_id;
  forgotten_ids_.erase(set_id);
  entries_[set_id] = std::move(added);
}

void DurableSets::forget_sets(const std::filesystem::path& directory) {
  forget_sets_if([&](const Entry& entry) {
    if (entry.options.directories.empty()) return false;
    const std::filesystem::path path = entry.options.directories.front().lexically_relative(directory);
    return !path.empty() && *path.begin() != "..";
  });
}

void DurableSets::forget_removed_sets() {
  forget_sets_if([](const Entry& entry) { return !entry.is_received() && entry.is_removed->load(); });
}

void DurableSets::forget_sets_if(const std::function<bool(const Entry&)>& is_selected) {
  std::erase_if(entries_, [&](const auto& entry) {
    if (!is_selected(entry.second)) return false;
    forgotten_ids_.insert(entry.first);
    return true;
  });
}

void DurableSets::record_copies(std::uint64_t set_id, const DataSetCopies& copies) {
  if (const auto entry = entries_.find(set_id); entry != entries_.end()) entry->second.copies = copies;
}

void DurableSets::share_sets(const LeaderContext& context, std::uint64_t host_set_id) {
  forget_removed_sets();
  std::vector<SetSummary> own_summaries;
  for (const auto& [set_id, entry] : entries_) {
    SetSummary& summary = own_summaries.emplace_back(SetSummary{set_id, entry.is_received()});
    if (entry.copies.host_set_id == host_set_id) summary.min_copy_count = entry.copies.min_copy_count;
  }
  std::map<std::uint64_t, MergedSummary> sets = merge_summaries(context.group.gather_values(own_summaries));

  std::vector<std::uint64_t> own_obsolete_ids;
  for (const auto& [set_id, merged] : sets) {
    if (!merged.has_had_handle && forgotten_ids_.contains(set_id)) own_obsolete_ids.push_back(set_id);
  }
  for (const std::vector<std::uint64_t>& obsolete_ids : context.group.gather_values(own_obsolete_ids)) {
    for (const std::uint64_t set_id : obsolete_ids) {
      sets.erase(set_id);
      entries_.erase(set_id);
      forgotten_ids_.insert(set_id);
    }
  }

  for (const auto& [set_id, merged] : sets) {
    if (merged.leader_count < context.layout->leaders.size()) transfer_set(context, set_id, merged.source_index);
    const auto entry = entries_.find(set_id);
    if (entry != entries_.end() && entry->second.is_received() && merged.min_copy_count) {
      entry->second.copies = {host_set_id, *merged.min_copy_count};
    }
  }
}

void DurableSets::transfer_set(const LeaderContext& context, std::uint64_t set_id, std::size_t source_index) {
  const HostLayout& layout = *context.layout;
  SetMessage message;
  if (source_index == layout.own_index) {
    const Entry& entry = entries_.at(set_id);
    message = {entry.options.key, entry.options.is_recomputable, entry.options.io_timeout.count(), *entry.record};
    for (const auto& [host_id, path] : entry.host_directories) message.directories.push_back({host_id, path});
  }
  message = context.group.broadcast_value(message, source_index);
  Entry received{
      {{}, message.key, set_id, true, message.is_recomputable, std::chrono::nanoseconds(message.io_timeout_ns)},
      std::make_shared<const SetRecord>(std::move(message.record))};
  // The path of another host is never used, because the program may give each host its own.
  for (const auto& [host_id, path] : message.directories) {
    received.host_directories[host_id] = path;
    if (host_id == layout.leaders[layout.own_index].host_id) received.options.directories.emplace_back(path);
  }
  const auto is_duplicate = [&](const auto& entry) { return is_same_set(entry.second.options, received.options); };
  if (!forgotten_ids_.contains(set_id) && std::ranges::none_of(entries_, is_duplicate)) {
    entries_[set_id] = std::move(received);
  }
}

}  // namespace rankscan::input
