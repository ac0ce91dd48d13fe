#include "protocol/messaging/mailbox.hpp"

#include <algorithm>
#include <utility>

#include "protocol/shared_region/shared_region.hpp"

namespace rankscan::protocol {

Mailbox::Mailbox(std::byte* memory, const EpochSettings& settings, LossEstimator& loss_estimator, int endpoint_count)
    : memory_(memory),
      max_message_count_(std::max(plan::kMaxReceiveCount, endpoint_count)),
      loss_estimator_(loss_estimator) {
  for (int entry = 0; entry < kEntryCount; ++entry) {
    const ByteRange range = get_inbox_range(settings, entry);
    inboxes_[entry].offset = range.offset;
    inboxes_[entry].capacity_bytes = range.byte_count;
  }
}

std::uint32_t Mailbox::Inbox::get_bucket(std::uint32_t sender) const {
  const std::uint32_t end = message_count == 0 ? 0 : buckets[sender % kBucketCount];
  const bool is_current = end != 0 && end <= message_count && (slots[end - 1].key.sender - sender) % kBucketCount == 0;
  return is_current ? end : 0;
}

template <typename Predicate>
const ReceivedMessage* Mailbox::Inbox::find_message(std::uint32_t sender, const Predicate& is_match) const {
  for (std::uint32_t end = get_bucket(sender); end != 0; end = slots[end - 1].previous_in_bucket) {
    const ReceivedMessage& message = slots[end - 1];
    if (message.key.sender == sender && is_match(message.key)) return &message;
  }
  return nullptr;
}

const ReceivedMessage* Mailbox::find(const MessageKey& key) const {
  return inboxes_[key.entry].find_message(key.sender, [&](const MessageKey& other) { return other == key; });
}

bool Mailbox::has_later_message(const MessageKey& key) const {
  if (latest_executions_[key.sender % kBucketCount] <= key.execution) return false;
  const auto has_same_round = [&](const MessageKey& other) { return other.round == key.round; };
  return std::ranges::any_of(inboxes_, [&](const Inbox& inbox) {
    return inbox.execution > key.execution && inbox.find_message(key.sender, has_same_round) != nullptr;
  });
}

void Mailbox::post_receive(const MessageKey& key, std::span<std::byte* const> parts, std::uint64_t part_bytes) {
  Inbox& inbox = inboxes_[key.entry];
  if (!inbox.posted_receives.empty() && inbox.posted_receives.front().key.execution != key.execution) {
    inbox.posted_receives.clear();
    inbox.posted_parts.clear();
  }
  inbox.posted_receives.push_back({key, parts.size() * part_bytes, inbox.posted_parts.size(), parts.size()});
  inbox.posted_parts.insert(inbox.posted_parts.end(), parts.begin(), parts.end());
}

void Mailbox::reset_inbox(Inbox& inbox, ExecutionIndex execution) {
  const auto had_loss = [](const ReceivedMessage& message) {
    return message.repaired_bytes > 0 || message.burst_end_count == 1;
  };
  if (std::ranges::any_of(inbox.get_messages(), had_loss)) loss_estimator_.record_loss(inbox.execution);
  loss_estimator_.record_execution();
  inbox.execution = execution;
  inbox.used_bytes = 0;
  inbox.message_count = 0;
}

bool Mailbox::add_message(const FragmentHeader& header) {
  Inbox& inbox = inboxes_[header.key.entry];
  const std::uint32_t message_bytes = header.position.message_bytes;
  const std::uint64_t slot_bytes = round_up(message_bytes, kCacheLineBytes);
  if (inbox.message_count == max_message_count_ || slot_bytes > inbox.capacity_bytes - inbox.used_bytes) return false;
  if (inbox.message_count == inbox.slots.size()) inbox.slots.emplace_back();
  inbox.buckets.resize(kBucketCount);
  const std::uint32_t previous = inbox.get_bucket(header.key.sender);
  ReceivedMessage& message = inbox.slots[inbox.message_count++];
  const std::uint32_t bucket = header.key.sender % kBucketCount;
  inbox.buckets[bucket] = static_cast<std::uint32_t>(inbox.message_count);
  latest_executions_[bucket] = std::max(latest_executions_[bucket], header.key.execution);
  message = {.key = header.key, .eager_bytes = message_bytes, .previous_in_bucket = previous, .content = std::move(message.content)};
  message.content.reset({memory_ + inbox.offset + inbox.used_bytes, message_bytes});
  inbox.used_bytes += slot_bytes;
  const auto posted = std::ranges::find(inbox.posted_receives, header.key, &PostedReceive::key);
  if (posted != inbox.posted_receives.end() && posted->message_bytes == message_bytes) {
    message.content.redirect(std::span(inbox.posted_parts).subspan(posted->first_part, posted->part_count));
  }
  return true;
}

void Mailbox::update_loss_estimator(ReceivedMessage& message, const FragmentHeader& header, std::size_t fragment_bytes,
                                    bool is_duplicate) {
  loss_estimator_.extend_redundancy(header.key.execution, header.redundancy_duration);
  const std::uint32_t message_bytes = header.position.message_bytes;
  if (header.redundancy_duration != 0 && header.position.offset + fragment_bytes == header.burst_end) {
    ++message.burst_end_count;
  }
  if (fragment_bytes == 0 && message_bytes != 0) return;
  const auto weight = std::max<std::int64_t>(static_cast<std::int64_t>(fragment_bytes), 1);
  if (is_duplicate && message_bytes > kMaxShortMessageBytes) loss_estimator_.record_needless_copy(fragment_bytes);
  if (is_duplicate && header.kind == DatagramKind::kEager) {
    if (message.repaired_bytes > 0) loss_estimator_.record_late_original();
    message.repaired_bytes -= weight;
  } else if (!is_duplicate && header.kind == DatagramKind::kGranted &&
             header.position.offset + fragment_bytes <= message.eager_bytes) {
    message.repaired_bytes += weight;
    loss_estimator_.record_repair(header.key.execution);
  }
}

Mailbox::StoreResult Mailbox::store_fragment(const FragmentHeader& header, Bytes fragment, Nanoseconds delivery_time) {
  if (header.key.entry >= kEntryCount || header.burst_end > header.position.message_bytes ||
      header.position.offset + fragment.size() > header.burst_end) {
    return {};
  }
  Inbox& inbox = inboxes_[header.key.entry];
  if (header.key.execution < inbox.execution) return {};
  if (header.key.execution > inbox.execution) reset_inbox(inbox, header.key.execution);
  const ReceivedMessage* existing = find(header.key);
  const bool is_new = existing == nullptr;
  if (is_new && !add_message(header)) return {};
  ReceivedMessage& message = inbox.slots[is_new ? inbox.message_count - 1 : existing - inbox.slots.data()];

  const std::uint32_t added_bytes = message.content.add_fragment(header.position, fragment);
  const bool is_duplicate = !is_new && added_bytes == 0;
  if (header.kind == DatagramKind::kEager) message.eager_bytes = header.burst_end;
  update_loss_estimator(message, header, fragment.size(), is_duplicate);
  if (!is_duplicate) {
    message.delivery_time = std::max(message.delivery_time, delivery_time);
    message.hop_count = std::max<std::uint32_t>(message.hop_count, header.hop_count);
    message.application_ns = std::min(message.application_ns, header.application_ns);
  }
  return {&message, is_new, added_bytes};
}

}  // namespace rankscan::protocol
