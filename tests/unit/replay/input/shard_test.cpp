#include <fcntl.h>
#include <fmt/format.h>
#include <unistd.h>

#include <atomic>
#include <random>
#include <set>

#include "base/rank_placement.hpp"
#include "harness/subprocess.hpp"
#include "replay/input/binary/trade_format.hpp"
#include "replay/input/conversion.hpp"
#include "replay/input/shards/shard_reader.hpp"
#include "unit/replay/input/csv_conversion.hpp"

namespace rankscan::replay {
namespace {

// Event i has the quantity i.
std::string make_csv_text(std::uint64_t event_count, int price = 1) {
  std::string text = "symbol,side,quantity,price\n";
  for (std::uint64_t index = 0; index < event_count; ++index) {
    text += fmt::format("S{},buy,{},{}\n", index % 3, index, price);
  }
  return text;
}

void expect_events(EventReader& reader, EventRange range) {
  auto index = static_cast<std::int64_t>(range.begin);
  reader.copy_events(range, [&](std::span<const Event> events) {
    for (const Event& event : events) {
      ASSERT_EQ(event, make_trade(index, 1, static_cast<std::uint32_t>(index % 3)));
      ++index;
    }
  });
  EXPECT_EQ(index, range.end);
}

class ShardTest : public testing::Test {
 protected:
  std::filesystem::path write_directory(const std::string& text, const ShardOptions& options,
                                        std::optional<std::uint64_t> expected_event_count = std::nullopt) {
    std::filesystem::path directory = get_root() / std::to_string(directory_count_++);
    convert_to_shards({{make_temporary_file(text).get_descriptor_path()}, {}, expected_event_count}, options,
                      directory);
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

TEST_F(ShardTest, BothWritersKeepTheEventsAndTheFingerprint) {
  for (const ShardLayout layout : {ShardLayout{0, 1, 2}, {3, 7, 5}, {1000, 7, 40}, {80'000, 11, 2}}) {
    const std::string text = make_csv_text(layout.event_count);
    const PreparedTradeFile file({{make_temporary_file(text).get_descriptor_path()}, {}});
    for (const auto expected_event_count : {std::optional<std::uint64_t>(), std::optional(layout.event_count)}) {
      ShardReader reader(write_directory(text, {static_cast<std::uint32_t>(layout.shard_count), layout.step_count},
                                         expected_event_count));
      EXPECT_EQ(reader.get_summary().fingerprint, open_stored_events(file.get_path())->get_summary().fingerprint);
      expect_events(reader, {0, layout.event_count});
    }
  }
}

TEST_F(ShardTest, ARankOfAnyJobReadsItsStepsInAnyOrder) {
  constexpr std::uint64_t kEventCount = 60'001;
  const std::filesystem::path directory = write_directory(make_csv_text(kEventCount), {3, 200});
  std::mt19937 random(1);
  for (const Partition partition : {Partition{kEventCount, 200, 3}, {kEventCount, 200, 2}, {kEventCount, 7, 4}}) {
    ShardReader reader(directory);
    reader.prepare_reads({partition, 1});
    for (int read = 0; read < 300; ++read) {
      expect_events(reader, partition.get_range(random() % partition.step_count, 1));
    }
  }
}

// Such a shard is read directly, by other threads.
TEST_F(ShardTest, ReadsAShardThatIsNotInThePageCacheAndReportsItsDamageWhenItIsReached) {
  const Partition partition{100'003, 2000, 1};
  const std::filesystem::path directory = write_directory(make_csv_text(partition.event_count), {1, 2000});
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
  expect_events(reader, {0, partition.event_count});
  prepare_cold_reads();
  std::mt19937 random(2);
  for (int read = 0; read < 100; ++read) {
    expect_events(reader, partition.get_range(random() % partition.step_count, 0));
  }
  File::open_for_writing(path).write_at(std::filesystem::file_size(path) - 8, std::array{std::byte{9}});
  prepare_cold_reads();
  expect_events(reader, {0, 90'000});
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(
        [&] {
          expect_events(reader, {90'000, partition.event_count});
        },
        throws_input_error("event 100002 is invalid"));
  }
}

// A descriptor that is opened later need not report the failure of an earlier write.
TEST_F(ShardTest, AShardStaysOpenFromItsFirstWriteUntilItIsSynchronised) {
  const std::filesystem::path directory = get_root() / "shards";
  const auto produce_events = [&](const EventSink& sink) {
    sink(std::vector(4, make_trade(1, 1)));
    EXPECT_TRUE(std::ranges::any_of(std::filesystem::directory_iterator("/proc/self/fd"), [&](const auto& entry) {
      std::error_code error;
      return std::filesystem::equivalent(entry.path(), get_shard_path(directory, 1), error);
    }));
    return BookTable{{"A"}};
  };
  write_shards_in_order(produce_events, 4, {2}, directory);
}

TEST_F(ShardTest, TheBufferGrowsUntilEachChunkIsLoadedOnceAndStaysCorrectAtItsLimit) {
  constexpr std::uint64_t kEventCount = 3000;
  const std::filesystem::path directory = write_directory(make_csv_text(kEventCount), {1, 1});
  const File file = File::open_for_reading(get_shard_path(directory, 0));
  const std::uint64_t checksum_seed = read_shard_header(file, read_manifest(directory), 0).checksum_seed;
  for (const std::uint64_t distance : {0, 45, 200}) {
    std::atomic<int> load_count = 0;
    ShardBuffer buffer(kEventCount, {10, 9, 2}, [&](EventRange range, EventBuffer& chunk) {
      ++load_count;
      chunk.load_events({file, kShardHeaderBytes, checksum_seed, 3}, range);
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
  const std::string text = make_csv_text(partition.event_count);
  const std::filesystem::path all_hosts = write_directory(text, {kRankCount, 5, kHostCount, std::nullopt, 2});
  for (int host = 0; host < kHostCount; ++host) {
    const ShardOptions options{kRankCount, 5, kHostCount, host, 2};
    for (const auto& directory : {all_hosts / fmt::format("host-{}", host), write_directory(text, options),
                                  write_directory(text, options, partition.event_count)}) {
      ShardReader reader(directory);
      EXPECT_THAT(reader.list_shard_errors(), testing::IsEmpty());
      for (int rank = 0; rank < kRankCount; ++rank) {
        const auto prepare = [&] { reader.prepare_reads({partition, static_cast<std::uint64_t>(rank)}); };
        if (host == find_block(kRankCount, kHostCount, rank) ||
            host == get_default_backup_host(kRankCount, kHostCount, rank)) {
          prepare();
          for (int step = 0; step < 5; ++step) expect_events(reader, partition.get_range(step, rank));
        } else {
          EXPECT_THAT(prepare, throws_input_error(fmt::format("--steps 5 --nodes 4 --node-rank {}", host)));
        }
      }
    }
  }
}

TEST_F(ShardTest, AMissingForeignOrTruncatedShardFailsBeforeAnyRead) {
  const std::string text = make_csv_text(40);
  const std::filesystem::path directory = write_directory(text, {2, 4, 2, 0});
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
  for (const auto& foreign_path : {get_shard_path(directory, 0), get_shard_path(write_directory(text, {2, 5}), 1),
                                   get_shard_path(write_directory(make_csv_text(40, 2), {2, 4}), 1)}) {
    std::filesystem::copy_file(foreign_path, path, std::filesystem::copy_options::overwrite_existing);
    expect_failure("is a foreign shard");
  }
  std::filesystem::remove(path);
  expect_failure("is missing");
  std::filesystem::remove(get_manifest_path(directory));
  EXPECT_THAT([&] { ShardReader reader(directory); }, throws_input_error("has no manifest"));
}

TEST_F(ShardTest, DetectsEveryChangedByte) {
  const std::filesystem::path directory = write_directory(make_csv_text(6), {2, 2});
  const FileSection table = read_manifest(directory).row_table;
  const auto read_events = [&] { ShardReader(directory).copy_events({0, 6}, [](auto) {}); };
  const auto read_table = [&] { std::ignore = load_row_table(ShardReader(directory)); };
  ASSERT_NO_THROW(read_events());
  ASSERT_NO_THROW(read_table());
  for (const auto& path : {get_manifest_path(directory), get_shard_path(directory, 1)}) {
    File file = File::open_for_writing(path);
    for (std::uint64_t offset = 0; offset < file.get_size(); ++offset) {
      if (path.filename() != "manifest" && offset == sizeof(ShardHeader))
        offset = kShardHeaderBytes;  // Skips the padding.
      std::array<std::byte, 1> original{};
      read_exactly(file, offset, original);
      file.write_at(offset, std::array{original[0] ^ std::byte{1}});
      // The checksum of the row table precedes its contents.
      if (path.filename() == "manifest" && offset >= table.offset - sizeof(table.checksum) &&
          offset < table.offset + table.byte_count) {
        EXPECT_THROW(read_table(), InputError) << path << offset;
      } else {
        EXPECT_THROW(read_events(), InputError) << path << offset;
      }
      file.write_at(offset, original);
    }
  }
}

TEST_F(ShardTest, DetectsTheEventsOfAnotherInputBehindTheRightHeader) {
  const std::filesystem::path directory = write_directory(make_csv_text(6), {1, 1});
  const std::string other = test::read_file(get_shard_path(write_directory(make_csv_text(6, 2), {1, 1}), 0));
  File::open_for_writing(get_shard_path(directory, 0))
      .write_at(kShardHeaderBytes, std::as_bytes(std::span(other)).subspan(kShardHeaderBytes));
  EXPECT_THAT([&] { ShardReader(directory).copy_events({0, 6}, [](auto) {}); }, throws_input_error("is corrupt"));
}

TEST_F(ShardTest, NeverOverwritesOrLeavesAPartialDirectory) {
  for (const std::uint64_t expected_event_count : {9, 11}) {
    EXPECT_THAT(
        [&] {
          write_directory(make_csv_text(10), {2, 2}, expected_event_count);
        },
        throws_input_error("the input has 10 events, but --expect-events is"));
  }
  EXPECT_TRUE(std::filesystem::is_empty(get_root()));
  const std::filesystem::path directory = write_directory(make_csv_text(10), {2, 2});
  EXPECT_THAT([&] { convert_to_shards({{directory}, {}}, {3}, directory); }, throws_input_error("is not empty"));
  ShardReader reader(directory);
  expect_events(reader, {0, 10});
}

}  // namespace
}  // namespace rankscan::replay
