// Prints or checks saved records in order. One thread reads the extents, and others decode them.
#pragma once

#include <functional>

#include "replay/export/record_source.hpp"

namespace rankscan::replay {

struct PrintOptions {
  RecordSelection selection{};
  std::uint64_t max_row_count = UINT64_MAX;
  bool is_binary = false;
  bool is_local = false;  // Only the ranges that the given directories have.
  std::size_t thread_count = 1;
};

// Passes CSV or binary records to `write_bytes` until that returns false. It writes all that precedes a missing or
// corrupt extent before it throws.
void print_records(const SavedOutput& output, const PrintOptions& options,
                   const std::function<bool(Bytes)>& write_bytes);

// Reads all records. Throws unless those of a replay match the digest of its checkpoint.
RecordTotals check_records(const SavedOutput& output, std::size_t thread_count);

}  // namespace rankscan::replay
