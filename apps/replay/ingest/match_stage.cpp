#include "replay/ingest/match_stage.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "replay/migration/legacy_amounts.hpp"
#include "replay/reconciliation/key_hashes.hpp"
#include "replay/reconciliation/key_spelling.hpp"

namespace rankscan::replay {
namespace {

struct FirstUse {
  std::uint64_t row_index = 0;
  std::uint64_t line = 0;
  std::string name;

  static auto get_fields(auto& self) { return std::tie(self.row_index, self.line, self.name); }
};

struct MatchSummary {
  std::vector<FirstUse> books;
  std::uint64_t candidate_count = 0;

  static auto get_fields(auto& self) { return std::tie(self.books, self.candidate_count); }
};

KeyRangeIndex index_key_ranges(const InputLayout& layout) {
  const auto has_amendments = [](const LayoutBlock& block) { return block.summary.amendment_count > 0; };
  const bool compares_keys =
      layout.schema.duplicate_policy != DuplicatePolicy::kKeep || std::ranges::any_of(layout.blocks, has_amendments);
  const BlockKeys no_keys;
  std::vector<const BlockKeys*> keys;
  keys.reserve(layout.blocks.size());
  for (const LayoutBlock& block : layout.blocks) keys.push_back(compares_keys ? &block.summary.keys : &no_keys);
  return KeyRangeIndex(keys);
}

// The rows of the blocks whose key ranges prove nothing, and those that are compared by their values. Its shuffle has a
// channel for each comparison.
class HashStage {
 public:
  HashStage(ParsedInput& input, const KeyRangeIndex& key_ranges, std::vector<ValueComparison> value_comparisons)
      : input_(input),
        layout_(input.get_layout()),
        key_ranges_(key_ranges),
        value_comparisons_(std::move(value_comparisons)) {
    const std::vector<std::size_t> all_blocks = layout_.list_block_indices();
    hashes_keys_ = std::ranges::any_of(all_blocks, std::bind_front(&KeyRangeIndex::needs_hashes, &key_ranges));
    for (const std::size_t block : all_blocks) {
      const BlockSummary& summary = layout_.blocks[block].summary;
      const auto selects_block = [&](const ValueComparison& comparison) { return comparison.selects_block(summary); };
      const bool hashes_rows = key_ranges.needs_hashes(block) || std::ranges::any_of(value_comparisons_, selects_block);
      if (hashes_rows || (hashes_keys_ && summary.amendment_count > 0)) blocks_.push_back(block);
      row_count_ += hashes_rows ? summary.row_count : hashes_keys_ ? summary.amendment_count : 0;
    }
  }

  // Collective. The shuffle refers to this object. There is none if no block needs it.
  [[nodiscard]] std::optional<Shuffle> send_hashes(StageRunner& stages, std::size_t min_partition_count) const {
    if (blocks_.empty()) return std::nullopt;
    const std::uint64_t byte_count = row_count_ * sizeof(std::uint64_t);
    const std::size_t partition_count =
        std::max(min_partition_count, count_partitions(byte_count, layout_.limits.partition_bytes));
    return stages.send_shuffle(
        input_.make_block_stage("hash rows", blocks_),
        {std::vector(kFirstValueComparison + value_comparisons_.size(), partition_count), byte_count},
        std::bind_front(&HashStage::hash_block, this));
  }

  void find_candidates(const Shuffle& hashes, const TaskContext& context,
                       const std::function<void(std::uint32_t block, Candidate)>& add_candidate) const {
    for (std::uint32_t channel = hashes_keys_ ? kKeyComparison : kFirstValueComparison;
         channel < kFirstValueComparison + value_comparisons_.size(); ++channel) {
      find_repeated_hashes(
          {.visit_runs = std::bind_front(&Shuffle::visit_bytes, &hashes, channel, context.task_index, context),
           .report_row =
               [&](std::uint32_t block, std::uint32_t row) {
                 add_candidate(block, {row, channel});
               },
           .expected_entry_count = row_count_ / hashes.get_partition_count(channel),
           .finds_similar_rows = checks_spellings_});
    }
  }

 private:
  void hash_block(ShuffleWriter& writer) const {
    const auto block_index = static_cast<std::uint32_t>(blocks_[writer.get_task_index()]);
    const BlockSummary& summary = layout_.blocks[block_index].summary;
    const RowBlock block = input_.open_block(block_index, writer.get_context());
    const auto make_writer = [&](std::size_t channel, std::size_t row_count) {
      HashWriter hashes(writer.get_partition_count(channel),
                        std::bind_front(&ShuffleWriter::append_bytes, &writer, channel));
      hashes.begin_block(block_index, row_count);
      return hashes;
    };
    if (hashes_keys_) {
      const bool hashes_new_rows = key_ranges_.needs_hashes(block_index);
      HashWriter hashes = make_writer(kKeyComparison, hashes_new_rows ? summary.row_count : summary.amendment_count);
      KeyHasher hasher(layout_.schema, layout_.limits.hash_mask, block, hashes);
      for (const BlockIndex::Batch& batch : block.get_batches()) {
        if (!hashes_new_rows && batch.amendment_count == 0) continue;
        const PackedBatch rows = block.load_batch(batch);
        if (hashes_new_rows) hasher.add_new_rows(batch, rows);
        hasher.add_amendments(batch, rows);
      }
      hashes.finish_block();
    }
    for (std::size_t index = 0; index < value_comparisons_.size(); ++index) {
      const ValueComparison& comparison = value_comparisons_[index];
      if (!comparison.selects_block(summary)) continue;
      HashWriter hashes = make_writer(kFirstValueComparison + index, summary.row_count);
      for (const BlockIndex::Batch& batch : block.get_batches()) {
        comparison.add_value_hashes(block, batch, block.load_batch(batch), layout_.limits.hash_mask, hashes);
      }
      hashes.finish_block();
    }
  }

  ParsedInput& input_;
  const InputLayout& layout_;
  const KeyRangeIndex& key_ranges_;
  std::vector<ValueComparison> value_comparisons_;
  bool checks_spellings_ = needs_spelling_check(layout_);
  bool hashes_keys_ = false;  // The amendments of all blocks then take part.
  std::vector<std::size_t> blocks_;
  std::uint64_t row_count_ = 0;
};

// One more than the limit suffices to find the row that exceeds it.
std::vector<FirstUse> keep_first_books(std::unordered_map<std::string, FirstUse>& first_uses) {
  std::vector<FirstUse> books;
  books.reserve(first_uses.size());
  for (const auto& [name, use] : first_uses) books.push_back(use);
  std::ranges::sort(books, {}, &FirstUse::row_index);
  for (; books.size() > kMaxBookCount + 1; books.pop_back()) first_uses.erase(books.back().name);
  return books;
}

std::vector<FirstUse> find_first_uses(ParsedInput& input, std::size_t partition, const TaskContext& context) {
  std::unordered_map<std::string, FirstUse> first_uses;
  for (const Shuffle& shuffle : input.get_shuffles()) {
    shuffle.visit_records<NameUse>(kNameChannel, partition, context, [&](const NameUse& use) {
      const std::optional<std::uint32_t> block = input.find_block(use.block_id);
      if (!block) return;
      const std::uint64_t row_index = input.get_layout().blocks[*block].rows.begin + use.row;
      FirstUse& first = first_uses[use.name];
      if (first.name.empty() || row_index < first.row_index) first = {row_index, use.line, use.name};
      if (first_uses.size() > 2 * kMaxBookCount) keep_first_books(first_uses);
    });
  }
  return keep_first_books(first_uses);
}

// The partitions of a channel are spread over the tasks, which are at least as many.
std::optional<std::size_t> find_partition(ParsedInput& input, std::size_t channel, std::size_t task,
                                          std::size_t task_count) {
  const std::size_t partition_count = input.get_shuffles().front().get_partition_count(channel);
  const std::size_t partition = (task * partition_count + task_count - 1) / task_count;
  return partition < partition_count && partition * task_count / partition_count == task ? std::optional(partition)
                                                                                         : std::nullopt;
}

using RecordSink = std::function<void(std::uint32_t block, const KeyedCandidate&)>;

// Passes each key of the amendments to the block that may have a new trade with its value.
void route_amendments(ParsedInput& input, const KeyRangeIndex& key_ranges, bool is_joined_by_block,
                      std::size_t partition, const TaskContext& context, const RecordSink& add_record) {
  const InputLayout& layout = input.get_layout();
  const std::size_t key_part_count = count_key_parts(layout.schema);
  const auto route_amendment = [&](ParsedAmendment parsed) {
    const std::optional<std::uint32_t> own_block = input.find_block(parsed.block_id);
    if (!own_block) return;
    Row& row = parsed.amendment.row;
    layout.number_row(layout.blocks[*own_block], row.index, row);
    for (const bool is_reference : {false, true}) {
      const std::string& key = is_reference ? row.amendment.referenced_key : row.key;
      if (key.empty() || (!is_reference && key == row.amendment.referenced_key)) continue;
      const std::uint64_t value = fold_key(key, key_part_count);
      const std::optional<std::uint32_t> block = key_ranges.find_block(value);
      const Candidate lookup{static_cast<std::uint32_t>(value), kKeyLookup};
      if (is_joined_by_block) {
        // The amendments with a value that no trade has must meet too.
        add_record(block.value_or(hash_object(value) % layout.blocks.size()),
                   {lookup, {{parsed.amendment, is_reference}}});
      } else if (block) {
        add_record(*block, {lookup});
      }
    }
  };
  for (const Shuffle& shuffle : input.get_shuffles()) {
    shuffle.visit_records<ParsedAmendment>(kAmendmentChannel, partition, context, route_amendment);
  }
}

// Throws InputError.
void add_stored_books(const InputMetadata& metadata, std::size_t file_index, InputLayout& layout) {
  LayoutFile& file = layout.files[file_index];
  InputHistory history = load_input_history(metadata);
  const std::vector<std::uint32_t> books = layout.books.add_stored_books(metadata.book_names);
  if (metadata.attachments.contains(kLegacyAmountsAttachment) &&
      (file_index > 0 || layout.books.get_names() != metadata.book_names)) {
    throw InputError(
        "an earlier version has stored amounts that can be checked only if this is the first file, with its own books; "
        "convert its CSV files again");
  }
  for (auto& [book, book_history] : history.books) {
    book = books[book];
    book_history.shift_source_files(file.first_source_file);
  }
  file.stored_history = std::move(history);
}

// A book that is refused ends the input, so its error replaces any read error.
void number_books(const InputPlan& plan, std::vector<FirstUse> uses, InputLayout& layout, EarliestError& error) {
  std::ranges::sort(uses, {}, &FirstUse::row_index);
  auto use = uses.begin();
  for (std::size_t index = 0; index < layout.files.size(); ++index) {
    const LayoutFile& file = layout.files[index];
    const StoredFile* const stored = plan.files[index].stored.get();
    try {
      if (stored) add_stored_books(stored->description.metadata, index, layout);
      for (; use != uses.end() && use->row_index < file.rows.end; ++use) {
        static_cast<void>(layout.books.find_or_add_book(use->name));
      }
    } catch (const InputError& refusal) {
      const std::string location = stored ? file.path : layout.describe_row({file.first_source_file, use->line});
      (error = {}).report_error(kReadErrorPosition, [&] { return fmt::format("{}: {}", location, refusal.what()); });
      layout.truncate_input(stored ? index : index + 1, stored ? file.rows.begin : use->row_index);
      return;
    }
  }
}

}  // namespace

Candidates match_rows(StageRunner& stages, ParsedInput& input, EarliestError& error) {
  InputLayout& layout = input.get_layout();
  Candidates result{plan_value_comparisons(layout)};
  std::vector<FirstUse> first_uses;
  if (!layout.blocks.empty()) {
    const Shuffle& parsed = input.get_shuffles().front();
    const KeyRangeIndex key_ranges = index_key_ranges(layout);
    const HashStage hash_stage(input, key_ranges, result.value_comparisons);
    const std::optional<Shuffle> hashes = hash_stage.send_hashes(stages, parsed.get_partition_count(kAmendmentChannel));
    const auto has_indirect_amendment = [](const LayoutBlock& block) { return block.summary.has_indirect_amendment; };
    result.is_joined_by_block = !hashes && std::ranges::none_of(layout.blocks, has_indirect_amendment);
    const Stage stage = hashes ? make_partition_stage("match", *hashes, kKeyComparison)
                               : make_partition_stage("match", parsed, kAmendmentChannel);
    const auto match_partition = [&](ShuffleWriter& writer) {
      const TaskContext& context = writer.get_context();
      input.get_copy_comparison().start_hashing();
      MatchSummary summary;
      const auto add_record = [&](std::uint32_t block, const KeyedCandidate& record) {
        writer.append_record(0, block, record);
        ++summary.candidate_count;
      };
      if (const auto partition = find_partition(input, kNameChannel, context.task_index, stage.tasks.size())) {
        summary.books = find_first_uses(input, *partition, context);
      }
      if (const auto partition = find_partition(input, kAmendmentChannel, context.task_index, stage.tasks.size())) {
        route_amendments(input, key_ranges, result.is_joined_by_block, *partition, context, add_record);
      }
      if (hashes) {
        hash_stage.find_candidates(*hashes, context,
                                   [&](std::uint32_t block, Candidate row) { add_record(block, {row}); });
      }
      return summary;
    };
    auto [summaries, shuffle] =
        stages.write_shuffle(stage, {{layout.blocks.size()}}, ShuffleRetention::kReplicated, match_partition);
    for (MatchSummary& summary : summaries) {
      std::ranges::move(summary.books, std::back_inserter(first_uses));
      result.candidate_count += summary.candidate_count;
    }
    if (result.candidate_count > 0) result.shuffle.emplace(std::move(shuffle));
  }
  input.remove_shuffles();
  const std::uint64_t row_count = layout.get_row_count();
  number_books(input.get_plan(), std::move(first_uses), layout, error);
  const auto& check_book_count = stages.get_options().check_book_count;
  if (check_book_count && !error.has_error()) check_book_count(layout.books.get_names().size());
  result.is_joined_by_block &= layout.get_row_count() == row_count;  // A dropped block has no task.
  return result;
}

}  // namespace rankscan::replay
