#include "loop/configuration_check.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bit>
#include <nlohmann/json.hpp>
#include <stdexcept>
#include <string>

namespace rankscan::loop {
namespace {

RunIdentity list_settings(std::size_t carry_bytes, const StepLoopOptions& options) {
  RunIdentity settings = options.output.identity;
  settings.insert(settings.end(), options.output.added_identity.begin(), options.output.added_identity.end());
  settings.insert(settings.end(), {{"step count", std::to_string(options.step_count)},
                                   {"carry size in bytes", std::to_string(carry_bytes)},
                                   {"window", options.window == kAutoWindow ? "auto" : std::to_string(options.window)},
                                   {"commit mode", options.commit == Commit::kBlocking ? "blocking" : "deferred"},
                                   {"is_in_place option", options.is_in_place ? "set" : "not set"},
                                   {"output directory", options.output.directory.empty() ? "not set" : "set"},
                                   {"resume option", options.output.resume ? "set" : "not set"}});
  return settings;
}

RunIdentity broadcast_settings(Communicator& communicator, const RunIdentity& settings) {
  std::vector<std::uint8_t> bytes = nlohmann::json::to_cbor(nlohmann::json(settings));
  std::array<std::uint64_t, 1> byte_count{bytes.size()};
  communicator.broadcast(byte_count, 0).throw_if_failed();
  bytes.resize(byte_count[0]);
  communicator.broadcast(bytes, 0).throw_if_failed();
  return nlohmann::json::from_cbor(bytes).get<RunIdentity>();
}

std::string find_value(const RunIdentity& settings, const std::string& name) {
  const auto position = std::ranges::find(settings, name, &RunIdentity::value_type::first);
  return position == settings.end() ? "not set" : position->second;
}

}  // namespace

void check_loop_arguments(const OperatorView& operation, std::size_t carry_bytes) {
  if (operation.apply == nullptr || operation.element_bytes == 0 || !std::has_single_bit(operation.element_alignment) ||
      operation.element_alignment > kMaxElementAlignment) {
    throw std::invalid_argument(fmt::format(
        "the loop's operator needs a function, a positive element size and a power-of-two alignment of at most {}",
        kMaxElementAlignment));
  }
  if (carry_bytes == 0 || carry_bytes % operation.element_bytes != 0) {
    throw std::invalid_argument(fmt::format("the initial carry has {} bytes; expected one or more elements of {} bytes",
                                            carry_bytes, operation.element_bytes));
  }
}

void check_same_configuration(Communicator& communicator, std::size_t carry_bytes, const StepLoopOptions& options) {
  const RunIdentity settings = list_settings(carry_bytes, options);
  const RunIdentity reference = broadcast_settings(communicator, settings);
  for (const RunIdentity* names : {&settings, &reference}) {
    for (const auto& setting : *names) {
      const std::string value = find_value(settings, setting.first);
      const std::string expected = find_value(reference, setting.first);
      if (value != expected) {
        throw std::invalid_argument(
            fmt::format("the ranks belong to different runs: the {} is {} on rank 0, but {} on rank {}", setting.first,
                        expected, value, communicator.rank()));
      }
    }
  }
}

}  // namespace rankscan::loop
