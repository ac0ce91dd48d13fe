#include "replay/output/record_codec.hpp"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <fstream>
#include <limits>
#include <random>

#include "binary/random_events.hpp"
#include "binary/stored_input.hpp"
#include "replay/output/extent_writer.hpp"

namespace rankscan::replay {
namespace {

using stored_input::throws_input_error;
using Extent = std::vector<std::byte>;

// Reads a copy without spare capacity, so that a sanitizer sees any read past the end.
std::vector<Record> decode_extent(RecordDecoder& decoder, Bytes extent, std::optional<std::uint64_t> offset = {}) {
  const std::vector copy(extent.begin(), extent.end());
  std::vector<Record> records;
  decoder.begin_extent(copy, offset);
  while (const std::optional<DecodedRun> run = decoder.decode_run()) {
    std::ranges::copy(run->records, std::back_inserter(records));
  }
  EXPECT_EQ(records.size(), decoder.get_record_count());
  return records;
}

Extent encode_extent(ExtentHeader header, std::span<const ListedBook> books, std::span<const Event> events,
                     std::span<const Record> records) {
  header.record_count = records.size();
  header.digest = hash_records(records, header.first_offset);
  Extent extent(1);
  encode_extent_start(header, books, extent);
  append_event_run(events, extent);
  return extent;
}

class ExtentOutput final : public StepOutput {
 public:
  [[nodiscard]] bool is_stored() const override { return true; }
  void append_bytes(Bytes bytes) override { extent.insert(extent.end(), bytes.begin(), bytes.end()); }
  void add_to_digest(std::uint64_t /*value*/) noexcept override {}

  Extent extent;
};

struct StoredReplay {
  std::vector<Extent> extents;
  std::uint64_t record_count = 0;
  std::uint64_t byte_count = 0;
};

// Checks that each extent decodes to the kernel's records. Each step gives every third book another fee rate.
StoredReplay store_replay(const InputConfig& config, std::uint64_t step_count, std::uint32_t partition_count,
                          std::uint32_t group_length, bool has_surcharge = false) {
  StepKernel kernel(config);
  EventSource& source = kernel.get_source();
  const Partition partition = source.make_partition(step_count, partition_count);
  std::vector<AffineMap> maps;
  load_initial_value({.books = source.get_opening_books()}, maps);
  const std::span state(maps);
  ExtentWriter writer;
  RecordDecoder decoder;
  StoredReplay stored;
  for (std::uint64_t position = 0; position < step_count * partition_count; ++position) {
    const StepContext context{position / partition_count, position % partition_count};
    std::vector<FeeRate> rates(has_surcharge ? maps.size() : 1, config.fee_rate);
    for (std::size_t book = context.step % 3; has_surcharge && book < rates.size(); book += 3)
      rates[book].numerator += 777;
    const auto first = static_cast<std::uint32_t>(context.partition / group_length * group_length);
    const ExtentEvents events =
        find_extent_events(partition, context, partition.get_range(context.step, context.partition),
                           {first, std::min(first + group_length, partition_count)});
    std::vector<Record> records;
    ExtentOutput output;
    writer.begin_extent(source, events, config.fee_rate, rates, state);
    const std::uint64_t digest = kernel.replay_events(events.events, rates, state, &records);
    writer.end_extent(source, stored.record_count += records.size(), digest, output);
    if (events.begins_group) decoder = {};
    EXPECT_TRUE(decode_extent(decoder, output.extent) == records) << position;
    stored.byte_count += output.extent.size();
    stored.extents.push_back(std::move(output.extent));
  }
  return stored;
}

TEST(RecordCodec, DecodesToTheKernelsRecordsForAnyEventsBooksAndGroups) {
  std::mt19937_64 random(1);
  const File opening_file = make_temporary_file("symbol,position,cash,fees\nX,1,2,3\nB2,-4.5,6,0.7\n");
  std::set<std::byte> forms;
  for (int trial = 0; trial < 150 && !HasFailure(); ++trial) {
    SCOPED_TRACE(trial);
    const std::size_t book_count = 1 + random() % (trial % 10 == 0 ? 2000 : 20);
    EventBatch batch;
    InputMetadata metadata;
    while (metadata.book_names.size() < book_count)
      metadata.book_names.push_back(fmt::format("B{}", metadata.book_names.size()));
    for (std::size_t count = 1 + random() % 3000; count > 0; --count) {
      Event& event = batch.events.emplace_back(draw_event(random, trial % 9, random() % 8 < trial % 8U));
      event.book = static_cast<std::uint32_t>(event.book % book_count);
      event.quantity = event.kind == EventKind::kSplit ? 1 + random() % 16 / 15 : event.quantity % 100'000'000'000;
      event.price %= 100'000'000'000;
    }
    const File file = stored_input::write_temporary_trade_file([&](const BatchSink& sink) {
      sink(batch);
      return metadata;
    });
    const InputConfig config{.trade_file = file.get_descriptor_path(),
                             .fee_rate = {random() % (kFeeRateScale / 2)},
                             .opening_file = trial % 3 == 0 ? opening_file.get_descriptor_path() : ""};
    const auto partition_count = static_cast<std::uint32_t>(1 + random() % 40);
    const auto group_length = static_cast<std::uint32_t>(1 + random() % 8);
    for (const Extent& extent :
         store_replay(config, 1 + random() % 5, partition_count, group_length, trial % 2 == 0).extents) {
      if (!extent.empty()) forms.insert(extent[7]);
    }
  }
  EXPECT_EQ(forms.size(), 3);
}

TEST(RecordCodec, KeepsStatesOfEveryLengthAndExponent) {
  constexpr Int128 kMax = std::numeric_limits<Int128>::max();
  std::vector<Int128> values{0, kMax, -kMax - 1};
  for (unsigned bit = 0; bit < 127; ++bit) {
    for (Int128 value = Int128{1} << bit | 1; value <= kMax / 10; value *= 10)
      values.insert(values.end(), {value, -value});
  }
  RecordDecoder decoder;
  for (const Int128 value : values) {
    const std::vector<Record> records{{0, 0, 0, 0, {value, 0, value}}, {1, 1, 0, 0, {0, value, value}}};
    const std::vector<ListedBook> books{{records[0].state}, {records[1].state}};
    const std::vector<Event> events{{.book = 0}, {.book = 1}};
    ASSERT_TRUE(decode_extent(decoder, encode_extent({}, books, events, records)) == records);
  }
}

TEST(RecordCodec, KeepsEventIndicesAndOffsetsOfEveryLength) {
  RecordDecoder decoder;
  for (unsigned shift = 1; shift < 64; ++shift) {
    const std::uint64_t first_index = (kMaxEventCount - 2) >> (shift - 1);
    const ExtentHeader header{.events = {first_index, first_index + 2}, .first_offset = UINT64_MAX >> shift};
    const std::vector<Record> records{{first_index}, {first_index + 1}};
    const Extent extent = encode_extent(header, std::vector<ListedBook>(1), std::vector<Event>(2), records);
    ASSERT_TRUE(decode_extent(decoder, extent) == records) << shift;
    EXPECT_EQ(decoder.get_first_offset(), header.first_offset);
  }
}

// The bytes are fixed, because a change of the arithmetic would change the records that stored output decodes to.
TEST(RecordCodec, AppliesEachKindOfTradeAsTheFormatSpecifies) {
  const std::vector<Event> events{{},
                                  {.quantity = 150'000'001, .price = -700'000'003},
                                  {.quantity = -2, .price = 3, .fee_kind = FeeKind::kDeclared, .declared_fee = -4},
                                  {.quantity = 10'000, .price = 2, .fee_kind = FeeKind::kRefunded}};
  const std::vector<Record> records{{0, 0, 0, 0, {0, 0, 0}},
                                    {1, 0, 0, 0, {150'000'001, 105'000'001'150'000'003, 26'250'000'287'500}},
                                    {2, 0, 0, 0, {149'999'999, 105'000'001'150'000'009, 26'249'600'287'500}},
                                    {3, 0, 0, 0, {150'009'999, 105'000'001'149'980'009, 26'249'600'287'495}}};
  const Extent extent = encode_extent({.base_fee_rate = {25'000}}, {{{.fee_rate = {25'000}}}}, events, records);
  EXPECT_EQ(fmt::format("{:02x}", fmt::join(extent, "")),
            "9c6082660203d404040000a8c3010002c30132000000000000000000032d000300800f00001c0302000030180d8f0000002071"
            "02001e859cc99b050327b9290000006070929b169ce4a60007");
  RecordDecoder decoder;
  EXPECT_TRUE(decode_extent(decoder, extent) == records);
}

// Extents and groups have the lengths of those of 3 billion events on 4,096 ranks and 64 hosts in 20,000 steps. The
// hash is fixed, because stored output depends on the generator and on the choice of the forms.
TEST(RecordCodec, AGroupStoresEachBooksStateOnce) {
  std::uint64_t hash = 0;
  const auto count_record_bytes = [&](std::uint32_t book_count, std::uint32_t group_length) {
    const InputConfig config{.event_count = 37 * 64 * 30, .seed = 7, .book_count = book_count, .fee_rate = {25'000}};
    const StoredReplay stored = store_replay(config, 30, 64, group_length);
    for (const Extent& extent : stored.extents) hash = hash_bytes(extent, hash);
    return static_cast<double>(stored.byte_count) / static_cast<double>(stored.record_count);
  };
  EXPECT_LE(count_record_bytes(64, 16), 2);
  EXPECT_LE(count_record_bytes(64, 1), 9);
  EXPECT_LE(count_record_bytes(4096, 16), 13);
  EXPECT_EQ(hash, 16987067094411916723U);
}

// The same lengths, with the generated events in a trade file, so that the extents must store them.
TEST(RecordCodec, ARecordWithItsStoredEventTakesAtMost12Bytes) {
  constexpr std::uint32_t kBookCount = 64;
  const EventGenerator generator(7, kBookCount);
  EventBatch batch;
  while (batch.events.size() < 37 * 64 * 30) batch.events.push_back(generator.get_event(batch.events.size()));
  InputMetadata metadata;
  while (metadata.book_names.size() < kBookCount)
    metadata.book_names.push_back(fmt::format("B{}", metadata.book_names.size()));
  const File file = stored_input::write_temporary_trade_file([&](const BatchSink& sink) {
    sink(batch);
    return metadata;
  });
  const StoredReplay stored =
      store_replay({.trade_file = file.get_descriptor_path(), .fee_rate = {25'000}}, 30, 64, 16);
  EXPECT_LE(stored.byte_count, 12 * stored.record_count);
}

TEST(RecordCodec, RefusesAContinuationWithoutItsWholePredecessor) {
  const std::vector<Extent> extents =
      store_replay({.trade_file = "", .event_count = 2000, .book_count = 20}, 1, 16, 16).extents;
  std::vector<Bytes> group;
  std::ranges::copy_if(extents, std::back_inserter(group), [](const Extent& extent) { return !extent.empty(); });
  RecordDecoder decoder;
  EXPECT_THAT([&] { decode_extent(decoder, group[1]); }, throws_input_error("has not been read"));
  decoder.begin_extent(group[0]);
  EXPECT_THAT([&] { decode_extent(decoder, group[1]); }, throws_input_error("has not been read"));
  decode_extent(decoder, group[0]);
  EXPECT_THROW(decode_extent(decoder, group[2]), InputError);
}

TEST(RecordCodec, ReadsAnArrayOfRecordsAndAnEmptyExtent) {
  const std::vector<Record> records{{kMaxEventCount - 1, 1, 2, 1, {3, -4, 5}}, {kMaxEventCount - 1, 7}};
  const Bytes array = std::as_bytes(std::span(records));
  RecordDecoder decoder;
  EXPECT_TRUE(decode_extent(decoder, array, 5) == records);
  EXPECT_EQ(decoder.get_first_offset(), std::nullopt);
  EXPECT_THAT([&] { decode_extent(decoder, array); }, throws_input_error("have no offsets"));
  EXPECT_THROW(decode_extent(decoder, array.first(100), 5), InputError);
  EXPECT_TRUE(decode_extent(decoder, {}).empty());
}

TEST(RecordCodec, RefusesATruncatedOrExtendedExtentAndOtherRecords) {
  const std::vector<Record> records{{5, 1, 0, 0, {300, -4000, 5}}, {6, 1, 0, 0, {300, -4000, 5}}};
  const ExtentHeader header{.events = {5, 7}, .first_offset = 7, .is_renumbered = true};
  std::vector<ListedBook> books{{.state = records[0].state, .book = 1}};
  Extent extent = encode_extent(header, books, std::vector<Event>(2), records);
  RecordDecoder decoder;
  EXPECT_TRUE(decode_extent(decoder, extent) == records);
  for (std::size_t size = 1; size < extent.size(); ++size) {
    EXPECT_THROW(decode_extent(decoder, Bytes(extent).first(size)), InputError) << size;
  }
  extent.emplace_back();
  EXPECT_THROW(decode_extent(decoder, extent), InputError);
  ++books[0].state[kFees];
  EXPECT_THAT([&] { decode_extent(decoder, encode_extent(header, books, std::vector<Event>(2), records)); },
              throws_input_error("the 2 records before offset 9 do not have their stored digest"));
}

}  // namespace
}  // namespace rankscan::replay
