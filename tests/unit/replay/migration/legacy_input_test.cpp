// Trade files and shards of every earlier format version. tests/process/replay/stored/README.md describes them.
#include "harness/subprocess.hpp"
#include "replay/input/binary/compression.hpp"
#include "replay/input/binary/trade_file.hpp"
#include "replay/migration/chained_fingerprint.hpp"
#include "replay/migration/legacy_amounts.hpp"
#include "replay/migration/legacy_shards.hpp"
#include "unit/replay/binary/event_set.hpp"
#include "unit/replay/binary/stored_input.hpp"

namespace rankscan::replay::stored_input {
namespace {

std::filesystem::path get_stored_path(const std::string& name) {
  return std::filesystem::path(RANKSCAN_SOURCE_DIRECTORY) / "tests/process/replay/stored" / name;
}

std::uint32_t read_version(const std::filesystem::path& path) {
  FormatPrefix prefix;
  read_exactly(File::open_for_reading(is_directory(path) ? get_manifest_path(path) : path), 0,
               std::as_writable_bytes(std::span(&prefix, 1)));
  return prefix.version;
}

struct StoredVersion {
  const char* name;
  std::uint32_t version;
};

TEST(LegacyInput, EveryVersionHasTheSameEventsAndFingerprintAlsoAfterAConversion) {
  TradeFile first(get_stored_path("0.1.0/trades.bin"));
  const std::vector<Event> expected = list_all_events(first);
  ASSERT_EQ(expected.size(), 70U);
  for (const auto& [name, version] : {StoredVersion{"0.1.0/trades.bin", 1},
                                      {"0.2.0/trades.bin", 2},
                                      {"0.3.0/trades.bin", 3},
                                      {"0.3.0/trades-4.bin", 4},
                                      {"0.3.0/trades-5.bin", 5},
                                      {"0.3.0/trades-6.bin", 6},
                                      {"0.3.0/trades-7.bin", 7},
                                      {"0.3.0/shards", 2},
                                      {"0.3.0/shards-4", 4},
                                      {"0.3.0/shards-5", 5},
                                      {"0.3.0/shards-6", 6},
                                      {"0.3.0/shards-7", 7}}) {
    SCOPED_TRACE(name);
    ASSERT_EQ(read_version(get_stored_path(name)), version);
    const auto reader = open_stored_events(get_stored_path(name));
    reader->check_fingerprint();
    EXPECT_EQ(reader->get_summary().fingerprint, first.get_summary().fingerprint);
    EXPECT_EQ(list_all_events(*reader), expected);
    const File converted = write_temporary_trade_file([&](const BatchSink& sink) {
      reader->copy_batches({0, expected.size()}, sink);
      return reader->read_metadata();
    });
    TradeFile converted_reader(converted.get_descriptor_path());
    EXPECT_EQ(converted_reader.get_summary().fingerprint, first.get_summary().fingerprint);
    EXPECT_EQ(converted_reader.read_metadata().books, reader->read_metadata().books);
    const EventTime date{22'351 * kDayNs, kDayNs, TimeBase::kLocal};  // 2031-03-13.
    EXPECT_EQ(reader->read_metadata().books.at(0).last_time, std::string(name) < "0.3" ? EventTime() : date);
    EXPECT_EQ(reader->read_metadata().books.at(0).currency, version == 7 ? "USD" : "");
  }
}

TEST(LegacyInput, DetectsAChangedEventOfEveryVersion) {
  for (const char* name : {"0.1.0/trades.bin", "0.3.0/trades.bin", "0.3.0/trades-7.bin"}) {
    File file = make_temporary_file(test::read_file(get_stored_path(name)));
    for (std::uint64_t bit = 0; bit < std::uint64_t{8} * (48 + 2 * sizeof(CanonicalEvent)); ++bit) {
      flip_bit(file, bit);
      EXPECT_THROW(std::ignore = TradeFile(file.get_descriptor_path()).read_events({0, 2}), InputError) << name << bit;
      flip_bit(file, bit);
    }
  }
}

void check_amounts(const EventReader& reader, std::int64_t opening_position) {
  const InputMetadata metadata = reader.read_metadata();
  check_legacy_amounts(metadata, [&](std::uint32_t book) {
    return metadata.book_names.at(book) == "Z" ? 0 : Int128{opening_position} * kQuantityScale;
  });
}

TEST(LegacyInput, StatedAmountsAreComparedWithTheOpeningPositionsAlsoAfterAConversion) {
  const test::TemporaryDirectory directory;
  write_event_set(get_stored_path("0.3.0/trades-5.bin"), 1, 2, directory.get_path());
  for (const auto& path :
       {get_stored_path("0.3.0/trades-5.bin"), get_stored_path("0.3.0/shards-5"), directory.get_path()}) {
    EXPECT_NO_THROW(check_amounts(*open_stored_events(path), 0));
    EXPECT_THAT([&] { check_amounts(*open_stored_events(path), 1000); }, throws_input_error("does not fit the amount"));
  }
}

TEST(LegacyInput, TheAmountsBesideAManifestAreComparedToo) {
  const test::TemporaryDirectory directory;
  const std::string frame = test::read_file(get_stored_path("0.3.0/amounts-7/manifest.zst"));
  File::create_new(get_manifest_path(directory.get_path()))
      .write_at(0, decompress_bytes(std::as_bytes(std::span(frame))).value());
  const ShardReader reader(directory.get_path());
  EXPECT_THAT([&] { check_amounts(reader, 100); }, throws_input_error("amounts is missing"));
  std::filesystem::copy(get_stored_path("0.3.0/amounts-7/amounts"), directory.get_path());
  EXPECT_NO_THROW(check_amounts(reader, 100));
  EXPECT_THAT([&] { check_amounts(reader, 0); }, throws_input_error("line 65539: the position 0"));
  File amounts = File::open_for_writing(directory.get_path() / "amounts");
  flip_bit(amounts, 320);
  EXPECT_THAT([&] { check_amounts(reader, 100); }, throws_input_error("amounts is corrupt"));
}

void expect_share(const char* release, const std::vector<std::uint32_t>& shards) {
  const auto directory = get_stored_path(release);
  ShardReader share(directory / "share");
  TradeFile trades(directory / "trades.bin");
  const Partition partition{70, 7, 7};
  EXPECT_THAT([&] { list_all_events(share); }, throws_input_error("--ranks 7 --steps 7 --nodes 5 --node-rank 1"));
  for (const std::uint32_t shard : shards) {
    for (std::uint64_t step = 0; step < partition.step_count; ++step) {
      const EventRange range = partition.get_range(step, shard);
      EXPECT_EQ(list_events(share, range), list_events(trades, range));
    }
  }
}

TEST(LegacyInput, AShareWithAManifestOfVersion1HasItsShards) { expect_share("0.2.0", {1, 5}); }

TEST(LegacyInput, AShareWithAManifestOfVersion3HasItsShards) { expect_share("0.3.0", {0, 1, 5, 6}); }

}  // namespace
}  // namespace rankscan::replay::stored_input
