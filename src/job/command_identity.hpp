// What identifies a job of `rankscan run`, and the program that a connecting process runs.
// An argument --resume counts for neither.
#pragma once

#include <string>
#include <vector>

#include "job/rank_messages.hpp"
#include "protocol/bootstrap/job_identity.hpp"

namespace rankscan::job {

// `job_name` if it is not empty, and otherwise the file name of the executable and the arguments of `command`.
protocol::JobIdentity make_command_identity(const std::string& job_name, const std::vector<std::string>& command);

// Gives `hello` the value of RANKSCAN_PROGRAM, or else the executable and the command line of the calling process.
void describe_own_program(Hello& hello);

// A rank's script can choose a program, as in `first || fallback`, and all ranks must have chosen the same. Returns a
// short text that is equal for the ranks of one program: the name that `hello` states, or else its executable and
// arguments.
//
// It is empty if its command line ends with `launch_command` or vice versa, as under an interpreter or a wrapper. The
// job's identity covers `launch_command`, which may differ between hosts. Under another launcher there is none.
std::string name_program(const Hello& hello, const std::vector<std::string>& launch_command);

}  // namespace rankscan::job
