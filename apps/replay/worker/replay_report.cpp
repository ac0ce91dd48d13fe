#include "replay/worker/replay_report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <span>
#include <vector>

#include "common/loop_report.hpp"
#include "replay/input/decimal.hpp"

namespace rankscan::replay {
namespace {

using Row = std::array<std::string, 4>;

// Pads the numbers of `column` on the right, so that right-aligning them aligns their decimal points.
void pad_fractions(std::span<Row> rows, std::size_t column) {
  const auto get_fraction_width = [column](const Row& row) {
    return row[column].size() - std::min(row[column].find('.'), row[column].size());
  };
  std::size_t max_width = 0;
  for (const Row& row : rows) max_width = std::max(max_width, get_fraction_width(row));
  for (Row& row : rows) row[column].append(max_width - get_fraction_width(row), ' ');
}

std::string format_book_table(const nlohmann::ordered_json& books) {
  std::vector<Row> rows{{"symbol", "position", "cash", "fees"}};
  for (const auto& book : books) {
    rows.push_back({book.at("symbol"), book.at("position"), book.at("cash"), book.at("fees")});
    if (book.contains("account")) {
      rows.front()[0] = "account / symbol";
      rows.back()[0].insert(0, book.at("account").get<std::string>() + " / ");
    }
  }
  std::array<std::size_t, 4> widths{};
  for (std::size_t column = 1; column < widths.size(); ++column) pad_fractions(std::span(rows).subspan(1), column);
  for (const Row& row : rows) {
    std::ranges::transform(row, widths, widths.begin(),
                           [](const std::string& cell, std::size_t width) { return std::max(width, cell.size()); });
  }
  std::string table;
  for (const Row& row : rows) {
    table += fmt::format("{:<{}}  {:>{}}  {:>{}}  {:>{}}\n", row[0], widths[0], row[1], widths[1], row[2], widths[2],
                         row[3], widths[3]);
  }
  return table;
}

}  // namespace

nlohmann::ordered_json describe_snapshot(const Snapshot& snapshot, const EventSource& source) {
  auto books = nlohmann::ordered_json::array();
  for (std::size_t book = 0; book < source.get_book_count(); ++book) {
    const AffineState& state = snapshot.books[book];
    books.push_back({{"symbol", source.get_symbol(book)},
                     {"position", format_decimal(state[kPosition], kQuantityDecimals)},
                     {"cash", format_decimal(state[kCash], kMoneyDecimals)},
                     {"fees", format_decimal(state[kFees], kMoneyDecimals)}});
    if (std::string account = source.get_account(book); !account.empty()) books.back()["account"] = std::move(account);
  }
  return {
      {"record_count", snapshot.record_count}, {"digest", fmt::format("{:016x}", snapshot.digest)}, {"books", books}};
}

std::string format_replay_summary(const nlohmann::ordered_json& result) {
  const auto get_count = [&](const char* key) { return result.at(key).get<std::uint64_t>(); };
  const auto get_number = [&](const char* key) { return result.at(key).get<double>(); };
  const auto get_text = [&](const char* key) { return result.at(key).get<std::string>(); };
  std::string text = format_book_table(result.at("books")) + "\n";
  const auto format_count = [&](const char* key, const char* noun) { return apps::format_count(get_count(key), noun); };
  text += fmt::format("replayed    {} in {}, on {} and {}\n", format_count("trade_count", "event"),
                      format_count("step_count", "step"), format_count("rank_count", "rank"),
                      format_count("host_count", "host"));
  text += fmt::format("time        {:.3f} s, after {:.3f} s of start-up\n", get_number("replay_seconds"),
                      get_number("startup_seconds"));
  const std::string plan = apps::is_shared_memory_only(get_count("host_count"), get_count("rounds"))
                               ? apps::kSharedMemoryPlanName
                               : fmt::format("{} ({})", format_count("rounds", "round"), get_text("algorithm"));
  text += fmt::format("step        mean {:.1f} us; slowest rank p50 {:.1f} us, p99 {:.1f} us; {}\n",
                      get_number("mean_us"), get_number("p50_us"), get_number("p99_us"), plan);
  text += fmt::format("window      mean {:.1f} steps; {} discarded in {}\n", get_number("mean_window"),
                      format_count("discarded_step_count", "step"), format_count("rollback_count", "rollback"));
  if (get_count("first_step") > 0) {
    text += fmt::format("resumed     at step {}\n", get_count("first_step"));
  }
  text +=
      fmt::format("recoveries  {}, which cost {:.3f} s\n", get_count("recovery_count"), get_number("recovery_seconds"));
  std::vector<std::string> stages;
  for (const auto& [name, seconds] : result.at("stage_seconds").items()) {
    stages.push_back(fmt::format("{} {:.3f} s", name, seconds.get<double>()));
  }
  text += fmt::format("stages      {}\n", fmt::join(stages, ", "));
  text += fmt::format("records     {}, digest {}\n", get_count("record_count"), get_text("digest"));
  if (result.contains("verify_seconds")) {
    text +=
        fmt::format("verified    {} the sequential replay, which took {:.3f} s\n",
                    result.at("verified").get<bool>() ? "equal to" : "DIFFERENT from", get_number("verify_seconds"));
  }
  return text;
}

std::string dump_json(const nlohmann::ordered_json& value, int indent) {
  return value.dump(indent, ' ', false, nlohmann::ordered_json::error_handler_t::replace);
}

}  // namespace rankscan::replay
