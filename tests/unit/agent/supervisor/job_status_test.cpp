#include "agent/supervisor/job_status.hpp"

#include <gtest/gtest.h>

namespace rankscan::agent {
namespace {

// Returns what a launcher prints that sees a rank fail, and then learns an outcome with the same exit status.
std::string capture_diagnostics(const std::string& agreed_message) {
  const std::shared_ptr<JobStatus> status = JobStatus::create();
  testing::internal::CaptureStderr();
  status->record_termination({"rank 2 exited", EXIT_FAILURE});
  status->record_agreed_outcome({protocol::OutcomeKind::kFailed, agreed_message, EXIT_FAILURE});
  return testing::internal::GetCapturedStderr();
}

TEST(JobStatus, PrintsTheAgreedFailureOnceAlsoAfterAnotherWithItsStatus) {
  const std::string first_line = "rankscan: the job failed: rank 2 exited\n";
  EXPECT_EQ(capture_diagnostics("rank 2 exited"), first_line);
  EXPECT_EQ(capture_diagnostics("output was lost"),
            first_line + "rankscan: error: the first failure was another: output was lost\n");
}

}  // namespace
}  // namespace rankscan::agent
