// Directories as Spark, Hive and DuckDB write them.
#include "replay/csv/file_list.hpp"

#include <cstdlib>
#include <fstream>

#include "replay/csv/schema_draft.hpp"
#include "replay/input/resolved_input.hpp"
#include "unit/replay/csv/parsed_rows.hpp"
#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class FileListTest : public testing::Test {
 protected:
  void write_file(const std::string& name, const std::string& text = "") const {
    std::filesystem::create_directories(std::filesystem::path(directory_.get_path(name)).parent_path());
    std::ignore = directory_.write_file(name, text);
  }

  [[nodiscard]] std::vector<InputFile> list_files(std::vector<std::string> names) const {
    for (std::string& name : names) name = directory_.get_path(name);
    return list_input_files(names, [](const std::filesystem::path& path) { return path.filename() == "shards"; });
  }

  [[nodiscard]] std::vector<std::string> list_names(const std::vector<std::string>& names) const {
    std::vector<std::string> result;
    for (const InputFile& file : list_files(names)) result.push_back(file.path.substr(directory_.get_path("").size()));
    return result;
  }

  [[nodiscard]] std::string read_directory(const std::string& name, const Schema& schema = {}) const {
    const ParsedFiles result = parse_files(list_files({name}), schema, {.thread_count = 2});
    return describe_rows(result.rows) + result.error;
  }

  [[nodiscard]] std::string get_path(const std::string& name) const { return directory_.get_path(name); }

  // Both for the directory and for a list of its files.
  void expect_refusal(const std::string& directory, const std::vector<std::string>& names,
                      const std::string& pattern) const {
    EXPECT_THAT([&] { std::ignore = list_files({directory}); }, is_refused_with(pattern));
    EXPECT_THAT([&] { std::ignore = list_files(names); }, is_refused_with(pattern));
  }

 private:
  InputDirectory directory_;
};

TEST_F(FileListTest, ADirectoryListsItsDataInNumericOrder) {
  for (const char* name : {"out/part-10.csv", "out/part-2.csv", "out/_late.csv", "out/_SUCCESS", "out/.part-2.csv.crc",
                           "out/lost+found/1", "out/hour=10/a", "out/hour=9/a", "out/shards/manifest"}) {
    write_file(name);
  }
  EXPECT_THAT(list_names({"out"}), ElementsAre("out/_late.csv", "out/hour=9/a", "out/hour=10/a", "out/part-2.csv",
                                               "out/part-10.csv", "out/shards"));
  EXPECT_THAT(list_names({"out/_SUCCESS", "out/part-10.csv", "out/lost+found", "out/part-2.csv"}),
              ElementsAre("out/part-10.csv", "out/part-2.csv"));
}

TEST_F(FileListTest, AnEmptyOrUnfinishedDirectoryIsRefused) {
  write_file("out/_SUCCESS");
  EXPECT_THAT([&] { std::ignore = list_files({"out"}); }, is_refused_with("has no trade file"));
  write_file("copy/.part-0.csv.x7Kq2p");
  EXPECT_THAT([&] { std::ignore = list_files({"copy"}); }, is_refused_with("has not finished"));
  write_file("out/_temporary/0/part-0.csv");
  EXPECT_THAT([&] { std::ignore = list_files({"out"}); }, is_refused_with("has not finished"));
}

TEST_F(FileListTest, OnlyASuccessMarkerExcusesAnEmptyFile) {
  write_file("out/date=2031-03-14/part-0.csv");
  write_file("out/date=2031-03-14/part-1.csv", kEventHeader + "A,buy,1,2\n");
  EXPECT_THAT(read_directory("out"), HasSubstr("part-0.csv: the file is empty"));
  write_file("out/_SUCCESS");
  EXPECT_EQ(read_directory("out"), "A buy 1 2");
}

TEST_F(FileListTest, APathSegmentIsAColumn) {
  write_file("out/account=7/symbol=EUR%2FUSD/data.csv", "side,qty,price\nbuy,1,2\n");
  write_file("out/account=8/symbol=B/data.csv", "Symbol,side,qty,price\nB,buy,3,2\n");
  EXPECT_EQ(read_directory("out"), "7/EUR/USD buy 1 2; 8/B buy 3 2");
  EXPECT_EQ(read_directory("out", add_filters({{"account", "8"}})), "8/B buy 3 2");
  write_file("null/account=__HIVE_DEFAULT_PARTITION__/data.csv", kEventHeader + "A,buy,1,2\n");
  EXPECT_THAT(read_directory("null"), HasSubstr("every row needs one"));
  write_file("other/kind=bust/data.csv", kEventHeader + "A,buy,1,2\n");
  EXPECT_THAT(read_directory("other"), HasSubstr(R"(unknown columns: "kind" ("bust"))"));
}

TEST_F(FileListTest, TheEarliestErrorOfAllFilesIsReported) {
  write_file("out/1.csv", kEventHeader + "A,buy,1,2\nA,buy,x,2\n");
  write_file("out/2.csv", "no table");
  EXPECT_THAT(read_directory("out"), testing::ContainsRegex("^A buy 1 2.*1.csv: line 3"));
}

TEST_F(FileListTest, AFailureOfTheConsumerEndsAllThreads) {
  std::string text = kEventHeader;
  for (int row = 0; row < 1000; ++row) text += "A,buy,1,1\n";
  write_file("a.csv", text);
  for (const int failing_index : {0, 7, 99}) {
    int batch_count = 0;
    const BatchHandlers handlers{.consume_batch = [&](RowBatch&) {
      if (batch_count++ == failing_index) throw std::length_error("the disk is full");
    }};
    const Schema schema;
    TradeSource source(list_files({"a.csv"}).at(0), schema);
    EXPECT_THROW(
        std::ignore = TradeParser(schema, {4, 100}).parse_range(source, 0, {}, source.make_initial_state(), handlers),
        std::length_error);
    EXPECT_EQ(batch_count, failing_index + 1);
  }
}

TEST_F(FileListTest, APathSegmentAgreesWithItsFilesColumn) {
  std::string text = "account,date," + kEventHeader;
  for (int row = 0; row < 100; ++row) text += "B,14/03/2031,X,buy,1,2\nB,2031-03-14,X,buy,1,2\n";
  write_file("same/account=B/date=2031-03-14/data.csv", text);
  EXPECT_EQ(parse_files(list_files({"same"}), {}, {}).rows.size(), 200);
  write_file("moved/account=B/data.csv", text + "A,2031-03-14,X,buy,3,2\n" + text.substr(text.find('\n') + 1));
  for (const Schema& schema : {Schema{}, add_filters({{"account", "B"}}), add_filters({{"account", "A", true}})}) {
    EXPECT_THAT(read_directory("moved", schema),
                HasSubstr(R"(line 202: column "account" is "A", but the name of the file's directory)"));
  }
  write_file("late/date=2031-03-15/data.csv", text);
  EXPECT_THAT(read_directory("late"), HasSubstr("directory"));
  EXPECT_EQ(parse_files(list_files({"late"}), make_schema(R"("date": "ignore")"), {}).error, "");
}

TEST_F(FileListTest, ADraftHasOnlyTheColumnsOfTheFileAndItsPath) {
  write_file("out/account=B/data.csv", "symbol,side,quantity,Price ($)\nA,buy,1,2\n");
  const Schema schema = parse_schema(draft_schema(list_files({"out"}), {}));
  EXPECT_EQ(schema.columns.size(), 5);
  EXPECT_EQ(read_directory("out", schema), "B/A buy 1 2");
}

TEST_F(FileListTest, OnlyTheFilesOfCommittedTransactionsAreRead) {
  const std::string first = "out/day=1/part-0-tid-111-a.csv";
  const std::string second = "out/day=1/part-0-tid-222-a.csv";
  write_file(first);
  write_file("out/day=1/_started_111");
  expect_refusal("out", {first}, "_started_111 has no _committed_111");
  write_file("out/day=1/_committed_111", R"({"added": ["part-0)");
  expect_refusal("out", {first}, "_committed_111 may show that a writer has not finished");
  write_file("out/day=1/_committed_111", R"({"added": [], "removed": []})");
  expect_refusal("out", {first}, "tid-111-a.csv is replaced or was never committed");
  write_file("out/day=1/_committed_111", R"({"added": ["part-0-tid-111-a.csv"], "removed": []})");
  EXPECT_THAT(list_names({"out"}), ElementsAre(first));
  write_file("out/day=1/_committed_222", R"({"added": ["part-0-tid-222-a.csv"], "removed": ["part-0-tid-111-a.csv"]})");
  write_file(second);
  expect_refusal("out", {first, second}, "tid-111-a.csv is replaced");
  std::filesystem::remove(get_path(first));
  EXPECT_THAT(list_names({"out"}), ElementsAre(second));
  std::filesystem::rename(get_path(second), get_path("out/day=1/other.csv"));
  EXPECT_THAT([&] { std::ignore = list_files({"out"}); }, is_refused_with("tid-222-a.csv is missing"));
}

TEST_F(FileListTest, UnrelatedEntriesBesideListedFilesAreNoWriter) {
  for (const char* name : {"home/a.csv", "home/b.csv", "home/.bashrc", "home/.git/HEAD", "home/.a.csv.swp",
                           "home/._a.csv", "home/video.mp4.part", "home/.c.csv", "home/d.log.tmp"}) {
    write_file(name);
  }
  EXPECT_THAT(list_names({"home/a.csv"}), ElementsAre("home/a.csv"));
  EXPECT_THAT(list_names({"home/d.log.tmp"}), ElementsAre("home/d.log.tmp"));
  EXPECT_THAT(list_names({"home/a.csv", "home/b.csv", "home/.c.csv", "absent/e.csv"}), testing::SizeIs(4));
}

TEST_F(FileListTest, TheRunbookListsLinkedFilesAndNoTemporaryOne) {
  std::ifstream runbook(RANKSCAN_SOURCE_DIRECTORY "/docs/guides/night.md");
  std::vector<std::string> commands;
  for (std::string line; std::getline(runbook, line);) {
    if (line.ends_with("day.list")) commands.push_back(line);
  }
  ASSERT_EQ(commands.size(), 2);
  for (const std::string night : {"monday", "tuesday"}) {
    const std::string inbox = fmt::format("inbox/{}/", night);
    const auto run_command = [&] {
      const std::string command = fmt::format("cd '{}' && {}", get_path(""), commands[night == "monday" ? 0 : 1]);
      EXPECT_EQ(std::system(command.c_str()), 0);  // NOLINT(bugprone-command-processor,concurrency-mt-unsafe)
      return read_path_list(get_path(night + ".list"));
    };
    for (const std::string& name : {inbox + "part-10.csv", inbox + ".part-10.csv.crc", night + "/venue/a.csv"})
      write_file(name);
    std::filesystem::create_symlink(get_path(night + "/venue/a.csv"), get_path(inbox + "part-2.csv"));
    std::filesystem::create_symlink(get_path(night + "/venue"), get_path(inbox + "venue"));
    const std::vector<std::string> expected{inbox + "part-2.csv", inbox + "part-10.csv", inbox + "venue/a.csv"};
    EXPECT_EQ(list_names(run_command()), expected);
    for (const std::string name :
         {"_temporary/0/part-3.csv", ".part-3.csv.Xq3k9Z", ".~tmp~/part-3.csv", "part-3.csv.tmp", "part-3.csv.PART",
          "part-3.csv._COPYING_", "part-3.csv.filepart", "part-3.csv.partial", "part-3.csv.crdownload", "part-3.tmp"}) {
      write_file(inbox + name);
      EXPECT_EQ(run_command(), expected) << name;
      expect_refusal(inbox, expected, "has not finished");
      EXPECT_THAT(
          [&] {
            std::ignore = list_files({expected[0], inbox + name});
          },
          is_refused_with("has not finished"))
          << name;
      std::filesystem::remove_all(get_path(inbox + name.substr(0, name.find('/'))));
    }
  }
}

}  // namespace
}  // namespace rankscan::replay::test
