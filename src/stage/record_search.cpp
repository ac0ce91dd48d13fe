#include "stage/record_search.hpp"

#include <fmt/core.h>

#include "context/loop_state.hpp"

namespace rankscan::stage {

RunIdentity RecordSummary::list_settings() const { return input::SetDefinition{settings}.get_identity(); }

std::vector<RecordSummary> summarize_records(std::span<const input::SetRecord> records) {
  std::vector<RecordSummary> summaries;
  for (const input::SetRecord& record : records) {
    RecordSummary& summary = summaries.emplace_back(
        RecordSummary{record.definition.compute_key(), record.compute_content_hash(), record.origin_id});
    summary.settings = input::make_identity_entries(record.definition.list_settings());
    summary.identity_count = record.definition.identity.size();
    summary.replaced_origin_ids = record.replaced_origin_ids;
  }
  return summaries;
}

void gather_set_statuses(const input::LeaderContext& context, const std::filesystem::path& directory,
                         std::span<std::vector<RecordSummary>> summaries) {
  if (std::ranges::all_of(summaries, &std::vector<RecordSummary>::empty)) return;
  const std::string path = storage::Directory(storage::get_kernel_file_system(), directory).get_path();
  std::map<std::uint64_t, std::size_t> indices;  // By origin.
  std::vector<input::SetStatus> own_statuses;
  for (const std::vector<RecordSummary>& host_summaries : summaries) {
    for (const RecordSummary& summary : host_summaries) {
      if (indices.try_emplace(summary.origin_id, own_statuses.size()).second) {
        own_statuses.push_back(context.network.get_set_history()->get_status(path, summary.origin_id));
      }
    }
  }
  std::vector<input::SetStatus> statuses = own_statuses;
  for (const std::vector<input::SetStatus>& others : context.group.gather_values(own_statuses)) {
    std::ranges::transform(statuses, others, statuses.begin(),
                           [](auto own, auto other) { return std::max(own, other); });
  }
  for (std::vector<RecordSummary>& host_summaries : summaries) {
    for (RecordSummary& summary : host_summaries) summary.status = statuses[indices[summary.origin_id]];
  }
}

bool is_obsolete(const RecordSummary& summary, std::span<const std::vector<RecordSummary>> summaries) {
  const auto has_replacement = [&](const std::vector<RecordSummary>& others) {
    return std::ranges::any_of(others,
                               [&](const RecordSummary& other) { return input::is_replaced_by(summary, other); });
  };
  return summary.status == input::SetStatus::kRemoved || std::ranges::any_of(summaries, has_replacement);
}

std::shared_ptr<const input::SetRecord> select_record(const input::LeaderContext& context, const std::string& path,
                                                      std::span<const std::vector<RecordSummary>> summaries,
                                                      std::span<const input::SetRecord> own_records,
                                                      const std::function<bool(const RecordSummary&)>& is_selected) {
  const RecordSummary* selected = nullptr;
  std::size_t selected_host = 0;
  for (std::size_t host = 0; host < summaries.size(); ++host) {
    for (const RecordSummary& summary : summaries[host]) {
      if (!is_selected(summary)) continue;
      if (selected == nullptr) {
        selected = &summary;
        selected_host = host;
      } else if (summary.content_hash != selected->content_hash) {
        throw input::AgreedError(StatusCode::kMismatch,
                                 input::describe_different_sets(describe_location(*context.layout, path, host),
                                                                summary.list_settings(), selected->list_settings()));
      }
    }
  }
  if (selected == nullptr) return nullptr;
  const input::SetRecord empty_record;
  const input::SetRecord& record = selected_host == context.layout->own_index
                                       ? own_records[selected - summaries[selected_host].data()]
                                       : empty_record;
  return std::make_shared<const input::SetRecord>(context.group.broadcast_value(record, selected_host));
}

std::string describe_location(const input::HostLayout& layout, const std::string& path, std::size_t host) {
  return layout.leaders.size() == 1 ? path : fmt::format("{} on host {}", path, layout.leaders[host].host_id);
}

input::SetWriter get_set_writer(Communicator& communicator) {
  const detail::LoopState& state = detail::get_loop_state(communicator);
  return {state.job_id, state.member_hash};
}

DataSet adopt_set(Communicator& communicator, std::shared_ptr<input::DataSetState> state, SetResult result) {
  state->assign_set_id(result.set_id);
  state->set_record(std::make_shared<const input::SetRecord>(std::move(result.record)));
  input::get_host_network(communicator)->add_set(state);
  const std::shared_ptr<const input::SetPlacement> placement = state->get_remote()->get_placement();
  if (placement && placement->layout->is_leader) state->start_restoration(state->get_record()->copy_count);
  return DataSet(std::move(state));
}

}  // namespace rankscan::stage
