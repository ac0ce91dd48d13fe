// Measures the StageWork of a host's leader. It reads no clock.
#pragma once

#include <map>
#include <mutex>

#include "base/time.hpp"
#include "context/stage_work.hpp"
#include "transport/secure_stream.hpp"

namespace rankscan::input {

// Each is a total of the process.
struct WorkCounters {
  Nanoseconds time = 0;
  Nanoseconds cpu_time = 0;  // Divided by the host's core count.
  transport::StreamTraffic traffic{};
};

// Thread-safe.
class WorkMeter {
 public:
  struct TransferStart {
    Nanoseconds time = 0;
    std::uint64_t finished_bytes = 0;
  };

  // A transfer is a request of this process that stores or reads cells.
  [[nodiscard]] TransferStart begin_transfer(Nanoseconds now) const;
  void finish_transfer(Nanoseconds now, const TransferStart& start, const protocol::Key& server,
                       std::size_t byte_count);
  // Forgets the transfers so far.
  void begin_stage();
  // Call it periodically.
  StageWork measure_work(const WorkCounters& counters);

 private:
  mutable std::mutex mutex_;
  std::uint64_t finished_bytes_ = 0;
  std::map<protocol::Key, double> rates_;  // Of the latest transfer to each server.
  WorkCounters counters_;                  // When work_ was measured.
  double send_rate_ = 0;
  double receive_rate_ = 0;
  StageWork work_;
};

}  // namespace rankscan::input
