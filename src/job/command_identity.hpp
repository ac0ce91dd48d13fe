// What identifies a job of `rankscan run`, and the program that a connecting process runs.
//
// The text of a command is the file name of its executable and its arguments, except --resume.
#pragma once

#include <string>
#include <vector>

#include "job/rank_messages.hpp"
#include "protocol/membership/job_identity.hpp"

namespace rankscan::job {

// `job_name` if it is not empty, and otherwise the text of `command`.
protocol::JobIdentity make_command_identity(const std::string& job_name, const std::vector<std::string>& command);

// The arguments of the calling process. Beyond the size of a packet, the last entry is a hash of the remaining ones.
std::vector<std::string> read_own_command_line();

// A rank's script can choose a program, as in `first || fallback`, and all ranks must have chosen the same. Returns a
// short text that is equal for the ranks of one program: the name that `hello` states, or else its command.
//
// It is empty if that command ends with `launch_command` or vice versa, as under an interpreter or a wrapper. The job's
// identity covers `launch_command`, which may differ between hosts. Under another launcher there is none.
std::string name_program(const Hello& hello, const std::vector<std::string>& launch_command);

}  // namespace rankscan::job
