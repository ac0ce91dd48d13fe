#include "simulation/agent_process.hpp"

#include <sys/mman.h>

#include <algorithm>
#include <array>
#include <new>

#include "system/polling.hpp"

namespace rankscan::simulation {
namespace {

// Stands for the overlay's identifier in a sealed datagram. No datagram of a call begins with it.
constexpr std::array kOverlayTag = {std::byte{0x80}};

protocol::EpochConfig make_host_config(protocol::EpochConfig config, int host) {
  config.settings.host = host;
  return config;
}

}  // namespace

SparseMemory::SparseMemory(std::size_t byte_count)
    : byte_count_(byte_count),
      address_(mmap(nullptr, byte_count, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE, -1, 0)) {
  if (address_ == MAP_FAILED) throw std::bad_alloc();
  madvise(address_, byte_count, MADV_NOHUGEPAGE);
}

SparseMemory::~SparseMemory() { munmap(address_, byte_count_); }

AgentProcess::AgentProcess(Epoch& epoch, int host)
    : SimulatedProcess(epoch, host, -1, epoch.job.config.agent_addresses[host].port),
      config_(make_host_config(epoch.job.config, host)),
      memory_(protocol::get_shared_region_bytes(config_)),
      control_(memory_.get_address(), config_, *this, *this),
      overlay_(epoch.scheduler.get_time(), config_.settings),
      view_change_({config_.settings, config_.endpoints}, overlay_,
                   {[this] { return freeze_host(); }, [this] { return control_.find_confirmed_execution(); },
                    [this] { return control_.has_call_timed_out(); }}) {
  wait_until_readable();
}

void AgentProcess::post_cause(const protocol::Cause& cause) {
  get_epoch().scheduler.schedule_action(get_time() + get_epoch().random.draw_index(200) * kMicrosecond, [this, cause] {
    causes_.push_back(cause);
    get_epoch().scheduler.schedule_turn(*this, 0);
  });
}

void AgentProcess::run_turn() {
  for (const protocol::Cause& cause : std::exchange(causes_, {})) view_change_.start(get_time(), cause);
  while (const auto datagram = receive()) deliver_datagram(datagram->bytes);
  run_view_change();
  control_.on_tick(get_time());
  wait_until_readable();
  const Nanoseconds deadline =
      std::min({view_change_.get_next_deadline(), overlay_.get_next_deadline(), control_.get_next_deadline()});
  get_epoch().scheduler.schedule_turn(*this, causes_.empty() ? deadline : 0);
}

protocol::HostReport AgentProcess::freeze_host() {
  protocol::HostReport report = control_.freeze();
  for (const int rank : report.leader_ranks) {
    if (get_epoch().is_rank_stopped(rank)) report.stopped_ranks.push_back(rank);
  }
  return report;
}

void AgentProcess::deliver_datagram(Bytes datagram) {
  if (!datagram.empty() && datagram.front() == kOverlayTag.front()) {
    overlay_.on_datagram(get_time(), datagram.subspan(1));
  } else if (const auto cause = control_.on_datagram(datagram)) {
    view_change_.start(get_time(), *cause);
  }
}

void AgentProcess::run_view_change() {
  Epoch& epoch = get_epoch();
  view_change_.on_tick(get_time());
  if (const protocol::ConsensusState& state = view_change_.get_state(); state.is_decided) {
    epoch.history.silent_hosts = state.proposal.value().silent_hosts.list_below(config_.settings.host_count);
  }
  for (const protocol::OutgoingDatagram& datagram : overlay_.on_tick(get_time())) {
    send(config_.agent_addresses[datagram.host], std::array<Bytes, 2>{kOverlayTag, datagram.bytes});
  }
  if (const auto& decision = view_change_.get_decision()) {
    epoch.history.repair_host = std::max(epoch.history.repair_host, decision->repair_host);
    control_.publish(*decision);
  }
}

}  // namespace rankscan::simulation
