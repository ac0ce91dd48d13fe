// A chained batch also scans across its elements. Each element is one step of a loop, and its carry is the carry
// before the batch, combined with the totals of all earlier elements. Every prefix of the result begins with the
// element's carry, and a short report takes the place of the total.
#pragma once

#include <cstddef>

namespace rankscan::detail {

// The batch is cut into slices of consecutive elements. One rank of the job, the slice's owner, has the totals of a
// slice, and these methods run there while it waits for any call. They must not start or wait for calls. An exception
// fails the batch on all ranks.
class BatchChain {
 public:
  struct Slice {
    std::size_t first_element = 0;
    std::size_t element_count = 0;  // Positive.
    const std::byte* totals = nullptr;
  };

  // Writes one element: the combination of the slice's totals. The batch's operator then combines such summaries.
  virtual void summarize_slice(const Slice& slice, std::byte* summary) = 0;
  // False while the carry before the batch depends on an earlier batch whose values the caller has yet to take.
  [[nodiscard]] virtual bool has_carry() const noexcept = 0;
  // Writes each element's carry and report. `preceding` combines the summaries of the earlier slices, and is null for
  // the first. Called once has_carry() is true.
  virtual void resolve_slice(const Slice& slice, const std::byte* preceding, std::byte* carries,
                             std::byte* reports) = 0;

  // Equal on all ranks. If true, restrict_prefixes() is applied to each prefix that is sent, and to each lane's.
  [[nodiscard]] virtual bool restricts_prefixes() const noexcept = 0;
  // Writes the part of each prefix that is needed by the ranks whose inputs `inputs` combines. Runs on any rank.
  virtual void restrict_prefixes(const std::byte* prefixes, const std::byte* inputs, std::byte* results,
                                 std::size_t element_count) const = 0;

 protected:
  ~BatchChain() = default;
};

}  // namespace rankscan::detail
