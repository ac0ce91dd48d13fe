#include "protocol/view_change_message.hpp"

#include <gtest/gtest.h>

#include <random>

namespace rankscan::protocol {
namespace {

constexpr int kHostCount = 4096;
constexpr int kRankCount = 1 << 21;

// Runs whose gaps and lengths both need the longest encoding.
std::vector<int> make_scattered_ranks(int range_count) {
  std::vector<int> ranks;
  for (int rank = 0; rank < range_count << 15; ++rank) {
    if (rank % (1 << 15) >= 1 << 14) ranks.push_back(rank);
  }
  return ranks;
}

ViewChangeMessage make_promise() {
  return {.type = MessageType::kPromise,
          .sender = 9,
          .ballot = 300,
          .report = {41,
                     39,
                     {StatusCode::kMismatch, "text", {1, 2, 7}, 42},
                     40,
                     43,
                     {3},
                     {4, 5},
                     {5},
                     LaneCall{6, 99, {.root = 2}}}};
}

TEST(ViewChangeMessage, ReportSurvivesARoundTrip) {
  const auto bytes = encode_message(make_promise());
  const ViewChangeMessage decoded = decode_message(bytes, 10, 8).value_or(ViewChangeMessage{});
  EXPECT_EQ(encode_message(decoded), bytes);
  EXPECT_EQ(decoded.report.prepared, 41);
  EXPECT_EQ(decoded.report.prepared_call.value_or(LaneCall{}).signature.root, 2);
  EXPECT_EQ(decoded.report.cause.invalid_step, 42);
  EXPECT_EQ(decoded.report.cause.ranks, (std::vector{1, 2, 7}));
}

TEST(ViewChangeMessage, ProposalSurvivesARoundTrip) {
  const Proposal proposal{5, StatusCode::kTimeout, "text", {0, 1, 100}, {0, 7, 8, 999}, 998, 12345};
  const auto decoded = decode_message(encode_message({.type = MessageType::kDecide, .proposal = proposal}), 1000, 101);
  EXPECT_EQ(decoded.value_or(ViewChangeMessage{}).proposal, proposal);
}

TEST(ViewChangeMessage, LargestMessagesFitOneDatagram) {
  const std::vector<int> ranks = make_scattered_ranks(63);
  const std::string text(5000, 'x');
  ViewChangeMessage message{.type = MessageType::kPromise, .sender = kHostCount - 1, .ballot = Ballot{1} << 62U};
  message.report = {kNoStep, kNoStep, {StatusCode::kMismatch, text, ranks}, kNoStep, kNoStep, ranks, ranks, ranks};
  message.report.prepared_call = {kRankCount - 1, UINT64_MAX};
  message.proposal = {kNoStep, StatusCode::kMismatch, text, ranks, {0, kMaxListedHostCount - 1, kHostCount - 1}};
  message.proposal.commit_hash = UINT64_MAX;
  for (const Ballot accepted_ballot : {Ballot{0}, message.ballot}) {
    message.accepted_ballot = accepted_ballot;
    const auto bytes = encode_message(message);
    EXPECT_LE(bytes.size(), kMaxViewChangeMessageBytes);
    EXPECT_TRUE(decode_message(bytes, kHostCount, kRankCount));
  }
}

TEST(ViewChangeMessage, RejectsWrongLengthsAndIndicesOutOfRange) {
  auto bytes = encode_message(make_promise());
  EXPECT_FALSE(decode_message(bytes, 9, 8));
  EXPECT_FALSE(decode_message(bytes, 10, 7));
  for (std::size_t size = 0; size < bytes.size(); ++size) EXPECT_FALSE(decode_message(Bytes(bytes).first(size), 10, 8));
  bytes.push_back({});
  EXPECT_FALSE(decode_message(bytes, 10, 8));
}

TEST(ViewChangeMessage, CorruptedBytesNeverYieldIndicesOutOfRange) {
  for (unsigned seed = 0; seed < 20'000; ++seed) {
    std::minstd_rand random(seed + 1);
    auto bytes = encode_message(make_promise());
    for (int count = 0; count < 2; ++count) bytes[random() % bytes.size()] = static_cast<std::byte>(random());
    const auto decoded = decode_message(bytes, 10, 8);
    if (!decoded) continue;
    ASSERT_LT(decoded->sender, 10);
    for (const int rank : decoded->report.cause.ranks) ASSERT_LT(rank, 8);
  }
}

TEST(TruncateText, KeepsUtf8CharactersWhole) {
  EXPECT_EQ(truncate_text("aéééé", 7), "aé...");
  EXPECT_EQ(truncate_text("abcdefg", 7), "abcdefg");
}

}  // namespace
}  // namespace rankscan::protocol
