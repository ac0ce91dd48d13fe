#include "replay/kernel/step_kernel.hpp"

#include <fmt/core.h>

#include <algorithm>

#include "base/prefetch.hpp"
#include "replay/kernel/checked_arithmetic.hpp"
#include "replay/kernel/trade_scales.hpp"

namespace rankscan::replay {
namespace {

// An event is an elementary row operation, on a state and on a map alike, so no matrix product is needed.
void add_row(AffineState& state, std::size_t target, std::size_t source, std::int64_t factor) {
  add_product_checked(state[target], state[source], factor);
}

void add_row(AffineMap& map, std::size_t target, std::size_t source, std::int64_t factor) {
  for (std::size_t column = 0; column < kStateSize; ++column) {
    add_product_checked(map.linear[target][column], map.linear[source][column], factor);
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

// An event other than a trade adds a multiple of the row `source` to the row `target`, and then scales `source`. A
// table instead of branches saves a misprediction for most such events.
struct RowOperation {
  std::uint8_t target;
  std::uint8_t source;
  std::int8_t factor;  // Added to the event's price.
  std::int8_t scale;   // Added to the event's quantity.
  std::uint16_t record_count;
};

constexpr auto kRowOperations = [] {
  std::array<RowOperation, static_cast<std::size_t>(kLastEventKind) + 1> operations{};
  const auto set_operation = [&](EventKind kind, RowOperation operation) {
    operation.record_count = get_record_count(kind);
    operations[static_cast<std::size_t>(kind)] = operation;
  };
  set_operation(EventKind::kFinancing, {kFees, kPosition, 0, 1});
  set_operation(EventKind::kDividend, {kCash, kPosition, 0, 1});
  set_operation(EventKind::kSplit, {kCash, kPosition, 0, 0});
  set_operation(EventKind::kFeeSettlement, {kCash, kFees, -1, 0});
  set_operation(EventKind::kCloseOut, {kCash, kPosition, 0, 0});
  return operations;
}();

// The fold applies events to whole maps, and only counts their records.
struct RecordCounter {
  std::int64_t record_count = 0;

  static AffineMap& select_rows(AffineMap& map) { return map; }
  void add_record(bool is_present, std::uint64_t /*event_index*/, std::uint64_t /*tag*/, const AffineState& /*state*/) {
    record_count += static_cast<int>(is_present);
  }
  static void finish_block() {}
  void add_trade_record(std::uint64_t /*event_index*/, std::uint32_t /*book*/, const AffineState& /*state*/) {
    ++record_count;
  }
};

// The replay applies events to states, and hashes the records of each block together.
struct RecordHasher {
  // Two legs for each event, and one for a record that is not present.
  static constexpr std::size_t kBufferBytes = (2 * EventBlock::kCapacity + 1) * sizeof(Record);

  Record* buffer;
  std::vector<Record>* output;
  std::uint64_t offset;
  Record* next = buffer;
  std::uint64_t digest = 0;

  static AffineState& select_rows(AffineMap& map) { return map.translation; }
  void add_record(bool is_present, std::uint64_t event_index, std::uint64_t tag, const AffineState& state) {
    next->event_index = event_index;
    std::memcpy(reinterpret_cast<std::byte*>(next) + offsetof(Record, book), &tag, sizeof tag);
    next->state = {state[kPosition], state[kCash], state[kFees]};
    next += static_cast<int>(is_present);
  }
  void finish_block() {
    digest += hash_records({buffer, next}, offset);
    if (output != nullptr) output->insert(output->end(), buffer, next);
    offset += next - buffer;
    next = buffer;
  }
  // Between two blocks. It hashes the record from registers.
  void add_trade_record(std::uint64_t event_index, std::uint32_t book, const AffineState& state) {
    const Record record{.event_index = event_index, .book = book, .state = state};
    digest += hash_record(record, offset++);
    if (output != nullptr) [[unlikely]] {
      output->push_back({.event_index = event_index, .book = book, .state = state});
    }
  }
};

void apply_trade(std::int64_t quantity, Int128 notional, Int128 fee, AffineState& state) {
  add_checked(state[kPosition], Int128{quantity});
  subtract_checked(state[kCash], notional);
  add_checked(state[kFees], fee);
}

template <typename RecordSink>
void apply_book_event(const Event& event, std::uint64_t event_index, AffineMap& map, RecordSink& sink) {
  const std::uint64_t tag = make_tag(event.book, event.kind);
  if (event.quantity != 0 && event.kind == EventKind::kDividend) {
    add_checked(map.translation[kCash], Int128{event.quantity} * event.price);
    sink.add_record(true, event_index, tag, map.translation);
    return;
  }
  const RowOperation operation = kRowOperations[static_cast<std::size_t>(event.kind)];
  const bool has_two_legs = operation.record_count == 2;
  add_row(RecordSink::select_rows(map), operation.target, operation.source, event.price + operation.factor);
  sink.add_record(has_two_legs, event_index, tag, map.translation);
  scale_row(RecordSink::select_rows(map), operation.source, event.quantity + operation.scale);
  sink.add_record(operation.record_count != 0, event_index, tag | std::uint64_t{has_two_legs} << 48U, map.translation);
}

// Each step has its own maps, which have left the caches since the previous rank's turn. Only a fold's events other
// than trades need a map's first cache line. The selection is arithmetic, because a branch would be unpredictable.
template <typename RecordSink>
void prefetch_map(AffineMap& map, std::uint64_t tag) {
  const auto* const rows = reinterpret_cast<const std::byte*>(&RecordSink::select_rows(map));
  const auto* const translation = reinterpret_cast<const std::byte*>(&map.translation);
  __builtin_prefetch(translation);
  if (rows != translation) __builtin_prefetch(rows + (translation - rows) * static_cast<int>(tag <= UINT32_MAX));
  asm volatile("");  // GCC removes a loop that only prefetches.
}

// Both return a function from the index of an event of `block` to its map.
template <typename RecordSink>
auto look_up_maps(const EventBlock& block, std::span<AffineMap> maps) {
  const auto get_map = [&block, maps](std::size_t index) -> AffineMap& {
    return maps[static_cast<std::uint32_t>(block.tags[index])];
  };
  // The step loop has prefetched a shorter vector.
  if (maps.size_bytes() > kMaxPrefetchBytes) {
    for (std::size_t index = 0; index < block.event_count; ++index)
      prefetch_map<RecordSink>(get_map(index), block.tags[index]);
  }
  return get_map;
}

template <typename RecordSink>
auto look_up_maps(const EventBlock& block, SparseView<AffineMap> maps) {
  struct MapTable {
    EventBlock::Column<AffineMap*> addresses;

    AffineMap& operator()(std::size_t index) const { return *addresses[index]; }
  } table;
  for (std::size_t index = 0, event_count = block.event_count; index < event_count; ++index) {
    table.addresses[index] = &maps[static_cast<std::uint32_t>(block.tags[index])];
    prefetch_map<RecordSink>(table(index), block.tags[index]);
  }
  return table;
}

}  // namespace

void load_initial_value(const Snapshot& snapshot, std::vector<AffineMap>& initial) {
  // An input without events has no books, but the record counter still needs a map.
  initial.resize(std::max<std::size_t>(snapshot.books.size(), 1), {.linear = {}});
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

StepKernel::StepKernel(const InputConfig& config) : source_(config), base_fee_rate_(config.fee_rate) {}

[[gnu::cold, gnu::noinline]] void StepKernel::throw_event_overflow(std::uint64_t event_index, std::uint32_t book,
                                                                   const std::overflow_error& error) const {
  throw std::overflow_error(
      fmt::format("overflow at event {} of book {}: {}", event_index, source_.get_symbol(book), error.what()));
}

template <typename Maps, typename RecordSink>
std::size_t StepKernel::apply_packed_trades(EventRange range, std::span<const FeeRate> fee_rates, Maps maps,
                                            RecordSink& sink) {
  const PackedTrades* const view = source_.view_trades(range);
  if (view == nullptr) return 0;
  const PackedTrades trades = *view;
  const std::optional<TradeScales> scales = find_trade_scales(trades);
  if (!scales) return 0;
  std::array<std::uint32_t, kMaxRunEventCount> books;  // Not initialized, like the next.
  std::array<AffineState*, kMaxRunEventCount> states;
  const auto book_scale = static_cast<std::uint64_t>(get_power_of_ten(trades.books.exponent));
  const std::size_t book_count = source_.get_input_book_count();
  for (std::size_t index = 0; index < trades.trade_count; ++index) {
    const std::uint64_t book = trades.books.get_unscaled_value(index) * book_scale;
    if (book >= book_count) PackedReader::throw_malformed();
    books[index] = source_.get_renumbering().renumber_book(static_cast<std::uint32_t>(book));
    states[index] = &maps[books[index]].translation;
    __builtin_prefetch(states[index]);
  }
  std::size_t index = 0;
  const auto apply_trades = [&](const auto& get_fee) {
    for (; index < trades.trade_count; ++index) {
      const auto quantity = static_cast<std::int64_t>(trades.quantities.get_unscaled_value(index));
      const std::int64_t notional = quantity * static_cast<std::int64_t>(trades.prices.get_unscaled_value(index));
      apply_trade(quantity * scales->quantity, Int128{notional} * scales->notional, get_fee(notional), *states[index]);
      sink.add_trade_record(range.begin + index, books[index], *states[index]);
    }
  };
  const auto multiply_magnitude = [](std::int64_t notional, std::uint64_t factor) {
    return static_cast<Int128>(__uint128_t{static_cast<std::uint64_t>(std::abs(notional))} * factor);
  };
  try {
    if (trades.declared_fees) {
      apply_trades([&, fees = *trades.declared_fees](std::int64_t /*notional*/) {
        return Int128{static_cast<std::int64_t>(fees.get_unscaled_value(index)) * scales->declared_fee} *
               kQuantityScale;
      });
    } else if (fee_rates.size() == 1) {
      apply_trades([&, factor = scales->fee * fee_rates[0].numerator](std::int64_t notional) {
        return multiply_magnitude(notional, factor);
      });
    } else {
      apply_trades([&](std::int64_t notional) {
        return multiply_magnitude(notional, scales->fee * fee_rates[books[index]].numerator);
      });
    }
  } catch (const std::overflow_error& error) {
    throw_event_overflow(range.begin + index, books[index], error);
  }
  return trades.trade_count;
}

template <typename Maps, typename RecordSink>
std::size_t StepKernel::apply_block(EventRange range, std::span<const FeeRate> fee_rates, Maps maps, RecordSink& sink) {
  EventBlock block;
  source_.read_block(range, block);
  const auto get_map = look_up_maps<RecordSink>(block, maps);
  price_trades(fee_rates, block);
  if (block.explicit_fee_mask != 0) apply_explicit_fees(base_fee_rate_, block);
  std::size_t index = 0;
  try {
    for (const std::size_t event_count = block.event_count; index < event_count; ++index) {
      if (block.tags[index] <= UINT32_MAX) [[likely]] {  // The kind of a trade is 0.
        AffineState& state = get_map(index).translation;
        apply_trade(block.quantities[index], block.notionals[index], block.fees[index], state);
        sink.add_record(true, range.begin + index, block.tags[index], state);
      } else {
        apply_book_event(block.get_event(index), range.begin + index, get_map(index), sink);
      }
    }
  } catch (const std::overflow_error& error) {
    throw_event_overflow(range.begin + index, block.get_event(index).book, error);
  }
  sink.finish_block();
  return block.event_count;
}

template <typename Maps, typename RecordSink>
void StepKernel::apply_events(EventRange range, std::span<const FeeRate> fee_rates, Maps maps, RecordSink& sink) {
  while (range.begin < range.end) {
    const std::size_t trade_count = apply_packed_trades(range, fee_rates, maps, sink);
    range.begin += trade_count > 0 ? trade_count : apply_block(range, fee_rates, maps, sink);
  }
}

template <typename Maps>
void StepKernel::fold_onto_maps(EventRange range, std::span<const FeeRate> fee_rates, Maps maps) {
  RecordCounter counter;
  apply_events(range, fee_rates, maps, counter);
  maps[kRecordCounter].counter += counter.record_count;
}

template <typename Maps>
std::uint64_t StepKernel::replay_on_state(EventRange range, std::span<const FeeRate> fee_rates, Maps state,
                                          std::vector<Record>* records) {
  alignas(sizeof(Record)) std::array<std::byte, RecordHasher::kBufferBytes> buffer;  // Not initialized.
  std::int64_t& record_count = state[kRecordCounter].counter;
  RecordHasher hasher{reinterpret_cast<Record*>(buffer.data()), records, static_cast<std::uint64_t>(record_count)};
  apply_events(range, fee_rates, state, hasher);
  record_count = static_cast<std::int64_t>(hasher.offset);
  return hasher.digest;
}

[[gnu::hot, gnu::flatten]] void StepKernel::fold_events(EventRange range, std::span<const FeeRate> fee_rates,
                                                        std::span<AffineMap> maps) {
  fold_onto_maps(range, fee_rates, maps);
}

[[gnu::hot, gnu::flatten]] void StepKernel::fold_events(EventRange range, std::span<const FeeRate> fee_rates,
                                                        SparseView<AffineMap> maps) {
  fold_onto_maps(range, fee_rates, maps);
}

[[gnu::hot, gnu::flatten]] std::uint64_t StepKernel::replay_events(EventRange range, std::span<const FeeRate> fee_rates,
                                                                   std::span<AffineMap> state,
                                                                   std::vector<Record>* records) {
  return replay_on_state(range, fee_rates, state, records);
}

[[gnu::hot, gnu::flatten]] std::uint64_t StepKernel::replay_events(EventRange range, std::span<const FeeRate> fee_rates,
                                                                   SparseView<AffineMap> state,
                                                                   std::vector<Record>* records) {
  return replay_on_state(range, fee_rates, state, records);
}

}  // namespace rankscan::replay
