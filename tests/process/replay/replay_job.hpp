// Runs `rankscan replay` for a test, and inspects its ranks and its output.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

#include "harness/subprocess.hpp"

namespace rankscan::test {

// Both fail the test and throw unless the replay succeeded.
nlohmann::json parse_replay_result(const ProcessResult& result);
nlohmann::json run_replay(const std::string& options, const std::vector<std::string>& extra_arguments = {});

// The live descendants of `process`.
std::vector<pid_t> find_descendants(pid_t process);
// The process of `rank` among the launcher's descendants, or 0.
pid_t find_rank_process(const Subprocess& launcher, int rank);

// The step of the directory's checkpoint, or 0.
std::uint64_t read_saved_step(const std::filesystem::path& directory);
// The hash of each file, by name.
std::map<std::string, std::size_t> hash_files(const std::filesystem::path& directory);

}  // namespace rankscan::test
