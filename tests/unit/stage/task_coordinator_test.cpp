#include "stage/task_coordinator.hpp"

#include <gmock/gmock.h>

namespace rankscan::stage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t kHostCount = 1000;

// There are two tasks. Each host has one thread, and host 0 makes the last offer. Only `idle_host` asks for a task in
// it.
class TaskCoordinatorTest : public testing::Test {
 protected:
  void make_offers(const std::map<std::size_t, std::vector<std::uint64_t>>& started_tasks,
                   std::size_t idle_host = kHostCount) {
    for (std::size_t host = kHostCount; host-- > 0;) {
      TaskOffer offer{.localities = {{2}}};
      if (started_tasks.contains(host)) offer.started_tasks = started_tasks.at(host);
      const std::uint64_t busy_count = offer.started_tasks.size();
      const PoolReport report{.demand = {.idle_count = host == idle_host ? 1U : 0U}, .busy_count = busy_count};
      EXPECT_THAT(coordinator_.answer_request(host, {std::move(offer), report}, {}).task_indices, IsEmpty());
    }
  }

  TaskReply send_report(std::size_t host, PoolReport report) {
    return coordinator_.answer_request(host, {.report = std::move(report)}, {});
  }

  std::vector<TaskMessage> messages_;
  std::vector<bool> urgencies_;  // Of those messages.
  TaskCoordinator coordinator_{TaskLog(2), kHostCount, false, [this](const TaskMessage& message, bool is_urgent) {
                                 messages_.push_back(message);
                                 urgencies_.push_back(is_urgent);
                               }};
};

TEST_F(TaskCoordinatorTest, AnIdleHostGetsAReturnedTaskAndTheLastBusyHostEndsTheStage) {
  make_offers({{7, {0, 1}}});
  const PoolReport idle_report{.demand = {.idle_count = 1}};
  const TaskReply reply = send_report(8, idle_report);
  EXPECT_THAT(reply.task_indices, IsEmpty());
  EXPECT_FALSE(reply.was_delayed);
  EXPECT_TRUE(reply.has_running_tasks);
  EXPECT_FALSE(send_report(7, {.outcomes = {{0}}, .returned_tasks = {1}}).is_last);
  EXPECT_THAT(send_report(8, idle_report).task_indices, ElementsAre(1));
  EXPECT_TRUE(send_report(8, {.outcomes = {{1}}}).is_last);
}

// A busy host seldom asks, so the message tells it to.
TEST_F(TaskCoordinatorTest, AnOutcomeIsUrgentOnlyIfAnotherHostRunsItsTask) {
  make_offers({{7, {0, 1}}, {8, {1}}});
  urgencies_.clear();
  send_report(7, {.outcomes = {{0}}, .busy_count = 1});
  EXPECT_FALSE(send_report(7, {.outcomes = {{1}}}).is_last);
  EXPECT_THAT(urgencies_, ElementsAre(false, true));
  EXPECT_THAT(send_report(8, {.busy_count = 1}).cancelled_tasks, ElementsAre(1));
}

TEST_F(TaskCoordinatorTest, ALargeJobGetsItsFirstTasksInOneMessageAndNotAgainInAReply) {
  make_offers({{7, {0}}}, 9);
  ASSERT_THAT(urgencies_, ElementsAre(true));
  std::vector<std::vector<std::size_t>> expected(kHostCount);
  expected[9] = {1};
  EXPECT_EQ(messages_.front().first_assignments, expected);
  EXPECT_FALSE(send_report(7, {.outcomes = {{0}}}).is_last);
  EXPECT_THAT(send_report(9, {.busy_count = 1}).task_indices, IsEmpty());
  EXPECT_TRUE(send_report(9, {.outcomes = {{1}}}).is_last);
}

TEST(RequestInterval, BoundsTheRateOfRequestsWithoutNews) {
  for (std::size_t host_count = 2; host_count <= kHostCount; ++host_count) {
    EXPECT_LE(std::chrono::seconds(host_count) / get_request_interval(1, host_count), 500) << host_count;
  }
}

}  // namespace
}  // namespace rankscan::stage
