// Authenticated but arbitrary rendezvous datagrams, between the steps of a valid job of three hosts: the
// retirement from an earlier job, the rendezvous, a recovery, a report of output and the agreement on the outcome.
#include <deque>

#include "base/field_codec.hpp"
#include "base/fragments.hpp"
#include "fuzz/fuzz_input.hpp"
#include "protocol/membership/formation.hpp"

namespace rankscan::fuzz {
namespace {

using namespace protocol;

constexpr int kHostCount = 3;
constexpr std::size_t kMaxDatagramBytes = 160;  // A membership has two fragments.
constexpr Nanoseconds kStepNs = 5'000'000;
constexpr int kRendezvousStepCount = 100;

Address get_host_address(int host) { return {.port = static_cast<std::uint16_t>(host)}; }

HostState make_ready_state(int host) {
  const HostOffer offer{.endpoints = {{2 * host, 2, 1}}, .ports = {9}, .max_payload_bytes = 1472};
  return {.settings = JobSettings{2 * kHostCount, kHostCount}, .is_waiting = true, .offer = offer};
}

bool is_in_generation(const Formation& formation, std::uint64_t generation) {
  return formation.is_member() && formation.get_version().generation == generation;
}

bool has_packed_table(const FormationBody& body) {
  if (const auto* const join = std::get_if<Join>(&body); join != nullptr && join->history) return true;
  return std::holds_alternative<Membership>(body) || std::holds_alternative<MembershipUpdate>(body) ||
         std::holds_alternative<Poll>(body) || std::holds_alternative<ResponseBatch>(body);
}

using Disks = std::array<DurableState, kHostCount>;

class Cluster {
 public:
  Cluster(bool should_calibrate, const Disks& disks) : disks_(disks) {
    for (int host = 0; host < kHostCount; ++host) {
      const std::uint64_t offset = disks[host].membership ? 1000 : 0;  // Of all random values.
      FormationOptions options{.rank_count = 2 * kHostCount,
                               .host_count = kHostCount,
                               .self = {host, 100 + offset + host, get_host_address(host)},
                               .is_rendezvous_host = host == 0,
                               .generate_random_id = [epoch_id = 7 + offset]() mutable { return epoch_id++; },
                               .get_max_payload_bytes = [](const Address&) { return 1472; },
                               .durable_state = disks[host],
                               .launcher_id = 1 + offset,
                               .store_state =
                                   [this, host](const DurableState& state) {
                                     disks_[host] = state;
                                     return true;
                                   }};
      if (!should_calibrate) options.costs.emplace();
      if (host != 0) options.contacts = {get_host_address(0)};
      formations_.emplace_back(std::move(options)).set_state(now_, make_ready_state(host));
    }
  }

  void deliver_datagram(std::size_t host, int source, const ByteVector& datagram) {
    const std::optional<ByteVector> bytes = reassemblers_[host].add_fragment(datagram);
    const auto message = bytes ? decode_fields<FormationMessage>(*bytes) : std::nullopt;
    if (!message) return;
    // A packed table has several encodings, so such a message is compared after one round trip.
    const ByteVector encoded = encode_fields(*message);
    check_property(has_packed_table(message->body) || encoded.size() == bytes->size(),
                   "the decoder consumes what the encoder writes");
    check_property(encode_fields(decode_fields<FormationMessage>(encoded).value()) == encoded,
                   "the decoder restores what the encoder writes");
    formations_[host].on_message(now_, get_host_address(source), *message);
  }

  // Returns the datagrams that the hosts exchanged.
  std::vector<ByteVector> run_step() {
    now_ += kStepNs;
    std::vector<ByteVector> datagrams;
    for (int host = 0; host < kHostCount; ++host) {
      Formation& formation = formations_[host];
      if (is_in_generation(formation, 1) && formation.is_started()) formation.set_state(now_, make_ready_state(host));
      if (is_in_generation(formation, 2) && formation.is_started()) {
        const std::uint64_t launcher_id = disks_[host].launcher_id;
        formation.set_state(now_,
                            {.output_reports = {{5, "output", CopyTable({{{0, launcher_id}, {2, launcher_id}}})}}});
      }
      if (is_in_generation(formation, 3)) {
        formation.set_state(now_, {.is_finished = true, .result = JobOutcome{OutcomeKind::kComplete, "", 0}});
      }
      formation.on_tick(now_);
      check_property(!formation.get_membership() || formation.get_membership()->is_well_formed(),
                     "a membership is well-formed");
      for (const auto& [destination, message] : formation.take_messages()) {
        if (destination.port >= kHostCount) continue;
        for (ByteVector& datagram : split_into_fragments(encode_fields(message), kMaxDatagramBytes)) {
          deliver_datagram(destination.port, host, datagram);
          datagrams.push_back(std::move(datagram));
        }
      }
    }
    return datagrams;
  }

  [[nodiscard]] const Disks& get_disks() const { return disks_; }
  [[nodiscard]] bool has_outcome() const {
    return std::ranges::all_of(formations_,
                               [](const Formation& formation) { return formation.get_outcome().has_value(); });
  }

 private:
  Disks disks_;
  Nanoseconds now_ = 0;
  std::deque<Formation> formations_;
  std::array<Reassembler, kHostCount> reassemblers_;
};

// Those of a job whose hosts were all killed.
const Disks& get_earlier_disks() {
  static const Disks disks = [] {
    Cluster cluster(false, {});
    for (int step = 0; !cluster.get_disks().back().membership; ++step) {
      check_property(step < kRendezvousStepCount, "the undisturbed hosts get a first membership");
      cluster.run_step();
    }
    return cluster.get_disks();
  }();
  return disks;
}

std::vector<ByteVector> record_rendezvous(bool should_calibrate) {
  Cluster cluster(should_calibrate, get_earlier_disks());
  std::vector<ByteVector> datagrams;
  for (int step = 0; step < kRendezvousStepCount; ++step)
    std::ranges::move(cluster.run_step(), std::back_inserter(datagrams));
  check_property(cluster.has_outcome(), "the undisturbed job has an outcome");
  std::ranges::sort(datagrams, [](const auto& first, const auto& second) {
    return std::ranges::lexicographical_compare(first, second);
  });
  datagrams.erase(std::unique(datagrams.begin(), datagrams.end()), datagrams.end());
  return datagrams;
}

void run_harness(FuzzInput input) {
  // The fragments of calibration pings outnumber all others, so they are in a recording of their own.
  static const std::array recordings = {record_rendezvous(false), record_rendezvous(true)};
  const std::size_t mode = input.take_index(recordings.size());
  const std::vector<ByteVector>& datagrams = recordings[mode];
  Cluster cluster(mode == 1, get_earlier_disks());
  while (!input.is_empty()) {
    const std::size_t host = input.take_index(kHostCount);
    const auto source = static_cast<int>(input.take_index(kHostCount));
    cluster.deliver_datagram(host, source, input.take_datagram(datagrams));
    for (std::size_t step_count = input.take_index(4); step_count > 0; --step_count) cluster.run_step();
  }
}

}  // namespace
}  // namespace rankscan::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  rankscan::fuzz::run_harness({data, size});
  return 0;
}
