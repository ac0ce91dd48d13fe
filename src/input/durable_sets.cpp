#include "input/durable_sets.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "system/diagnostic.hpp"

namespace rankscan::input {

struct SetSummary {
  std::uint64_t set_id = 0;
  bool is_received = false;
  bool has_directory = false;
  std::uint64_t key = 0;
  std::uint64_t origin_id = 0;
  std::optional<std::uint16_t> min_copy_count{};  // For the current hosts.

  static auto get_fields(auto& self) {
    return std::tie(self.set_id, self.is_received, self.has_directory, self.key, self.origin_id, self.min_copy_count);
  }
};

namespace {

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

bool is_below(const std::filesystem::path& path, const std::filesystem::path& directory) {
  if (path.empty()) return false;
  const std::filesystem::path relative_path = absolute(path).lexically_relative(absolute(directory));
  return !relative_path.empty() && *relative_path.begin() != "..";
}

void add_host_directories(const DataSetState& set, std::map<int, std::string>& directories) {
  const std::shared_ptr<const SetPlacement> placement = set.get_remote()->get_placement();
  for (std::size_t host_index = 0; placement && host_index < placement->copies.size(); ++host_index) {
    const std::string& path = placement->copies[host_index].directory;
    if (!path.empty()) directories[placement->layout->leaders.at(host_index).host_id] = path;
  }
}

// Of the commit record of a registered set.
struct RecordRead {
  SetOptions options;
  std::uint64_t origin_id = 0;
  std::unique_ptr<DirectoryWorker> worker;
  std::future<std::vector<SetRecord>> result;
};

}  // namespace

RegisteredSet make_registered_set(const SetOptions& options, const SetRecord& record, bool is_shared,
                                  std::uint16_t min_copy_count) {
  return {options.key,
          record.origin_id,
          options.directories.empty() ? "" : storage::make_directories(options.directories).front().get_path(),
          options.io_timeout.count(),
          options.is_recomputable,
          is_shared,
          min_copy_count};
}

void DurableSets::add_set(const DataSetState& set, std::shared_ptr<const SetRecord> record) {
  Entry added{set.get_options(), std::move(record), set.get_removal_flag()};
  add_host_directories(set, added.host_directories);
  forget_sets_if([&](const Entry& entry) {
    if (is_same_set(entry.options, added.options)) {
      added.host_directories.insert(entry.host_directories.begin(), entry.host_directories.end());
      return true;
    }
    return entry.options.directories == added.options.directories && is_replaced_by(*entry.record, *added.record);
  });
  const std::uint64_t set_id = added.options.set_id;
  forgotten_ids_.erase(set_id);
  entries_[set_id] = std::move(added);
}

void DurableSets::forget_sets(const std::filesystem::path& directory, SetRegistry* registry) {
  forget_sets_if([&](const Entry& entry) {
    return !entry.options.directories.empty() && is_below(entry.options.directories.front(), directory);
  });
  if (registry == nullptr) return;
  registry->remove_sets(
      [&](std::uint64_t /*set_id*/, const RegisteredSet& set) { return is_below(set.directory, directory); });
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

void DurableSets::record_copies(const DataSetState& set, const DataSetCopies& copies) {
  const auto entry = entries_.find(set.get_options().set_id);
  if (entry == entries_.end()) return;
  entry->second.copies = copies;
  add_host_directories(set, entry->second.host_directories);
}

std::vector<std::uint64_t> DurableSets::load_sets(const LeaderContext& context, SetRegistry* registry) {
  forget_removed_sets();
  // An outdated entry would hide the set that has replaced it.
  forget_sets_if([&](const Entry& entry) { return registry != nullptr && registry->is_removed(entry.options.set_id); });
  std::vector<RecordRead> reads;
  for (const auto& [set_id, set] : registry != nullptr ? registry->list_sets() : RegisteredSets()) {
    const auto entry = entries_.find(set_id);
    const bool has_directory = entry != entries_.end() && !entry->second.options.directories.empty();
    if (set.directory.empty() || has_directory || forgotten_ids_.contains(set_id)) continue;
    const std::chrono::nanoseconds io_timeout(set.io_timeout_ns);
    auto worker = std::make_unique<DirectoryWorker>(set.directory, io_timeout, context.layout->own_host.resources);
    std::future<std::vector<SetRecord>> result = worker->submit_job(&read_set_records);
    reads.push_back({{{set.directory}, set.key, set_id, true, set.is_recomputable, io_timeout},
                     set.origin_id,
                     std::move(worker),
                     std::move(result)});
  }
  std::vector<std::uint64_t> unread_ids;
  context.group.gather_reports<bool>([&]() -> std::optional<bool> {
    for (; !reads.empty(); reads.pop_back()) {
      RecordRead& read = reads.back();
      try {
        std::optional<std::vector<SetRecord>> records = poll_job(*read.worker, read.result);
        if (!records) return std::nullopt;
        const auto record = std::ranges::find(*records, read.origin_id, &SetRecord::origin_id);
        if (record != records->end())
          add_received_set({read.options, std::make_shared<const SetRecord>(std::move(*record))});
      } catch (const std::exception& error) {
        print_diagnostic(fmt::format("warning: {}", error.what()));
        unread_ids.push_back(read.options.set_id);
      }
    }
    return true;
  });
  return unread_ids;
}

void DurableSets::share_sets(const LeaderContext& context, std::uint64_t host_set_id, SetRegistry* registry) {
  const RegisteredSets registered_sets = registry != nullptr ? registry->list_sets() : RegisteredSets();
  forget_removed_sets();
  std::vector<SetSummary> own_summaries;
  for (const auto& [set_id, entry] : entries_) {
    SetSummary& summary = own_summaries.emplace_back(SetSummary{
        set_id, entry.is_received(), !entry.options.directories.empty(), entry.options.key, entry.record->origin_id});
    if (entry.copies.host_set_id == host_set_id) summary.min_copy_count = entry.copies.min_copy_count;
  }
  const std::vector<std::vector<SetSummary>> summaries = context.group.gather_values(own_summaries);
  std::map<std::uint64_t, MergedSummary> sets = merge_summaries(summaries);
  for (const std::uint64_t set_id : unify_set_ids(summaries)) sets.erase(set_id);

  std::vector<std::uint64_t> own_obsolete_ids;
  for (const auto& [set_id, merged] : sets) {
    const bool is_forgotten = forgotten_ids_.contains(set_id) || (registry != nullptr && registry->is_removed(set_id));
    if (!merged.has_had_handle && is_forgotten) own_obsolete_ids.push_back(set_id);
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
  if (registry == nullptr) return;
  registry->remove_sets(
      [this](std::uint64_t set_id, const RegisteredSet& /*set*/) { return forgotten_ids_.contains(set_id); });
  for (const auto& [set_id, entry] : entries_) {
    const std::uint16_t copy_count = entry.copies.host_set_id == host_set_id ? entry.copies.min_copy_count : 0;
    RegisteredSet set = make_registered_set(entry.options, *entry.record, /*is_shared=*/true, copy_count);
    // The record may be readable again later.
    if (set.directory.empty() && registered_sets.contains(set_id)) set.directory = registered_sets.at(set_id).directory;
    registry->add_set(set_id, set);
  }
}

std::vector<std::uint64_t> DurableSets::unify_set_ids(std::span<const std::vector<SetSummary>> summaries) {
  struct Aliases {
    std::set<std::uint64_t> set_ids;
    std::set<std::uint64_t> handle_ids;
    std::size_t host_count = 0;  // Up to the last host that has a directory for one of the ids.
    bool has_two_on_one_host = false;
  };
  std::map<std::pair<std::uint64_t, std::uint64_t>, Aliases> sets;  // By key and origin.
  for (std::size_t host = 0; host < summaries.size(); ++host) {
    for (const SetSummary& summary : summaries[host]) {
      Aliases& aliases = sets[{summary.key, summary.origin_id}];
      aliases.set_ids.insert(summary.set_id);
      if (!summary.is_received) aliases.handle_ids.insert(summary.set_id);
      if (summary.has_directory) aliases.has_two_on_one_host |= std::exchange(aliases.host_count, host + 1) == host + 1;
    }
  }
  std::vector<std::uint64_t> other_ids;
  for (const auto& [name, aliases] : sets) {
    // The program has then opened two copies of the set's directory.
    if (aliases.has_two_on_one_host || aliases.handle_ids.size() > 1) continue;
    const std::uint64_t set_id = *(aliases.handle_ids.empty() ? aliases.set_ids : aliases.handle_ids).begin();
    for (const std::uint64_t other_id : aliases.set_ids) {
      if (other_id == set_id) continue;
      other_ids.push_back(other_id);
      if (auto entry = entries_.extract(other_id)) {
        entry.key() = entry.mapped().options.set_id = set_id;
        if (!entry.mapped().options.directories.empty()) entries_.erase(set_id);
        entries_.insert(std::move(entry));
      }
    }
  }
  return other_ids;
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
  // This host has no commit record, so it may be another machine than its predecessor. The program may give each its
  // own path.
  const bool has_common_path =
      message.directories.size() > 1 && std::ranges::count(message.directories, message.directories.front().path,
                                                           &HostDirectory::path) == std::ssize(message.directories);
  for (const auto& [host_id, path] : message.directories) {
    received.host_directories[host_id] = path;
    if (has_common_path && host_id == layout.leaders[layout.own_index].host_id)
      received.options.directories.emplace_back(path);
  }
  add_received_set(std::move(received));
}

void DurableSets::add_received_set(Entry received) {
  const std::uint64_t set_id = received.options.set_id;
  const auto is_duplicate = [&](const auto& entry) {
    return !entry.second.options.directories.empty() && is_same_set(entry.second.options, received.options);
  };
  if (!forgotten_ids_.contains(set_id) && std::ranges::none_of(entries_, is_duplicate)) {
    entries_[set_id] = std::move(received);
  }
}

}  // namespace rankscan::input
