// Random events and annotations, with extreme values and texts of every shape that the codecs distinguish.
#pragma once

#include <random>
#include <string>

#include "replay/input/event_batch.hpp"

namespace rankscan::replay {

// Never INT64_MIN.
inline std::int64_t draw_decimal(std::mt19937_64& random, unsigned zero_count) {
  auto value = static_cast<std::int64_t>(random() >> (1 + random() % 63));
  if (random() % 50 == 0) value = INT64_MAX;
  for (; zero_count > 0; --zero_count) value = value <= INT64_MAX / 10 ? 10 * value : value / 10 * 10;
  return random() % 2 == 0 ? value : -value;
}

inline Event draw_event(std::mt19937_64& random, unsigned zero_count, bool is_trade) {
  Event event{.book = static_cast<std::uint32_t>(random() % kMaxBookCount >> random() % 17),
              .kind = static_cast<EventKind>(is_trade ? 0 : random() % 6)};
  if (event.kind == EventKind::kTrade) event.fee_kind = static_cast<FeeKind>(random() % 3);
  if (event.fee_kind == FeeKind::kDeclared) event.declared_fee = draw_decimal(random, zero_count);
  if (event.kind == EventKind::kSplit) {
    event.quantity = static_cast<std::int64_t>(1 + random() % 9);
  } else if (event.kind != EventKind::kFeeSettlement) {
    event.price = draw_decimal(random, zero_count);
  }
  if (event.kind == EventKind::kTrade || event.kind == EventKind::kDividend) {
    event.quantity = draw_decimal(random, zero_count);
  }
  return event;
}

inline TextColumn draw_text_column(std::mt19937_64& random, std::size_t row_count) {
  const auto draw_text = [&](std::string_view alphabet, std::size_t max_size) {
    std::string text(random() % (max_size + 1), ' ');
    for (char& character : text) character = alphabet[random() % alphabet.size()];
    return text;
  };
  using namespace std::string_view_literals;
  std::vector<std::string> parts(1 + random() % 4);
  for (std::string& part : parts) part = draw_text(random() % 2 == 0 ? "a\0"sv : "/:09\xb0\xff"sv, 18);
  const std::string first_digits = draw_text("0123456789", 20);
  const std::uint64_t shape = random() % 7;
  TextColumn column;
  for (std::size_t row = 0; row < row_count && shape != 0; ++row) {
    std::string value = parts[random() % parts.size()];
    if (shape == 2) value += first_digits + std::to_string(row);
    if (shape == 3) value += std::to_string(random() % 1000) + parts[random() % parts.size()];
    if (shape == 4) value += draw_text("09az\0"sv, 30);
    if (shape == 5) value += std::to_string(row) + "\x1f" + first_digits;
    if (shape == 6) value.insert(0, draw_text("0123456789abcdef", 20) + "\x1f");
    column.push_back(value);
  }
  return column;
}

inline EventBatch draw_event_batch(std::mt19937_64& random, std::size_t row_count) {
  EventBatch batch;
  const auto zero_count = static_cast<unsigned>(random() % 20);
  const bool has_only_trades = random() % 2 == 0;
  for (std::size_t row = 0; row < row_count; ++row) {
    batch.events.push_back(draw_event(random, zero_count, has_only_trades));
  }
  const auto draw_integer = [&] { return random() >> random() % 64; };
  EventAnnotations& annotations = batch.annotations;
  annotations.source_rows.resize(random() % 2 * row_count);
  for (SourceRow& row : annotations.source_rows) row = {static_cast<std::uint32_t>(draw_integer()), draw_integer()};
  annotations.times.resize(random() % 2 * row_count);
  EventTime time;
  for (EventTime& row : annotations.times) {
    if (random() % 3 == 0) {
      time = {0,
              static_cast<std::int64_t>(draw_integer()),
              static_cast<TimeBase>(random() % 5),
              static_cast<std::uint8_t>(random()),
              static_cast<std::int16_t>(random()),
              static_cast<std::uint16_t>(random())};
    }
    time.nanoseconds = random() % 50 == 0 ? INT64_MIN : static_cast<std::int64_t>(draw_integer());
    row = time;
  }
  annotations.keys = draw_text_column(random, row_count);
  annotations.kept_columns.resize(random() % 3);
  for (TextColumn& column : annotations.kept_columns) column = draw_text_column(random, row_count);
  return batch;
}

}  // namespace rankscan::replay
