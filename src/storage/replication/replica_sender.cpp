#include "storage/replication/replica_sender.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <cstring>
#include <utility>

#include "transport/address.hpp"
#include "transport/request_server.hpp"

namespace rankscan::storage {
namespace {

constexpr Nanoseconds kConnectTimeoutNs = 3'000'000'000;

// In a message, each block is sealed for file offset 0.
void append_block(std::vector<std::byte>& message, Bytes block) {
  BlockHeader header;
  std::memcpy(&header, block.data(), sizeof header);
  header.checksum = header.compute_header_checksum(0);
  message.insert(message.end(), block.begin(), block.end());
  std::memcpy(&message[message.size() - block.size()], &header, sizeof header);
}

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
  Bytes encoded = reader.find_prefetched_block(block);
  for (Route& route : routes->second) {
    if (!needs_steps(route, block.get_steps())) continue;
    if (route.message_steps.get_ranges().empty()) {
      pending_routes_.push_back(&route);
      route.message = message_buffers_.take_buffer();
      route.message.clear();
    }
    // A block that cannot be read again counts as sent too. The next coverage shows that its copy is missing.
    route.message_steps.insert(block.get_steps());
    if (encoded.empty() && load_block(reader, block, extents)) {
      encoded = block_.encode_block({.run_id = network_->run_id,
                                     .partition = block.header.partition,
                                     .partition_count = block.header.partition_count},
                                    0);
    }
    if (!encoded.empty()) append_block(route.message, encoded);
  }
}

// For a block of an earlier version, or one that exceeds a request. The new block has new checksums, so its bytes must
// match the stored ones.
bool ReplicaSender::load_block(PartReader& reader, const StoredBlock& block, std::span<const Extent> extents) {
  block_.reset(block.header.first_step);
  for (Extent extent : extents) {
    for (Bytes chunk = reader.read_chunk(extent); !chunk.empty(); chunk = reader.read_chunk(extent))
      std::copy_n(chunk.data(), chunk.size(), block_.extend_extent(chunk.size()).data());
    if (extent.byte_count != 0 || block.compute_extent_checksum(block_.get_open_extent()) != extent.checksum)
      return false;
    block_.close_extent();
  }
  return true;
}

void ReplicaSender::end_segment() {
  for (Route* const route : std::exchange(pending_routes_, {})) {
    const StepSet steps = std::exchange(route->message_steps, {});
    if (send_message(route->target_node, route->message)) route->unneeded_steps.insert(steps);
    message_buffers_.return_buffer(std::exchange(route->message, {}));
  }
}

bool ReplicaSender::send_message(std::uint32_t target_node, Bytes message) {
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
      send_chunks(*target.stream, message);
      target.failure.reset();
      return true;
    } catch (const std::runtime_error& failure) {
      error = failure.what();
      target.stream.reset();
    }
  }
  target.is_suspended = true;
  target.failure = {
      target.failure ? target.failure->start_time : std::chrono::steady_clock::now(),
      fmt::format("cannot copy output to TCP address {}: {}", transport::format_address(server.address), error)};
  return false;
}

void ReplicaSender::send_chunks(transport::SecureStream& stream, Bytes message) const {
  for (ChunkHeader header{sender_id_, 0, message.size()}; header.offset < message.size();
       header.offset += kMaxChunkBytes) {
    const std::array parts{Bytes(std::as_bytes(std::span(&header, 1))),
                           message.subspan(header.offset, std::min(kMaxChunkBytes, message.size() - header.offset))};
    transport::send_request_parts(stream, parts, 0, {network_->reply_timeout.count(), network_->stop_token});
  }
}

}  // namespace rankscan::storage
