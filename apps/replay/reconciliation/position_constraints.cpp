#include "replay/reconciliation/position_constraints.hpp"

#include <algorithm>

namespace rankscan::replay {
namespace {

constexpr Int128 kSaturationLimit = Int128{1} << 124U;

Int128 saturate_value(Int128 value) noexcept { return std::clamp(value, -kSaturationLimit, kSaturationLimit); }

// `factor` is not negative.
Int128 multiply_saturating(Int128 value, Int128 factor) noexcept {
  const Int128 bound = factor == 0 ? 0 : kSaturationLimit / factor;
  if (factor != 0 && (value > bound || value < -bound)) return value < 0 ? -kSaturationLimit : kSaturationLimit;
  return value * factor;
}

// `divisor` is positive.
Int128 divide_down(Int128 value, Int128 divisor) noexcept { return value / divisor - (value % divisor < 0 ? 1 : 0); }
Int128 divide_up(Int128 value, Int128 divisor) noexcept { return -divide_down(-value, divisor); }

}  // namespace

void PositionConstraints::append_map(Int128 factor, Int128 offset) noexcept {
  if (factor != 1) {
    factor_ = multiply_saturating(factor_, factor);
    offset_ = multiply_saturating(offset_, factor);
  }
  offset_ = saturate_value(offset_ + offset);
}

void PositionConstraints::append_payment(const Event& event, const StatedPayment& payment, const SourceRow& source) {
  const Int128 unit_payment = event.kind == EventKind::kFinancing ? -event.price : event.price;
  if (unit_payment == 0) {
    if (!payment.matches_payment(0)) append_constraint({}, source);
    return;
  }
  const Int128 sign = unit_payment < 0 ? -1 : 1;
  const Int128 tolerance = saturate_value(payment.tolerance);
  std::vector<Interval> intervals;
  for (const Int128 amount : {payment.amount, -payment.amount}) {
    const Int128 gross_payment = sign * (saturate_value(amount) + saturate_value(payment.charges));
    intervals.push_back({divide_up(gross_payment - tolerance, sign * unit_payment),
                         divide_down(gross_payment + tolerance, sign * unit_payment)});
    if (payment.is_signed) break;
  }
  append_constraint(intervals, source);
}

void PositionConstraints::append_constraint(const std::vector<Interval>& intervals, const SourceRow& source) {
  const std::vector<Interval> all_positions{{-kSaturationLimit, kSaturationLimit}};
  const std::vector<Interval>& allowed = constraints_.empty() ? all_positions : constraints_.back().intervals;
  std::vector<Interval> intersection;
  for (const Interval& current : intervals) {
    if (factor_ == 0 && current.least <= offset_ && offset_ <= current.greatest) return;
    for (std::size_t index = 0; factor_ != 0 && index < allowed.size(); ++index) {
      const Interval common{
          std::max(allowed[index].least, divide_up(saturate_value(current.least) - offset_, factor_)),
          std::min(allowed[index].greatest, divide_down(saturate_value(current.greatest) - offset_, factor_))};
      if (common.least <= common.greatest) intersection.push_back(common);
    }
  }
  // Sorted and disjoint intervals are a canonical form.
  std::ranges::sort(intersection, {}, &Interval::least);
  std::vector<Interval> merged;
  for (const Interval& interval : intersection) {
    if (!merged.empty() && interval.least <= merged.back().greatest + 1) {
      merged.back().greatest = std::max(merged.back().greatest, interval.greatest);
    } else {
      merged.push_back(interval);
    }
  }
  if (merged != allowed) constraints_.push_back({std::move(merged), source});
}

void PositionConstraints::append_range(const PositionConstraints& later) {
  for (const Constraint& constraint : later.constraints_) append_constraint(constraint.intervals, constraint.source);
  append_map(later.factor_, later.offset_);
}

const SourceRow* PositionConstraints::find_violation(Int128 initial_position) const noexcept {
  const auto contains_position = [&](const Interval& interval) {
    return interval.least <= initial_position && initial_position <= interval.greatest;
  };
  for (const Constraint& constraint : constraints_) {
    if (std::ranges::none_of(constraint.intervals, contains_position)) return &constraint.source;
  }
  return nullptr;
}

void PositionConstraints::shift_source_files(std::uint32_t offset) noexcept {
  for (Constraint& constraint : constraints_) constraint.source.file_index += offset;
}

}  // namespace rankscan::replay
