#include "agent/supervisor/job_status.hpp"

#include <gtest/gtest.h>

namespace rankscan::agent {
namespace {

TEST(JobStatus, PrintsNoFailureBeforeTheOutcomeAndKeepsTheAgreedOne) {
  const std::shared_ptr<JobStatus> status = JobStatus::create();
  testing::internal::CaptureStderr();
  status->record_termination({"rank 2 exited", EXIT_FAILURE});
  status->record_agreed_outcome({protocol::OutcomeKind::kFailed, "output was lost", EXIT_FAILURE});
  EXPECT_EQ(testing::internal::GetCapturedStderr(), "");
  EXPECT_EQ(status->get_result().describe_end(), "error: the job failed: output was lost");
}

}  // namespace
}  // namespace rankscan::agent
