// A split, a dividend or a financing event applies once, in its order, and only if the other columns confirm it.
#include <fmt/format.h>

#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::SizeIs;

const std::string kHeader = "symbol,side,quantity,price\n";
constexpr std::array kEventRows{"A,split,2,\n", "A,dividend,,1\n", "A,financing,,0.1\n"};

TEST(BookEventTest, NettedAccountsDoNotRepeatAnEvent) {
  const CsvOptions options{.ignored_columns = {"account"}};
  const std::string trades = "account," + kHeader + "X,A,buy,5,1\nY,A,buy,5,1\n";
  for (const char* row : kEventRows) {
    expect_error(fmt::format("{0}X,{1}Y,{1}", trades, row), R"(line 5: both "X" and "Y")", options);
    EXPECT_THAT(convert_text(fmt::format("{0},{1},{1}", trades, row), options), SizeIs(4));
  }
  for (const char* row : {"A,dividend,5,1\n", "A,close-out,,1\n", "A,fee-settlement,,\n"}) {
    EXPECT_THAT(convert_text(fmt::format("{0}X,{1}Y,{1}", trades, row), options), SizeIs(4));
  }
}

TEST(BookEventTest, TwoFilesDoNotRepeatAnEventOfOneDate) {
  for (const char* row : kEventRows) {
    const auto make_files = [&](const char* first, const char* second) {
      return std::vector{fmt::format("date,trade id,{}2031-01-02,1,A,buy,5,1\n{},{}", kHeader, first, row),
                         fmt::format("date,trade id,{}{},{}2031-01-05,9,A,buy,1,1\n", kHeader, second, row)};
    };
    const std::vector texts = make_files("2031-01-03,", "2031-01-03,");
    expect_sequence_error(texts, "line 2: the row has the event and the date of line 3");
    EXPECT_THAT(convert_texts(texts, {.duplicate_policy = DuplicatePolicy::kKeep}).events, SizeIs(4));
    EXPECT_THAT(convert_texts(make_files("2031-01-03,", "2031-01-04,")).events, SizeIs(4));
    EXPECT_THAT(convert_texts(make_files("2031-01-03,2", "2031-01-03,3")).events, SizeIs(4));
  }
}

TEST(BookEventTest, ATypeOrADescriptionMustNotContradictTheEvent) {
  const std::string text = "Type,Description," + kHeader + "Trade,,A,buy,100,5\n";
  for (const char* row : {"Reverse split,,A,split,10,\n", ",1-for-10 reverse split,A,split,10,\n",
                          ",3 for 2,A,split,3,\n", "Stock dividend,,A,dividend,10,5\n",
                          "Dividend reinvestment,,A,dividend,2,5\n", "Withholding tax,,A,dividend,1,5\n"}) {
    expect_error(text + row, "so the row may not be");
    EXPECT_THAT(convert_text(text + row, {.ignored_columns = {"Type", "Description"}}), SizeIs(2));
  }
  for (const char* row : {"Stock split,10-for-1,A,split,10,\n", "Stock,Acme common stock dividend,A,dividend,,5\n",
                          "Withholding tax,,A,dividend,1,-5\n", "Dividend reinvestment,,A,buy,2,5\n"}) {
    EXPECT_THAT(convert_text(text + row), SizeIs(2)) << row;
  }
}

TEST(BookEventTest, OtherBooksShowThatTheNewestRowIsFirst) {
  const std::string trades = "date," + kHeader + "2031-01-05,B,buy,1,1\n2031-01-02,A,buy,10,1\n";
  const std::string text = trades + "2031-01-02,A,split,2,\n";
  expect_error(text, "line 4: column \"date\" is the same in an earlier row of the book");
  for (const RowOrder order : {RowOrder::kReverse, RowOrder::kFile}) {
    EXPECT_THAT(convert_text(text, {.row_order = order}), SizeIs(3));
  }
  EXPECT_THAT(convert_text(text + "2031-01-03,C,buy,1,1\n"), SizeIs(4));
  EXPECT_THAT(convert_text(trades + "2031-01-02,A,sell,2,1\n"), SizeIs(3));
}

TEST(BookEventTest, ARatioColumnEqualsTheQuantityOfASplit) {
  for (const char* ratio : {"4", "4.000", "4:1", "8 / 2", "4-for-1"}) {
    const std::string text = fmt::format("Split ratio,{}{},A,split,", kHeader, ratio);
    expect_error(text + "30,\n", "so the row may not be a split");
    EXPECT_THAT(convert_text(text + "4,\n0,B,split,2,\n,C,split,3,\n"), SizeIs(3));
  }
}

TEST(BookEventTest, NettedAccountsMayHaveEventsOfDifferentDates) {
  const CsvOptions options{.ignored_columns = {"account"}};
  const auto make_file = [](const char* row, const char* date) {
    return fmt::format("account,date,{0}X,2031-03-14,{1}Y,{2},{1}", kHeader, row, date);
  };
  for (const char* row : kEventRows) {
    EXPECT_THAT(convert_text(make_file(row, "2031-06-14"), options), SizeIs(2));
    expect_error(make_file(row, "2031-03-14"), R"(both "X" and "Y")", options);
  }
  expect_error(make_file("A,split,2,\n", "2031-03-17"), R"(both "X" and "Y")", options);
  EXPECT_THAT(convert_text(make_file("A,financing,,0.1\n", "2031-03-15"), options), SizeIs(2));
}

TEST(BookEventTest, NettedAccountsAreComparedAcrossColumnNames) {
  const CsvOptions options{.ignored_columns = {"account", "client"}};
  const std::string first = "account," + kHeader + "X,A,split,2,\n";
  const std::string second = "client," + kHeader + "Y,A,buy,1,1\n";
  expect_sequence_error({first, second + "Y,A,split,2,\n"}, R"(both "X" and "Y")", options);
  EXPECT_THAT(convert_texts({first, second + "X,A,split,2,\n"}, options).events, SizeIs(3));
}

TEST(BookEventTest, NettedAccountsCloseOutAtOnePrice) {
  const CsvOptions options{.ignored_columns = {"account"}};
  const std::string text = "account," + kHeader + "X,A,close-out,,11\n";
  expect_error(text + "Y,A,close-out,,20\n", R"(both "X" and "Y")", options);
  EXPECT_THAT(convert_text(text + "Y,A,buy,1,1\nY,A,close-out,,20\n", options), SizeIs(3));
}

TEST(BookEventTest, AnOverlapOfSeveralDaysIsFoundInFileOrder) {
  const auto make_file = [](int first_day, int last_day) {
    std::string text = "date," + kHeader;
    for (int day = first_day; day <= last_day; ++day) {
      text += fmt::format("2031-03-{},A,financing,,0.01\n", day);
    }
    return text;
  };
  const CsvOptions options{.row_order = RowOrder::kFile};
  for (const int last_day : {14, 18}) {
    expect_sequence_error({make_file(13, 16), make_file(14, last_day)}, "the files may overlap", options);
  }
  EXPECT_THAT(convert_texts({make_file(13, 16), make_file(17, 18)}, options).events, SizeIs(6));
}

TEST(BookEventTest, PunctuationHidesNoRatioAndMakesNone) {
  const auto make_file = [](const char* description) {
    return fmt::format("Description,{}\"{}\",A,split,10,\n", kHeader, description);
  };
  for (const char* description : {"ACME Inc. 1-for-10 split", "ACME, Corp. 3 for 2.", "Split 1.5 for 1"}) {
    expect_error(make_file(description), "so the row may not be a split");
  }
  for (const char* description :
       {"ACME Inc. 10-for-1.", "Split 10:1 for 100 shares", "10.0 for 1.0", "10 for 1 for 7 shares",
        "Split of March 14, 2031 for 100 shares", "14.03.2031 for 100 shares"}) {
    EXPECT_THAT(convert_text(make_file(description)), SizeIs(1)) << description;
  }
  EXPECT_THAT(convert_text("Ratio," + kHeader + "10-1,A,split,10,\n"), SizeIs(1));
}

TEST(BookEventTest, TheNameOfAnAccountDescribesNoEvent) {
  for (const char* name : {"Stock Dividend Growth", "Pension consolidation"}) {
    EXPECT_THAT(convert_text(fmt::format("Portfolio,{0}{1},A,split,2,\n{1},A,dividend,,5\n", kHeader, name)),
                SizeIs(2));
  }
}

TEST(BookEventTest, NettedAccountsHaveNoFinancingOnOneDate) {
  expect_error(
      "account,date," + kHeader + "X,2031-03-14 00:05:00,A,financing,,0.1\nY,2031-03-14 22:00:00,A,financing,,0.1\n",
      R"(both "X" and "Y")", {.ignored_columns = {"account"}});
}

TEST(BookEventTest, ALaterDividendHidesNoneOfAnotherNettedAccount) {
  const CsvOptions options{.row_order = RowOrder::kFile, .ignored_columns = {"account"}};
  const auto make_file = [](const char* first_date, const char* second_date, const char* other_date) {
    return fmt::format("account,date,{0}X,{2},{1}X,{3},{1}Y,{4},{1}", kHeader, "A,dividend,,2\n", first_date,
                       second_date, other_date);
  };
  expect_error(make_file("2031-03-14", "2031-06-14", "2031-03-27"), R"(both "X" and "Y")", options);
  expect_error(make_file("04/03/2031", "14/06/2031", "05/03/2031"), R"(both "X" and "Y")", options);
  EXPECT_THAT(convert_text(make_file("2031-03-14", "2031-06-14", "2031-03-28"), options), SizeIs(3));
}

TEST(BookEventTest, AnEmptyNettedColumnMayNameAnotherAccount) {
  const CsvOptions options{.ignored_columns = {"account", "portfolio"}};
  const std::string text = "account,portfolio," + kHeader + "X,Growth,A,dividend,,3\n";
  for (const char* account : {"X,", ",Growth", "Y,", "X,Income", "Y,Growth"}) {
    expect_error(text + account + ",A,dividend,,2\n", R"(both "X Growth" and)", options);
  }
}

TEST(BookEventTest, IdentifiersOfDifferentColumnsDistinguishNoEvents) {
  const auto make_file = [](const char* identifiers) {
    return fmt::format("Exec ID,Trade ID,date,{}{},2031-03-14,A,split,2,\n", kHeader, identifiers);
  };
  const std::string first = make_file("E2,") + "E3,3,2031-03-14,B,buy,1,1\n";
  expect_sequence_error({first, make_file(",2")}, "the files may overlap");
  EXPECT_THAT(convert_texts({first, make_file("E4,")}).events, SizeIs(3));
}

TEST(BookEventTest, ADividendWithAQuantityMayRepeatOneWithout) {
  const auto make_file = [](const char* quantity) {
    return fmt::format("date,{}2031-03-14,A,dividend,{},0.5\n", kHeader, quantity);
  };
  expect_sequence_error({make_file(""), make_file("100")}, "the files may overlap");
  expect_sequence_error({make_file("100"), make_file("")}, "the files may overlap");
  EXPECT_THAT(convert_texts({make_file("100"), make_file("50")}).events, SizeIs(2));
}

TEST(BookEventTest, AnAdjacentNumberHidesNoRatio) {
  const auto make_file = [](const char* description) {
    return fmt::format("Description,{}ACME Inc. {},A,split,10,\n", kHeader, description);
  };
  for (const char* description :
       {"CA-2031-1-for-10", "CA-2031-7-1-for-10", "1 for 10/037833100", "2031-03-14:1 for 10", "(1) for (10)",
        "1/for/10", "1\u00a0for\u00a010", "1\u2013for\u201310", "9 for 1", "received 10 for 100 held"}) {
    expect_error(make_file(description), "so the row may not be a split");
  }
  for (const char* description :
       {"CA-2031-10-for-1", "10 for 1/037833100", "(10) for (1)", "2031-03-14 for 100 shares", "(10:1) for 100 shares",
        "(US0378331005) for 100 shares", "factor 10 for 03/14/2031", "received 900 for 100 held"}) {
    EXPECT_THAT(convert_text(make_file(description)), SizeIs(1)) << description;
  }
}

TEST(BookEventTest, NettedAccountsMayDifferOnlyInTheirEmptyFields) {
  const CsvOptions options{.ignored_columns = {"account", "portfolio"}};
  const std::string text = "account,portfolio,date," + kHeader + "1,,2031-03-14,A,split,2,\n";
  expect_error(text + ",1,2031-03-14,A,split,2,\n", R"(both "1" and "- 1")", options);
  expect_error(text + ",,2031-03-14,A,split,2,\n", R"(both "1" and a row without an account)", options);
  const std::string undated_text = "account,portfolio," + kHeader + "1,,A,split,2,\n";
  expect_error(undated_text + ",1,A,split,2,\n", R"(both "1" and "- 1")", options);
  expect_error(undated_text + ",,A,split,2,\n", R"(both "1" and a row without an account)", options);
  for (const char* row :
       {"1,NULL,2031-03-14,A,split,2,\n", ",,2031-06-14,A,split,2,\n", ",,2031-03-14,A,dividend,,2\n"}) {
    EXPECT_THAT(convert_text(text + row, options), SizeIs(2)) << row;
  }
  EXPECT_THAT(convert_texts({text, "account,date," + kHeader + "1,2031-03-15,A,split,2,\n"}, options).events,
              SizeIs(2));
}

TEST(BookEventTest, NeitherWordsNorTheFormOfADateHideARatio) {
  const auto make_file = [](const char* description) {
    return fmt::format("Description,{}{},A,split,10,\n", kHeader, description);
  };
  for (const char* description : {"1.5 for 1", "ACME 1 (new) for 10", "1 new share for every 10 held",
                                  "10 new for 3 old", "US0378331005 on 2031-03-14: 1 share for 10"}) {
    expect_error(make_file(description), "so the row may not be a split");
  }
  for (const char* description :
       {"14.03.2031", "ACME 10 (new) for 1", "10 new shares for every 1 held", "9 new shares for each 1",
        "900 shares received for 100 held", "Ratio 10 applied for 100 shares", "10:1 split for 10 shares",
        "10 to 1 split for 10 shares", "Ratio 10 booked for account 123"}) {
    EXPECT_THAT(convert_text(make_file(description)), SizeIs(1)) << description;
  }
}

TEST(BookEventTest, ADayOfAMonthBeforeAPositionIsNoRatio) {
  const auto make_file = [](const char* description) {
    return fmt::format("Description,{}Split of {},A,split,10,\n", kHeader, description);
  };
  for (const char* description :
       {"March 1 for 10 shares", "March 1 for 50", "March 3 for 2", "Mar 10 for 100 shares", "14 Mar 20 for 100",
        "Mar 14-for-100", "March 300 for 100", "Mar 14 for 100 shares at 1 for 10"}) {
    expect_error(make_file(description), "so the row may not be a split");
  }
  for (const char* description : {"Mar 14 for 100 shares", "Sept. 3 for 250 shares at 10 for 1"}) {
    EXPECT_THAT(convert_text(make_file(description)), SizeIs(1)) << description;
  }
}

TEST(BookEventTest, AFileWithoutTheNettedColumnHasRowsWithoutAnAccount) {
  const CsvOptions options{.ignored_columns = {"account"}};
  const std::string first = "account,date," + kHeader + "X,2031-03-14,A,split,2,\n";
  const std::string second = "date," + kHeader + "2031-03-15,A,split,2,\n";
  const std::string message = R"(both "X" and a row without an account)";
  expect_sequence_error({first, second}, message, options);
  expect_sequence_error({first, kHeader + "A,split,2,\nB,buy,1,1\n"}, message, options);
  expect_sequence_error({convert_to_binary(first, options), convert_to_binary(second, options)}, message);
  EXPECT_THAT(convert_texts({first, "date," + kHeader + "2031-06-15,A,split,2,\n"}, options).events, SizeIs(2));
  EXPECT_THAT(convert_text(second + "2031-03-16,A,split,2,\n", options), SizeIs(2));
}

TEST(BookEventTest, TheWordsOfARatioNameItsOldUnits) {
  const auto make_file = [](const char* description) {
    return fmt::format("date,Description,{}2031-03-14,{},A,split,10,\n", kHeader, description);
  };
  for (const char* description : {"10 old shares for 1 new share", "10 shares exchanged for 1", "10 shares for 1 new",
                                  "1 new share for every 10 held effective 14 Mar 2031", "3M Co 1 new for 10 old",
                                  "1 new for 10 old on 100 shares"}) {
    expect_error(make_file(description), "so the row may not be a split");
  }
  for (const char* description :
       {"1 old share for 10 new shares", "Each 1 share exchanged for 10 shares", "Q1 split for 10 shares",
        "Split on Mar 3 booked for 10 shares", "10 new shares exchanged for 1", "10 shares exchanged for each 1 held",
        "10 shares for 1 new ISIN", "3M Co 10 new for 1 old", "10 for 1 new shares issued",
        "Split x10 for account 3"}) {
    EXPECT_THAT(convert_text(make_file(description)), SizeIs(1)) << description;
  }
}

TEST(BookEventTest, ARatioWithAnUncertainOrderIsRefused) {
  for (const char* description :
       {"1 share exchanged for every 10 ordinary shares held", "1 share exchanged for every 10 shares owned",
        "1 share exchanged for every 10 shares", "1 post-split share exchanged for 10 pre-split shares",
        "1 share of Old Mutual for every 10 shares", "1 Old Mutual share for 10 shares",
        "Each 1 share exchanged for 10 pre-split shares", "Every 10 shares for 1 new ordinary share"}) {
    SCOPED_TRACE(description);
    expect_error(fmt::format("Description,{}{},A,split,10,\n", kHeader, description), "so the row may not be a split");
  }
}

TEST(BookEventTest, TheWordsOfARatioRevealAnyTerms) {
  const auto make_file = [](const char* description) {
    return fmt::format("date,Description,{}2031-03-14,\"{}\",A,split,2,\n", kHeader, description);
  };
  for (const char* description :
       {"2 new for 3", "3 shares of ACME for 2", "50 new shares for every 100 held", "0.5 new for 1 old",
        "200 old shares for 100 new", "2 shares exchanged for every 4", "500 shares for 1,000 held"}) {
    SCOPED_TRACE(description);
    expect_error(make_file(description), "so the row may not be a split");
  }
  for (const char* description :
       {"Ratio 2 applied for 3 shares", "200 new shares for every 100 held", "100 new shares for 100 held",
        "100 old shares for 200 new", "100 shares exchanged for 200", "2,400 shares for 1,200 held",
        "0.6 shares for 0.3 held", "900 shares for 7203 Toyota", "900 shares for 3M Co",
        "900 shares credited for 14 March", "900 shares for 2 for 1 split", "900 shares for account 12"}) {
    EXPECT_NO_THROW(convert_text(make_file(description))) << description;
  }
}

TEST(BookEventTest, ADayOrAPositionAfterARatioIsNoSecondRatio) {
  const auto make_file = [](const char* description) {
    return fmt::format("date,Description,{}2031-05-14,{},A,split,10,\n", kHeader, description);
  };
  for (const char* description :
       {"10 for 1 share split for holders of record on May 10", "10 for 1 share split for 10 shares",
        "10-for-1 split: 9 additional shares for each share held on 10 May 2031"}) {
    EXPECT_NO_THROW(convert_text(make_file(description))) << description;
  }
  for (const char* description : {"May 10 for 1 new share for 10 old", "10 shares of old stock for 1 share",
                                  "1 new share for every 10 May 2031", "May 10 for 1 post-split share for 10"}) {
    SCOPED_TRACE(description);
    expect_error(make_file(description), "so the row may not be a split");
  }
}

TEST(BookEventTest, AnIgnoredDescriptionOfAnAccountNumberIsNoSecondAccount) {
  const CsvOptions options{.ignored_columns = {"Account manager"}};
  const std::string first = "Account manager,date," + kHeader + "U1,X,2031-03-14,A,dividend,,0.1\n";
  const std::string second = "date," + kHeader + "U1,2031-03-21,A,dividend,,0.12\n";
  EXPECT_THAT(convert_texts({"Account no," + first, "Account no," + second}, options).events, SizeIs(2));
  expect_sequence_error({"Portfolio," + first, "Portfolio," + second}, "a row without an account", options);
}

TEST(BookEventTest, AFileThatIsReadWithoutNettingDoesNotRepeatANettedEvent) {
  for (const char* row : {"A,split,2,\n", "A,dividend,,1\n"}) {
    const auto make_netted_file = [&](const char* date) {
      return convert_to_binary(fmt::format("account,date,{}X,{},{}", kHeader, date, row),
                               {.ignored_columns = {"account"}});
    };
    const auto make_file = [&](const char* columns, const char* values) {
      return fmt::format("{0}{1}{2}{3}{2}B,buy,1,1\n", columns, kHeader, values, row);
    };
    const std::string first = make_netted_file("2031-03-14");
    for (const std::string& other :
         {make_file("date,", "2031-03-15,"), make_file("account,date,", "Y,2031-03-15,"), make_file("", "")}) {
      expect_sequence_error({first, other}, "netted position");
      expect_sequence_error({convert_to_binary(other), make_netted_file("2031-03-20")}, "netted position");
      EXPECT_THAT(convert_texts({first, other}, {.duplicate_policy = DuplicatePolicy::kKeep}).events, SizeIs(3));
    }
    for (const std::string& other : {make_file("date,", "2031-03-28,"), make_file("account,date,", "X,2031-03-21,"),
                                     "date," + kHeader + "2031-03-15,A,split,3,\n2031-03-15,A,dividend,,2\n"}) {
      EXPECT_THAT(convert_texts({first, other}).events, SizeIs(3)) << other;
    }
  }
}

TEST(BookEventTest, OnlyAStatedRatioExplainsAThirdCount) {
  const auto make_file = [](const char* description) {
    return fmt::format("date,Description,{}2031-03-14,\"{}\",A,split,2,\n", kHeader, description);
  };
  for (const char* description :
       {"Split 1 share for 2 to 50 shares", "Split 1 new share for every 2, for 14 March 2031",
        "2 new for 3 for 500 shares", "Split 2:1, 50 new shares for every 100", "Exchange 1 share for 2 shares",
        "Exchange 500 new shares for 1000 shares", "Exchange 500 shares for every 1000",
        "Exchange 500 shares for 1000 held"}) {
    SCOPED_TRACE(description);
    expect_error(make_file(description), "so the row may not be a split");
  }
  for (const char* description : {"Exchange 500 shares for 1000 shares", "Split 2:1, 1000 shares for 50 USD each",
                                  "2 for 1 split of 25 shares for 3 lots"}) {
    EXPECT_NO_THROW(convert_text(make_file(description))) << description;
  }
}

TEST(BookEventTest, AReverseSplitThatStatesBothPositionsIsRefused) {
  const auto make_file = [](const char* description) {
    return fmt::format("date,Description,{}2031-03-14,\"{}\",A,split,10,\n", kHeader, description);
  };
  for (const char* description :
       {"Exchange: 50 shares received for 500 shares", "Exchange: 50 shares of ACME issued for 500 shares",
        "10:1 split, 5 new shares for 50 existing"}) {
    SCOPED_TRACE(description);
    expect_error(make_file(description), "so the row may not be a split");
  }
  for (const char* description :
       {"Exchange: 500 shares received for 50 shares", "Exchange 50 shares of ACME Inc. for 500 shares",
        "10:1 split, 500 new shares for 50 existing", "10:1 split, 450 new shares for 50 existing"}) {
    EXPECT_NO_THROW(convert_text(make_file(description))) << description;
  }
}

TEST(BookEventTest, AStatedRatioHidesNoReverseSplit) {
  for (const char* description : {"Split 10 to one: 5 shares for 50", "10 : 1 split, 5 new for 53",
                                  "10.0:1.0 split, 5 new for 50", "10:1 split, 5 new for 50"}) {
    SCOPED_TRACE(description);
    expect_error(fmt::format("Description,{}\"{}\",A,split,10,\n", kHeader, description), "may not be a split");
  }
}

TEST(BookEventTest, OnlyTheRatioOfTheRowExplainsAShareCountBeforeIt) {
  const auto make_file = [](const char* ratio) {
    return fmt::format("date,Description,{}2031-03-14,Received 300 shares for {} split,A,split,4,\n", kHeader, ratio);
  };
  EXPECT_NO_THROW(convert_text(make_file("4 for 1")));
  for (const char* ratio : {"4.0 for 3.0", "4 : 3", "4 for three", "5 for one", "7 at 4:01", "7 on Mar 4: 1"}) {
    SCOPED_TRACE(ratio);
    expect_error(make_file(ratio), "so the row may not be a split");
  }
}

}  // namespace
}  // namespace rankscan::replay
