#include "replay/input/binary/fingerprint.hpp"

#include "replay/input/book_name.hpp"

namespace rankscan::replay {

void Fingerprinter::append_events(std::span<const Event> events) noexcept {
  Fingerprinter copy = *this;  // It stays in registers.
  for (const Event& event : events) copy.append_event(event);
  *this = copy;
}

void Fingerprinter::append_range(const Fingerprinter& later) noexcept {
  hash_ = multiply_add(hash_, raise_hash_base(later.event_count_), later.hash_);
  event_count_ += later.event_count_;
}

std::uint64_t Fingerprinter::finish_events(std::span<const std::string> book_names) const {
  const std::string table = encode_book_names(book_names);
  return hash_bytes(std::as_bytes(std::span(table)), hash_object(std::array{hash_, event_count_}));
}

}  // namespace rankscan::replay
