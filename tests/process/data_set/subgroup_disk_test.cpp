// A subgroup cannot move ranks, so the job evicts a host whose disk fails under the subgroup's files.
#include "data_set/data_set_job.hpp"
#include "replay/path_fault.hpp"

namespace rankscan::test {
namespace {

class SubgroupDisk : public DataSetJob {
 protected:
  void expect_eviction(const std::string& path_part) {
    if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
    program_ = "marked_set_rank";
    timeout_options_ = "--takeover-after 5s";
    settings_.insert({{"COPIES", "2"}, {"SUBGROUP", "1"}});
    wrappers_[1] = PathFault{std::to_string(ENOSPC), "write", path_part}.make_wrapper(get_path("fault"));
    open_gate();
    start_job(3);
    EXPECT_THAT(wait_for_job(0), testing::HasSubstr("quarantine: host 1"));
  }
};

TEST_F(SubgroupDisk, AFullDiskUnderADataSetCostsOnlyItsHost) { expect_eviction(".cells"); }

TEST_F(SubgroupDisk, AFullDiskUnderALoopsOutputCostsOnlyItsHost) {
  settings_["OUTPUT"] = "1";
  expect_eviction("-output/part");
}

}  // namespace
}  // namespace rankscan::test
