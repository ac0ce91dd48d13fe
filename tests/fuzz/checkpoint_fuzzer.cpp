// The checkpoint parser either refuses its input or returns a value that encodes to the same bytes.
#include <algorithm>

#include "fuzz/fuzz_input.hpp"
#include "fuzz/input_error_filter.hpp"
#include "replay/bytes.hpp"
#include "replay/hash.hpp"
#include "replay/output/checkpoint.hpp"

namespace rankscan::replay {
namespace {

void check_parser(std::span<const std::byte> bytes) {
  Checkpoint checkpoint;
  if (fuzz::try_parse([&] { checkpoint = decode_checkpoint(bytes); })) {
    fuzz::check_property(std::ranges::equal(encode_checkpoint(checkpoint), bytes), "encoding inverts decoding");
  }
}

}  // namespace
}  // namespace rankscan::replay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace rankscan::replay;
  const std::span<const std::byte> input = std::as_bytes(std::span(data, size));
  check_parser(input);

  // A fuzzer cannot guess a checksum, so the input also serves as (index, value) edits of a valid checkpoint whose
  // checksum is then recomputed.
  std::vector<std::byte> edited = encode_checkpoint({{.book_count = 2, .step_count = 9}, {.books = {{}, {}}}});
  edited.resize(edited.size() - sizeof(std::uint64_t));
  for (std::size_t index = 0; index + 1 < size; index += 2) {
    edited[data[index] % edited.size()] = input[index + 1];
  }
  append_object(edited, hash_bytes(edited));
  check_parser(edited);
  return 0;
}
