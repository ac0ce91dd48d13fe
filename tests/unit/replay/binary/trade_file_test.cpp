#include "replay/input/binary/trade_file.hpp"
#include "replay/migration/chained_fingerprint.hpp"

#include <set>
#include <system_error>

#include "replay/event_source.hpp"
#include "replay/kernel/step_kernel.hpp"
#include "replay/sequential_replay.hpp"
#include "unit/replay/binary/stored_input.hpp"

namespace rankscan::replay::stored_input {
namespace {

File write_numbered_file(std::uint64_t event_count) {
  return write_temporary_trade_file(make_numbered_producer(event_count));
}

File write_events(const std::vector<Event>& events, const std::vector<std::string>& book_names = {"A"}) {
  return write_temporary_trade_file([&](const BatchSink& sink) {
    sink({0, events});
    return InputMetadata{book_names};
  });
}

void read_file(const File& file) {
  TradeFile trades(file.get_descriptor_path());
  read_whole_input(trades);
}

std::uint64_t get_fingerprint(const File& file) {
  return TradeFile(file.get_descriptor_path()).get_summary().fingerprint;
}

TEST(TradeFileTest, ReadsEventsAndAnnotationsInAnyOrder) {
  const File file = write_numbered_file(40'000);
  TradeFile trades(file.get_descriptor_path());
  expect_metadata(trades);
  for (const EventRange range :
       {EventRange{100, 140}, {110, 120}, {99, 101}, {4095, 4097}, {0, 40'000}, {39'999, 40'000}}) {
    expect_numbered_events(trades, range);
    EXPECT_EQ(trades.read_annotations(range), make_numbered_batch(range).annotations);
  }
  EXPECT_THROW(static_cast<void>(trades.read_events({39'999, 40'001})), std::out_of_range);
}

TEST(TradeFileTest, ABatchWithoutAnnotationsGetsDefaultOnes) {
  const File file = write_temporary_trade_file([](const BatchSink& sink) {
    sink({0, {Event{}}});
    sink(make_numbered_batch({1, 2}));
    sink({2, {Event{}}});
    return make_metadata();
  });
  const EventAnnotations annotations = TradeFile(file.get_descriptor_path()).read_annotations({0, 3});
  EXPECT_THAT(annotations.source_rows, testing::ElementsAre(SourceRow{}, SourceRow{0, 3}, SourceRow{}));
  ASSERT_EQ(annotations.keys.size(), 3U);
  EXPECT_THAT((std::array{annotations.keys[0], annotations.keys[1], annotations.keys[2]}),
              testing::ElementsAre("", "T1", ""));
}

TEST(TradeFileTest, EventsAreReadWithoutTheirAnnotations) {
  File file = write_numbered_file(1000);
  flip_bit(file, 8 * (read_header<TradeFileHeader>(file).segments.index_offset - 1));
  TradeFile trades(file.get_descriptor_path());
  expect_numbered_events(trades, {0, 1000});
  EXPECT_THAT([&] { return trades.read_annotations({0, 1}); }, throws_input_error("the annotation block"));
}

TEST(TradeFileTest, AGeneratedEventTakesAtMostTenBytes) {
  constexpr std::uint64_t kEventCount = 50'000;
  for (const std::uint32_t book_count : {8, 4096}) {
    const File file = write_temporary_trade_file([&](const BatchSink& sink) {
      const auto reader = open_event_reader({.event_count = kEventCount, .book_count = book_count});
      reader->copy_batches({0, kEventCount}, sink);
      return reader->read_metadata();
    });
    EXPECT_LE(file.get_size(), 10 * kEventCount);
  }
}

TEST(TradeFileTest, FingerprintCoversEventsFeesAndSymbolsButNoAnnotation) {
  const std::vector<Event> events = make_numbered_batch({0, 3}).events;
  EXPECT_EQ(get_fingerprint(write_numbered_file(3)), get_fingerprint(write_events(events, {"A", "BB", "C"})));
  EXPECT_NE(get_fingerprint(write_numbered_file(3)), get_fingerprint(write_events(events, {"AB", "B", "C"})));
  std::set<std::uint64_t> fingerprints;
  for (const Event& event : {Event{1, 1},
                             {2, 1},
                             {1, 1, 65'536},
                             {1, 1, 0, EventKind::kTrade, FeeKind::kRefunded},
                             {1, 1, 0, EventKind::kTrade, FeeKind::kDeclared, 0},
                             {1, 1, 0, EventKind::kTrade, FeeKind::kDeclared, 1}}) {
    EXPECT_TRUE(fingerprints.insert(get_fingerprint(write_events({event}))).second);
  }
}

// The values are those of format version 7.
TEST(TradeFileTest, FingerprintsOfEarlierVersionsAreKept) {
  for (const auto& [event_count, expected] : {std::pair<std::uint64_t, std::uint64_t>{0, 0xee4565586ee8310c},
                                              {16'384, 0x1e4480d2d564ef1a},
                                              {40'000, 0x08b0b5684f34d2ef}}) {
    const auto reader = open_event_reader({.event_count = event_count});
    EXPECT_EQ(compute_chained_fingerprint(*reader), expected);
  }
}

TEST(TradeFileTest, TheFingerprintDependsOnTheOrderOfTheEventsAndNotOnTheirDivision) {
  const auto reader = open_event_reader({.event_count = 40'000});
  const std::vector<std::string>& names = reader->get_summary().book_names;
  std::vector<Event> events = list_all_events(*reader);
  const std::uint64_t expected = get_fingerprint(write_events(events, names));
  EXPECT_EQ(expected, 8339792722375945575U);  // Stored runs depend on the value.
  for (const std::size_t first_count : {0, 1, 12'345, 40'000}) {
    Fingerprinter first;
    Fingerprinter second;
    first.append_events(std::span(events).first(first_count));
    second.append_events(std::span(events).subspan(first_count));
    first.append_range(second);
    EXPECT_EQ(first.finish_events(names), expected);
  }
  std::swap(events[7], events[30'007]);
  EXPECT_NE(get_fingerprint(write_events(events, names)), expected);
}

TEST(TradeFileTest, TheKernelAndTheSequentialReplayCountStoredFees) {
  const Event purchase{10 * kQuantityScale, 100 * kPriceScale};
  const std::vector<Event> pattern{purchase,
                                   {-purchase.quantity, purchase.price, 0, EventKind::kTrade, FeeKind::kRefunded},
                                   {purchase.quantity, purchase.price, 0, EventKind::kTrade, FeeKind::kDeclared, 750},
                                   {purchase.quantity, purchase.price, 0, EventKind::kTrade, FeeKind::kDeclared, -50},
                                   {purchase.quantity, purchase.price, 0, EventKind::kTrade, FeeKind::kDeclared, 0}};
  std::vector<Event> events;
  for (int repetition = 0; repetition < 30; ++repetition) events.insert(events.end(), pattern.begin(), pattern.end());
  const File file = write_events(events);
  const InputConfig config{.trade_file = file.get_descriptor_path(), .fee_rate = {10'000}};
  const Snapshot expected = replay_sequentially(config);
  EXPECT_EQ(expected.books[0][kFees], Int128{30} * 700 * kQuantityScale);

  StepKernel kernel(config);
  std::vector<AffineMap> state;
  load_initial_value({.books = {{}}}, state);
  EXPECT_EQ(kernel.replay_events({0, events.size()}, {&config.fee_rate, 1}, state, nullptr), expected.digest);
  // A surcharge of 1 basis point applies only to the computed fees, and is not refunded.
  AffineMap map;
  kernel.fold_events({0, events.size()}, std::array{FeeRate{20'000}}, {&map, 1});
  EXPECT_EQ(map.translation[kFees],
            expected.books[0][kFees] + 30 * compute_fee(purchase.quantity, purchase.price, {10'000}));
}

TEST(TradeFileTest, DetectsEveryTruncation) {
  File file = write_numbered_file(3);
  while (file.get_size() > 0) {
    file.truncate(file.get_size() - 1);
    EXPECT_THAT([&] { return TradeFile(file.get_descriptor_path()); }, throws_input_error("is truncated"));
  }
}

TEST(TradeFileTest, DetectsTruncationAfterOpening) {
  File file = write_numbered_file(3);
  TradeFile trades(file.get_descriptor_path());
  file.truncate(sizeof(TradeFileHeader) + 1);
  EXPECT_THAT([&] { return trades.read_events({0, 3}); }, throws_input_error("is truncated"));
}

TEST(TradeFileTest, DetectsEveryFlippedBit) {
  File file = write_numbered_file(3);
  for (std::uint64_t bit = 0; bit < 8 * file.get_size(); ++bit) {
    flip_bit(file, bit);
    EXPECT_THROW(read_file(file), InputError) << "bit " << bit;
    flip_bit(file, bit);
  }
}

TEST(TradeFileTest, DetectsASegmentAtAnotherIndex) {
  File file = write_numbered_file(2 * kMaxSegmentEventCount);
  const std::uint64_t index_offset = read_header<TradeFileHeader>(file).segments.index_offset;
  std::array<std::byte, sizeof(SegmentEntry)> entry{};
  read_exactly(file, index_offset, entry);
  file.write_at(index_offset + entry.size(), entry);
  EXPECT_THAT([&] { read_file(file); }, throws_input_error("the index entry of events 4096 to 8191"));
}

TEST(TradeFileTest, RejectsABookOutsideTheSymbolTableAndValuesThatTheKindDoesNotAllow) {
  for (const Event& event :
       {Event{1, 1, 1}, Event{INT64_MIN, 1}, Event{1, INT64_MIN}, Event{1, 1, 0, EventKind::kFinancing},
        Event{0, 0, 0, EventKind::kSplit}, Event{-2, 0, 0, EventKind::kSplit}, Event{2, 1, 0, EventKind::kSplit},
        Event{0, -1, 0, EventKind::kFeeSettlement}, Event{1, 1, 0, EventKind::kCloseOut},
        Event{1, 1, 0, EventKind::kTrade, FeeKind::kDeclared, INT64_MIN}}) {
    const File file = write_events({{-INT64_MAX, INT64_MAX}, event});
    EXPECT_THAT([&] { read_file(file); }, throws_input_error("events 0 to 1 is invalid"));
  }
}

TEST(TradeFileTest, RefusesTheUnreleasedVersion8) {
  File file = write_numbered_file(3);
  auto header = read_header<TradeFileHeader>(file);
  header.format.version = 8;
  write_header(file, header);
  EXPECT_THAT([&] { read_file(file); }, throws_input_error("unreleased format version 8; convert it again"));
}

TEST(TradeFileTest, NamesAnInterruptedConversion) {
  File file = make_temporary_file("");
  TradeFileWriter(file).append_batch(make_numbered_batch({0, 20'000}));
  EXPECT_THAT([&] { read_file(file); }, throws_input_error("is incomplete"));
}

TEST(TradeFileTest, ReportsAFullDisk) {
  File file = File::open_for_writing("/dev/full");
  EXPECT_THAT([&] { TradeFileWriter(file).finish({}); },
              testing::ThrowsMessage<std::system_error>(testing::HasSubstr("No space left")));
}

}  // namespace
}  // namespace rankscan::replay::stored_input
