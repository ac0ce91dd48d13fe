#include "input/keepalive_sender.hpp"

#include "base/job_scale.hpp"
#include "input/host_thread.hpp"
#include "system/clock.hpp"

namespace rankscan::input {
namespace {

using Clock = std::chrono::steady_clock;

// A host that does not answer delays only the requests of one thread.
constexpr std::size_t kThreadCount = 4;
constexpr Nanoseconds kIdleTimeoutNs = 3'000'000'000;

void send_keepalive(CopyClient& client, const HostLayout& layout, std::size_t host,
                    const std::stop_token& stop_token) try {
  client.send_request(layout.leaders[host].server, layout.own_host.link_local_interface, {},
                      {.kind = RequestKind::kKeepalive}, {kIdleTimeoutNs, stop_token});
} catch (const std::exception&) {
  return;  // A transfer that needs the host connects again, and reports its own error.
}

}  // namespace

// All leaders visit the same offsets from their own index, so each server also gets its requests one at a time.
KeepaliveSender::KeepaliveSender(const std::shared_ptr<const HostLayout>& layout,
                                 const std::shared_ptr<CopyClient>& client, std::chrono::nanoseconds connect_interval,
                                 std::chrono::nanoseconds period) {
  const std::size_t host_count = layout->leaders.size();
  if (!is_large_job(host_count)) return;
  const auto run_thread = [=](const std::stop_token& stop_token, std::size_t first_offset) {
    enter_host_thread(layout->own_host.resources);
    Clock::time_point time = Clock::now() + connect_interval * static_cast<int>(first_offset);
    for (auto interval = connect_interval;; interval = period / static_cast<int>(host_count)) {
      for (std::size_t offset = first_offset; offset < host_count; offset += kThreadCount) {
        if (!sleep_until(time, stop_token)) return;
        // No burst compensates for a late request.
        time = Clock::now() + interval * static_cast<int>(kThreadCount);
        send_keepalive(*client, *layout, (layout->own_index + offset) % host_count, stop_token);
      }
    }
  };
  threads_.reserve(kThreadCount);
  for (std::size_t offset = 1; offset <= kThreadCount; ++offset) threads_.emplace_back(run_thread, offset);
}

}  // namespace rankscan::input
