// Damaged directories of shards of release 0.3. tests/process/replay/stored/README.md describes the intact ones.
#include "harness/subprocess.hpp"
#include "replay/input/trade_input.hpp"
#include "replay/migration/legacy_shards.hpp"
#include "unit/replay/binary/stored_input.hpp"

namespace rankscan::replay::stored_input {
namespace {

std::filesystem::path get_stored_path(const std::string& name) {
  return std::filesystem::path(RANKSCAN_SOURCE_DIRECTORY) / "tests/process/replay/stored" / name;
}

class LegacyShardTest : public testing::Test {
 protected:
  LegacyShardTest() { std::filesystem::copy(get_stored_path("0.3.0/shards-7"), directory_); }

  void read_directory() const { read_whole_input(*open_stored_events(directory_)); }

  test::TemporaryDirectory root_;
  std::filesystem::path directory_ = root_.get_path();
  std::filesystem::path shard_path_ = get_shard_path(directory_, 1);
};

TEST(ShardLayoutTest, LocatesEveryEvent) {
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
  }
  const ShardLayout largest{kMaxEventCount - 1, kMaxStepCount - 1, (1 << 20) - 1};
  const ShardLocation last = largest.locate_events({largest.event_count - 1, largest.event_count});
  EXPECT_EQ(last.shard, largest.shard_count - 1);
  EXPECT_EQ(last.range.end, largest.count_events(last.shard));
}

TEST_F(LegacyShardTest, AMissingForeignOrTruncatedShardIsAnError) {
  const auto expect_failure = [&](const std::string& message) {
    EXPECT_THAT([&] { read_directory(); }, throws_input_error(message));
  };
  resize_file(shard_path_, file_size(shard_path_) - 1);
  expect_failure("shard-00001 is truncated");
  for (const auto& foreign_path : {get_shard_path(directory_, 0), get_stored_path("0.3.0/share/shard-00001"),
                                   get_stored_path("0.2.0/shards/shard-00001")}) {
    copy_file(foreign_path, shard_path_, std::filesystem::copy_options::overwrite_existing);
    expect_failure("shard-00001 is a foreign shard");
  }
  remove(shard_path_);
  expect_failure("shard-00001 is missing");
  remove(get_manifest_path(directory_));
  expect_failure("is not a complete directory of shards");
}

TEST_F(LegacyShardTest, DetectsEveryChangedByteOfAShardsHeaderAndEvents) {
  constexpr EventRange kPadding{64, 4096};
  ASSERT_NO_THROW(read_directory());
  File file = File::open_for_writing(shard_path_);
  for (std::uint64_t offset = 0; offset < file.get_size();
       offset = offset + 1 == kPadding.begin ? kPadding.end : offset + 1) {
    flip_bit(file, 8 * offset);
    EXPECT_THROW(read_directory(), InputError) << offset;
    flip_bit(file, 8 * offset);
  }
}

TEST_F(LegacyShardTest, DetectsEveryChangedByteOfTheManifest) {
  File file = File::open_for_writing(get_manifest_path(directory_));
  for (std::uint64_t offset = 0; offset < file.get_size(); ++offset) {
    flip_bit(file, 8 * offset);
    EXPECT_THROW(read_directory(), InputError) << offset;
    flip_bit(file, 8 * offset);
  }
}

TEST(LegacyShards, TheUnreleasedVersion8IsRefused) {
  EXPECT_THAT([] { std::ignore = open_stored_events(get_stored_path("0.4.0/shards-8")); },
              throws_input_error("has format version 8, expected 1 to 7; convert it again"));
}

}  // namespace
}  // namespace rankscan::replay::stored_input
