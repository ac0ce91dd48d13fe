#include <fmt/format.h>

#include <set>

#include "replay/reconciliation/stored_declarations.hpp"
#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

using testing::ElementsAre;

const std::string kHeader = "id,ref,action,date,symbol,side,quantity,price\n";
const std::string kMorning = kHeader + "T1,,N,2031-03-14,A,buy,1,5\nT2,,N,2031-03-14,B,buy,2,5\n";
const std::string kAfternoon = kHeader + "T3,,N,2031-03-14,B,buy,3,5\nT4,,N,2031-03-14,C,buy,4,5\n";
const Schema kSchema = make_amendment_schema();

TEST(StoredInput, CombinesAsItsCsvFilesDo) {
  const std::string amendments = kHeader + "X1,T1,X,2031-03-14,A,buy,1,5\nC1,T3,C,2031-03-14,B,buy,7,5\n";
  const ConvertedFiles expected = convert_files({kMorning, kAfternoon, amendments}, kSchema);
  const ConvertedFiles combined =
      convert_files({store_files({kMorning}, kSchema), store_files({kAfternoon}, kSchema), amendments}, kSchema);
  EXPECT_THAT(expected.batch.events,
              ElementsAre(make_whole_trade(2, 5, 1), make_whole_trade(7, 5, 1), make_whole_trade(4, 5, 2)));
  EXPECT_EQ(combined.batch.events, expected.batch.events);
  EXPECT_EQ(combined.batch.annotations, expected.batch.annotations);
  EXPECT_EQ(combined.metadata.book_names, expected.metadata.book_names);
}

TEST(StoredInput, KeepsItsKeysTimesAndCurrencies) {
  const std::string stored = store_files({kMorning}, kSchema);
  const std::string overlap = kHeader + "T2,,N,2031-03-14,B,buy,2,5\nT9,,N,2031-03-14,B,buy,9,5\n";
  expect_refusal({stored, overlap}, "/b: line 2: .*T2.* repeats", kSchema);
  expect_refusal({stored, store_files({overlap}, kSchema)}, "T2.* repeats", kSchema);
  EXPECT_EQ(convert_events({stored, overlap}, with_policy(DuplicatePolicy::kSkip, kSchema)).size(), 3);
  expect_refusal({stored, kHeader + "T9,,N,2031-03-13,B,buy,9,5\n"}, "/b: line 2: .*earlier than", kSchema);
  expect_refusal({kHeader + "T9,,N,2031-03-15,B,buy,9,5\n", stored}, "/b: .*earlier than", kSchema);
  const std::string header = "symbol,side,quantity,price,currency\n";
  expect_refusal({store_files({header + "A,buy,1,1,USD\n"}), store_files({header + "A,buy,2,1,JPY\n"})}, "JPY.*USD");
}

TEST(StoredInput, WithoutAllItsKeysItNeedsDisjointTimes) {
  const std::string stored = store_files({kMorning + "X1,T1,X,2031-03-14,A,buy,1,5\n"}, kSchema);
  const std::string stale_export = kHeader + "T1,,N,2031-03-14,A,buy,1,5\n";
  expect_refusal({stored, stale_export}, "lacks the keys.*in one command", kSchema);
  expect_refusal({stale_export, stored}, "lacks the keys", with_policy(DuplicatePolicy::kSkip, kSchema));
  const std::string next_day = kHeader + "T9,,N,2031-03-15,A,buy,9,5\n";
  EXPECT_EQ(convert_events({stored, next_day}, kSchema).size(), 2);
  expect_refusal({store_files({stored, next_day}, kSchema), kHeader + "T8,,N,2031-03-15,A,buy,8,5\n"}, "lacks the keys",
                 kSchema);
  expect_refusal({store_files({kHeader + "R1,T0,R,2031-03-14,A,buy,1,5\n"}, kSchema), next_day}, "has reversals",
                 kSchema);
}

TEST(StoredInput, NoLaterRowAmendsATradeThatItsConversionHasRemoved) {
  const std::string stored = store_files({kMorning + "T1,,R,2031-03-14,A,buy,1,5\n"}, kSchema);
  for (const DuplicatePolicy policy : {DuplicatePolicy::kRefuse, DuplicatePolicy::kKeep}) {
    Schema schema = with_policy(policy, kSchema);
    expect_refusal({stored, kHeader + "T1,,R,2031-03-15,A,buy,1,5\n"}, "b: line 2: the reversal .*lacks the keys",
                   schema);
    EXPECT_THAT(convert_events({stored, kHeader + "T2,,R,2031-03-15,B,buy,2,5\n"}, schema), testing::IsEmpty());
    schema.reinstates_cancelled_trades = true;
    expect_refusal({stored, kHeader + "T1,,N,2031-03-15,A,buy,1,6\n"}, "may reinstate a trade", schema);
  }
}

TEST(StoredInput, ItHasTheKeyColumnsOfTheFileWithTheMost) {
  const InputMetadata metadata = convert_files({"exec id,symbol,side,quantity,price\nE1,A,buy,1,3\n",
                                                "exec id,venue,symbol,side,quantity,price\nE2,XNYS,A,buy,2,3\n"})
                                     .metadata;
  EXPECT_THAT(metadata.key_column_names, ElementsAre("EXECID", "VENUE"));
}

TEST(StoredInput, WithoutKeysItIsNotRepeatedInPartOrAsAWhole) {
  const std::string first = "symbol,side,quantity,price\nA,buy,1,1\nA,buy,2,1\n";
  const std::string second = "symbol,side,quantity,price\nA,buy,3,1\n";
  EXPECT_EQ(convert_events({store_files({first}), second}).size(), 3);
  expect_refusal({store_files({first}), second, first}, "same events");
  expect_refusal({store_files({first, second, "symbol,side,quantity,price\nB,buy,1,1\n"}), second}, "lacks the keys");
}

TEST(StoredInput, ASoleFileIsCopiedWithWhatItsOptionsAllowed) {
  const Schema lenient = with_order(RowOrder::kFile, with_policy(DuplicatePolicy::kKeep, kSchema));
  const std::string text = kMorning + "T1,,N,2031-03-13,a,buy,1,5\nT1,,N,2031-03-12,A,buy,1,5\n";
  Schema distinct = lenient;
  distinct.symbol_case = SymbolCase::kDistinct;
  const std::string stored = store_files({text}, distinct);
  const ConvertedFiles expected = convert_files({text}, distinct);
  const ConvertedFiles copy = convert_files({stored});
  EXPECT_EQ(copy.batch.events, expected.batch.events);
  EXPECT_EQ(copy.batch.annotations, expected.batch.annotations);
  EXPECT_EQ(copy.metadata.books, expected.metadata.books);
  EXPECT_THAT(convert_files({stored}, {.symbol_case = SymbolCase::kUpper}).metadata.book_names, ElementsAre("A", "B"));
}

TEST(StoredInput, ItsBytesDoNotDependOnThreadsOrBatches) {
  const InputDirectory directory;
  std::string text = kHeader;
  for (int index = 0; index < 20'000; ++index) {
    text += fmt::format("T{0},,N,2031-03-{1},S{2},buy,1,{0}\n", index, 10 + index / 1000, index % 7);
    if (index % 100 == 99) text += fmt::format("X{},T{},X,,,,,\n", index, index / 2);
  }
  TradeInput input{directory.write_files({text}), kSchema};
  std::set<std::string> outputs;
  for (const std::size_t thread_count : {1, 2, 3}) {
    input.limits = {.thread_count = thread_count, .chunk_bytes = 1000 * thread_count * thread_count};
    outputs.insert(store_input(input));
  }
  EXPECT_EQ(outputs.size(), 1);
}

TEST(StoredInput, KeptColumnsAreMatchedByName) {
  const auto keep_column = [](const char* name) {
    Schema schema;
    schema.declare_column(name, Role::kKeep);
    return schema;
  };
  const auto [batch, metadata] =
      convert_files({store_files({"symbol,side,quantity,price,desk\nA,buy,1,1,north\n"}, keep_column("desk")),
                     "symbol,side,quantity,price,note\nA,buy,2,1,late\n"},
                    keep_column("note"));
  EXPECT_THAT(metadata.kept_column_names, ElementsAre("note", "desk"));
  EXPECT_EQ(batch.annotations.kept_columns.at(0)[1], "late");
  EXPECT_EQ(batch.annotations.kept_columns.at(1)[0], "north");
  EXPECT_EQ(batch.annotations.kept_columns.at(1)[1], "");
}

TEST(StoredInput, RefusesADeclarationThatItsConversionLacked) {
  const std::string text = "account,symbol,side,quantity,price,cost\nX,A,buy,1,2,3\n";
  Schema schema;
  schema.declare_column("cost", Role::kIgnore);
  const std::string stored = store_files({store_files({text}, schema)});
  EXPECT_EQ(convert_events({stored}, schema).size(), 1);
  Schema with_fees;
  with_fees.declare_column("cost", Role::kFee);
  expect_refusal({stored}, "already converted without this declaration of column \"cost\"", with_fees);
  expect_refusal({stored}, "without opposite_cancellations", {.has_opposite_cancellations = true});
  schema.declare_column("account", Role::kIgnore);
  expect_refusal({stored}, "column \"account\"", schema);
  EXPECT_THAT(
      [&] {
        check_stored_declarations(schema, {.book_names = {"X\x1F"
                                                          "A"}});
      },
      is_refused_with("--ignore-column"));
}

TEST(StoredInput, RefusesOptionsThatItCannotObey) {
  const std::string stored = store_files({"symbol,side,quantity,price\nA,buy,1,1\n"});
  expect_refusal({stored}, "--row-order reverse cannot apply", with_order(RowOrder::kReverse));
  expect_refusal({stored}, "--where", {.filters = {{"symbol", "A"}}});
  expect_refusal({stored}, "--side-value", {.side_codes = {{"SS", SideMeaning{}, std::nullopt}}});
  expect_refusal({stored}, "--symbol applies", {.symbol = "A"});
  Schema with_accounts;
  with_accounts.declare_column("client", Role::kAccount);
  expect_refusal({stored}, "no account", with_accounts);
}

}  // namespace
}  // namespace rankscan::replay::test
