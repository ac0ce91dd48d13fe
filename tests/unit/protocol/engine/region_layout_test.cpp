// The layout of a host's shared memory.
#include <gtest/gtest.h>

#include "protocol/shared_region/shared_region.hpp"
#include "system/shared_memory.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::uint64_t kGigabyte = 1'000'000'000;

std::uint64_t compute_region_bytes(int host_count, int host_rank_count, int lane_count, bool has_mapping_limit) {
  EpochConfig config{.settings = {.host_count = host_count, .has_mapping_limit = has_mapping_limit}};
  for (int host = 0; host < host_count; ++host) {
    config.endpoints.push_back({host * host_rank_count, host_rank_count, lane_count, host});
  }
  return get_shared_region_bytes(config);
}

// `ulimit -v` counts all of it, although few of its pages are touched.
TEST(RegionLayout, StaysWithinTheDocumentedAddressSpace) {
  EXPECT_LT(compute_region_bytes(1, 16, 16, false), 49 * kGigabyte);
  EXPECT_LT(compute_region_bytes(1, 16, 16, true), 20 * kGigabyte);
  EXPECT_LT(compute_region_bytes(64, 64, 2, false), 123 * kGigabyte);
  EXPECT_LT(compute_region_bytes(64, 64, 2, true), 13 * kGigabyte);
}

TEST(RegionLayout, IsRefusedIfAnotherBuildHasCreatedIt) {
  const EpochConfig config{.endpoints = {{0, 2, 1, 0}}};
  const SharedMapping mapping(create_shared_memory(get_shared_region_bytes(config)));
  SharedRegion::create(mapping.get_address(), config);
  EXPECT_EQ(SharedRegion::attach(mapping.get_address()).get_topology().get_rank_count(), 2);
  *mapping.get_address() ^= std::byte{1};  // The hash of the layout.
  EXPECT_THROW(SharedRegion::attach(mapping.get_address()), Error);
}

}  // namespace
}  // namespace rankscan::protocol
