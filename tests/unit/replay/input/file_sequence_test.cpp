// Several files, compressed files and binary files as one input.
#include <fmt/format.h>
#include <unistd.h>
#include <zlib.h>
#include <zstd.h>

#include <array>

#include "harness/subprocess.hpp"
#include "replay/input/conversion.hpp"
#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::ElementsAre;

const std::string kHeader = "symbol,side,quantity,price\n";

std::string compress_gzip(const std::string& text) {
  const File file = make_temporary_file("");
  gzFile stream = gzopen(file.get_descriptor_path().c_str(), "w1");
  gzwrite(stream, text.data(), static_cast<unsigned>(text.size()));
  gzclose(stream);
  return read_contents(file);
}

std::string compress_zstd(const std::string& text) {
  std::string data(ZSTD_compressBound(text.size()), '\0');
  ZSTD_CCtx* const context = ZSTD_createCCtx();
  ZSTD_CCtx_setParameter(context, ZSTD_c_checksumFlag, 1);
  data.resize(ZSTD_compress2(context, data.data(), data.size(), text.data(), text.size()));
  ZSTD_freeCCtx(context);
  return data;
}

TEST(FileSequenceTest, JoinsFilesOfEveryFormatAndSharesTheirBooks) {
  const ConvertedInput result = convert_texts({kHeader + "A,buy,1,5", compress_gzip("Px;Qty;Ticker\n5,0;-2;B\n5;3;A\n"),
                                               convert_to_binary(kHeader + "C,buy,4,5\nA,buy,5,5\n"), kHeader,
                                               compress_zstd(convert_to_binary(kHeader + "B,buy,6,5\n"))});
  EXPECT_THAT(result.book_names, ElementsAre("A", "B", "C"));
  EXPECT_THAT(result.events, ElementsAre(make_trade(1, 5, 0), make_trade(-2, 5, 1), make_trade(3, 5, 0),
                                         make_trade(4, 5, 2), make_trade(5, 5, 0), make_trade(6, 5, 1)));
}

TEST(FileSequenceTest, ReadsAllFramesOfALongCompressedFile) {
  std::string rows;
  for (int row = 0; row < 80'000; ++row) {
    rows += fmt::format("A,buy,{},{}\n", row, row * 7919 % 100'003);
  }
  const std::vector<Event> expected = convert_text(kHeader + rows + rows);
  for (const auto compress : {compress_gzip, compress_zstd}) {
    EXPECT_TRUE(convert_text(compress(kHeader + rows) + compress("") + compress(rows)) == expected);
  }
}

TEST(FileSequenceTest, DetectsEveryTruncationAndCorruptionOfACompressedFile) {
  const std::string text = kHeader + "A,buy,1,5\nB,sell,22,66\n";
  for (const auto compress : {compress_gzip, compress_zstd}) {
    const std::string data = compress(text);
    for (std::size_t index = 0; index < data.size(); ++index) {
      EXPECT_THROW(convert_text(data.substr(0, index)), InputError) << index;
      std::string corrupt_data = data;
      corrupt_data[index] ^= 1;
      try {
        const std::vector<Event> events = convert_text(corrupt_data);
        EXPECT_EQ(events, convert_text(text)) << index;  // The byte was metadata, such as a modification time.
      } catch (const InputError&) {
      }
    }
    EXPECT_THROW(convert_text(data + "A,buy,1,5\n"), InputError);
  }
}

TEST(FileSequenceTest, GzipDataMayEndWithZerosButNotContinueAfterThem) {
  const std::string padded = compress_gzip(kHeader + "A,buy,1,5\n") + std::string(300'000, '\0');
  EXPECT_THAT(convert_text(padded), ElementsAre(make_trade(1, 5)));
  expect_error(padded + compress_gzip("A,buy,2,5\n"), "continues after zero bytes");
}

TEST(FileSequenceTest, ReadsAZstdFrameWithALongWindow) {
  const std::string text = kHeader + "A,buy,1,5\n";
  // A header without a content size and with a window of 2^28 bytes, and one raw block.
  const std::string frame{'\x28',
                          '\xB5',
                          '\x2F',
                          '\xFD',
                          0,
                          static_cast<char>((28 - 10) << 3),
                          static_cast<char>(text.size() << 3U | 1U),
                          static_cast<char>(text.size() >> 5U),
                          0};
  EXPECT_THAT(convert_text(frame + text), ElementsAre(make_trade(1, 5)));
}

TEST(FileSequenceTest, NamesAForeignFormatAndACommandThatPipesItIn) {
  const std::string rest(600, '\0');
  for (const auto& [start, name, command] : std::vector<std::array<std::string, 3>>{
           {"PAR1\x15", "a Parquet file", "<(duckdb "},
           {"ARROW1", "an Arrow file", "ipc.open_file"},
           {"\xFF\xFF\xFF\xFF", "an Arrow stream", "ipc.open_stream"},
           {"PK\3\4", "a zip archive", "<(unzip -p FILE)"},
           {"PK\3\4[Content_Types].xml", "a spreadsheet", "save it as CSV"},
           {"\3757zXZ", "xz", "<(xz -dc FILE)"},
           {"BZh91AY&SY", "bzip2", "<(bzip2 -dc FILE)"},
           {std::string(257, 'x') + "ustar", "a tar archive", "<(tar -xOf FILE)"}}) {
    expect_error(start + rest, name);
    expect_error(compress_gzip(start + rest), command);
  }
}

TEST(FileSequenceTest, ARepeatedFileIsRefusedInEveryFormat) {
  const std::string text = kHeader + "A,buy,10,5\nA,sell,4,6\n";
  const std::string other = kHeader + "B,buy,1,1\n";
  for (const std::string& copy : {text, compress_zstd(text), convert_to_binary(text)}) {
    EXPECT_THAT(
        [&] {
          convert_texts({other, text, kHeader, kHeader, copy});
        },
        throws_input_error("has the same events as"));
    EXPECT_EQ(convert_texts({text, copy}, {.duplicate_policy = DuplicatePolicy::kKeep}).events.size(), 4U);
  }
  const File file = make_temporary_file(text);
  const test::TemporaryDirectory directory;
  const std::string path = directory.get_path() / "day.csv";
  std::filesystem::copy_file(file.get_descriptor_path(), path);
  const TradeInput input{{path, directory.get_path() / "." / "day.csv"}};
  EXPECT_THAT([&] { return PreparedTradeFile(input); }, throws_input_error("is given twice"));
}

TEST(FileSequenceTest, FilesWithEqualEventsAreDistinctIfTheirTimesOrIdentifiersDiffer) {
  for (const std::string column : {"time,", "trade id,"}) {
    const std::string header = column + kHeader;
    EXPECT_EQ(convert_texts({header + "1,A,buy,1,5\n", header + "2,A,buy,1,5\n"}).events.size(), 2U);
  }
  const std::string header = "time," + kHeader;
  EXPECT_EQ(convert_texts({convert_to_binary(header + "1,A,buy,1,5\n"), convert_to_binary(header + "2,A,buy,1,5\n")})
                .events.size(),
            2U);
}

TEST(FileSequenceTest, ConvertedFilesMustNotOverlapInTime) {
  const std::string header = "date," + kHeader;
  const std::string early =
      convert_to_binary(header + "2031-01-03,A,sell,1,6\n2031-01-01,A,buy,10,5\n2030-01-01,B,buy,0,1\n",
                        {.row_order = RowOrder::kReverse});
  const std::string overlapping = header + "2031-01-02,A,buy,2,5\n2031-01-04,A,buy,3,5\n";
  const std::string late = convert_to_binary(header + "2031-01-02,B,buy,0,2\n2031-01-03,A,sell,3,6\n");
  EXPECT_EQ(convert_texts({early, late}).events.size(), 5U);
  for (const auto& texts : std::vector<std::vector<std::string>>{
           {late, early},
           {early, overlapping},
           {overlapping, late},
           {early, convert_to_binary(compress_gzip(convert_to_binary(overlapping)))}}) {
    EXPECT_THAT([&] { convert_texts(texts); }, throws_input_error("from the oldest to the newest, without an overlap"));
    EXPECT_NO_THROW(convert_texts(texts, {.row_order = RowOrder::kFile}));
  }
  const test::TemporaryDirectory shards;
  convert_to_shards({{make_temporary_file(compress_gzip(late)).get_descriptor_path()}}, {2}, shards.get_path());
  const File early_file = make_temporary_file(early);
  const TradeInput input{{shards.get_path(), early_file.get_descriptor_path()}};
  EXPECT_THAT([&] { return PreparedTradeFile(input); }, throws_input_error("is earlier than the last time"));
}

TEST(FileSequenceTest, ReadsABinaryFileFromAPipe) {
  const std::string data = convert_to_binary(kHeader + "A,buy,1,5\n");
  std::array<int, 2> ends{};
  ASSERT_EQ(pipe(ends.data()), 0);
  ASSERT_EQ(write(ends[1], data.data(), data.size()), std::ssize(data));
  close(ends[1]);
  const PreparedTradeFile prepared({{fmt::format("/proc/self/fd/{}", ends[0])}, {}});
  EXPECT_EQ(read_contents(File::open_for_reading(prepared.get_path())), data);
  close(ends[0]);
}

TEST(FileSequenceTest, ChecksTimesAccountsAndCurrenciesAcrossFiles) {
  const std::string header = "date,account," + kHeader;
  const auto convert_after_first = [&](const std::string& row) {
    return [&header, row] { convert_texts({header + "2031-01-02,7,A,buy,1,$5\n", header + row}); };
  };
  EXPECT_NO_THROW(convert_after_first("2031-01-03,7,A,buy,1,$5\n")());
  EXPECT_THAT(convert_after_first("2031-01-01,7,A,buy,1,$5\n"), throws_input_error("from the oldest to the newest"));
  EXPECT_THAT(convert_after_first("2031-01-03,8,A,buy,1,$5\n"), throws_input_error("--account-column"));
  EXPECT_THAT(convert_after_first("2031-01-03,7,A,buy,1,€5\n"), throws_input_error("is not in $"));
  EXPECT_THAT(convert_after_first("2031-01-03,7,a,buy,1,$5\n"), throws_input_error("--symbol-case"));
}

TEST(FileSequenceTest, ReversesEachFileAndKeepsTheOrderOfTheFiles) {
  constexpr int kRowCount = 70'000;
  std::vector<std::string> texts{kHeader, kHeader};
  std::vector<Event> expected;
  for (int row = 0; row < 2 * kRowCount; ++row) {
    const int quantity = 2 * kRowCount - 1 - row;
    texts[quantity / kRowCount] += fmt::format("A,buy,{},1\n", quantity);
    expected.push_back(make_trade(row, 1));
  }
  EXPECT_TRUE(convert_texts(texts, {.row_order = RowOrder::kReverse}).events == expected);
}

TEST(FileSequenceTest, RefusesOptionsThatABinaryFileCannotObey) {
  const std::string data = convert_to_binary(kHeader + "A,buy,1,5\n");
  const File file = make_temporary_file(data);
  for (const CsvOptions& options : std::vector<CsvOptions>{
           {.account_column = "account"}, {.row_order = RowOrder::kReverse}, {.filters = {{"side", "buy"}}}}) {
    EXPECT_THROW(convert_text(data, options), InputError);
    EXPECT_THROW(PreparedTradeFile({{file.get_descriptor_path()}, options}), InputError);
  }
}

TEST(FileSequenceTest, KeepsStoredSymbolsThatDifferInCase) {
  const CsvOptions options{.symbol_case = SymbolCase::kDistinct};
  const std::string first = convert_to_binary(kHeader + "a,buy,1,5\nA,buy,1,5\n", options);
  const std::string second = convert_to_binary(kHeader + "a,buy,2,5\nA,buy,2,5\n", options);
  EXPECT_THAT(convert_texts({first, second}).book_names, ElementsAre("a", "A"));
}

}  // namespace
}  // namespace rankscan::replay
