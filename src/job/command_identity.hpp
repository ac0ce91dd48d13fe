// The identity of a job of `rankscan run`.
#pragma once

#include <string>
#include <vector>

#include "protocol/membership/job_identity.hpp"

namespace rankscan::job {

// `job_name` if it is not empty. Otherwise the file name of the program, which is arguments[0], and the other arguments
// except --resume. Each word of those that contains a slash is a path, from its first '=' on if that precedes the
// slash.
protocol::JobIdentity make_command_identity(const std::string& job_name, const std::vector<std::string>& arguments);

}  // namespace rankscan::job
