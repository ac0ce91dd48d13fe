// The descriptors from which a rank reads the launcher's input.
//
// Rank 0 gets standard input, and every rank inherits the launcher's other descriptors. What a process has read from a
// pipe is gone, and another host's launcher has other input. A later start therefore gets a substitute: a
// pipe that stays empty and never ends. A program that does not read it is unaffected, and one that does cannot
// continue with incomplete input.
#pragma once

#include <sys/types.h>

#include <set>
#include <vector>

#include "system/hangup_pipe.hpp"

namespace rankscan::launcher {

struct InputOrigin {
  off_t offset =
      ::lseek(STDIN_FILENO, 0, SEEK_CUR);  // Of standard input at the launcher's start. -1 if it cannot seek.
  bool is_first_node = true;               // This launcher was meant to start rank 0.
};

// The child duplicates `source` to `target`.
struct Redirection {
  int source = 0;
  int target = 0;
};

class RankInput {
 public:
  // Throws Error(kResourceExhausted).
  RankInput(InputOrigin origin, const std::set<int>& inherited_descriptors);

  // For the next start of `rank`. Rewinds standard input if that gets it again.
  std::vector<Redirection> prepare_start(int rank, bool is_restart);
  // `process`, which was started as `rank`, or one of its descendants waits for input that is lost.
  [[nodiscard]] bool is_reading_lost_input(int rank, pid_t process) const;

 private:
  [[nodiscard]] int select_standard_input(bool is_restart) const;
  [[nodiscard]] bool is_tree_blocked(pid_t process) const;

  InputOrigin origin_;
  std::vector<int> inherited_pipes_;  // Read ends, other than standard input.
  FileDescriptor null_input_;
  Pipe substitute_ = create_pipe();
  std::set<int> ranks_with_substitute_;
};

}  // namespace rankscan::launcher
