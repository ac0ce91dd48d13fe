// Helpers that start recovering_rank and read its output.
#pragma once

#include <gmock/gmock.h>
#include <unistd.h>

#include <regex>
#include <string>
#include <vector>

#include "harness/subprocess.hpp"
#include "loopback_host.hpp"
#include "transport/keys.hpp"

namespace rankscan::test {

// The first capture group of each match, or the whole match if there is none.
inline std::vector<std::string> find_matches(const std::string& text, const std::string& pattern) {
  const std::regex expression(pattern);
  std::vector<std::string> matches;
  for (std::sregex_iterator match(text.begin(), text.end(), expression); match != std::sregex_iterator(); ++match) {
    matches.push_back((*match)[match->size() > 1 ? 1 : 0]);
  }
  return matches;
}

inline std::vector<std::string> make_run_command(const std::string& options, std::vector<std::string> arguments = {}) {
  arguments.insert(arguments.begin(), get_program_path("recovering_rank"));
  return make_rankscan_command("run " + options + " --", arguments);
}

inline ProcessResult run_job(const std::string& options, std::vector<std::string> arguments = {}) {
  return Subprocess(make_run_command(options, std::move(arguments))).wait();
}

inline bool wait_for_matches(const Subprocess& process, const std::string& pattern, std::size_t count) {
  return wait_until([&] { return find_matches(process.read_standard_output(), pattern).size() >= count; });
}

inline void expect_finished(const ProcessResult& result, std::size_t rank_count, int recovery_count = 0) {
  EXPECT_EQ(result.exit_status, 0) << result;
  const std::string pattern = "finished recoveries=" + std::to_string(recovery_count) + " ";
  EXPECT_EQ(find_matches(result.standard_output, pattern).size(), rank_count) << result;
}

inline std::string create_key_file(const TemporaryDirectory& directory, const std::string& name = "job.key") {
  transport::write_key_file(directory.get_path() / name, transport::generate_key());
  return directory.get_path() / name;
}

inline std::string make_rendezvous(int port = 9000) { return get_loopback_host() + ":" + std::to_string(port); }

}  // namespace rankscan::test
