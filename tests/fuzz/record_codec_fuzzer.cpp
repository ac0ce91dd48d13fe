// An extent of records is refused with InputError, or its records survive another encoding.
#include <algorithm>

#include "fuzz/fuzz_input.hpp"
#include "fuzz/input_error_filter.hpp"
#include "replay/input/partition.hpp"
#include "replay/output/record_codec.hpp"

namespace rankscan::replay {
namespace {

class RecordHarness {
 public:
  RecordHarness() {
    const std::vector<Record> records{{3, 0, 0, 0, {100, -20'000'000'000, 5}},
                                      {4, 70'000, 5, 0, {Int128{1} << 126U, -1, 0}},
                                      {90, 0, 4, 1, {200, 7, 0}}};
    encode_records(records, 12, originals_.emplace_back());
    const Bytes array = std::as_bytes(std::span(records));
    originals_.emplace_back(array.begin(), array.end());
  }

  void run(fuzz::FuzzInput& input) {
    std::vector<Record> records;
    fuzz::try_parse([&] { records = decode_extent(input.take_datagram(originals_)); });
    // An array has no checks of its own.
    if (records.empty() || !decoder_.get_first_offset() || records.front().event_index >= kMaxEventCount) return;
    fuzz::ByteVector extent;
    encode_records(records, 0, extent);
    fuzz::check_property(decode_extent(extent) == records, "decoded records can be encoded again");
  }

 private:
  std::vector<Record> decode_extent(Bytes extent) {
    decoder_.begin_extent(extent);
    std::vector<Record> records(decoder_.get_remaining_count());
    fuzz::check_property(records.size() * kMinRecordBytes <= extent.size(), "the size bounds the record count");
    decoder_.decode_records(records);
    return records;
  }

  std::vector<fuzz::ByteVector> originals_;
  RecordDecoder decoder_;
};

}  // namespace
}  // namespace rankscan::replay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  return rankscan::fuzz::run_persistent_harness<rankscan::replay::RecordHarness>(data, size);
}
