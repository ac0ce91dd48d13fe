// A reader returns the events of the input that it opened, or fails, whatever happens to the files meanwhile.
#include <chrono>

#include "harness/subprocess.hpp"
#include "replay/event_source.hpp"
#include "replay/input/binary/trade_file.hpp"
#include "replay/input/conversion.hpp"
#include "replay/migration/chained_fingerprint.hpp"
#include "replay/migration/legacy_trade_file.hpp"
#include "unit/replay/binary/stored_input.hpp"

namespace rankscan::replay::stored_input {
namespace {

constexpr std::uint64_t kEventCount = 8 * kMaxSegmentEventCount + 5;

// All quantities below 100 have encodings of the same size.
Event make_trade(std::int64_t quantity) { return {quantity, 1}; }

class ChangedInputTest : public testing::Test {
 protected:
  [[nodiscard]] std::filesystem::path make_path() { return directory_.get_path() / std::to_string(path_count_++); }

  std::filesystem::path write_file(std::int64_t quantity) {
    std::filesystem::path path = make_path();
    const auto produce_events = [&](const BatchSink& sink) {
      sink({0, std::vector(kEventCount, make_trade(quantity))});
      return InputMetadata{{"A"}};
    };
    write_trade_file(produce_events, path);
    return path;
  }

  // Its modification time is in the past, as that of a file from an earlier release is.
  std::filesystem::path write_version_2_file(std::int64_t quantity) {
    std::filesystem::path path = make_path();
    const std::string symbols = "\1A";
    const std::array events{make_trade(quantity)};
    ChainedFingerprinter fingerprinter;
    fingerprinter.append_events(events);
    File file = File::create_new(path);
    write_header(file, LegacyTradeFileHeader{.format = {kTradeFileMagic, 2},
                                             .symbol_table_bytes = 2,
                                             .event_count = 1,
                                             .fingerprint = fingerprinter.finish_events(std::array{std::string("A")}),
                                             .symbol_table_checksum = hash_bytes(std::as_bytes(std::span(symbols)))});
    const std::vector<CanonicalEvent> stored = canonicalize_group(events, 0);
    file.write_at(file.get_size(), std::as_bytes(std::span(stored)));
    file.write_at(file.get_size(), std::as_bytes(std::span(symbols)));
    std::filesystem::last_write_time(path, old_time_);
    return path;
  }

 private:
  test::TemporaryDirectory directory_;
  int path_count_ = 0;
  std::filesystem::file_time_type old_time_ = std::chrono::file_clock::now() - std::chrono::hours(1);
};

TEST_F(ChangedInputTest, EventsOfAnotherFileAreInvalidWhereverTheOverwriteBegins) {
  const std::uint64_t index_offset =
      read_header<TradeFileHeader>(File::open_for_reading(write_file(1))).segments.index_offset;
  for (const std::size_t offset : {std::size_t{0}, sizeof(TradeFileHeader), index_offset - 2}) {
    const std::filesystem::path path = write_file(1);
    TradeFile unused_reader(path);
    TradeFile used_reader(path);
    EXPECT_EQ(used_reader.read_events({0, 1}).front(), make_trade(1));
    overwrite_file(path, write_file(2), offset);
    EXPECT_THAT([&] { list_all_events(unused_reader); }, throws_input_error("overwritten")) << offset;
    EXPECT_THAT([&] { list_all_events(used_reader); }, throws_input_error("overwritten")) << offset;
  }
}

TEST_F(ChangedInputTest, AnInterruptedOverwriteLeavesAnInvalidFile) {
  const std::filesystem::path path = write_file(2);
  const TradeFileHeader header = read_header<TradeFileHeader>(File::open_for_reading(path));
  overwrite_file(path, write_file(1), header.segments.index_offset / 2);
  EXPECT_THAT([&] { return TradeFile(path); }, throws_input_error("is corrupt"));
}

TEST_F(ChangedInputTest, AnOverwriteOfAVersion2FileIsDetected) {
  const std::filesystem::path path = write_version_2_file(1);
  TradeFile reader(path);
  overwrite_file(path, write_version_2_file(2), sizeof(LegacyTradeFileHeader));
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT([&] { list_all_events(reader); }, throws_input_error("was modified while it was being read"));
  }
}

TEST_F(ChangedInputTest, AnEarlierOverwriteOfAVersion2FileIsDetected) {
  const std::filesystem::path path = write_version_2_file(1);
  overwrite_file(path, write_version_2_file(2), sizeof(LegacyTradeFileHeader));
  EXPECT_THAT([&] { return check_stored_input({{path}}); }, throws_input_error("do not match its fingerprint"));
  EXPECT_THAT(
      [&] {
        return TemporaryTradeFile({{path, write_file(3)}});
      },
      throws_input_error("do not match its fingerprint"));
}

TEST_F(ChangedInputTest, AnOverwriteThatRestoresTheModificationTimeIsDetected) {
  const std::filesystem::path path = write_version_2_file(1);
  const auto modification_time = std::filesystem::last_write_time(path);
  const File file = File::open_for_reading(path);
  const std::int64_t change_ns = file.get_times().change_ns;
  TradeFile reader(path);
  overwrite_file(path, write_version_2_file(2), 0);
  ASSERT_TRUE(test::wait_until([&] {
    std::filesystem::last_write_time(path, modification_time);
    return file.get_times().change_ns != change_ns;
  }));
  EXPECT_THAT([&] { list_all_events(reader); }, throws_input_error("was modified while it was being read"));
}

TEST_F(ChangedInputTest, AnOpenFileSurvivesItsReplacementButIsNotOpenedAgain) {
  for (const std::filesystem::path& path : {write_file(1), write_version_2_file(1)}) {
    const InputConfig config{.trade_file = path, .input_id = get_input_id(check_stored_input({{path}}))};
    const std::unique_ptr<EventReader> reader = open_event_reader(config);
    std::filesystem::rename(write_file(2), path);
    EXPECT_EQ(reader->read_events({0, 1}).front(), make_trade(1));
    EXPECT_THAT([&] { return open_event_reader(config); },
                throws_input_error("was replaced after this command started"));
  }
}

// With many shards the reader opens a shard again for each read.
}  // namespace
}  // namespace rankscan::replay::stored_input
