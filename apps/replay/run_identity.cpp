#include "replay/run_identity.hpp"

#include <fmt/core.h>

#include "replay/input/decimal.hpp"
#include "replay/input/fee.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {

void check_same_run(const RunIdentity& found, const RunIdentity& expected, std::string_view origin) {
  const auto check_parameter = [&](std::string_view name, std::uint64_t RunIdentity::*field, int decimals = 0) {
    if (found.*field != expected.*field) {
      throw InputError(fmt::format("{} belongs to another run: its {} is {}, not {}", origin, name,
                                   format_decimal(found.*field, decimals), format_decimal(expected.*field, decimals)));
    }
  };
  check_parameter("event count", &RunIdentity::event_count);
  check_parameter("book count", &RunIdentity::book_count);
  check_parameter("input fingerprint (of --trades or --seed)", &RunIdentity::input_fingerprint);
  check_parameter("--fee-bps", &RunIdentity::fee_rate, kFeeBpsDecimals);
  check_parameter("rank count", &RunIdentity::rank_count);
  check_parameter("--steps", &RunIdentity::step_count);
}

}  // namespace rankscan::replay
