// The function of run_on_leaders, on one rank, and the results of the stages that it has called.
//
// The function has a thread of its own, so that its stack survives recoveries. It runs only while the thread of the
// current attempt waits for it, so the two share their data without locks, and the communicator does not recover then.
#pragma once

#include <condition_variable>
#include <exception>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "stage/stage.hpp"

namespace rankscan::stage {

class LeaderProgram {
 public:
  // Without `has_deputy` the program exists only on the leaders, for one attempt.
  LeaderProgram(const Communicator& communicator, std::uint64_t origin_id,
                std::function<std::vector<std::byte>()> function, bool has_deputy = true)
      : communicator_(communicator), origin_id_(origin_id), function_(std::move(function)), has_deputy_(has_deputy) {}
  LeaderProgram(const LeaderProgram&) = delete;
  LeaderProgram& operator=(const LeaderProgram&) = delete;
  ~LeaderProgram() { end_function({StatusCode::kInterrupted, "the stage has ended"}); }

  // Returns null unless the calling thread runs the function of a program on `communicator`.
  [[nodiscard]] static LeaderProgram* find_current(const Communicator& communicator) noexcept;

  // For the function's thread: see run_leader_stage and allocate_origin_id.
  std::vector<std::byte> run_stage(const StageDescription& description, TaskLog* log,
                                   const input::LeaderFunction& attempt);
  [[nodiscard]] std::uint64_t allocate_origin_id(std::uint64_t stage_key);

  // Collective among the leaders: runs the function and its stages from where they are. Returns host 0's result.
  std::vector<std::byte> run_attempt(const input::LeaderContext& context);
  // On a deputy.
  void apply_backup(Bytes bytes);
  // Outside an attempt. Passes the agreed error to the stage in which the function waits.
  void report_agreed_error() const;
  // Outside an attempt. The function's current and later stages throw `failure`. Returns once the function has ended.
  void end_function(const Status& failure);

 private:
  struct Record {
    std::uint64_t key = 0;
    std::vector<std::byte> result{};

    static auto get_fields(auto& self) { return std::tie(self.key, self.result); }
  };
  // The stage in which the function waits.
  struct StageCall {
    const StageDescription& description;
    TaskLog* log = nullptr;
    const input::LeaderFunction& attempt;
  };
  struct Backup;

  [[nodiscard]] bool needs_backups(const input::LeaderContext& context) const;
  void run_function();
  void resume_function(const detail::HostResources& resources);
  void pass_control(bool is_function_running);
  void share_records(const input::LeaderContext& context);
  void check_same_stage(const input::LeaderContext& context) const;
  void run_current_stage(const input::LeaderContext& context);

  const Communicator& communicator_;
  std::uint64_t origin_id_;
  std::function<std::vector<std::byte>()> function_;
  bool has_deputy_;
  std::vector<Record> records_;
  std::size_t next_index_ = 0;                          // Of the function's current or next stage.
  std::map<std::uint64_t, std::uint64_t> call_counts_;  // By stage key.
  std::optional<StageCall> call_;
  input::StageNeeds* needs_ = nullptr;  // Of the latest attempt.
  std::optional<std::vector<std::byte>> result_;
  Status function_failure_;
  bool has_host_error_ = false;  // As the cause of function_failure_.
  Status final_failure_;
  // On a deputy: how many records it had, and the changes of the next stage's log.
  std::size_t log_backup_index_ = 0;
  std::vector<std::vector<std::byte>> log_backups_;

  std::mutex mutex_;
  std::condition_variable control_passed_;
  bool is_function_running_ = false;
  std::jthread thread_;
};

}  // namespace rankscan::stage
