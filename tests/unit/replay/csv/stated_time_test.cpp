// What a file states about its times, in the names of its columns or in their digits, is used or refused.
#include <array>

#include "replay/schema/time_text.hpp"
#include "unit/replay/csv/parsed_rows.hpp"

namespace rankscan::replay::test {
namespace {

using Pairs = std::vector<std::array<std::string, 2>>;

const std::string kTime = "2031-01-14 15:00:00";

Schema declare_time(const std::string& name) { return make_schema(fmt::format(R"("{}": "time")", name)); }

EventTime read_named_time(const std::string& name, const std::string& text = kTime) {
  return parse_rows(fmt::format("\"{}\",{}{},A,buy,1,1\n", name, kEventHeader, text), declare_time(name)).at(0).time;
}

TEST(NamedZoneTest, AZoneInANameIsLikeOneInTheValues) {
  for (const auto& [name, zone] : Pairs{{"Time (CEST)", "CEST"},
                                        {"Time (UTC+8)", "+08"},
                                        {"UTC+8 Time", "+08"},
                                        {"Time (UTC+0)", "Z"},
                                        {"Time [GMT - 05:00]", "-05"},
                                        {"Time (UTC\u22123:30)", "-03:30"},
                                        {"Time +0100", "+01"},
                                        {"Time (+9)", "+09"},
                                        {"Time (GMT+5.5)", "+05:30"},
                                        {"ts_utc_plus_2", "+02"},
                                        {"Time (CET, UTC+1)", "+01"},
                                        {"time_edt", "EDT"},
                                        {"EDT Time", "EDT"},
                                        {"execTimeJST", "JST"},
                                        {"TIMESTAMPGMT", "Z"},
                                        {"utctimestamp", "Z"},
                                        {"Time (Z)", "Z"},
                                        {"Time (UTC/GMT)", "Z"},
                                        {"Zeit MESZ", "+02"},
                                        {"Time ET", "ET"},
                                        {"Time (IST)", "IST"},
                                        {"Time (America/New_York)", "America/New_York"},
                                        {"Time Etc/GMT+5", "Etc/GMT+5"},
                                        {"Time (AMT)", "AMT"},
                                        {"Time (ms, UTC)", "Z"},
                                        {"Time AMT", "AMT"},
                                        {"ts_asia_kolkata", "Asia/Kolkata"},
                                        {"时间（JST）", "JST"},
                                        {"cest_time", "CEST"},
                                        {"Time +8", "+08"},
                                        {"Time (JST 24h)", "JST"}}) {
    EXPECT_EQ(read_named_time(name), parse_time(fmt::format("{} {}", kTime, zone))) << name;
  }
  EXPECT_EQ(read_named_time("Time (CET)", kTime + "Z"), parse_time(kTime + "Z"));
}

TEST(NamedZoneTest, UnknownZonesAreNotTakenForOneAnother) {
  std::vector<std::uint16_t> hashes{0};
  for (const char* name : {"Time (New York)", "London Time", "Time (Eastern)", "Time (CET/CEST)", "Time (北京)",
                           "Time (Lagos)", "ts_tokyo", "est_time", "Time (CET)", "time_cst", "MST Time", "纽约时间",
                           "伦敦时间", "Time Manila", "Time Lisbon"}) {
    const EventTime time = read_named_time(name);
    EXPECT_THAT(hashes, testing::Not(testing::Contains(time.zone_hash))) << name;
    hashes.push_back(time.zone_hash);
  }
}

TEST(NamedZoneTest, OtherWordsAreNoZone) {
  for (const char* name : {"Est. time",
                           "Date et heure",
                           "Ist-Zeit",
                           "EVENT_TIME",
                           "Time (ms)",
                           "Time (local)",
                           "Time (YYYY-MM-DD HH:MM:SS)",
                           "Time (ISO 8601)",
                           "T+1 time",
                           "Time-2",
                           "mgmt time",
                           "Latest",
                           "Date/Time",
                           "Time (24h)",
                           "Time (µs)",
                           "T +1 time",
                           "Date (DD-MON-YYYY)",
                           "Date (CCYYMMDD)",
                           "Date (TT.MM.JJJJ)",
                           "Date (JJ/MM/AAAA)",
                           "Time (HH24:MI:SS)",
                           "Time (hh:mm:ss.nnn)",
                           "TransactTime (tag 60)"}) {
    EXPECT_EQ(read_named_time(name), parse_time(kTime)) << name;
  }
}

TEST(NamedZoneTest, TheZonesOfSeveralColumnsAgreeOrAreRefused) {
  const auto read_time = [](const std::string& names, const std::string& values, const std::string& columns) {
    const ParsedFiles result =
        parse_text(fmt::format("{},{}{},A,buy,1,1\n", names, kEventHeader, values), make_schema(columns));
    return result.rows.empty() ? result.error : format_time(result.rows[0].time);
  };
  EXPECT_EQ(read_time("Time (CEST),tz", kTime + ",EST", R"("1": "time")"), "2031-01-14T15:00:00+02:00");
  EXPECT_EQ(read_time("Date (JST),Time", "2031-01-14,15:00", R"("1": "date")"), "2031-01-14T15:00+09:00");
  EXPECT_THAT(read_time("Date (JST),Time (UTC)", "2031-01-14,15:00", R"("1": "date")"),
              testing::HasSubstr("another zone"));
  EXPECT_THAT(read_time("Time (Lagos),tz", kTime + ",EST", R"("1": "time")"), testing::HasSubstr("may state a zone"));
  EXPECT_THAT(read_time("Time (UTC+25)", kTime, R"("1": "time")"), testing::HasSubstr("no valid zone"));
  for (const char* name : {"time_utc8", "time_utc_8", "Time (CET+1)", "Time (UTC 8)", "Time (GMT 08:00)",
                           "Time..UTC.8.", "time_utc__8_"}) {
    EXPECT_THAT(read_time(name, kTime, R"("1": "time")"), testing::HasSubstr("no valid zone"));
  }
  const Schema schema = make_schema(R"("1": "time", "2": "original-time", "id": "key")");
  const ParsedFiles result = parse_text(
      fmt::format("Time (UTC),Traded (JST),id,status,{0}{1},{1},7,Trade Cancel,A,buy,1,1\n", kEventHeader, kTime),
      schema);
  EXPECT_EQ(result.amendments.at(0).original_time, parse_time(kTime + " JST"));
}

TEST(NamedZoneTest, AnUnknownZoneOfTheOriginalTimeIsNotThatOfTheRow) {
  const ParsedFiles result = parse_text(
      fmt::format("Time (UTC),Traded (Accra),id,status,{0}{1},{1},7,Trade Cancel,A,buy,1,1\n", kEventHeader, kTime),
      make_schema(R"("1": "time", "2": "original-time", "id": "key")"));
  EXPECT_EQ(result.amendments.at(0).original_time, read_named_time("Time (Accra)"));
}

TEST(NamedZoneTest, ADeclaredZoneReplacesThatOfTheName) {
  for (const char* name : {"Time (CST)", "Time (UTC 8)", "Time (booked)", "Time"}) {
    for (const auto& [zone, suffix] : Pairs{{"+08:00", "+08:00"}, {"none", ""}}) {
      const Schema schema = make_schema(fmt::format(R"("{}": {{"role": "time", "zone": "{}"}})", name, zone));
      EXPECT_EQ(parse_rows(fmt::format("{},{}{},A,buy,1,1\n", name, kEventHeader, kTime), schema).at(0).time,
                parse_time(kTime + suffix))
          << name;
    }
  }
  EXPECT_THROW(make_schema(R"("t": {"role": "time", "zone": "+25"})"), InputError);
  EXPECT_THROW(check_schema(make_schema(R"("t": {"role": "price", "zone": "UTC"})")), InputError);
}

TEST(StatedTimeTest, TheDateOrderAppliesToAMonthName) {
  const std::string text = "date," + kEventHeader + "27-Mar-10,A,buy,1,1\nMar 27 10,B,buy,1,1\n27-Mar-2010,C,buy,1,1\n";
  const std::vector<ParsedRow> rows = parse_rows(text, {.date_layout = DateLayout::kYearFirst});
  EXPECT_EQ(format_time(rows.at(0).time), "2027-03-10");
  EXPECT_EQ(format_time(rows.at(1).time), "2010-03-27");
  EXPECT_EQ(format_time(rows.at(2).time), "2010-03-27");
  EXPECT_EQ(format_time(parse_rows(text).at(0).time), "2010-03-27");
}

TEST(StatedTimeTest, DigitsWithTwoReadingsNeedAFormat) {
  const std::string header = "time," + kEventHeader;
  for (const char* digits : {"2031031011565016", "2031031011565016000"}) {
    const std::string text = header + digits + ",A,buy,1,1\n";
    expect_error(text, "may be a Unix timestamp, or a date and a time");
    const Schema schema = make_schema(R"("time": {"role": "time", "format": "%Y%m%d%H%M%S%f"})");
    EXPECT_THAT(format_time(parse_rows(text, schema).at(0).time), testing::StartsWith("2031-03-10T11:56:50.16"));
  }
  EXPECT_EQ(format_time(parse_rows(header + "2031031011565016,A,buy,1,1\n2031031011995016,A,buy,1,1\n").at(0).time),
            "2034-05-12T07:16:51.565016Z");
}

TEST(StatedTimeTest, OnlyAPlaceholderDateIsDropped) {
  for (const auto& [text, expected] : Pairs{{"1969-12-31 10:00", "1969-12-31T10:00"},
                                            {"1800-01-01 10:00Z", "1800-01-01T10:00Z"},
                                            {"1900-01-01 10:00", "10:00"},
                                            {"1970-01-01 10:00", "10:00"}}) {
    EXPECT_EQ(format_time(read_named_time("time", text)), expected);
  }
}

TEST(StatedTimeTest, AZoneInTheDateOrInSeveralWordsIsNotMisread) {
  const auto read_time = [](const TimeFields& fields) { return TimeParser({}).parse_fields(fields).value(); };
  EXPECT_EQ(read_time({"2031-03-14T00:00:00+09:00", "10:00"}), parse_time("2031-03-14 10:00+09:00"));
  EXPECT_EQ(read_time({"2031-03-14 ET", "10:00"}), parse_time("2031-03-14 10:00 ET"));
  EXPECT_EQ(read_time({"2031-03-14T00:00:00Z", "10:00"}), parse_time("2031-03-14 10:00"));
  for (const char* zone : {"West Asia Standard Time", "GMT Standard Time"}) {
    EXPECT_NE(read_time({"2031-07-14", "10:00", zone}).zone_hash, 0) << zone;
  }
}

}  // namespace
}  // namespace rankscan::replay::test
