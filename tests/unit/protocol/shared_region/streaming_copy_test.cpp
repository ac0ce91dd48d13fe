#include "protocol/shared_region/streaming_copy.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace rankscan::protocol {
namespace {

TEST(StreamingCopy, WritesExactlyTheDestinationAtEveryAlignment) {
  std::vector<std::byte> source(512);
  for (std::size_t index = 0; index < source.size(); ++index) source[index] = static_cast<std::byte>(index % 251 + 1);
  for (int offset = 0; offset < 64; ++offset) {
    for (const int byte_count : {0, 1, 63, 64, 65, 128, 301}) {
      std::vector<std::byte> expected(source.size());
      std::vector<std::byte> actual(source.size());
      std::copy_n(source.begin() + 3, byte_count, expected.begin() + offset);
      copy_result(actual.data() + offset, source.data() + 3, byte_count, kMinStreamedResultBytes);
      ASSERT_EQ(actual, expected) << "offset " << offset << ", byte_count " << byte_count;
    }
  }
}

}  // namespace
}  // namespace rankscan::protocol
