#include "storage/state_codec.hpp"

#include <gmock/gmock.h>

#include <random>

namespace rankscan::storage {
namespace {

using Bytes = std::vector<std::byte>;

Bytes copy_bytes(std::span<const std::byte> bytes) { return {bytes.begin(), bytes.end()}; }

TEST(StateCodec, DecodesStatesAndCarriesOfAnySizeFromTheFirstEntryOrAKeyStep) {
  std::mt19937_64 random(1);
  for (const std::size_t vector_bytes : {1, 7, 8, 17, 128, 129, 5000}) {
    StateEncoder encoder;
    StateDecoder decoder(vector_bytes);
    Bytes state(vector_bytes);
    std::pair<std::uint64_t, Bytes> expected_carry;
    std::pair<std::uint64_t, Bytes> decoded_carry;
    for (std::uint64_t step = 10; step < 200; ++step) {
      if (step == 10 || random() % 20 == 0) {
        expected_carry = {step, state};
        encoder.set_parameter_carry(step, state);
      }
      for (std::size_t count = random() % (step % 3 == 0 ? 3 * vector_bytes : 3); count > 0; --count)
        state[random() % vector_bytes] = static_cast<std::byte>(random());
      if (step == get_key_step(step)) {
        decoder = StateDecoder(vector_bytes);
        decoded_carry = {};
      }
      decoder.decode_entry(encoder.encode_entry(step, state));
      if (const auto parameter_step = decoder.get_parameter_step())
        decoded_carry = {*parameter_step, copy_bytes(decoder.get_parameter_carry())};
      ASSERT_EQ(copy_bytes(decoder.get_state()), state);
      ASSERT_EQ(decoded_carry, expected_carry);
    }
  }
}

TEST(StateCodec, AnEntryTakesUnderOnePercentOfAVectorThatHardlyChanges) {
  Bytes state(512 << 10, std::byte{7});
  StateEncoder encoder;
  encoder.set_parameter_carry(0, state);
  std::ignore = encoder.encode_entry(0, state);
  state[1000] = std::byte{8};
  EXPECT_LT(encoder.encode_entry(1, state).size(), state.size() / 100);
}

TEST(StateCodec, RefusesATruncatedEntryAndOneThatFollowsAnotherState) {
  const auto encode_two_steps = [](std::byte first_value) {
    StateEncoder encoder;
    encoder.set_parameter_carry(0, Bytes(40));
    Bytes first_entry = copy_bytes(encoder.encode_entry(0, Bytes(40, first_value)));
    return std::pair(std::move(first_entry), copy_bytes(encoder.encode_entry(1, Bytes(40, std::byte{3}))));
  };
  const Bytes key_entry = encode_two_steps(std::byte{1}).first;
  StateDecoder decoder(40);
  for (std::size_t size = 0; size < key_entry.size(); ++size) {
    EXPECT_THROW(decoder.decode_entry(std::span(key_entry).first(size)), std::runtime_error);
  }
  decoder.decode_entry(key_entry);
  EXPECT_THROW(decoder.decode_entry(encode_two_steps(std::byte{2}).second), std::runtime_error);
}

}  // namespace
}  // namespace rankscan::storage
