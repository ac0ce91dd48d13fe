// Runs part of a test on the ranks of a real job. `rankscan run` executes this test program again, restricted to the
// current test, so the body uses the usual assertions and a failure on any rank fails the test.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <map>
#include <string>
#include <vector>

#include "rankscan/rankscan.hpp"

namespace rankscan::test {

// What each rank passed to print_record, in order, over all of its restarts.
using Records = std::map<int, std::vector<std::string>>;

// `launch` holds the options of `rankscan run`. In the test's process this returns the records. In a rank it runs
// `body` and exits if `launch` is that rank's job, and otherwise returns nothing. `wrapper` is a command that runs the
// launcher.
Records run_processes(const std::string& launch, const std::function<void()>& body,
                      std::vector<std::string> wrapper = {});

// The same, with a connected communicator.
Records run_on_ranks(const std::string& launch, const std::function<void(Communicator&)>& body);

// True in a rank, which passes over the jobs of its test that precede its own.
bool is_rank_process();

// Returns the status of the Error that `function` throws, or success.
Status catch_error(const std::function<void()>& function);

// A `wrapper` that runs the shell command `setup` first, and drops the exit status of a job that is expected to fail.
std::vector<std::string> make_failing_job_wrapper(const std::string& setup = "true");

void print_record(const std::string& text);

// Includes everything that must be equal on all ranks.
std::string describe_status(const Status& status);

// Expects records from `rank_count` ranks that are equal and not empty.
void expect_equal_records(const Records& records, int rank_count);

// A test whose parameter is a string of launch options.
using LayoutTest = ::testing::TestWithParam<std::string>;
std::string make_layout_name(const ::testing::TestParamInfo<std::string>& info);

// Options without -n and --timeout, for at least 3 ranks: a core for each rank if there are enough, one core for all,
// sockets between ranks, and sockets between hosts on a clean and on a lossy link.
std::vector<std::string> list_layouts();

}  // namespace rankscan::test
