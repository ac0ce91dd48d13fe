// Builds the command line of programs/inject_path_fault.cpp, which describes the fields.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "harness/subprocess.hpp"

namespace rankscan::test {

struct PathFault {
  std::string fault;
  std::string call;
  std::string path_part;
  std::string program_part{};

  [[nodiscard]] std::vector<std::string> make_wrapper(const std::filesystem::path& marker_path) const {
    return {get_program_path("inject_path_fault"), fault, call, program_part, path_part, marker_path};
  }
};

inline bool can_intercept_calls() {
  std::vector<std::string> command = PathFault{"block", "mkdir", ""}.make_wrapper("unused");
  command.emplace_back("true");
  return Subprocess(command).wait().exit_status == 0;
}

}  // namespace rankscan::test
