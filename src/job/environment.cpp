#include "job/environment.hpp"

#include <fmt/format.h>

#include <charconv>
#include <cstdlib>

namespace rankscan::job {
namespace {

template <typename Parse>
auto parse_variable(const Environment& environment, const std::string& name, std::string_view expected, Parse parse) {
  const std::optional<std::string> text = environment(name);
  const auto value = text ? parse(*text) : std::nullopt;
  if (text && !value) throw_invalid_variable(name, *text, expected);
  return value;
}

std::optional<int> parse_count(std::string_view text) {
  int value = 0;
  const auto [end, error] = std::from_chars(text.data(), text.data() + text.size(), value);
  return error == std::errc() && end == text.data() + text.size() && value >= 0 ? std::optional(value) : std::nullopt;
}

}  // namespace

void throw_invalid_variable(const std::string& name, std::string_view value, std::string_view expected) {
  throw Error(StatusCode::kInvalidArgument, fmt::format("{} is '{}', expected {}", name, value, expected));
}

std::optional<std::string> get_process_variable(const std::string& name) {
  const char* const value = ::secure_getenv(name.c_str());
  return value != nullptr && *value != '\0' ? std::optional<std::string>(value) : std::nullopt;
}

std::optional<int> get_count_variable(const Environment& environment, const std::string& name) {
  return parse_variable(environment, name, "an integer of at least 0", parse_count);
}

LaunchOptions read_launch_options(const Environment& environment) {
  const auto get_duration = [&](const std::string& name) {
    return parse_variable(environment, name, "a duration with a unit, such as 2s, or none", parse_duration).value_or(0);
  };
  LaunchOptions options{.timeout_ns = get_duration("RANKSCAN_TIMEOUT"),
                        .recover_timeout_ns = get_duration("RANKSCAN_RECOVER_TIMEOUT"),
                        .rendezvous = environment("RANKSCAN_RENDEZVOUS").value_or(""),
                        .key_file = environment("RANKSCAN_KEY_FILE").value_or(""),
                        .core_count = get_count_variable(environment, "RANKSCAN_CORES").value_or(0),
                        .is_pinning_disabled = get_count_variable(environment, "RANKSCAN_NO_PIN").value_or(0) != 0};
  const auto agreement =
      parse_variable(environment, "RANKSCAN_AGREEMENT", "uniform, survivors or none", parse_agreement);
  options.has_agreement = agreement.has_value();
  plan::PlanSettings& settings = options.plan.settings;
  settings.agreement = agreement.value_or(settings.agreement);
  settings.algorithm = parse_variable(environment, "RANKSCAN_ALGORITHM", "an algorithm name", plan::parse_algorithm)
                           .value_or(settings.algorithm);
  settings.max_ports = get_count_variable(environment, "RANKSCAN_MAX_PORTS").value_or(0);
  settings.parenthesisation = parse_variable(environment, "RANKSCAN_PARENTHESISATION", "auto, canonical or layout",
                                             plan::parse_parenthesisation)
                                  .value_or(settings.parenthesisation);
  options.plan.is_flat = get_count_variable(environment, "RANKSCAN_FLAT").value_or(0) != 0;
  return options;
}

}  // namespace rankscan::job
