// The collectives of the storage layer. Tests substitute threads for the ranks of a communicator.
#pragma once

#include <cstdint>
#include <cstring>
#include <memory>
#include <span>
#include <type_traits>
#include <vector>

#include "rankscan/communicator.hpp"

namespace rankscan::storage {

// Equal on all ranks, except for the values of `maxima`.
struct GatherOptions {
  static constexpr std::size_t kMaxMaximumCount = 7;

  // A gather takes a second call if the ranks' bytes exceed about this many for each host.
  std::size_t expected_host_bytes = 256;
  // The first call also replaces each of these with its maximum over the ranks.
  std::span<std::uint64_t> maxima{};
};

// A failed collective throws Error.
class RankGroup {
 public:
  virtual ~RankGroup() = default;

  [[nodiscard]] virtual std::uint32_t get_rank() const = 0;
  [[nodiscard]] virtual std::uint32_t get_rank_count() const = 0;
  [[nodiscard]] virtual int get_host_index() const = 0;

  // Replaces each value with its maximum over the ranks, in one call.
  virtual void reduce_maxima(std::span<std::uint64_t> values) = 0;
  // Returns the last nonzero value of the lower ranks, or 0.
  virtual std::uint64_t scan_last(std::uint64_t value) = 0;
  // Returns the concatenation of all ranks' bytes, in rank order.
  virtual std::vector<std::byte> all_gather_bytes(std::span<const std::byte> bytes, const GatherOptions& options) = 0;
  // The same for long lists. It returns nothing unless `is_receiver` is set, and only receivers spend time or memory on
  // other ranks' bytes.
  virtual std::vector<std::byte> gather_bytes(std::span<const std::byte> bytes, bool is_receiver) = 0;

  std::uint64_t reduce_max(std::uint64_t value) {
    reduce_maxima({&value, 1});
    return value;
  }

  template <typename T>
  std::vector<T> all_gather(std::span<const T> values, std::size_t expected_count_per_host = 1,
                            std::span<std::uint64_t> maxima = {}) {
    return convert_bytes<T>(all_gather_bytes(std::as_bytes(values), {expected_count_per_host * sizeof(T), maxima}));
  }
  template <typename T>
  std::vector<T> gather(std::span<const T> values, bool is_receiver) {
    return convert_bytes<T>(gather_bytes(std::as_bytes(values), is_receiver));
  }

 private:
  template <typename T>
  static std::vector<T> convert_bytes(const std::vector<std::byte>& bytes) {
    static_assert(std::has_unique_object_representations_v<T>);
    std::vector<T> all_values(bytes.size() / sizeof(T));
    if (!bytes.empty()) std::memcpy(all_values.data(), bytes.data(), bytes.size());
    return all_values;
  }
};

[[nodiscard]] std::unique_ptr<RankGroup> make_rank_group(Communicator& communicator);

}  // namespace rankscan::storage
