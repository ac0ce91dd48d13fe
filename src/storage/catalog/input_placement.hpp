// Which hosts store the loop's input, or soon will. A copy of the output that goes to one of them need not include it.
#pragma once

#include <map>
#include <span>
#include <vector>

#include "storage/format/step_set.hpp"

namespace rankscan::storage {

struct InputHost {
  std::uint32_t rank = 0;  // Any of the host's.
  StepSet partitions;
};

class InputPlacement {
 public:
  explicit InputPlacement(std::span<const InputHost> hosts = {});

  // Returns a rank of each host that has `partition`.
  [[nodiscard]] std::span<const std::uint32_t> find_ranks(std::uint32_t partition) const {
    return std::prev(ranks_.upper_bound(partition))->second;
  }

 private:
  std::map<std::uint64_t, std::vector<std::uint32_t>> ranks_{{0, {}}};  // From each partition up to the next key.
};

}  // namespace rankscan::storage
