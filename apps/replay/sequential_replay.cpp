#include "replay/sequential_replay.hpp"

#include <algorithm>

#include "replay/kernel/checked_arithmetic.hpp"
#include "replay/record.hpp"

namespace rankscan::replay {
namespace {

constexpr std::uint64_t kStopCheckEventCount = 65'536;

// In a Snapshot, GCC updates both with one vector operation, so that each hash has to wait for the previous one.
struct RecordSums {
  std::uint64_t record_count = 0;
  std::uint64_t digest = 0;
};

void replay_event(std::uint64_t index, const Event& event, FeeRate fee_rate, FeeRate base_rate, AffineState& state,
                  RecordSums& sums) {
  const auto emit_record = [&](std::uint16_t leg) {
    const Record record{index, event.book, static_cast<std::uint16_t>(event.kind), leg, state};
    sums.digest += hash_record(record, sums.record_count++);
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

std::uint64_t find_first_event(const Partition& partition, std::uint64_t position) noexcept {
  const std::uint64_t step = position / partition.rank_count;
  return step == partition.step_count ? partition.event_count
                                      : partition.get_range(step, position % partition.rank_count).begin;
}

[[gnu::flatten]] void replay_positions(EventSource& source, FeeRate fee_rate, const Surcharge& surcharge,
                                       const Partition& partition, EventRange positions, SequentialState& state,
                                       const std::stop_token& stop_token) {
  const std::uint64_t step_size = partition.rank_count;
  const FeeRate surcharged_rate{fee_rate.numerator + surcharge.rate.numerator};
  const auto apply_events = [&](EventRange events) {
    RecordSums sums{state.snapshot.record_count};
    AffineState* const books = state.snapshot.books.data();
    source.visit_events(events, [&, has_surcharge = surcharge.is_enabled()](std::uint64_t index, const Event& event) {
      const FeeRate rate = has_surcharge && state.is_surcharged[event.book] ? surcharged_rate : fee_rate;
      replay_event(index, event, rate, fee_rate, books[event.book], sums);
    });
    state.snapshot.record_count = sums.record_count;
    state.snapshot.digest += sums.digest;
  };
  state.is_surcharged.resize(state.snapshot.books.size());
  for (std::uint64_t begin = positions.begin, end = 0; begin < positions.end; begin = end) {
    end = surcharge.is_enabled() ? std::min(positions.end, (begin / step_size + 1) * step_size) : positions.end;
    for (std::size_t book = 0; surcharge.is_enabled() && begin % step_size == 0 && book < state.is_surcharged.size();
         ++book) {
      const Int128 position = state.snapshot.books[book][kPosition];
      state.is_surcharged[book] = position < -surcharge.position_limit || surcharge.position_limit < position;
    }
    for (std::uint64_t index = find_first_event(partition, begin), end_index = find_first_event(partition, end);
         index < end_index; index += kStopCheckEventCount) {
      if (stop_token.stop_requested()) return;
      apply_events({index, std::min(end_index, index + kStopCheckEventCount)});
    }
  }
}

Snapshot replay_sequentially(const InputConfig& config, const Surcharge& surcharge, std::uint64_t step_count) {
  EventSource source(config);
  source.select_rank(step_count, 1, 0);
  source.get_reader().select_events({0, source.get_event_count()}, kAllPartitions);
  SequentialState state{.snapshot = {.books = source.get_opening_books()}};
  replay_positions(source, config.fee_rate, surcharge, {source.get_event_count(), step_count}, {0, step_count}, state);
  return std::move(state.snapshot);
}

}  // namespace rankscan::replay
