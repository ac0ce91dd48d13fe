#include "transport/key_schedule.hpp"

#include <utility>

#include "transport/keys.hpp"

namespace rankscan::transport {
namespace {

// A datagram has at least a tag, so the datagrams of one key never carry into the index.
constexpr unsigned kKeyIndexShift = 35;
static_assert(kMaxBytesPerKey / kTagBytes < std::uint64_t{1} << kKeyIndexShift);

}  // namespace

KeySchedule::KeySchedule(const protocol::EpochSettings& settings)
    : sender_bytes_per_key_(kMaxBytesPerKey / settings.sender_count),
      spare_aead_(make_aead(settings.cipher, derive_datagram_key(settings.key, 0))),
      cipher_(settings.cipher),
      epoch_key_(settings.key) {
  cache_loaded_key(0);
}

std::uint64_t KeySchedule::allocate_counter(std::size_t sealed_bytes) {
  if (sealed_bytes_ + sealed_bytes > sender_bytes_per_key_) {
    next_counter_ = ((next_counter_ >> kKeyIndexShift) + 1) << kKeyIndexShift;
    sealed_bytes_ = 0;
  }
  sealed_bytes_ += sealed_bytes;
  return next_counter_++;
}

void KeySchedule::seal(const AeadMessage& message, std::span<const Bytes> parts) {
  const std::uint64_t key_index = next_counter_ >> kKeyIndexShift;
  const IndexedKey& slot = get_slot(key_index);
  if (slot.index != key_index) {
    load_key(key_index);
    cache_loaded_key(key_index);
  }
  slot.aead->seal_parts(message, parts);
}

bool KeySchedule::open(std::uint64_t counter, const AeadMessage& message) {
  const std::uint64_t key_index = counter >> kKeyIndexShift;
  // An empty slot has index 0, which only slot 0 can hold.
  if (const IndexedKey& slot = get_slot(key_index); slot.index == key_index) return slot.aead->open(message);
  if (!load_key(key_index).open(message)) return false;
  cache_loaded_key(key_index);
  return true;
}

Aead& KeySchedule::load_key(std::uint64_t key_index) {
  spare_aead_->set_key(derive_datagram_key(epoch_key_, key_index));
  return *spare_aead_;
}

void KeySchedule::cache_loaded_key(std::uint64_t key_index) {
  IndexedKey& slot = get_slot(key_index);
  slot.index = key_index;
  std::swap(slot.aead, spare_aead_);
  if (!spare_aead_) spare_aead_ = make_aead(cipher_, {});
}

}  // namespace rankscan::transport
