// The stages that turn --trades into the event set that the steps read, and check it against the opening books.
#pragma once

#include <memory>
#include <vector>

#include "rankscan/data_set.hpp"
#include "replay/config.hpp"
#include "replay/ingest/ingest.hpp"
#include "replay/input_check.hpp"
#include "replay/worker/job_plan.hpp"
#include "replay/worker/replay_monitor.hpp"

namespace rankscan::replay {

class InputStages {
 public:
  // `communicator`, `config` and `monitor` outlive this object. `callbacks` has those of every stage.
  InputStages(Communicator& communicator, const ReplayConfig& config, const JobPlan& plan, ReplayMonitor& monitor,
              TaskOptions callbacks, std::function<void(std::string_view)> on_notice);

  // Collective. The set has config.step_count steps and config.partition_count partitions, unless those are 0.
  // Throws Error or InputError on all ranks.
  [[nodiscard]] std::shared_ptr<const IngestedInput> prepare_event_set(bool has_other_launchers);
  // Collective. Compares the trade files of each host that has got its ranks after the conversion. Throws Error.
  void compare_late_copies();
  // Every rank calls it after the job's last stage.
  void remove_temporary_sets() const;

 private:
  [[nodiscard]] IngestedInput ingest_files(bool has_other_launchers);
  [[nodiscard]] IngestedInput open_shards();
  [[nodiscard]] IngestedInput import_legacy_shards(bool has_other_launchers);
  [[nodiscard]] std::uint64_t select_step_count(const IngestedInput& input) const;
  [[nodiscard]] IngestedInput rearrange_events(const std::shared_ptr<const IngestedInput>& input,
                                               std::uint64_t step_count);
  [[nodiscard]] IngestOptions make_ingest_options(const std::string& directory) const;
  [[nodiscard]] EventCheck check_metadata(const std::shared_ptr<const IngestedInput>& input) const;
  void check_events(const std::shared_ptr<const IngestedInput>& input);

  Communicator& communicator_;
  const ReplayConfig& config_;
  JobPlan plan_;
  ReplayMonitor& monitor_;
  TaskOptions callbacks_;
  TradeInput trade_input_;
  std::vector<std::byte> file_versions_;  // Empty unless a further host can have trade files.
  std::vector<DataSet> temporary_sets_;
};

}  // namespace rankscan::replay
