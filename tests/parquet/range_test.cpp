// The ranges of a Parquet file, as the hosts of a conversion read them.
#include "harness/subprocess.hpp"
#include "unit/replay/csv/parsed_rows.hpp"

namespace rankscan::replay::test {
namespace {

// Row n has the quantity n. The row groups differ in size, and some are empty.
constexpr const char* kWriter = R"(
import sys, pyarrow as pa, pyarrow.parquet as pq
sides = ["hold" if row == int(sys.argv[2]) else "buy" for row in range(1, 20001)]
table = pa.table({"symbol": ["A"] * 20000, "side": sides, "quantity": range(1, 20001), "price": [0.5] * 20000,
                  "note": ["x\ny"] * 20000})
with pq.ParquetWriter(sys.argv[1], table.schema) as writer:
    for begin, end in [(0, 0), (0, 1), (1, 15000), (15000, 15000), (15000, 19999), (19999, 20000), (20000, 20000)]:
        writer.write_table(table[begin:end])
)";

TEST(ParquetRanges, AnyDivisionGivesEachRowOnceWithItsNumber) {
  const Schema schema = make_schema(R"("note": "keep")");
  for (const std::size_t invalid_row : {0, 17000}) {
    const File file = make_temporary_file("");
    const InputFile input{file.get_descriptor_path()};
    const rankscan::test::ProcessResult writer =
        rankscan::test::Subprocess({RANKSCAN_ARROW_PYTHON, "-c", kWriter, input.path, std::to_string(invalid_row)})
            .wait();
    ASSERT_EQ(writer.exit_status, 0) << writer;
    for (const std::uint64_t range_count : {1, 2, 9}) {
      const ParsedFiles result =
          parse_ranges(input, schema, file.get_size() / range_count, {.thread_count = range_count % 2 + 1});
      ASSERT_EQ(result.rows.size(), invalid_row == 0 ? 20000 : invalid_row - 1) << result.error;
      EXPECT_THAT(result.error, testing::MatchesRegex(invalid_row == 0 ? "" : ".*: line 17000: the side .*"));
      for (std::size_t index = 0; index < result.rows.size(); ++index) {
        ASSERT_EQ(result.rows[index].line, index + 1);
        ASSERT_EQ(result.rows[index].event.quantity, (index + 1) * kQuantityScale);
      }
    }
  }
}

}  // namespace
}  // namespace rankscan::replay::test
