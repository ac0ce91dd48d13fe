#include "rank/staging_cache.hpp"

#include <gtest/gtest.h>

namespace rankscan::runtime {
namespace {

constexpr std::uint64_t kLongBytes = std::uint64_t{8} << 20U;

// Returns the capacity that the call found in its buffer.
std::uint64_t run_call(StagingCache& cache, std::uint64_t byte_count) {
  protocol::StagingBuffer buffer;
  cache.prepare_buffer(buffer,
                       {.collective = Collective::kAllReduce, .count = byte_count, .operation = {.element_bytes = 1}});
  const std::uint64_t capacity = buffer.get_capacity();
  buffer.reserve(byte_count);
  cache.release_buffer(buffer);
  cache.record_reuse(buffer);
  return capacity;
}

TEST(StagingCache, KeepsALongBufferOnlyWhileLongCallsRepeat) {
  StagingCache cache;
  for (int series = 0; series < 2; ++series) {
    EXPECT_EQ(run_call(cache, kLongBytes), 0U);
    EXPECT_EQ(run_call(cache, kLongBytes), 0U);
    EXPECT_EQ(run_call(cache, 8), 0U);
    EXPECT_EQ(run_call(cache, kLongBytes), kLongBytes);
    for (int call = 0; call < 16; ++call) run_call(cache, 8);
  }
}

}  // namespace
}  // namespace rankscan::runtime
