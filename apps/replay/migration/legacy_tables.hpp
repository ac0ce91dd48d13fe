// The tables that trade files and manifests of versions 1 to 7 share. The functions throw InputError or
// std::system_error.
#pragma once

#include <cstddef>
#include <cstdint>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "replay/input/binary/event_file.hpp"
#include "replay/input/binary/file_section.hpp"
#include "replay/input/event_stream.hpp"

namespace rankscan::replay {

[[nodiscard]] std::vector<std::string> read_legacy_symbols(const File& file, std::uint64_t offset,
                                                           std::size_t byte_count, std::uint64_t checksum);

class LegacyMetadata final : public StoredMetadata {
 public:
  // Opens the amounts that follow those of the row table.
  using AmountOpener = std::function<BlockList(const BlockDigest&)>;

  LegacyMetadata(std::shared_ptr<File> file, const EventSummary& summary);

  // Both return the offset of the table's end. `version` is that of the file.
  std::uint64_t load_time_table(std::uint64_t offset, std::uint32_t version);
  std::uint64_t locate_row_table(std::uint64_t offset, AmountOpener open_amounts);

  [[nodiscard]] InputMetadata read_metadata() const override;

 private:
  std::shared_ptr<File> file_;
  std::uint64_t fingerprint_;
  std::vector<BookMetadata> books_;
  FileSection row_table_;
  AmountOpener open_amounts_;
};

}  // namespace rankscan::replay
