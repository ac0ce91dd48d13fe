// A standard descriptor that is closed, a pipe without a reader or a full pipe neither corrupts a job nor ends it.
#include <fcntl.h>
#include <fmt/core.h>
#include <sys/ioctl.h>
#include <sys/stat.h>

#include <csignal>

#include "launcher/job_output.hpp"
#include "system/file_descriptor.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

constexpr const char* kFaultOptions = "-n 4 --virtual-nodes 2 --max-restarts 1 --no-label --recover-timeout 20s";

// `script` runs the command as "$@".
std::vector<std::string> wrap_in_shell(const std::string& script, std::vector<std::string> command) {
  command.insert(command.begin(), {"sh", "-c", script, "sh"});
  return command;
}

class StandardDescriptors : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(::mkfifo(fifo_path.c_str(), S_IRUSR | S_IWUSR), 0); }

  // It logs checkpoints from a rank.
  [[nodiscard]] std::vector<std::string> make_replay_command() const {
    return make_rankscan_command(
        "replay -n 4 --virtual-nodes 2 --generate 1000 --steps 100 --window 1 "
        "--link-delay 1ms --checkpoint-interval 1ms --max-restarts 0 --recover-timeout 20s",
        {"--output", directory.get_path() / "output"});
  }
  // Its agents log a failure.
  static std::vector<std::string> make_recovering_command() {
    return make_run_command(kFaultOptions, {"fault=kill", "victim=3", "recoveries=1"});
  }
  [[nodiscard]] FileDescriptor fill_fifo() const {
    FileDescriptor fifo(::open(fifo_path.c_str(), O_RDWR | O_NONBLOCK | O_CLOEXEC));
    const std::string text(::fcntl(fifo.get(), F_GETPIPE_SZ), '\n');
    EXPECT_EQ(::write(fifo.get(), text.data(), text.size()), std::ssize(text));
    return fifo;
  }

  TemporaryDirectory directory;
  std::string fifo_path = directory.get_path() / "fifo";
};

TEST_F(StandardDescriptors, AReplaySucceedsWithoutStandardError) {
  const ProcessResult result = Subprocess(wrap_in_shell(R"(exec "$@" 2>&-)", make_replay_command())).wait();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_output, HasSubstr("1000 events in 100 steps"));
}

TEST_F(StandardDescriptors, AReplayFailsIfItCannotPrintItsResult) {
  const ProcessResult result = Subprocess(wrap_in_shell(R"(exec "$@" >&-)", make_replay_command())).wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("cannot write to standard output"));
}

TEST_F(StandardDescriptors, TheLibraryNeverOpensAFileWithAStandardDescriptor) {
  const ProcessResult result =
      run_rankscan("run -n 4 --virtual-nodes 2 --", {get_program_path("closed_descriptor_rank")});
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(StandardDescriptors, AReplaySucceedsAfterTheReaderOfItsLogHasExited) {
  const std::string script = fmt::format(R"(exec 3<>{0} 2>{0} 3<&- "$@")", fifo_path);
  const ProcessResult result = Subprocess(wrap_in_shell(script, make_replay_command())).wait();
  EXPECT_EQ(result.exit_status, 0) << result;
}

TEST_F(StandardDescriptors, TheLauncherKeepsItsStatusAfterTheReaderOfItsLogHasExited) {
  const std::string script = fmt::format(R"(exec 3<>{0} 2>{0} 3<&- "$@")", fifo_path);
  EXPECT_EQ(Subprocess(wrap_in_shell(script, make_rankscan_command("run -n 1 -- /missing"))).wait().exit_status, 127);
}

TEST_F(StandardDescriptors, AJobRecoversAndEndsWhileNobodyReadsItsLog) {
  const FileDescriptor fifo = fill_fifo();
  expect_finished(Subprocess(wrap_in_shell(R"(exec "$@" 2>)" + fifo_path, make_recovering_command())).wait(), 4, 1);
}

TEST_F(StandardDescriptors, ASlowReaderGetsTheLinesThatWereLoggedWhileItsPipeWasFull) {
  const FileDescriptor fifo = fill_fifo();
  Subprocess job(wrap_in_shell(R"(exec "$@" 2>)" + fifo_path,
                               make_run_command(kFaultOptions, {"fault=kill", "victim=3", "recoveries=2"})));
  ASSERT_TRUE(wait_for_matches(job, "connected", 5));
  std::string log;
  EXPECT_TRUE(wait_until([&] {
    std::string buffer(1U << 16U, '\0');
    log.append(buffer, 0, std::max<ssize_t>(::read(fifo.get(), buffer.data(), buffer.size()), 0));
    return log.find("rank 3 was killed by signal 9") != std::string::npos;
  }));
}

// The result of 4,096 books exceeds the capacity of the pipe, so the signal arrives while the launcher prints it.
TEST_F(StandardDescriptors, SigtermAfterTheOutcomeChangesNeitherTheStatusNorTheResult) {
  const FileDescriptor fifo(::open(fifo_path.c_str(), O_RDONLY | O_NONBLOCK | O_CLOEXEC));
  Subprocess job(wrap_in_shell(R"(exec "$@" >)" + fifo_path,
                               make_rankscan_command("replay -n 2 --generate 100000 --books 4096 --json")));
  int available_bytes = 0;
  ASSERT_TRUE(wait_until([&] { return ::ioctl(fifo.get(), FIONREAD, &available_bytes) == 0 && available_bytes > 0; }));
  ::kill(job.get_pid(), SIGTERM);
  ::fcntl(fifo.get(), F_SETFL, 0);
  std::string output;
  std::string buffer(1U << 16U, '\0');
  for (ssize_t count = 0; (count = ::read(fifo.get(), buffer.data(), buffer.size())) > 0;)
    output.append(buffer, 0, count);
  EXPECT_EQ(job.wait().exit_status, 0);
  EXPECT_THAT(output, testing::EndsWith("}\n"));
}

}  // namespace
}  // namespace rankscan::test
