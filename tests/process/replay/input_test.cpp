// The replay's input through the command line: CSV options, shards, and the books between two nights.
#include <fmt/core.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>
#include <regex>

#include "replay/replay_job.hpp"

namespace rankscan::test {
namespace {

using testing::HasSubstr;

const std::string kHeader = "symbol,side,quantity,price\n";

// In a command, "@/" stands for the test's directory.
class ReplayInput : public testing::Test {
 protected:
  [[nodiscard]] std::filesystem::path get_path(const std::string& name) const { return directory_.get_path() / name; }

  void write_file(const std::string& name, const std::string& text) const { std::ofstream(get_path(name)) << text; }

  [[nodiscard]] ProcessResult run_command(const std::string& words) const {
    std::vector<std::string> arguments = make_rankscan_command(words);
    for (std::string& argument : arguments) {
      if (argument.starts_with("@/")) argument = get_path(argument.substr(2));
    }
    return Subprocess(arguments).wait();
  }

  // The columns of a closing file up to the fees.
  [[nodiscard]] std::string read_closing_values(const std::string& name) const {
    return std::regex_replace(read_file(get_path(name)), std::regex("(,[^,\n]*){7}\n"), "\n");
  }

  void expect_success(const std::string& words) const {
    const ProcessResult result = run_command(words);
    EXPECT_EQ(result.exit_status, 0) << result;
  }

  void expect_failure(const std::string& words, const std::string& message) const {
    const ProcessResult result = run_command(words);
    EXPECT_NE(result.exit_status, 0) << words;
    EXPECT_THAT(result.standard_error, HasSubstr(message)) << words;
    EXPECT_EQ(result.standard_output, "") << words;
  }

  [[nodiscard]] nlohmann::json replay_input(const std::string& options) const {
    return parse_replay_result(run_command("replay --json " + options));
  }

 private:
  TemporaryDirectory directory_;
};

TEST_F(ReplayInput, ADividendWithAQuantityPaysQuantityTimesPrice) {
  for (const char* dividend : {"20,0.25", "1.0,5.00", ",0.25"}) {
    write_file("trades.csv", kHeader + "A,buy,20,50\nA,dividend," + dividend + "\n");
    const nlohmann::json expected{{"symbol", "A"}, {"position", "20"}, {"cash", "-995"}, {"fees", "0"}};
    EXPECT_EQ(replay_input("-n 2 --verify --trades @/trades.csv")["books"][0], expected) << dividend;
  }
}

TEST_F(ReplayInput, BothCommandsTakeTheCsvOptionsAndPrintTheColumns) {
  write_file("trades.csv",
             "Date,Client,Ticker,Qty,Px,Status\n2031-01-03,x,A,1,5,Open\n2031-01-02,y,A,2,5,Filled\n"
             "2031-01-01,x,A,4,5,Filled\n");
  const std::string options = "--signed-quantities --row-order reverse --ignore-column Client ";
  for (const std::string& command :
       {"convert " + options + "--where Client=x --where Client=y --where-not Status=Open @/trades.csv @/trades.bin",
        "replay -n 1 " + options + "--where-not Status=Open --trades @/trades.csv --expect-events 2"}) {
    const ProcessResult result = run_command(command);
    EXPECT_EQ(result.exit_status, 0) << result;
    EXPECT_THAT(result.standard_error, HasSubstr(R"(symbol = "Ticker", quantity = "Qty")"));
  }
  EXPECT_EQ(replay_input("-n 1 --trades @/trades.bin")["books"][0]["position"], "6");
  expect_failure("convert " + options + "--where Status=Filled @/trades.csv @/other.bin", "Status=Open");
}

TEST_F(ReplayInput, OptionsGiveTheSymbolTheSidesAndTheTreatmentOfDuplicates) {
  write_file("trades.csv", "id,side,qty,price\n1,K,50,10\n2,V,20,11\n2,V,20,11\n");
  const std::string command = "-n 1 --trades @/trades.csv --symbol XY --side-value K=buy --side-value ";
  const nlohmann::json expected{{"symbol", "XY"}, {"position", "30"}, {"cash", "-280"}, {"fees", "0"}};
  EXPECT_EQ(replay_input(command + "v=Sell --duplicates skip")["books"][0], expected);
  expect_failure("replay " + command + "V=short", "expected VALUE=buy or VALUE=sell");
  expect_failure("replay " + command + "k=sell", "is given as both buy and sell");
}

TEST_F(ReplayInput, SeveralColumnsIdentifyAnInstrumentAndACancelledTradePaysNoFee) {
  write_file("trades.csv",
             "exec id,strike,exec type," + kHeader + "1,,,A,buy,2,50\n2,55,,A,buy,1,3\n2,55,Trade Cancel,A,buy,1,3\n");
  expect_success("convert --symbol-column symbol --symbol-column strike @/trades.csv @/trades.bin");
  expect_success("replay -n 2 --fee-bps 100 --trades @/trades.bin --closing @/books.csv");
  EXPECT_EQ(read_closing_values("books.csv"), "symbol,position,cash,fees\nA,2,-100,1\nA 55,0,0,0\n");
}

TEST_F(ReplayInput, AnotherEventCountFailsBeforeAnythingIsWritten) {
  write_file("trades.csv", kHeader + "A,buy,1,1\n");
  expect_success("convert @/trades.csv @/trades.bin --expect-events 1");
  expect_success("convert @/trades.bin @/shards -n 2");
  for (const char* input : {"--trades @/trades.csv", "--trades @/trades.bin", "--trades @/shards", "--generate 1"}) {
    expect_failure(fmt::format("replay -n 2 {} --expect-events 2 --output @/output", input),
                   "the input has 1 events, but --expect-events is 2");
  }
  expect_failure("convert @/trades.csv @/output --expect-events 0", "--expect-events is 0");
  EXPECT_FALSE(std::filesystem::exists(get_path("output")));
}

TEST_F(ReplayInput, ShardsGiveTheResultOfTheirSourceOnAnyRankCount) {
  const std::string events = "--generate 100003 --seed 9 --books 5";
  const nlohmann::json expected = replay_input("-n 1 " + events);
  expect_success("convert @/shards -n 6 --steps 50 " + events);
  expect_success("convert @/shards @/trades.bin");
  for (const char* job : {"@/shards -n 6 --virtual-nodes 2 --verify", "@/shards -n 4", "@/shards -n 3 --steps 7",
                          "@/trades.bin -n 6 --virtual-nodes 2 --steps 50"}) {
    const nlohmann::json result = replay_input(fmt::format("--fee-bps 2.5 --trades {}", job));
    EXPECT_EQ(result["digest"], expected["digest"]) << job;
    EXPECT_EQ(result["books"], expected["books"]) << job;
  }
  EXPECT_EQ(replay_input("-n 2 --trades @/shards")["step_count"], 50);
}

TEST_F(ReplayInput, AMissingOrForeignShardFailsBeforeTheFirstStep) {
  const std::filesystem::path stored = RANKSCAN_SOURCE_DIRECTORY "/tests/process/replay/stored";
  copy(stored / "0.3.0/shards-7", get_path("legacy"));
  const std::string command = "replay -n 4 --virtual-nodes 2 --output @/output --trades ";
  copy(stored / "0.2.0/shards/shard-00001", get_path("legacy"), std::filesystem::copy_options::overwrite_existing);
  expect_failure(command + "@/legacy", "shard-00001 is a foreign shard");
  std::filesystem::remove(get_path("legacy/shard-00001"));
  expect_failure(command + "@/legacy", "shard-00001 is missing");
  convert_on_hosts("-n 4 --generate 1000 --copies 1", 2, get_path("shards"));
  convert_on_hosts("-n 4 --generate 1000 --copies 1 --books 7", 2, get_path("other"));
  expect_failure(command + "@/shards/host-0", "partition 2");
  for (const auto& entry : std::filesystem::directory_iterator(get_path("other/host-1"))) {
    if (entry.path().extension() != ".commit") copy(entry.path(), get_path("shards/host-0"));
  }
  expect_failure(command + "@/shards/host-0 --verify", "partition 2");
  EXPECT_TRUE(!exists(get_path("output")) || is_empty(get_path("output")));
}

TEST_F(ReplayInput, TwoNightsGiveTheBooksOfOneLongNight) {
  const std::string header = "account," + kHeader;
  write_file("monday.csv", header + "x,IDLE,buy,1,3\nx,A,buy,10.12345678,100.1\ny,A,sell,4,99\nx,=B,buy,2,7\n");
  write_file("tuesday.csv", header +
                                "y,NEW,buy,1,1\nx,=B,close-out,,8\nx,A,split,3,\nx,A,dividend,,0.07\n"
                                "y,A,financing,,0.01\nx,A,fee-settlement,,\n");
  const std::string job = "-n 3 --verify --fee-bps 1.2345 --account-column account --trades ";
  const nlohmann::json expected = replay_input(job + "@/monday.csv @/tuesday.csv --closing @/both.csv");
  ASSERT_EQ(expected["books"].size(), 5U);
  EXPECT_EQ(expected["books"][2]["account"], "y");
  EXPECT_EQ(expected["books"][2]["position"], "-4");
  std::ignore = replay_input(job + "@/monday.csv --closing @/first.csv");
  const nlohmann::json result =
      replay_input(job + "@/tuesday.csv --opening @/first.csv --closing @/second.csv --steps 2 --row-order file");
  EXPECT_EQ(result["books"], expected["books"]);
  EXPECT_EQ(read_file(get_path("second.csv")), read_file(get_path("both.csv")));
  EXPECT_THAT(read_closing_values("second.csv"),
              testing::StartsWith("account,symbol,position,cash,fees\nx,IDLE,1,-3,0.00037035\n"));
}

TEST_F(ReplayInput, AReversalRestoresTheBooksOfTheNightBeforeItsTrade) {
  write_file("schema",
             R"({"columns": {"id": "key", "action": {"role": "action", "codes": {"N": "book", "R": "reverse"}}}})");
  const std::string header = "id,action,date," + kHeader;
  write_file("monday.csv", header + "T1,N,2031-03-14,A,buy,3,10.01\nT2,N,2031-03-14,A,sell,7,10.33\n");
  write_file("short.csv", header + "T1,N,2031-03-14,A,buy,3,10.01\n");
  write_file("tuesday.csv", header + "T2,R,2031-03-15,A,sell,7,10.33\n");
  const std::string job = "-n 2 --verify --fee-bps 1.2345 --schema @/schema --trades ";
  expect_success("replay " + job + "@/monday.csv --closing @/first.csv");
  EXPECT_EQ(replay_input(job + "@/tuesday.csv --opening @/first.csv --closing @/second.csv")["books"],
            replay_input(job + "@/short.csv")["books"]);
  expect_failure("replay " + job + "@/tuesday.csv --opening @/second.csv", "applied twice");
  expect_failure("replay " + job + "@/monday.csv --opening @/second.csv", "applied twice");
}

TEST_F(ReplayInput, ShardsThatAreConvertedAgainKeepTheirKeys) {
  const std::string header = "Trade ID,date," + kHeader;
  write_file("first.csv", header + "T1,2031-03-04,A,buy,10,1\n");
  convert_on_hosts("--ranks 2 --expect-events 1 " + get_path("first.csv").string(), 2, get_path("two"));
  convert_on_hosts("--ranks 6 --copies 2 " + get_path("two/host-1").string(), 3, get_path("shares"));
  for (const char* share : {"shares/host-1", "shares/host-2"}) {
    using std::filesystem::copy_options;
    std::filesystem::copy(get_path(share), get_path("gathered"), copy_options::recursive | copy_options::skip_existing);
  }
  expect_success("convert --ranks 4 @/gathered @/four");
  write_file("second.csv", header + "T1,2031-03-04,A,buy,10,2\n");
  expect_failure("convert @/four @/second.csv @/all.bin", "first.csv: line 2) with other values");
  EXPECT_FALSE(std::filesystem::exists(get_path("all.bin")));
  write_file("second.csv", header + "T2,2031-03-04,A,buy,10,2\n");
  expect_success("convert @/four @/second.csv @/all.bin");
}

TEST_F(ReplayInput, ANightWithoutEventsKeepsItsOpeningBooks) {
  write_file("holiday.csv", kHeader);
  expect_success("convert @/holiday.csv @/shards -n 2");
  EXPECT_THAT(replay_input("-n 2 --verify --trades @/shards --output @/output --closing @/none.csv")["books"],
              testing::IsEmpty());
  expect_success("records --check @/output");
  expect_success("replay -n 2 --trades @/holiday.csv --opening @/none.csv --output @/output --resume");
  write_file("opening.csv", "symbol,position,cash,fees\nA,1,2,3\n");
  expect_success("replay -n 2 --trades @/holiday.csv --opening @/opening.csv --closing @/closing.csv");
  EXPECT_EQ(read_closing_values("closing.csv"), read_file(get_path("opening.csv")));
}

TEST_F(ReplayInput, GeneratedEventsStartFromOpeningBooksInAnyOrder) {
  write_file("opening.csv", "symbol,position,cash\nBOOK-1,0,0\nOTHER,5,6\n");
  const nlohmann::json expected = replay_input("-n 2 --generate 5000 --books 2")["books"];
  const nlohmann::json books = replay_input("-n 2 --generate 5000 --books 2 --verify --opening @/opening.csv")["books"];
  EXPECT_EQ(books[0], expected[1]);
  EXPECT_EQ(books[1]["cash"], "6");
  EXPECT_EQ(books[2], expected[0]);
}

TEST_F(ReplayInput, OpeningBooksMustMatchTheTradesAndTheResumedRun) {
  write_file("trades.csv", kHeader + "A,buy,1,1\n");
  const std::string command = "replay -n 2 --trades @/trades.csv --opening @/opening.csv --output @/output --resume";
  write_file("opening.csv", "account,symbol,position\nx,A,1\n");
  expect_failure(command, "pass --account-column");
  write_file("opening.csv", "symbol,position\na,1\n");
  expect_failure(command, "only in letter case");
  expect_success(command + " --symbol-case upper");
  write_file("opening.csv", "symbol,position\nA,2\n");
  expect_failure(command, "another run");
}

TEST_F(ReplayInput, TheClosingFileReplacesOnlyAnotherClosingFileAndOnlyOnSuccess) {
  write_file("trades.csv", kHeader + "A,buy,1,1\n");
  write_file("notes.txt", "keep");
  const std::string command = "replay -n 1 --trades @/trades.csv --closing ";
  expect_success(command + "@/books.csv");
  expect_success(command + "@/books.csv");
  expect_failure(command + "@/books.csv --opening @/books.csv", "is the file of --opening");
  expect_failure(command + "@/trades.csv", "is the file of --trades");
  expect_failure(command + "@/notes.txt", "is not a closing file");
  expect_failure(command + "@/absent/books.csv", "No such file or directory");
  write_file("trades.csv", kHeader + "A,buy,9e10,9e10\nA,buy,9e10,9e10\nA,buy,9e10,9e10\n");
  expect_failure(command + "@/books.csv", "overflow");
  EXPECT_EQ(read_closing_values("books.csv"), "symbol,position,cash,fees\nA,1,-1,0\n");
  EXPECT_EQ(read_file(get_path("notes.txt")), "keep");
}

TEST_F(ReplayInput, ConvertsIntoADirectoryThatCannotBeRead) {
  write_file("trades.csv", kHeader + "A,buy,1,1\n");
  std::filesystem::create_directory(get_path("output"));
  std::filesystem::permissions(get_path("output"),
                               std::filesystem::perms::owner_write | std::filesystem::perms::owner_exec);
  std::vector<std::string> arguments = make_rankscan_command("convert");
  arguments.insert(arguments.end(), {get_path("trades.csv"), get_path("output/trades.bin")});
  if (::geteuid() == 0) {
    arguments.insert(arguments.begin(),
                     {"/usr/bin/setpriv", "--bounding-set=-dac_override,-dac_read_search", "--inh-caps=-all"});
  }
  const ProcessResult result = Subprocess(arguments).wait();
  std::filesystem::permissions(get_path("output"), std::filesystem::perms::owner_all);
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_TRUE(std::filesystem::exists(get_path("output/trades.bin")));
}

TEST_F(ReplayInput, ConvertsToMoreShardsThanItMayOpenFiles) {
  const ProcessResult result =
      Subprocess({"/bin/bash", "-c", R"(ulimit -n 64 && "$0" convert --generate 9000 -n 90 "$1")",
                  make_rankscan_command("convert").front(), get_path("shards")})
          .wait();
  EXPECT_EQ(result.exit_status, 0) << result;
  EXPECT_EQ(replay_input("-n 1 --fee-bps 2.5 --trades @/shards")["books"],
            replay_input("-n 1 --generate 9000")["books"]);
}

TEST_F(ReplayInput, OpeningBooksHaveTheCurrencyOfTheirTrades) {
  write_file("trades.csv", kHeader + "A,sell,100,JPY 1500\n");
  const std::string command = "replay -n 1 --trades @/trades.csv --opening @/opening.csv";
  for (const char* text :
       {"symbol,position,cash\nA,100,USD -1000\n", "symbol,position,cash,fees,Currency\nA,100,-1000,0,USD\n"}) {
    write_file("opening.csv", text);
    expect_failure(command, "a book has one currency");
  }
  write_file("opening.csv", "symbol,position,cash\nA,100,-¥1000\n");
  expect_success(command);
}

TEST_F(ReplayInput, TheClosingFileReplacesNoTypedFile) {
  write_file("trades.csv", kHeader + "A,buy,1,1\n");
  for (const std::string text :
       {"symbol,position,cash,fees,note\nB,1,2,3,typed\n", "symbol,position,cash,fees\nB,1,2.50,3\n",
        "symbol,position,cash,fees\nB,1,2,3\nsymbol,position,cash,fees\nB,2,2,3\n"}) {
    write_file("typed.csv", text);
    expect_failure("replay -n 1 --trades @/trades.csv --closing @/typed.csv", "is not a closing file");
    EXPECT_EQ(read_file(get_path("typed.csv")), text);
  }
}

TEST_F(ReplayInput, TheClosingFileReplacesNeitherARedirectionNorAPipedOpeningFile) {
  const std::string books = "symbol,position,cash,fees\nB,1,2,3\n";
  write_file("trades.csv", kHeader + "A,buy,1,1\n");
  write_file("books.csv", books);
  for (const auto& [options, message] : std::vector<std::pair<std::string, std::string>>{
           {"--closing /dev/stdout >> books.csv", "is the target of a redirection"},
           {"--closing /dev/fd/7 7>> books.csv", "is the target of a redirection"},
           {"--opening <(cat books.csv) --closing books.csv", "has the books of --opening"}}) {
    const std::string script = R"(cd "$1" && "$0" replay -n 1 --trades trades.csv )" + options;
    const ProcessResult result =
        Subprocess({"/bin/bash", "-c", script, make_rankscan_command("replay").front(), get_path("")}).wait();
    EXPECT_NE(result.exit_status, 0) << options;
    EXPECT_THAT(result.standard_error, HasSubstr(message));
    EXPECT_EQ(read_file(get_path("books.csv")), books);
  }
}

}  // namespace
}  // namespace rankscan::test
