#include "replay/input/event_set_reader.hpp"

#include <utility>

#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

class EventSetMetadata final : public StoredMetadata {
 public:
  explicit EventSetMetadata(const IngestedInput& input) : input_(input) {}

  [[nodiscard]] InputMetadata read_metadata() const override { return input_.read_metadata(); }

 private:
  const IngestedInput& input_;
};

}  // namespace

EventSetReader::EventSetReader(std::shared_ptr<const IngestedInput> input, std::stop_token stop_token)
    : input_(std::move(input)),
      metadata_(std::make_unique<EventSetMetadata>(*input_)),
      partition_{input_->totals.event_count, input_->events.get_step_count(), input_->events.get_partition_count()},
      stop_token_(std::move(stop_token)),
      decoder_(input_->totals.book_count) {}

const EventSummary& EventSetReader::get_summary() const {
  if (!summary_) summary_ = {input_->totals.event_count, input_->totals.fingerprint, input_->read_book_names()};
  return *summary_;
}

void EventSetReader::select_step(std::uint64_t event_index) {
  step_ = partition_.find_step(event_index);
  step_events_ = {partition_.get_step_begin(step_), partition_.get_step_begin(step_ + 1)};
}

// In the selected step. Partitions divide a step as steps divide the events.
std::uint64_t EventSetReader::find_partition(std::uint64_t event_index) const noexcept {
  return Partition{step_events_.end - step_events_.begin, partition_.rank_count}.find_step(event_index -
                                                                                           step_events_.begin);
}

void EventSetReader::select_events(EventRange range, EventRange partitions) {
  if (range.begin >= range.end || range.end > partition_.event_count) return;
  select_step(range.end - 1);
  if (range.begin >= step_events_.begin) partitions.end = std::min(partitions.end, find_partition(range.end - 1) + 1);
  scanned_cells_ = {partitions.begin, partitions.end, step_ + 1};
  decoder_.begin_cell({}, {});
  cells_.reset();
}

void EventSetReader::load_cell(std::uint64_t event_index) try {
  if (decoder_.has_event(event_index)) return;
  decoder_.begin_cell({}, {});
  if (!cells_) {
    cells_ = input_->events.make_reader(
        {.partition_count = partition_.rank_count, .stop_token = stop_token_, .scanned_cells = scanned_cells_});
  }
  if (event_index < step_events_.begin || event_index >= step_events_.end) {
    select_step(event_index);
    // A reader of batches returns to their first event for the annotations.
    cells_->release_steps_before(partition_.find_step(event_index - std::min(event_index, kMaxBatchEventCount)));
  }
  const std::uint64_t partition = find_partition(event_index);
  const Partition partitions{step_events_.end - step_events_.begin, partition_.rank_count};
  decoder_.begin_cell(cells_->read(step_, partition), {step_events_.begin + partitions.get_step_begin(partition),
                                                       step_events_.begin + partitions.get_step_begin(partition + 1)});
} catch (const Error& error) {
  throw InputError(error.status().message());
}

std::span<const Event> EventSetReader::read_valid_range(EventRange range) {
  load_cell(range.begin);
  return decoder_.read_events(range);
}

EventAnnotations EventSetReader::read_annotations(EventRange range) {
  EventAnnotations annotations;
  for (std::uint64_t index = range.begin; index < range.end;) {
    load_cell(index);
    index += decoder_.read_annotations({index, range.end}, annotations, index - range.begin);
  }
  return annotations;
}

}  // namespace rankscan::replay
