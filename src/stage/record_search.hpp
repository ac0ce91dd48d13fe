// Finds the commit records that the hosts' directories have.
#pragma once

#include <map>
#include <memory>
#include <vector>

#include "stage/stage.hpp"

namespace rankscan::stage {

struct RecordSummary {
  std::uint64_t key = 0;
  std::uint64_t content_hash = 0;
  std::uint64_t origin_id = 0;
  std::vector<input::IdentityEntry> settings{};  // SetDefinition::list_settings, which begins with the identity.
  std::uint64_t identity_count = 0;
  std::vector<std::uint64_t> replaced_origin_ids{};
  input::SetStatus status = input::SetStatus::kUnknown;  // It is not sent.

  [[nodiscard]] RunIdentity list_settings() const;
  static auto get_fields(auto& self) {
    return std::tie(self.key, self.content_hash, self.origin_id, self.settings, self.identity_count,
                    self.replaced_origin_ids);
  }
};

[[nodiscard]] std::vector<RecordSummary> summarize_records(std::span<const input::SetRecord> records);

// Collective. Sets each summary's `status` to the greatest that any leader knows for its `directory`.
void gather_set_statuses(const input::LeaderContext& context, const std::filesystem::path& directory,
                         std::span<std::vector<RecordSummary>> summaries);
// True if the job has removed the set, or if a record of any host replaces it.
[[nodiscard]] bool is_obsolete(const RecordSummary& summary, std::span<const std::vector<RecordSummary>> summaries);

// Collective. `summaries` is by host index, and `own_records` are those that this leader has summarised. Returns
// the record that `is_selected` accepts, or null. Throws input::AgreedError if that accepts two different sets.
std::shared_ptr<const input::SetRecord> select_record(const input::LeaderContext& context, const std::string& path,
                                                      std::span<const std::vector<RecordSummary>> summaries,
                                                      std::span<const input::SetRecord> own_records,
                                                      const std::function<bool(const RecordSummary&)>& is_selected);

// "PATH on host N", or only the path in a job of one host.
[[nodiscard]] std::string describe_location(const input::HostLayout& layout, const std::string& path, std::size_t host);

// What a stage gives all ranks for their handles.
struct SetResult {
  std::uint64_t set_id = 0;
  input::SetRecord record{};

  static auto get_fields(auto& self) { return std::tie(self.set_id, self.record); }
};

[[nodiscard]] input::SetWriter get_set_writer(Communicator& communicator);

// Completes the `state` of a stage that has returned `result`, and lets later epochs find its copies.
DataSet adopt_set(Communicator& communicator, std::shared_ptr<input::DataSetState> state, SetResult result);

}  // namespace rankscan::stage
