// The identities of the jobs that a host has completed with one key and rendezvous.
//
// Two successive jobs with one identity can have different inputs, and a host that repeats the first would join the
// second. Refusing the second makes that mistake show without a fault. So the record is advisory: it is not
// synchronized, and an unusable file has no effect.
#pragma once

#include <filesystem>

#include "job/job_options.hpp"

namespace rankscan::launcher {

class CompletedJobs {
 public:
  // The record lies beside `state_path`, and expires with that file.
  CompletedJobs(const std::filesystem::path& state_path, const job::LaunchOptions& options);

  // Throws Error(kInvalidArgument) if the job of `options` has completed, and may not run again.
  void check_job_is_new() const;
  void record_completion() const;

 private:
  std::filesystem::path path_;  // A line for each job. Empty if the job may be repeated.
  std::string line_;
  bool is_new_job_forced_;
};

}  // namespace rankscan::launcher
