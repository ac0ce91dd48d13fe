// An extent of records, with its event runs, is refused with InputError, or survives another encoding.
#include <algorithm>

#include "fuzz/fuzz_input.hpp"
#include "fuzz/input_error_filter.hpp"
#include "replay/output/record_codec.hpp"
#include "unit/replay/binary/random_events.hpp"

namespace rankscan::replay {
namespace {

struct DecodedExtent {
  EventBatch batch;
  std::vector<Record> records;
};

class RecordHarness {
 public:
  RecordHarness() {
    std::mt19937_64 random(1);
    for (std::size_t event_count = 1; event_count <= 12; ++event_count) {
      const EventBatch batch = draw_event_batch(random, event_count);
      originals_.push_back(encode_extent({batch, draw_records(random, batch, {})}));
    }
    const EventGenerator generator(5, 3);
    EventBatch generated;
    for (std::uint64_t index = 0; index < 30; ++index) generated.events.push_back(generator.get_event(index));
    encode_records({}, generator, draw_records(random, generated, {}), originals_.emplace_back());
    const std::vector<Record> records{{3, 0, 0, 0, {100, -20'000'000'000, 5}}, {90, 0, 4, 1, {200, 7, 0}}};
    const Bytes array = std::as_bytes(std::span(records));
    originals_.emplace_back(array.begin(), array.end());
  }

  void run(fuzz::FuzzInput& input) {
    DecodedExtent decoded;
    fuzz::try_parse([&] { decoded = decode_extent(input.take_datagram(originals_)); });
    if (decoded.batch.events.empty() || decoded.batch.first_index >= kMaxEventCount) return;
    // The encoder requires one book of the records for each book of the events.
    for (Record& record : decoded.records) {
      record.book = decoded.batch.events[record.event_index - decoded.batch.first_index].book;
    }
    const DecodedExtent again = decode_extent(encode_extent(decoded));
    fuzz::check_property(again.records == decoded.records && again.batch.events == decoded.batch.events &&
                             again.batch.annotations == decoded.batch.annotations,
                         "a decoded extent can be encoded again");
  }

 private:
  static fuzz::ByteVector encode_extent(const DecodedExtent& decoded) {
    fuzz::ByteVector runs;
    fuzz::ByteVector extent;
    append_event_run(decoded.batch, {0, decoded.batch.events.size()}, runs);
    encode_records({decoded.batch.first_index, 12, {}}, runs, decoded.records, extent);
    return extent;
  }

  DecodedExtent decode_extent(Bytes extent) {
    DecodedExtent decoded;
    for (decoder_.begin_extent(extent); decoder_.get_remaining_count() != 0;) {
      const DecodedRun run = decoder_.decode_run();
      std::ranges::copy(run.records, std::back_inserter(decoded.records));
      if (decoded.batch.events.empty()) decoded.batch.first_index = run.first_event_index;
      if (run.run) run.run->decode_rows(kMaxBookCount, decoded.batch);
    }
    // The encoder omits whole runs after the last record, and a new division into runs could make more of them.
    if (decoded.batch.events.size() > kMaxRunEventCount) decoded.batch = {};
    return decoded;
  }

  std::vector<fuzz::ByteVector> originals_;
  RecordDecoder decoder_;
};

}  // namespace
}  // namespace rankscan::replay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  return rankscan::fuzz::run_persistent_harness<rankscan::replay::RecordHarness>(data, size);
}
