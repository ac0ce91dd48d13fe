// A host that has had no ranks returns with a set that the job has replaced meanwhile.
#include "data_set/data_set_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;
using testing::Not;

class MissedReplacement : public DataSetJob {
 protected:
  void wait_for_phase(const std::string& name, int host) const {
    ASSERT_TRUE(wait_until([&] { return std::ranges::count(list_runs(name), host, &TaskRun::host) >= 4; }));
  }

  void replace_set_without_last_host() {
    program_ = "replacing_rank";
    timeout_options_ = "--takeover-after auto --evict-slow-hosts never --recover-timeout 40s";
    start_job(3);
    ASSERT_NO_FATAL_FAILURE(wait_for_phase("replace", 2));
    kill_host(2);
    ASSERT_NO_FATAL_FAILURE(wait_for_message(0, "takeover"));
    create_file("replace");
    ASSERT_NO_FATAL_FAILURE(wait_for_phase("open", 0));
    start_host(2);
    ASSERT_NO_FATAL_FAILURE(wait_for_phase("open", 2));
    create_file("open");
  }
};

TEST_F(MissedReplacement, TheJobIgnoresASetThatItHasReplacedTwice) {
  settings_["REPLACEMENTS"] = "2";
  ASSERT_NO_FATAL_FAILURE(replace_set_without_last_host());
  EXPECT_THAT(wait_for_job(0), HasSubstr("found day 3"));
}

TEST_F(MissedReplacement, TheRemovalOfTheReplacementRevivesNoSet) {
  settings_ = {{"REPLACEMENTS", "1"}, {"REMOVES", "1"}};
  ASSERT_NO_FATAL_FAILURE(replace_set_without_last_host());
  EXPECT_THAT(wait_for_job(0), HasSubstr("found day 0"));
}

TEST_F(MissedReplacement, TheJobIgnoresASetWhoseReplacementASubgroupHasRemoved) {
  settings_ = {{"REPLACEMENTS", "1"}, {"REMOVES", "1"}, {"SUBGROUP_REPLACES", "1"}};
  ASSERT_NO_FATAL_FAILURE(replace_set_without_last_host());
  EXPECT_THAT(wait_for_job(0), HasSubstr("found day 0"));
}

TEST_F(MissedReplacement, ASubgroupOpensTheJobsSetInASharedDirectory) {
  is_directory_shared_ = true;
  settings_ = {{"REPLACEMENTS", "0"}, {"SUBGROUP", "1"}, {"JOB_WRITES", "1"}};
  ASSERT_NO_FATAL_FAILURE(replace_set_without_last_host());
  EXPECT_THAT(wait_for_job(0), HasSubstr("found day 1"));
}

TEST_F(MissedReplacement, ASubgroupNeedsAnIdentityAfterAllItsHostsHaveMissedCalls) {
  settings_ = {{"REPLACEMENTS", "1"}, {"SUBGROUP", "1"}};
  ASSERT_NO_FATAL_FAILURE(replace_set_without_last_host());
  EXPECT_THAT(wait_for_job(1),
              testing::AllOf(HasSubstr("set OpenDataSetOptions::identity"), Not(HasSubstr("found day"))));
}

}  // namespace
}  // namespace rankscan::test
