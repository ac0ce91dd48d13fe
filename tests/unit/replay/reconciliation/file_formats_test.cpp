// Plain, compressed and binary files as one input.
#include <fmt/format.h>
#include <unistd.h>
#include <zlib.h>
#include <zstd.h>

#include <array>

#include "unit/replay/input/temporary_file.hpp"
#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

using testing::ElementsAre;

const std::string kHeader = "symbol,side,quantity,price\n";

std::string compress_gzip(const std::string& text) {
  const File file = make_temporary_file("");
  gzFile stream = gzopen(file.get_descriptor_path().c_str(), "w1");
  gzwrite(stream, text.data(), static_cast<unsigned>(text.size()));
  gzclose(stream);
  std::string data(file.get_size(), '\0');
  data.resize(file.read_at(0, std::as_writable_bytes(std::span(data))));
  return data;
}

std::string compress_zstd(const std::string& text) {
  std::string data(ZSTD_compressBound(text.size()), '\0');
  ZSTD_CCtx* const context = ZSTD_createCCtx();
  ZSTD_CCtx_setParameter(context, ZSTD_c_checksumFlag, 1);
  data.resize(ZSTD_compress2(context, data.data(), data.size(), text.data(), text.size()));
  ZSTD_freeCCtx(context);
  return data;
}

std::vector<Event> convert_text(const std::string& text) { return convert_events({text}); }

std::string store_text(const std::string& text) { return store_files({text}); }

void expect_message(const std::string& text, const std::string& message) {
  EXPECT_THAT([&] { convert_text(text); }, testing::ThrowsMessage<InputError>(testing::HasSubstr(message)));
}

TEST(FileFormats, JoinsFilesOfEveryFormatAndSharesTheirBooks) {
  const ConvertedFiles result = convert_files(
      {kHeader + "A,buy,1,5\n", compress_gzip("Px;Qty;Ticker\n5,0;-2;B\n5;3;A\n"),
       store_text(kHeader + "C,buy,4,5\nA,buy,5,5\n"), kHeader, compress_zstd(store_text(kHeader + "B,buy,6,5\n"))});
  EXPECT_THAT(result.metadata.book_names, ElementsAre("A", "B", "C"));
  EXPECT_THAT(result.batch.events,
              ElementsAre(make_whole_trade(1, 5, 0), make_whole_trade(-2, 5, 1), make_whole_trade(3, 5, 0),
                          make_whole_trade(4, 5, 2), make_whole_trade(5, 5, 0), make_whole_trade(6, 5, 1)));
}

TEST(FileFormats, ReadsAllFramesOfALongCompressedFile) {
  std::string rows;
  for (int row = 0; row < 80'000; ++row) {
    rows += fmt::format("A,buy,{},{}\n", row, row * 7919 % 100'003);
  }
  const std::vector<Event> expected = convert_text(kHeader + rows + rows);
  for (const auto compress : {compress_gzip, compress_zstd}) {
    EXPECT_TRUE(convert_text(compress(kHeader + rows) + compress("") + compress(rows)) == expected);
  }
}

TEST(FileFormats, DetectsEveryTruncationAndCorruptionOfACompressedFile) {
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

TEST(FileFormats, ACompressedFileMayBeTruncatedAfterAMember) {
  for (const auto compress : {compress_gzip, compress_zstd}) {
    const std::string first_member = compress(kHeader + "A,buy,1,18");
    EXPECT_THAT(convert_text(first_member + compress("7\n")), ElementsAre(make_whole_trade(1, 187)));
    expect_message(first_member, "the last row has no line end");
    EXPECT_EQ(convert_events({first_member}, {.allows_missing_line_end = true}).size(), 1);
  }
}

TEST(FileFormats, ACompressedFileHasCommentsWithQuotes) {
  const std::string text = kHeader + "# 5\" disk\n\"A\",buy,1,5\n  #,\"\n\"A\",buy,2,5\n";
  for (std::size_t chunk_bytes = 1; chunk_bytes < 40; chunk_bytes += 3) {
    EXPECT_THAT(
        convert_files({compress_zstd(text)}, {.comment_prefix = "#"}, {.thread_count = 1, .chunk_bytes = chunk_bytes})
            .batch.events,
        ElementsAre(make_whole_trade(1, 5), make_whole_trade(2, 5)));
  }
}

TEST(FileFormats, GzipDataMayEndWithZerosButNotContinueAfterThem) {
  const std::string padded = compress_gzip(kHeader + "A,buy,1,5\n") + std::string(300'000, '\0');
  EXPECT_THAT(convert_text(padded), ElementsAre(make_whole_trade(1, 5)));
  expect_message(padded + compress_gzip("A,buy,2,5\n"), "continues after zero bytes");
}

TEST(FileFormats, ReadsAZstdFrameWithALongWindow) {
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
  EXPECT_THAT(convert_text(frame + text), ElementsAre(make_whole_trade(1, 5)));
}

TEST(FileFormats, NamesAForeignFormatAndACommandThatPipesItIn) {
  const std::string rest(600, '\0');
  for (const auto& [start, name, command] : std::vector<std::array<std::string, 3>>{
           {"ARROW1", "an Arrow file", "ipc.open_file"},
           {"\xFF\xFF\xFF\xFF", "an Arrow stream", "ipc.open_stream"},
           {"PK\3\4", "a zip archive", "<(unzip -p FILE)"},
           {"PK\3\4[Content_Types].xml", "a spreadsheet", "save it as CSV"},
           {"\3757zXZ", "xz", "<(xz -dc FILE)"},
           {"BZh91AY&SY", "bzip2", "<(bzip2 -dc FILE)"},
           {std::string(257, 'x') + "ustar", "a tar archive", "<(tar -xOf FILE)"}}) {
    expect_message(start + rest, name);
    expect_message(compress_gzip(start + rest), command);
  }
  expect_message(compress_gzip("PAR1\x15" + rest), "Parquet is read only");
}

TEST(FileFormats, ARepeatedFileIsRefusedInEveryFormat) {
  const std::string text = kHeader + "A,buy,10,5\nA,sell,4,6\n";
  for (const std::string& copy : {text, compress_zstd(text), store_text(text)}) {
    expect_refusal({text, kHeader + "B,buy,1,1\n", kHeader, copy}, "has the same events as");
    EXPECT_EQ(convert_events({text, copy}, with_policy(DuplicatePolicy::kKeep)).size(), 4);
  }
}

TEST(FileFormats, ReadsABinaryFileFromAPipe) {
  const std::string data = store_text(kHeader + "A,buy,1,5\n");
  std::array<int, 2> descriptors{};
  ASSERT_EQ(::pipe(descriptors.data()), 0);
  const FileDescriptor read_end(descriptors[0]);
  ASSERT_EQ(::write(descriptors[1], data.data(), data.size()), std::ssize(data));
  ::close(descriptors[1]);
  EXPECT_EQ(store_input({{fmt::format("/proc/self/fd/{}", descriptors[0])}}), data);
}

TEST(FileFormats, AConversionNeverOverwritesOrLeavesAPartialOutput) {
  const InputDirectory directory;
  const std::string output_path = directory.get_path("output");
  const auto convert_to_output = [&](const std::vector<std::string>& texts) {
    return write_trade_file(std::bind_front(read_trade_input, TradeInput{directory.write_files(texts)}), output_path);
  };
  const std::string text = kHeader + "A,buy,1,1\n";
  EXPECT_THROW(convert_to_output({text, text}), InputError);
  EXPECT_FALSE(std::filesystem::exists(output_path));
  const EventSummary summary = convert_to_output({text});
  EXPECT_THROW(convert_to_output({kHeader}), std::system_error);
  EXPECT_EQ(open_stored_events(output_path)->get_summary().fingerprint, summary.fingerprint);
}

}  // namespace
}  // namespace rankscan::replay::test
