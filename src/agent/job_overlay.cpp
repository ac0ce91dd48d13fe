#include "agent/job_overlay.hpp"

#include <map>

#include "protocol/view_change/epoch_hosts.hpp"
#include "transport/keys.hpp"

namespace rankscan::agent {
namespace {

// A host cannot know which overlays other hosts still use. A view change that is further behind than this needs all the
// hosts of its epoch.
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
}

std::vector<int> JobOverlay::find_job_hosts(const protocol::EpochConfig& config) const {
  std::map<int, int> indexes;
  for (int index = 0; index < std::ssize(voters_); ++index) indexes[voters_[index].host_id] = index;
  std::vector<int> job_hosts;
  for (const int host_id : config.host_ids) {
    job_hosts.push_back(indexes.contains(host_id) ? indexes.at(host_id) : protocol::kAbsentHost);
  }
  return job_hosts;
}

void JobOverlays::add_overlay(std::shared_ptr<JobOverlay> overlay, std::uint32_t overlay_count) {
  if (!overlays_.empty()) {
    overlays_.front()->get_node().stop_heartbeats();
    if (overlay_count == overlay_count_ + 1) overlays_.front()->set_successor(overlay);
  }
  overlay_count_ = overlay_count;
  // A new subgroup begins on the first overlay of the job's epoch.
  const auto is_unused = [&](const std::shared_ptr<JobOverlay>& earlier) {
    return earlier.use_count() == 1 &&
           earlier->get_node().get_settings().recovery_count != overlay->get_node().get_settings().recovery_count;
  };
  const auto first_expired = overlays_.begin() + std::min(std::ssize(overlays_), kRetainedOverlayCount);
  overlays_.erase(std::remove_if(first_expired, overlays_.end(), is_unused), overlays_.end());
  overlays_.push_front(std::move(overlay));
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
