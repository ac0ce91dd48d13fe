// Which ranks the others waited for. It is built from the agent's samples, so it costs the ranks nothing.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "protocol/engine/host_control.hpp"

namespace rankscan::agent {

class StragglerLog {
 public:
  explicit StragglerLog(int local_rank_count) : local_rank_count_(local_rank_count) {}

  // `interval_ns` is the time since the previous sample.
  void record_sample(const protocol::ProgressSample& sample, Nanoseconds interval_ns);

  // Names the ranks that cost the most. Empty if no rank cost a noticeable part of the run.
  [[nodiscard]] std::string format_summary() const;

  struct Straggler {
    int rank = 0;
    std::int64_t cost_percent = 0;
  };
  // The first rank of the summary.
  [[nodiscard]] std::optional<Straggler> find_costliest_rank() const;

 private:
  struct Record {
    Nanoseconds cost_ns = 0;
    std::uint64_t sample_count = 0;
    std::uint64_t execution_count = 0;
    protocol::ExecutionIndex latest_execution = 0;
  };

  [[nodiscard]] bool is_noticeable(const Record& record) const;

  int local_rank_count_;
  Nanoseconds elapsed_ns_ = 0;
  std::map<int, Record> records_;
  std::optional<int> costliest_rank_;
};

}  // namespace rankscan::agent
