// Turns batches of rows into the bytes of files, one file after another.
#pragma once

#include <memory>

#include "replay/export/table.hpp"

namespace rankscan::replay {

// Both functions return the file's next parts, which are valid until the next call. After an exception the encoder
// must not be used again.
class TableEncoder {
 public:
  virtual ~TableEncoder() = default;

  [[nodiscard]] virtual std::span<const Bytes> encode_batch(const TableBatch& batch) = 0;
  [[nodiscard]] virtual std::span<const Bytes> finish_file() = 0;
};

// The line of the column names.
[[nodiscard]] std::string format_csv_header(const TableSchema& schema);
[[nodiscard]] std::unique_ptr<TableEncoder> make_csv_encoder(const TableSchema& schema, bool writes_header);
// It runs a ParquetHelper. Throws std::runtime_error for a decimal that exceeds its precision.
[[nodiscard]] std::unique_ptr<TableEncoder> make_parquet_encoder(const TableSchema& schema);

}  // namespace rankscan::replay
