#include "replay/ingest/match_stage.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <unordered_map>

#include "replay/migration/legacy_amounts.hpp"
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

// It has a channel for each comparison.
std::optional<Shuffle> send_value_hashes(StageRunner& stages, ParsedInput& input,
                                         const std::vector<ValueComparison>& comparisons, std::size_t partition_count) {
  const InputLayout& layout = input.get_layout();
  std::vector<std::size_t> blocks;
  for (std::size_t block = 0; block < layout.blocks.size(); ++block) {
    const auto selects = [&](const ValueComparison& comparison) {
      return comparison.selects_block(layout.blocks[block].summary);
    };
    if (std::ranges::any_of(comparisons, selects)) blocks.push_back(block);
  }
  if (blocks.empty()) return std::nullopt;
  const auto hash_block = [&input, &layout, comparisons, blocks](ShuffleWriter& writer) {
    const std::size_t block_index = blocks[writer.get_task_index()];
    const RowBlock block = input.open_block(block_index, writer.get_context());
    for (std::size_t channel = 0; channel < comparisons.size(); ++channel) {
      HashWriter hashes(writer.get_partition_count(channel),
                        std::bind_front(&ShuffleWriter::append_bytes, &writer, channel));
      hashes.begin_block(block_index, layout.blocks[block_index].summary.row_count);
      for (const BlockIndex::Batch& batch : block.get_batches()) {
        comparisons[channel].add_value_hashes(block, batch, block.load_batch(batch), layout.limits.hash_mask, hashes);
      }
      hashes.finish_block();
    }
  };
  return stages.send_shuffle(
      input.make_block_stage("hash values", blocks),
      {std::vector(comparisons.size(), partition_count), layout.get_row_count() * sizeof(std::uint64_t)}, hash_block);
}

// One more than the limit suffices to find the row that exceeds it.
std::vector<FirstUse> keep_first_books(std::unordered_map<std::string, FirstUse>& first_uses) {
  std::vector<FirstUse> books;
  books.reserve(first_uses.size());
  for (const auto& [name, use] : first_uses) books.push_back(use);
  std::ranges::sort(books, {}, &FirstUse::row_index);
  for (; books.size() > kMaxBookCount + 1; books.pop_back()) first_uses.erase(books.back().name);
  return books;
}

std::vector<FirstUse> find_first_uses(ParsedInput& input, const TaskContext& context) {
  if (context.task_index % kNamePartitionStride != 0) return {};
  std::unordered_map<std::string, FirstUse> first_uses;
  for (const Shuffle& shuffle : input.get_shuffles()) {
    shuffle.visit_records<NameUse>(
        kNameChannel, context.task_index / kNamePartitionStride, context, [&](const NameUse& use) {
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

MatchSummary match_partition(ParsedInput& input, const std::optional<Shuffle>& value_hashes,
                             std::size_t value_comparison_count, bool checks_spellings, ShuffleWriter& writer) {
  const TaskContext& context = writer.get_context();
  input.get_copy_comparison().start_hashing();
  MatchSummary summary{find_first_uses(input, context)};
  std::uint32_t comparison = kKeyComparison;
  HashSearch search{.visit_runs =
                        [&](const std::function<void(Bytes)>& visit) {
                          for (const Shuffle& keys : input.get_shuffles()) {
                            keys.visit_bytes(kHashChannel, context.task_index, context, visit);
                          }
                        },
                    .find_block = std::bind_front(&ParsedInput::find_block, &input),
                    .report_row =
                        [&](std::uint32_t block, std::uint32_t row) {
                          const Candidate candidate{row, comparison};
                          writer.append_record(0, block, candidate);
                          ++summary.candidate_count;
                        },
                    .expected_entry_count = input.get_layout().get_row_count() /
                                            input.get_shuffles().front().get_partition_count(kHashChannel),
                    .finds_similar_rows = checks_spellings};
  find_repeated_hashes(search);
  search.find_block = [](std::uint64_t block_index) { return static_cast<std::uint32_t>(block_index); };
  for (std::uint32_t channel = 0; value_hashes && channel < value_comparison_count; ++channel) {
    comparison = kFirstValueComparison + channel;
    search.visit_runs = std::bind_front(&Shuffle::visit_bytes, &*value_hashes, channel, context.task_index, context);
    find_repeated_hashes(search);
  }
  return summary;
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
    const Shuffle& keys = input.get_shuffles().front();
    const std::optional<Shuffle> value_hashes =
        send_value_hashes(stages, input, result.value_comparisons, keys.get_partition_count(kHashChannel));
    const bool checks_spellings = needs_spelling_check(layout);
    auto [summaries, shuffle] = stages.write_shuffle(
        make_partition_stage("match", keys, kHashChannel), {{layout.blocks.size()}}, ShuffleRetention::kReplicated,
        [&](ShuffleWriter& writer) {
          return match_partition(input, value_hashes, result.value_comparisons.size(), checks_spellings, writer);
        });
    for (MatchSummary& summary : summaries) {
      std::ranges::move(summary.books, std::back_inserter(first_uses));
      result.candidate_count += summary.candidate_count;
    }
    if (result.candidate_count > 0) result.shuffle.emplace(std::move(shuffle));
  }
  input.remove_shuffles();
  number_books(input.get_plan(), std::move(first_uses), layout, error);
  return result;
}

}  // namespace rankscan::replay
