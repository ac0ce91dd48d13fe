// Applies a fault at the n-th file operation of a command, whose directories hold committed data and a user's files.
// RANKSCAN_WHOLE_SWEEP=1 tries every n, and otherwise a fixed sample.
#include "data_set/data_set_job.hpp"
#include "harness/directory_content.hpp"

namespace rankscan::test {
namespace {

namespace fs = std::filesystem;
using testing::IsEmpty;

class RemovalSweep : public DataSetJob, public testing::WithParamInterface<const char*> {
 protected:
  void SetUp() override {
    if (Subprocess({get_program_path("inject_file_fault"), "fail", "0", "/", "true"}).wait().exit_status != 0) {
      GTEST_SKIP() << "cannot intercept system calls";
    }
    fs::create_directories(root_ / "tmp");
  }

  // Their names resemble those of the product's own files.
  void add_user_files(const fs::path& directory) {
    for (const char* const name :
         {"notes.txt", "set-0123456789abcdef.notes", "set-0123456789abcdef.0123456789abcdef.cells.bak",
          "0123456789abcdef.csv", "stage-1/notes.txt", "rankscan-work-backup/notes.txt"}) {
      fs::create_directories((root_ / directory / name).parent_path());
      std::ofstream(root_ / directory / name) << name;
      user_files_[directory / name] = name;
    }
  }

  [[nodiscard]] std::vector<std::string> make_variables(int host = 0) const {
    std::vector<std::string> variables = make_environment(host);
    variables.push_back("TMPDIR=" + (root_ / "tmp").native());
    return variables;
  }

  // It applies the fault only to operations below root_.
  [[nodiscard]] std::vector<std::string> add_fault(std::vector<std::string> command) const {
    command.insert(command.begin(), {get_program_path("inject_file_fault"), GetParam(), std::to_string(count_), root_});
    return command;
  }

  ProcessResult run_command(const std::vector<std::string>& command) const {
    return Subprocess(command, make_variables()).wait();
  }

  // Each run begins with the present content of the test's directory. It ends with the first count that the command
  // does not reach.
  void run_sweep(int sample_stride, const std::function<ProcessResult()>& run_with_fault,
                 const std::function<void(const ProcessResult&)>& check_outcome) {
    const int stride = std::getenv("RANKSCAN_WHOLE_SWEEP") != nullptr ? 1 : sample_stride;
    const TemporaryDirectory initial;
    fs::copy(directory_.get_path(), initial.get_path(), fs::copy_options::recursive);
    int fault_count = 0;
    for (count_ = 1 + static_cast<int>(std::string_view(GetParam()).front()) % stride; !HasFailure();
         count_ += stride, ++fault_count) {
      SCOPED_TRACE(fmt::format("operation {}", count_));
      const ProcessResult result = run_with_fault();
      SCOPED_TRACE(testing::PrintToString(result));
      ASSERT_FALSE(result.has_timed_out);
      EXPECT_THAT(list_changed_files(user_files_, root_), IsEmpty());
      check_outcome(result);
      EXPECT_THAT(list_changed_files(user_files_, root_), IsEmpty());
      if (result.standard_error.find("fault injected") == std::string::npos) break;
      for (const fs::directory_entry& entry : fs::directory_iterator(directory_.get_path())) {
        if (entry.path() != key_file_) fs::remove_all(entry.path());
      }
      fs::copy(initial.get_path(), directory_.get_path(),
               fs::copy_options::recursive | fs::copy_options::skip_existing);
    }
    EXPECT_GT(fault_count, 0);
    fmt::print("{} faults\n", fault_count);
  }

  // Reads all cells, and returns the fingerprint.
  static std::uint64_t read_whole_set(const std::vector<fs::path>& directories) {
    const DataSet set = DataSet::open_local(directories);
    DataSetReader reader = set.make_reader();
    for (std::uint64_t partition = 0; partition < set.get_partition_count(); ++partition) {
      for (std::uint64_t step = 0; step < set.get_step_count(); ++step) reader.read(step, partition);
    }
    return set.get_fingerprint();
  }

  // The earlier set has other cells. The directories always have one of the two sets, and in the end only the new one.
  void sweep_replacement(int host_count, int sample_stride, const std::function<void()>& start_faulty_job,
                         const std::function<void()>& start_correct_job) {
    std::vector<fs::path> directories(host_count);
    for (int host = 0; host < host_count; ++host) directories[host] = get_directory(host);
    const std::uint64_t old_fingerprint = read_whole_set(directories);
    const DirectoryContent old_content = read_directory_content(get_directory(0));
    add_user_files("set");
    const auto run_with_fault = [&] {
      start_faulty_job();
      ProcessResult result = wait_for_host(0);
      while (!hosts_.empty()) wait_for_host(hosts_.begin()->first);
      return result;
    };
    run_sweep(sample_stride, run_with_fault, [&](const ProcessResult& result) {
      if (read_whole_set(directories) == old_fingerprint) {
        EXPECT_NE(result.exit_status, 0);
        EXPECT_THAT(list_changed_files(old_content, get_directory(0)), IsEmpty());
      }
      start_correct_job();
      expect_success();
      logs_.clear();
      EXPECT_THAT(list_changed_files(old_content, get_directory(0)), testing::SizeIs(testing::Ge(2)));
      EXPECT_THAT(list_files(0, ".commit"), testing::SizeIs(1));
      EXPECT_NE(read_whole_set(directories), old_fingerprint);
    });
  }

  void write_earlier_set(const std::function<void()>& start) {
    settings_.insert({{"TASKS", "4"}, {"BYTES", "40"}});
    create_file("changed");
    start();
    while (!hosts_.empty()) wait_for_host(hosts_.begin()->first);
    fs::remove(get_path("changed"));
  }

  void sweep_replacement_on_one_machine(const std::map<std::string, std::string>& new_settings) {
    write_earlier_set([&] { start_machine("-n 2"); });
    for (const auto& [name, value] : new_settings) settings_[name] = value;
    const auto start_faulty_job = [&] {
      hosts_[0] = std::make_unique<Subprocess>(
          add_fault(make_rankscan_command("run -n 2 --timeout 30s --", {get_program_path(program_)})),
          make_variables());
    };
    sweep_replacement(1, 6, start_faulty_job, [&] { start_machine("-n 2 --timeout 30s"); });
  }

  [[nodiscard]] std::string write_trades(const std::string& name, int quantity) {
    const std::string text = fmt::format("symbol,side,quantity,price\nA,buy,{},2\nB,sell,3,4\nA,buy,5,6\n", quantity);
    std::ofstream(root_ / name) << text;
    user_files_[name] = text;
    return root_ / name;
  }

  fs::path root_ = get_path("host-0");
  DirectoryContent user_files_;
  int count_ = 0;
};

TEST_P(RemovalSweep, ASetThatReplacesOneWithItsKey) {
  settings_["INPUT"] = "";
  sweep_replacement_on_one_machine({});
}

TEST_P(RemovalSweep, ASetThatIsMadeFromAShuffleAndReplacesAnother) {
  add_user_files("set-shuffle");
  sweep_replacement_on_one_machine({{"INPUT", "tuesday"}, {"REPLACE", "1"}, {"SHUFFLE", "1"}});
}

TEST_P(RemovalSweep, ASetThatReplacesAnotherOnThreeHosts) {
  settings_["INPUT"] = "";
  options_ = "--recover-timeout 10s";
  write_earlier_set([&] { start_job(3); });
  const auto start_faulty_job = [&] {
    wrappers_[0] = add_fault({});
    start_job(3);
    wrappers_.clear();
  };
  sweep_replacement(3, 15, start_faulty_job, [&] { start_job(3); });
}

TEST_P(RemovalSweep, AConversion) {
  add_user_files("tmp");
  const fs::path shards = root_ / "shards";
  const std::vector<std::string> command =
      make_rankscan_command("convert -n 2", {write_trades("trades.csv", 1), shards});
  run_sweep(
      9, [&] { return run_command(add_fault(command)); },
      [&](const ProcessResult& result) {
        if (result.exit_status == 0 || DataSet::is_committed(shards)) {
          read_whole_set({shards});
          const DirectoryContent content = read_directory_content(shards);
          EXPECT_EQ(run_command(command).exit_status, 1);
          EXPECT_THAT(list_changed_files(content, shards), IsEmpty());
        } else if (result.exit_status == 1) {
          EXPECT_EQ(run_command(command).exit_status, 0);
        }
      });
}

// Monday's run is complete. The commands are a resume with a moved file, and one with the file of another night.
TEST_P(RemovalSweep, AReplayThatConvertsAgain) {
  const auto make_command = [&](const std::string& trades) {
    return make_rankscan_command("replay -n 2 --resume", {"--trades", trades, "--output", root_ / "output"});
  };
  const std::vector<std::string> original = make_command(write_trades("monday.csv", 1));
  ASSERT_EQ(run_command(original).exit_status, 0);
  const std::string records = describe_records(root_ / "output");
  for (const auto& [name, bytes] : read_directory_content(root_ / "output/events"))
    user_files_["output/events/" + name] = bytes;
  for (const char* const directory :
       {"tmp", "output", "output/events", "output/events.tmp", "output/events.tmp/rows", "output/converted.tmp"})
    add_user_files(directory);
  for (const int quantity : {1, 2}) {
    const std::vector<std::string> command =
        make_command(write_trades(fmt::format("other-{}.csv", quantity), quantity));
    run_sweep(
        19, [&] { return run_command(add_fault(command)); },
        [&](const ProcessResult& result) {
          EXPECT_TRUE(quantity == 1 || result.exit_status != 0);
          EXPECT_EQ(describe_records(root_ / "output"), records);
          EXPECT_EQ(run_command(command).exit_status, quantity == 1 ? 0 : 1);
          EXPECT_EQ(run_command(original).exit_status, 0);
        });
  }
}

INSTANTIATE_TEST_SUITE_P(Faults, RemovalSweep, testing::Values("fail", "kill", "stop", "crash"),
                         [](const testing::TestParamInfo<const char*>& parameter) { return parameter.param; });

}  // namespace
}  // namespace rankscan::test
