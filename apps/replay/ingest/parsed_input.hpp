// The stage that parses all parts into the hosts' spools, and sends the names of their books and their
// amendments to the tasks that match them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <vector>

#include "replay/ingest/copy_comparison.hpp"
#include "replay/reconciliation/earliest_error.hpp"
#include "replay/reconciliation/input_layout.hpp"

namespace rankscan::replay {

// The channels of the parse's shuffles.
inline constexpr std::size_t kAmendmentChannel = 0;
inline constexpr std::size_t kNameChannel = 1;  // A name can be in two partitions.

// A row before the books are numbered.
struct NamedRow {
  Row row;
  std::string book_name;  // Unless it is an amendment without a book.

  static auto get_fields(auto& self) { return std::tie(self.row, self.book_name); }
};

struct ParsedAmendment {
  std::uint64_t block_id = 0;
  NamedRow amendment;  // As read_row returns it, with its index in the block.

  static auto get_fields(auto& self) { return std::tie(self.block_id, self.amendment); }
};

// The first row of a block that has a book.
struct NameUse {
  std::string name;
  std::uint64_t block_id = 0;
  std::uint32_t row = 0;
  std::uint64_t line = 0;

  static auto get_fields(auto& self) { return std::tie(self.name, self.block_id, self.row, self.line); }
};

// It is not movable, because the tasks of its shuffles refer to it.
class ParsedInput {
 public:
  // Collective. Both arguments outlive the object. It completes the versions of `plan`.
  ParsedInput(StageRunner& stages, InputPlan& plan);
  ParsedInput(const ParsedInput&) = delete;
  ParsedInput& operator=(const ParsedInput&) = delete;

  [[nodiscard]] const InputPlan& get_plan() const noexcept { return plan_; }
  // It has no books until they are numbered. Its files are the first of the plan's.
  [[nodiscard]] InputLayout& get_layout() noexcept { return layout_; }
  // The error that has ended the reading, if any.
  [[nodiscard]] const EarliestError& get_error() const noexcept { return error_; }
  [[nodiscard]] std::uint64_t get_skipped_row_count() const noexcept { return skipped_row_count_; }
  [[nodiscard]] CopyComparison& get_copy_comparison() { return copies_.value(); }

  // One for each round of the stage, and none without parts.
  [[nodiscard]] const std::vector<Shuffle>& get_shuffles() const noexcept { return shuffles_; }
  void remove_shuffles() noexcept { shuffles_.clear(); }
  // The index in the layout of a block of those shuffles, or nullopt if it has been discarded.
  [[nodiscard]] std::optional<std::uint32_t> find_block(std::uint64_t block_id) const;

  // A stage with a task for each of these blocks, which prefers the hosts that have it.
  [[nodiscard]] Stage make_block_stage(std::string name, std::vector<std::size_t> block_indices);
  // Only for tasks. It is thread-safe.
  [[nodiscard]] RowBlock open_block(std::size_t block_index, const TaskContext& context,
                                    BlockPasses passes = BlockPasses::kOne);

  // Collective. Passes each element of RowBatch::omitted_keys to `send_key`, which writes to the result's only channel.
  // It parses the files again, because no block has such rows.
  [[nodiscard]] Shuffle send_omitted_keys(std::size_t partition_count,
                                          const std::function<void(std::string_view, ShuffleWriter&)>& send_key);

 private:
  struct FileProgress;
  struct BlockSource {
    std::size_t part_id = 0;
    std::size_t block_number = 0;
  };

  void parse_parts(const std::vector<std::size_t>& part_ids);
  [[nodiscard]] PartSummary parse_and_send(std::size_t part_id, std::size_t amendment_partition, ShuffleWriter& writer);
  [[nodiscard]] std::optional<std::size_t> append_parts(FileProgress& file);
  [[nodiscard]] std::string add_file(std::size_t file_index, const FileProgress& progress);
  [[nodiscard]] std::string finish_file(const std::string& path, const FileSummary& summary);

  StageRunner& stages_;
  const InputPlan& plan_;
  const TradeInput& input_;
  RowSpool spool_;
  std::optional<CopyComparison> copies_;
  InputLayout layout_;
  std::vector<BlockSource> block_sources_;               // As layout_.blocks.
  std::vector<PartSummary> summaries_;                   // By part id, until the layout is complete.
  std::vector<std::vector<std::uint32_t>> part_blocks_;  // By part id and block number: the index in the layout.
  std::vector<std::size_t> text_part_ids_;               // The parts of the layout's files that are not stored input.
  EarliestError error_;
  std::string column_summary_;                 // Of the latest file that has columns.
  std::optional<std::string> netted_account_;  // As in FileSummary, for all files.
  std::uint64_t skipped_row_count_ = 0;
  std::vector<Shuffle> shuffles_;
};

}  // namespace rankscan::replay
