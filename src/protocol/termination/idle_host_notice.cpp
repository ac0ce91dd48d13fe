#include "protocol/termination/idle_host_notice.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>

namespace rankscan::protocol {
namespace {

// One chunk is in flight to each receiver.
constexpr std::uint64_t kChunkBytes = 32 << 10;

}  // namespace

void NoticeSender::set_receivers(Nanoseconds now, const std::vector<Peer>& peers) {
  std::erase_if(receivers_, [&](const auto& entry) { return std::ranges::count(peers, entry.second.peer) == 0; });
  for (const Peer& peer : peers) {
    const auto [entry, is_new] = receivers_.try_emplace(peer.incarnation, Receiver{peer, timer_});
    if (is_new && notice_id_) entry->second.timer.restart(now);
  }
}

// A silent receiver stays so, and delays no further notice.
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
  if (reply.objection) {
    receiver.reply = reply;
    receiver.timer.stop();
  } else if (!receiver.reply || reply.received_bytes > receiver.reply->received_bytes) {
    receiver.reply = reply;
    receiver.timer.restart(now);
  }
}

std::vector<std::pair<Address, NoticeMessage>> NoticeSender::on_tick(Nanoseconds now) {
  std::vector<std::pair<Address, NoticeMessage>> messages;
  for (auto& [incarnation, receiver] : receivers_) {
    if (!receiver.timer.consume_expiry(now)) continue;
    NoticeChunk chunk{bytes_.size()};
    // A link that loses most chunks must not make the receiver seem silent, so every second retry is short.
    if (receiver.reply && receiver.unanswered_count % 2 == 0 && receiver.unanswered_count <= kMaxUnansweredCount) {
      chunk.offset = std::min(receiver.reply->received_bytes, chunk.byte_count);
      const Bytes bytes = Bytes(bytes_).subspan(chunk.offset, std::min(kChunkBytes, chunk.byte_count - chunk.offset));
      chunk.bytes.assign(bytes.begin(), bytes.end());
    }
    receiver.unanswered_count = std::min(receiver.unanswered_count, kMaxUnansweredCount) + 1;
    messages.emplace_back(receiver.peer.address, NoticeMessage{incarnation, notice_id_.value(), std::move(chunk)});
  }
  return messages;
}

std::optional<std::string> NoticeSender::get_verdict() const {
  std::optional<std::string> verdict = "";
  for (const auto& [incarnation, receiver] : receivers_) {
    const std::optional<std::string> objection = receiver.reply ? receiver.reply->objection : std::nullopt;
    if (objection && !objection->empty()) {
      return fmt::format("host {}, which has no ranks: {}", receiver.peer.host_id, *objection);
    }
    if (!objection && receiver.unanswered_count <= kMaxUnansweredCount) verdict.reset();
  }
  return verdict;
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
