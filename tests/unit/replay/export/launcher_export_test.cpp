// What a launcher does after a complete job whose result is too large for the outcome.
#include "replay/worker/launcher_export.hpp"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>

#include "harness/subprocess.hpp"
#include "replay/export/export_directory.hpp"
#include "replay/sequential_replay.hpp"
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

// The job's marker lists one file, which another host has.
class LauncherWithAgreedMarker : public LauncherWithoutRanks {
 protected:
  LauncherWithAgreedMarker() {
    agreed = summarize_marker({.make_marker = [this] { return marker; }});
    // A change within the resolution of the file system's clock must still give another time.
    last_write_time(directory.get_path(), last_write_time(directory.get_path()) - std::chrono::hours(1));
  }

  // As release 0.4.0 has written it, without an export_id.
  static std::string make_marker(const std::string& file_name, int checksum) {
    return fmt::format(R"({{"row_count": 1, "files": [{{"name": "{}", "row_count": 1, "byte_count": 1, "xxh3": "{}",
                           "record_count": 1, "digest": "0"}}]}})",
                       file_name, checksum);
  }

  std::string file_name = "part-0000000000000001-00000.csv";
  std::string marker = make_marker(file_name, 1);
};

TEST_F(LauncherWithAgreedMarker, WritesItBesideItsClosingFile) {
  const LauncherExport launcher(config);
  std::ofstream(directory.get_path() / "books.csv") << "books";
  launcher.complete_marker(agreed, monitor.get_progress());
  EXPECT_EQ(test::read_file(marker_path), marker);
}

TEST_F(LauncherWithAgreedMarker, DoesNotWriteItIntoADirectoryThatWasCreatedAgain) {
  const LauncherExport launcher(config);
  remove(directory.get_path());
  create_directory(directory.get_path());
  launcher.complete_marker(agreed, monitor.get_progress());
  EXPECT_TRUE(is_empty(directory.get_path()));
}

TEST_F(LauncherWithAgreedMarker, DoesNotWriteItIntoADirectoryWhoseFilesWereMoved) {
  const LauncherExport late_launcher(config);
  LauncherExport(config).complete_marker(agreed, monitor.get_progress());
  ASSERT_TRUE(remove(marker_path));
  late_launcher.complete_marker(agreed, monitor.get_progress());
  EXPECT_FALSE(exists(marker_path));
}

TEST_F(LauncherWithAgreedMarker, WritesItIntoADirectoryThatItsRanksHaveFailedToOpen) {
  const LauncherExport launcher(config);
  const ExportDirectory export_directory(directory.get_path(), agreed.export_id, 1);
  export_directory.open_staging();
  export_directory.remove_staging();
  launcher.complete_marker(agreed, monitor.get_progress());
  EXPECT_EQ(test::read_file(marker_path), marker);
}

TEST_F(LauncherWithAgreedMarker, RemovesTheFilesOfRelease04ThatItReplaces) {
  const ExportDirectory export_directory(directory.get_path(), agreed.export_id, 1);
  export_directory.open_staging();
  export_directory.remove_staging();
  const std::string other_name = "part-0000000000000002-00000.csv";
  for (const auto& [name, checksum, is_kept] :
       {std::tuple(other_name, 1, false), {file_name, 2, false}, {file_name, 1, true}}) {
    std::ofstream(directory.get_path() / name) << "x";
    std::ofstream(marker_path) << make_marker(name, checksum) << '\n';
    LauncherExport(config).complete_marker(agreed, monitor.get_progress());
    EXPECT_EQ(test::read_file(marker_path), marker);
    EXPECT_EQ(exists(directory.get_path() / name), is_kept) << name << " with the checksum " << checksum;
  }
}

TEST_F(LauncherWithAgreedMarker, KeepsAGatheredExportThatItWouldReplace) {
  const ExportDirectory export_directory(directory.get_path(), agreed.export_id, 1);
  export_directory.open_staging();
  export_directory.remove_staging();
  const std::array names{"part-0000000000000002-00000.csv", "part-0000000000000002-00001.csv"};
  std::string entries;
  for (const char* const name : names) {
    std::ofstream(directory.get_path() / name) << "x";
    entries += fmt::format(R"({0}{{"name": "{1}", "host": "host of {1}", "directory": "/export", "row_count": 1,
                               "byte_count": 1, "xxh3": "1", "record_count": 1, "digest": "0"}})",
                           entries.empty() ? "" : ",", name);
  }
  const std::string earlier_marker = fmt::format(R"({{"row_count": 2, "files": [{}]}})", entries);
  std::ofstream(marker_path) << earlier_marker;
  EXPECT_THAT([&] { LauncherExport(config).complete_marker(agreed, monitor.get_progress()); },
              ThrowsMessage<std::runtime_error>(HasSubstr("keeps the earlier export")));
  LauncherExport(config).retire_stale_files(agreed, monitor.get_progress());
  EXPECT_EQ(test::read_file(marker_path), earlier_marker);
  for (const char* const name : names) EXPECT_TRUE(exists(directory.get_path() / name)) << name;
}

// An earlier job has published the listed file here.
class LauncherWithPublishedFile : public LauncherWithAgreedMarker {
 protected:
  LauncherWithPublishedFile() {
    export_directory.open_staging();
    export_directory.record_plan(1, "");
    const std::filesystem::path staged_path = export_directory.make_staged_path();
    std::ofstream(staged_path) << "x";
    export_directory.publish_file(staged_path, file_name);
    export_directory.remove_staging();
  }

  bool is_file_kept() {
    LauncherExport(config).complete_marker(agreed, monitor.get_progress());
    return exists(directory.get_path() / file_name);
  }

  ExportDirectory export_directory{directory.get_path(), agreed.export_id, 1};
};

// Hosts with one name and one path give equal markers.
TEST_F(LauncherWithPublishedFile, RemovesItAlsoIfTheMarkerIsUnchanged) {
  std::ofstream(marker_path) << marker;
  EXPECT_FALSE(is_file_kept());
  EXPECT_EQ(test::read_file(marker_path), marker);
}

TEST_F(LauncherWithPublishedFile, RemovesItAlsoIfTheMarkerIsTooLongForTheOutcome) {
  write_marker();
  agreed.compressed_text.clear();
  EXPECT_FALSE(is_file_kept());
  EXPECT_FALSE(exists(marker_path));
}

TEST_F(LauncherWithPublishedFile, KeepsItInASharedDirectoryWhoseMarkerWasMoved) {
  export_directory.write_receipt(agreed.commit_id);
  EXPECT_TRUE(is_file_kept());
}

TEST_F(LauncherWithPublishedFile, KeepsItBesideAGatheredFile) {
  std::ofstream(directory.get_path() / "part-0000000000000001-00001.csv") << "x";
  EXPECT_TRUE(is_file_kept());
}

TEST_F(LauncherWithoutRanks, RecomputesTheBooksOfASmallNightThatItHasNotReceived) {
  config.closing_path = directory.get_path() / "books.csv";
  InputConfig input{.event_count = 1000, .book_count = 3};
  const Snapshot result = replay_sequentially(input);
  const ClosingBooks books(EventSource(input).list_closing_books(result.books));
  const ResultSummary summary{.digest = result.digest,
                              .books_hash = hash_closing_text(books.text),
                              .step_count = 1,
                              .event_count = input.event_count};
  run_final_tasks_locally(config, summary, {}, LauncherClosing(config, true), [&] { return input; });
  EXPECT_EQ(test::read_file(config.closing_path), books.text);
}

TEST_F(LauncherWithoutRanks, DoesNotRecomputeTheBooksOfALargeNight) {
  config.closing_path = directory.get_path() / "books.csv";
  const LauncherClosing closing(config, true);
  const auto prepare_input = []() -> InputConfig { throw std::logic_error("the input was read"); };
  EXPECT_THAT([&] { run_final_tasks_locally(config, {.event_count = 1'000'000'000}, {}, closing, prepare_input); },
              ThrowsMessage<std::runtime_error>(HasSubstr("copy the closing file from a host that had ranks")));
}

}  // namespace
}  // namespace rankscan::replay
