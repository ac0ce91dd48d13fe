#include "base/field_codec.hpp"
#include "replay/export/parquet_column.hpp"
#include "replay/export/table_encoder.hpp"
#include "replay/input/parquet_helper.hpp"

namespace rankscan::replay {
namespace {

// A row group ends with the batch that reaches either limit.
constexpr std::size_t kRowGroupRowCount = 120'000;
constexpr std::size_t kRowGroupBytes = std::size_t{32} << 20U;

class ParquetEncoder final : public TableEncoder {
 public:
  explicit ParquetEncoder(TableSchema schema) : schema_(std::move(schema)) {
    const auto compress_page = [this](Bytes page) { return call_helper({.page = {page.begin(), page.end()}}); };
    for (const Column& column : schema_) encoders_.push_back(make_chunk_encoder(column, compress_page));
  }

  std::span<const Bytes> encode_batch(const TableBatch& batch) override {
    parts_.clear();
    if (batch.row_count == 0) return {};
    for (std::size_t index = 0; index < encoders_.size(); ++index) {
      group_bytes_ += encoders_[index]->add_page(batch.columns[index], batch.row_count);
    }
    group_row_count_ += batch.row_count;
    if (group_row_count_ >= kRowGroupRowCount || group_bytes_ >= kRowGroupBytes) finish_row_group();
    return parts_;
  }

  std::span<const Bytes> finish_file() override {
    parts_.clear();
    finish_row_group();
    parts_.push_back(call_helper({.row_groups = std::exchange(row_groups_, {})}));
    return parts_;
  }

 private:
  void finish_row_group() {
    if (row_groups_.empty()) parts_.push_back(std::as_bytes(std::span(kParquetMagic)));
    if (group_row_count_ == 0) return;
    row_groups_.push_back({static_cast<std::int64_t>(std::exchange(group_row_count_, 0))});
    for (const auto& encoder : encoders_) row_groups_.back().chunks.push_back(encoder->finish_chunk(parts_));
    group_bytes_ = 0;
  }

  void send_message(Bytes message) {
    const std::uint64_t size = message.size();
    helper_.write_bytes(std::as_bytes(std::span(&size, 1)));
    helper_.write_bytes(message);
  }

  void receive_bytes(std::span<std::byte> buffer) {
    if (helper_.read_bytes(buffer) != buffer.size())
      throw ParquetHelperDeath("rankscan-parquet has ended early", false);
  }

  Bytes call_helper(const ParquetRequest& request) {
    if (!std::exchange(has_sent_schema_, true)) send_message(encode_fields(schema_));
    send_message(encode_fields(request));
    std::uint64_t size = 0;
    receive_bytes(std::as_writable_bytes(std::span(&size, 1)));
    reply_.resize(size);
    receive_bytes(reply_);
    return reply_;
  }

  TableSchema schema_;
  ParquetHelper helper_{{"write", std::string(kParquetProtocolVersion)}};
  bool has_sent_schema_ = false;  // A long one would otherwise wait for the helper to load its libraries.
  std::vector<std::unique_ptr<ColumnChunkEncoder>> encoders_;
  std::vector<RowGroupSummary> row_groups_;  // The finished ones of the current file.
  std::size_t group_row_count_ = 0;
  std::size_t group_bytes_ = 0;
  std::vector<Bytes> parts_;
  std::vector<std::byte> reply_;
};

}  // namespace

std::unique_ptr<TableEncoder> make_parquet_encoder(const TableSchema& schema) {
  return std::make_unique<ParquetEncoder>(schema);
}

}  // namespace rankscan::replay
