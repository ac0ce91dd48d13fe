#pragma once

namespace rankscan {

// If this process later returns 0 from main or calls exit(0), its status is 1. Its exit handlers still run, and its
// streams are flushed. Other statuses and forked children are not affected.
void fail_process_at_exit() noexcept;

}  // namespace rankscan
