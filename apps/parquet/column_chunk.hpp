// Encodes one column's pages of a row group. Arrow's column writers take each value through a hash table or a pointer,
// which costs several times as much; journal/decisions/export.md has the figures.
#pragma once

#include <parquet/column_writer.h>
#include <parquet/metadata.h>
#include <parquet/schema.h>

#include <memory>

#include "replay/export/table.hpp"

namespace rankscan::parquet_helper {

using replay::Column;
using ColumnView = replay::BasicColumnValues<Bytes>;

[[nodiscard]] parquet::schema::NodePtr make_schema_node(const Column& column);
[[nodiscard]] parquet::Compression::type choose_compression(const Column& column);

class ColumnChunkEncoder {
 public:
  virtual ~ColumnChunkEncoder() = default;

  // Returns the page's stored size. Throws std::range_error for a decimal that exceeds its precision.
  virtual std::size_t add_page(const ColumnView& values, std::size_t row_count) = 0;
  // Writes the pages, and begins the next chunk. Returns their size before compression.
  virtual std::int64_t write_chunk(const std::shared_ptr<arrow::io::OutputStream>& sink,
                                   parquet::ColumnChunkMetaDataBuilder& metadata) = 0;
};

// `column` outlives the result.
[[nodiscard]] std::unique_ptr<ColumnChunkEncoder> make_chunk_encoder(const Column& column);

}  // namespace rankscan::parquet_helper
