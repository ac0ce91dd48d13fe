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

  [[nodiscard]] RunIdentity list_settings() const;
  static auto get_fields(auto& self) {
    return std::tie(self.key, self.content_hash, self.origin_id, self.settings, self.identity_count);
  }
};

[[nodiscard]] std::vector<RecordSummary> summarize_records(std::span<const input::SetRecord> records);

// Collective. `summaries` is by host index, and `own_records` are those that this leader has summarised. Returns
// the record that `is_selected` accepts, or null. Throws input::AgreedError if that accepts two different sets.
std::shared_ptr<const input::SetRecord> select_record(const input::LeaderContext& context, const std::string& path,
                                                      std::span<const std::vector<RecordSummary>> summaries,
                                                      std::span<const input::SetRecord> own_records,
                                                      const std::function<bool(const RecordSummary&)>& is_selected);

// "PATH on host N", or only the path in a job of one host.
[[nodiscard]] std::string describe_location(const input::HostLayout& layout, const std::string& path, std::size_t host);

// Completes the `state` of a stage that has returned `record`, and lets later epochs find its copies.
DataSet adopt_set(Communicator& communicator, std::shared_ptr<input::DataSetState> state, input::SetRecord record);

}  // namespace rankscan::stage
