#include "cli/replay_report.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <vector>

#include "replay/input/decimal.hpp"

namespace rankscan::cli {
namespace {

std::string format_book_table(const nlohmann::ordered_json& books) {
  using Row = std::array<std::string, 4>;
  std::vector<Row> rows{{"symbol", "position", "cash", "fees"}};
  for (const auto& book : books) {
    rows.push_back({book.at("symbol"), book.at("position"), book.at("cash"), book.at("fees")});
  }
  std::array<std::size_t, 4> widths{};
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

nlohmann::ordered_json describe_snapshot(const replay::Snapshot& snapshot, const replay::EventSource& source) {
  auto books = nlohmann::ordered_json::array();
  for (std::size_t book = 0; book < snapshot.books.size(); ++book) {
    const AffineState& state = snapshot.books[book];
    books.push_back({{"symbol", source.get_symbol(book)},
                     {"position", replay::format_decimal(state[kPosition], replay::kQuantityDecimals)},
                     {"cash", replay::format_decimal(state[kCash], replay::kMoneyDecimals)},
                     {"fees", replay::format_decimal(state[kFees], replay::kMoneyDecimals)}});
  }
  return {
      {"record_count", snapshot.record_count}, {"digest", fmt::format("{:016x}", snapshot.digest)}, {"books", books}};
}

std::string format_replay_summary(const nlohmann::ordered_json& result) {
  const auto get_count = [&](const char* key) { return result.at(key).get<std::uint64_t>(); };
  const auto get_number = [&](const char* key) { return result.at(key).get<double>(); };
  const auto get_text = [&](const char* key) { return result.at(key).get<std::string>(); };
  std::string text = format_book_table(result.at("books")) + "\n";
  text += fmt::format("replayed    {} events in {} steps, on {} ranks and {} host(s)\n", get_count("trade_count"),
                      get_count("step_count"), get_count("rank_count"), get_count("host_count"));
  text += fmt::format("time        {:.3f} s, after {:.3f} s of start-up\n", get_number("replay_seconds"),
                      get_number("startup_seconds"));
  text +=
      fmt::format("step        mean {:.1f} us, p50 {:.1f} us, p99 {:.1f} us; {} rounds ({})\n", get_number("mean_us"),
                  get_number("p50_us"), get_number("p99_us"), get_count("rounds"), get_text("algorithm"));
  if (get_count("first_step") > 0) {
    text += fmt::format("resumed     at step {}\n", get_count("first_step"));
  }
  text +=
      fmt::format("recoveries  {}, which cost {:.3f} s\n", get_count("recovery_count"), get_number("recovery_seconds"));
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

}  // namespace rankscan::cli
