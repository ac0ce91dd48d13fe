#include "replay/reconciliation/input_layout.hpp"

#include <algorithm>
#include <numeric>
#include <utility>

namespace rankscan::replay {

std::vector<std::size_t> InputLayout::list_block_indices() const {
  std::vector<std::size_t> indices(blocks.size());
  std::iota(indices.begin(), indices.end(), 0);
  return indices;
}

const BlockSummary* InputLayout::find_first_summary(const LayoutFile& file) const noexcept {
  for (const LayoutBlock& block : get_blocks(file)) {
    if (block.summary.has_kept_rows()) return &block.summary;
  }
  return nullptr;
}

std::vector<const LayoutFile*> InputLayout::list_nonempty_files() const {
  std::vector<const LayoutFile*> nonempty_files;
  for (const LayoutFile& file : files) {
    if (find_first_summary(file) != nullptr) nonempty_files.push_back(&file);
  }
  return nonempty_files;
}

void InputLayout::truncate_input(std::size_t file_count, std::uint64_t row_index) {
  files.resize(file_count);
  while (!blocks.empty() && blocks.back().rows.begin >= row_index) blocks.pop_back();
  if (!blocks.empty()) blocks.back().rows.end = std::min(blocks.back().rows.end, row_index);
  if (!files.empty() && files.back().rows.end > row_index) {
    files.back().rows.end = row_index;
    files.back().end_block = blocks.size();
    files.back().is_complete = false;
  }
}

void InputLayout::number_row(const LayoutBlock& block, std::uint64_t block_row, Row& row) const {
  row.index = block.rows.begin + block_row;
  row.file_index = block.file_index;
  row.source.file_index += files[block.file_index].first_source_file;
}

Row read_row(const PackedBatch& rows, std::size_t row) {
  std::string buffer;
  Row result{.source = rows.get_source_row(row),
             .event = rows.get_event(row),
             .action = rows.get_action(row),
             .time = rows.get_time(row),
             .currency = rows.get_currency(row),
             .key = std::string(rows.get_key(row, buffer))};
  if (const Amendment* const amendment = rows.find_amendment(row)) result.amendment = *amendment;
  for (std::size_t column = 0; column < rows.get_kept_column_count(); ++column) {
    result.kept_values.emplace_back(rows.get_kept_value(column, row, buffer));
  }
  return result;
}

NumberedBlock::NumberedBlock(const InputLayout& layout, std::size_t block_index, RowBlock block)
    : layout_(layout),
      entry_(layout.blocks[block_index]),
      first_source_file_(layout.files[entry_.file_index].first_source_file),
      block_(std::move(block)),
      books_(block_.get_name_hashes().size()) {
  const auto row_count = static_cast<std::uint32_t>(entry_.rows.end - entry_.rows.begin);
  for (BlockIndex::Batch batch : block_.get_batches()) {
    if (batch.first_row >= row_count) break;
    batch.row_count = std::min(batch.row_count, row_count - batch.first_row);
    batches_.push_back(batch);
  }
  // A name without a book occurs only in dropped rows.
  std::ranges::transform(block_.get_book_names(), books_.begin(),
                         [&](const std::string& name) { return layout.books.find_book(name).value_or(0); });
}

void NumberedBlock::unpack_events(const PackedBatch& batch, const RowSelection& rows, Scaling scaling,
                                  EventColumns& result) const {
  batch.unpack_events(rows, scaling, result);
  for (const std::uint32_t* const books = books_.data(); std::int64_t & book : result.books.values) book = books[book];
}

void NumberedBlock::unpack_annotations(const PackedBatch& batch, const RowSelection& rows, EventColumns& result) const {
  batch.unpack_annotations(rows, result);
  for (std::int64_t& file_index : result.file_indices.values) file_index += first_source_file_;
  result.kept_columns.resize(layout_.kept_column_count);
}

std::uint64_t NumberedBlock::hash_values(const PackedBatch& rows, std::size_t row) const noexcept {
  const Event event = rows.get_event(row);
  const bool has_book = rows.get_action(row) == RowAction::kBook || rows.find_amendment(row)->has_book;
  return hash_event(event, has_book ? block_.get_name_hashes()[event.book] : 0) +
         hash_object(rows.get_time(row).nanoseconds);
}

Row NumberedBlock::get_row(const BlockIndex::Batch& batch, const PackedBatch& rows, std::size_t row) const {
  Row result = read_row(rows, row);
  layout_.number_row(entry_, batch.first_row + row, result);
  if (result.amendment.has_book) result.event.book = books_[result.event.book];
  return result;
}

}  // namespace rankscan::replay
