#include "storage/rank_group.hpp"

#include <algorithm>
#include <bit>

#include "base/assert.hpp"
#include "context/lane.hpp"
#include "rankscan/builtin_operators.hpp"

namespace rankscan::storage {
namespace {

using Word = std::uint64_t;

// The first call of a gather has the byte count, the maxima and, if they fit, the bytes.
constexpr std::size_t kHeaderWordCount = 1 + GatherOptions::kMaxMaximumCount;
constexpr std::size_t kMinMessageBytes = std::size_t{1} << 10U;
constexpr std::size_t kMaxMessageBytes = std::size_t{32} << 10U;

std::size_t count_words(std::size_t byte_count) { return (byte_count + sizeof(Word) - 1) / sizeof(Word); }

void concatenate_messages(std::span<const Word> lower, std::span<const Word> upper, std::span<Word> result) noexcept {
  result[0] = lower[0] + upper[0];
  for (std::size_t index = 1; index < kHeaderWordCount; ++index) result[index] = std::max(lower[index], upper[index]);
  const std::span<std::byte> payload = std::as_writable_bytes(result.subspan(kHeaderWordCount));
  auto end = payload.begin();
  if (result[0] <= payload.size()) {
    for (const std::span<const Word> operand : {lower, upper})
      end = std::copy_n(std::as_bytes(operand.subspan(kHeaderWordCount)).begin(), operand[0], end);
  }
  std::fill(end, payload.end(), std::byte{});
}

class CommunicatorGroup final : public RankGroup {
 public:
  explicit CommunicatorGroup(Communicator& communicator) : communicator_(communicator) {}

  [[nodiscard]] std::uint32_t get_rank() const override { return communicator_.rank(); }
  [[nodiscard]] std::uint32_t get_rank_count() const override { return communicator_.size(); }
  [[nodiscard]] int get_host_index() const override { return communicator_.get_host_index(); }

  void reduce_maxima(std::span<std::uint64_t> values) override {
    communicator_.all_reduce(values, values, make_max_operator<std::uint64_t>()).throw_if_failed();
  }

  std::uint64_t scan_last(std::uint64_t value) override {
    const auto get_last = [](std::uint64_t lower, std::uint64_t upper) noexcept { return upper != 0 ? upper : lower; };
    const auto operation = make_operator("last", std::uint64_t{0}, get_last, {.is_exact = true});
    communicator_.exclusive_scan({&value, 1}, {&value, 1}, operation).throw_if_failed();
    return value;
  }

  std::vector<std::byte> all_gather_bytes(std::span<const std::byte> bytes, const GatherOptions& options) override {
    RANKSCAN_ASSERT(options.maxima.size() <= GatherOptions::kMaxMaximumCount);
    // A takeover divides some hosts' ranks, which then report separately. Powers of two share their plans.
    const std::size_t expected_bytes = options.expected_host_bytes * communicator_.get_host_count() * 5 / 4;
    std::vector<Word> prefix(
        count_words(std::clamp(std::bit_ceil(expected_bytes), kMinMessageBytes, kMaxMessageBytes)));
    std::vector<Word> total(prefix.size());
    const auto get_payload = [](std::span<Word> words) {
      return std::as_writable_bytes(words.subspan(kHeaderWordCount));
    };
    prefix[0] = bytes.size();
    std::ranges::copy(options.maxima, prefix.begin() + 1);
    if (bytes.size() <= get_payload(prefix).size()) std::ranges::copy(bytes, get_payload(prefix).begin());
    const auto operation = make_operator("concatenation", Word{0}, &concatenate_messages, {.is_exact = true});
    communicator_.exclusive_scan_with_total(prefix, prefix, total, operation).throw_if_failed();
    std::copy_n(total.begin() + 1, options.maxima.size(), options.maxima.begin());
    const std::size_t total_bytes = total[0];
    std::span<std::byte> all_bytes = get_payload(total);
    if (total_bytes > all_bytes.size()) {
      total.assign(count_words(total_bytes), 0);
      all_bytes = std::as_writable_bytes(std::span(total));
      std::ranges::copy(bytes, all_bytes.subspan(prefix[0]).begin());
      communicator_.all_reduce(total, total, make_bitwise_or_operator<Word>()).throw_if_failed();
    }
    return {all_bytes.data(), all_bytes.data() + total_bytes};
  }

  // The ranks of a lane write disjoint parts of one input, and read the total in shared memory.
  std::vector<std::byte> gather_bytes(std::span<const std::byte> bytes, bool is_receiver) override {
    std::uint64_t offset = bytes.size();
    std::uint64_t total_bytes = 0;
    communicator_
        .exclusive_scan_with_total({&offset, 1}, {&offset, 1}, {&total_bytes, 1}, make_sum_operator<std::uint64_t>())
        .throw_if_failed();
    detail::Lane lane(communicator_);
    const bool is_last_in_lane = lane.get_geometry().rank_index + 1 == lane.get_geometry().rank_count;
    const auto operation = make_bitwise_or_operator<Word>();
    Batch batch{.operation = operation.get_view()};
    const std::uint64_t max_word_count = lane.find_max_batch_count(batch, detail::BatchScope::kLane);
    RANKSCAN_ASSERT(max_word_count > 0);
    std::vector<std::byte> all_bytes;
    for (std::uint64_t begin = 0; begin < total_bytes; begin += batch.count * sizeof(Word)) {
      batch.count = std::min<std::uint64_t>(count_words(total_bytes - begin), max_word_count);
      Request request = lane.start_batch(batch, detail::BatchScope::kLane, [&](std::span<std::byte> input) {
        const auto locate = [&](std::uint64_t position) {
          return std::clamp(position, begin, begin + input.size()) - begin;
        };
        const std::uint64_t first = locate(offset);
        const std::uint64_t end = locate(offset + bytes.size());
        if (lane.is_leader()) std::ranges::fill(input.first(first), std::byte{});
        if (first < end) std::ranges::copy(bytes.subspan(begin + first - offset, end - first), &input[first]);
        if (is_last_in_lane) std::ranges::fill(input.subspan(end), std::byte{});
      });
      const Provisional value = request.wait_provisional();
      value.status.throw_if_failed();
      if (is_receiver) all_bytes.insert(all_bytes.end(), value.total.begin(), value.total.end());
      request.wait().throw_if_failed();
    }
    all_bytes.resize(is_receiver ? total_bytes : 0);
    return all_bytes;
  }

 private:
  Communicator& communicator_;
};

}  // namespace

std::unique_ptr<RankGroup> make_rank_group(Communicator& communicator) {
  return std::make_unique<CommunicatorGroup>(communicator);
}

}  // namespace rankscan::storage
