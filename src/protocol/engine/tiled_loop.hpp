// Executes consecutive applications and copies of long element-wise vectors tile by tile.
#pragma once

#include <cstddef>
#include <cstdint>
#include <vector>

#include "rankscan/batch.hpp"
#include "rankscan/operator.hpp"

namespace rankscan::protocol {

// The inputs of a lane's ranks exceed the caches. With tiles, the temporaries stay in the first-level cache, and the
// next input can be prefetched, which the hardware does not do across pages.
class TiledLoop {
 public:
  struct Operation {
    const std::byte* lower = nullptr;
    const std::byte* upper = nullptr;  // Null for a copy of `lower`.
    std::byte* result = nullptr;
    const std::byte* uncached_operand = nullptr;  // `lower`, `upper` or null.
  };

  void clear_operations();
  void add_operation(const Operation& operation);
  // Exceptions of the operator propagate.
  void run_operations(const OperatorView& view, const ElementFormat* format, std::uint64_t element_count) const;

 private:
  std::vector<Operation> operations_;
  std::vector<const std::byte*> uncached_operands_;
};

}  // namespace rankscan::protocol
