// A rank holds a cell of the converted events in memory.
#include "replay/ingest/ingest.hpp"
#include "replay/ingest/local_ingest.hpp"
#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

TEST(LongRows, TheStepsAreBoundedByBytesUnlessTheirCountIsFixed) {
  constexpr std::size_t kRowCount = 64;
  constexpr std::size_t kValueBytes = 400'000;
  constexpr std::size_t kMaxCellBytes = 8 << 20;
  std::string text = "symbol,side,quantity,price,note\n";
  for (std::size_t row = 0; row < kRowCount; ++row) text += "X,buy,1,2," + std::string(kValueBytes, 'x') + '\n';
  const InputDirectory directory;
  Communicator communicator = connect_local_job();
  IngestOptions options{.input = {.paths = directory.write_files({text})},
                        .directory = directory.get_path("events"),
                        .scratch_directory = directory.get_path("scratch"),
                        .partition_count = 1};
  options.input.schema.declare_column("note", Role::kKeep);
  const std::uint64_t step_count = ingest_trades(communicator, options).events.get_step_count();
  EXPECT_LE(kRowCount * kValueBytes / step_count, kMaxCellBytes);

  options.resumes = true;  // It must keep the set, because it may not replace it.
  EXPECT_EQ(ingest_trades(communicator, options).events.get_step_count(), step_count);

  options.directory = directory.get_path("fixed");
  options.has_fixed_step_count = true;
  EXPECT_EQ(ingest_trades(communicator, options).events.get_step_count(), 1);
}

}  // namespace
}  // namespace rankscan::replay::test
