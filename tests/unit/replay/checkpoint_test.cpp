#include "replay/output/checkpoint.hpp"

#include <gmock/gmock.h>

#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Checkpoint make_checkpoint() {
  return {{.input_fingerprint = 1,
           .event_count = 900,
           .book_count = 2,
           .fee_rate = 25'000,
           .step_count = 9,
           .rank_count = 3},
          {.step = 4, .record_count = 410, .digest = 0xfeedface, .books = {{1, -2, 3}, {Int128{1} << 100U, 5, 6}}}};
}

TEST(Checkpoint, DecodesToTheEncodedValue) {
  EXPECT_EQ(decode_checkpoint(encode_checkpoint(make_checkpoint())), make_checkpoint());
}

TEST(Checkpoint, RefusesEveryTruncationAndEveryFlippedBit) {
  const std::vector<std::byte> bytes = encode_checkpoint(make_checkpoint());
  for (std::size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(std::ignore = decode_checkpoint(std::span(bytes).first(size)), InputError) << size;
  }
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::vector<std::byte> corrupt = bytes;
    corrupt[bit / 8] ^= std::byte{1} << (bit % 8);
    EXPECT_THROW(std::ignore = decode_checkpoint(corrupt), InputError) << bit;
  }
}

TEST(Checkpoint, NamesAnUnknownVersion) {
  std::vector<std::byte> bytes = encode_checkpoint(make_checkpoint());
  bytes[8] = std::byte{7};
  EXPECT_THAT([&] { std::ignore = decode_checkpoint(bytes); }, ThrowsMessage<InputError>(HasSubstr("version is 7")));
}

TEST(Checkpoint, RefusesAStepPastTheEnd) {
  Checkpoint checkpoint = make_checkpoint();
  checkpoint.snapshot.step = 10;
  EXPECT_THAT([&] { std::ignore = decode_checkpoint(encode_checkpoint(checkpoint)); },
              ThrowsMessage<InputError>(HasSubstr("step 10 of 9")));
}

TEST(RunIdentity, MismatchNamesTheParameterAndBothValues) {
  const RunIdentity found = make_checkpoint().identity;
  RunIdentity expected = found;
  expected.fee_rate = 10'000;
  EXPECT_THAT([&] { check_same_run(found, expected, "checkpoint"); },
              ThrowsMessage<InputError>(HasSubstr("--fee-bps is 2.5, not 1")));
}

}  // namespace
}  // namespace rankscan::replay
