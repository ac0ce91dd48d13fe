#include "replay/input/csv/chunk_reader.hpp"

#include <gtest/gtest.h>

#include "unit/replay/input/temporary_file.hpp"

namespace rankscan::replay {
namespace {

// A chunk that ends inside a row is parsed sequentially, and so is the next one.
TEST(ChunkReaderTest, EndsEachChunkAfterARow) {
  for (const std::string row : {"A,buy,1,12\r\n", "A,buy,1,1\r", "\"\n\n\n\"\"\n\n\n\",A,buy,1,1\n"}) {
    std::string text;
    while (text.size() < 3 * ChunkReader::kMaxChunkBytes) {
      text += row;
    }
    ChunkReader reader(make_temporary_file(text).get_descriptor_path());
    std::string joined_chunks;
    while (!reader.peek_text().empty()) {
      joined_chunks += reader.take_chunk();
      EXPECT_EQ(joined_chunks.size() % row.size(), 0U);
    }
    EXPECT_TRUE(joined_chunks == text);
  }
}

}  // namespace
}  // namespace rankscan::replay
