#include "replay/event_source.hpp"

#include <fmt/core.h>

#include "replay/hash.hpp"

namespace rankscan::replay {

EventSource::EventSource(const InputConfig& config) {
  if (config.trade_file.empty()) {
    generator_.emplace(config.seed, config.book_count);
    event_count_ = config.event_count;
    book_count_ = config.book_count;
    fingerprint_ = hash_object(config.seed, EventGenerator::kVersion);
  } else {
    file_ = std::make_unique<TradeFile>(config.trade_file);
    event_count_ = file_->get_event_count();
    book_count_ = file_->get_symbols().size();
    fingerprint_ = file_->get_fingerprint();
  }
}

std::string EventSource::get_symbol(std::size_t book) const {
  return file_ ? file_->get_symbols().at(book) : fmt::format("BOOK-{}", book);
}

}  // namespace rankscan::replay
