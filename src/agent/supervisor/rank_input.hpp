// The descriptors from which a rank reads the launcher's input.
//
// Rank 0 gets standard input, and every rank inherits the launcher's other descriptors. What a process has read from a
// pipe is gone, and another host's launcher has other input. A later start therefore gets a substitute: a
// pipe that stays empty and never ends. A program that does not read it is unaffected, and one that does cannot
// continue with incomplete input.
#pragma once

#include <sys/types.h>

#include <map>
#include <set>
#include <vector>

#include "system/hangup_pipe.hpp"

namespace rankscan::agent {

// The descriptors that survive exec, which the launcher's caller may have opened for the ranks, with their offsets. The
// offset is -1 if a descriptor cannot seek.
std::map<int, off_t> list_inheritable_descriptors();

struct InputOrigin {
  std::map<int, off_t> descriptors = list_inheritable_descriptors();  // At the launcher's start.
  bool is_first_node = true;                                          // This launcher was meant to start rank 0.
};

// The child duplicates `source` to `target`.
struct Redirection {
  int source = 0;
  int target = 0;
  FileDescriptor owned_source;  // Open if `source` exists only for this start.
};

class RankInput {
 public:
  // Throws Error(kResourceExhausted).
  explicit RankInput(InputOrigin origin);

  // For the next start of `rank`. A restart gets each inherited file at its first offset.
  std::vector<Redirection> prepare_start(int rank, bool is_restart);
  // `process`, which was started as `rank`, or one of its descendants waits for input that is lost.
  [[nodiscard]] bool is_reading_lost_input(int rank, pid_t process) const;

 private:
  [[nodiscard]] int select_standard_input(bool is_restart) const;
  [[nodiscard]] Redirection reopen_input(int descriptor, off_t offset) const;
  [[nodiscard]] bool is_tree_blocked(pid_t process) const;

  InputOrigin origin_;
  FileDescriptor null_input_;
  Pipe substitute_ = create_pipe();
  std::set<int> ranks_with_substitute_;
};

}  // namespace rankscan::agent
