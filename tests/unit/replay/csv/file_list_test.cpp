// Directories as Spark, Hive and DuckDB write them.
#include "replay/csv/file_list.hpp"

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

}  // namespace
}  // namespace rankscan::replay::test
