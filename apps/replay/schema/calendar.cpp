#include "replay/schema/calendar.hpp"

#include <chrono>

namespace rankscan::replay {
namespace {

struct NumberIndices {
  std::size_t year;
  std::size_t month;
  std::size_t day;
};
constexpr std::array<NumberIndices, 3> kIndicesByLayout{{{2, 1, 0}, {2, 0, 1}, {0, 1, 2}}};

}  // namespace

std::optional<std::int64_t> count_days(const DateNumbers& numbers, DateLayout layout) noexcept {
  const NumberIndices& indices = kIndicesByLayout[static_cast<std::size_t>(layout)];
  const int written_year = numbers[indices.year];
  const int year = written_year + (written_year < 69 ? 2000 : written_year < 100 ? 1900 : 0);
  if (year < 1800 || year >= 2200 || numbers[indices.month] > 12 || numbers[indices.day] > 31) {
    return std::nullopt;
  }
  const std::chrono::year_month_day date = std::chrono::year(year) / numbers[indices.month] / numbers[indices.day];
  return date.ok() ? std::optional<std::int64_t>(std::chrono::sys_days(date).time_since_epoch().count()) : std::nullopt;
}

DateNumbers get_date_numbers(std::int64_t day, DateLayout layout) noexcept {
  const NumberIndices& indices = kIndicesByLayout[static_cast<std::size_t>(layout)];
  const std::chrono::year_month_day date{std::chrono::sys_days(std::chrono::days(day))};
  DateNumbers numbers{};
  numbers[indices.year] = static_cast<int>(date.year());
  numbers[indices.month] = static_cast<int>(static_cast<unsigned>(date.month()));
  numbers[indices.day] = static_cast<int>(static_cast<unsigned>(date.day()));
  return numbers;
}

DateNumbers get_written_numbers(const EventTime& time) noexcept {
  const DateLayout layout = (time.date_layouts & 1) != 0 ? DateLayout::kDayFirst : DateLayout::kMonthFirst;
  DateNumbers numbers = get_date_numbers(get_local_day(time), layout);
  if ((time.date_layouts & get_layout_bit(DateLayout::kYearFirst)) != 0) {
    numbers[2] %= 100;
  }
  return numbers;
}

}  // namespace rankscan::replay
