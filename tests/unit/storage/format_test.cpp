// The encodings of checkpoints, manifests, transferred blocks and file names.
#include <gmock/gmock.h>

#include "base/rank_placement.hpp"
#include "storage/format/checkpoint_file.hpp"
#include "storage/format/commit_record.hpp"
#include "storage/format/partition_groups.hpp"
#include "storage/replication/block_message.hpp"
#include "unit/storage/model_file_system.hpp"

namespace rankscan::storage {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

// Calls `visit` with every proper prefix of `bytes`, and with every copy that has one bit flipped.
template <typename Visitor>
void for_each_corruption(const std::vector<std::byte>& bytes, Visitor&& visit) {
  for (std::size_t size = 0; size < bytes.size(); ++size) visit(std::span(bytes).first(size));
  for (std::size_t bit = 0; bit < 8 * bytes.size(); ++bit) {
    std::vector<std::byte> corrupt = bytes;
    corrupt[bit / 8] ^= std::byte{1} << (bit % 8);
    visit(corrupt);
  }
}

TEST(CheckpointFormat, DecodesToTheEncodedValueAndRefusesEveryCorruption) {
  const Checkpoint checkpoint{4, std::vector(100, std::byte{7})};
  const std::vector<std::byte> bytes = encode_checkpoint(11, checkpoint);
  const CheckpointFile file = decode_checkpoint(bytes).value_or(CheckpointFile());
  EXPECT_EQ(file.run_id, 11);
  EXPECT_TRUE(file.checkpoint == checkpoint);
  for_each_corruption(bytes, [](std::span<const std::byte> corrupt) { EXPECT_FALSE(decode_checkpoint(corrupt)); });
}

TEST(CommitFormat, DecodesToTheEncodedValueAndRefusesEveryCorruption) {
  const CommitRecord record{11, 9, 1, {{0, 3, 2, 0, 9, 5, 6}, {1, 3, 2, 4, 9, 7, 8}}};
  EXPECT_TRUE(decode_commit_record(encode_commit_record(record)) == record);
  for_each_corruption(encode_commit_record(record),
                      [](std::span<const std::byte> corrupt) { EXPECT_FALSE(decode_commit_record(corrupt)); });
}

class BlockMessage : public testing::Test {
 protected:
  // Each step's output ends with its cell, apart from that of the second step.
  BlockMessage() {
    BlockBuffer block;
    block.reset(5);
    for (const std::size_t start_bytes : {130, 3, 0}) {
      std::ranges::fill(block.extend_extent(start_bytes), std::byte{7});
      if (start_bytes != 3) std::ranges::copy(cell, block.extend_extent(cell.size(), cell.size()).begin());
      block.close_extent();
    }
    const Bytes bytes =
        block.encode_block({.group_host_count = 2, .run_id = 11, .partition = 1, .partition_count = 2}, 0);
    stored_bytes.assign(bytes.begin(), bytes.end());
    directory.create();
    directory.publish_file("part", stored_bytes);
  }

  std::vector<std::byte> make_message(bool omits_input) {
    PartReader reader(directory, "part");
    const StoredBlock block = reader.read_next_block().value();
    std::vector<std::byte> message;
    append_block_message(reader, block, reader.read_index(block), 11, omits_input, message);
    return message;
  }

  // Returns the block that the receiver writes, or nothing.
  static std::vector<std::byte> receive_block(Bytes message, const LocalCellReader* read_cell) {
    BlockBuffer block;
    const std::optional<ReceivedBlock> received = take_block_message(message, read_cell, block);
    if (!received || !received->is_intact) return {};
    EXPECT_TRUE(message.empty());
    const Bytes bytes = block.encode_block(received->header, 0);
    return {bytes.begin(), bytes.end()};
  }

  std::vector<std::byte> cell = std::vector(200, std::byte{9});
  test::ModelFileSystem file_system{std::make_shared<test::ModelDisk>()};
  Directory directory{file_system, "/data/output"};
  std::vector<std::byte> stored_bytes;
};

TEST_F(BlockMessage, GivesTheStoredBlockAndRefusesEveryCorruption) {
  const std::vector<std::byte> message = make_message(false);
  EXPECT_EQ(receive_block(message, nullptr), stored_bytes);
  for_each_corruption(message, [](Bytes corrupt) { EXPECT_TRUE(receive_block(corrupt, nullptr).empty()); });
}

TEST_F(BlockMessage, WithoutTheInputNeedsTheSameCellsOnTheReceiver) {
  const std::vector<std::byte> message = make_message(true);
  EXPECT_EQ(message.size(), make_message(false).size() - 2 * cell.size());
  LocalCellReader read_cell = [this](std::uint64_t step, std::uint32_t partition) {
    return step != 6 && partition == 1 ? std::optional<Bytes>(cell) : std::nullopt;
  };
  EXPECT_EQ(receive_block(message, &read_cell), stored_bytes);
  for_each_corruption(message, [&](Bytes corrupt) { EXPECT_TRUE(receive_block(corrupt, &read_cell).empty()); });
  cell.back() = std::byte{8};
  EXPECT_TRUE(receive_block(message, &read_cell).empty());
  read_cell = nullptr;
  EXPECT_TRUE(receive_block(message, &read_cell).empty());
}

// Stored output depends on the groups, and copies are cheap only if they are the chunks that hosts take over.
TEST(PartitionGroups, AreTheBackupChunksOfTheDefaultPlacementInPartsOfUpTo32) {
  for (const int host_count : {1, 2, 3, 4, 5, 8, 64}) {
    for (const int partition_count : {1, 7, 64, 200, 3000, 4096}) {
      const auto find_hosts = [&](std::uint32_t partition) {
        const auto rank = static_cast<int>(partition);
        return std::pair(find_block(partition_count, host_count, rank),
                         get_default_backup_host(partition_count, host_count, rank));
      };
      for (PartitionGroup group; std::cmp_less(group.end_partition, partition_count);) {
        const std::uint32_t first = group.end_partition;
        group = find_partition_group(partition_count, host_count, first);
        ASSERT_TRUE(group.first_partition == first && group.get_length() >= 1 && group.get_length() <= 32);
        ASSERT_EQ(find_partition_group(partition_count, host_count, group.end_partition - 1), group);
        ASSERT_EQ(find_hosts(first), find_hosts(group.end_partition - 1));
      }
    }
  }
  EXPECT_EQ(find_partition_group(4096, 64, 100), (PartitionGroup{96, 112}));
  EXPECT_EQ(find_partition_group(3000, 64, 100), (PartitionGroup{93, 104}));
  EXPECT_EQ(find_partition_group(100, 1, 50), (PartitionGroup{50, 75}));
  EXPECT_EQ(find_partition_group(100, 0, 50), (PartitionGroup{50, 51}));
}

TEST(ManifestFormat, DecodesToTheEncodedValueAndRefusesEveryCorruption) {
  const Manifest manifest = make_manifest({.identity = {{"input", "a \"b\""}}, .metadata = R"({"unit":[1,2]})"}, 9, 3);
  const Manifest decoded = decode_manifest(encode_manifest(manifest), "file");
  EXPECT_EQ(decoded.run_id, manifest.run_id);
  EXPECT_EQ(decoded.identity, (RunIdentity{{"input", "a \"b\""}, {"step count", "9"}, {"rank count", "3"}}));
  EXPECT_EQ(decoded.metadata, manifest.metadata);
  for_each_corruption(encode_manifest(manifest), [](std::span<const std::byte> corrupt) {
    EXPECT_THROW(std::ignore = decode_manifest(corrupt, "file"), std::runtime_error);
  });
}

TEST(ManifestFormat, NamesAnUnknownVersion) {
  const std::string_view text = R"({"format": "rankscan-output", "version": 7})";
  EXPECT_THAT([&] { std::ignore = decode_manifest(std::as_bytes(std::span(text)), "file"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("file has format version 7")));
}

TEST(ManifestFormat, RefusesDeeplyNestedJson) {
  const std::string text = R"({"a":)" + std::string(200'000, '[') + std::string(200'000, ']') + R"(,"b":1})";
  EXPECT_THAT([&] { std::ignore = decode_manifest(std::as_bytes(std::span(text)), "file"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("file is truncated or corrupt")));
  EXPECT_THROW(std::ignore = make_manifest({.metadata = text}, 9, 3), std::invalid_argument);
}

TEST(ManifestFormat, DecodesTheDeepestMetadataThatItAccepts) {
  const std::string metadata = std::string(512, '[') + "0" + std::string(512, ']');
  EXPECT_EQ(decode_manifest(encode_manifest(make_manifest({.metadata = metadata}, 9, 3)), "file").metadata, metadata);
}

TEST(ManifestFormat, TheRankCountIdentifiesARunUnlessAnotherIsAllowed) {
  EXPECT_THAT([] { check_same_run(make_manifest({}, 9, 3), make_manifest({}, 9, 4), "output"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("its rank count is 3, not 4")));
  const OutputOptions options{.allows_other_rank_count = true};
  EXPECT_NO_THROW(check_same_run(make_manifest(options, 9, 3), make_manifest(options, 9, 4), "output"));
}

TEST(ManifestFormat, RefusesMetadataThatIsNotJson) {
  EXPECT_THROW(std::ignore = make_manifest({.metadata = "{"}, 9, 3), std::invalid_argument);
}

TEST(ManifestFormat, RefusesMetadataWithAnIntegerThatItWouldRound) {
  EXPECT_THAT([] { std::ignore = make_manifest({.metadata = R"({"cash":[-1180591620717411303425]})"}, 9, 3); },
              ThrowsMessage<std::invalid_argument>(HasSubstr("-1180591620717411303425")));
  EXPECT_NO_THROW(std::ignore =
                      make_manifest({.metadata = R"([18446744073709551615,1e30,"1180591620717411303425"])"}, 9, 3));
}

TEST(FileNames, TemporaryFilesAndBackupsAreNeitherPartsNorCheckpoints) {
  EXPECT_EQ(parse_part_name("part-00012.3").value_or(PartName()).generation, 3);
  EXPECT_EQ(parse_checkpoint_name("checkpoint-00000032.0123456789abcdef"), 32);
  for (const char* name : {"part-", "part-12", "part-00012.", "part-00012.bak", "part-00012.20270108", "checkpoint",
                           "checkpoint-", "checkpoint-00000032.0123456789abcdef.0123456789abcdef.tmp"}) {
    EXPECT_FALSE(parse_part_name(name) || parse_checkpoint_name(name)) << name;
  }
}

}  // namespace
}  // namespace rankscan::storage
