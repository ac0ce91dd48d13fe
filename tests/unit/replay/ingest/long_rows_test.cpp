// A rank holds a cell of the converted events in memory.
#include <gtest/gtest-spi.h>

#include "replay/ingest/ingest.hpp"
#include "replay/ingest/local_ingest.hpp"
#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

constexpr std::size_t kLongRowCount = 64;
constexpr std::size_t kValueBytes = 400'000;
constexpr std::size_t kMaxCellBytes = 8 << 20;

// The long rows come first.
IngestOptions make_options(const InputDirectory& directory, std::size_t row_count) {
  std::string text = "symbol,side,quantity,price,note\n";
  for (std::size_t row = 0; row < row_count; ++row) {
    text += "X,buy,1,2," + std::string(row < kLongRowCount ? kValueBytes : 0, 'x') + '\n';
  }
  IngestOptions options{.input = {.paths = directory.write_files({text})},
                        .directory = directory.get_path("events"),
                        .scratch_directory = directory.get_path("scratch"),
                        .partition_count = 1};
  options.input.schema.declare_column("note", Role::kKeep);
  return options;
}

std::uint64_t count_steps(const IngestOptions& options) {
  Communicator communicator = connect_local_job();
  return ingest_trades(communicator, options).events.get_step_count();
}

TEST(LongRows, TheStepsAreBoundedByBytesUnlessTheirCountIsFixed) {
  const InputDirectory directory;
  IngestOptions options = make_options(directory, kLongRowCount);
  const std::uint64_t step_count = count_steps(options);
  EXPECT_LE(kLongRowCount * kValueBytes / step_count, kMaxCellBytes);

  options.resumes = true;  // It must keep the set, because it may not replace it.
  EXPECT_EQ(count_steps(options), step_count);

  options.directory = directory.get_path("fixed");
  options.has_fixed_step_count = true;
  EXPECT_EQ(count_steps(options), 1);
}

// See journal/bugs/input/conversions-that-grew-too-fast.md.
TEST(KnownIssueLongRows, TheFirstStepIsBoundedByBytesIfShortRowsFollow) {
  constexpr std::size_t kRowCount = 30'000;
  const InputDirectory directory;
  const std::uint64_t step_length = kRowCount / count_steps(make_options(directory, kRowCount));
  const std::uint64_t cell_bytes = std::min(step_length, kLongRowCount) * kValueBytes;
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(cell_bytes, kMaxCellBytes), "cell_bytes");
}

}  // namespace
}  // namespace rankscan::replay::test
