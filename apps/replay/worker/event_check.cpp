// A range of consecutive events lies on all hosts. So each host first searches its own partitions, and only the ranges
// with a match, usually none, are then read in order.
#include "replay/worker/event_check.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <mutex>
#include <set>

#include "replay/ingest/stage_runner.hpp"
#include "replay/input/event_set_reader.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kMaxTaskCount = 1024;
constexpr std::uint64_t kMinRangeEventCount = 1 << 20;
constexpr std::uint64_t kMinBandEventCount = 1 << 12;

class CheckStages {
 public:
  CheckStages(Communicator& communicator, std::shared_ptr<const IngestedInput> input,
              std::function<std::optional<EventCheck>()> check_metadata, TaskOptions callbacks)
      : communicator_(communicator),
        input_(std::move(input)),
        check_metadata_(std::move(check_metadata)),
        callbacks_(std::move(callbacks)),
        cells_{input_->totals.event_count, input_->events.get_step_count(), input_->events.get_partition_count()},
        ranges_{cells_.event_count, std::min(cells_.event_count / kMinRangeEventCount + 1, kMaxTaskCount)},
        bands_{cells_.rank_count,
               std::min({cells_.event_count / kMinBandEventCount + 1, cells_.rank_count, kMaxTaskCount})},
        intervals_{cells_.step_count,
                   std::clamp<std::uint64_t>(ranges_.step_count / bands_.step_count, 1, cells_.step_count)} {}

  // Returns false if no check needs the events.
  bool check_metadata() {
    const auto run_task = [this](const TaskContext& /*context*/) {
      return std::vector<std::byte>(get_check() ? 1 : 0);
    };
    return !run_stage("check", {{"the opening books"}}, run_task).front().summary.empty();
  }

  // Returns the indices of the ranges that have a match.
  std::set<std::uint64_t> search_events() {
    const std::vector<Task> tasks(bands_.step_count * intervals_.step_count, {"the opening books"});
    const auto get_locality = [this](std::size_t task_index) {
      const EventRange band = get_band(task_index);
      return input_->events.is_local((band.begin + band.end) / 2) ? TaskLocality::kPreferred : TaskLocality::kAvailable;
    };
    std::set<std::uint64_t> range_indices;
    for (const TaskResult& result :
         run_stage("check events", tasks, std::bind_front(&CheckStages::search_band, this), get_locality)) {
      const auto indices = decode_intermediate<std::vector<std::uint64_t>>(result.summary);
      range_indices.insert(indices.begin(), indices.end());
    }
    return range_indices;
  }

  void check_ranges(const std::vector<std::uint64_t>& range_indices) {
    std::vector<Task> tasks;
    tasks.reserve(range_indices.size());
    for (const std::uint64_t index : range_indices) {
      tasks.push_back({fmt::format("the events from {}", ranges_.get_step_begin(index))});
    }
    run_stage("check matches", tasks, [&](const TaskContext& context) {
      EventSetReader reader(input_, context.stop_token);
      get_check().value().check_events(reader, ranges_.get_range(range_indices[context.task_index], 0));
      return std::vector<std::byte>();
    });
  }

 private:
  // Each process reads the opening books once, for all its tasks.
  const std::optional<EventCheck>& get_check() {
    const std::scoped_lock lock(mutex_);
    if (!has_checked_metadata_) check_ = check_metadata_();
    has_checked_metadata_ = true;
    return check_;
  }

  [[nodiscard]] EventRange get_band(std::size_t task_index) const {
    return bands_.get_range(task_index / intervals_.step_count, 0);
  }

  std::vector<std::byte> search_band(const TaskContext& context) {
    const EventCheck& check = get_check().value();
    const EventRange band = get_band(context.task_index);
    const EventRange steps = intervals_.get_range(context.task_index % intervals_.step_count, 0);
    EventSetReader reader(input_, context.stop_token);
    reader.select_events({cells_.get_step_begin(steps.begin), cells_.get_step_begin(steps.end)}, band);
    std::vector<std::uint64_t> range_indices;
    for (std::uint64_t step = steps.begin; step < steps.end; ++step) {
      check_stop_request(context);
      const std::uint64_t end = cells_.get_range(step, band.end - 1).end;
      for (std::uint64_t begin = cells_.get_range(step, band.begin).begin; begin < end;) {
        const std::uint64_t index = ranges_.find_step(begin);
        const EventRange events{begin, std::min(end, ranges_.get_step_begin(index + 1))};
        const bool is_listed = !range_indices.empty() && range_indices.back() == index;
        if (!is_listed && check.has_match(reader, events)) range_indices.push_back(index);
        begin = events.end;
      }
    }
    return encode_fields(range_indices);
  }

  std::vector<TaskResult> run_stage(const char* name, const std::vector<Task>& tasks, const TaskFunction& run_task,
                                    std::function<TaskLocality(std::size_t)> get_locality = {}) {
    TaskOptions options = callbacks_;
    options.stage = name;
    options.get_locality = std::move(get_locality);
    return run_tasks(communicator_, tasks, run_task, options);
  }

  Communicator& communicator_;
  std::shared_ptr<const IngestedInput> input_;
  std::function<std::optional<EventCheck>()> check_metadata_;
  TaskOptions callbacks_;
  Partition cells_;
  // The "steps" of these three divide the events, the partitions and the steps.
  Partition ranges_;
  Partition bands_;
  Partition intervals_;

  std::mutex mutex_;  // Guards the next two.
  bool has_checked_metadata_ = false;
  std::optional<EventCheck> check_;
};

}  // namespace

void run_check_stages(Communicator& communicator, const std::shared_ptr<const IngestedInput>& input,
                      const std::function<std::optional<EventCheck>()>& check_metadata, const TaskOptions& callbacks) {
  CheckStages stages(communicator, input, check_metadata, callbacks);
  if (!stages.check_metadata()) return;
  const std::set<std::uint64_t> range_indices = stages.search_events();
  if (!range_indices.empty()) stages.check_ranges({range_indices.begin(), range_indices.end()});
}

}  // namespace rankscan::replay
