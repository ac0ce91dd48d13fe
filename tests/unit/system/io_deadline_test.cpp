#include "system/io_deadline.hpp"

#include <gmock/gmock.h>
#include <unistd.h>

#include <cstdio>
#include <future>
#include <thread>

namespace rankscan {
namespace {

using namespace std::chrono_literals;

const std::string kPath = "/disk/file";

TEST(IoDeadline, ATimeoutIsReportedWhileTheOperationIsBlocked) {
  std::promise<void> timeout;
  std::promise<void> timeout_end;
  const IoTimeoutHandler handler(
      [&](bool has_timeout) {
        (has_timeout ? timeout : timeout_end).set_value();
        return true;
      },
      [] {});
  {
    const WatchedOperation operation("read", kPath, 30ms);
    timeout.get_future().wait();
    while (!find_io_timeout()) std::this_thread::sleep_for(1ms);
    EXPECT_THAT(find_io_timeout()->message, testing::EndsWith("to read /disk/file, which exceeds the I/O timeout"));
  }
  timeout_end.get_future().wait();
  EXPECT_FALSE(find_io_timeout());
}

TEST(IoDeadline, AThreadThatComputesIsNotBlocked) {
  const WatchedOperation operation("read", kPath, 60ms);
  for (const auto end_time = std::chrono::steady_clock::now() + 300ms; std::chrono::steady_clock::now() < end_time;) {
    ASSERT_FALSE(find_io_timeout());
  }
}

TEST(IoDeadlineDeathTest, ABlockedThreadEndsAProcessThatCannotBeEvicted) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  const auto block_for_ever = [] {
    const IoTimeoutHandler handler([](bool /*has_timeout*/) { return false; }, [] { std::fputs("closed\n", stderr); });
    const WatchedOperation operation("write", kPath, 30ms);
    while (true) ::pause();
  };
  EXPECT_EXIT(block_for_ever(), testing::ExitedWithCode(1),
              "error: host .* to write /disk/file, which exceeds.*closed");
}

TEST(IoDeadline, TheTimeoutOfAnAbandonedThreadBecomesFinal) {
  std::promise<void> release;
  std::jthread thread([&] {
    set_blocked_thread_policy(BlockedThreadPolicy::kAbandon);
    const WatchedOperation operation("read", kPath, 30ms);
    release.get_future().wait();
  });
  while (!find_io_timeout().value_or(IoTimeout()).is_final) std::this_thread::sleep_for(10ms);
  EXPECT_THAT(find_slow_operation().value_or(""), testing::EndsWith("to read /disk/file"));
  release.set_value();
  thread.join();
  while (find_io_timeout()) std::this_thread::sleep_for(1ms);
}

}  // namespace
}  // namespace rankscan
