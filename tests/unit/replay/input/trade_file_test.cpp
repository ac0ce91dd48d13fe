#include "replay/input/binary/trade_file.hpp"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <system_error>

#include "replay/input/binary/trade_file_writer.hpp"
#include "replay/input/input_error.hpp"
#include "unit/replay/input/temporary_file.hpp"

namespace rankscan::replay {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Event make_event(std::uint64_t index) {
  const auto value = static_cast<std::int64_t>(index);
  return {.quantity = -value, .price = 3 * value + 1, .book = static_cast<std::uint32_t>(index % 2)};
}

File write_file(std::uint64_t event_count, const std::vector<std::string>& symbols = {"A", "BB"}) {
  File file = make_temporary_file("");
  TradeFileWriter writer(&file);
  for (std::uint64_t index = 0; index < event_count; ++index) {
    writer.append_events(std::array{make_event(index)});
  }
  writer.finish(symbols);
  return file;
}

void read_all_events(const File& file) {
  TradeFile trades(file.get_descriptor_path());
  trades.copy_events({0, trades.get_summary().event_count}, [](std::span<const Event>) {});
}

TEST(TradeFileTest, ReadsRangesInAnyOrder) {
  const File file = write_file(40'000);
  TradeFile trades(file.get_descriptor_path());
  EXPECT_THAT(trades.get_summary().book_names, testing::ElementsAre("A", "BB"));
  for (const auto& [begin, end] : std::vector<std::pair<std::uint64_t, std::uint64_t>>{
           {7, 7}, {100, 140}, {110, 120}, {99, 101}, {0, 40'000}, {40'000, 40'000}}) {
    std::uint64_t index = begin;
    trades.copy_events({begin, end}, [&](std::span<const Event> events) {
      for (const Event& event : events) ASSERT_EQ(event, make_event(index++));
    });
    EXPECT_EQ(index, end);
  }
  EXPECT_THROW(static_cast<void>(trades.read_events({39'999, 40'001})), std::out_of_range);
}

TEST(TradeFileTest, FingerprintCoversEventsAndSymbols) {
  const auto get_fingerprint = [](const File& file) {
    return TradeFile(file.get_descriptor_path()).get_summary().fingerprint;
  };
  EXPECT_EQ(get_fingerprint(write_file(3)), get_fingerprint(write_file(3)));
  EXPECT_NE(get_fingerprint(write_file(3)), get_fingerprint(write_file(4)));
  EXPECT_NE(get_fingerprint(write_file(3)), get_fingerprint(write_file(3, {"AB", "B"})));
}

TEST(TradeFileTest, DetectsEveryTruncation) {
  File file = write_file(3);
  while (file.get_size() > 0) {
    file.truncate(file.get_size() - 1);
    EXPECT_THAT([&] { read_all_events(file); }, ThrowsMessage<InputError>(HasSubstr("is truncated")));
  }
}

TEST(TradeFileTest, DetectsTruncationAfterOpening) {
  File file = write_file(3);
  TradeFile trades(file.get_descriptor_path());
  file.truncate(sizeof(TradeFileHeader) + 1);
  EXPECT_THAT([&] { return trades.read_events({0, 3}); }, ThrowsMessage<InputError>(HasSubstr("is truncated")));
}

TEST(TradeFileTest, DetectsEveryFlippedBit) {
  File file = write_file(3);
  for (std::uint64_t bit = 0; bit < 8 * file.get_size(); ++bit) {
    std::array<std::byte, 1> original{};
    ASSERT_EQ(file.read_at(bit / 8, original), 1U);
    file.write_at(bit / 8, std::array{original[0] ^ std::byte{1} << bit % 8});
    EXPECT_THROW(read_all_events(file), InputError) << "bit " << bit;
    file.write_at(bit / 8, original);
  }
}

TEST(TradeFileTest, DetectsAnEventAtAnotherIndex) {
  File file = write_file(3);
  std::array<std::byte, sizeof(StoredEvent)> event{};
  ASSERT_EQ(file.read_at(sizeof(TradeFileHeader), event), event.size());
  file.write_at(sizeof(TradeFileHeader) + 2 * event.size(), event);
  EXPECT_THAT([&] { read_all_events(file); }, ThrowsMessage<InputError>(HasSubstr("event 2")));
}

TEST(TradeFileTest, RejectsABookOutsideTheSymbolTable) {
  EXPECT_THAT([] { read_all_events(write_file(2, {"A"})); }, ThrowsMessage<InputError>(HasSubstr("event 1")));
}

TEST(TradeFileTest, RejectsValuesThatTheKindDoesNotAllow) {
  for (const Event& event :
       {Event{INT64_MIN, 1}, Event{1, INT64_MIN}, Event{1, 1, 0, EventKind::kFinancing},
        Event{0, 0, 0, EventKind::kSplit}, Event{-2, 0, 0, EventKind::kSplit}, Event{2, 1, 0, EventKind::kSplit},
        Event{0, -1, 0, EventKind::kFeeSettlement}, Event{1, 1, 0, EventKind::kCloseOut}}) {
    File file = make_temporary_file("");
    TradeFileWriter writer(&file);
    writer.append_events(std::array{Event{-INT64_MAX, INT64_MAX}, event});
    writer.finish({"A"});
    EXPECT_THAT([&] { read_all_events(file); }, ThrowsMessage<InputError>(HasSubstr("event 1 is invalid")));
  }
}

TEST(TradeFileTest, ReportsAFullDisk) {
  File file = File::open_for_writing("/dev/full");
  EXPECT_THAT([&] { TradeFileWriter(&file).finish({}); }, ThrowsMessage<std::system_error>(HasSubstr("No space left")));
}

}  // namespace
}  // namespace rankscan::replay
