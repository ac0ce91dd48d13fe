// An agent never begins an epoch twice, even if the datagrams that formed it arrive again.
#include <gmock/gmock.h>

#include "recording_host.hpp"

namespace rankscan::protocol {
namespace {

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
