#include "cli/records_command.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <memory>
#include <string>

#include "cli/integer_range.hpp"
#include "replay/input/decimal.hpp"
#include "replay/output/output_reader.hpp"

namespace rankscan::cli {
namespace {

struct RecordsOptions {
  std::string directory;
  std::uint64_t offset = 0;
  std::uint64_t count = UINT64_MAX;
  bool is_binary = false;
  bool is_check = false;
};

void print_record(std::uint64_t offset, const replay::Record& record) {
  constexpr std::array kKindNames{"trade", "financing", "dividend", "split", "fee-settlement", "close-out"};
  fmt::print("{},{},{},{},{},{},{},{}\n", offset, record.event_index, record.book,
             record.kind < kKindNames.size() ? kKindNames[record.kind] : "unknown", record.leg,
             replay::format_decimal(record.state[kPosition], replay::kQuantityDecimals),
             replay::format_decimal(record.state[kCash], replay::kMoneyDecimals),
             replay::format_decimal(record.state[kFees], replay::kMoneyDecimals));
}

void print_records(const RecordsOptions& options) {
  const std::uint64_t end_offset = options.offset + std::min(options.count, UINT64_MAX - options.offset);
  if (!options.is_binary) {
    fmt::print("offset,event,book,kind,leg,position,cash,fees\n");
  }
  replay::read_output(options.directory, options.offset, [&](std::uint64_t offset, auto records) {
    for (const replay::Record& record : records) {
      const bool is_selected = offset >= options.offset && offset < end_offset;
      if (is_selected && options.is_binary) {
        std::fwrite(&record, sizeof(record), 1, stdout);
      } else if (is_selected) {
        print_record(offset, record);
      }
      ++offset;
    }
    return offset < end_offset && std::ferror(stdout) == 0;
  });
}

void check_records(const RecordsOptions& options) {
  const replay::Checkpoint checkpoint = replay::read_output(options.directory, 0, [](auto, auto) { return true; });
  fmt::print("{} records of {} of {} steps are intact, digest {:016x}\n", checkpoint.snapshot.record_count,
             checkpoint.snapshot.step, checkpoint.identity.step_count, checkpoint.snapshot.digest);
}

}  // namespace

void add_records_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("records", "Print the saved records of a replay as CSV, or check them");
  auto options = std::make_shared<RecordsOptions>();
  command->add_option("DIRECTORY", options->directory, "The replay's --output")
      ->required()
      ->check(CLI::ExistingDirectory);
  CLI::Option* check = command->add_flag("--check", options->is_check, "Only check all records against the digest");
  command->add_option("--offset", options->offset, "The first record")
      ->transform(make_integer_range(std::uint64_t{0}))
      ->excludes(check);
  command->add_option("--count", options->count, "The most records to print")
      ->transform(make_integer_range(std::uint64_t{0}))
      ->excludes(check);
  command->add_flag("--binary", options->is_binary, "Write the 64-byte records instead of CSV")->excludes(check);
  command->callback([options] { options->is_check ? check_records(*options) : print_records(*options); });
}

}  // namespace rankscan::cli
