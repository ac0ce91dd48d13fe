// Which program a connecting process runs. A rank's script can choose one, as in `first || fallback`, and all ranks
// must have chosen the same.
#pragma once

#include <string>
#include <vector>

#include "job/rank_messages.hpp"

namespace rankscan::job {

// The arguments of the calling process. Beyond the size of a packet, the last entry is a hash of the remaining ones.
std::vector<std::string> read_own_command_line();

// Returns a short text that is equal for the ranks of one program: the name that `hello` states, or else its command
// line, with the file name of the executable and without --resume.
//
// It is empty if that command line ends with `launch_command` or vice versa, as under an interpreter or a wrapper. The
// job's identity covers that command, which may differ between hosts. `launch_command` is empty under another launcher.
std::string name_program(const Hello& hello, const std::vector<std::string>& launch_command);

}  // namespace rankscan::job
