// A batch is a deferred exclusive scan with total that avoids copies of its input and its result, and that can be in
// flight together with other batches. Its vector usually concatenates those of several steps of a loop.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <span>

#include "rankscan/operator.hpp"

namespace rankscan {

inline constexpr int kMaxBatchConcurrency = 4;

// Copies and encodes elements that use only a part of their bytes, or that compress well. A copied or decoded element
// must be equivalent to the original for the operator and for the caller; its unused bytes are unspecified.
class ElementFormat {
 public:
  virtual void copy_elements(const std::byte* source, std::byte* destination, std::size_t count) const noexcept = 0;
  // Returns the length of the encoding. `output` has the size of `count` elements, and no alignment.
  virtual std::size_t encode_elements(const std::byte* elements, std::size_t count,
                                      std::byte* output) const noexcept = 0;
  // Decodes `count` elements from the start of `input`, and returns the length of their encoding. Throws if it is
  // invalid.
  virtual std::size_t decode_elements(std::span<const std::byte> input, std::size_t count,
                                      std::byte* elements) const = 0;

 protected:
  ~ElementFormat() = default;
};

// Equal on all ranks. The bits of an element depend on neither `count` nor `concurrency`.
// Any exception of the operator fails the batch on all ranks. With operation.can_fail, all ranks also parenthesise the
// total alike, so an operator that marks a failure in its result marks the same totals on all ranks.
struct Batch {
  OperatorView operation{};  // Valid until the request completes.
  std::uint64_t count = 0;   // At most Communicator::find_max_batch_count().
  // The batch begins once at most `concurrency` - 1 earlier batches lack their values, and it commits all calls before
  // those. With 1 it overlaps no other call.
  int concurrency = 1;
  // Optional, and valid until the request completes. Messages between hosts then carry encoded elements.
  const ElementFormat* format = nullptr;
};

// Writes all of this rank's input to uninitialized memory, which is aligned like the operator's operands. It must not
// start or wait for calls of the communicator.
using InputWriter = std::function<void(std::span<std::byte> input)>;

}  // namespace rankscan
