#include "cli/input_options.hpp"

#include "cli/integer_range.hpp"
#include "cli/schema_options.hpp"
#include "replay/generator.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::cli {

void add_event_options(CLI::App& command, CLI::App& source_group, replay::InputConfig& generated,
                       replay::TradeInput& files) {
  const CLI::Validator event_count_range = make_integer_range(std::uint64_t{0}, replay::kMaxEventCount);
  CLI::Option* const generate =
      source_group.add_option("--generate", generated.event_count, "Generate this many events")
          ->transform(event_count_range);
  command.add_option("--seed", generated.seed, "The seed of generated events")
      ->transform(make_integer_range(std::uint64_t{0}))
      ->needs(generate)
      ->capture_default_str();
  command.add_option("--books", generated.book_count, "The number of generated books; a file has one for each symbol")
      ->transform(make_integer_range(1U, replay::EventGenerator::kMaxBookCount))
      ->capture_default_str();
  command.add_option("--expect-events", files.expected_event_count, "Fail unless the input has this many events")
      ->transform(event_count_range)
      ->type_name("COUNT");
  add_schema_options(command, files.schema, generate);
  files.on_notice = [](std::string_view notice) { print_diagnostic(notice); };
}

}  // namespace rankscan::cli
