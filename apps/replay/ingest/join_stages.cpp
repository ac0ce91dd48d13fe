#include "replay/ingest/join_stages.hpp"

#include <algorithm>
#include <bit>
#include <span>
#include <utility>

#include "base/assert.hpp"
#include "replay/ingest/omitted_key_stages.hpp"
#include "replay/reconciliation/file_boundaries.hpp"
#include "replay/reconciliation/key_folding.hpp"
#include "replay/reconciliation/key_runs.hpp"

namespace rankscan::replay {
namespace {

// The channels of what each sort of the join writes. The third and the fourth have a partition for each block.
constexpr std::size_t kTradeChannel = 0;
constexpr std::size_t kLinkChannel = 1;
constexpr std::size_t kEditChannel = 2;
constexpr std::size_t kUnsentRowChannel = 3;  // A copy of the links of the kind kTradeOfUnsentRow.
constexpr std::size_t kKeyCheckChannel = 4;   // Only if InputLayout::may_omit_rows().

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

// In the shuffle of `fetch`, the channel of a row is its comparison. This last one has the edits of the skipped rows.
std::size_t get_skip_channel(const Candidates& candidates) {
  return kFirstValueComparison + candidates.value_comparisons.size();
}

KeyRunOutput make_key_output(const InputLayout& layout, const Candidates& candidates, ShuffleWriter& writer) {
  const std::size_t partition_count = writer.get_partition_count(kKeyComparison);
  // A hash cannot be compressed, so join_keys computes it again.
  const auto send_use = [&writer, partition_count](KeyUse& use) {
    writer.append_record(kKeyComparison, std::exchange(use.hash, 0) % partition_count, use);
  };
  return {[&layout, send_use](Row row, std::uint32_t omitted_row_count) {
            add_key_uses(layout, std::move(row), send_use, omitted_row_count);
          },
          [&writer, partition_count, channel = get_skip_channel(candidates)](std::uint64_t row_index) {
            writer.append_record(channel, writer.get_task_index() % partition_count,
                                 RowEdit{row_index, RowEdit::Kind::kRemove});
          }};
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

// `amendment_count` is that of the whole input.
void send_candidate_rows(ParsedInput& input, const Candidates& candidates, std::uint64_t amendment_count,
                         ShuffleWriter& writer) {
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
  KeyRunFilter key_runs(layout.schema, amendment_count, make_key_output(layout, candidates, writer));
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
    for (const auto [block_row, comparison] : batch_candidates) {
      Row row = block.get_row(batch, rows, block_row - batch.first_row);
      if (comparison == kKeyComparison) {
        key_runs.add_row(std::move(row));
      } else {
        const ValueComparison& values = candidates.value_comparisons[comparison - kFirstValueComparison];
        writer.send_record(comparison, ValueUse(values, std::move(row)));
      }
    }
  }
  key_runs.finish_block();
}

// The block's partition has the keys of all amendments with the values in its ranges.
EditedBlock join_block(ParsedInput& input, const Shuffle& candidates, std::size_t block_index,
                       const TaskContext& context, const std::function<void(const OmittedKeyCheck&)>& add_key_check) {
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
                          [&](const TradeRow& row) { trade_rows.add_record(TradeRow(row)); },
                          add_key_check};
  block.join_summary = resolve_keys(layout, uses, output);
  trade_rows.finish_input();
  block.join_summary.add_summary(amend_trades(layout, trade_rows, output));
  std::sort(block.edits.begin(), block.edits.end());
  return block;
}

JoinSummary join_keys(const InputLayout& layout, const Shuffle& rows, const TaskContext& context,
                      const JoinOutput& output) {
  ExternalSorter<KeyUse> uses(layout.limits);
  rows.visit_records<KeyUse>(kKeyComparison, context.task_index, context, [&](KeyUse use) {
    use.hash = hash_key_use(layout, use);
    uses.add_record(std::move(use));
  });
  uses.finish_input();
  return resolve_keys(layout, uses, output);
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

void send_unsent_rows(ParsedInput& input, const Shuffle& links, std::size_t block_index, ShuffleWriter& writer) {
  std::vector<ChainLink> unsent_rows;
  links.visit_records<ChainLink>(kUnsentRowChannel, block_index, writer.get_context(),
                                 [&](const ChainLink& link) { unsent_rows.push_back(link); });
  if (unsent_rows.empty()) return;
  std::sort(unsent_rows.begin(), unsent_rows.end());
  const NumberedBlock block(input.get_layout(), block_index, input.open_block(block_index, writer.get_context()));
  auto next = unsent_rows.begin();
  for (const BlockIndex::Batch& batch : block.get_batches()) {
    const std::uint64_t first_index = block.get_entry().rows.begin + batch.first_row;
    const auto end = std::lower_bound(next, unsent_rows.end(), ChainLink{first_index + batch.row_count});
    if (next == end) continue;
    for (const PackedBatch rows = block.load_batch(batch); next != end; ++next) {
      writer.append_record(kTradeChannel, next->trade_partition,
                           TradeRow{next->other_index, block.get_row(batch, rows, next->row_index - first_index)});
    }
  }
}

// The sorts of the join. Each shuffle that is no checkpoint is removed as soon as the next one no longer needs it.
class JoinStages {
 public:
  JoinStages(StageRunner& stages, ParsedInput& input, std::uint64_t candidate_count)
      : stages_(stages), input_(input), layout_(input.get_layout()) {
    std::uint64_t block_bytes = 0;
    for (std::size_t block = 0; block < layout_.blocks.size(); ++block) {
      block_bytes += layout_.blocks[block].summary.get_byte_count();
      const std::uint32_t amendment_count = layout_.blocks[block].summary.amendment_count;
      amendment_count_ += amendment_count;
      if (amendment_count > 0) amending_blocks_.push_back(block);
    }
    const std::uint64_t mean_row_bytes = block_bytes / std::max<std::uint64_t>(1, layout_.get_row_count());
    byte_count_ = (candidate_count + amendment_count_) * std::max(kEncodedRowBytes, mean_row_bytes);
    partition_count_ = count_partitions(byte_count_, layout_.limits.partition_bytes);
  }

  JoinedRows join_rows(Candidates&& candidates) {
    if (byte_count_ == 0 || layout_.blocks.empty()) return {};
    result_.shuffles.push_back(join_by_key(std::move(candidates)));
    if (result_.summary.trade_row_count > 0) result_.shuffles.push_back(join_by_trade());
    return std::move(result_);
  }

 private:
  template <typename Function>
  Shuffle run_sort(const Stage& stage, ShuffleRetention retention, const Function& sort_rows) {
    const std::size_t block_count = layout_.blocks.size();
    ShuffleSize size{{partition_count_, partition_count_, block_count, block_count}, byte_count_};
    if (layout_.may_omit_rows()) size.partition_counts.push_back(partition_count_);
    auto [summaries, shuffle] = stages_.write_shuffle(stage, std::move(size), retention, [&](ShuffleWriter& writer) {
      const auto send_to_block = [&](std::size_t channel, const auto& record) {
        const auto block = std::ranges::upper_bound(layout_.blocks, record.row_index, {},
                                                    [](const LayoutBlock& entry) { return entry.rows.end; });
        writer.append_record(channel, block - layout_.blocks.begin(), record);
      };
      const auto partition = static_cast<std::uint32_t>(writer.get_task_index());
      const auto add_link = [&](const ChainLink& link) {
        writer.send_record(kLinkChannel, link);
        if (link.kind == ChainLink::Kind::kTradeOfUnsentRow) send_to_block(kUnsentRowChannel, link);
      };
      return sort_rows(
          writer.get_context(),
          JoinOutput{std::bind_front(send_to_block, kEditChannel), add_link,
                     [&](const TradeRow& row) { writer.append_record(kTradeChannel, partition, row); },
                     [&](const OmittedKeyCheck& check) { writer.send_record(kKeyCheckChannel, check); }, partition});
    });
    result_.summary.has_unresolved_link = false;  // This sort has replaced the links.
    for (const JoinSummary& summary : summaries) result_.summary.add_summary(summary);
    return std::move(shuffle);
  }

  Shuffle join_by_key(Candidates candidates) {
    const std::size_t skip_channel = get_skip_channel(candidates);
    Stage stage = input_.make_block_stage("fetch", layout_.list_block_indices());
    stage.waits_for_disk = true;
    const Shuffle rows = stages_.send_shuffle(
        stage, {std::vector(skip_channel + 1, partition_count_), byte_count_},
        [&](ShuffleWriter& writer) { send_candidate_rows(input_, candidates, amendment_count_, writer); });
    const auto sort_rows = [&](const TaskContext& context, const JoinOutput& output) {
      JoinSummary summary = join_keys(layout_, rows, context, output);
      summary.error.add_error(compare_rows(layout_, candidates, rows, context));
      rows.visit_records<RowEdit>(skip_channel, context.task_index, context, [&](const RowEdit& edit) {
        output.add_edit(edit);
        ++summary.counts.duplicate_count;
      });
      return summary;
    };
    return run_sort(make_partition_stage("join", rows, kKeyComparison), ShuffleRetention::kReplicated, sort_rows);
  }

  // One round of pointer jumping.
  Shuffle follow_corrections(const Shuffle& links) {
    const auto sort_links = [&](const TaskContext& context, const JoinOutput& output) {
      return sort_partition<ChainLink>({&links, 1}, kLinkChannel, layout_, context,
                                       [&](auto& sorter) { return follow_links(layout_, sorter, output); });
    };
    return run_sort(make_partition_stage("follow corrections", links, kLinkChannel), ShuffleRetention::kCopied,
                    sort_links);
  }

  Shuffle join_by_trade() {
    std::optional<Shuffle> last_round;
    const auto get_links = [&]() -> const Shuffle& { return last_round ? *last_round : result_.shuffles.front(); };
    while (result_.summary.has_unresolved_link) last_round.emplace(follow_corrections(get_links()));
    const bool has_unsent_row = result_.summary.has_unsent_row;
    if (has_unsent_row) {
      result_.shuffles.push_back(stages_.send_shuffle(
          input_.make_block_stage("fetch corrections", amending_blocks_), {{partition_count_}, byte_count_},
          [&](ShuffleWriter& writer) {
            send_unsent_rows(input_, get_links(), amending_blocks_[writer.get_task_index()], writer);
          }));
    }
    const auto sort_trades = [&](const TaskContext& context, const JoinOutput& output) {
      return sort_partition<TradeRow>(result_.shuffles, kTradeChannel, layout_, context,
                                      [&](auto& rows) { return amend_trades(layout_, rows, output); });
    };
    Shuffle edits = run_sort(make_partition_stage("amend", result_.shuffles.front(), kTradeChannel),
                             ShuffleRetention::kReplicated, sort_trades);
    if (has_unsent_row) result_.shuffles.pop_back();
    return edits;
  }

  StageRunner& stages_;
  ParsedInput& input_;
  const InputLayout& layout_;
  std::vector<std::size_t> amending_blocks_;  // Those with an amendment. No other has unsent rows.
  std::uint64_t amendment_count_ = 0;
  std::uint64_t byte_count_ = 0;  // An estimate, of all rows that take part.
  std::size_t partition_count_ = 0;
  JoinedRows result_;
};

}  // namespace

EditedBlock JoinedRows::open_block(ParsedInput& input, std::size_t block_index, const TaskContext& context) const {
  if (block_candidates && block_candidates->shuffle)
    return join_block(input, *block_candidates->shuffle, block_index, context, [](const OmittedKeyCheck&) {});
  std::vector<RowEdit> edits;
  for (const Shuffle& shuffle : shuffles) {
    shuffle.visit_records<RowEdit>(kEditChannel, block_index, context,
                                   [&](RowEdit&& edit) { edits.push_back(std::move(edit)); });
  }
  std::sort(edits.begin(), edits.end());
  return {{input.get_layout(), block_index, input.open_block(block_index, context)}, std::move(edits)};
}

JoinedRows join_rows(StageRunner& stages, ParsedInput& input, Candidates candidates) {
  if (candidates.is_joined_by_block) return {.block_candidates = std::move(candidates)};
  JoinStages join(stages, input, candidates.candidate_count);
  return join.join_rows(std::move(candidates));
}

EarliestError check_omitted_amendments(StageRunner& stages, ParsedInput& input, const JoinedRows& rows) {
  if (rows.summary.key_check_count == 0) return {};
  if (!rows.block_candidates || !rows.block_candidates->shuffle) {
    return check_omitted_keys(stages, input, rows.shuffles.front(), kKeyCheckChannel);
  }
  const InputLayout& layout = input.get_layout();
  const Shuffle& candidates = *rows.block_candidates->shuffle;
  const std::uint64_t byte_count = rows.summary.key_check_count * kEncodedRowBytes;
  const Shuffle checks = stages.send_shuffle(
      input.make_block_stage("send amendments", layout.list_block_indices()),
      {{count_partitions(byte_count, layout.limits.partition_bytes)}, byte_count}, [&](ShuffleWriter& writer) {
        join_block(input, candidates, writer.get_task_index(), writer.get_context(),
                   [&](const OmittedKeyCheck& check) { writer.send_record(0, check); });
      });
  return check_omitted_keys(stages, input, checks, 0);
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
