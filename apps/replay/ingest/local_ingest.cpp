#include "replay/ingest/local_ingest.hpp"

#include <memory>
#include <utility>

#include "replay/ingest/reconciled_input.hpp"
#include "replay/input/resolved_input.hpp"
#include "replay/input/work_directory.hpp"
#include "replay/reconciliation/ordered_tasks.hpp"

namespace rankscan::replay {
namespace {

constexpr std::size_t kTaskRowCount = 1 << 14;

// Unpacks a few batches on each thread, and passes them on in order.
void copy_events(const FinalBlocks& blocks, std::size_t thread_count, const BatchSink& sink) {
  std::uint64_t event_count = 0;
  OrderedTasks<std::vector<EventBatch>> tasks(thread_count + 1, [&](std::vector<EventBatch> batches) {
    for (EventBatch& batch : batches) {
      batch.first_index = std::exchange(event_count, event_count + batch.events.size());
      if (!batch.events.empty()) sink(std::move(batch));
    }
  });
  for (std::size_t block_index = 0; block_index < blocks.layout.blocks.size(); ++block_index) {
    const auto block = std::make_shared<const EditedBlock>(blocks.open_block(block_index, {}));
    for (std::span<const BlockIndex::Batch> rest = block->rows.get_batches(); !rest.empty();) {
      std::size_t count = 1;
      while (count < rest.size() && rest[count].first_row - rest[0].first_row < kTaskRowCount) ++count;
      tasks.submit_task([block, batches = std::exchange(rest, rest.subspan(count)).first(count)] {
        std::vector<EventBatch> events;
        EventColumns columns;
        for (const BlockIndex::Batch& batch : batches) {
          const PackedBatch rows = block->rows.load_batch(batch);
          unpack_final_events(*block, batch, rows, Scaling::kNone, columns);
          events.push_back(columns.take_batch());
        }
        return events;
      });
    }
  }
  tasks.consume_all_results();
}

}  // namespace

Communicator connect_local_job() {
  const auto gather_own = [](const std::string& contribution) { return std::vector{contribution}; };
  return Communicator::connect({.bootstrap = Bootstrap{.all_gather = gather_own, .may_bind_threads = false}});
}

InputMetadata read_trade_input(const TradeInput& input, const BatchSink& sink) {
  const ResolvedInput resolved(input);
  const WorkDirectory scratch;
  IngestOptions options{.input = resolved.get_input(), .scratch_directory = scratch.get_path()};
  options.input.limits = resolve_thread_count(input.limits);
  Communicator communicator = connect_local_job();
  StageRunner stages(communicator, options);
  InputPlan plan = plan_input(stages, ContentHashing::kNone);
  const ReconciledInput events(stages, plan);
  copy_events(events.get_blocks(), options.input.limits.thread_count, sink);
  return events.get_description().metadata;
}

}  // namespace rankscan::replay
