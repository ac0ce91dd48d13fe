// examples/deploy/replay.sbatch, with mocks of Slurm's commands that run one task.
#include <csignal>
#include <fstream>

#include "launcher/job_output.hpp"
#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

class SlurmRecipe : public testing::Test {
 protected:
  SlurmRecipe() {
    const std::string rendezvous = make_rendezvous();
    write_script("scontrol", "echo " + rendezvous.substr(0, rendezvous.find(':')));
    write_script("srun", R"(until [ "$1" = sh ]; do shift; done; echo "task=$$" >&2; SLURM_NODEID=0 exec "$@")");
  }

  [[nodiscard]] Subprocess submit_job(const std::string& step_count) const {
    const std::string recipe = RANKSCAN_SOURCE_DIRECTORY "/examples/deploy/replay.sbatch";
    return Subprocess(
        {"bash", recipe, create_key_file(directory_), "-n", "2", "--generate", step_count, "--steps", step_count,
         "--window", "1", "--output", get_output_directory(), "--checkpoint-interval", "20ms"},
        {"PATH=" + directory_.get_path().string() + ":" + get_program_path("") + ":/usr/bin:/bin",
         "TMPDIR=" + directory_.get_path().string(), "SLURM_JOB_NUM_NODES=1", "SLURM_JOB_NODELIST=first"});
  }
  [[nodiscard]] std::filesystem::path get_output_directory() const { return directory_.get_path() / "output"; }

 private:
  void write_script(const std::string& name, const std::string& text) const {
    std::ofstream(directory_.get_path() / name) << "#!/bin/sh\n" << text << "\n";
    std::filesystem::permissions(directory_.get_path() / name, std::filesystem::perms::owner_all);
  }

  TemporaryDirectory directory_;
};

TEST_F(SlurmRecipe, PrintsTheResultOfACompleteReplay) {
  const ProcessResult result = submit_job("100").wait();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_THAT(result.standard_output, testing::HasSubstr("100 events in 100 steps"));
}

TEST_F(SlurmRecipe, SavesACheckpointAndFailsIfOnlyTheTaskGetsSigterm) {
  Subprocess job = submit_job("16000000");
  wait_for_next_checkpoint(get_output_directory());
  ::kill(std::stoi(find_matches(job.read_standard_error(), R"(task=(\d+))").at(0)), SIGTERM);
  const ProcessResult result = job.wait();
  EXPECT_EQ(result.exit_status, 1) << result;
  EXPECT_THAT(result.standard_error, testing::HasSubstr("which are saved"));
}

}  // namespace
}  // namespace rankscan::test
