// Authenticated but arbitrary messages at one host's view change.
#include "fuzz/fuzz_input.hpp"
#include "protocol/view_change.hpp"

namespace rankscan::fuzz {
namespace {

using namespace protocol;

constexpr int kHostCount = 3;
constexpr int kRanksPerHost = 4;
constexpr int kRankCount = kHostCount * kRanksPerHost;

HostReport make_report() {
  return {.prepared = 7,
          .cause = {.code = StatusCode::kRankFailed, .message = "rank 5 exited", .ranks = {5, 6, 9}},
          .least_entered = 7,
          .greatest_entered = 8,
          .least_entered_ranks = {4},
          .leader_ranks = {5},
          .prepared_call = LaneCall{.rank = 4, .hash = 1}};
}

std::vector<ByteVector> make_messages() {
  const Proposal proposal{7, StatusCode::kTimeout, "host 2 is silent", {1, 2, 4}, {2}};
  std::vector<ByteVector> messages;
  for (auto type = static_cast<int>(MessageType::kRequest); type <= static_cast<int>(MessageType::kProbeReply);
       ++type) {
    for (int sender = 0; sender < kHostCount; ++sender) {
      for (const Ballot ballot : {1, 2, 3, 4, 5}) {
        messages.push_back(encode_message({.type = static_cast<MessageType>(type),
                                           .sender = sender,
                                           .ballot = ballot,
                                           .accepted_ballot = ballot / 4,
                                           .report = make_report(),
                                           .proposal = proposal}));
      }
    }
  }
  return messages;
}

void check_outgoing_messages(ViewChange& view_change, int host) {
  for (const OutgoingMessage& message : view_change.take_messages()) {
    check_property(message.host >= 0 && message.host < kHostCount && message.host != host, "the destination is a peer");
    check_property(message.bytes.size() <= kMaxViewChangeMessageBytes, "a message fits one datagram");
    check_property(decode_message(message.bytes, kHostCount, kRankCount).has_value(), "a sent message is well-formed");
  }
}

void run_harness(FuzzInput input) {
  static const std::vector<ByteVector> messages = make_messages();
  const auto host = static_cast<int>(input.take_index(kHostCount));
  EpochConfig config{.settings = {.host = host, .host_count = kHostCount}};
  for (int index = 0; index < kHostCount; ++index) {
    config.endpoints.push_back({index * kRanksPerHost, kRanksPerHost, 1, index});
  }
  ViewChange view_change(config, {make_report, [] { return Step{6}; }});

  std::optional<Decision> decision;
  for (Nanoseconds now = 0; !input.is_empty(); now += static_cast<Nanoseconds>(input.take_index(64)) * 1'000'000) {
    const bool was_frozen = view_change.is_frozen();
    if (!view_change.on_message(now, input.take_datagram(messages))) {
      check_property(view_change.is_frozen() == was_frozen && view_change.take_messages().empty(),
                     "a rejected message has no effect");
    }
    view_change.on_tick(now);
    check_outgoing_messages(view_change, host);
    check_property(!decision || decision == view_change.get_decision(), "the decision never changes");
    decision = view_change.get_decision();
  }
}

}  // namespace
}  // namespace rankscan::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  rankscan::fuzz::run_harness({data, size});
  return 0;
}
