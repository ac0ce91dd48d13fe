#include "replay/output/output_options.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "base/field_codec.hpp"
#include "replay/hash.hpp"
#include "replay/input/decimal.hpp"
#include "replay/output/metadata.hpp"

namespace rankscan::replay {
namespace {

// Records store the annotations of their events, so a run must not continue with others. The files may be renamed.
RunIdentity::value_type describe_annotations(const AnnotationIdentity& input) {
  const std::uint64_t hash = hash_bytes(encode_fields(input.kept_column_names), input.annotation_hash);
  return {"hash of the source rows, keys, times and kept columns", fmt::format("{:016x}", hash)};
}

std::string describe_records(const EventSource& source) {
  BookLabels labels;
  for (std::size_t book = 0; book < source.get_book_count(); ++book) {
    labels.symbols.push_back(source.get_symbol(book));
    labels.accounts.push_back(source.get_account(book));
  }
  return encode_metadata(std::move(labels), source.get_reader().read_metadata());
}

}  // namespace

RunIdentity make_identity(const RunParameters& parameters) {
  return {{kEventCountName, std::to_string(parameters.event_count)},
          {"book count", std::to_string(parameters.book_count)},
          {kFingerprintName, std::to_string(parameters.input_fingerprint)},
          {"--fee-bps", format_decimal(parameters.fee_rate, kFeeBpsDecimals)},
          {kStepCountName, std::to_string(parameters.step_count)}};
}

RunIdentity::value_type describe_step_division(bool is_uneven) {
  return {"division of a step among the ranks", is_uneven ? "uneven (--generate)" : "even (--trades)"};
}

RunIdentity describe_surcharge(const Surcharge& surcharge) {
  if (!surcharge.is_enabled()) return {};
  return {{"--position-limit", format_decimal(surcharge.position_limit, kQuantityDecimals)},
          {"--surcharge-bps", format_decimal(surcharge.rate.numerator, kFeeBpsDecimals)}};
}

OutputOptions make_output_options(const ReplayConfig& config, const EventSource& source) {
  OutputOptions options = make_lazy_output_options(config, source);
  if (options.make_metadata) options.metadata = std::exchange(options.make_metadata, nullptr)();
  return options;
}

OutputOptions make_lazy_output_options(const ReplayConfig& config, const EventSource& source) {
  RunIdentity identity = make_identity({.input_fingerprint = source.get_fingerprint(),
                                        .event_count = source.get_event_count(),
                                        .book_count = source.get_book_count(),
                                        .fee_rate = config.input.fee_rate.numerator,
                                        .step_count = config.step_count});
  std::ranges::copy(describe_surcharge(config.surcharge), std::back_inserter(identity));
  RunIdentity added_identity{describe_step_division(source.is_generated()),
                             {kInputBookCountName, std::to_string(source.get_input_book_count())}};
  const AnnotationIdentity input = source.get_reader().read_annotation_identity();
  // A run of an earlier release has an alias, and no annotations in its identity or in its export.
  if (input.annotation_hash != 0 && config.input.fingerprint_alias == FingerprintAlias()) {
    added_identity.push_back(describe_annotations(input));
  }
  if (config.output_directory.empty()) return {.identity = identity, .added_identity = added_identity};
  return {.directory = config.output_directory,
          .resume = config.is_resumed,
          .identity = identity,
          .allows_other_rank_count = true,
          .checkpoint_interval = std::chrono::nanoseconds(config.checkpoint_interval_ns),
          .io_timeout = std::chrono::nanoseconds(config.io_timeout_ns),
          .added_identity = added_identity,
          .copy_count = config.output_copy_count,
          .has_complete_identity = true,
          .allows_other_input = true,
          .has_partition_groups = true,
          .make_metadata = [&source] { return describe_records(source); },
          .variable_step_count_name = config.has_variable_step_count() ? kStepCountName : ""};
}

std::uint64_t get_number(const RunIdentity& identity, const char* name) {
  const auto parameter = std::ranges::find(identity, name, &RunIdentity::value_type::first);
  return parameter == identity.end() ? 0 : std::strtoull(parameter->second.c_str(), nullptr, 10);
}

bool has_generated_books(const EventSource& source) {
  if (source.get_input_book_count() == 0) return false;
  const auto last_input_book = static_cast<std::uint32_t>(source.get_input_book_count() - 1);
  const std::uint32_t book = source.get_renumbering().renumber_book(last_input_book);
  return source.get_account(book).empty() && source.get_symbol(book) == fmt::format("BOOK-{}", last_input_book);
}

bool has_ambiguous_identity(const EventSource& source) {
  if (!has_generated_books(source)) return false;
  const std::size_t count = source.get_input_book_count();
  for (std::size_t book = 0; book < source.get_opening_book_count(); ++book) {
    const std::string symbol = source.get_symbol(book);
    if (symbol == fmt::format("BOOK-{}", count - 1) || symbol == fmt::format("BOOK-{}", count)) return true;
  }
  return false;
}

}  // namespace rankscan::replay
