#include "storage/replication/replica_sender.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <utility>

#include "base/field_codec.hpp"
#include "storage/replication/block_message.hpp"
#include "transport/address.hpp"
#include "transport/request_server.hpp"

namespace rankscan::storage {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Nanoseconds kConnectTimeoutNs = 3'000'000'000;
constexpr std::size_t kMaxReplyBytes = 16;
constexpr std::chrono::seconds kOmissionRetryDelay{2};

}  // namespace

void ReplicaSender::set_network(std::shared_ptr<const ReplicaNetwork> network) {
  network_ = std::move(network);
  targets_.clear();
  routes_.clear();
}

void ReplicaSender::set_transfers(std::span<const Transfer> transfers) {
  std::map<std::tuple<std::uint32_t, std::uint32_t, std::uint32_t>, StepSet> steps;
  std::map<std::uint32_t, Target> targets;
  for (const Transfer& transfer : transfers) {
    steps[{transfer.partition_count, transfer.partition, transfer.target_node}].insert(transfer.steps);
    if (auto node = targets_.extract(transfer.target_node)) targets.insert(std::move(node));
    targets.try_emplace(transfer.target_node);
  }
  targets_ = std::move(targets);
  routes_.clear();
  for (const auto& [key, needed_steps] : steps) {
    const auto [partition_count, partition, target_node] = key;
    routes_[{partition_count, partition}].push_back({target_node, needed_steps.get_complement(UINT64_MAX)});
  }
}

void ReplicaSender::retry_failed_targets() {
  for (auto& [node, target] : targets_) target.is_suspended = false;
}

std::optional<SendFailure> ReplicaSender::find_oldest_failure() const {
  std::optional<SendFailure> oldest;
  for (const auto& [node, target] : targets_) {
    if (target.failure && (!oldest || target.failure->start_time < oldest->start_time)) oldest = target.failure;
  }
  return oldest;
}

bool ReplicaSender::needs_steps(const Route& route, StepRange steps) const {
  return !route.unneeded_steps.contains(steps) && !targets_.at(route.target_node).is_suspended;
}

bool ReplicaSender::needs_segment(const Segment& segment) const {
  const auto routes = routes_.find({segment.partition_count, segment.partition});
  return routes != routes_.end() &&
         std::ranges::any_of(routes->second, [&](const Route& route) { return needs_steps(route, segment.steps); });
}

void ReplicaSender::add_block(PartReader& reader, const StoredBlock& block, std::span<const Extent> extents) {
  const auto routes = routes_.find({block.header.partition_count, block.header.partition});
  if (routes == routes_.end()) return;
  for (Route& route : routes->second) {
    if (!needs_steps(route, block.get_steps())) continue;
    if (route.message_steps.get_ranges().empty()) {
      pending_routes_.push_back(&route);
      route.message = message_buffers_.take_buffer();
      route.message.clear();
      route.omits_input = Clock::now() >= route.omission_time;
    }
    // A block that cannot be read again counts as sent too. The next coverage shows that its copy is missing.
    route.message_steps.insert(block.get_steps());
    append_block_message(reader, block, extents, network_->run_id, route.omits_input, route.message);
  }
}

void ReplicaSender::end_segment() {
  for (Route* const route : std::exchange(pending_routes_, {})) {
    const StepRange written_steps{0, send_message(*route)};
    for (const StepSet steps = std::exchange(route->message_steps, {}); const StepRange range : steps.get_ranges())
      route->unneeded_steps.insert(range.intersect(written_steps));
    message_buffers_.return_buffer(std::exchange(route->message, {}));
  }
}

std::uint64_t ReplicaSender::send_message(Route& route) {
  Target& target = targets_.at(route.target_node);
  const ServerAddress& server = network_->servers.at(route.target_node);
  std::string error;
  // A healthy server closes idle connections too, so only a new one shows whether it has failed.
  for (bool is_new = false; !is_new;) {
    is_new = !target.stream;
    try {
      if (is_new) {
        target.stream = transport::SecureStream::connect(server.address, network_->link_local_interface, server.key,
                                                         {kConnectTimeoutNs, network_->stop_token});
      }
      const std::uint64_t end_step = send_chunks(*target.stream, route);
      target.failure.reset();
      if (end_step != UINT64_MAX) {
        route.omission_time = Clock::time_point::max();
      } else if (route.omission_time == Clock::time_point::max()) {
        route.omission_time = Clock::now() + kOmissionRetryDelay;
      }
      return end_step;
    } catch (const std::runtime_error& failure) {
      error = failure.what();
      target.stream.reset();
    }
  }
  target.is_suspended = true;
  target.failure = {
      target.failure ? target.failure->start_time : Clock::now(),
      fmt::format("cannot copy output to TCP address {}: {}", transport::format_address(server.address), error)};
  return 0;
}

std::uint64_t ReplicaSender::send_chunks(transport::SecureStream& stream, const Route& route) const {
  const Bytes message = route.message;
  std::vector<std::byte> reply;
  for (ChunkHeader header{sender_id_, 0, message.size(), route.omits_input ? 1U : 0U}; header.offset < message.size();
       header.offset += kMaxChunkBytes) {
    const std::array parts{Bytes(std::as_bytes(std::span(&header, 1))),
                           message.subspan(header.offset, std::min(kMaxChunkBytes, message.size() - header.offset))};
    reply = transport::send_request_parts(stream, parts, kMaxReplyBytes,
                                          {network_->reply_timeout.count(), network_->stop_token});
  }
  return reply.empty() ? UINT64_MAX : decode_fields<std::uint64_t>(reply).value_or(0);
}

}  // namespace rankscan::storage
