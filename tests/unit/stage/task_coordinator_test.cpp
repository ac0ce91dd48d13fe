#include "stage/task_coordinator.hpp"

#include <gmock/gmock.h>

namespace rankscan::stage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr std::size_t kHostCount = 1000;

// There are two tasks. Each host has one thread, and host 0 makes the last offer.
class TaskCoordinatorTest : public testing::Test {
 protected:
  void make_offers(const std::map<std::size_t, std::vector<std::uint64_t>>& started_tasks) {
    for (std::size_t host = kHostCount; host-- > 0;) {
      TaskOffer offer{.localities = {{2}}};
      if (started_tasks.contains(host)) offer.started_tasks = started_tasks.at(host);
      const std::uint64_t busy_count = offer.started_tasks.size();
      coordinator_.answer_request(host, {std::move(offer), {.busy_count = busy_count}}, {});
    }
  }

  TaskReply send_report(std::size_t host, PoolReport report) {
    return coordinator_.answer_request(host, {.report = std::move(report)}, {});
  }

  std::vector<bool> urgencies_;  // Of the posted messages.
  TaskCoordinator coordinator_{TaskLog(2), kHostCount, false,
                               [this](const TaskMessage&, bool is_urgent) { urgencies_.push_back(is_urgent); }};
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
  send_report(7, {.outcomes = {{0}}, .busy_count = 1});
  EXPECT_FALSE(send_report(7, {.outcomes = {{1}}}).is_last);
  EXPECT_THAT(urgencies_, ElementsAre(false, true));
  EXPECT_THAT(send_report(8, {.busy_count = 1}).cancelled_tasks, ElementsAre(1));
}

TEST(RequestInterval, BoundsTheRateOfRequestsWithoutNews) {
  for (std::size_t host_count = 2; host_count <= kHostCount; ++host_count) {
    EXPECT_LE(std::chrono::seconds(host_count) / get_request_interval(1, host_count), 500) << host_count;
  }
}

}  // namespace
}  // namespace rankscan::stage
