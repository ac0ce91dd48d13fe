// Parquet's page headers and encodings of integers, and Snappy streams that need no search for matches. Each appends to
// `page`.
#pragma once

#include "replay/export/parquet_protocol.hpp"

namespace rankscan::replay {

struct PageHeader {
  bool is_dictionary = false;
  std::size_t value_count = 0;  // With the nulls.
  PageEncoding encoding = PageEncoding::kPlain;
  std::size_t uncompressed_bytes = 0;
  std::size_t stored_bytes = 0;
};

void add_page_header(const PageHeader& header, ValueBuffer& page);
void add_varint(std::uint64_t value, ValueBuffer& page);
// The hybrid of run-length encoding and bit packing, as one run.
void add_hybrid_run(std::span<const std::uint32_t> values, unsigned width, ValueBuffer& page);
// DELTA_BINARY_PACKED, of INT64 or else of the low halves as INT32.
void add_delta_values(std::span<const std::int64_t> values, bool is_int32, ValueBuffer& page);
// Of the values after an exclusive or with `mask`.
void extend_bounds(std::span<const std::int64_t> values, std::int64_t mask, std::int64_t& least,
                   std::int64_t& greatest);

void compress_as_literal(Bytes bytes, ValueBuffer& page);
// For big-endian integers of 16 bytes in a ValueBuffer. The leading bytes of each are a copy of those of the latest one
// with the same sign.
void compress_wide_decimals(Bytes bytes, ValueBuffer& page);
// For PLAIN texts in a ValueBuffer. The leading bytes of each are a copy of those of the latest one that begins alike.
// Returns false, and adds nothing, if a text is too long to be a key.
[[nodiscard]] bool compress_keys(Bytes bytes, ValueBuffer& page);

}  // namespace rankscan::replay
