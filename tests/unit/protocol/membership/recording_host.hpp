// An AgentCore without sockets, which records what it does.
#pragma once

#include "protocol/membership/agent_core.hpp"

namespace rankscan::protocol {

inline constexpr std::uint64_t kSubgroupId = 7;
inline constexpr Nanoseconds kTickNs = 1'000'000;

// Its epochs never fail; it only counts the attempts.
class RecordingDriver final : public EpochDriver {
 public:
  RecordingDriver(std::vector<std::uint64_t>& epoch_ids, int& view_change_count, bool can_make_offer = true)
      : epoch_ids_(epoch_ids), view_change_count_(view_change_count), can_make_offer_(can_make_offer) {}

  HostOffer make_offer(const std::vector<int>& ranks) override {
    if (!can_make_offer_) throw Error(StatusCode::kResourceExhausted, "cannot create a UDP socket");
    return {.endpoints = {{.first_rank = ranks.front(), .rank_count = static_cast<int>(ranks.size())}},
            .ports = {1},
            .max_payload_bytes = 1400};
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
  void start_view_change(Nanoseconds /*now*/, const Cause& /*cause*/) override { ++view_change_count_; }
  void on_tick(Nanoseconds /*now*/) override {}
  [[nodiscard]] Nanoseconds get_next_deadline() const override { return kNever; }
  [[nodiscard]] bool is_frozen() const override { return false; }
  [[nodiscard]] const std::optional<Decision>& get_decision() const override { return decision_; }
  [[nodiscard]] FailureDetector& get_detector() const override { return *detector_; }

 private:
  std::vector<std::uint64_t>& epoch_ids_;
  int& view_change_count_;
  bool can_make_offer_;
  std::optional<Decision> decision_;
  std::unique_ptr<FailureDetector> detector_ = std::make_unique<FailureDetector>(0, EpochSettings{});
};

inline Address get_address(int host_id) { return {.port = static_cast<std::uint16_t>(host_id + 1)}; }

inline AgentCoreOptions make_options(int host_id, int host_count) {
  return {.formation = {
              .rank_count = host_count,
              .host_count = host_count,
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
  // The caller adds the ranks.
  explicit RecordingHost(AgentCoreOptions options) : core(std::move(options), *this) {}
  explicit RecordingHost(int host_id, int host_count = 2) : core(make_options(host_id, host_count), *this) {
    core.add_rank(host_id);
    core.on_rank_connected(host_id, {.rank_count = host_count, .host_count = host_count, .timeout_ns = 2'000'000'000});
    core.on_attach(0, host_id, 1, 0, {});
  }

  std::unique_ptr<EpochDriver> create_epoch_driver(std::uint64_t /*communicator_id*/, int /*rank_count*/) override {
    return std::make_unique<RecordingDriver>(epoch_ids, view_change_count, can_make_offer);
  }
  void send_message(const AddressedMessage& message) override { outbox.push_back(message); }
  void refuse_attachment(int /*job_rank*/, std::uint64_t /*request_id*/, const Status& failure) override {
    refusals.push_back(failure.code());
  }
  void report_event(std::uint64_t /*identifier*/, const std::string& message) override { events.push_back(message); }
  [[nodiscard]] std::optional<NetworkProblem> find_network_problem() const override { return std::nullopt; }

  std::vector<std::uint64_t> epoch_ids;
  std::vector<AddressedMessage> outbox;
  std::vector<StatusCode> refusals;
  std::vector<std::string> events;
  int view_change_count = 0;
  bool can_make_offer = true;  // For the communicators that are created afterwards.
  AgentCore core;
};

}  // namespace rankscan::protocol
