#include "parquet/output_mode.hpp"

#include <arrow/io/memory.h>
#include <arrow/util/compression.h>
#include <parquet/file_writer.h>
#include <parquet/metadata.h>
#include <parquet/schema.h>
#include <parquet/statistics.h>

#include <iostream>
#include <stdexcept>

#include "base/field_codec.hpp"
#include "replay/export/parquet_protocol.hpp"

namespace rankscan::parquet_helper {
namespace {

using namespace replay;
using parquet::Encoding;
using parquet::LogicalType;

parquet::schema::NodePtr make_schema_node(const Column& column) {
  const auto make_node = [&](std::shared_ptr<const LogicalType> type, parquet::Type::type physical, int length = -1) {
    return parquet::schema::PrimitiveNode::Make(
        column.name, column.is_nullable ? parquet::Repetition::OPTIONAL : parquet::Repetition::REQUIRED,
        std::move(type), physical, length);
  };
  switch (column.type) {
    case ColumnType::kSigned:
    case ColumnType::kUnsigned:
      return make_node(LogicalType::Int(column.precision, column.type == ColumnType::kSigned),
                       column.precision == 64 ? parquet::Type::INT64 : parquet::Type::INT32);
    case ColumnType::kFloat:
      return make_node(LogicalType::None(), column.precision == 64 ? parquet::Type::DOUBLE : parquet::Type::FLOAT);
    case ColumnType::kDecimal:
      return make_node(LogicalType::Decimal(column.precision, column.scale), parquet::Type::FIXED_LEN_BYTE_ARRAY,
                       get_decimal_bytes(column.precision));
    case ColumnType::kTimestamp:
      // DuckDB would truncate a time that is adjusted to UTC to microseconds.
      return make_node(LogicalType::Timestamp(false, LogicalType::TimeUnit::NANOS), parquet::Type::INT64);
    default:
      return make_node(LogicalType::String(), parquet::Type::BYTE_ARRAY);
  }
}

void describe_chunk(const ChunkSummary& chunk, std::int64_t row_count, std::int64_t offset,
                    parquet::ColumnChunkMetaDataBuilder& metadata) {
  parquet::EncodedStatistics statistics;
  statistics.set_null_count(chunk.null_count);
  if (!chunk.least.empty()) statistics.set_min(chunk.least).set_max(chunk.greatest);
  metadata.SetStatistics(statistics);
  const bool has_dictionary = chunk.dictionary_bytes != 0;
  std::map<Encoding::type, std::int32_t> dictionary_counts;
  if (has_dictionary) dictionary_counts[Encoding::PLAIN] = 1;
  std::map<Encoding::type, std::int32_t> page_counts;
  for (const PageEncoding encoding : chunk.encodings) ++page_counts[static_cast<Encoding::type>(encoding)];
  metadata.Finish(row_count, has_dictionary ? offset : 0, -1, offset + chunk.dictionary_bytes, chunk.stored_bytes,
                  chunk.uncompressed_bytes, has_dictionary, has_dictionary && page_counts.contains(Encoding::PLAIN),
                  dictionary_counts, page_counts);
}

std::shared_ptr<arrow::Buffer> make_footer(const TableSchema& schema, std::span<const RowGroupSummary> row_groups) {
  parquet::schema::NodeVector nodes;
  parquet::WriterProperties::Builder properties;
  for (const Column& column : schema) {
    nodes.push_back(make_schema_node(column));
    if (has_snappy_pages(column)) properties.compression(column.name, parquet::Compression::SNAPPY);
  }
  parquet::SchemaDescriptor descriptor;
  descriptor.Init(parquet::schema::GroupNode::Make("schema", parquet::Repetition::REQUIRED, nodes));
  const auto metadata = parquet::FileMetaDataBuilder::Make(&descriptor, properties.build());
  std::int64_t offset = std::ssize(kParquetMagic);
  for (const RowGroupSummary& row_group : row_groups) {
    parquet::RowGroupMetaDataBuilder& group = *metadata->AppendRowGroup();
    std::int64_t uncompressed_bytes = 0;
    for (const ChunkSummary& chunk : row_group.chunks) {
      describe_chunk(chunk, row_group.row_count, offset, *group.NextColumnChunk());
      offset += chunk.stored_bytes;
      uncompressed_bytes += chunk.uncompressed_bytes;
    }
    group.set_num_rows(row_group.row_count);
    group.Finish(uncompressed_bytes);
  }
  PARQUET_ASSIGN_OR_THROW(const auto sink, arrow::io::BufferOutputStream::Create());
  parquet::WriteFileMetaData(*metadata->Finish(), sink.get());
  PARQUET_ASSIGN_OR_THROW(auto footer, sink->Finish());
  return footer;
}

std::shared_ptr<arrow::Buffer> compress_page(arrow::util::Codec& codec, Bytes page) {
  const std::uint8_t* const input = view_values<std::uint8_t>(page).data();
  PARQUET_ASSIGN_OR_THROW(const std::shared_ptr<arrow::Buffer> buffer,
                          arrow::AllocateBuffer(codec.MaxCompressedLen(std::ssize(page), input)));
  PARQUET_ASSIGN_OR_THROW(const std::int64_t byte_count,
                          codec.Compress(std::ssize(page), input, buffer->size(), buffer->mutable_data()));
  return arrow::SliceBuffer(buffer, 0, byte_count);
}

// Returns false at the end of the input.
template <typename Message>
bool receive_message(Message& message) {
  std::uint64_t size = 0;
  if (!std::cin.read(reinterpret_cast<char*>(&size), sizeof(size))) return false;
  std::vector<std::byte> bytes(size);
  if (!std::cin.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes))) return false;
  if (!FieldReader(bytes).read(message)) throw std::runtime_error("a request is malformed");
  return true;
}

}  // namespace

void serve_write_requests(std::string_view protocol_version) {
  if (protocol_version != kParquetProtocolVersion) {
    throw std::invalid_argument("rankscan-parquet belongs to another version of the rankscan command");
  }
  const std::unique_ptr<arrow::util::Codec> codec = parquet::GetCodec(parquet::Compression::SNAPPY);
  TableSchema schema;
  if (!receive_message(schema)) return;
  for (ParquetRequest request; receive_message(request); request = {}) {
    const auto reply =
        request.page.empty() ? make_footer(schema, request.row_groups) : compress_page(*codec, request.page);
    const std::int64_t size = reply->size();
    std::cout.write(reinterpret_cast<const char*>(&size), sizeof(size)).write(reply->data_as<char>(), size).flush();
  }
}

}  // namespace rankscan::parquet_helper
