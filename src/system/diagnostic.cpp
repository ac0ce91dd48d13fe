#include "system/diagnostic.hpp"

#define SPDLOG_FMT_EXTERNAL
#include <spdlog/logger.h>
#include <spdlog/sinks/ostream_sink.h>

#include <cstdlib>
#include <nlohmann/json.hpp>
#include <sstream>

#include "system/error_stream.hpp"

namespace rankscan {
namespace {

spdlog::level::level_enum find_level(std::string_view message) {
  if (message.starts_with("error: ")) return spdlog::level::err;
  return message.starts_with("warning: ") ? spdlog::level::warn : spdlog::level::info;
}

}  // namespace

// Lines are rare, so each has its own logger, and a forked agent inherits no state.
void print_diagnostic(std::string_view message) {
  const char* const variable = ::secure_getenv(kLogFormatVariable);
  const std::string_view format = variable != nullptr ? variable : "";
  std::string pattern = format == "text" ? "%Y-%m-%dT%H:%M:%S.%eZ rankscan: %v" : "rankscan: %v";
  std::string text(message);
  if (format == "json") {
    pattern = R"({"time":"%Y-%m-%dT%H:%M:%S.%eZ","level":"%l","pid":%P,"message":%v})";
    text = nlohmann::json(text).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace);
  }
  std::ostringstream line;
  spdlog::logger logger("rankscan", std::make_shared<spdlog::sinks::ostream_sink_st>(line));
  logger.set_pattern(pattern, spdlog::pattern_time_type::utc);
  logger.log(find_level(message), spdlog::string_view_t(text));
  write_log_line(line.view());
}

}  // namespace rankscan
