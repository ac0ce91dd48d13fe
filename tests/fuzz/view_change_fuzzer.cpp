// Authenticated but arbitrary messages at one host's view change.
#include "fuzz/fuzz_input.hpp"
#include "protocol/view_change/overlay_message.hpp"
#include "protocol/view_change/view_change.hpp"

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

ByteVector make_datagram(int sender, const ConsensusState& state) {
  FieldWriter writer;
  writer.write(OverlayHeader{.sender = sender});
  writer.write(EpochState{0, state});
  return split_into_fragments(writer.take_bytes(), kBaseDatagramBytes).front();
}

std::vector<ByteVector> make_datagrams() {
  const Proposal proposal{7, StatusCode::kTimeout, "host 2 is silent", IndexSet(std::array{1, 2, 4}),
                          IndexSet(std::array{2})};
  std::vector<ByteVector> datagrams;
  for (int sender = 0; sender < kHostCount; ++sender) {
    const IndexSet voters(std::array{sender});
    datagrams.push_back(make_datagram(sender, {.proposal = proposal, .is_decided = true}));
    for (const Ballot ballot : {Ballot{}, Ballot{0, Ballot::kAnyCoordinator}, Ballot{0, 1}, Ballot{1}, Ballot{1, 2}}) {
      datagrams.push_back(make_datagram(sender, {ballot, voters, ballot, proposal}));
      datagrams.push_back(make_datagram(
          sender, {.ballot = ballot, .voters = voters, .reports = summarize_report(sender, make_report())}));
    }
  }
  return datagrams;
}

void check_datagrams(const std::vector<OutgoingDatagram>& datagrams, int host) {
  Reassembler reassembler;
  for (const OutgoingDatagram& datagram : datagrams) {
    check_property(datagram.host >= 0 && datagram.host < kHostCount && datagram.host != host,
                   "the destination is a peer");
    check_property(datagram.bytes.size() <= kBaseDatagramBytes, "a datagram is within the size limit");
    const auto message = reassembler.add_fragment(datagram.bytes);
    check_property(!message || decode_overlay_message(*message), "a sent message is well-formed");
  }
}

void run_harness(FuzzInput input) {
  static const std::vector<ByteVector> datagrams = make_datagrams();
  const EpochSettings settings{.host = static_cast<int>(input.take_index(kHostCount)), .host_count = kHostCount};
  std::array<plan::EndpointLayout, kHostCount> endpoints;
  for (int host = 0; host < kHostCount; ++host) endpoints[host] = {host * kRanksPerHost, kRanksPerHost, 1, host};
  OverlayNode overlay(0, settings);
  ViewChange view_change({settings, endpoints}, overlay, {make_report, [] { return ExecutionIndex{6}; }});

  std::optional<Decision> decision;
  for (Nanoseconds now = 0; !input.is_empty(); now += static_cast<Nanoseconds>(input.take_index(64)) * 1'000'000) {
    const ByteVector previous_state = encode_fields(view_change.get_state());
    if (!overlay.on_datagram(now, input.take_datagram(datagrams))) {
      check_property(encode_fields(view_change.get_state()) == previous_state, "a rejected message has no effect");
    }
    view_change.on_tick(now);
    check_datagrams(overlay.on_tick(now), settings.host);
    check_property(!decision || decision == view_change.get_decision(), "the decision never changes");
    decision = view_change.get_decision();
    if (!decision) continue;
    check_property(decision->repair_host < kHostCount, "the repair host exists");
    check_property(decision->failed_ranks.empty() || decision->failed_ranks.back() < kRankCount,
                   "the failed ranks exist");
  }
}

}  // namespace
}  // namespace rankscan::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  rankscan::fuzz::run_harness({data, size});
  return 0;
}
