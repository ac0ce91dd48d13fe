// `rankscan convert --ranks`: writes the data set of an input's events, in this process or as a job on several hosts.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <optional>
#include <string>
#include <tuple>

#include "job/job_options.hpp"
#include "replay/input/trade_input.hpp"

namespace rankscan::cli {

inline constexpr const char* kConvertWorkerCommandName = "convert-worker";

struct GeneratedEvents {
  std::uint64_t event_count = 0;
  std::uint64_t seed = 0;
  std::uint64_t book_count = 0;
};

struct ShardOptions {
  std::string directory;
  std::uint64_t partition_count = 0;
  std::uint64_t step_count = 0;  // 0 for the standard one.
  int copy_count = 3;
  int min_copy_count = 2;  // So that a job of three hosts survives the loss of one. 0 if the user gives copy_count.
  std::optional<GeneratedEvents> generated{};  // Instead of the input's paths.
  std::string job_name{};                      // The ranks do not get it.

  static auto get_fields(auto& self) {
    return std::tie(self.directory, self.partition_count, self.step_count, self.copy_count, self.min_copy_count,
                    self.generated);
  }
};

// If it fails, it removes what it has written.
[[nodiscard]] replay::EventTotals convert_to_shards(const replay::TradeInput& input, const ShardOptions& options);

// Runs a job with one rank on each host, and returns its exit status.
[[nodiscard]] int launch_conversion(const replay::TradeInput& input, const ShardOptions& options,
                                    job::LaunchOptions launch);
void add_convert_worker_command(CLI::App& app, int& exit_status);

}  // namespace rankscan::cli
