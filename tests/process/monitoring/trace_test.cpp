#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

#include "harness/subprocess.hpp"

namespace rankscan::test {
namespace {

using ::testing::Contains;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

class Trace : public ::testing::Test {
 protected:
  void record_trace(const std::string& options, int delay_ms, int call_count) {
    const std::string path = directory_.get_path() / "trace.json";
    const ProcessResult result = run_rankscan(
        "run " + options + " --trace",
        {path, "--", get_program_path("late_rank"), "1", std::to_string(delay_ms), std::to_string(call_count)});
    ASSERT_EQ(result.exit_status, 0) << result;
    events_ = nlohmann::json::parse(read_file(path));
  }

  // The argument `key` of each event of `rank` that has one.
  [[nodiscard]] std::vector<nlohmann::json> list_arguments(int rank, const std::string& key) const {
    std::vector<nlohmann::json> values;
    for (const nlohmann::json& event : events_) {
      if (event.at("pid") == rank && event.at("args").contains(key)) values.push_back(event.at("args").at(key));
    }
    return values;
  }

  [[nodiscard]] std::vector<std::string> list_event_names() const {
    std::vector<std::string> names;
    for (const nlohmann::json& event : events_) names.push_back(event.at("name"));
    return names;
  }

 private:
  TemporaryDirectory directory_;
  nlohmann::json events_;
};

TEST_F(Trace, HasEveryCallOfEveryRankWithRoundsAndApplications) {
  ASSERT_NO_FATAL_FAILURE(record_trace("-n 4 --virtual-nodes 2 --timeout 30s", 0, 3));
  for (int rank = 0; rank < 4; ++rank) {
    EXPECT_THAT(list_arguments(rank, "sequence"), ElementsAre(1, 2, 3)) << "rank " << rank;
    EXPECT_THAT(list_arguments(rank, "status"), ElementsAre("ok", "ok", "ok")) << "rank " << rank;
  }
  EXPECT_THAT(list_event_names(), Contains(HasSubstr("round ")));
  EXPECT_THAT(list_event_names(), Contains("operator"));
}

TEST_F(Trace, HasAFailedCallAndItsRecovery) {
  ASSERT_NO_FATAL_FAILURE(record_trace("-n 2 --timeout 2s", 4000, 1));
  for (int rank = 0; rank < 2; ++rank) {
    EXPECT_THAT(list_arguments(rank, "status"), ElementsAre("timeout", "ok")) << "rank " << rank;
    EXPECT_EQ(list_arguments(rank, "message").size(), 1U) << "rank " << rank;
  }
  EXPECT_THAT(list_event_names(), Contains("recover").Times(2));
}

TEST_F(Trace, ReplacesAnEarlierTraceButNoOtherFile) {
  const TemporaryDirectory directory;
  const std::string key_path = directory.get_path() / "job.key";
  ASSERT_EQ(run_rankscan("keygen", {key_path}).exit_status, 0);
  const std::string key = read_file(key_path);
  const ProcessResult result = run_rankscan("bench -n 2 --iterations 1 --trace", {key_path});
  EXPECT_EQ(result.exit_status, 2) << result;
  EXPECT_THAT(result.standard_error, HasSubstr(key_path + " exists and is not a trace"));
  EXPECT_EQ(read_file(key_path), key);
  for (int run = 0; run < 2; ++run) {
    EXPECT_EQ(run_rankscan("bench -n 2 --iterations 1 --trace", {directory.get_path() / "trace.json"}).exit_status, 0);
  }
}

TEST_F(Trace, AnUnwritablePathStopsTheJobBeforeItStarts) {
  const TemporaryDirectory directory;
  const std::string path = directory.get_path() / "missing" / "trace.json";
  const ProcessResult result = run_rankscan("run -n 2 --trace", {path, "--", "echo", "started"});
  EXPECT_EQ(result.exit_status, 2) << result;
  EXPECT_THAT(result.standard_error, HasSubstr("cannot write --trace " + path));
  EXPECT_EQ(result.standard_output, "");
}

}  // namespace
}  // namespace rankscan::test
