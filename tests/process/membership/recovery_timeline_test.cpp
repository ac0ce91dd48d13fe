// RANKSCAN_LOG_RECOVERIES prints the phases of a recovery.
#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

class RecoveryTimeline : public ClusterTest {
 protected:
  RecoveryTimeline() { ::setenv("RANKSCAN_LOG_RECOVERIES", "1", 1); }
  ~RecoveryTimeline() override { ::unsetenv("RANKSCAN_LOG_RECOVERIES"); }
};

TEST_F(RecoveryTimeline, NamesThePhasesOfATakeoverInOrder) {
  define_loop(3, "--takeover-after 1s");
  start_job(3);
  crash_machine(2);
  EXPECT_TRUE(wait_for_log(1, R"(recovery \d+ on host 1: .*epoch failed at 0 ms, failure agreed at .*ranks moved at )"
                              R"(.*local ranks ready at .*epoch agreed at .*epoch started at \d+ ms)"));
}

}  // namespace
}  // namespace rankscan::test
