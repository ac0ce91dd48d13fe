#include "replay/ingest/reconciled_input.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "replay/migration/legacy_amounts.hpp"
#include "replay/reconciliation/override_scope.hpp"
#include "replay/reconciliation/stored_declarations.hpp"

namespace rankscan::replay {
namespace {

void report_counts(const TradeInput& input, DuplicatePolicy policy, const JoinCounts& counts) {
  const auto report_count = [&](const char* label, std::uint64_t count) {
    if (count > 0) input.on_notice(fmt::format("{}: {}", label, count));
  };
  report_count("trades removed by a cancellation", counts.cancellation_count);
  report_count("corrections applied", counts.correction_count);
  report_count("trades of earlier nights reversed", counts.reversal_count);
  if (policy == DuplicatePolicy::kSkip) {
    input.on_notice(fmt::format("rows skipped as duplicates: {}", counts.duplicate_count));
  }
}

EarliestError check_reinstatements(StageRunner& stages, const FinalBlocks& blocks,
                                   const std::vector<RestoredRange>& ranges) {
  EarliestError error;
  if (ranges.empty()) return error;
  const auto check_block = [&](const TaskContext& context) {
    return check_restored_ranges(blocks.open_block(context.task_index, context), ranges);
  };
  const Stage stage = blocks.make_stage("check reinstatements", blocks.layout.list_block_indices());
  for (const EarliestError& found : stages.run_stage(stage, check_block)) error.add_error(found);
  return error;
}

}  // namespace

ReconciledInput::ReconciledInput(StageRunner& stages, InputPlan& plan)
    : parsed_(stages, plan),
      error_(parsed_.get_error()),
      joined_(join_rows(stages, parsed_, match_rows(stages, parsed_, error_))),
      blocks_{parsed_.get_layout(), std::bind_front(&ParsedInput::make_block_stage, &parsed_),
              [this](std::size_t block, const TaskContext& context) {
                return joined_.open_block(parsed_, block, context);
              }} {
  error_.add_error(joined_.summary.error);
  error_.add_error(compare_file_boundaries(stages, parsed_));
  CheckedEvents events = check_histories(stages, blocks_, ShuffleRetention::kReplicated,
                                         parsed_.get_copy_comparison().make_tasks(stages.get_options()), error_);
  joined_.summary.add_summary(events.join_summary);
  // After a read error, the rest of the input may have the trade.
  if (!parsed_.get_error().has_error()) {
    error_.add_error(check_omitted_amendments(stages, parsed_, joined_));
  }
  if (!error_.has_error()) error_ = check_reinstatements(stages, blocks_, joined_.summary.restored_ranges);
  if (!error_.has_error() && plan.schema.merges_by_time && !blocks_.layout.blocks.empty()) {
    InputHistory files = std::move(events.history);
    events = check_histories(stages, merged_.emplace(stages, blocks_).get_blocks(), ShuffleRetention::kRecomputed, {},
                             error_);
    // The merged blocks lack the rows that became no event.
    for (std::size_t book = 0; book < events.history.books.size(); ++book) {
      events.history.books[book].history.add_amendments(files.books[book].history.amendments);
    }
    files.books = std::move(events.history.books);
    events.history = std::move(files);
  }
  if (error_.has_error()) throw InputError(append_override_scopes(error_.get_message()));
  const TradeInput& input = stages.get_options().input;
  report_counts(input, plan.schema.duplicate_policy, joined_.summary.counts);
  check_totals(input, events.fingerprinter.get_event_count());
  describe_input(std::move(events));
}

void ReconciledInput::check_totals(const TradeInput& input, std::uint64_t event_count) const {
  const auto needs_symbol = [](const PlannedFile& file) { return !file.stored && !file.description.has_symbol_column; };
  check_symbol_option(input.schema, std::ranges::any_of(parsed_.get_plan().files, needs_symbol));
  if (event_count == 0 && joined_.summary.counts.cancellation_count == 0 && parsed_.get_skipped_row_count() > 0 &&
      !input.schema.filters.empty()) {
    throw InputError(fmt::format("--where and --where-not leave none of the {} rows", parsed_.get_skipped_row_count()));
  }
  check_event_count(event_count, input.expected_event_count);
}

void ReconciledInput::describe_input(CheckedEvents events) {
  const InputPlan& plan = parsed_.get_plan();
  const InputLayout& layout = blocks_.layout;
  InputMetadata& metadata = description_.metadata;
  metadata = {.book_names = layout.books.get_names(),
              .source_files = layout.source_files,
              .kept_column_names = plan.kept_column_names};
  for (const LayoutFile& file : layout.files) {
    if (file.key_names.size() > metadata.key_column_names.size()) metadata.key_column_names = file.key_names;
  }
  const JoinCounts& counts = joined_.summary.counts;
  events.history.reveals_repetitions &=
      counts.cancellation_count + counts.correction_count + counts.reversal_count == 0;
  store_input_history(events.history, metadata);
  std::vector<const InputMetadata*> stored_inputs;
  for (const PlannedFile& file : plan.files) {
    if (file.stored) stored_inputs.push_back(&file.stored->description.metadata);
  }
  if (std::ranges::any_of(stored_inputs, [](const InputMetadata* input) { return is_of_release_0_4(*input); })) {
    mark_as_of_release_0_4(metadata);
  }
  const bool has_text_files = stored_inputs.empty() || stored_inputs.size() < plan.files.size();
  store_declarations(plan.schema, has_text_files, stored_inputs, metadata);
  check_stored_declarations(plan.schema, metadata);
  if (const StoredFile* const first = plan.files.empty() ? nullptr : plan.files[0].stored.get()) {
    const EventSummary& stored_summary = first->description.summary;
    const InputMetadata& stored_metadata = first->description.metadata;
    const auto amounts = stored_metadata.attachments.find(kLegacyAmountsAttachment);
    if (amounts != stored_metadata.attachments.end()) metadata.attachments.insert(*amounts);
    if (plan.files.size() == 1 && stored_summary.book_names == metadata.book_names) {
      metadata.stored_fingerprint = stored_summary.fingerprint;
    }
  }
  description_.summary = {events.fingerprinter.get_event_count(),
                          metadata.stored_fingerprint.value_or(events.fingerprinter.finish_events(metadata.book_names)),
                          metadata.book_names};
  first_event_indices_ = std::move(events.first_event_indices);
}

}  // namespace rankscan::replay
