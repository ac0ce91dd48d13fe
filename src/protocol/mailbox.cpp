#include "protocol/mailbox.hpp"

#include <algorithm>
#include <array>
#include <cstring>

#include "protocol/shared_region.hpp"

namespace rankscan::protocol {

// The messages of the step that uses one entry. A message of a later step proves that all endpoints have finished this
// one, since a sender reuses an entry only when it knows that.
struct alignas(kCacheLineBytes) Mailbox::Inbox {
  Step step;
  std::uint64_t used_bytes;
  std::uint32_t message_count;
  std::array<ReceivedMessage, plan::kMaxReceiveCount> messages;

  std::byte* get_arena() { return reinterpret_cast<std::byte*>(this + 1); }
  std::span<ReceivedMessage> get_messages() { return {messages.data(), message_count}; }
};

namespace {

std::uint32_t count_bitmap_bytes(std::uint32_t fragment_count) { return (fragment_count + 7) / 8; }

// Payloads, plus room for the bitmaps and the alignment of each message.
std::uint64_t compute_arena_bytes(const EpochSettings& settings) {
  const std::uint64_t payload_bytes = plan::kSpareLaneBytes / kMaxSegmentBytes * settings.max_segment_bytes;
  return round_up(payload_bytes + payload_bytes / 8 + 2 * kCacheLineBytes * plan::kMaxReceiveCount, kCacheLineBytes);
}

}  // namespace

std::uint64_t Mailbox::get_memory_bytes(const EpochSettings& settings) {
  static_assert(sizeof(LossEstimator) <= kCacheLineBytes);
  return kCacheLineBytes + kEntryCount * (sizeof(Inbox) + compute_arena_bytes(settings));
}

Mailbox::Mailbox(std::byte* memory, const EpochSettings& settings, int endpoint)
    : memory_(memory),
      arena_bytes_(compute_arena_bytes(settings)),
      fragment_capacity_(get_fragment_capacity(settings)),
      endpoint_(endpoint) {}

LossEstimator& Mailbox::get_loss_estimator() const { return *reinterpret_cast<LossEstimator*>(memory_); }

Mailbox::Inbox& Mailbox::get_inbox(std::uint32_t entry) const {
  return *reinterpret_cast<Inbox*>(memory_ + kCacheLineBytes + entry * (sizeof(Inbox) + arena_bytes_));
}

ReceivedMessage* Mailbox::find_message(const MessageKey& key) const {
  const std::span<ReceivedMessage> messages = get_inbox(key.entry).get_messages();
  const auto found = std::ranges::find(messages, key, &ReceivedMessage::key);
  return found == messages.end() ? nullptr : &*found;
}

const ReceivedMessage* Mailbox::find(const MessageKey& key) const { return find_message(key); }

bool Mailbox::has_later_message(const MessageKey& key) const {
  const auto is_counterpart = [&](const ReceivedMessage& message) {
    return message.key.sender == key.sender && message.key.round == key.round;
  };
  for (std::uint32_t entry = 0; entry < kEntryCount; ++entry) {
    Inbox& inbox = get_inbox(entry);
    if (inbox.step > key.step && std::ranges::any_of(inbox.get_messages(), is_counterpart)) return true;
  }
  return false;
}

Bytes Mailbox::get_payload(const ReceivedMessage& message) const {
  return {get_inbox(message.key.entry).get_arena() + message.payload_offset, message.message_bytes};
}

std::span<std::byte> Mailbox::get_bitmap(const ReceivedMessage& message) const {
  return {get_inbox(message.key.entry).get_arena() + message.payload_offset + message.message_bytes,
          count_bitmap_bytes(count_fragments(message.message_bytes, fragment_capacity_))};
}

FragmentSet Mailbox::get_received_fragments(const ReceivedMessage& message, std::size_t max_bitmap_bytes) const {
  const Bytes bitmap = get_bitmap(message);
  const auto first_gap = std::ranges::find_if(bitmap, [](std::byte bits) { return bits != std::byte{0xFF}; });
  const Bytes rest(first_gap, bitmap.end());
  return {.first_fragment = static_cast<std::uint32_t>(8 * (bitmap.size() - rest.size())),
          .bitmap = rest.first(std::min(rest.size(), max_bitmap_bytes))};
}

bool Mailbox::is_well_formed(const FragmentHeader& header, std::size_t payload_bytes) const {
  const bool is_fragment = header.kind == DatagramKind::kOriginal || header.kind == DatagramKind::kRetransmission;
  if (!is_fragment || header.key.receiver != endpoint_ || header.key.entry >= kEntryCount) return false;
  if (header.fragment >= count_fragments(header.message_bytes, fragment_capacity_)) return false;
  return payload_bytes == std::min(fragment_capacity_, header.message_bytes - header.fragment * fragment_capacity_);
}

void Mailbox::reset_inbox(Inbox& inbox, Step step) const {
  if (std::ranges::any_of(inbox.get_messages(), [](const auto& message) { return message.original_deficit > 0; })) {
    get_loss_estimator().record_loss(inbox.step);
  }
  get_loss_estimator().record_step();
  inbox.step = step;
  inbox.used_bytes = 0;
  inbox.message_count = 0;
}

ReceivedMessage* Mailbox::add_message(const FragmentHeader& header) const {
  Inbox& inbox = get_inbox(header.key.entry);
  const std::uint32_t fragment_count = count_fragments(header.message_bytes, fragment_capacity_);
  const std::uint64_t byte_count =
      round_up(std::uint64_t{header.message_bytes} + count_bitmap_bytes(fragment_count), kCacheLineBytes);
  if (inbox.message_count == inbox.messages.size() || byte_count > arena_bytes_ - inbox.used_bytes) return nullptr;
  ReceivedMessage& message = inbox.messages[inbox.message_count++];
  message = {.key = header.key,
             .payload_offset = inbox.used_bytes,
             .message_bytes = header.message_bytes,
             .missing_fragment_count = fragment_count,
             .application_ns = kUnknownCost};
  inbox.used_bytes += byte_count;
  std::ranges::fill(get_bitmap(message), std::byte{0});
  return &message;
}

bool Mailbox::store(const Datagram& datagram) {
  const auto header = read_header<FragmentHeader>(datagram.bytes);
  if (!header) return false;
  const Bytes payload = datagram.bytes.subspan(sizeof(FragmentHeader));
  if (!is_well_formed(*header, payload.size())) return false;

  Inbox& inbox = get_inbox(header->key.entry);
  if (header->key.step < inbox.step) return false;
  if (header->key.step > inbox.step) reset_inbox(inbox, header->key.step);
  ReceivedMessage* message = find_message(header->key);
  if (message == nullptr) message = add_message(*header);
  if (message == nullptr || message->message_bytes != header->message_bytes) return false;

  const bool is_original = header->kind == DatagramKind::kOriginal;
  std::byte& bits = get_bitmap(*message)[header->fragment / 8];
  const std::byte bit = std::byte{1} << (header->fragment % 8);
  if ((bits & bit) != std::byte{0}) {
    if (!is_original) get_loss_estimator().record_needless_retransmission(message->message_bytes, payload.size());
    if (is_original && message->original_deficit-- > 0) get_loss_estimator().record_late_original();
    return false;
  }
  bits |= bit;
  --message->missing_fragment_count;
  if (!is_original) {
    ++message->original_deficit;
    get_loss_estimator().record_repair();
  }
  std::ranges::copy(payload,
                    inbox.get_arena() + message->payload_offset + std::size_t{header->fragment} * fragment_capacity_);
  message->delivery_time = std::max(message->delivery_time, datagram.delivery_time);
  message->hop_count = std::max(message->hop_count, header->hop_count);
  message->application_ns = std::min(message->application_ns, header->application_ns);
  if (header->redundant_step_count != 0) {
    get_loss_estimator().extend_redundancy(header->key.step + header->redundant_step_count);
  }
  return true;
}

}  // namespace rankscan::protocol
