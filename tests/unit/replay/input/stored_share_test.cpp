// A host's share that an earlier release wrote still has the shards that its manifest promises.
// tests/process/replay/stored/README.md describes the files.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replay/input/binary/trade_file.hpp"
#include "replay/input/shards/shard_reader.hpp"

namespace rankscan::replay {
namespace {

std::vector<Event> list_events(EventReader& reader, EventRange range) {
  std::vector<Event> events;
  reader.copy_events(range,
                     [&](std::span<const Event> part) { events.insert(events.end(), part.begin(), part.end()); });
  return events;
}

void expect_share(const char* release, std::uint32_t copy_count, const std::vector<std::uint32_t>& shards) {
  const auto directory = std::filesystem::path(RANKSCAN_SOURCE_DIRECTORY) / "tests/process/replay/stored" / release;
  ShardReader share(directory / "share");
  TradeFile trades(directory / "trades.bin");
  const ShardManifest& manifest = share.get_manifest();
  EXPECT_EQ(manifest.selection.copy_count, copy_count);
  EXPECT_EQ(manifest.selection.list_shards(manifest.layout.shard_count), shards);
  EXPECT_THAT(share.list_shard_errors(), testing::IsEmpty());
  for (const std::uint32_t shard : shards) {
    for (std::uint64_t step = 0; step < manifest.layout.step_count; ++step) {
      const EventRange range = manifest.layout.get_partition().get_range(step, shard);
      EXPECT_EQ(list_events(share, range), list_events(trades, range));
    }
  }
}

TEST(StoredShares, AManifestWithoutACopyCountHasTwoCopies) { expect_share("0.2.0", 2, {1, 5}); }

TEST(StoredShares, AManifestOfVersion3HasItsCopyCount) { expect_share("0.3.0", 3, {0, 1, 5, 6}); }

}  // namespace
}  // namespace rankscan::replay
