#include "loop/configuration_check.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <bit>
#include <stdexcept>

#include "loop/broadcast_fields.hpp"
#include "storage/format/checksum.hpp"
#include "storage/format/manifest.hpp"
#include "storage/format/part_format.hpp"

namespace rankscan::loop {
namespace {

// These names and the formats of their values are stored in manifests.
constexpr const char* kOperatorName = "operator's name";
constexpr const char* kInputName = "input data set's fingerprint";

std::string format_fingerprint(const DataSet& input) { return fmt::format("{:016x}", input.get_fingerprint()); }

std::string find_value(const std::vector<Setting>& settings, const std::string& name) {
  // A program's identity may use the name of one of the loop's own settings.
  std::optional<std::string> values;
  for (const Setting& setting : settings) {
    if (setting.name == name) values = values ? *values + " and " + setting.value : setting.value;
  }
  return values.value_or("not set");
}

}  // namespace

std::uint64_t hash_settings(std::vector<Setting> settings) {
  std::ranges::stable_sort(settings, {}, &Setting::name);
  return storage::compute_checksum(encode_fields(settings));
}

void check_loop_arguments(const OperatorView& operation, std::size_t carry_bytes, const StepLoopOptions& options,
                          const ProgramTraits& traits) {
  if (traits.has_step_function && !operation.is_exact && !options.find_distant_element) {
    throw std::invalid_argument(
        fmt::format("the loop cannot verify step, because operator \"{}\" is not declared exact; set its is_exact or, "
                    "if it rounds, "
                    "give the loop are_close, which tells whether two states differ only by rounding",
                    operation.name));
  }
  if (options.partition_count > storage::kMaxPartitionCount) {
    throw std::invalid_argument(fmt::format("partition_count is {}; expected at most {}", options.partition_count,
                                            storage::kMaxPartitionCount));
  }
  if (const std::optional<DataSet>& input = options.input;
      input &&
      (options.step_count > input->get_step_count() || options.partition_count != input->get_partition_count())) {
    throw std::invalid_argument(fmt::format(
        "step_count is {} and partition_count is {}, but the input has {} steps and {} partitions", options.step_count,
        options.partition_count, input->get_step_count(), input->get_partition_count()));
  }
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

StepLoopOptions resolve_options(StepLoopOptions options, const ProgramTraits& traits) {
  options.is_in_place = options.is_in_place || traits.has_step_function;
  options.has_uniform_parameters = options.has_uniform_parameters || traits.has_step_function;
  if (!options.input) return options;
  if (options.step_count == 0) options.step_count = options.input->get_step_count();
  if (options.partition_count == 0) options.partition_count = options.input->get_partition_count();
  // A run that has an identity of its own may have begun without a data set.
  OutputOptions& output = options.output;
  if (!storage::has_program_parameter(output.identity)) {
    output.identity.emplace_back(kInputName, format_fingerprint(*options.input));
  } else if (!output.allows_other_input) {
    output.added_identity.emplace_back(kInputName, format_fingerprint(*options.input));
  }
  return options;
}

LoopConfiguration describe_configuration(const OperatorView& operation, std::size_t carry_bytes,
                                         const StepLoopOptions& options) {
  LoopConfiguration configuration;
  const OutputOptions& output = options.output;
  std::vector<Setting>& settings = configuration.settings;
  const auto add_settings = [&](const RunIdentity& identity) {
    for (const auto& [name, value] : identity) settings.push_back({name, value});
  };
  // Two loops can read one data set, so its fingerprint does not tell them apart.
  RunIdentity program_identity = output.identity;
  std::erase_if(program_identity, [](const auto& parameter) { return parameter.first == kInputName; });
  configuration.has_identity = storage::has_program_parameter(program_identity);
  add_settings(output.identity);
  add_settings({{"step count", std::to_string(options.step_count)},
                {"carry size in bytes", std::to_string(carry_bytes)},
                {kOperatorName, std::string(operation.name)},
                {"output directory", output.directory.empty() ? "not set" : "set"}});
  if (options.partition_count != 0) add_settings({{"partition count", std::to_string(options.partition_count)}});
  if (options.input) add_settings({{"input data set", format_fingerprint(*options.input)}});
  add_settings(output.added_identity);
  configuration.result_hash = hash_settings(settings);
  add_settings({{"window", options.window == kAutoWindow ? "auto" : std::to_string(options.window)},
                {"output copy count", std::to_string(output.copy_count)},
                {"commit mode", options.commit == Commit::kBlocking ? "blocking" : "deferred"},
                {"is_in_place option", options.is_in_place ? "set" : "not set"},
                {"has_uniform_parameters option", options.has_uniform_parameters ? "set" : "not set"}});
  configuration.settings_hash = hash_settings(settings);
  return configuration;
}

OutputOptions extend_identity(OutputOptions output, const OperatorView& operation, std::uint64_t initial_checksum) {
  output.added_identity.emplace_back(kOperatorName, operation.name);
  output.added_identity.emplace_back(storage::kInitialChecksumName, fmt::format("{:016x}", initial_checksum));
  return output;
}

void check_same_settings(Communicator& communicator, const std::vector<Setting>& settings) {
  const std::vector<Setting> reference = broadcast_fields(communicator, settings, 0);
  for (const std::vector<Setting>* names : {&settings, &reference}) {
    for (const Setting& setting : *names) {
      const std::string value = find_value(settings, setting.name);
      const std::string expected = find_value(reference, setting.name);
      if (value != expected) {
        throw std::invalid_argument(
            fmt::format("the ranks belong to different runs: the {} is {} on rank 0, but {} on rank {}", setting.name,
                        expected, value, communicator.rank()));
      }
    }
  }
}

}  // namespace rankscan::loop
