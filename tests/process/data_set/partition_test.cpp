// A host that is cut off from the others while it runs tasks.
#include <cstdlib>

#include "membership/cluster_fixture.hpp"

namespace rankscan::test {
namespace {

class DataSetPartition : public ClusterTest {
 protected:
  void TearDown() override {
    for (const auto& [name, value] : settings_) ::unsetenv(name.c_str());
    ClusterTest::TearDown();
  }

  void start_tasks() {
    for (const auto& [name, value] : settings_) ::setenv(name.c_str(), value.c_str(), 1);
    define_program(3, "--max-restarts 9 --timeout 1s --takeover-after 1s", "data_set_rank");
    for (const int machine : {0, 1, 2}) start_machine(machine);
    ASSERT_TRUE(
        wait_until([&] { return find_matches(read_file(control_.get_path() / "tasks"), "parse").size() > 12; }));
  }

  TemporaryDirectory control_;
  std::map<std::string, std::string> settings_{
      {"SET_CONTROL", control_.get_path()}, {"SET_GATE", "parse"}, {"SET_GATE_TASK", "12"}, {"SET_SHUFFLE", "1"}};
};

TEST_F(DataSetPartition, TheMajorityFinishesWithoutTheHost) {
  start_tasks();
  block_links({0}, {1, 2});
  std::filesystem::create_directory(control_.get_path() / "gate");
  expect_exit_status({1, 2}, 0);
}

TEST_F(DataSetPartition, AHostThatWasCutOffReturnsInALaterStage) {
  settings_["SET_TASK_MS"] = "300";
  start_tasks();
  block_links({0}, {1, 2});
  std::filesystem::create_directory(control_.get_path() / "gate");
  ASSERT_TRUE(wait_until([&] { return !find_matches(read_file(control_.get_path() / "tasks"), "pack").empty(); }));
  heal_links();
  expect_exit_status({1, 2, 0}, 0);
}

}  // namespace
}  // namespace rankscan::test
