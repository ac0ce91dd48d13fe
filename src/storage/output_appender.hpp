// Appends one rank's output and state log, step by step. It makes no collective call.
#pragma once

#include <chrono>
#include <cstdint>
#include <memory>
#include <span>

#include "storage/output_queue.hpp"
#include "storage/rank_files.hpp"
#include "storage/state_log.hpp"

namespace rankscan::storage {

class OutputAppender {
 public:
  OutputAppender(IoThread& io_thread, const std::shared_ptr<RankFiles>& files, std::uint32_t rank,
                 std::chrono::nanoseconds max_blocking_time)
      : output_(io_thread, {files, &files->parts}, rank, max_blocking_time) {}

  [[nodiscard]] OutputQueue& get_output() noexcept { return output_; }
  [[nodiscard]] const OutputQueue& get_output() const noexcept { return output_; }
  // Null if this rank writes none.
  [[nodiscard]] StateLog* get_state_log() const noexcept { return state_log_.get(); }
  void set_state_log(std::unique_ptr<StateLog> state_log) noexcept { state_log_ = std::move(state_log); }

  // These apply OutputQueue's method to the output and to the state log.
  void begin_steps(std::uint64_t first_step) {
    visit_queues([&](OutputQueue& queue) { queue.begin_steps(first_step); });
  }
  void set_verified_step_count(std::uint64_t step_count) {
    visit_queues([&](OutputQueue& queue) { queue.set_verified_step_count(step_count); });
  }
  void discard_unverified_steps() {
    visit_queues([](OutputQueue& queue) { queue.discard_unverified_steps(); });
  }
  void set_host_rank_count(std::uint32_t rank_count) {
    visit_queues([&](OutputQueue& queue) { queue.set_host_rank_count(rank_count); });
  }
  void submit_steps() {
    visit_queues([](OutputQueue& queue) { queue.submit_steps(); });
  }
  [[nodiscard]] bool poll_congestion() {
    bool is_congested = false;
    visit_queues([&](OutputQueue& queue) { is_congested = queue.poll_congestion() || is_congested; });
    return is_congested;
  }
  [[nodiscard]] bool wait_for_writes(std::chrono::nanoseconds timeout) {
    bool is_written = true;
    visit_queues([&](OutputQueue& queue) { is_written = queue.wait_for_writes(timeout) && is_written; });
    return is_written;
  }

 private:
  template <typename Visitor>
  void visit_queues(Visitor&& visit) {
    visit(output_);
    if (state_log_) visit(state_log_->get_queue());
  }

  OutputQueue output_;
  std::unique_ptr<StateLog> state_log_;
};

}  // namespace rankscan::storage
