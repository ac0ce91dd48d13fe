#include "replay/input/csv/time_columns.hpp"

#include <algorithm>
#include <cstdint>
#include <optional>
#include <tuple>

#include "replay/input/csv/column_names.hpp"
#include "replay/input/csv/row_time.hpp"

namespace rankscan::replay {
namespace {

// A trade date follows the time of an overnight session by up to a long weekend.
constexpr double kMaxSessionSeconds = 5 * kSecondsPerDay;

enum class TimeRank : std::uint8_t { kReport, kOther, kPlain, kExecution };

TimeRank get_time_rank(const std::string& name) {
  if (kReportTimeNames.matches_name(name)) {
    return TimeRank::kReport;
  }
  if (kExecutionTimeNames.matches_name(name)) {
    return TimeRank::kExecution;
  }
  return kPlainTimeNames.matches_name(name) ? TimeRank::kPlain : TimeRank::kOther;
}

bool has_value(std::span<const CsvFields> sample_rows, std::size_t field) {
  return std::ranges::any_of(sample_rows, [&](const CsvFields& row) { return !is_null_value(row[field]); });
}

bool has_several_values(std::span<const CsvFields> sample_rows, std::size_t field) {
  return std::ranges::any_of(sample_rows, [&](const CsvFields& row) { return row[field] != sample_rows[0][field]; });
}

}  // namespace

std::size_t select_time_field(const CsvFields& names, std::span<const CsvFields> sample_rows,
                              std::span<const std::size_t> candidates) {
  const auto best = std::ranges::max_element(candidates, {}, [&](std::size_t field) {
    const TimeRank rank = get_time_rank(names[field]);
    // Any one-day file has a constant date, so the values only decide between names of equal rank.
    // The time of the execution may first occur after the sample. Until then, a fallback field replaces it.
    return std::tuple(rank == TimeRank::kExecution, rank != TimeRank::kReport, has_value(sample_rows, field), rank,
                      has_several_values(sample_rows, field));
  });
  return best == candidates.end() ? kNoField : *best;
}

std::vector<std::size_t> find_fallback_fields(const CsvColumns& columns, std::span<const CsvFields> sample_rows,
                                              std::size_t selected_field, std::vector<std::size_t> candidates) {
  const auto is_utc = [&](std::size_t field) { return kUtcWords.occurs_in_name(columns.names[field]); };
  std::erase_if(candidates,
                [&](std::size_t field) { return field == columns.date_field || field == columns.time_field; });
  // The selected column may be empty in all rows, so the best other one must check the order, whatever its name is.
  const std::size_t substitute_field = candidates.empty() || has_value(sample_rows, selected_field)
                                           ? kNoField
                                           : select_time_field(columns.names, sample_rows, candidates);
  std::erase_if(candidates, [&](std::size_t field) {
    const TimeRank rank = get_time_rank(columns.names[field]);
    return field == substitute_field ? rank == TimeRank::kReport
                                     : rank < TimeRank::kPlain || is_utc(field) != is_utc(selected_field);
  });
  return candidates;
}

bool hides_date(const CsvFields& names, std::span<const CsvFields> sample_rows, std::size_t time_field,
                std::size_t date_field) {
  if (date_field == kNoField || date_field == time_field) {
    return false;
  }
  const TimeRank time_rank = get_time_rank(names[time_field]);
  const TimeRank date_rank = get_time_rank(names[date_field]);
  const bool is_report_time = (time_rank == TimeRank::kReport && date_rank != TimeRank::kReport) ||
                              (date_rank >= time_rank && !has_several_values(sample_rows, time_field) &&
                               has_several_values(sample_rows, date_field));
  return std::ranges::any_of(sample_rows, [&](const CsvFields& row) {
    const std::optional<RowTime> time = parse_row_time({}, row[time_field]);
    const std::optional<RowTime> date = parse_row_time(row[date_field], {});
    return time && date && date->scale != RowTime::Scale::kNone && has_own_date(*time) &&
           (is_report_time || (date_rank > time_rank && get_least_distance(*time, *date) > kMaxSessionSeconds));
  });
}

}  // namespace rankscan::replay
