#include "parquet/table_writer.hpp"

#include <arrow/io/interfaces.h>
#include <parquet/file_writer.h>
#include <sys/socket.h>
#include <unistd.h>

#include <stdexcept>

#include "base/field_codec.hpp"
#include "parquet/column_chunk.hpp"
#include "replay/export/parquet_protocol.hpp"

namespace rankscan::parquet_helper {
namespace {

using namespace replay;

constexpr int kMemoryDescriptor = 3;
// A row group ends with the batch that reaches either limit.
constexpr std::size_t kRowGroupRowCount = 120'000;
constexpr std::size_t kRowGroupBytes = std::size_t{32} << 20U;

// Writes the next reply. It overwrites the request.
class ReplyStream final : public arrow::io::OutputStream {
 public:
  explicit ReplyStream(MessageMemory& memory) : memory_(memory) {}

  arrow::Status Write(const void* data, std::int64_t byte_count) override {
    const std::size_t offset = std::exchange(reply_bytes_, reply_bytes_ + byte_count);
    std::copy_n(static_cast<const std::byte*>(data), byte_count, memory_.map_bytes(reply_bytes_).data() + offset);
    file_bytes_ += byte_count;
    return arrow::Status::OK();
  }
  [[nodiscard]] arrow::Result<std::int64_t> Tell() const override { return file_bytes_; }
  arrow::Status Close() override {
    file_bytes_ = 0;
    return arrow::Status::OK();
  }
  [[nodiscard]] bool closed() const override { return false; }

  std::size_t take_reply_size() { return std::exchange(reply_bytes_, 0); }

 private:
  MessageMemory& memory_;
  std::size_t reply_bytes_ = 0;
  std::int64_t file_bytes_ = 0;
};

class TableWriter {
 public:
  TableWriter(TableSchema schema, std::shared_ptr<arrow::io::OutputStream> sink)
      : schema_(std::move(schema)), sink_(std::move(sink)) {
    parquet::schema::NodeVector nodes;
    parquet::WriterProperties::Builder properties;
    for (const Column& column : schema_) {
      encoders_.push_back(make_chunk_encoder(column));
      nodes.push_back(make_schema_node(column));
      properties.compression(column.name, choose_compression(column));
    }
    properties_ = properties.build();
    descriptor_.Init(parquet::schema::GroupNode::Make("schema", parquet::Repetition::REQUIRED, nodes));
  }

  void add_batch(Bytes message) {
    const auto take_bytes = [&](std::size_t byte_count) {
      if (align_message_size(byte_count) > message.size()) throw std::runtime_error("a batch is truncated");
      return std::exchange(message, message.subspan(align_message_size(byte_count))).first(byte_count);
    };
    const auto take_count = [&] { return view_values<std::uint64_t>(take_bytes(sizeof(std::uint64_t))).front(); };
    const std::size_t row_count = take_count();
    if (row_count == 0) return;
    for (const auto& encoder : encoders_) {
      ColumnView values;
      for (Bytes* buffer : {&values.values, &values.text, &values.null_rows}) *buffer = take_bytes(take_count());
      group_bytes_ += encoder->add_page(values, row_count);
    }
    group_row_count_ += row_count;
    if (group_row_count_ >= kRowGroupRowCount || group_bytes_ >= kRowGroupBytes) write_row_group();
  }

  void finish_file() {
    write_row_group();
    parquet::WriteFileMetaData(*std::exchange(metadata_, nullptr)->Finish(), sink_.get());
    PARQUET_THROW_NOT_OK(sink_->Close());
  }

 private:
  void write_row_group() {
    if (!metadata_) {
      metadata_ = parquet::FileMetaDataBuilder::Make(&descriptor_, properties_);
      PARQUET_THROW_NOT_OK(sink_->Write(parquet::kParquetMagic, sizeof(parquet::kParquetMagic)));
    }
    if (group_row_count_ == 0) return;
    parquet::RowGroupMetaDataBuilder& group = *metadata_->AppendRowGroup();
    std::int64_t byte_count = 0;
    for (const auto& encoder : encoders_) byte_count += encoder->write_chunk(sink_, *group.NextColumnChunk());
    group.set_num_rows(static_cast<std::int64_t>(std::exchange(group_row_count_, 0)));
    group.Finish(byte_count);
    group_bytes_ = 0;
  }

  TableSchema schema_;
  std::shared_ptr<arrow::io::OutputStream> sink_;
  std::shared_ptr<parquet::WriterProperties> properties_;
  parquet::SchemaDescriptor descriptor_;
  std::vector<std::unique_ptr<ColumnChunkEncoder>> encoders_;
  std::unique_ptr<parquet::FileMetaDataBuilder> metadata_;  // Of the current file.
  std::size_t group_row_count_ = 0;
  std::size_t group_bytes_ = 0;
};

}  // namespace

void serve_write_requests(std::string_view protocol_version) {
  if (protocol_version != kParquetProtocolVersion) {
    throw std::invalid_argument("rankscan-parquet belongs to another version of the rankscan command");
  }
  MessageMemory memory(kMemoryDescriptor);
  const auto reply = std::make_shared<ReplyStream>(memory);
  std::optional<TableWriter> writer;
  for (std::uint64_t size = 0; TEMP_FAILURE_RETRY(::recv(STDIN_FILENO, &size, sizeof(size), MSG_WAITALL)) == 8;) {
    if (writer) {
      size == 0 ? writer->finish_file() : writer->add_batch(memory.map_bytes(size));
    } else if (TableSchema schema; FieldReader(memory.map_bytes(size)).read(schema)) {
      writer.emplace(std::move(schema), reply);
    } else {
      throw std::runtime_error("the schema is malformed");
    }
    size = reply->take_reply_size();
    if (TEMP_FAILURE_RETRY(::write(STDOUT_FILENO, &size, sizeof(size))) != sizeof(size)) return;
  }
}

}  // namespace rankscan::parquet_helper
