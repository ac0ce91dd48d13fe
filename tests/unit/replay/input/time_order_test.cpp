// Times are compared whatever their notation, column or file, and those that cannot be compared are refused.
#include <fmt/format.h>

#include "replay/hash.hpp"
#include "replay/input/csv/time_order.hpp"
#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::SizeIs;

// Each row has another quantity, so that no file repeats another.
std::string make_file(const std::vector<std::string>& times, const std::string& columns = "date") {
  std::string text = columns + ",symbol,side,quantity,price\n";
  for (const std::string& time : times) {
    text += fmt::format("{},A,buy,{},2\n", time, std::hash<std::string>()(time) % 1'000'000 + 1);
  }
  return text;
}

TEST(TimeOrderTest, ReadsEveryPartOfATime) {
  for (const auto& [earlier, later] :
       std::vector<std::array<std::string, 2>>{{"2031-03-04 10:15:00 a.m.", "2031-03-04 3:30:00 p.m."},
                                               {"3/20/2031 10:15 a. m.", "3/20/2031 3:30 p. m."},
                                               {"2031-03-04 AM 10:15:00", "2031-03-04 PM 3:30:00"},
                                               {"2031-03-04 10:15a", "2031-03-04 3:30p"},
                                               {"31012027", "01022027"},
                                               {"12312026", "1012027"},
                                               {"311226", "010127"},
                                               {"20310304235959", "2031-03-05"},
                                               {"2031-03-04 14:00 UTC", "2031-03-04 10:00 EST"},
                                               {"2031-03-04 10:00 -0500 EST", "2031-03-04 16:00Z"},
                                               {"2031-03-04 10:00 ET", "2031-03-04 11:00 ET"},
                                               {"1930384800", "2031-03-05 10:00:00"},
                                               {"1930384800000", "1930471200"},
                                               {"47911", "2031-03-05"}}) {
    EXPECT_THAT(convert_text(make_file({earlier, later})), SizeIs(2)) << earlier;
    expect_error(make_file({later, earlier}), "is earlier than in line 2");
    expect_sequence_error({make_file({later}), make_file({earlier})}, "from the oldest to the newest");
    expect_sequence_error({convert_to_binary(make_file({later})), make_file({earlier})},
                          "from the oldest to the newest");
  }
}

TEST(TimeOrderTest, ADateMayHaveTwoDigitsOfTheYearFirst) {
  expect_error(make_file({"27/02/01", "27/01/29"}), "if dates have the year first");
  expect_sequence_error({convert_to_binary(make_file({"27/02/01"})), make_file({"27/01/29"})}, "the year first");
  EXPECT_THAT(convert_text(make_file({"27/01/28", "27/01/29", "27/02/01"})), SizeIs(3));
  EXPECT_THAT(convert_text(make_file({"28/01/27", "01/02/27"})), SizeIs(2));
}

TEST(TimeOrderTest, TimesThatCannotBeComparedAreRefused) {
  for (const auto& [first, second] :
       std::vector<std::array<std::string, 2>>{{"2031-03-04 10:00 IST", "2031-03-04 14:00 UTC"},
                                               {"2031-03-04 下午 3:30", "2031-03-04 上午 10:15"},
                                               {"2031-03-04", "17"},
                                               {"10:00", "2031-03-04 11:00"}}) {
    const std::vector<std::string> texts{make_file({first}), make_file({second})};
    expect_sequence_error(texts, "their order cannot be checked");
    EXPECT_THAT(convert_texts(texts, {.row_order = RowOrder::kFile}).events, SizeIs(2));
  }
}

TEST(TimeOrderTest, FilesShareTheOrderOfDayAndMonth) {
  for (const auto& [first, second] : std::vector<std::array<std::vector<std::string>, 2>>{
           {{{"03/20/2031"}, {"02/03/2031", "02/04/2031"}}},
           {{{"03/20/2031"}, {"02/04/2031", "02/05/2031"}}},
           {{{"2031-03-20"}, {"02/04/2031", "02/05/2031"}}},
           {{{"03/20/2031"}, {"20/02/2031"}}},
           {{{"03/03/2031", "03/04/2031", "03/20/2031"}, {"03/03/2031", "03/04/2031"}}}}) {
    expect_sequence_error({make_file(first), make_file(second)}, "from the oldest to the newest");
    expect_sequence_error({convert_to_binary(make_file(first)), convert_to_binary(make_file(second))},
                          "from the oldest to the newest");
    EXPECT_NO_THROW(convert_texts({make_file({"01/20/2031"}), make_file(second)}));
  }
  expect_sequence_error({make_file({"01/02/2031", "02/02/2031", "01/03/2031"}), make_file({"03/20/2031"})},
                        "line 4: column \"date\" is earlier than in line 3");
}

TEST(TimeOrderTest, TheColumnsThatTellTheTimeOfTheTradeAreChecked) {
  for (const auto& [columns, earlier, later] : std::vector<std::array<std::string, 3>>{
           {"Report Timestamp,Trade Date", "2031-04-01 06:00:01,2031-03-04", "2031-04-01 06:00:00,2031-03-20"},
           {"Timestamp,Date", "2031-03-21 06:00:00,2031-03-19", "2031-03-21 06:00:00,2031-03-20"},
           {"Statement Date,Date", "2031-03-31,2031-03-04", "2031-03-31,2031-03-20"},
           {"Closing date,Activity date", "2031-03-31,2031-03-04", "2031-03-31,2031-03-20"},
           {"Date,Time", "2031-03-04,1899-12-30 10:00:00", "2031-03-20,1899-12-30 09:00:00"},
           {"Date,Time", "2031-03-04,1/1/1970 10:00:00", "2031-03-20,1/1/1970 09:00:00"},
           {"Time,Time zone", "2031-03-04 14:00,UTC", "2031-03-04 10:00,EST"},
           {"Wann", "2031-03-04", "2031-03-20"},
           {"date,timestamp", "2031-03-04,1930384800150", "2031-03-04,1930384800300"}}) {
    EXPECT_THAT(convert_text(make_file({earlier, later}, columns)), SizeIs(2)) << columns;
    expect_error(make_file({later, earlier}, columns), "is earlier than in line 2");
  }
}

TEST(TimeOrderTest, AConstantDateIsNotReplacedByAnotherColumn) {
  for (const char* columns : {"Date,Pay date", "Date,Posting date", "Timestamp,Due date"}) {
    const std::string monday = make_file({"2031-03-03,2031-03-20", "2031-03-03,2031-03-05"}, columns);
    const std::string tuesday = make_file({"2031-03-04,2031-03-04", "2031-03-04,"}, columns);
    EXPECT_THAT(convert_texts({monday, tuesday}).events, SizeIs(4)) << columns;
    expect_sequence_error({tuesday, monday}, "from the oldest to the newest");
  }
}

TEST(TimeOrderTest, AZoneAppliesOnlyWhereBothTimesHaveOne) {
  for (const auto& [earlier, later] :
       std::vector<std::array<std::string, 2>>{{"2031-03-03T15:00:00Z,EST", "2031-03-03T16:00:00Z,CET"},
                                               {"2031-03-03 19:30 EST,", "2031-03-04,"},
                                               {"2031-03-03T19:30-05:00,", "2031-03-04,"},
                                               {"Mo 03.03.2031 16:00,", "Di 04.03.2031 09:00,"}}) {
    EXPECT_THAT(convert_text(make_file({earlier, later}, "time,timezone")), SizeIs(2)) << earlier;
    expect_error(make_file({later, earlier}, "time,timezone"), "is earlier than in line 2");
    expect_sequence_error(
        {make_file({later}, "time,timezone"), convert_to_binary(make_file({earlier}, "time,timezone"))},
        "from the oldest to the newest");
  }
  EXPECT_THAT(convert_text(make_file({"2031-03-04,,AEDT", "2031-03-04,10:05,AEDT"}, "date,time,timezone")), SizeIs(2));
  expect_error(make_file({"2031-03-03 16:00,CET", "2031-03-03 15:00,EST"}, "Time (UTC),Exchange timezone"),
               "is earlier than in line 2");
  expect_error(make_file({"2031-03-03 11:00", "2031-03-03 09:30 EST"}), "their order cannot be checked");
  expect_sequence_error({"time,symbol,quantity,price\n2031-03-03 09:30,A,-1,2\n",
                         "time,symbol,quantity,price\n2031-03-03 09:30 EST,A,-1,2\n"},
                        "has the same events");
}

TEST(TimeOrderTest, NanosecondsOrderAndDistinguishTwoRows) {
  for (const auto& [earlier, later] :
       {std::pair<std::string, std::string>{",2031-01-02T10:00:00Z", ",2031-01-02T10:00:00.0000001Z"},
        {"2031-01-02,09:59:59.999999999", "2031-01-02,10:00:00.000000001"},
        {",1925114400000000000", ",1925114400000000001"},
        {",1925114400.000000001", ",1925114400.000000002"},
        {"2031-01-02,36000000000001", "2031-01-02,36000000000002"}}) {
    const auto make_file = [](const std::string& first, const std::string& second) {
      return fmt::format("ID,date,time,symbol,side,quantity,price\n7,{},A,buy,5,2\n7,{},A,buy,5,2\n", first, second);
    };
    const CsvOptions options{.duplicate_policy = DuplicatePolicy::kSkip};
    EXPECT_EQ(convert_text(make_file(earlier, later), options).size(), 2U) << later;
    EXPECT_EQ(convert_text(make_file(later, later), options).size(), 1U) << later;
    expect_error(make_file(later, earlier), "is earlier than in line 2", options);
  }
}

}  // namespace
}  // namespace rankscan::replay
