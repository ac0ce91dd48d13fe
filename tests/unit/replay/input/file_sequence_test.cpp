// Several files, compressed files and binary files as one input.
#include <fmt/format.h>
#include <unistd.h>
#include <zlib.h>
#include <zstd.h>

#include <array>

#include "replay/input/conversion.hpp"
#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

using testing::ElementsAre;

const std::string kHeader = "symbol,side,quantity,price\n";

std::string read_contents(const File& file) {
  std::string contents(file.get_size(), '\0');
  contents.resize(file.read_at(0, std::as_writable_bytes(std::span(contents))));
  return contents;
}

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

std::string convert_to_binary(const std::string& text, const CsvOptions& options = {}) {
  const PreparedTradeFile prepared({{make_temporary_file(text).get_descriptor_path()}, options});
  return read_contents(File::open_for_reading(prepared.get_path()));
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
