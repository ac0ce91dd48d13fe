#include "agent/supervisor/output_relay.hpp"

#include <fcntl.h>
#include <gtest/gtest.h>

#include "harness/subprocess.hpp"

namespace rankscan::agent {
namespace {

TEST(OutputRelay, CopiesAllThatAnEnlargedPipeHoldsBeforeItEnds) {
  constexpr int kPipeBytes = 512 * 1024;
  const test::TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "output";
  const FileDescriptor output(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600));
  std::atomic<int> open_pipe_count = 0;
  {
    OutputRelay relay([](int error_number) { ADD_FAILURE() << error_number; }, open_pipe_count);
    const FileDescriptor pipe = relay.create_pipe(7, output.get());
    ASSERT_EQ(::fcntl(pipe.get(), F_SETPIPE_SZ, kPipeBytes), kPipeBytes);
    ASSERT_EQ(::write(pipe.get(), std::string(kPipeBytes, '\n').data(), kPipeBytes), kPipeBytes);
    EXPECT_EQ(open_pipe_count, 1);
  }
  EXPECT_EQ(open_pipe_count, 0);
  EXPECT_EQ(std::filesystem::file_size(path), kPipeBytes * std::string("[7] \n").size());
}

}  // namespace
}  // namespace rankscan::agent
