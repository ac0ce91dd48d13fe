#include "replay/ingest/history_stages.hpp"

#include <algorithm>
#include <set>
#include <utility>

#include "replay/reconciliation/history_scan.hpp"

namespace rankscan::replay {
namespace {

// A book's summaries go to the partition of its index, modulo their count. Those of the files have one partition.
constexpr std::size_t kBookChannel = 0;
constexpr std::size_t kFileChannel = 1;

constexpr std::uint64_t kEncodedHistoryBytes = 192;
// With more books, a task computes for longer than it reads, and needs tens of megabytes.
constexpr std::size_t kFewBookCount = 2048;

struct BlockResult {
  Fingerprinter fingerprinter;
  JoinSummary join_summary;
  bool has_error = false;  // Of its histories.

  static auto get_fields(auto& self) { return std::tie(self.fingerprinter, self.join_summary, self.has_error); }
};

BlockResult send_histories(const FinalBlocks& blocks, ShuffleWriter& writer) {
  const auto block_index = static_cast<std::uint32_t>(writer.get_task_index());
  const EditedBlock block = blocks.open_block(block_index, writer.get_context());
  BlockHistory history = summarize_block(block);
  if (history.error.has_error()) return {.join_summary = block.join_summary, .has_error = true};
  for (IndexedHistory& book : history.books) writer.send_record(kBookChannel, BookRange{block_index, std::move(book)});
  writer.append_record(kFileChannel, 0, FileRangeHistory{block_index, history.file});
  return {history.fingerprinter, block.join_summary};
}

class HistoryScan {
 public:
  HistoryScan(StageRunner& stages, const InputLayout& layout, const std::optional<Shuffle>& histories,
              SideTasks side_tasks)
      : stages_(stages), layout_(layout), histories_(histories), side_tasks_(std::move(side_tasks)) {}

  // Of the blocks before `end_block`. If a book has a conflict, it is of those before the first such block instead.
  ScanResult scan_blocks(std::size_t end_block) {
    ScanResult result = scan_partitions(end_block);
    return result.end_block < end_block ? scan_partitions(result.end_block) : result;
  }

  // The summaries of that block show a conflict, and its rows have none.
  void accept_block(std::size_t block_index) { accepted_blocks_.insert(block_index); }

 private:
  ScanResult scan_partitions(std::size_t end_block) {
    Stage stage = histories_ ? make_partition_stage("check order", *histories_, kBookChannel)
                             : Stage{"check order", {{"partition 0"}}};
    stage.is_saved = false;
    const std::size_t partition_count = stage.tasks.size();
    const auto scan_partition = [&](const TaskContext& context) {
      BookScanner books(layout_, {context.task_index, partition_count}, end_block, accepted_blocks_);
      if (histories_) {
        histories_->visit_records<BookRange>(kBookChannel, context.task_index, context,
                                             [&](const BookRange& range) { books.append_range(range); });
      }
      ScanResult result = books.finish_scan();
      if (context.task_index == 0) scan_files(end_block, context, result);
      return result;
    };
    ScanResult total;
    for (ScanResult& result : stages_.run_stage(stage, scan_partition, std::exchange(side_tasks_, {}))) {
      total.add_partition(std::move(result));
    }
    return total;
  }

  void scan_files(std::size_t end_block, const TaskContext& context, ScanResult& result) const {
    std::vector<FileHistory> files(layout_.files.size());
    if (histories_) {
      histories_->visit_records<FileRangeHistory>(kFileChannel, 0, context, [&](const FileRangeHistory& range) {
        files[layout_.blocks[range.block_index].file_index].append_range(range.history);
      });
    }
    result.files = check_files(layout_, files, end_block, result.error);
  }

  StageRunner& stages_;
  const InputLayout& layout_;
  const std::optional<Shuffle>& histories_;
  SideTasks side_tasks_;
  std::set<std::size_t> accepted_blocks_;
};

// Runs the block again from the true state.
EarliestError locate_error(StageRunner& stages, const FinalBlocks& blocks, std::size_t block_index,
                           const std::vector<IndexedHistory>& earlier_books) {
  const auto summarize_again = [&](const TaskContext& context) {
    std::vector<BookHistory> books(blocks.layout.books.get_names().size());
    for (const auto& [book, history] : earlier_books) books[book] = history;
    const EditedBlock block = blocks.open_block(block_index, context);
    const EarliestError error = summarize_block(block, books).error;
    return error.has_error() ? error : summarize_block(block).error;
  };
  return stages.run_stage(blocks.make_stage("locate the error", {block_index}), summarize_again).front();
}

}  // namespace

CheckedEvents check_histories(StageRunner& stages, const FinalBlocks& blocks, ShuffleRetention retention,
                              SideTasks side_tasks, EarliestError& error) {
  const InputLayout& layout = blocks.layout;
  CheckedEvents result;
  std::optional<Shuffle> histories;
  std::size_t end_block = 0;  // The first that has an error of its own.
  if (!layout.blocks.empty()) {
    std::uint64_t history_count = 0;
    for (const LayoutBlock& block : layout.blocks) history_count += block.summary.book_count;
    const std::uint64_t byte_count = history_count * kEncodedHistoryBytes;
    // A summary takes little work, and each block sends to all partitions.
    const std::size_t partition_count = std::clamp<std::size_t>(
        layout.books.get_names().size(), 1, count_partitions(byte_count, 4 * layout.limits.partition_bytes));
    Stage stage = blocks.make_stage("summarize", layout.list_block_indices());
    stage.waits_for_disk = layout.books.get_names().size() <= kFewBookCount;
    auto [summaries, shuffle] =
        stages.write_shuffle(stage, {{partition_count, 1}, byte_count / partition_count}, retention,
                             [&](ShuffleWriter& writer) { return send_histories(blocks, writer); });
    histories.emplace(std::move(shuffle));
    for (const BlockResult& block : summaries) result.join_summary.add_summary(block.join_summary);
    error.add_error(result.join_summary.error);
    for (; end_block < summaries.size() && !summaries[end_block].has_error; ++end_block) {
      result.first_event_indices.push_back(result.fingerprinter.get_event_count());
      result.fingerprinter.append_range(summaries[end_block].fingerprinter);
    }
  }
  for (HistoryScan scan(stages, layout, histories, std::move(side_tasks));;) {
    ScanResult scanned = scan.scan_blocks(end_block);
    error.add_error(scanned.error);
    const std::size_t block = scanned.end_block;
    if (block == layout.blocks.size()) {
      result.history = std::move(scanned.files);
      result.history.books = std::move(scanned.books);
      std::ranges::sort(result.history.books, {}, &IndexedHistory::book);
      return result;
    }
    if (error.get_position() < ErrorPosition{layout.blocks[block].rows.begin, ErrorPosition::Check::kHistory, 0}) {
      return result;
    }
    const EarliestError located = locate_error(stages, blocks, block, scanned.books);
    error.add_error(located);
    if (located.has_error()) return result;
    scan.accept_block(block);
  }
}

}  // namespace rankscan::replay
