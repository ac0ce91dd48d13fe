#include "storage/rank_group.hpp"

#include <algorithm>

#include "rankscan/builtin_operators.hpp"

namespace rankscan::storage {
namespace {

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

  std::vector<std::byte> all_gather_bytes(std::span<const std::byte> bytes) override {
    std::uint64_t offset = bytes.size();
    std::uint64_t total_bytes = 0;
    communicator_
        .exclusive_scan_with_total({&offset, 1}, {&offset, 1}, {&total_bytes, 1}, make_sum_operator<std::uint64_t>())
        .throw_if_failed();
    if (total_bytes == 0) return {};
    std::vector<std::uint64_t> words((total_bytes + sizeof(std::uint64_t) - 1) / sizeof(std::uint64_t));
    const std::span<std::byte> all_bytes = std::as_writable_bytes(std::span(words)).first(total_bytes);
    std::ranges::copy(bytes, all_bytes.subspan(offset).begin());
    communicator_.all_reduce(words, words, make_bitwise_or_operator<std::uint64_t>()).throw_if_failed();
    return {all_bytes.begin(), all_bytes.end()};
  }

 private:
  Communicator& communicator_;
};

}  // namespace

std::unique_ptr<RankGroup> make_rank_group(Communicator& communicator) {
  return std::make_unique<CommunicatorGroup>(communicator);
}

}  // namespace rankscan::storage
