#include "storage/replication/replica_sender.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "storage/replication/block_message.hpp"
#include "transport/address.hpp"
#include "transport/request_server.hpp"

namespace rankscan::storage {
namespace {

using Clock = std::chrono::steady_clock;

constexpr Nanoseconds kConnectTimeoutNs = 3'000'000'000;
// A message is sent once it has this size, which leaves room in its request for a typical block.
constexpr std::size_t kMaxMessageBytes = kMaxChunkBytes * 3 / 4;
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
    // A block that cannot be read again counts as sent too. The next coverage shows that its copy is missing.
    route.unneeded_steps.insert(block.get_steps());
    Target& target = targets_.at(route.target_node);
    std::vector<std::byte>& message = target.message;
    if (message.capacity() == 0) (message = message_buffers_.take_buffer()).clear();
    const bool omits_input = Clock::now() >= route.omission_time;
    const std::size_t frame_offset = message.size();
    message.resize(frame_offset + sizeof(BlockFrame));
    append_block_message(reader, block, extents, network_->run_id, omits_input, message);
    const BlockFrame frame{message.size() - frame_offset - sizeof(BlockFrame), omits_input ? 1U : 0U};
    std::memcpy(&message[frame_offset], &frame, sizeof frame);
    if (frame.byte_count == 0) {
      message.resize(frame_offset);
    } else {
      target.blocks.push_back({&route, block.get_steps(), omits_input});
    }
    if (message.size() >= kMaxMessageBytes) flush_message(route.target_node);
  }
}

bool ReplicaSender::end_pass() {
  for (const auto& [node, target] : targets_) {
    if (!target.blocks.empty()) flush_message(node);
  }
  return std::exchange(needs_blocks_again_, false);
}

void ReplicaSender::flush_message(std::uint32_t target_node) {
  const std::vector<std::byte> reply = send_message(target_node);
  Target& target = targets_.at(target_node);
  const bool is_answered = reply.size() == target.blocks.size();
  if (is_answered && progress_ != nullptr) progress_->record_progress();
  for (std::size_t index = 0; index < target.blocks.size(); ++index) {
    const auto& [route, steps, omits_input] = target.blocks[index];
    if (is_answered && reply[index] != std::byte{0}) {
      if (!omits_input && route->omission_time == Clock::time_point::max())
        route->omission_time = Clock::now() + kOmissionRetryDelay;
      continue;
    }
    StepSet needed_steps = route->unneeded_steps.get_complement(UINT64_MAX);
    needed_steps.insert(steps);
    route->unneeded_steps = needed_steps.get_complement(UINT64_MAX);
    if (!is_answered || !omits_input) continue;
    route->omission_time = Clock::time_point::max();
    needs_blocks_again_ = true;
  }
  target.blocks.clear();
  message_buffers_.return_buffer(std::exchange(target.message, {}));
}

std::vector<std::byte> ReplicaSender::send_message(std::uint32_t target_node) {
  Target& target = targets_.at(target_node);
  const ServerAddress& server = network_->servers.at(target_node);
  std::string error;
  // A healthy server closes idle connections too, so only a new one shows whether it has failed.
  for (bool is_new = false; !is_new;) {
    is_new = !target.stream;
    try {
      if (is_new) {
        target.stream = transport::SecureStream::connect(server.address, network_->link_local_interface, server.key,
                                                         {kConnectTimeoutNs, network_->stop_token});
      }
      std::vector<std::byte> reply = send_chunks(*target.stream, target);
      target.failure.reset();
      return reply;
    } catch (const std::runtime_error& failure) {
      error = failure.what();
      target.stream.reset();
    }
  }
  target.is_suspended = true;
  target.failure = {
      target.failure ? target.failure->start_time : Clock::now(),
      fmt::format("cannot copy output to TCP address {}: {}", transport::format_address(server.address), error)};
  return {};
}

std::vector<std::byte> ReplicaSender::send_chunks(transport::SecureStream& stream, const Target& target) const {
  const Bytes message = target.message;
  std::vector<std::byte> reply;
  for (ChunkHeader header{sender_id_, 0, message.size()}; header.offset < message.size();
       header.offset += kMaxChunkBytes) {
    const std::array parts{Bytes(std::as_bytes(std::span(&header, 1))),
                           message.subspan(header.offset, std::min(kMaxChunkBytes, message.size() - header.offset))};
    reply = transport::send_request_parts(stream, parts, target.blocks.size(),
                                          {network_->reply_timeout.count(), network_->stop_token});
  }
  return reply;
}

}  // namespace rankscan::storage
