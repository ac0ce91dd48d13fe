// A host says that it waits as a spare only once it is certain to share the job's outcome.
#include <gmock/gmock.h>

#include "recording_host.hpp"

namespace rankscan::protocol {
namespace {

constexpr int kSpare = 2;

AgentCoreOptions make_spare_options() {
  AgentCoreOptions options = make_options(kSpare, 2);
  options.formation.self.host_id = kFirstSpareHostId;
  options.local_rank_count = 0;
  return options;
}

class SpareListing : public testing::Test {
 protected:
  // The spare starts after the job, and gets its membership. The coordinator gets no response of the spare.
  void SetUp() override {
    run_hosts(2, true);
    run_hosts(3, false);
    ASSERT_TRUE(get_spare().is_spare());
  }

  // Runs the first `host_count` hosts for 2 s.
  void run_hosts(int host_count, bool delivers_spare_responses) {
    for (const Nanoseconds end_time = now + 2000 * kTickNs; now < end_time; now += kTickNs) {
      for (int sender = 0; sender < host_count; ++sender) {
        hosts.at(sender).core.on_tick(now);
        for (const auto& [destination, message] : std::exchange(hosts.at(sender).outbox, {})) {
          const bool is_spare_response = sender == kSpare && std::holds_alternative<ResponseBatch>(message.body);
          if (is_spare_response && !delivers_spare_responses) continue;
          hosts.at(destination.port - 1).core.on_message(now, get_address(sender), message);
        }
      }
    }
  }

  void complete_job() {
    for (const int host : {0, 1}) {
      hosts.at(host).core.get_job().record_termination({"the ranks have exited", EXIT_SUCCESS});
      hosts.at(host).core.get_job().finish(now, {OutcomeKind::kComplete, "complete", EXIT_SUCCESS});
    }
    run_hosts(3, false);
    ASSERT_TRUE(get_spare().has_job_ended());
  }

  [[nodiscard]] const Formation& get_spare() const { return hosts[kSpare].core.get_job().get_formation(); }

  std::array<RecordingHost, 3> hosts = {RecordingHost(0), RecordingHost(1), RecordingHost(make_spare_options())};
  Nanoseconds now = 0;
};

TEST_F(SpareListing, AHostThatGetsNoOutcomeHasNotSaidThatItWaits) {
  complete_job();
  EXPECT_FALSE(get_spare().get_outcome());
  EXPECT_THAT(hosts[kSpare].events, testing::IsEmpty());
}

TEST_F(SpareListing, AHostThatHasSaidThatItWaitsGetsTheOutcomeWithoutAnotherResponse) {
  run_hosts(3, true);
  EXPECT_THAT(hosts[kSpare].events, testing::Contains(testing::HasSubstr("waits as a spare")).Times(1));
  complete_job();
  EXPECT_TRUE(get_spare().get_outcome().value_or(JobOutcome{}).is_complete());
}

}  // namespace
}  // namespace rankscan::protocol
