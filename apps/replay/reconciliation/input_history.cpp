#include "replay/reconciliation/input_history.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "base/field_codec.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

// A change of an attachment's fields needs another name. Release 0.4.0 has only the first, and ignores the second.
constexpr const char* kBaseAttachmentName = "book-histories-1";
constexpr const char* kAddedAttachmentName = "book-amendments-1";
constexpr const char* kIncompleteAttachmentName = "incomplete-histories-1";  // It has one empty block.
constexpr std::size_t kBlockBookCount = 1024;

struct BaseEntry : IndexedHistory {
  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.book), BookHistory::get_base_fields(self.history));
  }
};

struct AddedEntry : IndexedHistory {
  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.book), BookHistory::get_added_fields(self.history));
  }
};

// A block of the first attachment. That of the second is a vector of AddedEntry for the same books.
struct BaseBlock {
  std::vector<BaseEntry> books;
  RowTimes row_times;
  bool reveals_repetitions = false;
  bool has_declared_columns = false;

  static auto get_fields(auto& self) {
    return std::tie(self.books, self.row_times, self.reveals_repetitions, self.has_declared_columns);
  }
};

[[noreturn]] void throw_corrupt_history() {
  throw InputError("the stored history of the books is corrupt; copy or convert the input again");
}

void load_added_fields(BlockList blocks, std::span<IndexedHistory> books) {
  while (blocks.has_next_block()) {
    std::optional<std::vector<AddedEntry>> entries = decode_fields<std::vector<AddedEntry>>(blocks.read_next_block());
    if (!entries) throw_corrupt_history();
    for (const AddedEntry& entry : *entries) {
      if (books.empty() || books.front().book != entry.book || entry.history.amendments.size() > 1) {
        throw_corrupt_history();
      }
      BookHistory::get_added_fields(books.front().history) = BookHistory::get_added_fields(entry.history);
      books = books.subspan(1);
    }
  }
}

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
  BaseBlock block{{}, history.row_times, history.reveals_repetitions, history.has_declared_columns};
  std::vector<AddedEntry> added_entries;
  const auto append_blocks = [&] {
    metadata.attachments[kBaseAttachmentName].append_block(encode_fields(block));
    metadata.attachments[kAddedAttachmentName].append_block(encode_fields(added_entries));
    block.books.clear();
    added_entries.clear();
  };
  for (const IndexedHistory& entry : history.books) {
    const BookHistory& book = entry.history;
    metadata.books[entry.book] = {std::string(book.currency.get_text()), book.times.first, book.times.last,
                                  book.last_position_event_time, book.last_event_hash};
    if (block.books.size() == kBlockBookCount) append_blocks();
    block.books.push_back({entry});
    added_entries.push_back({entry});
  }
  append_blocks();
}

InputHistory load_input_history(const InputMetadata& metadata) {
  const auto attachment = metadata.attachments.find(kBaseAttachmentName);
  if (attachment == metadata.attachments.end()) return derive_input_history(metadata);
  const auto has_valid_book = [&](const IndexedHistory& entry) { return entry.book < metadata.book_names.size(); };
  InputHistory history;
  history.books.reserve(metadata.book_names.size());
  for (BlockList blocks = attachment->second; blocks.has_next_block();) {
    std::optional<BaseBlock> block = decode_fields<BaseBlock>(blocks.read_next_block());
    if (!block || !std::ranges::all_of(block->books, has_valid_book)) throw_corrupt_history();
    std::ranges::move(block->books, std::back_inserter(history.books));
    history.row_times = block->row_times;
    history.reveals_repetitions = block->reveals_repetitions;
    history.has_declared_columns = block->has_declared_columns;
  }
  if (const auto added = metadata.attachments.find(kAddedAttachmentName); added != metadata.attachments.end()) {
    load_added_fields(added->second, history.books);
  }
  return history;
}

bool is_of_release_0_4(const InputMetadata& metadata) {
  const auto& attachments = metadata.attachments;
  return attachments.contains(kIncompleteAttachmentName) ||
         (attachments.contains(kBaseAttachmentName) && !attachments.contains(kAddedAttachmentName));
}

void mark_as_of_release_0_4(InputMetadata& metadata) {
  metadata.attachments[kIncompleteAttachmentName].append_block({});
}

std::string describe_release_0_4_input(std::string_view name) {
  return fmt::format(
      "warning: release 0.4.0 has converted {}. Its reader had errors that the events cannot show, which CHANGELOG.md "
      "lists; to rule them out, use the trade files with a new output directory",
      name);
}

std::string describe_source_row(const SourceRow& source, std::span<const std::string> source_files) {
  const std::string file = source.file_index < source_files.size() ? source_files[source.file_index] : "the input";
  return source.line == 0 ? file : fmt::format("{}: line {}", file, source.line);
}

}  // namespace rankscan::replay
