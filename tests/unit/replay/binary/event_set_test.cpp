// A directory of shards, as one process reads it.
#include "unit/replay/binary/event_set.hpp"

#include <random>
#include <set>

#include "replay/input/binary/annotation_hash.hpp"
#include "replay/input/cell_decoder.hpp"
#include "unit/replay/binary/stored_input.hpp"

namespace rankscan::replay::stored_input {
namespace {

class EventSetTest : public testing::Test {
 protected:
  std::filesystem::path make_path() { return root_.get_path() / std::to_string(directory_count_++); }

  // Of numbered events.
  std::filesystem::path write_directory(const Partition& partition, std::int64_t price = 1) {
    const File file = write_temporary_trade_file(make_numbered_producer(partition.event_count, price));
    std::filesystem::path directory = make_path();
    write_event_set(file.get_descriptor_path(), partition.step_count, partition.rank_count, directory);
    return directory;
  }

 private:
  test::TemporaryDirectory root_;
  int directory_count_ = 0;
};

TEST_F(EventSetTest, KeepsTheEventsTheAnnotationsAndTheFingerprintAlsoInAnotherLayout) {
  for (const Partition partition : {Partition{0, 1, 2}, {3, 7, 5}, {1000, 7, 40}, {300'000, 11, 2}}) {
    const File file = write_temporary_trade_file(make_numbered_producer(partition.event_count));
    const std::filesystem::path first = write_directory(partition);
    const std::filesystem::path converted_again = make_path();
    write_event_set(first, 2, 3, converted_again);
    for (const auto& directory : {first, converted_again}) {
      const std::unique_ptr<EventReader> reader = open_stored_events(directory);
      EXPECT_EQ(reader->get_summary().fingerprint,
                open_stored_events(file.get_descriptor_path())->get_summary().fingerprint);
      expect_metadata(*reader);
      const EventRange range{0, partition.event_count};
      expect_numbered_events(*reader, range);
      EXPECT_EQ(reader->read_metadata().annotation_hash, hash_annotations(make_numbered_batch(range)));
      if (range.end != 0) {
        EXPECT_TRUE(reader->read_annotations(range) == make_numbered_batch(range).annotations);
      }
    }
  }
}

TEST(AnnotationHash, ATradeFileStoresThatOfAllItsBatches) {
  constexpr EventRange kRange{0, 100'000};
  const File file = write_temporary_trade_file(make_numbered_producer(kRange.end));
  EXPECT_EQ(open_stored_events(file.get_descriptor_path())->read_metadata().annotation_hash,
            hash_annotations(make_numbered_batch(kRange)));
}

TEST(AnnotationHash, CoversEachValueWithItsRowAndColumn) {
  std::vector<EventBatch> batches(7, make_numbered_batch({0, 10}));
  ++batches[1].annotations.source_rows[3].line;
  ++batches[2].annotations.source_rows[3].file_index;
  ++batches[3].annotations.times[3].nanoseconds;
  batches[4].annotations.times[3].base = TimeBase::kLocal;
  std::swap(batches[5].annotations.keys, batches[5].annotations.kept_columns[0]);
  std::swap(batches[6].annotations.times[3], batches[6].annotations.times[4]);
  std::set<std::uint64_t> hashes;
  for (const EventBatch& batch : batches) hashes.insert(hash_annotations(batch));
  EXPECT_EQ(hashes.size(), batches.size());
}

TEST_F(EventSetTest, AnyRangesAreReadInAnyOrder) {
  constexpr std::uint64_t kEventCount = 60'001;
  const std::unique_ptr<EventReader> reader = open_stored_events(write_directory({kEventCount, 20, 3}));
  std::mt19937 random(1);
  for (int read = 0; read < 300; ++read) {
    const std::uint64_t begin = random() % kEventCount;
    const EventRange range{begin, std::min(kEventCount, begin + 1 + random() % 1500)};
    expect_numbered_events(*reader, range);
    EXPECT_EQ(reader->read_annotations(range).keys, make_numbered_batch(range).annotations.keys);
  }
}

// Padding carries no information, so a change there may go unnoticed.
TEST_F(EventSetTest, AChangedByteNeverChangesAnEvent) {
  const std::filesystem::path directory = write_directory({6, 2, 2});
  int error_count = 0;
  for (const auto& entry : std::filesystem::directory_iterator(directory)) {
    File file = File::open_for_writing(entry.path());
    for (std::uint64_t offset = 0; offset < std::min<std::uint64_t>(file.get_size(), 1024); ++offset) {
      flip_bit(file, 8 * offset);
      try {
        const std::unique_ptr<EventReader> reader = open_stored_events(directory);
        expect_numbered_events(*reader, {0, 6});
        EXPECT_TRUE(reader->read_annotations({0, 6}) == make_numbered_batch({0, 6}).annotations);
        expect_metadata(*reader);
      } catch (const std::runtime_error&) {
        ++error_count;
      }
      flip_bit(file, 8 * offset);
    }
  }
  EXPECT_GT(error_count, 100);
}

TEST_F(EventSetTest, TheCellsOfAnotherInputOrATruncatedFileAreAnError) {
  const Partition partition{60'000, 4, 2};
  for (const bool is_truncated : {false, true}) {
    const std::filesystem::path directory = write_directory(partition);
    const std::filesystem::path path = find_cell_file(directory);
    const std::unique_ptr<EventReader> reader = open_stored_events(directory);
    if (is_truncated) {
      resize_file(path, file_size(path) / 2);
    } else {
      overwrite_file(path, find_cell_file(write_directory(partition, 2)), 0);
    }
    EXPECT_THAT([&] { list_all_events(*reader); }, throws_input_error(directory));
  }
}

TEST(CellDecoderTest, RefusesACellWithAnotherEventCountThanItsRange) {
  std::vector<std::byte> cell;
  append_event_run(make_numbered_batch({0, 300}), {0, 300}, cell);
  const auto read_cell = [](Bytes bytes, EventRange range) {
    CellDecoder decoder(3);
    decoder.begin_cell(bytes, range);
    while (range.begin < range.end) range.begin += decoder.read_events(range).size();
  };
  EXPECT_NO_THROW(read_cell(cell, {50, 350}));
  for (const std::uint64_t count : {0, 1, 256, 299, 301}) {
    EXPECT_THAT([&] { read_cell(cell, {50, 50 + count}); }, throws_input_error("another number of events")) << count;
  }
  EXPECT_THAT([&] { read_cell({}, {50, 51}); }, throws_input_error("another number of events"));
}

}  // namespace
}  // namespace rankscan::replay::stored_input
