#include "replay/sequential_replay.hpp"

#include "replay/event_source.hpp"
#include "replay/kernel/checked_arithmetic.hpp"
#include "replay/record.hpp"

namespace rankscan::replay {
namespace {

void replay_event(std::uint64_t index, const Event& event, FeeRate fee_rate, FeeRate base_rate, Snapshot& result) {
  AffineState& state = result.books[event.book];
  const auto emit_record = [&](std::uint16_t leg) {
    const Record record{index, event.book, static_cast<std::uint16_t>(event.kind), leg, state};
    result.digest += hash_record(record, result.record_count++);
  };
  auto& [position, cash, fees] = state;
  switch (event.kind) {
    case EventKind::kTrade:
      add_checked(position, Int128{event.quantity});
      subtract_checked(cash, Int128{event.quantity} * event.price);
      add_checked(fees, compute_trade_fee(event, fee_rate, base_rate));
      emit_record(0);
      break;
    case EventKind::kFinancing:
      add_product_checked(fees, position, event.price);
      break;
    case EventKind::kDividend:
      add_product_checked(cash, event.quantity != 0 ? event.quantity : position, event.price);
      emit_record(0);
      break;
    case EventKind::kSplit:
      position = multiply_checked(position, event.quantity);
      emit_record(0);
      break;
    case EventKind::kFeeSettlement:
      subtract_checked(cash, fees);
      emit_record(0);
      fees = 0;
      emit_record(1);
      break;
    case EventKind::kCloseOut:
      add_product_checked(cash, position, event.price);
      emit_record(0);
      position = 0;
      emit_record(1);
      break;
  }
}

}  // namespace

[[gnu::flatten]] Snapshot replay_sequentially(const InputConfig& config, const Surcharge& surcharge,
                                              std::uint64_t step_count) {
  EventSource source(config);
  Snapshot result;
  result.books = source.get_opening_books();
  const Partition partition{source.get_event_count(), surcharge.is_enabled() ? step_count : 1};
  std::vector<FeeRate> fee_rates(result.books.size());
  for (std::uint64_t step = 0; step < partition.step_count; ++step) {
    for (std::size_t book = 0; book < fee_rates.size(); ++book) {
      const Int128 position = result.books[book][kPosition];
      const bool is_within_limit = -surcharge.position_limit <= position && position <= surcharge.position_limit;
      fee_rates[book] = {config.fee_rate.numerator + (is_within_limit ? 0 : surcharge.rate.numerator)};
    }
    source.visit_events(partition.get_range(step, 0), [&](std::uint64_t index, const Event& event) {
      replay_event(index, event, fee_rates[event.book], config.fee_rate, result);
    });
  }
  return result;
}

}  // namespace rankscan::replay
