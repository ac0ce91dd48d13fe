// Schemas through the command line: the examples, the draft, and the options that add to a schema.
#include <fmt/core.h>
#include <gmock/gmock.h>

#include <fstream>

#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

// Each book as its account, symbol, position, cash and fees.
std::vector<std::string> replay_books(const std::string& options) {
  const nlohmann::json result =
      parse_replay_result(Subprocess(make_rankscan_command("replay -n 2 --verify --json " + options)).wait());
  std::vector<std::string> books;
  for (const nlohmann::json& book : result["books"]) {
    books.push_back(fmt::format("{},{},{},{},{}", book.value("account", ""), book.value("symbol", ""),
                                book.value("position", ""), book.value("cash", ""), book.value("fees", "")));
  }
  return books;
}

std::vector<std::string> replay_example(const std::string& name) {
  return replay_books(fmt::format("--schema {0}/examples/schemas/{1}.json --trades {0}/examples/schemas/{1}.csv",
                                  RANKSCAN_SOURCE_DIRECTORY, name));
}

TEST(ReplaySchema, FixExecutionReportsAreCancelledAndCorrected) {
  EXPECT_THAT(replay_example("fix_executions"),
              testing::ElementsAre("FUND1,ACME A,100,-18725,1", "FUND1,ACME B,-40,480.4,0.4"));
}

TEST(ReplaySchema, FuturesHaveABookForEachMonthAndAMultiplier) {
  EXPECT_THAT(replay_example("futures_clearing"),
              testing::ElementsAre("M07,IDX 203106,3,-900187.5,0", "M07,IDX 203109,-2,604000,0"));
}

TEST(ReplaySchema, AStatementHasFeesAndCheckedAmounts) {
  EXPECT_THAT(replay_example("broker_statement"), testing::ElementsAre(",XX0000000001,1000,-14666,22.55"));
}

TEST(ReplaySchema, ADraftIsRefusedUntilItIsCompletedAndOptionsAddToIt) {
  const TemporaryDirectory directory;
  const std::string trades = directory.get_path() / "trades.csv";
  const std::string schema = directory.get_path() / "schema.json";
  std::ofstream(trades) << "Op,symbol,side,quantity,price\nI,A,buy,3,10\nI,B,buy,5,10\n";
  std::string draft = Subprocess(make_rankscan_command("schema " + trades)).wait().standard_output;
  std::ofstream(schema) << draft;
  const std::string options = fmt::format("--where symbol=B --schema {} --trades {}", schema, trades);
  const ProcessResult refusal = Subprocess(make_rankscan_command("replay -n 2 " + options)).wait();
  EXPECT_NE(refusal.exit_status, 0);
  EXPECT_THAT(refusal.standard_error, HasSubstr(R"(schema.json: "columns": "Op": "role": replace "undecided")"));
  std::ofstream(schema) << draft.replace(draft.rfind("undecided"), std::string("undecided").size(), "ignore");
  EXPECT_THAT(replay_books(options), testing::ElementsAre(",B,5,-50,0"));
  EXPECT_THAT(replay_books("--keep-column Op --where-not symbol=B --trades " + trades),
              testing::ElementsAre(",A,3,-30,0"));
}

}  // namespace
}  // namespace rankscan::test
