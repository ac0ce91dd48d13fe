#include "agent/job_overlay.hpp"

#include <fmt/format.h>

#include "transport/keys.hpp"

namespace rankscan::agent {
namespace {

// A host cannot know which subgroups other hosts still use. A subgroup that has outlived more recoveries of the job
// than this needs all its own hosts for a decision, unless they are a majority of the job's.
constexpr std::ptrdiff_t kRetainedOverlayCount = 128;

std::uint64_t get_datagram_epoch_id(std::uint64_t job_epoch_id) { return ~job_epoch_id; }

protocol::EpochSettings make_link_settings(protocol::EpochSettings settings) {
  constexpr std::uint64_t kOverlayKeyIndex = UINT64_MAX;  // No datagram counter reaches it.
  settings.epoch_id = get_datagram_epoch_id(settings.epoch_id);
  settings.key = transport::derive_datagram_key(settings.key, kOverlayKeyIndex);
  settings.max_datagram_bytes = protocol::kBaseDatagramBytes;
  return settings;
}

}  // namespace

JobOverlay::JobOverlay(Nanoseconds now, const protocol::EpochConfig& job_config, int agent_socket)
    : addresses_(job_config.agent_addresses),
      host_ids_(job_config.host_ids),
      link_(agent_socket, make_link_settings(job_config.settings),
            transport::get_agent_sender_id(job_config.settings.host)),
      node_(now, job_config.settings) {}

void JobOverlay::on_tick(Nanoseconds now) {
  if (now < node_.get_next_deadline()) return;
  for (const protocol::OutgoingDatagram& datagram : node_.on_tick(now)) {
    link_.send(addresses_[datagram.host], std::array{Bytes(datagram.bytes)});
  }
  link_.flush();
}

std::vector<int> JobOverlay::find_job_hosts(const protocol::EpochConfig& config) const {
  std::vector<int> job_hosts;
  if (config.settings.epoch_id == node_.get_settings().epoch_id) return job_hosts;
  for (const int host_id : config.host_ids) {
    const auto entry = std::ranges::lower_bound(host_ids_, host_id);
    if (entry == host_ids_.end() || *entry != host_id) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("host {} is not in the job; recover the job's communicator first", host_id));
    }
    job_hosts.push_back(static_cast<int>(entry - host_ids_.begin()));
  }
  return job_hosts;
}

std::shared_ptr<JobOverlay> JobOverlays::add_overlay(Nanoseconds now, const protocol::EpochConfig& job_config,
                                                     int agent_socket) {
  if (!overlays_.empty()) overlays_.front()->get_node().stop_heartbeats();
  const auto first_expired = overlays_.begin() + std::min(std::ssize(overlays_), kRetainedOverlayCount);
  overlays_.erase(
      std::remove_if(first_expired, overlays_.end(), [](const auto& overlay) { return overlay.use_count() == 1; }),
      overlays_.end());
  return overlays_.emplace_front(std::make_shared<JobOverlay>(now, job_config, agent_socket));
}

std::shared_ptr<JobOverlay> JobOverlays::get_overlay(std::uint64_t job_epoch_id) const {
  for (const auto& overlay : overlays_) {
    if (overlay->get_node().get_settings().epoch_id == job_epoch_id) return overlay;
  }
  throw Error(StatusCode::kUnavailable, "the job has a new epoch; recover the job's communicator first");
}

EpochReceiver* JobOverlays::find_receiver(std::uint64_t datagram_epoch_id) const {
  for (const auto& overlay : overlays_) {
    if (get_datagram_epoch_id(overlay->get_node().get_settings().epoch_id) == datagram_epoch_id) return overlay.get();
  }
  return nullptr;
}

void JobOverlays::on_tick(Nanoseconds now) {
  for (const auto& overlay : overlays_) overlay->on_tick(now);
}

Nanoseconds JobOverlays::get_next_deadline() const {
  Nanoseconds deadline = kNever;
  for (const auto& overlay : overlays_) deadline = std::min(deadline, overlay->get_node().get_next_deadline());
  return deadline;
}

}  // namespace rankscan::agent
