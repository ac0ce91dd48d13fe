#include "cli/records_command.hpp"

#include <fmt/compile.h>

#include <algorithm>
#include <array>
#include <cstdio>
#include <memory>
#include <string>
#include <string_view>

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

void append_csv_row(std::string& text, std::uint64_t offset, const replay::Record& record) {
  constexpr std::array<std::string_view, 6> kKindNames{"trade", "financing",      "dividend",
                                                       "split", "fee-settlement", "close-out"};
  std::array<char, 96> prefix;
  text.append(prefix.data(),
              fmt::format_to(prefix.data(), FMT_COMPILE("{},{},{},{},{},"), offset, record.event_index, record.book,
                             record.kind < kKindNames.size() ? kKindNames[record.kind] : "unknown", record.leg));
  replay::append_decimal(text, record.state[kPosition], replay::kQuantityDecimals);
  text += ',';
  replay::append_decimal(text, record.state[kCash], replay::kMoneyDecimals);
  text += ',';
  replay::append_decimal(text, record.state[kFees], replay::kMoneyDecimals);
  text += '\n';
}

void print_records(const RecordsOptions& options) {
  const std::uint64_t end_offset = options.offset + std::min(options.count, UINT64_MAX - options.offset);
  if (!options.is_binary) {
    fmt::print("offset,event,book,kind,leg,position,cash,fees\n");
  }
  std::string text;
  replay::read_output(options.directory, options.offset, [&](std::uint64_t first_offset, auto records) {
    const std::uint64_t chunk_end = first_offset + records.size();
    const std::uint64_t begin = std::clamp(options.offset, first_offset, chunk_end);
    const auto selected = records.subspan(begin - first_offset, std::clamp(end_offset, begin, chunk_end) - begin);
    if (options.is_binary) {
      std::fwrite(selected.data(), sizeof(replay::Record), selected.size(), stdout);
    } else {
      text.clear();
      for (std::size_t index = 0; index < selected.size(); ++index)
        append_csv_row(text, begin + index, selected[index]);
      std::fwrite(text.data(), 1, text.size(), stdout);
    }
    return chunk_end < end_offset && std::ferror(stdout) == 0;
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
