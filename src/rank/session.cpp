#include "rank/session.hpp"

#include <fmt/format.h>
#include <sys/socket.h>

#include <atomic>
#include <condition_variable>
#include <map>
#include <mutex>
#include <thread>

#include "base/backoff_timer.hpp"
#include "base/field_codec.hpp"
#include "job/command_identity.hpp"
#include "job/rank_messages.hpp"
#include "job/shared_set_registry.hpp"
#include "rank/agent_connection.hpp"
#include "system/clock.hpp"
#include "system/hangup_pipe.hpp"
#include "system/polling.hpp"
#include "system/process_info.hpp"
#include "system/random_id.hpp"
#include "system/shared_memory.hpp"
#include "system/unix_socket.hpp"
#include "transport/keys.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::runtime {
namespace {

// The agent enforces the recover timeout. A rank waits this much longer, in case the agent is stopped.
constexpr Nanoseconds kAgentGraceNs = 30'000'000'000;

class AgentSession final : public Session {
 public:
  explicit AgentSession(const ConnectOptions& options);
  AgentSession(const AgentSession&) = delete;
  AgentSession& operator=(const AgentSession&) = delete;
  ~AgentSession() override;

  [[nodiscard]] int get_job_rank() const override { return connection_.job_rank; }
  Attachment attach(const CommunicatorSpec& spec) override;
  void cancel_attachment(std::uint64_t communicator_id, const std::string& reason) override {
    send_message(job::CancelRequest{communicator_id, StatusCode::kResourceExhausted, "cannot join: " + reason});
  }
  void notify_failure(std::uint64_t communicator_id, std::uint64_t epoch_id) noexcept override {
    send_notice(job::FailureNotice{communicator_id, epoch_id});
  }
  void report_relocation(Relocation relocation) override { send_message(job::RelocationNotice{relocation}); }
  void declare_job_complete() noexcept override;
  StatusCode send_output_report(const OutputReport& report, Nanoseconds timeout_ns) override;
  std::optional<std::uint64_t> query_disk_id(const MountKey& mount, Nanoseconds timeout_ns) override;
  std::shared_ptr<SetRegistry> get_set_registry() override {
    const std::scoped_lock lock(mutex_);
    return set_registry_;
  }
  void close(std::uint64_t communicator_id) noexcept override { send_notice(job::CloseNotice{communicator_id}); }

 private:
  struct Reply {
    job::AttachReply message;
    std::vector<FileDescriptor> descriptors;
  };

  // A lost connection is reported by the next wait for a reply.
  bool send_message(const job::RankMessage& message) const {
    // A forked child of the rank shares the connection, and must not speak for it.
    return ::getpid() == process_ && send_packet(connection_.socket.get(), encode_fields(message));
  }
  // The agent must get a notice, so a process that cannot encode one ends.
  void send_notice(const job::RankMessage& notice) const noexcept try {
    send_message(notice);
  } catch (const std::exception&) {
    std::terminate();
  }
  Reply wait_for_reply(std::uint64_t request_id, Nanoseconds min_timeout_ns = 0);
  std::optional<Reply> try_take_reply(std::uint64_t request_id, Nanoseconds deadline);
  void wait_for_kill() const;
  void store_reply(Packet packet);

  std::function<bool()> on_idle_;
  Nanoseconds idle_interval_ns_;
  AgentConnection connection_;
  pid_t process_ = ::getpid();
  std::atomic<std::uint64_t> request_count_ = 0;
  std::atomic<bool> has_attached_ = false;
  static inline std::atomic<bool> has_hangup_pipe_ = false;  // Only the first connection of a process gets one.
  std::atomic<Nanoseconds> split_timeout_ns_ = 0;            // From the agent.
  std::atomic<int> bound_core_ = job::kNoCore;

  std::mutex mutex_;
  std::condition_variable reader_finished_;
  bool has_reader_ = false;  // One waiting thread reads the socket for all.
  std::map<std::uint64_t, Reply> replies_;
  std::optional<job::AttachReply> connection_error_;
  std::shared_ptr<SetRegistry> set_registry_;
};

AgentSession::AgentSession(const ConnectOptions& options)
    : on_idle_(options.on_idle),
      idle_interval_ns_(options.idle_interval.count()),
      connection_(connect_to_agent(options)) {
  static const std::uint64_t image_id = generate_random_id();
  job::Hello hello{.job_rank = connection_.job_rank,
                   .agreement = options.agreement,
                   .parenthesisation = options.parenthesisation,
                   .has_mapping_limit = has_mapping_limit(),
                   .image_id = image_id,
                   .is_killed_with_parent = is_killed_with_parent()};
  // A bootstrap has chosen its processes itself.
  if (!options.bootstrap) job::describe_own_program(hello);
  if (options.timeout) hello.timeout_ns = options.timeout->count();
  send_message(hello);
}

// Other hosts may still need this host's last messages. The agent keeps the last connection open until they do not.
AgentSession::~AgentSession() {
  if (::getpid() != process_) return;
  const int socket = connection_.socket.get();
  ::shutdown(socket, SHUT_WR);  // Unlike close(), this ends the connection even if a forked child has the socket.
  if (!connection_.is_agent_unsupervised || !has_attached_) return;
  const Nanoseconds deadline = get_monotonic_time() + kAgentGraceNs;
  while (get_monotonic_time() < deadline) {
    wait_until_readable(socket, deadline);
    if (const std::optional<Packet> packet = receive_packet(socket); packet && packet->bytes.empty()) return;
  }
}

Attachment AgentSession::attach(const CommunicatorSpec& spec) {
  const std::uint64_t request_id = ++request_count_;
  if (!send_message(job::AttachRequest{request_id, spec.id, spec.job_ranks}) && errno == EMSGSIZE) {
    throw Error(StatusCode::kResourceExhausted,
                fmt::format("the list of {} members exceeds net.core.wmem_default", spec.job_ranks.size()));
  }
  Reply reply;
  try {
    reply = wait_for_reply(request_id, spec.id != 0 ? split_timeout_ns_.load() : 0);
  } catch (...) {
    send_message(job::CancelRequest{spec.id, StatusCode::kInterrupted, "was interrupted"});
    throw;
  }
  if (reply.message.code != StatusCode::kOk) {
    throw Error(Status(reply.message.code, reply.message.failure_cause, reply.message.message));
  }
  if (std::ssize(reply.descriptors) != reply.message.descriptor_count) {
    const std::string reason = "the rank has reached its file descriptor limit (ulimit -n)";
    cancel_attachment(spec.id, reason);
    throw Error(StatusCode::kResourceExhausted, reason);
  }
  split_timeout_ns_ = reply.message.split_timeout_ns;
  if (!has_attached_.exchange(true) && connection_.on_success) connection_.on_success();
  // A takeover can change the rank's lane, and with it its core.
  const int core = reply.message.core;
  if (spec.id == 0 && core != job::kNoCore && bound_core_.exchange(core) != core) set_allowed_cores({core});
  reply.descriptors.resize(2);
  return {reply.message.rank, std::move(reply.descriptors[0]), std::move(reply.descriptors[1]),
          reply.message.storage_host};
}

void AgentSession::declare_job_complete() noexcept {
  const std::uint64_t request_id = ++request_count_;
  try {
    if (send_message(job::CompletionNotice{request_id})) wait_for_reply(request_id);
  } catch (...) {
    return;  // An interrupt or a stopped agent ends only the wait.
  }
}

StatusCode AgentSession::send_output_report(const OutputReport& report, Nanoseconds timeout_ns) try {
  const std::uint64_t request_id = ++request_count_;
  if (!send_message(job::OutputNotice{request_id, report, timeout_ns}) && errno == EMSGSIZE) {
    return StatusCode::kResourceExhausted;
  }
  return wait_for_reply(request_id).message.code;
} catch (const Error& error) {
  return error.status().code();
}

std::optional<std::uint64_t> AgentSession::query_disk_id(const MountKey& mount, Nanoseconds timeout_ns) {
  const std::uint64_t request_id = ++request_count_;
  send_message(job::DiskQuery{request_id, mount, timeout_ns});
  const job::AttachReply reply = wait_for_reply(request_id).message;
  if (reply.code == StatusCode::kTimeout) return std::nullopt;
  if (reply.code != StatusCode::kOk) throw Error(reply.code, reply.message);
  return reply.storage_host.disk_id;
}

AgentSession::Reply AgentSession::wait_for_reply(std::uint64_t request_id, Nanoseconds min_timeout_ns) {
  const Nanoseconds deadline =
      add_duration(get_monotonic_time() + kAgentGraceNs, std::max(connection_.recover_timeout_ns, min_timeout_ns));
  while (true) {
    const Nanoseconds now = get_monotonic_time();
    const Nanoseconds wake_time = on_idle_ ? std::min(deadline, add_duration(now, idle_interval_ns_)) : deadline;
    if (std::optional<Reply> reply = try_take_reply(request_id, wake_time)) return std::move(*reply);
    if (now >= deadline) throw Error(StatusCode::kUnavailable, "the agent of this host does not answer");
    if (on_idle_ && !on_idle_()) throw Error(StatusCode::kInterrupted, "the wait for the other ranks was interrupted");
  }
}

std::optional<AgentSession::Reply> AgentSession::try_take_reply(std::uint64_t request_id, Nanoseconds deadline) {
  std::unique_lock lock(mutex_);
  const auto is_answered = [&] { return replies_.contains(request_id) || connection_error_; };
  const std::chrono::nanoseconds duration(std::min(deadline - get_monotonic_time(), kAgentGraceNs));
  if (reader_finished_.wait_for(lock, duration, [&] { return !has_reader_ || is_answered(); }) && !is_answered()) {
    has_reader_ = true;
    lock.unlock();
    wait_until_readable(connection_.socket.get(), deadline);
    std::optional<Packet> packet = receive_packet(connection_.socket.get());
    if (packet && packet->bytes.empty()) wait_for_kill();
    lock.lock();
    has_reader_ = false;
    if (packet) store_reply(std::move(*packet));
    reader_finished_.notify_all();
  }
  if (auto node = replies_.extract(request_id); !node.empty()) return std::move(node.mapped());
  if (connection_error_) return Reply{*connection_error_};
  return std::nullopt;
}

// A launcher's rank is killed with its agent, but the kernel closes the agent's sockets first. An error that the rank
// raised in between could fail the whole job, which would survive the loss of this host. A script's program has
// a hangup pipe instead, and the agent may close its connection so that it ends in an orderly way.
void AgentSession::wait_for_kill() const {
  constexpr std::chrono::seconds kMaxKillDelay{10};
  if (!connection_.is_agent_unsupervised && has_attached_ && !has_hangup_pipe_ && ::getpid() == process_) {
    std::this_thread::sleep_for(kMaxKillDelay);
  }
}

void AgentSession::store_reply(Packet packet) {
  const job::AttachReply reply =
      decode_fields<job::AttachReply>(packet.bytes)
          .value_or(job::AttachReply{.code = StatusCode::kUnavailable, .message = "the agent of this host has exited"});
  if (reply.request_id == job::kAnyRequest) {
    connection_error_ = reply;
  } else if (reply.request_id == job::kHangupPipeRequest) {
    has_hangup_pipe_ = true;
    try {
      packet.descriptors.resize(1);
      kill_on_hangup(packet.descriptors.front());
    } catch (const Error& error) {
      connection_error_ = {.code = error.status().code(), .message = error.status().message()};
    }
  } else if (reply.request_id == job::kSetRegistryRequest) {
    if (!packet.descriptors.empty()) {
      set_registry_ = std::make_shared<job::SharedSetRegistry>(std::move(packet.descriptors));
    } else {
      connection_error_ = {
          .code = StatusCode::kResourceExhausted,
          .message = "cannot receive the descriptors of this host's list of data sets; raise ulimit -n"};
    }
  } else {
    replies_[reply.request_id] = {reply, std::move(packet.descriptors)};
  }
}

}  // namespace

std::shared_ptr<Session> Session::connect(const ConnectOptions& options) {
  if (options.timeout && options.timeout->count() <= 0) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("ConnectOptions::timeout is {} ns, expected a positive value", options.timeout->count()));
  }
  reserve_standard_descriptors();
  return std::make_shared<AgentSession>(options);
}

}  // namespace rankscan::runtime
