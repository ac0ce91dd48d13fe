// Memory, disk space and reads should grow no faster than a job needs.
#include <random>

#include "replay/host_directories.hpp"

namespace rankscan::test {
namespace {

namespace fs = std::filesystem;

class ResourceUse : public HostDirectories {
 protected:
  // As programs/report_usage.cpp defines them.
  struct Usage {
    std::uint64_t peak_bytes = 0;
    std::uint64_t read_bytes = 0;
    std::uint64_t written_bytes = 0;
  };

  // The command must fail with `expected_error`, or succeed if that is empty.
  Usage measure_command(const std::string& words, const std::string& expected_error = "") {
    wrappers_[0] = {get_program_path("report_usage"), get_path(0, "usage")};
    const ProcessResult result = run_on_machine(words);
    EXPECT_EQ(result.exit_status, expected_error.empty() ? 0 : 1) << result;
    EXPECT_THAT(result.standard_error, testing::HasSubstr(expected_error));
    Usage usage;
    EXPECT_TRUE(std::ifstream(get_path(0, "usage")) >> usage.peak_bytes >> usage.read_bytes >> usage.written_bytes);
    return usage;
  }

  // Writes trades.csv, and returns its size.
  std::uint64_t write_rows(const std::string& header, int row_count,
                           const std::function<std::string(int)>& make_row) const {
    std::string text = header + '\n';
    for (int row = 0; row < row_count; ++row) text += make_row(row) + '\n';
    write_file({0}, "trades.csv", text);
    return text.size();
  }

  static std::uint64_t sum_file_sizes(const fs::path& directory) {
    std::uint64_t byte_count = 0;
    for (const auto& entry : fs::recursive_directory_iterator(directory)) {
      if (entry.is_regular_file()) byte_count += entry.file_size();
    }
    return byte_count;
  }
};

TEST_F(ResourceUse, VerificationReadsTheEventsAtMostTwice) {
  write_file({0}, "trades.csv", make_trades(0, 400'000));
  ASSERT_EQ(run_on_machine("convert trades.csv shards --ranks 256 --steps 40").exit_status, 0);
  const std::uint64_t plain_bytes = measure_command("replay -n 2 --partitions 256 --trades shards").read_bytes;
  const std::uint64_t verified_bytes =
      measure_command("replay -n 2 --partitions 256 --trades shards --verify").read_bytes;
  EXPECT_LE(verified_bytes, 3 * plain_bytes);
}

// The steps and the check of the new set read the events once each. The total varies with the scheduling.
TEST_F(ResourceUse, ARearrangementReadsTheEventsAtMostFourTimes) {
  ASSERT_EQ(run_on_machine("convert --generate 2000000 --ranks 512 --steps 40 shards").exit_status, 0);
  const std::uint64_t read_bytes =
      measure_command("replay -n 2 --partitions 512 --steps 41 --trades shards").read_bytes;
  EXPECT_LE(read_bytes, 6 * sum_file_sizes(get_path(0, "shards")));
}

// Both files exceed the limit in line 65,538.
TEST_F(ResourceUse, TheRowsAfterTooManyBooksAreNotStored) {
  const auto measure_refusal = [&](int row_count) {
    write_rows("account,symbol,side,quantity,price", row_count,
               [](int row) { return fmt::format("C{},ACME,buy,1,1", row); });
    return measure_command("replay -n 1 --trades trades.csv", "65536 books").written_bytes;
  };
  const std::uint64_t short_file_bytes = measure_refusal(70'000);
  const std::uint64_t long_file_bytes = measure_refusal(400'000);
  EXPECT_LE(long_file_bytes, short_file_bytes * 3 / 2);
}

TEST_F(ResourceUse, AMergeByTimeDoesNotHoldAllLongRowsAtOnce) {
#ifdef RANKSCAN_HAS_SANITIZERS
  GTEST_SKIP() << "not applicable: a sanitizer delays the reuse of freed memory";
#endif
  const std::uint64_t input_bytes = write_rows("time,symbol,side,quantity,price,message", 12'000, [](int row) {
    return fmt::format("2031-03-14T10:00:00.{0:06}Z,ACME,buy,1,1,{0:x>8000}", row);
  });
  const Usage usage =
      measure_command("replay -n 1 --cores 1 --steps 200 --trades trades.csv --keep-column message --merge-by time");
  EXPECT_LT(usage.peak_bytes, input_bytes * 3 / 4);
}

// Each input has one group of rows that the join compares with each other.
TEST_F(ResourceUse, AGroupOfSimilarRowsIsNotHeldInMemory) {
#ifdef RANKSCAN_HAS_SANITIZERS
  GTEST_SKIP() << "not applicable: a sanitizer delays the reuse of freed memory";
#endif
  constexpr int kRowCount = 100'000;
  constexpr std::uint64_t kMaxRowBytes = 300;  // A row in memory alone has more.
  write_file({0}, "scope.json", R"({"columns": {"order": "key-scope", "fill": "key"}})");
  write_file({0}, "earlier.csv", "date,symbol,side,quantity,price\n2031-03-13,ACME,buy,2,1\n");
  const auto expect_bounded_memory = [&](const char* options, const char* header, const char* row_format) {
    const auto measure_peak = [&](int row_count) {
      write_rows(header, row_count, [&](int row) { return fmt::format(fmt::runtime(row_format), row + 1); });
      return measure_command(fmt::format("replay -n 1 --cores 1 {} trades.csv", options)).peak_bytes;
    };
    EXPECT_LT(measure_peak(2 * kRowCount), measure_peak(kRowCount) + kRowCount * kMaxRowBytes) << row_format;
  };
  expect_bounded_memory("--schema scope.json --trades", "order,fill,symbol,side,quantity,price", "O{},1,ACME,buy,1,1");
  expect_bounded_memory("--trades earlier.csv", "date,symbol,side,quantity,price", "2031-03-14,ACME,dividend,{},1");
  expect_bounded_memory("--duplicates skip --trades earlier.csv", "time,symbol,side,quantity,price",
                        "2031-03-14T10:00:00.{:06}Z,ACME,buy,1,1");
}

// The join remembers a hash of each different amendment of a trade, in order to recognise its repetition.
TEST_F(ResourceUse, TheKeysOfOneTradesAmendmentsAreNotHeldInMemory) {
#ifdef RANKSCAN_HAS_SANITIZERS
  GTEST_SKIP() << "not applicable: a sanitizer delays the reuse of freed memory";
#endif
  constexpr int kRowCount = 120'000;
  constexpr std::uint64_t kKeyBytes = 1000;
  const auto measure_peak = [&](int row_count) {
    write_rows("trade id,status,symbol,side,quantity,price", row_count, [&](int row) {
      return fmt::format("{},{},ACME,buy,{},1", std::string(kKeyBytes, 'K'), row == 0 ? "" : "Trade Correct", row + 1);
    });
    return measure_command("replay -n 1 --cores 1 --trades trades.csv").peak_bytes;
  };
  // Each row has its key twice. The buffers of the stages vary by tens of megabytes with the threads' timing.
  const std::uint64_t max_bytes = measure_peak(kRowCount / 4) + kRowCount * kKeyBytes;
  const std::uint64_t peak_bytes = measure_peak(kRowCount);
  EXPECT_LT(peak_bytes, max_bytes);
}

// The third line decides the refusal.
TEST_F(ResourceUse, TheRowsOfAFrequentKeyAreNotAllSentToOneTask) {
  const std::uint64_t input_bytes =
      write_rows("trade id,symbol,side,quantity,price", 200'000, [](int) { return "T1,ACME,buy,1,1"; });
  const std::uint64_t written_bytes =
      measure_command("replay -n 1 --trades trades.csv --output output", "line 3").written_bytes;
  EXPECT_LE(written_bytes, input_bytes);
}

TEST_F(ResourceUse, TheRowsOfAFrequentKeyWithAnAmendmentAreNotAllSentToOneTask) {
  constexpr int kRowCount = 200'000;
  const std::uint64_t input_bytes = write_rows("trade id,status,symbol,side,quantity,price", kRowCount, [](int row) {
    return row + 1 < kRowCount ? "T1,,ACME,buy,1,1" : "T1,Trade Correct,ACME,buy,7,1";
  });
  for (const auto& [options, error] : {std::pair{"--output refused", "line 3:"},
                                       {"--output kept --duplicates keep", "line 200001:"},
                                       {"--output skipped --duplicates skip", ""}}) {
    const Usage usage = measure_command(fmt::format("replay -n 1 --trades trades.csv {}", options), error);
    EXPECT_LE(usage.written_bytes, input_bytes) << options;
  }
}

// The guide to a night says to provide 250 bytes for each trade.
TEST_F(ResourceUse, ChainsOfCorrectionsFitIntoTheDocumentedDiskSpace) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  constexpr int kRowCount = 20'000;
  constexpr int kChainCount = 40;
  std::mt19937_64 random(kRowCount);
  std::vector<std::string> keys(kRowCount);  // As long and as random as UUIDs.
  for (std::string& key : keys) key = fmt::format("{:016x}----{:016x}", random(), random());
  write_rows("exec id,exec ref id,status,symbol,side,quantity,price", kRowCount, [&](int row) {
    const std::string amendment = row < kChainCount ? ",Trade" : keys[row - kChainCount] + ",Trade Correct";
    return fmt::format("{},{},ACME,buy,{},187.25", keys[row], amendment, row % 997 + 1);
  });
  set_fault({0}, {"block", "write", "/output/events/"});
  start_command(0, "replay -n 1 --trades trades.csv --output output");
  ASSERT_TRUE(wait_for_fault());
  const std::uint64_t row_bytes = sum_file_sizes(get_path(0, "output/events.tmp")) / kRowCount;
  EXPECT_LE(row_bytes, 250 / 2);  // Several hosts keep two copies.
}

// A compressed file has one parser, which would otherwise hold all names.
TEST_F(ResourceUse, TooManyBooksAreRefusedUnderAMemoryLimit) {
#ifdef RANKSCAN_HAS_SANITIZERS
  GTEST_SKIP() << "not applicable: a sanitizer needs memory of its own";
#endif
  write_rows("account,symbol,side,quantity,price", 2'000'000,
             [](int row) { return fmt::format("C{},A,buy,1,1", row); });
  ASSERT_EQ(Subprocess({"gzip", "-1", get_path(0, "trades.csv")}).wait().exit_status, 0);
  wrappers_[0] = {"prlimit", "--data=400000000"};
  const std::string words = "replay -n 1 --cores 1 --trades trades.csv.gz";
  EXPECT_THAT(run_on_machine(words).standard_error, testing::ContainsRegex("line 65538: .*limit of 65536 books"));
  EXPECT_THAT(run_on_machine(words + " --row-order reverse").standard_error,
              testing::HasSubstr("limit of 65536 books"));
  EXPECT_EQ(run_on_machine(words + " --where account=C1999999").exit_status, 0);
}

// Each file is a block with all books.
TEST_F(ResourceUse, TheSummariesOfABlocksBooksAreCompressed) {
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  constexpr int kBookCount = 4096;
  constexpr int kFileCount = 4;
  std::string words = "replay -n 1 --output output --trades";
  for (int file = 0; file < kFileCount; ++file) {
    write_rows("time,trade id,symbol,side,quantity,price", kBookCount, [&](int row) {
      return fmt::format("2031-03-14T10:00:0{0}.{1:06}Z,T{0}{1:04},S{2},buy,{3},1", file, row, row * 77 % kBookCount,
                         row % 97 + 1);
    });
    rename(get_path(0, "trades.csv"), get_path(0, fmt::format("{}.csv", file)));
    words += fmt::format(" {}.csv", file);
  }
  set_fault({0}, {"block", "write", "/output/events/"});
  start_command(0, words);
  ASSERT_TRUE(wait_for_fault());
  const fs::path scratch = get_path(0, "output/events.tmp");
  EXPECT_LE((sum_file_sizes(scratch) - sum_file_sizes(scratch / "rows")) / (kFileCount * kBookCount), 64U);
}

TEST_F(ResourceUse, OnlyAHostsLeaderHoldsTheTablesOfAllBooks) {
#ifdef RANKSCAN_HAS_SANITIZERS
  GTEST_SKIP() << "not applicable: a sanitizer keeps freed memory";
#endif
  if (!can_intercept_calls()) GTEST_SKIP() << "cannot intercept system calls";
  const auto measure_follower = [&](int book_count) {
    write_rows("symbol,side,quantity,price", 65'536,
               [&](int row) { return fmt::format("S{},buy,1,1", row % book_count); });
    std::string opening = "symbol,position,cash,fees\n";
    for (int book = book_count - 1; book >= 0; --book) opening += fmt::format("S{},1,2,3\n", book);
    write_file({0}, "opening.csv", opening);
    set_fault({0}, {"block", "open", ".rankscan-", "replay-worker"});
    remove(get_marker_path());
    // With a core of its own, rank 1 would lead a lane, and keep the buffers of that lane's scans.
    start_command(0, "replay -n 2 --cores 1 --steps 1 --trades trades.csv --opening opening.csv --closing closing.csv");
    EXPECT_TRUE(wait_for_fault());
    const std::string status = read_file(fmt::format("/proc/{}/status", find_rank_process(*launchers_[0], 1)));
    kill_host(0);
    return std::stoi(find_matches(status, R"(RssAnon:\s*(\d+))").at(0)) / 1024;
  };
  const int added_mib = measure_follower(65'536) - measure_follower(1);
  EXPECT_LE(added_mib, 16);
}

TEST_F(ResourceUse, TheDescriptorLimitThatTheLauncherNamesSuffices) {
#ifdef RANKSCAN_HAS_SANITIZERS
  GTEST_SKIP() << "not applicable: a sanitizer needs descriptors of its own";
#endif
  write_file({0}, "trades.csv", make_trades(0));
  const auto run_with_limit = [&](const std::string& limit) {
    wrappers_[0] = {"prlimit", "--nofile=" + limit};
    return run_on_machine("replay -n 1 --partitions 64 --trades trades.csv --output output");
  };
  const ProcessResult result =
      run_with_limit(find_matches(run_with_limit("20").standard_error, R"(require (\d+))").at(0));
  EXPECT_EQ(result.exit_status, 0) << result;
}

}  // namespace
}  // namespace rankscan::test
