#include "protocol/termination/idle_host_notice.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>

namespace rankscan::protocol {
namespace {

// One chunk is in flight to each receiver. The fragments of equal retries add up, which overcomes random losses. But a
// short queue on the path drops the same ones each time, so the chunks shrink after many messages without progress.
constexpr std::uint64_t kMaxChunkBytes = 32 << 10;
constexpr std::uint64_t kMinChunkBytes = 512;
constexpr std::uint64_t kChunkDivisor = 4;
constexpr std::uint64_t kMessagesPerChunkSize = 32;
constexpr std::uint64_t kBytesPerRetransmission = 1024;  // So much progress makes up for one.

}  // namespace

void NoticeSender::set_receivers(Nanoseconds now, const std::vector<Peer>& peers) {
  std::erase_if(receivers_, [&](const auto& entry) { return std::ranges::count(peers, entry.second.peer) == 0; });
  for (const Peer& peer : peers) {
    const auto [entry, is_new] = receivers_.try_emplace(peer.incarnation, Receiver{peer, timer_, kMaxChunkBytes});
    if (is_new && notice_id_) entry->second.timer.restart(now);
  }
}

// A receiver that is not awaited stays so, and delays no further notice.
void NoticeSender::set_notice(Nanoseconds now, std::vector<std::byte> bytes) {
  notice_id_ = XXH3_64bits(bytes.data(), bytes.size());
  bytes_ = std::move(bytes);
  for (auto& [incarnation, receiver] : receivers_) {
    receiver.reply.reset();
    receiver.timer.restart(now);
  }
}

void NoticeSender::on_reply(Nanoseconds now, const NoticeMessage& message) {
  const auto entry = receivers_.find(message.receiver_incarnation);
  if (entry == receivers_.end() || message.notice_id != notice_id_) return;
  Receiver& receiver = entry->second;
  const auto& reply = std::get<NoticeReply>(message.body);
  receiver.unanswered_count = 0;
  if (!reply.objection && receiver.reply && reply.received_bytes <= receiver.reply->received_bytes) return;
  record_progress(receiver, reply.received_bytes);
  receiver.reply = reply;
  if (reply.objection) {
    undecided_incarnations_.erase(receiver.peer.address.ip);
    receiver.timer.stop();
  } else {
    undecided_incarnations_[receiver.peer.address.ip].insert(receiver.peer.incarnation);
    receiver.timer.restart(now);
  }
}

void NoticeSender::record_progress(Receiver& receiver, std::uint64_t received_bytes) const {
  const std::uint64_t new_bytes = receiver.reply ? received_bytes - receiver.reply->received_bytes : 0;
  receiver.retransmission_count -= std::min(receiver.retransmission_count, new_bytes / kBytesPerRetransmission);
  if (received_bytes == bytes_.size()) receiver.retransmission_count = 0;
  receiver.attempt_count = 0;
}

NoticeChunk NoticeSender::make_next_chunk(Receiver& receiver) const {
  NoticeChunk chunk{bytes_.size()};
  if (!receiver.reply || receiver.reply->received_bytes >= bytes_.size() ||
      receiver.unanswered_count > kMaxUnansweredCount)
    return chunk;
  if (receiver.attempt_count > 0) {
    receiver.retransmission_count = std::min(receiver.retransmission_count, kMaxRetransmissionCount) + 1;
  }
  if (++receiver.attempt_count % kMessagesPerChunkSize == 0) {
    receiver.chunk_bytes = std::max(kMinChunkBytes, receiver.chunk_bytes / kChunkDivisor);
  }
  // A link that loses most chunks must not make the receiver seem silent, so every second retry has no bytes.
  if (receiver.unanswered_count % 2 != 0) return chunk;
  chunk.offset = receiver.reply->received_bytes;
  const Bytes bytes = Bytes(bytes_).subspan(chunk.offset, std::min(receiver.chunk_bytes, bytes_.size() - chunk.offset));
  chunk.bytes.assign(bytes.begin(), bytes.end());
  return chunk;
}

bool NoticeSender::is_in_crash_loop(const Peer& peer) const {
  const auto has_ended = [this](std::uint64_t incarnation) {
    const auto entry = receivers_.find(incarnation);
    return entry == receivers_.end() || entry->second.unanswered_count > kMaxUnansweredCount;
  };
  const auto undecided = undecided_incarnations_.find(peer.address.ip);
  return undecided != undecided_incarnations_.end() &&
         std::ranges::count_if(undecided->second, has_ended) >= kMaxUndecidedAgentCount;
}

bool NoticeSender::is_awaited(const Receiver& receiver) const {
  return receiver.unanswered_count <= kMaxUnansweredCount && receiver.retransmission_count <= kMaxRetransmissionCount &&
         !is_in_crash_loop(receiver.peer);
}

std::vector<std::pair<Address, NoticeMessage>> NoticeSender::on_tick(Nanoseconds now) {
  std::vector<std::pair<Address, NoticeMessage>> messages;
  for (auto& [incarnation, receiver] : receivers_) {
    if (!receiver.timer.consume_expiry(now)) continue;
    NoticeChunk chunk = make_next_chunk(receiver);
    receiver.unanswered_count = std::min(receiver.unanswered_count, kMaxUnansweredCount) + 1;
    messages.emplace_back(receiver.peer.address, NoticeMessage{incarnation, notice_id_.value(), std::move(chunk)});
  }
  return messages;
}

std::optional<std::string> NoticeSender::get_verdict() const {
  for (const auto& [incarnation, receiver] : receivers_) {
    const std::optional<std::string> objection = receiver.reply ? receiver.reply->objection : std::nullopt;
    if (objection && !objection->empty()) {
      return fmt::format("host {}, which has no ranks: {}", receiver.peer.host_id, *objection);
    }
  }
  return list_awaited_hosts().empty() ? std::optional<std::string>("") : std::nullopt;
}

std::vector<int> NoticeSender::list_awaited_hosts() const {
  std::vector<int> host_ids;
  for (const auto& [incarnation, receiver] : receivers_) {
    const bool has_decided = receiver.reply && receiver.reply->objection;
    if (!has_decided && is_awaited(receiver)) host_ids.push_back(receiver.peer.host_id);
  }
  return host_ids;
}

Nanoseconds NoticeSender::get_next_deadline() const {
  Nanoseconds deadline = kNever;
  for (const auto& [incarnation, receiver] : receivers_) deadline = std::min(deadline, receiver.timer.get_deadline());
  return deadline;
}

NoticeReply NoticeReceiver::on_chunk(std::uint64_t notice_id, const NoticeChunk& chunk) {
  const auto [entry, is_new] = transfers_.try_emplace(notice_id);
  Transfer& transfer = entry->second;
  std::uint64_t& received_bytes = transfer.reply.received_bytes;
  if ((is_new || received_bytes < chunk.byte_count) && chunk.offset == received_bytes) {
    transfer.bytes.insert(transfer.bytes.end(), chunk.bytes.begin(), chunk.bytes.end());
    received_bytes += chunk.bytes.size();
    transfer.is_ready = received_bytes == chunk.byte_count;
  }
  return transfer.reply;
}

std::optional<NoticeReceiver::Notice> NoticeReceiver::take_notice() {
  for (auto& [id, transfer] : transfers_) {
    if (std::exchange(transfer.is_ready, false)) return Notice{id, std::exchange(transfer.bytes, {})};
  }
  return std::nullopt;
}

void NoticeReceiver::record_verdict(std::uint64_t notice_id, std::string objection) {
  transfers_.at(notice_id).reply.objection = std::move(objection);
}

}  // namespace rankscan::protocol
