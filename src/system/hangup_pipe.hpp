// Ties a process to an owner that need not be its parent. The kernel kills the process once the owner has closed its
// end of a pipe, as it does when it dies. Neither process has to run for that.
#pragma once

#include "system/file_descriptor.hpp"

namespace rankscan {

struct Pipe {
  FileDescriptor read_end;
  FileDescriptor write_end;
};

// Both ends are closed on exec. Throws Error(kResourceExhausted).
Pipe create_pipe();

// The calling process gets SIGKILL once the write end is closed, or now if it has been. Nothing may be written to the
// pipe, and no other process may be tied to it. `read_end` stays open until the process exits. Throws Error.
void kill_on_hangup(const FileDescriptor& read_end);

// The calling thread has SIGKILL as its PR_SET_PDEATHSIG. A fork or a change of credentials clears that.
bool is_killed_with_parent();

}  // namespace rankscan
