// The settings of these programs are the environment variables SET_NAME, so that they can differ between hosts.
#pragma once

#include <cstdlib>
#include <string>

namespace rankscan::test {

inline std::string get_variable(const std::string& name, const std::string& default_text = "") {
  const char* const text = std::getenv(name.c_str());
  return text != nullptr ? text : default_text;
}

inline std::string get_text(const std::string& name, const std::string& default_text = "") {
  return get_variable("SET_" + name, default_text);
}

}  // namespace rankscan::test
