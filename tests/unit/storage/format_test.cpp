// The encodings of checkpoints, manifests and file names.
#include <gmock/gmock.h>

#include "storage/format/block_buffer.hpp"
#include "storage/format/checkpoint_file.hpp"
#include "storage/format/commit_record.hpp"
#include "storage/format/part_format.hpp"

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

// The block has no padding, which no checksum covers.
TEST(BlockFormat, DecodesToTheEncodedValueAndRefusesEveryCorruption) {
  BlockBuffer block;
  block.reset(5);
  std::ranges::fill(block.extend_extent(kBlockAlignment - sizeof(BlockHeader) - sizeof(IndexEntry)), std::byte{7});
  block.close_extent();
  std::span<const std::byte> rest = block.encode_block({.run_id = 11, .partition = 1, .partition_count = 2}, 0);
  const std::vector<std::byte> bytes(rest.begin(), rest.end());
  BlockBuffer decoded;
  const BlockHeader header = decoded.decode_block(rest).value_or(BlockHeader());
  EXPECT_TRUE(rest.empty());
  EXPECT_TRUE(std::ranges::equal(decoded.encode_block(header, 0), bytes));
  for_each_corruption(bytes, [&](std::span<const std::byte> corrupt) { EXPECT_FALSE(decoded.decode_block(corrupt)); });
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
