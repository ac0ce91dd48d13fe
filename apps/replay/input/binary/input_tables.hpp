// What a trade file and a manifest store after their events: the book names, the other metadata and the attachments.
// The functions throw InputError or std::system_error.
#pragma once

#include <cstdint>
#include <memory>
#include <string>
#include <vector>

#include "base/bytes.hpp"
#include "replay/input/binary/event_file.hpp"

namespace rankscan::replay {

// The tables are valid only with `key`, which the file's header determines. Returns the offset of their end.
std::uint64_t write_input_tables(File& file, std::uint64_t offset, std::uint64_t key, const InputMetadata& metadata);

struct InputTables {
  std::vector<std::string> book_names;
  std::shared_ptr<const StoredMetadata> metadata;
};

// The tables end with the file, whose size has been checked.
[[nodiscard]] InputTables open_input_tables(std::shared_ptr<File> file, std::uint64_t offset, std::uint64_t key);

// `table` is from `file`, and is in the form of encode_book_names.
[[nodiscard]] std::vector<std::string> parse_book_names(const File& file, Bytes table);

}  // namespace rankscan::replay
