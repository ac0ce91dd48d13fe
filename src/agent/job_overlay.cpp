#include "agent/job_overlay.hpp"

#include <map>

#include "protocol/view_change/epoch_hosts.hpp"
#include "transport/keys.hpp"

namespace rankscan::agent {
namespace {

// A host cannot know which overlays other hosts still use. A view change that is further behind than this needs all the
// hosts of its epoch.
constexpr std::uint32_t kRetainedOverlayCount = 128;

std::uint64_t get_datagram_epoch_id(std::uint64_t job_epoch_id) { return ~job_epoch_id; }

protocol::EpochSettings make_link_settings(protocol::EpochSettings settings) {
  constexpr std::uint64_t kOverlayKeyIndex = UINT64_MAX;  // No datagram counter reaches it.
  settings.epoch_id = get_datagram_epoch_id(settings.epoch_id);
  settings.key = transport::derive_datagram_key(settings.key, kOverlayKeyIndex);
  settings.max_datagram_bytes = protocol::kBaseDatagramBytes;
  return settings;
}

}  // namespace

JobOverlay::JobOverlay(Nanoseconds now, const protocol::EpochSettings& settings, std::vector<protocol::Peer> voters,
                       int agent_socket)
    : voters_(std::move(voters)),
      link_(agent_socket, make_link_settings(settings), transport::get_agent_sender_id(settings.host)),
      node_(now, settings, static_cast<int>(voters_.size()) - settings.host_count) {}

void JobOverlay::on_tick(Nanoseconds now) {
  if (now < node_.get_next_deadline()) return;
  for (const protocol::OutgoingDatagram& datagram : node_.on_tick(now)) {
    link_.send(voters_[datagram.host].address, std::array{Bytes(datagram.bytes)});
  }
  link_.flush();
  protocol::FailureDetector& detector = node_.get_detector();
  for (const int host : port_prober_.find_closed_ports(detector.list_probed_hosts(), voters_)) {
    detector.record_closed_port(host);
  }
}

std::vector<int> JobOverlay::find_job_hosts(const protocol::EpochConfig& config) const {
  std::map<int, int> indexes;
  for (int index = 0; index < std::ssize(voters_); ++index) indexes[voters_[index].host_id] = index;
  std::vector<int> job_hosts;
  job_hosts.reserve(config.host_ids.size());
  for (const int host_id : config.host_ids) {
    job_hosts.push_back(indexes.contains(host_id) ? indexes.at(host_id) : protocol::kAbsentHost);
  }
  return job_hosts;
}

std::vector<protocol::OverlayNode*> JobOverlay::list_successor_nodes() const {
  std::vector<protocol::OverlayNode*> nodes;
  for (auto overlay = get_successor(); overlay; overlay = overlay->get_successor()) nodes.push_back(&overlay->node_);
  return nodes;
}

void JobOverlays::add_overlay(std::shared_ptr<JobOverlay> overlay, const protocol::Membership& membership) {
  const std::uint32_t overlay_count = membership.overlay_count;
  if (overlays_.contains(overlay_count - 1)) overlays_.at(overlay_count - 1)->set_successor(overlay);
  // The wait for a takeover counts from the heartbeats of the failed epoch, so these continue until the next epoch.
  if (membership.get_placement_version().id == membership.get_job_epoch_id()) {
    for (const auto& [count, earlier] : overlays_) earlier->get_node().stop_heartbeats();
    if (const auto previous = std::exchange(heartbeat_overlay_, overlay)) {
      overlay->get_node().get_detector().inherit_load(previous->get_node().get_detector());
    }
  } else {
    overlay->get_node().stop_heartbeats();
  }
  // get_overlay needs the first overlay of the job's epoch.
  std::erase_if(overlays_, [&](const auto& entry) {
    const auto& [count, earlier] = entry;
    return overlay_count - count > kRetainedOverlayCount && earlier.use_count() == 1 &&
           earlier->get_node().get_settings().epoch_id != membership.get_job_epoch_id();
  });
  overlays_.emplace(overlay_count, std::move(overlay));
}

std::shared_ptr<JobOverlay> JobOverlays::get_overlay(const protocol::Membership& membership) const {
  for (const auto& [count, overlay] : overlays_) {
    if (overlay->get_node().get_settings().epoch_id != membership.get_job_epoch_id()) continue;
    const auto entry = overlays_.find(std::max(count, membership.overlay_count));
    if (entry != overlays_.end()) return entry->second;
  }
  throw Error(StatusCode::kUnavailable, "the job has a new epoch; recover the job's communicator first");
}

std::uint32_t JobOverlays::find_adopted_overlay_count() const {
  for (const auto& [count, overlay] : overlays_) {
    if (overlay->get_node().is_adopted_by_all()) return count;
  }
  return 0;
}

EpochReceiver* JobOverlays::find_receiver(std::uint64_t datagram_epoch_id) const {
  for (const auto& [count, overlay] : overlays_) {
    if (get_datagram_epoch_id(overlay->get_node().get_settings().epoch_id) == datagram_epoch_id) return overlay.get();
  }
  return nullptr;
}

void JobOverlays::on_tick(Nanoseconds now) {
  for (const auto& [count, overlay] : overlays_) overlay->on_tick(now);
}

Nanoseconds JobOverlays::get_next_deadline() const {
  Nanoseconds deadline = kNever;
  for (const auto& [count, overlay] : overlays_) deadline = std::min(deadline, overlay->get_node().get_next_deadline());
  return deadline;
}

}  // namespace rankscan::agent
