#include <gmock/gmock.h>

#include <array>
#include <random>
#include <string>
#include <vector>

#include "replay/schema/time_relation.hpp"
#include "replay/schema/time_text.hpp"

namespace rankscan::replay {
namespace {

using Pairs = std::vector<std::array<std::string, 2>>;

std::string normalize_time(const TimeFields& fields, const TimeSyntax& syntax = {}) {
  const std::optional<EventTime> time = TimeParser(syntax).parse_fields(fields);
  return time ? format_time(*time) : "invalid";
}

TimeRelation compare_texts(const std::string& left, const std::string& right) {
  return compare_times(parse_time(left).value(), parse_time(right).value());
}

TEST(TimeTextTest, ReadsEveryDocumentedSpelling) {
  for (const auto& [text, expected] : Pairs{{"2031-03-14T09:30:00.123456789Z", "2031-03-14T09:30:00.123456789Z"},
                                            {"2031-03-14 09:30:00,25+0100", "2031-03-14T09:30:00.25+01:00"},
                                            {"2031-03-14 09:30:00-05", "2031-03-14T09:30:00-05:00"},
                                            {"2031/3/4 9:05", "2031-03-04T09:05"},
                                            {"2031年3月4日", "2031-03-04"},
                                            {"12/31/2030", "2030-12-31"},
                                            {"Mo 03.02.2031 09.59.01", "2031-02-03T09:59:01"},
                                            {"1/15/2031 12:10 AM", "2031-01-15T00:10"},
                                            {"3/20/2031 3:30\u202Fp. m.", "2031-03-20T15:30"},
                                            {"2031-03-04 PM 3:30:00", "2031-03-04T15:30:00"},
                                            {"28-Feb-31", "2031-02-28"},
                                            {"14MAR2031:09:30:00", "2031-03-14T09:30:00"},
                                            {"April 2nd, 2031 at 10:15a", "2031-04-02T10:15"},
                                            {"Fri Jan 31 23:00:00 EST 2031", "2031-01-31T23:00:00-05:00"},
                                            {"10:00 14-03-2031", "2031-03-14T10:00"},
                                            {"2031-03-04 10:00 GMT+2 (EET)", "2031-03-04T10:00+02:00"},
                                            {"2031-03-04 10:00 Etc/UTC", "2031-03-04T10:00Z"},
                                            {"2031-03-04 10:00 Australia/West", "2031-03-04T10:00"},
                                            {"20310131", "2031-01-31"},
                                            {"20310131;095900", "2031-01-31T09:59:00"},
                                            {"20310131-10:00:00.000", "2031-01-31T10:00:00.000"},
                                            {"20310131T100000Z", "2031-01-31T10:00:00Z"},
                                            {"20310304235959", "2031-03-04T23:59:59"},
                                            {"1930384800", "2031-03-04T10:00:00Z"},
                                            {"1930384800.25", "2031-03-04T10:00:00.25Z"},
                                            {"1930384800150", "2031-03-04T10:00:00.150Z"},
                                            {"1930384800000000001", "2031-03-04T10:00:00.000000001Z"},
                                            {"47911", "2031-03-04"},
                                            {"47911.3958333333", "2031-03-04T09:30:00.000"},
                                            {"9:59:59", "09:59:59"},
                                            {"1899-12-30 10:00:00", "10:00:00"},
                                            {"17", "17"},
                                            {"03/04/2031 10:00", "03/04/2031T10:00"},
                                            {"03/04/25", "03-04-25"}}) {
    EXPECT_EQ(normalize_time({.time = text}), expected) << text;
    EXPECT_EQ(normalize_time({.time = expected}), expected);
  }
}

TEST(TimeTextTest, RefusesWhatIsNoTime) {
  for (const char* text : {"3. Okt 2031", "Mar 20310314 1/2/27", "2031-02-30", "2031-03", "13/13/2031", "25:00",
                           "10:60", "13:00 PM", "soon", "2031-03-04 下午 3:30", "2031-03-04 10", "2031-03-04 10:00+25",
                           "9999-12-31", "1.5", "-1", "PM 3:30", "99999999999999999999"}) {
    EXPECT_EQ(parse_time(text), std::nullopt) << text;
  }
}

TEST(TimeTextTest, CombinesADateATimeAndAZone) {
  EXPECT_EQ(normalize_time({"20310101", "160000"}), "2031-01-01T16:00:00");
  EXPECT_EQ(normalize_time({"31012031", "90000", "+01:00"}), "2031-01-31T09:00:00+01:00");
  EXPECT_EQ(normalize_time({"2031-03-04 00:00:00", "1/1/1970 10:00:00"}), "2031-03-04T10:00:00");
  EXPECT_EQ(normalize_time({"47911", "0.5"}), "2031-03-04T12:00:00.000");
  EXPECT_EQ(normalize_time({"2031-03-05", "2031-03-04T23:00Z", "EST"}), "2031-03-04T23:00Z");
  EXPECT_EQ(normalize_time({"2031-03-04", "1930384800150"}), "2031-03-04T10:00:00.150Z");
  EXPECT_EQ(normalize_time({"2031-03-04", "", "AEDT"}), "2031-03-04");
  // The unit of a count since midnight must be declared.
  EXPECT_EQ(normalize_time({"2031-03-04", "34200"}), "invalid");
  EXPECT_EQ(normalize_time({"2031-03-04", "3600000000000"}), "invalid");
}

TEST(TimeTextTest, FollowsADeclaredFormat) {
  EXPECT_EQ(normalize_time({"2031-03-04", "34200.5"}, {"", "seconds"}), "2031-03-04T09:30:00.5");
  EXPECT_EQ(normalize_time({"", "1930384800000001"}, {"", "microseconds"}), "2031-03-04T10:00:00.000001Z");
  EXPECT_EQ(normalize_time({"040331", "093000123"}, {"%d%m%y", "%H%M%S%f"}), "2031-03-04T09:30:00.123");
  EXPECT_EQ(normalize_time({"", "Mar 4 2031 3h05 pm +01"}, {"", "%b %d %Y %Ih%M %p %z"}), "2031-03-04T15:05+01:00");
  EXPECT_EQ(normalize_time({"2031-03-04", ""}, {"%d%m%y"}), "invalid");
  for (const char* format : {"%Y%m", "%H", "%I:%M", "%Y%m%d%", "%q", "minutes", ""}) {
    EXPECT_FALSE(is_time_format(format)) << format;
  }
}

TEST(TimeTextTest, TheCacheNeverChangesATime) {
  const std::vector<std::string> prefixes{"2031-03-14T09:", "2031-03-14T10:", "03/04/2031 12:", "9:", "20310314-23:"};
  const std::vector<std::string> minutes{"30", "30:15", "59:60", "61:00", "00:00.5", "00:00.123456789123", "07:081"};
  const std::vector<std::string> suffixes{"", "", "Z", " PM", "+01:00", " ET", " 2031"};
  const std::vector<std::string> dates{"", "2031-03-15"};
  const std::vector<std::string> zones{"", "CET"};
  std::mt19937 random(1);
  TimeParser parser({});
  std::array<std::string, 5> parts{prefixes[0], minutes[0], "", "", ""};
  for (int round = 0; round < 20'000; ++round) {
    const std::size_t index = random() % parts.size();
    const std::vector<std::string> choices =
        std::array<std::vector<std::string>, 5>{prefixes, minutes, suffixes, dates, zones}[index];
    parts[index] = choices[random() % choices.size()];
    const std::string text = parts[0] + parts[1] + parts[2];
    const TimeFields fields = random() % 8 == 0 ? TimeFields{text, "", parts[4]} : TimeFields{parts[3], text, parts[4]};
    ASSERT_EQ(parser.parse_fields(fields), TimeParser({}).parse_fields(fields)) << text;
  }
}

TEST(TimeRelationTest, OrdersTimesOfDifferentNotations) {
  for (const auto& [earlier, later] : Pairs{{"2031-01-01T09:00:00.25Z", "2031-01-01T09:00:00.3Z"},
                                            {"2031-01-01T10:30:00+02:00", "2031-01-01T04:00:00-0500"},
                                            {"2031-03-03 19:30 EST", "2031-03-04"},
                                            {"2031-03-04 10:00 ET", "2031-03-04 11:00 ET"},
                                            {"2031-03-04 10:00 IST", "2031-03-06 10:00Z"},
                                            {"1930384800", "2031-03-05 10:00:00"},
                                            {"12/31/2030", "1/2/2031"},
                                            {"30/04/2031", "01/05/2031"},
                                            {"03/04/2031", "03/05/2031"},
                                            {"31/01/27", "01/02/27"},
                                            {"28/01/27", "01/02/27"},
                                            {"27/01/29", "27/02/01"}}) {
    EXPECT_EQ(compare_texts(earlier, later), TimeRelation::kEarlier) << earlier;
    EXPECT_EQ(compare_texts(later, earlier), TimeRelation::kLater) << earlier;
  }
  EXPECT_EQ(compare_texts("2031-01-02 23:00 EST", "2031-01-02"), TimeRelation::kEqual);
}

TEST(TimeRelationTest, DoesNotGuessAZoneOrADateOrder) {
  for (const auto& [first, second] : Pairs{{"02/01/2031", "01/02/2031"},
                                           {"2031-03-20", "02/04/2031"},
                                           {"2031-03-04 10:00 IST", "2031-03-04 14:00 UTC"},
                                           {"2031-03-03 11:00", "2031-03-03 09:30 EST"},
                                           {"2031-03-04", "17"},
                                           {"10:00", "2031-03-04 11:00"}}) {
    EXPECT_EQ(compare_texts(first, second), TimeRelation::kUnknown) << first;
  }
}

}  // namespace
}  // namespace rankscan::replay
