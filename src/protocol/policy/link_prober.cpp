#include "protocol/policy/link_prober.hpp"

#include <utility>

#include "base/field_codec.hpp"
#include "protocol/epoch_config.hpp"

namespace rankscan::protocol {
namespace {

constexpr std::uint8_t kLinkProbeKind = 0x80;  // The first byte. It is no DatagramKind.
// A host with a link that has lost this many probes tests up to kSampledHostCount further hosts. The links that calls
// use are too few to show which end of a link is at fault.
constexpr int kSamplingThreshold = 10;
constexpr int kSampledHostCount = 64;

}  // namespace

std::vector<std::byte> encode_link_probe(const LinkProbe& probe) {
  FieldWriter writer;
  writer.write(kLinkProbeKind);
  writer.write(probe.sender);
  writer.write(probe.receiver);
  writer.write(probe.is_reply);
  writer.write(probe.received_count);
  std::vector<std::byte> bytes = writer.take_bytes();
  if (!probe.is_reply) bytes.resize(kBaseDatagramBytes);
  return bytes;
}

std::optional<LinkProbe> decode_link_probe(Bytes datagram) {
  FieldReader reader(datagram);
  std::uint8_t kind = 0;
  LinkProbe probe;
  const bool is_valid = reader.read(kind) && kind == kLinkProbeKind && reader.read(probe.sender) &&
                        reader.read(probe.receiver) && reader.read(probe.is_reply) && reader.read(probe.received_count);
  return is_valid ? std::optional(probe) : std::nullopt;
}

// The margins keep a lossy link from passing by chance in its first probes.
bool LinkProber::Target::is_reachable() const {
  constexpr int kReplyMargin = 2;
  constexpr int kDeliveryMargin = 3;
  constexpr int kMinDeliveryPercent = 45;
  return reply_count >= probe_count || (4 * (reply_count - kReplyMargin) >= probe_count &&
                                        100 * (delivered_count - kDeliveryMargin) >= kMinDeliveryPercent * probe_count);
}

LinkProber::LinkProber(int own_host, int host_count, const std::set<int>& peers, Nanoseconds interval_ns)
    : own_host_(own_host), host_count_(host_count), interval_ns_(interval_ns) {
  for (const int host : peers) add_target(host);
}

void LinkProber::add_target(int host) {
  if (host != own_host_ && !reachable_hosts_.contains(host)) targets_.try_emplace(host);
}

void LinkProber::add_sampled_targets() {
  const int count = std::min(host_count_, kSampledHostCount);
  for (int index = 0; index < count; ++index) add_target((own_host_ + index * host_count_ / count) % host_count_);
}

void LinkProber::on_probe(const LinkProbe& probe) {
  if (probe.receiver != own_host_ || probe.sender < 0 || probe.sender >= host_count_) return;
  if (probe.is_reply) {
    const auto target = targets_.find(probe.sender);
    if (target == targets_.end()) return;
    Target& link = target->second;
    link.delivered_count = std::max({link.delivered_count, probe.received_count, ++link.reply_count});
    if (!link.is_reachable()) return;
    targets_.erase(target);
    reachable_hosts_.insert(probe.sender);
  } else {
    ++received_counts_[probe.sender];
    reply_hosts_.push_back(probe.sender);
    add_target(probe.sender);  // The results of both ends give the direction of a fault.
  }
}

// Probes are counted instead of time, so a pause of this agent breaks no link.
std::vector<LinkProbe> LinkProber::on_tick(Nanoseconds now) {
  std::vector<LinkProbe> probes;
  for (const int host : std::exchange(reply_hosts_, {}))
    probes.push_back({own_host_, host, true, received_counts_.at(host)});
  if (now < send_time_) return probes;
  send_time_ = now + interval_ns_;
  bool has_suspected_link = false;
  for (auto& [host, target] : targets_) {
    target.probe_count = std::min(target.probe_count, target.get_probe_limit()) + 1;
    has_suspected_link |= target.probe_count > kSamplingThreshold;
    probes.push_back({own_host_, host, false});
  }
  if (has_suspected_link && !std::exchange(has_sampled_, true)) add_sampled_targets();
  return probes;
}

std::optional<std::vector<LinkProber::Failure>> LinkProber::list_failures() const {
  std::vector<Failure> failures;
  for (const auto& [host, target] : targets_) {
    if (target.probe_count <= target.get_probe_limit()) return std::nullopt;
    failures.push_back({host, received_counts_.contains(host)});
  }
  return failures;
}

}  // namespace rankscan::protocol
