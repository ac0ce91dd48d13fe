// The parsers of checkpoints and manifests either refuse their input or return a value that encodes to an equal one.
#include <algorithm>
#include <cstring>
#include <stdexcept>

#include "fuzz/fuzz_input.hpp"
#include "storage/format/checkpoint_file.hpp"
#include "storage/format/manifest.hpp"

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

  // A fuzzer cannot guess a checksum, so that of an edited checkpoint is recomputed.
  std::vector<std::byte> edited = apply_edits(encode_checkpoint(1, {4, std::vector<std::byte>(100)}), input);
  const std::size_t checksum_offset = edited.size() - sizeof(std::uint64_t);
  const std::uint64_t checksum = compute_checksum(std::span(edited).first(checksum_offset));
  std::memcpy(&edited[checksum_offset], &checksum, sizeof(checksum));
  check_checkpoint_parser(edited);
  return 0;
}
