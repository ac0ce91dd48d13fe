// What a host has lately done for a stage. Its agent tells a slow host from a loaded one by it.
#pragma once

#include <atomic>
#include <cstdint>
#include <tuple>

namespace rankscan {

struct StageWork {
  std::uint8_t cpu_percent = 0;  // The leader's share of the host's cores.
  // In KiB/s: what the host has sent or received, whichever is more.
  std::uint32_t throughput = 0;
  // In KiB/s: its rate while it transferred cells to or from a typical host, or 0 if the stage has transferred none.
  std::uint32_t active_rate = 0;

  static auto get_fields(auto& self) { return std::tie(self.cpu_percent, self.throughput, self.active_rate); }
};

// In a host's shared memory. A reader may get the fields of two consecutive values.
class SharedStageWork {
 public:
  void store_work(const StageWork& work) {
    cpu_percent_ = work.cpu_percent;
    throughput_ = work.throughput;
    active_rate_ = work.active_rate;
  }
  [[nodiscard]] StageWork load_work() const { return {cpu_percent_, throughput_, active_rate_}; }

 private:
  std::atomic<std::uint8_t> cpu_percent_;
  std::atomic<std::uint32_t> throughput_;
  std::atomic<std::uint32_t> active_rate_;
};

}  // namespace rankscan
