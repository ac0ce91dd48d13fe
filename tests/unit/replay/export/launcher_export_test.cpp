// What a launcher does after a complete job whose result is too large for the outcome.
#include "replay/worker/launcher_export.hpp"

#include <gmock/gmock.h>

#include <fstream>

#include "harness/subprocess.hpp"
#include "replay/export/export_directory.hpp"
#include "replay/worker/launcher_closing.hpp"

namespace rankscan::replay {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

class LauncherWithoutRanks : public testing::Test {
 protected:
  void write_marker() const { std::ofstream(marker_path) << "stale"; }

  test::TemporaryDirectory directory;
  std::filesystem::path marker_path = directory.get_path() / kExportMarkerName;
  ReplayConfig config{.export_directory = directory.get_path()};
  ReplayMonitor monitor;
  MarkerSummary agreed = summarize_marker({.make_marker = [] { return std::string(1 << 20, 'x'); }});
};

TEST_F(LauncherWithoutRanks, RetiresTheMarkerOfAnEarlierJob) {
  write_marker();
  LauncherExport(config).complete_marker(agreed, monitor.get_progress());
  EXPECT_FALSE(exists(marker_path));
}

TEST_F(LauncherWithoutRanks, RetiresANewMarkerOnlyIfItsOwnRanksHaveWrittenIt) {
  const LauncherExport launcher(config);
  write_marker();
  EXPECT_THAT([&] { launcher.complete_marker(agreed, monitor.get_progress()); },
              ThrowsMessage<std::runtime_error>(HasSubstr("a later job may have written it")));
  EXPECT_TRUE(exists(marker_path));
  monitor.on_marker(hash_marker("stale"));
  launcher.complete_marker(agreed, monitor.get_progress());
  EXPECT_FALSE(exists(marker_path));
}

TEST_F(LauncherWithoutRanks, DoesNotRecomputeTheBooksOfALargeNight) {
  config.closing_path = directory.get_path() / "books.csv";
  const LauncherClosing closing(config, true);
  const auto prepare_input = []() -> InputConfig { throw std::logic_error("the input was read"); };
  EXPECT_THAT([&] { run_final_tasks_locally(config, {.event_count = 1'000'000'000}, closing, prepare_input); },
              ThrowsMessage<std::runtime_error>(HasSubstr("copy the closing file from a host that had ranks")));
}

}  // namespace
}  // namespace rankscan::replay
