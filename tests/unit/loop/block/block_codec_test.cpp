#include "loop/block/block_codec.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cstring>
#include <random>

namespace rankscan::loop {
namespace {

// The upper operand wins if it is set, so `value` is arbitrary in the identity.
struct Assignment {
  std::uint32_t value = 0;
  std::uint32_t is_set = 0;

  bool operator==(const Assignment&) const = default;
};

constexpr std::uint32_t kElementCount = 40'000;
constexpr std::size_t kBlockCount = 4;

class Endpoint {
 public:
  Endpoint(std::uint32_t identity_value, bool is_sparse)
      : identity_{.value = identity_value},
        operation_(
            {.identity = &identity_, .element_bytes = sizeof(Assignment), .is_exact = true, .is_element_wise = true},
            kElementCount * sizeof(Assignment), is_sparse),
        codec_(operation_),
        blocks_(operation_.allocate_blocks(kBlockCount)) {
    for (std::size_t index = 0; index < kBlockCount; ++index)
      operation_.initialize_block(identity_value + index, get_block(index));
  }

  std::byte* get_block(std::size_t index) { return blocks_.get() + index * operation_.get_block_bytes(); }
  std::span<std::uint32_t> get_indices(std::size_t index) { return operation_.get_indices(get_block(index)); }
  std::span<std::uint32_t> get_writers(std::size_t index) { return operation_.get_writers(get_block(index)); }
  std::span<Assignment> get_elements(std::size_t index) {
    return {reinterpret_cast<Assignment*>(operation_.get_vector(get_block(index))),
            operation_.get_stored_count(get_block(index))};
  }
  [[nodiscard]] std::size_t get_unencoded_bytes() const { return kBlockCount * operation_.get_block_bytes(); }

  [[nodiscard]] std::vector<std::byte> encode_blocks() const {
    std::vector<std::byte> message(get_unencoded_bytes());
    message.resize(codec_.encode_elements(blocks_.get(), kBlockCount, message.data()));
    return message;
  }
  std::size_t decode_blocks(Bytes message) { return codec_.decode_elements(message, kBlockCount, blocks_.get()); }

 private:
  Assignment identity_;
  BlockOperator operation_;
  BlockCodec codec_;
  AlignedBuffer blocks_;
};

TEST(BlockCodec, RestoresEveryFormOnAReceiverWhoseIdentityHasOtherBytes) {
  Endpoint sender(0xFFFF'FFF0, true);
  sender.get_elements(0)[77] = {5, 1};
  const std::vector<std::uint32_t> indices{0, 1, 129, 258, kElementCount - 1};
  get_header(sender.get_block(1)).form = BlockForm::kSparse;
  get_header(sender.get_block(1)).sparse_count = 5;
  std::ranges::copy(indices, sender.get_indices(1).begin());
  const std::vector<std::uint32_t> writers{kNoWriter, 127, 128, 1, UINT32_MAX};
  std::ranges::copy(writers, sender.get_writers(1).begin());
  std::ranges::transform(indices, sender.get_elements(1).begin(), [](std::uint32_t index) {
    return Assignment{index, 1};
  });
  get_header(sender.get_block(2)).form = BlockForm::kHeaderOnly;
  get_header(sender.get_block(2)).signals.digest = 0x8123'4567'89AB'CDEF;
  get_header(sender.get_block(3)).has_operator_failed = true;
  const std::vector<std::byte> message = sender.encode_blocks();
  EXPECT_LT(message.size(), 800U);

  Endpoint receiver(3, true);
  ASSERT_EQ(receiver.decode_blocks(message), message.size());
  for (std::size_t index = 0; index < kBlockCount; ++index) {
    EXPECT_EQ(std::memcmp(receiver.get_block(index), sender.get_block(index), sizeof(BlockHeader)), 0) << index;
    EXPECT_TRUE(std::ranges::equal(receiver.get_elements(index), sender.get_elements(index))) << index;
  }
  EXPECT_TRUE(std::ranges::equal(receiver.get_indices(1), indices));
  EXPECT_TRUE(std::ranges::equal(receiver.get_writers(1), writers));
  EXPECT_THROW(receiver.decode_blocks(Bytes(message).first(message.size() - 1)), Error);
}

TEST(BlockCodec, RejectsAnIndexBeyondTheVector) {
  Endpoint sender(0, true);
  get_header(sender.get_block(0)).form = BlockForm::kSparse;
  get_header(sender.get_block(0)).sparse_count = 1;
  sender.get_indices(0)[0] = kElementCount;
  EXPECT_THROW(Endpoint(0, true).decode_blocks(sender.encode_blocks()), Error);
}

TEST(BlockCodec, RejectsAnInvalidForm) {
  Endpoint sender(0, true);
  sender.get_block(0)[offsetof(BlockHeader, form)] = std::byte{3};
  EXPECT_THROW(Endpoint(0, true).decode_blocks(sender.encode_blocks()), Error);
}

TEST(BlockCodec, LeavesIncompressibleBlocksUnencoded) {
  Endpoint sender(0, false);
  std::mt19937 random(1);
  for (std::size_t index = 0; index < kBlockCount; ++index) {
    for (Assignment& element : sender.get_elements(index))
      element = {static_cast<std::uint32_t>(random()), static_cast<std::uint32_t>(random())};
  }
  EXPECT_EQ(sender.encode_blocks().size(), sender.get_unencoded_bytes());
}

}  // namespace
}  // namespace rankscan::loop
