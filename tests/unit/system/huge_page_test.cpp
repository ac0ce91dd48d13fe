#include <gtest/gtest.h>

#include <bit>

#include "system/shared_memory.hpp"

namespace rankscan {
namespace {

constexpr std::size_t kHugePageBytes = std::size_t{2} << 20U;

TEST(HugePages, KeepTheContentsAndRemainShared) {
  constexpr std::size_t kByteCount = 2 * kHugePageBytes + 100;
  const FileDescriptor memory = create_shared_memory(kByteCount);
  const SharedMapping first(memory);
  const SharedMapping second(memory);
  for (const SharedMapping* mapping : {&first, &second}) {
    EXPECT_EQ(std::bit_cast<std::uintptr_t>(mapping->get_address()) % kHugePageBytes, 0U);
  }
  const std::span bytes(first.get_address(), kByteCount);
  const std::span other_bytes(second.get_address(), kByteCount);
  other_bytes.front() = other_bytes.back() = std::byte{7};
  EXPECT_EQ(request_huge_pages(bytes.subspan(5000, kHugePageBytes)), &bytes[2 * kHugePageBytes]);
  EXPECT_EQ(bytes.front(), std::byte{7});
  EXPECT_EQ(bytes.back(), std::byte{7});
  bytes[1] = std::byte{9};
  EXPECT_EQ(other_bytes[1], std::byte{9});
  EXPECT_EQ(other_bytes[kHugePageBytes - 1], std::byte{0});
}

}  // namespace
}  // namespace rankscan
