#include "input/remote_copies.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <tuple>

#include "base/field_codec.hpp"
#include "system/clock.hpp"
#include "transport/request_server.hpp"

namespace rankscan::input {
namespace {

constexpr Nanoseconds kMaxIdleTimeoutNs = 16'000'000'000;
constexpr std::size_t kMaxDescribedErrorCount = 3;

bool have_common_partition(const PartitionSet& first, const PartitionSet& second) {
  return std::ranges::any_of(first.get_ranges(), [&](PartitionRange range) { return second.count_steps(range) > 0; });
}

void remove_pieces(std::vector<ChunkRange>& missing, std::map<std::uint64_t, PartitionSet>& received) {
  if (received.empty()) return;
  std::vector<ChunkRange> remaining;
  for (const ChunkRange& range : missing) {
    visit_difference(range.partitions, received[range.chunk_id], [&](PartitionRange part) {
      remaining.push_back({range.chunk_id, part});
    });
  }
  missing = std::move(remaining);
}

}  // namespace

std::shared_ptr<const SetPlacement> RemoteCopies::get_placement() const {
  const std::scoped_lock lock(mutex_);
  return placement_;
}

void RemoteCopies::set_placement(std::shared_ptr<const HostLayout> layout, std::vector<HostCopies> copies,
                                 std::uint64_t partition_count) {
  PartitionSet complete;
  for (const HostCopies& host : copies) complete.insert(host.complete);
  const std::scoped_lock lock(mutex_);
  std::exchange(replacement_source_, {}).request_stop();
  placement_ = std::make_shared<const SetPlacement>(
      SetPlacement{std::move(layout), std::move(copies), complete.contains({0, partition_count}), get_monotonic_time(),
                   replacement_source_.get_token()});
}

void RemoteCopies::outdate_placement() {
  const std::scoped_lock lock(mutex_);
  replacement_source_.request_stop();
}

// The readers of different partitions begin with different hosts among equal ones.
std::vector<std::size_t> PieceFetch::order_hosts(const PartitionSet& partitions, bool asks_all_hosts) const {
  const HostLayout& layout = *placement_->layout;
  const std::size_t host_count = layout.leaders.size();
  std::vector<std::tuple<bool, bool, bool, std::uint64_t, std::size_t>> candidates;
  for (std::size_t host = 0; host < host_count; ++host) {
    const HostCopies& copies = placement_->copies[host];
    const auto state = hosts_.find(host);
    const bool is_listed = have_common_partition(partitions, copies.held);
    if (host == layout.own_index || (state != hosts_.end() && state->second.has_answered) ||
        (!is_listed && !asks_all_hosts)) {
      continue;
    }
    candidates.emplace_back(remote_.get_client().is_suspected(copies.server), !is_listed,
                            !have_common_partition(partitions, copies.complete),
                            compute_piece_checksum(host, partitions.get_hull().begin, seed_), host);
  }
  std::ranges::sort(candidates);
  std::vector<std::size_t> hosts;
  hosts.reserve(candidates.size());
  for (const auto& candidate : candidates) hosts.push_back(std::get<4>(candidate));
  return hosts;
}

void PieceFetch::ask_host(std::size_t host, std::vector<ChunkRange>& missing, const FragmentVisitor& visit,
                          const std::stop_token& stop_token) {
  HostState& state = hosts_[host];
  const ServerAddress& server = placement_->copies[host].server;
  std::map<std::uint64_t, PartitionSet> received;
  try {
    for (std::span<const ChunkRange> ranges = missing; !ranges.empty();) {
      const Bytes body = std::as_bytes(ranges.first(std::min(ranges.size(), kMaxReadRangeCount)));
      const std::vector<std::byte> reply = remote_.get_client().send_request(
          server, placement_->layout->own_host.link_local_interface, {&body, 1},
          {remote_.get_set_id(), RequestKind::kRead}, {state.idle_timeout_ns, stop_token});
      FieldReader reader(reply);
      ReadReplyHeader header;
      const auto fragments = reader.read(header) ? split_fragments(reader.get_remaining_bytes()) : std::nullopt;
      if (!fragments || header.range_count == 0 || header.range_count > ranges.size() ||
          !std::ranges::all_of(*fragments, &FragmentView::is_intact)) {
        throw transport::RequestRefusal("its reply is invalid");
      }
      for (const FragmentView& fragment : *fragments) {
        visit(fragment);
        received[fragment.header.range.chunk_id].insert(fragment.header.range.partitions);
      }
      state.error = header.fault;
      ranges = ranges.subspan(header.range_count);
      if (stop_token.stop_requested()) throw transport::StreamError("the transfer was cancelled");
    }
    state.has_answered = true;
  } catch (const transport::RequestRefusal& refusal) {
    state.error = refusal.what();
  } catch (const transport::StreamError& error) {
    if (dynamic_cast<const transport::StreamTimeout*>(&error) != nullptr) {
      state.idle_timeout_ns = std::min(2 * state.idle_timeout_ns, kMaxIdleTimeoutNs);
    }
    state.error = fmt::format("TCP port {}: {}", server.address.port, error.what());
  }
  remove_pieces(missing, received);
}

bool PieceFetch::ask_hosts(std::vector<ChunkRange>& missing, bool asks_all_hosts, const FragmentVisitor& visit,
                           const std::stop_token& stop_token) {
  for (const std::size_t host : order_hosts(list_partitions(missing), asks_all_hosts)) {
    if (missing.empty() || stop_token.stop_requested()) break;
    if (asks_all_hosts || have_common_partition(list_partitions(missing), placement_->copies[host].held)) {
      ask_host(host, missing, visit, stop_token);
    }
  }
  return missing.empty() || order_hosts(list_partitions(missing), asks_all_hosts).empty();
}

std::string PieceFetch::describe_errors() const {
  std::string text;
  std::size_t count = 0;
  for (const auto& [host, state] : hosts_) {
    if (state.error.empty() || ++count > kMaxDescribedErrorCount) continue;
    text += fmt::format("; host {}: {}", placement_->layout->leaders[host].host_id, state.error);
  }
  return text;
}

}  // namespace rankscan::input
