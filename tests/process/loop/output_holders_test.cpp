#include "loop/output_holders.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/stat.h>
#include <unistd.h>

#include <future>

#include "harness/subprocess.hpp"

namespace rankscan::loop {
namespace {

// Opening a FIFO for reading blocks until it has a writer.
TEST(OutputHolders, AnEarlierLoopsDirectoryThatBlocksIsAbandonedAfterTheIoTimeout) {
  const test::TemporaryDirectory directory;
  const std::filesystem::path manifest_path = directory.get_path() / "manifest.json";
  ASSERT_EQ(::mkfifo(manifest_path.c_str(), 0600), 0);
  ResultLog log(0);
  LoopRecord record;
  record.output_holders.push_back({0, 1});
  const OutputOptions output{.directory = directory.get_path(), .io_timeout = std::chrono::milliseconds(50)};
  auto inspection = std::async(std::launch::async, [&] { inspect_replayed_output(log, record, output); });
  EXPECT_EQ(inspection.wait_for(std::chrono::seconds(20)), std::future_status::ready);
  const int descriptor = ::open(manifest_path.c_str(), O_RDWR | O_CLOEXEC);
  inspection.get();
  ::close(descriptor);
  EXPECT_TRUE(log.get_directory_tokens().empty());
}

}  // namespace
}  // namespace rankscan::loop
