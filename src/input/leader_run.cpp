#include "input/leader_run.hpp"

#include <ctime>
#include <thread>

#include "context/lane.hpp"
#include "system/clock.hpp"
#include "system/host_error.hpp"
#include "system/timespec.hpp"

namespace rankscan::input {
namespace {

class LeaderThread {
 public:
  LeaderThread(HostRounds& rounds, LeaderGroup& group, const HostLayout& layout,
               const std::function<std::vector<std::byte>()>& function)
      : group_(group) {
    std::packaged_task task([&] {
      std::vector<std::byte> bytes = function();
      group.finish_run();
      return bytes;
    });
    result_ = task.get_future();
    thread_ = std::jthread([&rounds, &layout, task = std::move(task)]() mutable {
      enter_host_thread(layout.own_host.resources);
      task();
      rounds.wake_rounds();
    });
  }
  LeaderThread(const LeaderThread&) = delete;
  LeaderThread& operator=(const LeaderThread&) = delete;
  ~LeaderThread() { group_.cancel(); }

  // Returns the result once, or throws the function's exception.
  std::optional<std::vector<std::byte>> poll_result() {
    if (result_.wait_for(std::chrono::seconds(0)) != std::future_status::ready) return std::nullopt;
    return result_.get();
  }

 private:
  LeaderGroup& group_;
  std::future<std::vector<std::byte>> result_;
  std::jthread thread_;
};

// No task waits for a round, so its calls leave the cores to the tasks. The measured work is valid for as long.
class ScopedRounds {
 public:
  ScopedRounds(Communicator& communicator, const HostLayout& layout)
      : lane_(communicator),
        core_count_(layout.is_leader ? static_cast<int>(count_host_cores(layout.own_host.resources)) : 0) {
    lane_.set_spinning_enabled(false);
  }
  ScopedRounds(const ScopedRounds&) = delete;
  ScopedRounds& operator=(const ScopedRounds&) = delete;
  ~ScopedRounds() {
    lane_.set_spinning_enabled(true);
    if (core_count_ > 0) lane_.publish_stage_work({});
  }

  void publish_work(WorkMeter& meter) const {
    timespec cpu_time{};
    ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &cpu_time);
    lane_.publish_stage_work(meter.measure_work(
        {get_monotonic_time(), to_nanoseconds(cpu_time) / core_count_, transport::read_stream_traffic()}));
  }

 private:
  detail::Lane lane_;
  int core_count_;  // 0 on a follower.
};

std::vector<std::byte> lead_run(HostRounds& rounds, FollowerChannel& channel, const HostLayout& layout,
                                LeaderGroup& group, const std::function<std::vector<std::byte>()>& function) {
  const ScopedRounds scope(rounds.get_communicator(), layout);
  std::optional<LeaderThread> thread;
  if (!rounds.poll_own_stop_request()) thread.emplace(rounds, group, layout, function);
  bool is_running = thread.has_value();
  std::vector<std::byte> result;
  for (bool is_any_host_busy = true; is_any_host_busy;) {
    if (is_running && !channel.needs_round()) rounds.wait_for_interval();
    try {
      if (std::optional<std::vector<std::byte>> bytes = is_running ? thread->poll_result() : std::nullopt) {
        is_running = false;
        result = std::move(*bytes);
        if (layout.has_followers) channel.send_result(result);
      }
    } catch (const AgreedError& error) {
      rounds.announce_failure(error.status());
    } catch (const std::exception& error) {
      if (is_host_error(error)) rounds.request_eviction(error.what());
      throw;
    }
    scope.publish_work(group.get_work_meter());
    const bool is_written = channel.write_window();
    is_any_host_busy = rounds.run_round(is_running || !is_written);
    channel.acknowledge_window();
  }
  return result;
}

}  // namespace

void LeaderContext::wait_for_backups() const {
  channel.wait_for_backups([this] { rounds.wake_rounds(); }, group.get_stop_token());
  group.throw_if_cancelled();
}

void LeaderContext::wait_for_recovery(const std::string& description, std::optional<Nanoseconds>& deadline) const {
  rounds.get_needs().mark_known();
  rounds.set_wait(description);
  while (true) {
    rounds.limit_wait(deadline);
    group.sleep_for(rounds.get_interval());
  }
}

std::vector<std::byte> run_leader_function(HostRounds& rounds, FollowerChannel& channel, const HostLayout& layout,
                                           LeaderGroup* group, const std::function<std::vector<std::byte>()>& function,
                                           const BackupHandler& on_backup) {
  if (layout.is_leader) return lead_run(rounds, channel, layout, *group, function);
  const ScopedRounds scope(rounds.get_communicator(), layout);
  for (bool is_any_host_busy = true; is_any_host_busy;) {
    is_any_host_busy = rounds.run_round();
    channel.read_window(layout.is_deputy ? on_backup : nullptr);
  }
  return channel.take_result();
}

}  // namespace rankscan::input
