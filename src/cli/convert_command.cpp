#include "cli/convert_command.hpp"

#include <fmt/format.h>

#include <csignal>
#include <memory>
#include <string>

#include "cli/csv_options.hpp"
#include "replay/input/conversion.hpp"

namespace rankscan::cli {
namespace {

struct ConvertOptions {
  std::string input_path;
  std::string output_path;
  replay::CsvOptions csv;
};

}  // namespace

void add_convert_command(CLI::App& app) {
  const auto options = std::make_shared<ConvertOptions>();
  CLI::App* const command = app.add_subcommand("convert", "Convert a CSV file to a binary trade file");
  command->add_option("INPUT", options->input_path, "CSV file or pipe")->required();
  command->add_option("OUTPUT", options->output_path, "Binary trade file; must not exist")->required();
  add_csv_options(*command, options->csv);
  command->callback([options] {
    // A write past the file size limit then fails with an error, and the incomplete output is removed.
    std::signal(SIGXFSZ, SIG_IGN);
    const auto summary = replay::convert_csv_file(options->input_path, options->output_path, options->csv);
    fmt::print("events: {}, books: {}, fingerprint: {:016x}\n", summary.event_count, summary.book_count,
               summary.fingerprint);
  });
}

}  // namespace rankscan::cli
