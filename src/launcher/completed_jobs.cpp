#include "launcher/completed_jobs.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <fstream>

#include "system/probe_process.hpp"

namespace rankscan::launcher {
namespace {

constexpr Nanoseconds kWriteTimeoutNs = 3'000'000'000;

}  // namespace

CompletedJobs::CompletedJobs(const std::filesystem::path& state_path, const job::LaunchOptions& options)
    : is_new_job_forced_(options.is_new_job_forced) {
  if (options.may_reuse_identity || options.node_count < 2 || state_path.empty()) return;
  path_ = std::filesystem::path(state_path).replace_extension("completed");
  std::uint64_t hash = 0;
  for (const protocol::JobParameter& parameter : options.identity.parameters)
    hash = XXH3_64bits_withSeed(parameter.value.data(), parameter.value.size(), hash);
  line_ = fmt::format("{:016x}", hash);
}

void CompletedJobs::check_job_is_new() const {
  if (path_.empty() || is_new_job_forced_) return;
  std::ifstream file(path_);
  for (std::string line; std::getline(file, line);) {
    if (line != line_) continue;
    throw Error(StatusCode::kInvalidArgument,
                "this host has completed a job with the same --job-name, or without one and with the same command, and "
                "a late host of that job could join this one; give all hosts a new --job-name");
  }
}

// A disk that blocks must not keep the launcher from exiting.
void CompletedJobs::record_completion() const {
  if (path_.empty()) return;
  std::ignore = run_probe_process([this] { std::ofstream(path_, std::ios::app) << line_ << '\n'; }, kWriteTimeoutNs);
}

}  // namespace rankscan::launcher
