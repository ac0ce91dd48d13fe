#include "job/replica_client.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <condition_variable>
#include <random>

#include "base/index_ranges.hpp"
#include "system/clock.hpp"
#include "transport/keys.hpp"
#include "transport/request_server.hpp"

namespace rankscan::job {
namespace {

// Two stalled replicas then fit the default call timeout. The timeout doubles each time that it expires.
constexpr Nanoseconds kMinIdleTimeoutNs = 500'000'000;
constexpr Nanoseconds kMaxIdleTimeoutNs = 16'000'000'000;
constexpr Nanoseconds kReplyTimesPerTimeout = 4;
constexpr Nanoseconds kSuspicionNs = 10'000'000'000;
constexpr std::chrono::milliseconds kMinPause{5};
constexpr std::chrono::milliseconds kMaxPause{250};
// Between two attempts at the replica hosts. A replica host that is merely busy must not cause a search of all hosts.
constexpr std::size_t kOtherHostsPerRound = 4;
constexpr std::size_t kMaxIdleStreamCount = 8;
constexpr std::size_t kMaxDescribedErrorCount = 3;

}  // namespace

// The state of one call of fetch().
class ReplicaClient::Fetch {
 public:
  Fetch(ReplicaClient& client, const ReplicaRequest& request, const std::stop_token& stop_token)
      : client_(client), request_(request), stop_token_(stop_token) {}
  Fetch(const Fetch&) = delete;
  Fetch& operator=(const Fetch&) = delete;
  ~Fetch() {
    const std::lock_guard lock(client_.mutex_);
    client_.blocked_fetches_.erase(this);
  }

  void run() {
    for (std::chrono::milliseconds pause = kMinPause; !stop_token_.stop_requested();) {
      update_hosts();
      const std::size_t refusal_count = count_refusals();
      if (refusal_count > 0 && refusal_count == list_.hosts.size()) {
        throw NoReplicaError("no host has an intact copy of " + describe_errors());
      }
      const auto [replica_hosts, other_hosts] = choose_hosts();
      if (ask_hosts(replica_hosts)) return;
      report_blocked();
      if (ask_hosts(other_hosts)) return;
      if (count_refusals() > refusal_count) continue;
      std::mutex mutex;
      std::unique_lock lock(mutex);
      std::condition_variable_any().wait_for(lock, stop_token_, pause, [] { return false; });
      pause = std::min(2 * pause, kMaxPause);
    }
  }

 private:
  // Of this request at one incarnation of a host.
  struct Attempts {
    std::uint64_t incarnation = 0;
    int count = 0;
    Nanoseconds idle_timeout_ns = kMinIdleTimeoutNs;
    bool is_refused = false;
    std::string error;  // The latest.
  };

  void update_hosts() {
    if (std::optional<HostList> list = client_.table_.read_hosts()) list_ = std::move(*list);
    if (request_.list_substitute_hosts) substitute_host_ids_ = request_.list_substitute_hosts(list_);
    for (const HostEntry& host : list_.hosts) {
      const auto entry = attempts_.find(host.host_id);
      if (entry != attempts_.end() && entry->second.incarnation != host.incarnation) attempts_.erase(entry);
    }
  }

  [[nodiscard]] const Attempts* find_attempts(int host_id) const {
    const auto entry = attempts_.find(host_id);
    return entry == attempts_.end() ? nullptr : &entry->second;
  }

  [[nodiscard]] bool has_refused(const HostEntry& host) const {
    const Attempts* const attempts = find_attempts(host.host_id);
    return attempts != nullptr && attempts->is_refused;
  }

  [[nodiscard]] std::size_t count_refusals() const {
    return std::ranges::count_if(list_.hosts, [this](const HostEntry& host) { return has_refused(host); });
  }

  [[nodiscard]] bool is_replica_host(int host_id) const {
    return std::ranges::count(request_.replica_host_ids, host_id) + std::ranges::count(substitute_host_ids_, host_id) !=
           0;
  }

  // The hosts of one round, best first. Ties are broken at random, which spreads the readers of a file.
  [[nodiscard]] std::pair<std::vector<HostEntry>, std::vector<HostEntry>> choose_hosts() {
    const std::lock_guard lock(client_.mutex_);
    const auto latest = client_.latest_host_ids_.find(request_.file_name);
    const auto is_latest = [&](int host_id) {
      return latest != client_.latest_host_ids_.end() && latest->second == host_id;
    };
    std::vector<HostEntry> replica_hosts;
    std::vector<HostEntry> other_hosts;
    for (const HostEntry& host : list_.hosts) {
      if (host.address.port == 0 || has_refused(host)) continue;
      // A lost host serves its files as soon as its launcher runs again, which is before it has rejoined the job.
      if (is_replica_host(host.host_id) || is_latest(host.host_id)) {
        replica_hosts.push_back(host);
      } else if (host.role != HostRole::kLost) {
        other_hosts.push_back(host);
      }
    }
    std::ranges::shuffle(replica_hosts, random_);
    std::ranges::stable_sort(replica_hosts, {}, [&, now = get_monotonic_time()](const HostEntry& host) {
      const bool is_suspected = now < client_.histories_[host.host_id].suspicion_end_time;
      return std::tuple(host.role == HostRole::kLost, is_suspected, host.role, !is_latest(host.host_id));
    });
    std::ranges::shuffle(other_hosts, random_);
    const auto end = other_hosts.begin() + std::min(other_hosts.size(), kOtherHostsPerRound);
    std::ranges::partial_sort(other_hosts, end, {}, [this](const HostEntry& host) {
      const Attempts* const attempts = find_attempts(host.host_id);
      return attempts == nullptr ? 0 : attempts->count;
    });
    other_hosts.erase(end, other_hosts.end());
    return {std::move(replica_hosts), std::move(other_hosts)};
  }

  // Returns true if the fetch has ended.
  bool ask_hosts(const std::vector<HostEntry>& hosts) {
    return std::ranges::any_of(
        hosts, [this](const HostEntry& host) { return ask_host(host) || stop_token_.stop_requested(); });
  }

  bool ask_host(const HostEntry& host) {
    Attempts& attempts = attempts_[host.host_id];
    attempts.incarnation = host.incarnation;
    ++attempts.count;
    std::unique_lock lock(client_.mutex_);
    HostHistory& history = client_.histories_[host.host_id];
    const Nanoseconds timeout_ns =
        std::min(std::max(attempts.idle_timeout_ns, kReplyTimesPerTimeout * history.reply_time_ns), kMaxIdleTimeoutNs);
    lock.unlock();
    try {
      const Nanoseconds start_time = get_monotonic_time();
      if (!request_.decode_reply(exchange_messages(host.address, {timeout_ns, stop_token_}))) {
        throw transport::RequestRefusal("its reply is invalid");
      }
      lock.lock();
      history = {.reply_time_ns = get_monotonic_time() - start_time};
      client_.latest_host_ids_[request_.file_name] = host.host_id;
      return true;
    } catch (const transport::RequestRefusal& refusal) {
      attempts.is_refused = true;
      attempts.error = refusal.what();
    } catch (const transport::StreamError& error) {
      if (dynamic_cast<const transport::StreamTimeout*>(&error) != nullptr) attempts.idle_timeout_ns = 2 * timeout_ns;
      attempts.error = fmt::format("TCP port {}: {}", host.address.port, error.what());
      lock.lock();
      history.suspicion_end_time = get_monotonic_time() + kSuspicionNs;
    }
    return false;
  }

  std::vector<std::byte> exchange_messages(const protocol::Address& address, const transport::WaitLimit& limit) {
    const auto send_request = [&](transport::SecureStream stream) {
      std::vector<std::byte> reply = transport::send_request(stream, request_.message, request_.max_reply_bytes, limit);
      client_.keep_idle_stream(address, std::move(stream));
      return reply;
    };
    if (std::optional<transport::SecureStream> stream = client_.take_idle_stream(address)) {
      try {
        return send_request(std::move(*stream));
      } catch (const transport::StreamTimeout&) {
        throw;
      } catch (const transport::StreamError&) {
        // A healthy server closes idle connections too, so only a new one shows whether it has failed.
      }
    }
    return send_request(transport::SecureStream::connect(address, list_.link_local_interface, list_.stream_key, limit));
  }

  void report_blocked() {
    std::string description = "no reachable host has a copy of " + describe_errors();
    const std::lock_guard lock(client_.mutex_);
    client_.blocked_fetches_.try_emplace(this, BlockedFetch{get_monotonic_time()}).first->second.description =
        std::move(description);
  }

  [[nodiscard]] std::string describe_errors() const {
    std::vector<int> host_ids = request_.replica_host_ids;
    std::string text = request_.file_name;
    if (host_ids.empty()) {
      for (const auto& [host_id, attempts] : attempts_) host_ids.push_back(host_id);
    } else {
      text += ", which was written to " + format_index_list("host", host_ids);
    }
    std::ranges::sort(host_ids);
    host_ids.resize(std::min(host_ids.size(), kMaxDescribedErrorCount));
    for (const int host_id : host_ids) {
      const Attempts* const attempts = find_attempts(host_id);
      text += fmt::format("; host {}: {}", host_id, attempts != nullptr ? attempts->error : "it is not in the job");
    }
    return text;
  }

  ReplicaClient& client_;
  const ReplicaRequest& request_;
  const std::stop_token& stop_token_;
  std::minstd_rand random_{static_cast<std::uint32_t>(transport::generate_random_id())};
  HostList list_;
  std::vector<int> substitute_host_ids_;
  std::map<int, Attempts> attempts_;  // By host identifier.
};

void ReplicaClient::fetch(const ReplicaRequest& request, const std::stop_token& stop_token) {
  std::unique_lock lock(mutex_);
  for (const auto& [message, error] : final_errors_) {
    if (message == request.message) throw NoReplicaError(error);
  }
  lock.unlock();
  try {
    Fetch(*this, request, stop_token).run();
  } catch (const NoReplicaError& error) {
    lock.lock();
    final_errors_.emplace_back(request.message, error.what());
    throw;
  }
}

std::optional<BlockedFetch> ReplicaClient::find_blocked_fetch() const {
  const std::lock_guard lock(mutex_);
  if (blocked_fetches_.empty()) return std::nullopt;
  return std::ranges::min_element(blocked_fetches_, {}, [](const auto& entry) { return entry.second.start_time; })
      ->second;
}

std::optional<transport::SecureStream> ReplicaClient::take_idle_stream(const protocol::Address& address) {
  const std::lock_guard lock(mutex_);
  const auto entry = std::ranges::find(idle_streams_, address, &IdleStream::address);
  if (entry == idle_streams_.end()) return std::nullopt;
  transport::SecureStream stream = std::move(entry->stream);
  idle_streams_.erase(entry);
  return stream;
}

void ReplicaClient::keep_idle_stream(const protocol::Address& address, transport::SecureStream stream) {
  const std::lock_guard lock(mutex_);
  if (idle_streams_.size() == kMaxIdleStreamCount) idle_streams_.pop_front();
  idle_streams_.push_back({address, std::move(stream)});
}

}  // namespace rankscan::job
