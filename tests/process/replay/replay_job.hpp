// Runs `rankscan replay` for a test, and inspects its ranks and its output.
#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>
#include <map>
#include <nlohmann/json.hpp>
#include <set>
#include <string>
#include <vector>

#include "harness/process_tree.hpp"
#include "harness/subprocess.hpp"

namespace rankscan::test {

// Both fail the test and throw unless the replay succeeded.
nlohmann::json parse_replay_result(const ProcessResult& result);
nlohmann::json run_replay(const std::string& options, const std::vector<std::string>& extra_arguments = {});

// With this option, `step_count` steps in lockstep on several hosts take at least 3 s on any machine. Checkpoints do
// not pause the steps, so a faster job could end before a slow disk has stored the first one, and with it before its
// fault.
std::string make_link_delay_option(std::uint64_t step_count);

// Runs `rankscan convert` with a launcher for each host, whose share is then `directory`/host-I.
void convert_on_hosts(const std::string& options, int host_count, const std::filesystem::path& directory);

// The process of `rank` among the launcher's descendants, or 0.
pid_t find_rank_process(const Subprocess& launcher, int rank);

void signal_rank(const Subprocess& launcher, int rank, int signal_number);
// Signals the launcher and its descendants.
void signal_process_tree(const Subprocess& launcher, int signal_number);
// Returns once they have exited. Until then a killed thread can still complete a system call that creates a file.
void kill_process_tree(const Subprocess& launcher);

// Makes `directory`/closing.csv a FIFO. Until the test reads it, a job with it as --closing cannot end.
void block_closing_file(const std::filesystem::path& directory);

std::set<std::string> list_checkpoint_names(const std::filesystem::path& directory);
// The step of the directory's latest checkpoint, or 0.
std::uint64_t read_saved_step(const std::filesystem::path& directory);
void wait_for_next_checkpoint(const std::filesystem::path& directory);
// The summary that `rankscan records --check` prints, and a hash of all records.
std::string describe_records(const std::filesystem::path& directory);
// Overwrites a few bytes at `offset`.
void corrupt_file(const std::filesystem::path& path, std::streamoff offset);
// The hash of each regular file, by name.
std::map<std::string, std::size_t> hash_files(const std::filesystem::path& directory);

}  // namespace rankscan::test
