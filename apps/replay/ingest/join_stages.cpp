#include "replay/ingest/join_stages.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <span>
#include <utility>

#include "base/assert.hpp"
#include "replay/reconciliation/file_boundaries.hpp"
#include "replay/reconciliation/key_folding.hpp"

namespace rankscan::replay {
namespace {

// The channels of what each sort of the join writes. The edits have a partition for each block.
constexpr std::size_t kEditChannel = 0;
constexpr std::size_t kLinkChannel = 1;
constexpr std::size_t kTradeChannel = 2;

constexpr std::uint64_t kEncodedRowBytes = 192;

// Passes the sorted records of the task's partition of all `shuffles` to `consume`.
template <typename Record, typename Consumer>
auto sort_partition(std::span<const Shuffle> shuffles, std::size_t channel, const InputLayout& layout,
                    const TaskContext& context, const Consumer& consume) {
  ExternalSorter<Record> sorter(layout.limits);
  for (const Shuffle& shuffle : shuffles) {
    shuffle.visit_records<Record>(channel, context.task_index, context,
                                  [&](Record&& record) { sorter.add_record(std::move(record)); });
  }
  sorter.finish_input();
  return consume(sorter);
}

// The channel of a row is its comparison.
void send_row(const InputLayout& layout, const Candidates& candidates, std::uint32_t comparison, Row row,
              ShuffleWriter& writer) {
  if (comparison == kKeyComparison) {
    add_key_uses(layout, std::move(row), [&](const KeyUse& use) { writer.send_record(comparison, use); });
  } else {
    const ValueComparison& values = candidates.value_comparisons[comparison - kFirstValueComparison];
    writer.send_record(comparison, ValueUse(values, std::move(row)));
  }
}

// Finds the rows that candidates of the kind kKeyLookup name.
class KeyLookup {
 public:
  KeyLookup(const Schema& schema, std::vector<std::uint32_t> values)
      : key_part_count_(count_key_parts(schema)),
        values_(std::move(values)),
        filter_(std::bit_ceil(std::min(kFilterBytesForEachValue * values_.size(), kMaxFilterBytes))) {
    std::ranges::sort(values_);
    for (const std::uint32_t value : values_) filter_[value & (filter_.size() - 1)] = 1;
  }

  [[nodiscard]] bool empty() const noexcept { return values_.empty(); }

  void add_rows(const BlockIndex::Batch& batch, const PackedBatch& rows, std::vector<Candidate>& candidates) {
    if (empty()) return;
    rows.unpack_keys({{{0, batch.row_count}}, batch.row_count}, keys_);
    fold_keys(keys_, key_part_count_, row_values_);
    const std::uint8_t* const filter = filter_.data();
    const std::size_t mask = filter_.size() - 1;
    for (std::uint32_t row = 0; const std::uint64_t value : row_values_) {
      if (filter[value & mask] != 0 && std::ranges::binary_search(values_, static_cast<std::uint32_t>(value)) &&
          rows.has_key(row)) [[unlikely]] {
        candidates.push_back({batch.first_row + row, kKeyComparison});
      }
      ++row;
    }
  }

 private:
  static constexpr std::size_t kFilterBytesForEachValue = 128;
  static constexpr std::size_t kMaxFilterBytes = std::size_t{1} << kBlockRowBits;

  std::size_t key_part_count_;
  std::vector<std::uint32_t> values_;
  std::vector<std::uint8_t> filter_;  // By the low bits of a value.
  TextValues keys_;
  std::vector<std::uint64_t> row_values_;
};

void send_candidate_rows(ParsedInput& input, const Candidates& candidates, ShuffleWriter& writer) {
  const InputLayout& layout = input.get_layout();
  const std::size_t block_index = writer.get_task_index();
  std::vector<Candidate> selected;
  std::vector<std::uint32_t> key_values;
  if (candidates.shuffle) {
    candidates.shuffle->visit_records<KeyedCandidate>(
        0, block_index, writer.get_context(), [&](const KeyedCandidate& record) {
          const Candidate candidate = record.candidate;
          candidate.comparison == kKeyLookup ? key_values.push_back(candidate.row) : selected.push_back(candidate);
        });
  }
  const bool has_amendments = layout.blocks[block_index].summary.amendment_count > 0;
  if (selected.empty() && key_values.empty() && !has_amendments) return;
  std::ranges::sort(selected);
  KeyLookup lookup(layout.schema, std::move(key_values));
  const NumberedBlock block(layout, block_index, input.open_block(block_index, writer.get_context()));
  auto next = selected.begin();
  for (const BlockIndex::Batch& batch : block.get_batches()) {
    const auto end = std::lower_bound(next, selected.end(), Candidate{batch.first_row + batch.row_count});
    std::vector<Candidate> batch_candidates(std::exchange(next, end), end);
    if (batch_candidates.empty() && batch.amendment_count == 0 && lookup.empty()) continue;
    const PackedBatch rows = block.load_batch(batch);
    lookup.add_rows(batch, rows, batch_candidates);
    for (const Amendment& amendment : rows.get_amendments()) {
      if (amendment.row < batch.row_count)
        batch_candidates.push_back({batch.first_row + amendment.row, kKeyComparison});
    }
    std::ranges::sort(batch_candidates);
    batch_candidates.erase(std::unique(batch_candidates.begin(), batch_candidates.end()), batch_candidates.end());
    for (const auto [row, comparison] : batch_candidates) {
      send_row(layout, candidates, comparison, block.get_row(batch, rows, row - batch.first_row), writer);
    }
  }
}

// The block's partition has the keys of all amendments with the values in its ranges.
EditedBlock join_block(ParsedInput& input, const Shuffle& candidates, std::size_t block_index,
                       const TaskContext& context) {
  const InputLayout& layout = input.get_layout();
  ExternalSorter<KeyUse> uses(layout.limits);
  std::vector<std::uint32_t> key_values;
  candidates.visit_records<KeyedCandidate>(0, block_index, context, [&](KeyedCandidate record) {
    key_values.push_back(record.candidate.row);
    AmendmentKey& key = record.key.value();
    Row& row = key.amendment.row;
    if (row.amendment.has_book) row.event.book = layout.books.find_book(key.amendment.book_name).value();
    add_key_uses(layout, std::move(row), [&](const KeyUse& use) {
      if (use.is_reference == key.is_reference) uses.add_record(KeyUse(use));
    });
  });
  KeyLookup lookup(layout.schema, std::move(key_values));
  const BlockPasses passes = lookup.empty() ? BlockPasses::kOne : BlockPasses::kTwo;
  EditedBlock block{{layout, block_index, input.open_block(block_index, context, passes)}, {}};
  if (lookup.empty()) return block;
  for (const BlockIndex::Batch& batch : block.rows.get_batches()) {
    const PackedBatch rows = block.rows.load_batch(batch);
    std::vector<Candidate> found_rows;
    lookup.add_rows(batch, rows, found_rows);
    for (const Candidate& found : found_rows) {
      const std::uint32_t row = found.row - batch.first_row;
      if (rows.get_action(row) != RowAction::kBook) continue;
      add_key_uses(layout, block.rows.get_row(batch, rows, row),
                   [&](const KeyUse& use) { uses.add_record(KeyUse(use)); });
    }
  }
  uses.finish_input();
  ExternalSorter<TradeRow> trade_rows(layout.limits);
  const EventRange own_rows = layout.blocks[block_index].rows;
  const JoinOutput output{[&](const RowEdit& edit) {
                            RANKSCAN_ASSERT(edit.row_index >= own_rows.begin && edit.row_index < own_rows.end);
                            block.edits.push_back(edit);
                          },
                          {},  // Only an indirect amendment has a link.
                          [&](const TradeRow& row) { trade_rows.add_record(TradeRow(row)); }};
  block.join_summary = resolve_keys(layout, uses, output);
  trade_rows.finish_input();
  block.join_summary.add_summary(amend_trades(layout, trade_rows, output));
  std::sort(block.edits.begin(), block.edits.end());
  return block;
}

EarliestError compare_rows(const InputLayout& layout, const Candidates& candidates, const Shuffle& rows,
                           const TaskContext& context) {
  EarliestError error;
  for (std::size_t index = 0; index < candidates.value_comparisons.size(); ++index) {
    sort_partition<ValueUse>({&rows, 1}, kFirstValueComparison + index, layout, context,
                             [&](ExternalSorter<ValueUse>& sorter) {
                               check_equal_rows(layout, candidates.value_comparisons[index], sorter, error);
                             });
  }
  return error;
}

// Runs one sort of the join, and returns its summary.
template <typename Function>
JoinSummary run_sort(StageRunner& stages, const InputLayout& layout, const Stage& stage, const Function& sort_rows,
                     JoinedRows& result) {
  const std::size_t partition_count = stage.tasks.size();
  auto [summaries, shuffle] = stages.write_shuffle(
      stage, {{layout.blocks.size(), partition_count, partition_count}, result.row_count * kEncodedRowBytes},
      ShuffleRetention::kReplicated, [&](ShuffleWriter& writer) {
        const auto add_edit = [&](const RowEdit& edit) {
          const auto block = std::ranges::upper_bound(layout.blocks, edit.row_index, {},
                                                      [](const LayoutBlock& entry) { return entry.rows.end; });
          writer.append_record(kEditChannel, block - layout.blocks.begin(), edit);
        };
        return sort_rows(writer.get_context(),
                         JoinOutput{add_edit, [&](const ChainLink& link) { writer.send_record(kLinkChannel, link); },
                                    [&](const TradeRow& row) { writer.send_record(kTradeChannel, row); }});
      });
  JoinSummary total;
  for (const JoinSummary& summary : summaries) total.add_summary(summary);
  result.summary.add_summary(total);
  result.shuffles.push_back(std::move(shuffle));
  return total;
}

JoinSummary join_by_key(StageRunner& stages, ParsedInput& input, Candidates candidates, JoinedRows& result) {
  const std::uint64_t byte_count = result.row_count * kEncodedRowBytes;
  const InputLayout& layout = input.get_layout();
  const std::vector partition_counts(kFirstValueComparison + candidates.value_comparisons.size(),
                                     count_partitions(byte_count, layout.limits.partition_bytes));
  Stage stage = input.make_block_stage("fetch", layout.list_block_indices());
  stage.waits_for_disk = true;
  const Shuffle rows = stages.send_shuffle(stage, {partition_counts, byte_count}, [&](ShuffleWriter& writer) {
    send_candidate_rows(input, candidates, writer);
  });
  const auto sort_rows = [&](const TaskContext& context, const JoinOutput& output) {
    JoinSummary summary = sort_partition<KeyUse>({&rows, 1}, kKeyComparison, layout, context,
                                                 [&](auto& uses) { return resolve_keys(layout, uses, output); });
    summary.error.add_error(compare_rows(layout, candidates, rows, context));
    return summary;
  };
  return run_sort(stages, layout, make_partition_stage("join", rows, kKeyComparison), sort_rows, result);
}

}  // namespace

EditedBlock JoinedRows::open_block(ParsedInput& input, std::size_t block_index, const TaskContext& context) const {
  if (block_candidates && block_candidates->shuffle)
    return join_block(input, *block_candidates->shuffle, block_index, context);
  std::vector<RowEdit> edits;
  for (const Shuffle& shuffle : shuffles) {
    shuffle.visit_records<RowEdit>(kEditChannel, block_index, context,
                                   [&](RowEdit&& edit) { edits.push_back(std::move(edit)); });
  }
  std::sort(edits.begin(), edits.end());
  return {{input.get_layout(), block_index, input.open_block(block_index, context)}, std::move(edits)};
}

JoinedRows join_rows(StageRunner& stages, ParsedInput& input, Candidates candidates) {
  const InputLayout& layout = input.get_layout();
  if (candidates.is_joined_by_block) return {.block_candidates = std::move(candidates)};
  JoinedRows result{candidates.candidate_count};
  for (const LayoutBlock& block : layout.blocks) result.row_count += block.summary.amendment_count;
  if (result.row_count == 0 || layout.blocks.empty()) return result;
  JoinSummary latest = join_by_key(stages, input, std::move(candidates), result);
  const auto sort_links = [&](const TaskContext& context, const JoinOutput& output) {
    return sort_partition<ChainLink>({&result.shuffles.back(), 1}, kLinkChannel, layout, context,
                                     [&](auto& links) { return follow_links(layout, links, output); });
  };
  while (latest.has_unresolved_link) {
    const Stage stage = make_partition_stage("follow corrections", result.shuffles.back(), kLinkChannel);
    latest = run_sort(stages, layout, stage, sort_links, result);
  }
  const auto sort_trades = [&](const TaskContext& context, const JoinOutput& output) {
    return sort_partition<TradeRow>(result.shuffles, kTradeChannel, layout, context,
                                    [&](auto& rows) { return amend_trades(layout, rows, output); });
  };
  if (result.summary.trade_row_count > 0) {
    run_sort(stages, layout, make_partition_stage("amend", result.shuffles.front(), kTradeChannel), sort_trades,
             result);
  }
  return result;
}

EarliestError check_omitted_amendments(ParsedInput& input, JoinSummary& summary) {
  std::vector<OmittedCorrection> corrections = std::exchange(summary.omitted_corrections, {});
  std::vector<HiddenConflict> conflicts = std::exchange(summary.scoped_conflicts, {});
  if (corrections.empty() && conflicts.empty()) return {};
  std::ranges::sort(corrections, {}, &OmittedCorrection::row_index);
  std::ranges::sort(conflicts, {}, &HiddenConflict::row_index);
  std::vector<std::string> scoped_keys;
  scoped_keys.reserve(conflicts.size());  // key_indices refers to its elements.
  KeyIndices key_indices;
  for (const HiddenConflict& conflict : conflicts) {
    scoped_keys.push_back(make_scoped_key(conflict.referenced_key, conflict.scope_hash.value_or(0)));
    key_indices.emplace(scoped_keys.back(), static_cast<std::uint32_t>(key_indices.size()));
  }
  for (const OmittedCorrection& correction : corrections) {
    key_indices.emplace(correction.referenced_key, static_cast<std::uint32_t>(key_indices.size()));
  }
  const std::vector<bool> is_found = input.find_omitted_keys(key_indices);
  EarliestError error;
  for (std::size_t index = 0; index < conflicts.size(); ++index) {
    if (is_found[key_indices.at(scoped_keys[index])]) continue;
    const HiddenConflict& conflict = conflicts[index];
    error.report_error(conflict.row_index, [&] { return describe_conflict(input.get_layout(), conflict); });
  }
  for (const OmittedCorrection& correction : corrections) {
    if (is_found[key_indices.at(correction.referenced_key)]) continue;
    error.report_error(correction.row_index, [&] {
      return fmt::format(
          "{}: the correction refers to the key {}, but no trade of the omitted books has it, so it may move a trade "
          "out of a book that the filters select. If that trade is of an earlier night, correct it by a reversal and a "
          "new trade; otherwise declare the key",
          input.get_layout().describe_row(correction.source), quote_key(correction.referenced_key));
    });
  }
  return error;
}

// The two files of a boundary may be on different hosts, so their blocks pass through a shuffle.
EarliestError compare_file_boundaries(StageRunner& stages, ParsedInput& input) {
  const InputLayout& layout = input.get_layout();
  const std::vector<FileBoundary> boundaries = list_keyless_boundaries(layout);
  if (boundaries.empty()) return {};
  std::vector<std::size_t> blocks;
  Stage stage{"compare files", {}};
  for (const auto& [earlier, later] : boundaries) {
    const std::size_t first_block = std::max(earlier->first_block, blocks.empty() ? 0 : blocks.back() + 1);
    for (std::size_t block = first_block; block < later->end_block; ++block) blocks.push_back(block);
    stage.tasks.push_back({later->path, later->rows.end - earlier->rows.begin});
  }
  const auto send_block = [&](ShuffleWriter& writer) {
    const std::size_t block = blocks[writer.get_task_index()];
    writer.append_bytes(0, block, input.open_block(block, writer.get_context()).read_image());
  };
  const Shuffle images =
      stages.send_shuffle(input.make_block_stage("send files", blocks), {{layout.blocks.size()}}, send_block);
  stage.get_locality = [&, get_block_locality = images.make_locality(0)](std::size_t task) {
    return get_block_locality(boundaries[task].later->first_block);
  };
  const auto compare_files = [&](const TaskContext& context) {
    const auto load_block = [&](std::size_t block) {
      return NumberedBlock(layout, block,
                           open_block_image(layout.blocks[block].summary, images.read_bytes(0, block, context)));
    };
    EarliestError error;
    check_file_boundary(layout, boundaries[context.task_index], load_block, error);
    return error;
  };
  EarliestError error;
  for (const EarliestError& found : stages.run_stage(stage, compare_files)) error.add_error(found);
  return error;
}

}  // namespace rankscan::replay
