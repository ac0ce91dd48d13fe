// Lets the processes of one machine print a message once between them.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>

namespace rankscan::agent {

// It is placed in shared memory. Zero bytes are its initial value.
class ReportFilter {
 public:
  // Returns false if `identifier` has been recorded recently.
  bool record_report(std::uint64_t identifier) {
    return identifiers_[identifier % identifiers_.size()].exchange(identifier) != identifier;
  }

 private:
  std::array<std::atomic<std::uint64_t>, 256> identifiers_{};
};

}  // namespace rankscan::agent
