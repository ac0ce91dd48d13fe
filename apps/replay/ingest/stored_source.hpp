// A binary trade file or a directory of events as one file of an input. All functions throw InputError.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <string_view>

#include "replay/csv/trade_source.hpp"
#include "replay/ingest/event_set.hpp"

namespace rankscan::replay {

// For the constructor of TradeSource.
[[nodiscard]] bool is_stored_format(std::string_view start);

class StoredSource {
 public:
  // `source` has SourceKind::kOtherFormat. The messages lack its name.
  StoredSource(TradeSource& source, const std::filesystem::path& data_path);

  // Whether another instance can be opened quickly.
  [[nodiscard]] bool is_divisible() const noexcept { return !decompressed_copy_; }
  [[nodiscard]] EventReader& get_reader() noexcept { return *reader_; }
  [[nodiscard]] InputDescription describe_input() const { return {reader_->get_summary(), reader_->read_metadata()}; }

 private:
  std::optional<File> decompressed_copy_;
  std::unique_ptr<EventReader> reader_;
};

}  // namespace rankscan::replay
