// An agent never begins an epoch twice, even if the datagrams that formed it arrive again.
#include <gmock/gmock.h>

#include "protocol/membership/agent_core.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::uint64_t kSubgroupId = 7;
constexpr Nanoseconds kTickNs = 1'000'000;

// Its epochs never fail.
class RecordingDriver final : public EpochDriver {
 public:
  explicit RecordingDriver(std::vector<std::uint64_t>& epoch_ids) : epoch_ids_(epoch_ids) {}

  HostOffer make_offer(const std::vector<int>& ranks) override {
    return {.endpoints = {{.first_rank = ranks.front()}}, .ports = {1}, .max_payload_bytes = 1400};
  }
  std::set<int> begin_epoch(Nanoseconds /*now*/, const Membership& epoch, std::map<int, int> /*job_ranks*/) override {
    epoch_ids_.push_back(epoch.version.id);
    return {};
  }
  [[nodiscard]] std::set<int> predict_peers(const Membership& /*placement*/, int /*host*/) const override { return {}; }
  void end_epoch() override {}
  void on_finish() override {}
  void attach_rank(int /*rank*/, std::uint64_t /*request_id*/) override {}
  void on_rank_closed(Nanoseconds /*now*/, int /*rank*/) override {}
  void start_view_change(Nanoseconds /*now*/, const Cause& /*cause*/) override {}
  void on_tick(Nanoseconds /*now*/) override {}
  [[nodiscard]] Nanoseconds get_next_deadline() const override { return kNever; }
  [[nodiscard]] bool is_frozen() const override { return false; }
  [[nodiscard]] const std::optional<Decision>& get_decision() const override { return decision_; }
  [[nodiscard]] std::vector<int> list_suspected_hosts() const override { return {}; }
  [[nodiscard]] Nanoseconds get_heartbeat_time(int /*host*/) const override { return 0; }

 private:
  std::vector<std::uint64_t>& epoch_ids_;
  std::optional<Decision> decision_;
};

Address get_address(int host_id) { return {.port = static_cast<std::uint16_t>(host_id + 1)}; }

AgentCoreOptions make_options(int host_id) {
  return {.formation = {
              .rank_count = 2,
              .host_count = 2,
              .self = {host_id, 100U + host_id, get_address(host_id)},
              .is_rendezvous_host = host_id == 0,
              .contacts = {get_address(0)},
              .costs = plan::CostParameters{},
              .generate_random_id = [next_id = std::make_shared<std::uint64_t>(1000 * host_id)] { return ++*next_id; },
              .get_max_payload_bytes = [](const Address&) { return 1400U; }},
          .local_rank_count = 1};
}

// Host i has rank i, which connects at once.
class RecordingHost final : public AgentPlatform {
 public:
  explicit RecordingHost(int host_id) : core(make_options(host_id), *this) {
    core.add_rank(host_id);
    core.on_rank_connected(host_id, {.rank_count = 2, .host_count = 2, .timeout_ns = 2'000'000'000});
    core.on_attach(0, host_id, 1, 0, {});
  }

  std::unique_ptr<EpochDriver> create_epoch_driver(std::uint64_t /*communicator_id*/, int /*rank_count*/) override {
    return std::make_unique<RecordingDriver>(epoch_ids);
  }
  void send_message(const AddressedMessage& message) override { outbox.push_back(message); }
  void refuse_attachment(int /*job_rank*/, std::uint64_t /*request_id*/, StatusCode code,
                         const std::string& /*message*/) override {
    refusals.push_back(code);
  }
  void report_event(std::uint64_t /*identifier*/, const std::string& /*message*/) override {}
  [[nodiscard]] std::optional<NetworkProblem> find_network_problem() const override { return std::nullopt; }

  std::vector<std::uint64_t> epoch_ids;
  std::vector<AddressedMessage> outbox;
  std::vector<StatusCode> refusals;
  AgentCore core;
};

TEST(SubgroupReplay, ADisposedSubgroupNeverBeginsItsEpochAgain) {
  std::array hosts = {RecordingHost(0), RecordingHost(1)};
  std::vector<FormationMessage> recording;  // Of what host 1 has received.
  Nanoseconds now = 0;
  const auto run_for_a_second = [&] {
    for (const Nanoseconds end_time = now + 1000 * kTickNs; now < end_time; now += kTickNs) {
      for (const int sender : {0, 1}) {
        hosts[sender].core.on_tick(now);
        for (const auto& [destination, message] : std::exchange(hosts[sender].outbox, {})) {
          if (destination == get_address(1)) recording.push_back(message);
          hosts[destination.port - 1].core.on_message(now, get_address(sender), message);
        }
      }
    }
  };
  run_for_a_second();
  for (const int rank : {0, 1}) hosts[rank].core.on_attach(now, rank, 2, kSubgroupId, {0, 1});
  run_for_a_second();
  const std::vector<FormationMessage> formation = recording;
  const std::vector<std::uint64_t> epoch_ids = hosts[1].epoch_ids;
  ASSERT_EQ(epoch_ids.size(), 2U);
  for (const int rank : {0, 1}) hosts[rank].core.on_close(now, rank, kSubgroupId);
  run_for_a_second();
  ASSERT_EQ(hosts[1].core.find_epoch(epoch_ids.back()), nullptr);

  hosts[1].core.on_attach(now, 1, 3, kSubgroupId, {0, 1});
  hosts[1].core.on_tick(now);
  for (const FormationMessage& message : formation) hosts[1].core.on_message(now, get_address(0), message);
  run_for_a_second();
  EXPECT_EQ(hosts[1].epoch_ids, epoch_ids);
  EXPECT_THAT(hosts[1].refusals, testing::ElementsAre(StatusCode::kUnavailable));
}

}  // namespace
}  // namespace rankscan::protocol
