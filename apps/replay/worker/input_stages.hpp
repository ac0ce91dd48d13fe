// The stages that turn --trades into the event set that the steps read, and check it against the opening books.
#pragma once

#include <memory>
#include <vector>

#include "rankscan/data_set.hpp"
#include "replay/config.hpp"
#include "replay/ingest/ingest.hpp"
#include "replay/input_check.hpp"
#include "replay/worker/job_plan.hpp"

namespace rankscan::replay {

class InputStages {
 public:
  // `communicator` and `config` outlive this object. `notice_path` is that of the NoticeChannel, or empty if the job
  // has one launcher. `callbacks` has those of every stage.
  InputStages(Communicator& communicator, const ReplayConfig& config, const JobPlan& plan, std::string notice_path,
              TaskOptions callbacks, std::function<void(std::string_view)> on_notice);

  // Collective. The set has config.step_count steps and config.partition_count partitions, unless those are 0.
  // Throws Error or InputError on all ranks. `check_book_count` is that of IngestOptions.
  [[nodiscard]] std::shared_ptr<const IngestedInput> prepare_event_set(
      const std::function<void(std::uint64_t)>& check_book_count);
  // Collective. Compares the trade files of each host that has got its ranks after the conversion. Throws Error.
  void compare_late_copies();
  [[nodiscard]] const std::vector<std::byte>& get_file_versions() const { return file_versions_; }
  // Every rank calls it after the job's last stage.
  void remove_temporary_sets() const;

 private:
  [[nodiscard]] bool has_other_launchers() const { return !notice_path_.empty(); }
  [[nodiscard]] IngestedInput ingest_files(const std::function<void(std::uint64_t)>& check_book_count);
  [[nodiscard]] IngestedInput open_shards();
  [[nodiscard]] IngestedInput import_legacy_shards();
  [[nodiscard]] std::uint64_t select_step_count(const IngestedInput& input) const;
  [[nodiscard]] IngestedInput rearrange_events(const std::shared_ptr<const IngestedInput>& input,
                                               std::uint64_t step_count);
  [[nodiscard]] IngestOptions make_ingest_options(const std::string& directory) const;
  [[nodiscard]] std::optional<EventCheck> check_metadata(const std::shared_ptr<const IngestedInput>& input) const;

  Communicator& communicator_;
  const ReplayConfig& config_;
  JobPlan plan_;
  std::string notice_path_;
  TaskOptions callbacks_;
  TradeInput trade_input_;
  std::vector<std::byte> file_versions_;  // Empty unless a further host can have trade files.
  std::vector<DataSet> temporary_sets_;
};

}  // namespace rankscan::replay
