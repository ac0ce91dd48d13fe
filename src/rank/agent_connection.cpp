#include "rank/agent_connection.hpp"

#include <fmt/format.h>
#include <xxhash.h>

#include <array>
#include <atomic>
#include <memory>
#include <mutex>
#include <thread>

#include "base/backoff_timer.hpp"
#include "job/foreign_job.hpp"
#include "job/rank_start.hpp"
#include "rank/agent_spawner.hpp"
#include "system/clock.hpp"
#include "system/unix_socket.hpp"
#include "transport/keys.hpp"

namespace rankscan::runtime {
namespace {

// Guards the reservations of rendezvous ports.
std::mutex reservation_mutex;
// The rank count of an open communicator of a Bootstrap that has the configured rendezvous.
std::weak_ptr<const int> bootstrap_rank_count;

// The open communicators with these slots of the rendezvous, of which this process is rank 0 or the first connect().
std::array<std::weak_ptr<const std::uint64_t>, job::kShiftedRendezvousCount> slot_reservations;

// Rank 0 chooses the slot for all ranks. If all are reserved, it takes the first, and the ranks report that port's use.
std::shared_ptr<const std::uint64_t> reserve_rendezvous_slot(const Bootstrap& bootstrap) {
  const std::lock_guard lock(reservation_mutex);
  const auto entry = std::ranges::find_if(slot_reservations, [](const auto& slot) { return slot.expired(); });
  if (bootstrap.rank != 0 || entry == slot_reservations.end()) return std::make_shared<const std::uint64_t>(0);
  auto slot = std::make_shared<const std::uint64_t>(entry - slot_reservations.begin());
  *entry = slot;
  return slot;
}

// The rendezvous stays reserved until the returned function is destroyed.
std::function<void()> reserve_bootstrap_rendezvous(const job::ForeignJob& job,
                                                   const std::shared_ptr<const std::uint64_t>& slot) {
  if (job.options.rendezvous != job::read_launch_options(job::get_process_variable).rendezvous) return [slot] {};
  const auto reservation = std::make_shared<const int>(job.options.rank_count);
  const std::lock_guard lock(reservation_mutex);
  if (bootstrap_rank_count.expired()) bootstrap_rank_count = reservation;
  return [reservation, slot] {};
}

// Gives `job` the next rendezvous that no open communicator of this process has. The returned function records the
// success of the connect(), and the rendezvous stays reserved until that function is destroyed. Throws Error.
std::function<void()> reserve_rendezvous(job::ForeignJob& job) {
  static std::atomic<std::uint64_t> next_index = 0;
  static std::array<std::weak_ptr<const std::uint64_t>, job::kShiftedRendezvousCount> reservations;
  const std::lock_guard lock(reservation_mutex);
  std::uint64_t index = next_index;
  // All ranks must choose the same index, so only a Bootstrap of all ranks counts, such as that of the MPI library.
  if (const auto rank_count = bootstrap_rank_count.lock();
      index == 0 && rank_count && *rank_count == job.options.rank_count) {
    index = 1;
  }
  const auto get_reservation = [&]() -> auto& { return reservations[index % reservations.size()]; };
  for (std::size_t skipped_count = 0; !get_reservation().expired(); ++index) {
    if (++skipped_count == reservations.size()) {
      throw Error(StatusCode::kResourceExhausted,
                  fmt::format("{} communicators of connect() are open besides the first, and have all rendezvous "
                              "ports; close one, or use split()",
                              reservations.size()));
    }
  }
  const auto reservation = std::make_shared<const std::uint64_t>(index);
  (index == 0 ? slot_reservations.front() : get_reservation()) = reservation;
  job.options.rendezvous = job::shift_rendezvous(job.options.rendezvous, index);
  // An earlier communicator that only another rank has kept open may still have that port.
  job.options.identity.parameters.push_back({"the index of the connect() call", std::to_string(index)});
  return [reservation] { next_index = *reservation + 1; };
}

// Retries until `open_socket` returns an open descriptor. `event` completes "waited 1min for ".
FileDescriptor wait_for_socket(const std::function<FileDescriptor()>& open_socket, std::string_view event,
                               Nanoseconds timeout_ns, const ConnectOptions& options) {
  const Nanoseconds deadline = add_duration(get_monotonic_time(), timeout_ns);
  constexpr Nanoseconds kFirstIntervalNs = 500'000;
  BackoffTimer timer(std::min(kFirstIntervalNs, options.idle_interval.count()), options.idle_interval.count());
  for (timer.restart_after_interval(get_monotonic_time());; timer.consume_expiry(get_monotonic_time())) {
    if (FileDescriptor socket = open_socket(); socket.is_open()) return socket;
    if (get_monotonic_time() >= deadline) {
      throw Error(StatusCode::kUnavailable, fmt::format("waited {} for {}", format_duration(timeout_ns), event));
    }
    if (options.on_idle && !options.on_idle()) throw Error(StatusCode::kInterrupted, "connect() was interrupted");
    std::this_thread::sleep_for(std::chrono::nanoseconds(timer.get_deadline() - get_monotonic_time()));
  }
}

AgentConnection join_foreign_job(const ConnectOptions& options) {
  // All ranks call connect() equally often, and each call gets its own agent.
  static std::atomic<std::uint64_t> connect_count = 0;
  const auto slot = options.bootstrap ? reserve_rendezvous_slot(*options.bootstrap) : nullptr;
  job::ForeignJob job = options.bootstrap
                            ? job::exchange_job_description(*options.bootstrap, job::get_process_variable, *slot)
                            : job::detect_foreign_job(job::get_process_variable);
  if (!options.bootstrap) job::claim_rank_start(job);
  // Every rank reads the file, so that every rank reports a bad one.
  if (job.spans_machines() && !job.key) job.key = transport::read_key_file(job.options.key_file);
  const std::uint64_t seed = options.bootstrap ? 0 : connect_count++;
  const std::string host_identity = job.identity + job.options.rendezvous;
  const std::string socket_name = fmt::format("rankscan-{}-{:016x}", ::geteuid(),
                                              XXH3_64bits_withSeed(host_identity.data(), host_identity.size(), seed));
  // A program that has no call timeout may also be arbitrarily late in split().
  if (job.options.recover_timeout_ns == 0 && job.options.timeout_ns == 0 && options.timeout == kNoTimeout) {
    job.options.recover_timeout_ns = kNever;
  }
  AgentConnection connection{.job_rank = job.rank,
                             .recover_timeout_ns = job::get_recover_timeout(job.options, job.spans_machines()),
                             .is_agent_unsupervised = true};
  if (job.spans_machines()) {
    connection.on_success = options.bootstrap ? reserve_bootstrap_rendezvous(job, slot) : reserve_rendezvous(job);
  }
  if (job.is_first_local_rank) {
    const FileDescriptor listener = wait_for_socket(
        [&] { return try_listen_on_unix_socket(socket_name); },
        "the agent of an earlier job with the same launcher variables to exit", connection.recover_timeout_ns, options);
    // Connecting first guarantees that the agent sees a connection end, even if this process dies now.
    connection.socket = connect_to_unix_socket(socket_name);
    spawn_agent(job, listener.get(), options);
  } else {
    connection.socket =
        wait_for_socket([&] { return connect_to_unix_socket(socket_name); },
                        "the first rank of this host to call connect()", connection.recover_timeout_ns, options);
  }
  return connection;
}

AgentConnection join_launched_job(const std::string& socket_name) {
  const std::optional<int> rank = job::get_count_variable(job::get_process_variable, "RANKSCAN_RANK");
  if (!rank) throw Error(StatusCode::kInvalidArgument, "RANKSCAN_AGENT is set, but RANKSCAN_RANK is not");
  return {.socket = connect_to_unix_socket(socket_name),
          .job_rank = *rank,
          .recover_timeout_ns = job::get_recover_timeout(job::read_launch_options(job::get_process_variable), false)};
}

}  // namespace

AgentConnection connect_to_agent(const ConnectOptions& options) {
  const std::optional<std::string> socket_name = job::get_process_variable("RANKSCAN_AGENT");
  AgentConnection connection =
      socket_name && !options.bootstrap ? join_launched_job(*socket_name) : join_foreign_job(options);
  if (!get_trusted_peer(connection.socket.get())) {
    throw Error(StatusCode::kUnavailable, "the agent of this host is not running, or belongs to another user");
  }
  return connection;
}

}  // namespace rankscan::runtime
