// A block is a sequence of packed batches with consecutive rows of one file, and an index. It is the unit of work of
// all stages after the parse. Its bytes depend only on its rows, so any host that has the file can reproduce them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>
#include <string>
#include <tuple>
#include <vector>

#include "replay/reconciliation/key_folding.hpp"
#include "replay/reconciliation/key_ranges.hpp"
#include "replay/reconciliation/packed_batch.hpp"
#include "replay/schema/text_index.hpp"

namespace rankscan::replay {

inline constexpr unsigned kBlockRowBits = 21;  // Of a row's index in its block.

// The part of its time that a row states.
enum class TimeResolution : std::uint8_t { kNone, kDay, kExact };

struct BlockExtent {
  std::uint64_t offset = 0;
  std::uint64_t byte_count = 0;
  std::uint64_t checksum = 0;
};

// What all hosts know of a block.
struct BlockSummary {
  BlockExtent index;  // It ends the block, and has the checksums of the batches.
  std::uint32_t row_count = 0;
  std::uint32_t amendment_count = 0;
  std::uint32_t hidden_row_count = 0;  // Both counts include the hidden amendments, and no flag below does.
  std::uint32_t book_count = 0;
  std::uint64_t kept_byte_count = 0;  // Of the kept values, before they are packed.
  bool has_keyless_row = false;
  bool has_other_event = false;  // One that is no trade.
  // A reversal, or a correction with a key of its own. Its effect does not follow from the rows of one key and block.
  bool has_indirect_amendment = false;
  // Of the row that applies first.
  bool begins_with_sequence_number = false;
  TimeResolution first_time_resolution = TimeResolution::kNone;
  BlockKeys keys{};

  [[nodiscard]] bool has_kept_rows() const noexcept { return row_count > hidden_row_count; }
  [[nodiscard]] std::uint64_t get_byte_count() const noexcept { return index.offset + index.byte_count; }
  static auto get_fields(auto& self) {
    return std::tie(self.index, self.row_count, self.amendment_count, self.hidden_row_count, self.book_count,
                    self.kept_byte_count, self.has_keyless_row, self.has_other_event, self.has_indirect_amendment,
                    self.begins_with_sequence_number, self.first_time_resolution, self.keys);
  }
};

struct BlockIndex {
  struct Batch {
    BlockExtent extent;
    std::uint32_t first_row = 0;  // In the block.
    std::uint32_t row_count = 0;
    std::uint64_t amendment_count = 0;
  };

  std::vector<Batch> batches;           // In the order in which they apply. None is empty.
  std::vector<std::string> book_names;  // Distinct. The events of the batches refer to these.

  static auto get_fields(auto& self) { return std::tie(self.batches, self.book_names); }
};

// A batch, and what its block knows so far.
struct BlockBatch {
  const BlockIndex::Batch& entry;
  const PackedBatch& rows;
  std::span<const std::string> book_names;
};

// Makes blocks of the batches of one parser, which may have several threads.
class BlockBuilder {
 public:
  // `write_bytes` appends to the current block. If `is_reversed`, a block's last row applies first.
  // Otherwise `visit_batch` may be set, and then gets each batch while it is in the processor's cache.
  BlockBuilder(const Schema& schema, bool is_reversed, std::function<void(Bytes)> write_bytes,
               std::function<void(const BlockBatch&)> visit_batch = {})
      : is_reversed_(is_reversed),
        write_bytes_(std::move(write_bytes)),
        visit_batch_(std::move(visit_batch)),
        key_ranges_(count_key_parts(schema)) {}

  // Renumbers the books of `batch`. `source_rows` is as in BatchPacker::pack_batch.
  void append_batch(RowBatch& batch, std::span<const SourceRow> source_rows = {});
  [[nodiscard]] std::uint32_t get_row_count() const noexcept { return summary_.row_count; }
  // Of the rows of all blocks so far.
  [[nodiscard]] std::size_t get_book_count() const noexcept { return all_books_.size(); }
  // The block must have a row. The next batch begins another.
  [[nodiscard]] BlockSummary finish_block();

 private:
  static constexpr std::uint32_t kUnnumbered = UINT32_MAX;
  struct ParserBooks {
    std::vector<std::string> names;
    std::vector<std::uint32_t> block_books;  // For each name.
  };

  void renumber_books(RowBatch& batch);
  void summarize_batch(const RowBatch& batch);
  BlockExtent write_extent(Bytes bytes);

  bool is_reversed_;
  std::function<void(Bytes)> write_bytes_;
  std::function<void(const BlockBatch&)> visit_batch_;
  BatchPacker packer_;
  std::vector<ParserBooks> parsers_;  // By RowBatch::parser_index.
  TextIndex all_books_;
  // Of the current block.
  KeyRangeBuilder key_ranges_;
  BlockSummary summary_;
  BlockIndex index_;
  TextIndex books_by_name_;
  std::uint64_t byte_count_ = 0;
};

class RowBlock {
 public:
  // Fills the buffer with the bytes of the extent, which have its checksum.
  using ReadFunction = std::function<void(const BlockExtent&, std::span<std::byte>)>;

  // The const methods are as thread-safe as `read_extent` is.
  RowBlock(const BlockSummary& summary, ReadFunction read_extent);

  [[nodiscard]] const std::vector<BlockIndex::Batch>& get_batches() const noexcept { return index_.batches; }
  [[nodiscard]] const std::vector<std::string>& get_book_names() const noexcept { return index_.book_names; }
  // A hash of each name. The book of an amendment that has none is 0, so there is always an element.
  [[nodiscard]] const std::vector<std::uint64_t>& get_name_hashes() const noexcept { return name_hashes_; }
  [[nodiscard]] PackedBatch load_batch(const BlockIndex::Batch& batch) const;
  // All bytes of the block.
  [[nodiscard]] std::vector<std::byte> read_image() const;

 private:
  BlockExtent index_extent_;
  ReadFunction read_extent_;
  BlockIndex index_;
  std::vector<std::uint64_t> name_hashes_;
};

// For the result of read_image(), which has been verified since.
[[nodiscard]] RowBlock open_block_image(const BlockSummary& summary, std::vector<std::byte> image);

[[nodiscard]] std::uint64_t hash_book_name(std::string_view name) noexcept;

}  // namespace rankscan::replay
