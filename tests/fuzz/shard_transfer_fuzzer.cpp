// A shard server refuses a request, or answers with exactly its events. A modified reply never yields other events.
#include <algorithm>
#include <array>
#include <cstring>

#include "fuzz/fuzz_input.hpp"
#include "replay/input/binary/event_codec.hpp"
#include "replay/input/shards/shard_reader.hpp"
#include "replay/input/shards/shard_transfer.hpp"

namespace rankscan::replay {
namespace {

using fuzz::ByteVector;
using fuzz::check_property;

// The layout of a request on the network.
struct Request {
  std::uint16_t version = 2;
  std::uint16_t is_file_part = 0;
  std::uint32_t shard = 0;
  std::uint64_t input_id = 0;
  ShardLayout layout;
  EventRange range;
};

void check_modified_reply(fuzz::FuzzInput& input, const ByteVector& reply, std::size_t book_count,
                          std::span<const Event> expected) {
  std::vector<Event> events(expected.size());
  check_property(unpack_events(reply, book_count, events) && std::ranges::equal(events, expected),
                 "a reply has the expected events");
  check_property(
      !unpack_events(input.take_datagram({reply}), book_count, events) || std::ranges::equal(events, expected),
      "a modified reply is refused, or has the same events");
}

class TransferHarness {
 public:
  TransferHarness() {
    const ShardLayout& layout = manifest_.layout;
    ShardReader reader(directory_);
    for (std::uint32_t shard = 0; shard < layout.shard_count; ++shard) {
      std::vector<Event>& events = shard_events_.emplace_back();
      for (std::uint64_t step = 0; step < layout.step_count; ++step) {
        reader.copy_events(layout.get_partition().get_range(step, shard),
                           [&](std::span<const Event> part) { events.insert(events.end(), part.begin(), part.end()); });
      }
      const Request request{
          .shard = shard, .input_id = get_input_id(manifest_.summary), .layout = layout, .range = {0, events.size()}};
      const Bytes bytes = std::as_bytes(std::span(&request, 1));
      requests_.emplace_back(bytes.begin(), bytes.end());
    }
  }

  void run(fuzz::FuzzInput& input) const {
    check_request(input);
    check_arbitrary_events(input);
  }

 private:
  void check_request(fuzz::FuzzInput& input) const {
    const ByteVector message = input.take_datagram(requests_);
    ByteVector reply;
    try {
      reply = handle_request_(message);
    } catch (const transport::RequestRefusal&) {
      check_property(std::ranges::count(requests_, message) == 0, "an unmodified request is answered");
      return;
    }
    Request request;
    check_property(message.size() == sizeof request, "an answered request is complete");
    std::memcpy(static_cast<void*>(&request), message.data(), sizeof request);
    check_property(request.input_id == get_input_id(manifest_.summary) && request.layout == manifest_.layout,
                   "an answered request names the server's input");
    if (request.is_file_part != 0) {
      return check_property(request.shard < shard_events_.size(), "an answered request names an existing shard");
    }
    const auto [begin, end] = request.range;
    check_property(request.shard < shard_events_.size() && begin < end && end <= shard_events_[request.shard].size(),
                   "an answered request names existing events");
    check_modified_reply(input, reply, manifest_.summary.book_names.size(),
                         std::span(shard_events_[request.shard]).subspan(begin, end - begin));
  }

  // Reaches every length and sign, and every count of trailing decimal zeros.
  static std::int64_t take_integer(fuzz::FuzzInput& input) {
    std::uint64_t value = input.take_index(65'536) - 32'768;
    value <<= input.take_index(64);
    for (std::size_t zero_count = input.take_index(10); zero_count > 0; --zero_count) value *= 10;
    return std::max(-INT64_MAX, static_cast<std::int64_t>(value - input.take_index(2)));
  }

  static void check_arbitrary_events(fuzz::FuzzInput& input) {
    constexpr std::array<std::size_t, 4> kBookCounts{1, 256, 257, kMaxBookCount};
    const std::size_t book_count = kBookCounts[input.take_index(kBookCounts.size())];
    std::vector<Event> events(1 + input.take_index(4));
    for (Event& event : events) {
      event = {take_integer(input), take_integer(input), static_cast<std::uint32_t>(input.take_index(book_count))};
      event.fee_kind = static_cast<FeeKind>(input.take_index(static_cast<std::size_t>(kLastFeeKind) + 1));
      if (event.fee_kind == FeeKind::kDeclared) event.declared_fee = take_integer(input);
    }
    check_modified_reply(input, pack_events(events), book_count, events);
  }

  std::filesystem::path directory_ = RANKSCAN_SHARD_DIRECTORY;
  ShardManifest manifest_ = read_manifest(directory_);
  transport::RequestHandler handle_request_ = make_shard_handler(directory_);
  std::vector<std::vector<Event>> shard_events_;
  std::vector<ByteVector> requests_;
};

}  // namespace
}  // namespace rankscan::replay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  return rankscan::fuzz::run_persistent_harness<rankscan::replay::TransferHarness>(data, size);
}
