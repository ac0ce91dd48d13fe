#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <random>
#include <set>

#include "base/rank_placement.hpp"
#include "harness/subprocess.hpp"
#include "replay/input/binary/trade_file.hpp"
#include "replay/input/shards/shard_reader.hpp"
#include "replay/input/shards/shard_writer.hpp"
#include "unit/replay/binary/stored_input.hpp"

namespace rankscan::replay::stored_input {
namespace {

class ShardTest : public testing::Test {
 protected:
  std::filesystem::path make_path() { return get_root() / std::to_string(directory_count_++); }

  // Of numbered events, from a trade file.
  std::filesystem::path write_directory(std::uint64_t event_count, const ShardOptions& options,
                                        std::int64_t price = 1) {
    const File file = write_temporary_trade_file(make_numbered_producer(event_count, price));
    std::filesystem::path directory = make_path();
    write_shards([&] { return std::make_unique<TradeFile>(file.get_descriptor_path()); }, options, directory);
    return directory;
  }

  std::filesystem::path write_directory_in_order(std::uint64_t event_count, const ShardOptions& options) {
    std::filesystem::path directory = make_path();
    write_shards_in_order(make_numbered_producer(event_count), event_count, options, directory);
    return directory;
  }

  [[nodiscard]] const std::filesystem::path& get_root() const { return root_.get_path(); }

 private:
  test::TemporaryDirectory root_;
  int directory_count_ = 0;
};

TEST(ShardLayoutTest, LocatesEveryEventAndListsTheShardsOfEveryRank) {
  for (const ShardLayout layout : {ShardLayout{1, 1, 1}, {3, 7, 2}, {100, 7, 5}, {101, 10, 13}, {96, 4, 8}}) {
    const Partition partition = layout.get_partition();
    std::vector<std::uint64_t> counts(layout.shard_count);
    for (std::uint64_t index = 0; index < layout.event_count; ++index) {
      const ShardLocation location = layout.locate_events({index, layout.event_count});
      const EventRange part = partition.get_range(partition.find_step(index), location.shard);
      EXPECT_GE(index, part.begin);
      EXPECT_EQ(location.range.end - location.range.begin, part.end - index);
      EXPECT_EQ(location.range.begin, counts[location.shard]++);
    }
    for (const std::uint64_t rank_count : {3, 17}) {
      for (std::uint64_t rank = 0; rank < rank_count; ++rank) {
        std::set<std::uint32_t> expected;
        for (std::uint64_t step = 0; step < layout.step_count; ++step) {
          auto [index, end] = Partition{layout.event_count, layout.step_count, rank_count}.get_range(step, rank);
          for (; index < end; ++index) expected.insert(layout.locate_events({index, end}).shard);
        }
        EXPECT_THAT(layout.list_rank_shards(rank_count, rank), testing::ElementsAreArray(expected));
      }
    }
  }
  const ShardLayout largest{kMaxEventCount - 1, kMaxStepCount - 1, kMaxShardCount - 1};
  const ShardLocation last = largest.locate_events({largest.event_count - 1, largest.event_count});
  EXPECT_EQ(last.shard, largest.shard_count - 1);
  EXPECT_EQ(last.range.end, largest.count_events(last.shard));
}

TEST_F(ShardTest, EveryWriterKeepsTheEventsTheAnnotationsAndTheFingerprint) {
  for (const ShardLayout layout : {ShardLayout{0, 1, 2}, {3, 7, 5}, {1000, 7, 40}, {300'000, 11, 2}}) {
    const File file = write_temporary_trade_file(make_numbered_producer(layout.event_count));
    const ShardOptions options{static_cast<std::uint32_t>(layout.shard_count), layout.step_count};
    const std::filesystem::path first = write_directory(layout.event_count, options);
    const std::filesystem::path converted_again = make_path();
    write_shards([&] { return std::make_unique<ShardReader>(first); }, {3, 2}, converted_again);
    for (const auto& directory : {first, converted_again, write_directory_in_order(layout.event_count, options)}) {
      ShardReader reader(directory);
      EXPECT_EQ(reader.get_summary().fingerprint, TradeFile(file.get_descriptor_path()).get_summary().fingerprint);
      expect_metadata(reader);
      const EventRange range{0, layout.event_count};
      expect_numbered_events(reader, range);
      if (range.end != 0) {
        EXPECT_TRUE(reader.read_annotations(range) == make_numbered_batch(range).annotations);
      }
    }
  }
}

TEST_F(ShardTest, AShardWithOtherColumnsSuppliesEventsButNoAnnotations) {
  const std::filesystem::path directory = write_directory(6, {1, 1});
  const auto produce_batches = [](const BatchSink& sink) {
    InputMetadata metadata = make_numbered_producer(6)(sink);
    metadata.kept_column_names = {"trader"};
    return metadata;
  };
  write_shards_in_order(produce_batches, 6, {1, 1}, get_root() / "other");
  std::filesystem::rename(get_shard_path(get_root() / "other", 0), get_shard_path(directory, 0));
  ShardReader reader(directory);
  expect_numbered_events(reader, {0, 6});
  EXPECT_THAT([&] { return reader.read_annotations({0, 6}); }, throws_input_error("other key or kept columns"));
}

TEST_F(ShardTest, ARankOfAnyJobReadsItsStepsInAnyOrder) {
  constexpr std::uint64_t kEventCount = 60'001;
  const std::filesystem::path directory = write_directory(kEventCount, {3, 200});
  std::mt19937 random(1);
  for (const Partition partition : {Partition{kEventCount, 200, 3}, {kEventCount, 200, 2}, {kEventCount, 7, 4}}) {
    ShardReader reader(directory);
    reader.prepare_reads({partition, 1});
    for (int read = 0; read < 300; ++read) {
      expect_numbered_events(reader, partition.get_range(random() % partition.step_count, 1));
    }
  }
}

// Such a shard is read directly, by other threads.
TEST_F(ShardTest, ReadsAShardThatIsNotInThePageCacheAndReportsItsDamageWhenItIsReached) {
  const Partition partition{100'003, 2000, 1};
  const std::filesystem::path directory = write_directory(partition.event_count, {1, 2000});
  const std::filesystem::path path = get_shard_path(directory, 0);
  ShardReader reader(directory);
  const auto prepare_cold_reads = [&] {
    const int descriptor = open(path.c_str(), O_RDONLY);
    EXPECT_EQ(fsync(descriptor), 0);
    EXPECT_EQ(posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED), 0);
    close(descriptor);
    reader.prepare_reads({partition, 0});
  };
  prepare_cold_reads();
  expect_numbered_events(reader, {0, partition.event_count});
  prepare_cold_reads();
  std::mt19937 random(2);
  for (int read = 0; read < 100; ++read) {
    expect_numbered_events(reader, partition.get_range(random() % partition.step_count, 0));
  }
  File file = File::open_for_writing(path);
  flip_bit(file, 8 * (open_shard(directory, reader.get_manifest(), 0)->locate_bytes({0, 100'003}).end - 1));
  prepare_cold_reads();
  expect_numbered_events(reader, {0, 90'000});
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(
        [&] {
          expect_numbered_events(reader, {90'000, partition.event_count});
        },
        throws_input_error("to 100002 is invalid"));
  }
}

// A descriptor that is opened later need not report the failure of an earlier write.
TEST_F(ShardTest, AShardStaysOpenFromItsFirstWriteUntilItIsSynchronised) {
  const std::filesystem::path directory = get_root() / "shards";
  const auto produce_events = [&](const BatchSink& sink) {
    sink(make_numbered_batch({0, 4}));
    EXPECT_TRUE(std::ranges::any_of(std::filesystem::directory_iterator("/proc/self/fd"), [&](const auto& entry) {
      std::error_code error;
      return std::filesystem::equivalent(entry.path(), get_shard_path(directory, 1), error);
    }));
    return make_metadata();
  };
  write_shards_in_order(produce_events, 4, {2}, directory);
}

TEST_F(ShardTest, TheBufferGrowsUntilEachChunkIsLoadedOnceAndStaysCorrectAtItsLimit) {
  constexpr std::uint64_t kEventCount = 3000;
  const std::filesystem::path directory = write_directory(kEventCount, {1, 1});
  const std::unique_ptr<EventFile> file = open_shard(directory, read_manifest(directory), 0);
  for (const std::uint64_t distance : {0, 45, 200}) {
    std::atomic<int> load_count = 0;
    ShardBuffer buffer(kEventCount, {10, 9, 2}, [&](EventRange range, EventBuffer& chunk) {
      ++load_count;
      chunk.load_events(*file, range);
    });
    for (std::uint64_t folded = distance; folded < kEventCount; folded += 7) {
      for (const std::uint64_t index : {folded, folded - distance}) {
        ASSERT_EQ(buffer.read_events({index, kEventCount}).front().quantity, index * kQuantityScale);
      }
    }
    EXPECT_EQ(load_count <= 305, distance <= 45) << load_count;
  }
}

TEST_F(ShardTest, WithTwoCopiesAHostHasItsRanksShardsAndThoseThatItBacksUp) {
  constexpr int kRankCount = 14;
  constexpr int kHostCount = 4;
  const Partition partition{500, 5, kRankCount};
  const std::filesystem::path all_hosts =
      write_directory(partition.event_count, {kRankCount, 5, kHostCount, std::nullopt, 2});
  for (int host = 0; host < kHostCount; ++host) {
    const ShardOptions options{kRankCount, 5, kHostCount, host, 2};
    for (const auto& directory :
         {all_hosts / fmt::format("host-{}", host), write_directory(partition.event_count, options),
          write_directory_in_order(partition.event_count, options)}) {
      ShardReader reader(directory);
      EXPECT_THAT(reader.list_shard_errors(), testing::IsEmpty());
      for (int rank = 0; rank < kRankCount; ++rank) {
        const auto prepare = [&] { reader.prepare_reads({partition, static_cast<std::uint64_t>(rank)}); };
        if (host == find_block(kRankCount, kHostCount, rank) ||
            host == get_default_backup_host(kRankCount, kHostCount, rank)) {
          prepare();
          for (int step = 0; step < 5; ++step) expect_numbered_events(reader, partition.get_range(step, rank));
        } else {
          EXPECT_THAT(prepare, throws_input_error(fmt::format("--steps 5 --nodes 4 --node-rank {}", host)));
        }
      }
    }
  }
}

TEST_F(ShardTest, AMissingForeignOrTruncatedShardFailsBeforeAnyRead) {
  const std::filesystem::path directory = write_directory(40, {2, 4, 2, 0});
  const std::filesystem::path path = get_shard_path(directory, 1);
  const auto expect_failure = [&](const std::string& message) {
    EXPECT_THAT(
        [&] {
          ShardReader(directory).prepare_reads({{40, 4, 2}, 1});
        },
        throws_input_error("shard-00001 " + message));
    EXPECT_THAT(ShardReader(directory).list_shard_errors(), testing::ElementsAre(testing::HasSubstr(message)));
  };
  std::filesystem::resize_file(path, std::filesystem::file_size(path) - 1);
  expect_failure("is truncated");
  for (const auto& foreign_path : {get_shard_path(directory, 0), get_shard_path(write_directory(40, {2, 5}), 1),
                                   get_shard_path(write_directory(40, {2, 4}, 2), 1)}) {
    std::filesystem::copy_file(foreign_path, path, std::filesystem::copy_options::overwrite_existing);
    expect_failure("is a foreign shard");
  }
  std::filesystem::remove(path);
  expect_failure("is missing");
  std::filesystem::remove(get_manifest_path(directory));
  EXPECT_THAT([&] { ShardReader reader(directory); }, throws_input_error("has no manifest"));
}

TEST_F(ShardTest, DetectsEveryChangedByte) {
  const std::filesystem::path directory = write_directory(6, {2, 2});
  const auto read_directory = [&] {
    ShardReader reader(directory);
    read_whole_input(reader);
  };
  ASSERT_NO_THROW(read_directory());
  for (const auto& path : {get_manifest_path(directory), get_shard_path(directory, 1)}) {
    File file = File::open_for_writing(path);
    for (std::uint64_t offset = 0; offset < file.get_size(); ++offset) {
      flip_bit(file, 8 * offset);
      EXPECT_THROW(read_directory(), InputError) << path << offset;
      flip_bit(file, 8 * offset);
    }
  }
}

TEST_F(ShardTest, DetectsTheEventsOfAnotherInputBehindTheRightHeader) {
  const std::filesystem::path directory = write_directory(6, {1, 1});
  overwrite_file(get_shard_path(directory, 0), get_shard_path(write_directory(6, {1, 1}, 2), 0), sizeof(ShardHeader));
  EXPECT_THAT([&] { ShardReader(directory).copy_events({0, 6}, [](auto) {}); }, throws_input_error("is corrupt"));
}

TEST_F(ShardTest, NeverOverwritesOrLeavesAPartialDirectory) {
  for (const std::uint64_t event_count : {9, 300'000}) {
    const auto fail_at_end = [&](const BatchSink& sink) -> InputMetadata {
      make_numbered_producer(event_count)(sink);
      throw InputError("another event count");
    };
    EXPECT_THAT(
        [&] {
          write_shards_in_order(fail_at_end, 10, {2, 2}, make_path());
        },
        throws_input_error("another event count"));
  }
  EXPECT_TRUE(std::filesystem::is_empty(get_root()));
  const std::filesystem::path directory = write_directory(10, {2, 2});
  EXPECT_THAT([&] { write_shards_in_order(make_numbered_producer(1), 1, {3}, directory); },
              throws_input_error("is not empty"));
  ShardReader reader(directory);
  expect_numbered_events(reader, {0, 10});
}

TEST_F(ShardTest, TheRootOfANewFileSystemCountsAsEmpty) {
  std::filesystem::create_directory(get_root() / "lost+found");
  write_shards_in_order(make_numbered_producer(10), 10, {2}, get_root());
  ShardReader reader(get_root());
  expect_numbered_events(reader, {0, 10});
}

}  // namespace
}  // namespace rankscan::replay::stored_input
