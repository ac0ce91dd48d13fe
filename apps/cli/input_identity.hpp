// The parts of a job's identity that `replay` and `convert` derive from their trade files.
#pragma once

#include <string>
#include <vector>

#include "protocol/bootstrap/job_identity.hpp"
#include "rankscan/output.hpp"

namespace rankscan::cli {

// Returns the name under which the parameter `name` of a run appears in a job's identity.
std::string format_parameter_name(const std::string& name);

// Adds parameters that describe input files. A running host of the same job with other values fails the job.
void add_input_parameters(const RunIdentity& parameters, protocol::JobIdentity& identity);

// Adds the labels by which a host with another list or copy of `paths` is told from a host of another night.
void add_trade_path_labels(const std::vector<std::string>& paths, protocol::JobIdentity& identity);

}  // namespace rankscan::cli
