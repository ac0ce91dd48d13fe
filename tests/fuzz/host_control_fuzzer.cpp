// Authenticated but arbitrary retransmission requests at an agent whose rank is in a call.
#include <algorithm>

#include "fuzz/fuzz_input.hpp"
#include "protocol/engine/host_control.hpp"
#include "protocol/engine/rank_engine.hpp"
#include "rankscan/typed_call.hpp"
#include "system/shared_memory.hpp"

namespace rankscan::fuzz {
namespace {

using namespace protocol;

constexpr int kHostCount = 3;
const auto kLastNonzero =
    make_operator<int>("last-nonzero", 0, [](int lower, int upper) noexcept { return upper == 0 ? lower : upper; });

EpochConfig make_config(int host) {
  EpochConfig config{.settings = {.host = host, .host_count = kHostCount, .max_datagram_bytes = 256}};
  for (int index = 0; index < kHostCount; ++index) {
    config.endpoints.push_back({.first_rank = index, .rank_count = 1, .lane_count = 1, .host = index});
    config.endpoint_addresses.push_back({.port = static_cast<std::uint16_t>(100 + index)});
    config.agent_addresses.push_back({.port = static_cast<std::uint16_t>(200 + index)});
  }
  return config;
}

// A host of one rank, which has sent its first messages and has requested those that it waits for.
struct Host final : Platform {
  explicit Host(int host)
      : config(make_config(host)), engine(SharedRegion(mapping.get_address()), host, *this, network, statistics) {
    engine.start(pending, detail::make_call(Collective::kExclusiveScanWithTotal, input, prefix, total, kLastNonzero,
                                            Commit::kBlocking));
    for (Nanoseconds now = 1; statistics.retransmission_requests == 0; now = engine.run_timers(pending, now)) {
      engine.poll(pending, Goal::kOutcome);
    }
  }

  Nanoseconds get_time() override { return 1; }
  void wake_all(std::atomic<std::uint32_t>& /*word*/) override {}
  void notify_agent() override { check_property(false, "no rank raises a cause"); }

  EpochConfig config;
  SharedMapping mapping{create_shared_memory(get_shared_region_bytes(config))};
  RecordingNetwork network;
  HostControl control{mapping.get_address(), config, *this, network};
  Statistics statistics;
  RankEngine engine;
  PendingCall pending;
  std::vector<int> input = std::vector<int>(500, 7);
  std::vector<int> prefix = input;
  std::vector<int> total = input;
};

// True if `reply` is a size probe, or has bytes of a message that `originals` make up.
bool repeats_originals(const std::vector<ByteVector>& originals, const ByteVector& reply) {
  const FragmentHeader header = read_header<FragmentHeader>(reply).value();
  const Bytes fragment = Bytes(reply).subspan(sizeof header);
  if (header.key.execution == 0) return std::ranges::equal(fragment, ByteVector(fragment.size()));
  std::optional<ByteVector> message;
  for (const ByteVector& original : originals) {
    if (read_header<FragmentHeader>(original)->key != header.key) continue;
    if (!message) message.emplace();
    message->insert(message->end(), original.begin() + sizeof header, original.end());
  }
  return message && header.position.message_bytes == message->size() &&
         header.position.offset + fragment.size() <= message->size() &&
         std::ranges::equal(fragment, Bytes(*message).subspan(header.position.offset, fragment.size()));
}

class Harness {
 public:
  Harness() {
    for (ByteVector& datagram : std::exchange(host_.network.datagrams, {})) {
      if (!is_request(datagram)) originals_.push_back(std::move(datagram));
    }
    for (int peer = 1; peer < kHostCount; ++peer) {
      const Host peer_host(peer);
      std::ranges::copy_if(peer_host.network.datagrams, std::back_inserter(requests_), is_request);
    }
    std::size_t reply_count = 0;
    for (const ByteVector& request : requests_) reply_count += answer_request(request);
    check_property(reply_count > 0, "the unmodified requests are answered");
  }

  void run(FuzzInput& input) { answer_request(input.take_datagram(requests_)); }

 private:
  static bool is_request(const ByteVector& datagram) {
    return datagram.front() == static_cast<std::byte>(DatagramKind::kRequest);
  }

  std::size_t answer_request(const ByteVector& request) {
    RecordingNetwork& network = host_.network;
    network = {};
    host_.control.on_datagram(request);
    while (host_.control.get_next_deadline() != kNever) host_.control.on_tick(host_.control.get_next_deadline());
    for (std::size_t index = 0; index < network.datagrams.size(); ++index) {
      const ByteVector& reply = network.datagrams[index];
      check_property(repeats_originals(originals_, reply), "a retransmission repeats what the rank has sent");
      const std::uint32_t receiver = read_header<FragmentHeader>(reply)->key.receiver;
      const auto& addresses = is_request(request) ? host_.config.endpoint_addresses : host_.config.agent_addresses;
      check_property(network.destinations[index] == addresses[receiver],
                     "a retransmission goes to the original receiver");
    }
    return network.datagrams.size();
  }

  Host host_{0};
  std::vector<ByteVector> originals_;
  std::vector<ByteVector> requests_;
};

}  // namespace
}  // namespace rankscan::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  return rankscan::fuzz::run_persistent_harness<rankscan::fuzz::Harness>(data, size);
}
