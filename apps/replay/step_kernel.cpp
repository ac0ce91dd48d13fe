#include "replay/step_kernel.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "replay/checked_arithmetic.hpp"

namespace rankscan::replay {
namespace {

std::size_t get_map_count(std::size_t book_count) { return std::max<std::size_t>(book_count, kCounterCount); }

// An event is an elementary row operation, on a state and on a map alike, so no matrix product is needed.
void add_row(AffineState& state, std::size_t target, std::size_t source, std::int64_t factor) {
  add_checked(state[target], multiply_checked(state[source], factor));
}

void add_row(AffineMap& map, std::size_t target, std::size_t source, std::int64_t factor) {
  for (std::size_t column = 0; column < kStateSize; ++column) {
    add_checked(map.linear[target][column], multiply_checked(map.linear[source][column], factor));
  }
  add_row(map.translation, target, source, factor);
}

void scale_row(AffineState& state, std::size_t row, std::int64_t factor) {
  state[row] = multiply_checked(state[row], factor);
}

void scale_row(AffineMap& map, std::size_t row, std::int64_t factor) {
  for (std::int64_t& coefficient : map.linear[row]) {
    coefficient = multiply_checked(coefficient, factor);
  }
  scale_row(map.translation, row, factor);
}

AffineState& get_translation(AffineState& state) { return state; }
AffineState& get_translation(AffineMap& map) { return map.translation; }

// Applies `event` to the rows of a state or a map, and calls end_leg(leg) after each leg that has a record.
template <typename Rows, typename LegVisitor>
void apply_event(const Event& event, FeeRate fee_rate, Rows& rows, LegVisitor&& end_leg) {
  if (event.kind == EventKind::kTrade) [[likely]] {
    AffineState& translation = get_translation(rows);
    add_checked(translation[kPosition], Int128{event.quantity});
    subtract_checked(translation[kCash], Int128{event.quantity} * event.price);
    add_checked(translation[kFees], compute_fee(event.quantity, event.price, fee_rate));
    end_leg(0);
  } else if (event.kind == EventKind::kSplit) {
    scale_row(rows, kPosition, event.quantity);
    end_leg(0);
  } else {
    const bool is_settlement = event.kind == EventKind::kFeeSettlement;
    const std::size_t source = is_settlement ? kFees : kPosition;
    add_row(rows, event.kind == EventKind::kFinancing ? kFees : kCash, source, is_settlement ? -1 : event.price);
    for (std::uint16_t leg = 0; leg < get_record_count(event.kind); ++leg) {
      if (leg == 1) {
        scale_row(rows, source, 0);
      }
      end_leg(leg);
    }
  }
}

}  // namespace

void load_initial_value(const Snapshot& snapshot, std::vector<AffineMap>& initial) {
  initial.resize(get_map_count(snapshot.books.size()), {.linear = {}});
  for (std::size_t book = 0; book < snapshot.books.size(); ++book) {
    initial[book].translation = snapshot.books[book];
  }
  initial[kRecordCounter].counter = static_cast<std::int64_t>(snapshot.record_count);
}

[[gnu::hot]] void store_total(std::span<const AffineMap> total, Snapshot& snapshot) noexcept {
  for (std::size_t book = 0; book < snapshot.books.size(); ++book) {
    snapshot.books[book] = total[book].translation;
  }
  snapshot.record_count = total[kRecordCounter].counter;
}

StepKernel::StepKernel(const InputConfig& config) : source_(config) {}

template <typename Visitor>
void StepKernel::visit_events(EventRange range, Visitor&& visit) {
  source_.visit_events(range, [&](std::uint64_t index, const Event& event) {
    try {
      visit(index, event);
    } catch (const std::overflow_error& error) {
      throw std::overflow_error(
          fmt::format("overflow at event {} of book {}: {}", index, source_.get_symbol(event.book), error.what()));
    }
  });
}

[[gnu::hot, gnu::flatten]] void StepKernel::fold_events(EventRange range, std::span<const FeeRate> fee_rates,
                                                        std::span<AffineMap> maps) {
  std::int64_t record_count = 0;
  visit_events(range, [&](std::uint64_t /*index*/, const Event& event) {
    apply_event(event, fee_rates[event.book], maps[event.book], [&](std::uint16_t /*leg*/) { ++record_count; });
  });
  maps[kRecordCounter].counter = record_count;
}

[[gnu::hot, gnu::flatten]] std::uint64_t StepKernel::replay_events(EventRange range, std::span<const FeeRate> fee_rates,
                                                                   std::span<AffineMap> state,
                                                                   std::vector<Record>* records) {
  std::uint64_t offset = state[kRecordCounter].counter;
  std::uint64_t digest = 0;
  visit_events(range, [&](std::uint64_t index, const Event& event) {
    AffineState& book = state[event.book].translation;
    apply_event(event, fee_rates[event.book], book, [&](std::uint16_t leg) {
      const Record record{index, event.book, static_cast<std::uint16_t>(event.kind), leg, book};
      digest += hash_record(record, offset++);
      if (records != nullptr) {
        records->push_back(record);
      }
    });
  });
  return digest;
}

}  // namespace rankscan::replay
