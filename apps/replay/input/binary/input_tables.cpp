#include "replay/input/binary/input_tables.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/field_codec.hpp"
#include "replay/input/binary/checked_read.hpp"
#include "replay/input/binary/file_section.hpp"
#include "replay/input/book_name.hpp"

namespace rankscan::replay {
namespace {

struct AttachmentEntry {
  std::string name;
  BlockDigest digest;

  static auto get_fields(auto& self) { return std::tie(self.name, self.digest); }
};

// The blocks of the attachments follow it, in order.
struct MetadataTable {
  std::vector<BookMetadata> books;
  std::vector<std::string> source_files;
  std::vector<std::string> key_column_names;
  std::vector<std::string> kept_column_names;
  std::uint64_t annotation_hash = 0;
  std::vector<AttachmentEntry> attachments{};

  static auto get_fields(auto& self) {
    return std::tie(self.books, self.source_files, self.key_column_names, self.kept_column_names, self.annotation_hash,
                    self.attachments);
  }
};

class MetadataSection final : public StoredMetadata {
 public:
  MetadataSection(std::shared_ptr<File> file, const FileSection& section, std::size_t book_count)
      : file_(std::move(file)), section_(section), book_count_(book_count) {}

  [[nodiscard]] InputMetadata read_metadata() const override {
    std::optional<MetadataTable> table = decode_fields<MetadataTable>(read_section(*file_, section_));
    if (!table || table->books.size() > book_count_ ||
        !std::ranges::all_of(table->books, &BookMetadata::has_valid_times)) {
      throw_corrupt(*file_, "the metadata is invalid");
    }
    InputMetadata metadata{{},
                           std::move(table->books),
                           std::move(table->source_files),
                           std::move(table->key_column_names),
                           std::move(table->kept_column_names)};
    metadata.annotation_hash = table->annotation_hash;
    std::uint64_t offset = section_.offset + section_.byte_count;
    for (const auto& [name, digest] : table->attachments) {
      metadata.attachments.try_emplace(name, file_, offset, digest);
      offset += digest.byte_count;
    }
    return metadata;
  }

 private:
  std::shared_ptr<File> file_;
  FileSection section_;
  std::size_t book_count_;
};

}  // namespace

std::uint64_t write_input_tables(File& file, std::uint64_t offset, std::uint64_t key, const InputMetadata& metadata) {
  const std::string names = encode_book_names(metadata.book_names);
  offset = write_section(file, offset, key, std::as_bytes(std::span(names)));
  MetadataTable table{metadata.books, metadata.source_files, metadata.key_column_names, metadata.kept_column_names,
                      metadata.annotation_hash};
  for (const auto& [name, blocks] : metadata.attachments) table.attachments.push_back({name, blocks.get_digest()});
  offset = write_section(file, offset, key, encode_fields(table));
  for (const auto& [name, blocks] : metadata.attachments) offset = blocks.copy_blocks(file, offset);
  return offset;
}

std::vector<std::string> parse_book_names(const File& file, Bytes table) {
  std::vector<std::string> names;
  if (!decode_book_names({reinterpret_cast<const char*>(table.data()), table.size()}, names)) {
    throw_corrupt(file, fmt::format("symbol {} is invalid", names.size()));
  }
  return names;
}

InputTables open_input_tables(std::shared_ptr<File> file, std::uint64_t offset, std::uint64_t key) {
  const FileSection names = locate_section(*file, offset, key);
  std::vector<std::string> book_names = parse_book_names(*file, read_section(*file, names));
  const FileSection section = locate_section(*file, names.offset + names.byte_count, key);
  auto metadata = std::make_shared<MetadataSection>(std::move(file), section, book_names.size());
  return {std::move(book_names), std::move(metadata)};
}

}  // namespace rankscan::replay
