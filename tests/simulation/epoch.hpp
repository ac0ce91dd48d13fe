// One simulated epoch: the shared state of its processes, and the injection of its faults.
#pragma once

#include <atomic>
#include <map>
#include <memory>
#include <vector>

#include "simulation/history.hpp"
#include "simulation/network.hpp"

namespace rankscan::simulation {

class AgentProcess;
class EngineProcess;
class SimulatedProcess;

History run_epoch(const Job& job, const EpochScript& script);

class Epoch {
 public:
  using RankFactory = std::function<std::unique_ptr<EngineProcess>(Epoch& epoch, int rank)>;

  Epoch(const Job& epoch_job, const EpochScript& epoch_script, const RankFactory& create_rank);
  Epoch(const Epoch&) = delete;
  Epoch& operator=(const Epoch&) = delete;
  ~Epoch();

  // A rank that still runs after `timeout_count` timeouts has hung.
  void run(int timeout_count);
  // Injects the faults that are due, and returns once `process` runs again.
  void pass_boundary(SimulatedProcess& process);
  void wait_on_word(const std::atomic<std::uint32_t>& word, Process& process, std::uint32_t chain_mask);
  void cancel_wait(const std::atomic<std::uint32_t>& word, const Process& process);
  void wake_word(const std::atomic<std::uint32_t>& word);
  void wake_chain(const std::atomic<std::uint32_t>& word, std::uint32_t chain_mask);
  void stop_if_finished();

  [[nodiscard]] AgentProcess& get_agent(int host) { return *agents_[host]; }
  // As the kernel reports it: a preempted rank and a dead rank are not stopped.
  [[nodiscard]] bool is_rank_stopped(int rank) const;

  const Job& job;
  const EpochScript& script;
  Random random;
  Scheduler scheduler;
  SimulatedNetwork network;
  History history;

 private:
  struct Waiter {
    Process* process;
    std::uint32_t chain_mask;
  };

  void wake_process(Process& process);
  void inject_fault(const Fault& fault, SimulatedProcess& process);
  std::vector<int> partition_network(FaultKind kind, int host, Nanoseconds end_time);
  void pause_rank(int rank, Nanoseconds duration_ns);

  std::vector<std::unique_ptr<AgentProcess>> agents_;
  std::vector<std::unique_ptr<EngineProcess>> ranks_;
  std::map<int, Nanoseconds> stop_end_times_;  // By rank.
  std::map<const void*, std::vector<Waiter>> word_waiters_;
  std::size_t first_running_rank_ = 0;
};

}  // namespace rankscan::simulation
