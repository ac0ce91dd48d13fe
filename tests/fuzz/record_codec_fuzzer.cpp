// An extent of records is refused with InputError, or has the records that it announces. Event runs are refused, or
// survive another encoding, as do the records that they give for any states of the books.
#include <cstring>

#include "fuzz/fuzz_input.hpp"
#include "fuzz/input_error_filter.hpp"
#include "replay/output/record_codec.hpp"
#include "unit/replay/binary/random_events.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint32_t kBookCount = 5;
// A few bytes can announce any number of generated events.
constexpr int kMaxRunCount = 20;

class RecordHarness {
 public:
  RecordHarness() {
    std::mt19937_64 random(1);
    std::vector<ListedBook> books(kBookCount);
    for (std::uint32_t book = 0; book < kBookCount; ++book) {
      books[book] = {{draw_decimal(random, 3), draw_decimal(random, 0), 7}, {random() % 1000}, kBookCount - book};
    }
    for (const ListedBook& book : books)
      std::ranges::copy(std::as_bytes(std::span(book.state)), std::back_inserter(original_states_.front()));
    const EventGenerator generator(5, kBookCount);
    for (std::size_t event_count = 1; event_count <= 12; ++event_count) {
      EventBatch batch = draw_event_batch(random, event_count);
      append_event_run(batch, {0, event_count}, original_runs_.emplace_back());
      ExtentHeader header{.form = static_cast<ExtentForm>(4 + event_count % 3),
                          .events = {0, event_count},
                          .generator = event_count > 9 ? &generator : nullptr,
                          .is_renumbered = event_count % 2 == 0};
      for (std::size_t index = 0; index < event_count; ++index) {
        Event& event = batch.events[index];
        if (header.generator != nullptr) event = generator.get_event(index);
        event.book %= kBookCount;
        header.record_count += get_record_count(event.kind);
      }
      encode_extent_start(header, books, originals_.emplace_back());
      if (header.generator == nullptr) append_event_run(batch, header.events, originals_.back());
    }
    encode_extent_start({.form = ExtentForm::kAllBooks}, books, first_extent_);
    const std::vector<Record> records{{3, 0, 0, 0, {100, -20'000'000'000, 5}}, {90, 0, 4, 1, {200, 7, 0}}};
    const Bytes array = std::as_bytes(std::span(records));
    originals_.emplace_back(array.begin(), array.end());
    originals_.push_back(first_extent_);
  }

  // The digest of an original is wrong, which the decoder finds only after all its other work.
  void run(fuzz::FuzzInput& input) {
    if (input.take_index(2) == 0) {
      const EventBatch batch = check_runs(input.take_datagram(original_runs_));
      return check_round_trip(batch.events, input.take_datagram(original_states_));
    }
    decode_extent(first_extent_);
    fuzz::try_parse([&] { decode_extent(input.take_datagram(originals_)); });
  }

 private:
  static EventBatch decode_runs(Bytes runs) {
    EventBatch batch;
    while (!runs.empty()) EventRun::take_run(runs).decode_rows(kMaxBookCount, batch);
    return batch;
  }

  // Returns the events, or none if the runs are refused.
  static EventBatch check_runs(Bytes runs) {
    EventBatch batch;
    fuzz::try_parse([&] { batch = decode_runs(runs); });
    fuzz::ByteVector encoded;
    append_event_run(batch, {0, batch.events.size()}, encoded);
    const EventBatch again = decode_runs(encoded);
    fuzz::check_property(again.events == batch.events && again.annotations == batch.annotations,
                         "decoded runs can be encoded again");
    return batch;
  }

  // The events begin with an empty trade of each book, whose record has the listed state.
  void check_round_trip(std::span<const Event> decoded_events, fuzz::ByteVector states) {
    states.resize(kBookCount * sizeof(AffineState));
    std::vector<ListedBook> books(kBookCount);
    std::vector<Event> events;
    for (std::uint32_t book = 0; book < kBookCount; ++book) {
      books[book] = {.fee_rate = {1000 * std::uint64_t{book}}, .book = kBookCount - book};
      std::memcpy(books[book].state.data(), &states[book * sizeof(AffineState)], sizeof(AffineState));
      events.push_back({.book = book});
    }
    for (const Event& event : decoded_events.first(std::min(decoded_events.size(), kMaxRunEventCount - kBookCount)))
      events.emplace_back(event).book %= kBookCount;
    ExtentHeader header{.events = {0, events.size()}, .record_count = kMaxRunRecordCount, .is_renumbered = true};
    fuzz::ByteVector extent;
    const auto decode_first_run = [&](int run_count) {
      encode_extent_start(header, books, extent);
      for (int index = 0; index < run_count; ++index) append_event_run(events, extent);
      decoder_.begin_extent(extent);
      const std::span<const Record> records = decoder_.decode_run().value().records;
      return std::vector(records.begin(), records.end());
    };
    // The decoder compares the digest only in the last run.
    const std::vector<Record> records = decode_first_run(2);
    for (std::uint32_t book = 0; book < kBookCount; ++book) {
      fuzz::check_property(records.at(book).state == books[book].state && records.at(book).book == books[book].book,
                           "a book has its listed state and number");
    }
    header.record_count = records.size();
    header.digest = hash_records(records, 0);
    for (const ExtentForm form : {ExtentForm::kEventBooks, ExtentForm::kAllBooks}) {
      header.form = form;
      fuzz::check_property(decode_first_run(1) == records && !decoder_.decode_run(),
                           "decoded records can be encoded again");
    }
  }

  void decode_extent(Bytes extent) {
    decoder_.begin_extent(extent, 0);
    std::uint64_t record_count = 0;
    for (int run_count = 0; run_count < kMaxRunCount; ++run_count) {
      const std::optional<DecodedRun> run = decoder_.decode_run();
      if (!run)
        return fuzz::check_property(record_count == decoder_.get_record_count(), "an extent has its record count");
      record_count += run->records.size();
      fuzz::check_property(run->digest == hash_records(run->records, run->first_offset), "a run has its digest");
    }
  }

  std::vector<fuzz::ByteVector> originals_;
  std::vector<fuzz::ByteVector> original_runs_;
  std::vector<fuzz::ByteVector> original_states_ = std::vector<fuzz::ByteVector>(1);
  fuzz::ByteVector first_extent_;  // A continuation can follow it.
  RecordDecoder decoder_;
};

}  // namespace
}  // namespace rankscan::replay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  return rankscan::fuzz::run_persistent_harness<rankscan::replay::RecordHarness>(data, size);
}
