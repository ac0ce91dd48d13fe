// The CPU time a row that reading, decompressing and parsing a trade file take, without the checks across rows.
#include <fmt/core.h>
#include <sys/resource.h>

#include <CLI/CLI.hpp>
#include <chrono>
#include <exception>

#include "replay/csv/trade_parser.hpp"
#include "replay/schema/schema_file.hpp"

namespace rankscan::replay {
namespace {

// Of this process, and of the Parquet helpers that have exited.
double get_cpu_seconds() {
  double seconds = 0;
  for (const auto scope : {RUSAGE_SELF, RUSAGE_CHILDREN}) {
    rusage usage{};
    ::getrusage(scope, &usage);
    for (const timeval& time : {usage.ru_utime, usage.ru_stime}) {
      seconds += static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_usec) * 1e-6;
    }
  }
  return seconds;
}

void time_file(const std::string& path, const Schema& schema, const ReaderOptions& options) {
  const double start_cpu_seconds = get_cpu_seconds();
  const auto start_time = std::chrono::steady_clock::now();
  TradeSource source({path}, schema);
  const csv::ParseState state =
      TradeParser(schema, options).parse_range(source, 0, {}, source.make_initial_state(), {});
  source.check_file_end(state);
  const std::chrono::duration<double, std::nano> duration = std::chrono::steady_clock::now() - start_time;
  const auto row_count = static_cast<double>(state.summary.row_count);
  fmt::print("{}: {} rows, {:.1f} ns of CPU a row, {:.1f} ns elapsed\n", path, state.summary.row_count,
             (get_cpu_seconds() - start_cpu_seconds) * 1e9 / row_count, duration.count() / row_count);
}

}  // namespace
}  // namespace rankscan::replay

int main(int argument_count, char** arguments) try {
  using namespace rankscan::replay;
  CLI::App command("Times the parser of trade files");
  std::vector<std::string> paths;
  std::string schema_path;
  ReaderOptions options;
  command.add_option("files", paths)->required()->check(CLI::ExistingFile);
  command.add_option("--schema", schema_path);
  command.add_option("--threads", options.thread_count)->check(CLI::PositiveNumber);
  command.add_option("--chunk-bytes", options.chunk_bytes)->check(CLI::PositiveNumber);
  CLI11_PARSE(command, argument_count, arguments);
  const Schema schema = schema_path.empty() ? Schema() : read_schema_file(schema_path);
  check_schema(schema);
  for (const std::string& path : paths) time_file(path, schema, options);
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "{}\n", error.what());
  return 1;
}
