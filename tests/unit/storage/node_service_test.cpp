// Which scans of a node make the steps pause.
#include "storage/replication/node_service.hpp"

#include <gtest/gtest.h>

#include <thread>

#include "unit/storage/model_file_system.hpp"

namespace rankscan::storage {
namespace {

TEST(NodeService, OnlyAScanThatSendsNewOutputCountsAsSending) {
  using Clock = std::chrono::steady_clock;
  test::ModelFileSystem file_system(std::make_shared<test::ModelDisk>());
  Directory(file_system, "/output").create();
  NodeService service({.file_system = &file_system, .path = "/output", .io_timeout = std::chrono::hours(1)});
  const auto is_scan_sending = [&](ScanDepth depth) {
    const Clock::time_point earlier_time = Clock::now() - std::chrono::nanoseconds(1);
    bool is_sending = false;
    file_system.before_operation = [&] {
      is_sending = service.is_sending_since(Clock::now());
      EXPECT_FALSE(service.is_sending_since(earlier_time));
      return 0;
    };
    service.start_scan(depth, 9);
    while (!service.is_scan_complete()) std::this_thread::yield();
    EXPECT_FALSE(service.is_sending_since(Clock::now()));
    return is_sending;
  };
  EXPECT_FALSE(is_scan_sending(ScanDepth::kVerify));
  EXPECT_TRUE(is_scan_sending(ScanDepth::kVerify));
  EXPECT_FALSE(is_scan_sending(ScanDepth::kSync));
  service.set_transfers({});
  EXPECT_FALSE(is_scan_sending(ScanDepth::kVerify));
  EXPECT_TRUE(is_scan_sending(ScanDepth::kVerify));
}

}  // namespace
}  // namespace rankscan::storage
