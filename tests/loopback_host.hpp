// A loopback address for each test process, so that concurrent tests do not share ports.
#pragma once

#include <unistd.h>

#include <string>

namespace rankscan::test {

inline std::string get_loopback_host() {
  const pid_t process_id = ::getpid();
  return "127." + std::to_string(1 + (process_id >> 16)) + "." + std::to_string((process_id >> 8) & 255) + "." +
         std::to_string(process_id & 255);
}

}  // namespace rankscan::test
