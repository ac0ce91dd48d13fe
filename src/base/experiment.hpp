// Switches that one launch of `rankscan bench` alternates between. Not for release.
#pragma once
#include <cstdint>
#include <vector>
namespace rankscan {
struct Experiment {
  int algorithm = 0, radix = 0, confirm = 0, confirm_radix = 0;
  int root_count = 0, confirm_root_count = 0;
  bool is_ordered = false, chain = false, yield_after_send = false;
  std::int64_t signal_spin_ns = 0, socket_spin_ns = 0;
  std::int64_t last_receive_time = 0, local_ns = 0, send_ns = 0;
  std::uint64_t last_execution = 0;
};
inline Experiment experiment;
}  // namespace rankscan
