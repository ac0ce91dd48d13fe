// What the agents do for the ranks of `replay`, `convert` and `records --export`.
#pragma once

#include <functional>
#include <string>

#include "agent/supervisor/job_extensions.hpp"
#include "base/time.hpp"
#include "replay/config.hpp"
#include "replay/input/trade_input.hpp"

namespace rankscan::cli {

// They pass the ResultSummary of a ReplayMonitor to the monitors of all hosts.
[[nodiscard]] agent::JobExtensions make_summary_extensions(const std::string& monitor_path);

// For JobExtensions::read_error.
[[nodiscard]] std::function<std::string()> make_error_reader(const std::string& monitor_path);

// For JobExtensions::read_max_rank_count. The monitor has the book count once the ranks know it.
[[nodiscard]] std::function<std::uint64_t()> make_rank_limit_reader(const std::string& monitor_path,
                                                                    const replay::ReplayConfig& config);

// For the NoticeChannel at `channel_path`. `input` has this host's trade files.
[[nodiscard]] agent::NoticeHandlers make_notice_handlers(const std::string& channel_path, replay::TradeInput input,
                                                         Nanoseconds io_timeout_ns,
                                                         std::function<void(std::uint64_t)> on_book_count = {});

}  // namespace rankscan::cli
