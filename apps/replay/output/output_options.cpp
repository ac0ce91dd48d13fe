#include "replay/output/output_options.hpp"

#include "loop/storage/io_thread.hpp"
#include "replay/input/decimal.hpp"
#include "replay/output/metadata.hpp"
#include "replay/output/version_1.hpp"

namespace rankscan::replay {
namespace {

// These names and formats are stored, and determine the run's id.
RunIdentity make_identity(const RunParameters& parameters) {
  return {{"event count", std::to_string(parameters.event_count)},
          {"book count", std::to_string(parameters.book_count)},
          {"input fingerprint (of --trades or --seed)", std::to_string(parameters.input_fingerprint)},
          {"--fee-bps", format_decimal(parameters.fee_rate, kFeeBpsDecimals)},
          {"--steps", std::to_string(parameters.step_count)}};
}

std::shared_ptr<const storage::Version1Converter> make_version_1_converter(const RunIdentity& expected) {
  const auto check_identity = [expected](const storage::Version1Identity& identity, std::string_view origin) {
    storage::check_same_identity(make_identity(decode_version_1_identity(identity)), expected, origin);
  };
  const auto convert_state = [](const storage::Checkpoint& checkpoint) {
    return encode_checkpoint_state(decode_version_1_checkpoint(checkpoint));
  };
  return std::make_shared<storage::Version1Converter>(storage::Version1Converter{check_identity, convert_state});
}

}  // namespace

OutputOptions make_output_options(const ReplayConfig& config, const EventSource& source) {
  RunIdentity identity = make_identity({.input_fingerprint = source.get_fingerprint(),
                                        .event_count = source.get_event_count(),
                                        .book_count = source.get_book_count(),
                                        .fee_rate = config.input.fee_rate.numerator,
                                        .step_count = config.step_count});
  if (config.surcharge.is_enabled()) {
    identity.emplace_back("--position-limit", format_decimal(config.surcharge.position_limit, kQuantityDecimals));
    identity.emplace_back("--surcharge-bps", format_decimal(config.surcharge.rate.numerator, kFeeBpsDecimals));
  }
  if (config.output_directory.empty()) return {.identity = identity};
  return {.directory = config.output_directory,
          .resume = config.is_resumed,
          .identity = identity,
          .allows_other_rank_count = true,
          .metadata = encode_metadata(source),
          .checkpoint_interval = std::chrono::nanoseconds(config.checkpoint_interval_ns),
          .io_timeout = std::chrono::nanoseconds(config.io_timeout_ns),
          .version_1_converter = make_version_1_converter(identity)};
}

std::optional<std::uint64_t> read_resumed_step_count(const ReplayConfig& config) {
  if (!config.is_resumed) return std::nullopt;
  const auto step_count = std::make_shared<std::optional<std::uint64_t>>();
  const std::chrono::nanoseconds io_timeout(config.io_timeout_ns);
  storage::IoThread io_thread(std::make_shared<storage::IoWatchdog>(io_timeout));
  const storage::IoThread::Ticket ticket = io_thread.submit_task([step_count, path = config.output_directory] {
    const storage::Directory directory(storage::get_kernel_file_system(), path);
    if (const std::optional<storage::Manifest> manifest = storage::read_manifest(directory)) {
      *step_count = manifest->step_count;
    } else if (const std::optional<storage::Version1Run> run = storage::read_version_1_run(directory)) {
      *step_count = decode_version_1_identity(run->identity).step_count;
    }
  });
  try {
    const bool is_valid =
        io_thread.wait_for_task(ticket, io_timeout / 10) && *step_count > 0U && *step_count <= kMaxStepCount;
    return is_valid ? *step_count : std::nullopt;
  } catch (const std::runtime_error&) {
    return std::nullopt;
  }
}

}  // namespace rankscan::replay
