// What the stated amounts of a book require of its position at the start of a range of events. A dividend without a
// quantity, a financing event or a close-out pays position * price, so its amount confines the position to an
// interval. Only a replay knows the opening position, so a conversion stores the intervals and the replay checks them.
#pragma once

#include <tuple>
#include <vector>

#include "rankscan/affine.hpp"
#include "replay/csv/row_batch.hpp"

namespace rankscan::replay {

class PositionConstraints {
 public:
  // The calls follow the order of the events. The payment of an event precedes the event itself.
  void append_payment(const Event& event, const StatedPayment& payment, const SourceRow& source);
  void append_event(const Event& event) noexcept {
    if (event.kind == EventKind::kTrade) [[likely]] {
      offset_ += event.quantity;
    } else if (event.kind == EventKind::kSplit || event.kind == EventKind::kCloseOut) {
      append_map(event.quantity, 0);  // The quantity of a close-out is 0.
    }
  }
  void append_trades(Int128 total_quantity) noexcept { offset_ += total_quantity; }
  void append_range(const PositionConstraints& later);

  [[nodiscard]] bool has_constraints() const noexcept { return !constraints_.empty(); }
  // Returns the earliest row whose amount does not fit `initial_position`, or nullptr.
  [[nodiscard]] const SourceRow* find_violation(Int128 initial_position) const noexcept;
  void shift_source_files(std::uint32_t offset) noexcept;

  // Without the effect of the events on the position, which a reader of a stored input derives from them again.
  static auto get_fields(auto& self) { return std::tie(self.constraints_); }
  static auto get_effect_fields(auto& self) { return std::tie(self.factor_, self.offset_); }

 private:
  struct Interval {
    Int128 least = 0;
    Int128 greatest = 0;

    friend bool operator==(const Interval&, const Interval&) = default;
  };
  struct Constraint {
    std::vector<Interval> intervals;  // The position is in one of them.
    SourceRow source;

    static auto get_fields(auto& self) { return std::tie(self.intervals, self.source); }
  };

  void append_map(Int128 factor, Int128 offset) noexcept;
  // `intervals` are of the current position.
  void append_constraint(const std::vector<Interval>& intervals, const SourceRow& source);

  // The current position is factor_ * initial position + offset_. Both saturate beyond any valid position.
  Int128 factor_ = 1;
  Int128 offset_ = 0;
  // Each excludes a position that the earlier ones allow, and has their intersection with it.
  std::vector<Constraint> constraints_;
};

}  // namespace rankscan::replay
