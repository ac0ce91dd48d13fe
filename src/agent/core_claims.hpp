// Keeps the jobs on one machine that use --cores on different cores.
#pragma once

#include <map>
#include <vector>

#include "system/file_descriptor.hpp"

namespace rankscan::agent {

// A claim is the name of an abstract socket, so it ends with its process. It is advisory.
class CoreClaims {
 public:
  // Returns `count` of `allowed_cores`, or all if there are fewer. Cores that no other agent has claimed come first.
  std::vector<int> claim_cores(std::vector<int> allowed_cores, std::size_t count);

 private:
  std::map<int, FileDescriptor> sockets_;  // By core.
};

}  // namespace rankscan::agent
