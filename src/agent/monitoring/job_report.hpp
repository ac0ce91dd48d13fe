// A job's status as users see it: as JSON, as Prometheus metrics and in words.
#pragma once

#include <nlohmann/json_fwd.hpp>
#include <string>

#include "protocol/status/status_messages.hpp"

namespace rankscan::agent {

nlohmann::ordered_json convert_to_json(const protocol::JobReport& report);
// In Prometheus's text format. The host metrics are those of the reporting host.
std::string format_metrics(const protocol::JobReport& report);
std::string describe_slow_host(const protocol::SlowHost& host);

}  // namespace rankscan::agent
