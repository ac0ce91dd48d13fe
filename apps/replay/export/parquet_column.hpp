// Encodes one column's pages of a row group. Arrow's column writers take each value through a hash table or a pointer,
// which costs several times as much.
#pragma once

#include <functional>
#include <memory>

#include "replay/export/parquet_protocol.hpp"

namespace rankscan::replay {

// Returns the Snappy stream of a page that is not empty. It is valid until the next call.
using PageCompressor = std::function<Bytes(Bytes page)>;

class ColumnChunkEncoder {
 public:
  virtual ~ColumnChunkEncoder() = default;

  // Returns the page's stored size. Throws std::range_error for a decimal that exceeds its precision.
  virtual std::size_t add_page(const ColumnValues& values, std::size_t row_count) = 0;
  // Appends the chunk to `parts`, which are valid until the next call of either method, and begins the next chunk.
  virtual ChunkSummary finish_chunk(std::vector<Bytes>& parts) = 0;
};

// `column` outlives the result.
[[nodiscard]] std::unique_ptr<ColumnChunkEncoder> make_chunk_encoder(const Column& column,
                                                                     PageCompressor compress_page);

}  // namespace rankscan::replay
