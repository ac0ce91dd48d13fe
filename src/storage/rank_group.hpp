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
  virtual std::vector<std::byte> all_gather_bytes(std::span<const std::byte> bytes) = 0;

  std::uint64_t reduce_max(std::uint64_t value) {
    reduce_maxima({&value, 1});
    return value;
  }

  template <typename T>
  std::vector<T> all_gather(std::span<const T> values) {
    static_assert(std::has_unique_object_representations_v<T>);
    const std::vector<std::byte> bytes = all_gather_bytes(std::as_bytes(values));
    std::vector<T> all_values(bytes.size() / sizeof(T));
    if (!bytes.empty()) std::memcpy(all_values.data(), bytes.data(), bytes.size());
    return all_values;
  }
};

[[nodiscard]] std::unique_ptr<RankGroup> make_rank_group(Communicator& communicator);

}  // namespace rankscan::storage
