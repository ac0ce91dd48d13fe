// The parsers of checkpoints, manifests, commit records and received blocks either refuse their input or return a value
// that encodes to an equal one.
#include <algorithm>
#include <cstring>
#include <stdexcept>

#include "fuzz/fuzz_input.hpp"
#include "storage/format/checkpoint_file.hpp"
#include "storage/format/commit_record.hpp"
#include "storage/format/manifest.hpp"
#include "storage/replication/block_message.hpp"

namespace rankscan::storage {
namespace {

void check_checkpoint_parser(std::span<const std::byte> bytes) {
  if (const std::optional<CheckpointFile> file = decode_checkpoint(bytes)) {
    fuzz::check_property(std::ranges::equal(encode_checkpoint(file->run_id, file->checkpoint), bytes),
                         "encoding inverts decoding");
  }
}

void check_manifest_parser(std::span<const std::byte> bytes) {
  try {
    fuzz::check_property(std::ranges::equal(encode_manifest(decode_manifest(bytes, "input")), bytes),
                         "encoding inverts decoding");
  } catch (const std::runtime_error& error) {
    fuzz::check_property(std::string_view(error.what()).starts_with("input "), "a refusal names the file");
  }
}

void check_commit_parser(std::span<const std::byte> bytes) {
  if (const std::optional<CommitRecord> record = decode_commit_record(bytes))
    fuzz::check_property(std::ranges::equal(encode_commit_record(*record), bytes), "encoding inverts decoding");
}

void check_block_parser(Bytes bytes) {
  const std::vector<std::byte> cell(9);
  const LocalCellReader read_cell = [&](std::uint64_t /*step*/, std::uint32_t /*partition*/) { return Bytes(cell); };
  for (const bool omits_input : {false, true}) {
    BlockBuffer block;
    Bytes rest = bytes;
    const std::optional<ReceivedBlock> received = take_block_message(rest, omits_input ? &read_cell : nullptr, block);
    if (!received || !received->is_intact) continue;
    fuzz::check_property(rest.size() < bytes.size() && block.get_steps().get_length() == received->header.step_count,
                         "a block has its header's steps, and lies within the input");
  }
}

// The second of its three extents is empty, and the last is a cell.
std::vector<std::byte> make_block() {
  BlockBuffer block;
  block.reset(3);
  std::vector<std::byte> message(sizeof(BlockHeader));
  for (const auto& [start_bytes, input_bytes] : {std::pair<std::uint8_t, std::uint8_t>{40, 0}, {0, 0}, {0, 9}}) {
    std::ranges::fill(block.extend_extent(start_bytes + input_bytes, input_bytes), std::byte{0});
    block.close_extent();
    message.insert(message.end(), {std::byte{start_bytes}, std::byte{input_bytes}});
    message.resize(message.size() + start_bytes + input_bytes);
  }
  std::ranges::copy(block.encode_block({.partition = 1, .partition_count = 2}, 0).first(sizeof(BlockHeader)),
                    message.begin());
  return message;
}

// A fuzzer cannot guess a checksum, so that of the bytes before checksum_offset is recomputed.
std::vector<std::byte> update_checksum(std::vector<std::byte> bytes, std::optional<std::size_t> checksum_offset = {}) {
  const std::size_t offset = checksum_offset.value_or(bytes.size() - sizeof(std::uint64_t));
  const std::uint64_t checksum = compute_checksum(std::span(bytes).first(offset));
  std::memcpy(&bytes[offset], &checksum, sizeof(checksum));
  return bytes;
}

// Takes the input as (index, value) pairs.
std::vector<std::byte> apply_edits(std::vector<std::byte> bytes, std::span<const std::byte> input) {
  for (; input.size() >= 2; input = input.subspan(2))
    bytes[std::to_integer<std::size_t>(input[0]) % bytes.size()] = input[1];
  return bytes;
}

}  // namespace
}  // namespace rankscan::storage

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace rankscan::storage;
  const std::span<const std::byte> input = std::as_bytes(std::span(data, size));
  check_checkpoint_parser(input);
  check_manifest_parser(input);
  check_manifest_parser(apply_edits(encode_manifest(make_manifest({}, 9, 2)), input));

  check_checkpoint_parser(update_checksum(apply_edits(encode_checkpoint(1, {4, std::vector<std::byte>(100)}), input)));
  check_commit_parser(input);
  check_commit_parser(update_checksum(apply_edits(encode_commit_record({1, 4, 0, {{}, {}}}), input)));
  check_block_parser(input);
  check_block_parser(update_checksum(apply_edits(make_block(), input), offsetof(BlockHeader, checksum)));
  return 0;
}
