// Random access to the events of a data set, whose cells may be on other hosts.
#pragma once

#include <memory>
#include <optional>
#include <stop_token>

#include "replay/ingest/ingest.hpp"
#include "replay/input/cell_decoder.hpp"
#include "replay/input/event_stream.hpp"

namespace rankscan::replay {

// It suits ascending reads. A cell that is damaged or unreachable in all its copies is an InputError.
class EventSetReader final : public EventReader {
 public:
  // `stop_token` ends a wait for another host.
  explicit EventSetReader(std::shared_ptr<const IngestedInput> input, std::stop_token stop_token = {});

  [[nodiscard]] const EventSummary& get_summary() const override;
  [[nodiscard]] EventTotals get_totals() const override { return input_->totals; }
  [[nodiscard]] AnnotationIdentity read_annotation_identity() const override { return input_->annotations; }
  [[nodiscard]] std::optional<std::uint64_t> get_stored_step_count() const noexcept override {
    return partition_.step_count;
  }
  [[nodiscard]] EventAnnotations read_annotations(EventRange range) override;
  void select_events(EventRange range, EventRange partitions) override;

 private:
  [[nodiscard]] std::span<const Event> read_valid_range(EventRange range) override;
  [[nodiscard]] const StoredMetadata* get_stored_metadata() const noexcept override { return metadata_.get(); }
  void select_step(std::uint64_t event_index);
  [[nodiscard]] std::uint64_t find_partition(std::uint64_t event_index) const noexcept;
  void load_cell(std::uint64_t event_index);

  std::shared_ptr<const IngestedInput> input_;
  std::unique_ptr<const StoredMetadata> metadata_;
  mutable std::optional<EventSummary> summary_;  // Most ranks need only the totals.
  Partition partition_;
  std::stop_token stop_token_;
  CellRange scanned_cells_;
  std::uint64_t step_ = 0;
  EventRange step_events_;  // Of step_.
  std::optional<DataSetReader> cells_;
  CellDecoder decoder_;
};

}  // namespace rankscan::replay
