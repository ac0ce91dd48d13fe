#include "replay/reconciliation/row_block.hpp"

#include <algorithm>
#include <memory>
#include <utility>

#include "base/assert.hpp"
#include "replay/hash.hpp"
#include "replay/reconciliation/intermediate_codec.hpp"

namespace rankscan::replay {

std::uint64_t hash_book_name(std::string_view name) noexcept { return hash_bytes(std::as_bytes(std::span(name))); }

void BlockBuilder::append_batch(RowBatch& batch, std::span<const SourceRow> source_rows) {
  renumber_books(batch);
  const auto row_count = static_cast<std::uint32_t>(batch.get_row_count());
  if (row_count == 0) return;
  summarize_batch(batch);
  RANKSCAN_ASSERT(summary_.row_count >> kBlockRowBits == 0);
  const Bytes bytes = packer_.pack_batch(batch, source_rows, is_reversed_);
  index_.batches.push_back({write_extent(bytes), summary_.row_count - row_count, row_count, batch.amendments.size()});
  key_ranges_.append_batch(batch, packer_.get_split_keys());
  if (!visit_batch_) return;
  const PackedBatch rows(bytes.size(),
                         [&](std::span<std::byte> buffer) { std::copy_n(bytes.data(), bytes.size(), buffer.data()); });
  visit_batch_({index_.batches.back(), rows, index_.book_names});
}

void BlockBuilder::renumber_books(RowBatch& batch) {
  parsers_.resize(std::max<std::size_t>(parsers_.size(), batch.parser_index + 1));
  ParserBooks& parser = parsers_[batch.parser_index];
  parser.names.insert(parser.names.end(), batch.new_book_names.begin(), batch.new_book_names.end());
  parser.block_books.resize(parser.names.size(), kUnnumbered);
  const auto renumber_rows = [&](std::size_t first_row, std::size_t end_row) {
    for (Event& event : std::span(batch.events).subspan(first_row, end_row - first_row)) {
      std::uint32_t& book = parser.block_books[event.book];
      if (book == kUnnumbered) [[unlikely]] {
        const std::string& name = parser.names[event.book];
        if (book = books_by_name_.find(name); book == TextIndex::kAbsent) {
          book = static_cast<std::uint32_t>(index_.book_names.size());
          books_by_name_.insert(index_.book_names.emplace_back(name), 0, book);
          if (all_books_.find(name) == TextIndex::kAbsent) all_books_.insert(name, 0, 0);
        }
      }
      event.book = book;
    }
  };
  std::size_t first_row = 0;
  for (const Amendment& amendment : batch.amendments) {
    if (amendment.has_book) continue;
    renumber_rows(std::exchange(first_row, amendment.row + 1), amendment.row);
    batch.events[amendment.row].book = 0;
  }
  renumber_rows(first_row, batch.get_row_count());
}

void BlockBuilder::summarize_batch(const RowBatch& batch) {
  std::vector<std::uint32_t> hidden_rows;
  for (const Amendment& amendment : batch.amendments) {
    if (amendment.hidden != HiddenAmendment::kNone) hidden_rows.push_back(amendment.row);
  }
  const bool has_kept_rows = hidden_rows.size() < batch.get_row_count();
  if (has_kept_rows && (!summary_.has_kept_rows() || is_reversed_)) {
    std::size_t row = is_reversed_ ? batch.get_row_count() - 1 : 0;
    while (std::ranges::binary_search(hidden_rows, row)) is_reversed_ ? --row : ++row;
    const EventTime time = batch.times.empty() ? EventTime() : batch.times[row];
    summary_.first_time_resolution = !time.has_value() ? TimeResolution::kNone
                                     : time.is_date()  ? TimeResolution::kDay
                                                       : TimeResolution::kExact;
    summary_.begins_with_sequence_number =
        !batch.sequence_numbers.empty() && batch.sequence_numbers[row] != kNoSequenceNumber;
  }
  summary_.row_count += static_cast<std::uint32_t>(batch.get_row_count());
  for (const TextColumn& column : batch.kept_columns) summary_.kept_byte_count += column.get_bytes().size();
  summary_.hidden_row_count += static_cast<std::uint32_t>(hidden_rows.size());
  summary_.amendment_count += static_cast<std::uint32_t>(batch.amendments.size());
  for (const Amendment& amendment : batch.amendments) {
    const std::string_view key = batch.keys.empty() ? "" : batch.keys[amendment.row];
    const RowAction action = batch.actions[amendment.row];
    summary_.has_indirect_amendment |=
        action == RowAction::kReverse ||
        (action == RowAction::kCorrect && !key.empty() && key != amendment.referenced_key);
  }
  const std::vector<std::uint32_t>& key_ends = batch.keys.get_end_offsets();
  std::size_t keyless_row_count = key_ends.empty() ? batch.get_row_count() : key_ends[0] == 0 ? 1 : 0;
  for (std::size_t row = 1; row < key_ends.size(); ++row)
    keyless_row_count += key_ends[row] == key_ends[row - 1] ? 1 : 0;
  summary_.has_keyless_row |= keyless_row_count > hidden_rows.size();
  summary_.has_other_event = summary_.has_other_event || std::ranges::any_of(batch.events, [](const Event& event) {
                               return event.kind != EventKind::kTrade;
                             });
}

BlockExtent BlockBuilder::write_extent(Bytes bytes) {
  write_bytes_(bytes);
  return {std::exchange(byte_count_, byte_count_ + bytes.size()), bytes.size(), hash_long_bytes(bytes)};
}

BlockSummary BlockBuilder::finish_block() {
  if (is_reversed_) std::ranges::reverse(index_.batches);
  std::uint32_t row_count = 0;
  for (BlockIndex::Batch& batch : index_.batches)
    batch.first_row = std::exchange(row_count, row_count + batch.row_count);
  summary_.book_count = static_cast<std::uint32_t>(index_.book_names.size());
  summary_.index = write_extent(encode_fields(std::exchange(index_, {})));
  for (ParserBooks& parser : parsers_) std::ranges::fill(parser.block_books, kUnnumbered);
  summary_.keys = key_ranges_.finish_block();
  books_by_name_ = {};
  byte_count_ = 0;
  return std::exchange(summary_, {});
}

RowBlock::RowBlock(const BlockSummary& summary, ReadFunction read_extent)
    : index_extent_(summary.index), read_extent_(std::move(read_extent)) {
  std::vector<std::byte> bytes(index_extent_.byte_count);
  read_extent_(index_extent_, bytes);
  index_ = decode_intermediate<BlockIndex>(bytes);
  name_hashes_.resize(std::max<std::size_t>(1, index_.book_names.size()));
  std::ranges::transform(index_.book_names, name_hashes_.begin(), hash_book_name);
}

PackedBatch RowBlock::load_batch(const BlockIndex::Batch& batch) const {
  return {batch.extent.byte_count, [&](std::span<std::byte> bytes) { read_extent_(batch.extent, bytes); }};
}

std::vector<std::byte> RowBlock::read_image() const {
  std::vector<std::byte> image(index_extent_.offset + index_extent_.byte_count);
  const auto copy_extent = [&](const BlockExtent& extent) {
    read_extent_(extent, std::span(image).subspan(extent.offset, extent.byte_count));
  };
  for (const BlockIndex::Batch& batch : index_.batches) copy_extent(batch.extent);
  copy_extent(index_extent_);
  return image;
}

RowBlock open_block_image(const BlockSummary& summary, std::vector<std::byte> image) {
  RANKSCAN_ASSERT(image.size() == summary.get_byte_count());
  return {summary, [bytes = std::make_shared<std::vector<std::byte>>(std::move(image))](const BlockExtent& extent,
                                                                                        std::span<std::byte> buffer) {
            std::copy_n(bytes->data() + extent.offset, extent.byte_count, buffer.data());
          }};
}

}  // namespace rankscan::replay
