#include "replay/reconciliation/input_history.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/field_codec.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

// Each block is an InputHistory with some of the books. A change of those fields needs another name.
constexpr const char* kAttachmentName = "book-histories-1";
constexpr std::size_t kBlockBookCount = 1024;

InputHistory derive_input_history(const InputMetadata& metadata) {
  InputHistory history;
  history.row_times.is_complete = false;
  for (const BookMetadata& book : metadata.books) {
    const TimeSpan times{book.first_time, book.last_time};
    history.row_times.span.add_span(times);
    history.books.push_back({static_cast<std::uint32_t>(history.books.size()),
                             {.times = times,
                              .currency = parse_currency(book.currency).value_or(Currency()),
                              .last_position_event_time = book.last_position_event_time,
                              .last_event_hash = book.last_event_hash}});
  }
  return history;
}

}  // namespace

void store_input_history(const InputHistory& history, InputMetadata& metadata) {
  metadata.books.resize(metadata.book_names.size());
  BlockList& attachment = metadata.attachments[kAttachmentName];
  InputHistory block{{}, history.row_times, history.reveals_repetitions, history.has_declared_columns};
  for (const IndexedHistory& entry : history.books) {
    const BookHistory& book = entry.history;
    metadata.books[entry.book] = {std::string(book.currency.get_text()), book.times.first, book.times.last,
                                  book.last_position_event_time, book.last_event_hash};
    if (block.books.size() == kBlockBookCount) {
      attachment.append_block(encode_fields(block));
      block.books.clear();
    }
    block.books.push_back(entry);
  }
  attachment.append_block(encode_fields(block));
}

InputHistory load_input_history(const InputMetadata& metadata) {
  const auto attachment = metadata.attachments.find(kAttachmentName);
  if (attachment == metadata.attachments.end()) return derive_input_history(metadata);
  const auto has_valid_book = [&](const IndexedHistory& entry) { return entry.book < metadata.book_names.size(); };
  InputHistory history;
  for (BlockList blocks = attachment->second; blocks.has_next_block();) {
    std::optional<InputHistory> block = decode_fields<InputHistory>(blocks.read_next_block());
    if (!block || !std::ranges::all_of(block->books, has_valid_book)) {
      throw InputError("the stored history of the books is corrupt; copy or convert the input again");
    }
    std::ranges::move(block->books, std::back_inserter(history.books));
    history.row_times = block->row_times;
    history.reveals_repetitions = block->reveals_repetitions;
    history.has_declared_columns = block->has_declared_columns;
  }
  return history;
}

std::string describe_source_row(const SourceRow& source, std::span<const std::string> source_files) {
  const std::string file = source.file_index < source_files.size() ? source_files[source.file_index] : "the input";
  return source.line == 0 ? file : fmt::format("{}: line {}", file, source.line);
}

}  // namespace rankscan::replay
