// Streaming conversion of a CSV file to a binary trade file. Throws InputError or std::system_error.
#pragma once

#include <cstddef>
#include <cstdint>
#include <filesystem>
#include <optional>

#include "replay/input/csv_options.hpp"
#include "replay/input/file.hpp"

namespace rankscan::replay {

struct ConversionSummary {
  std::uint64_t event_count = 0;
  std::size_t book_count = 0;
  std::uint64_t fingerprint = 0;
};

// `output_path` must not exist. It is synchronised to disk on success and removed on failure. The header is completed
// last, so what a killed conversion leaves is not accepted as a trade file.
ConversionSummary convert_csv_file(const std::filesystem::path& csv_path, const std::filesystem::path& output_path,
                                   const CsvOptions& options = {});

// The launcher's view of --trades, which is either format. A CSV file is converted into an unnamed file in the
// temporary directory, which disappears with this object or its process.
class PreparedTradeFile {
 public:
  explicit PreparedTradeFile(const std::filesystem::path& path, const CsvOptions& options = {});

  // The path that the ranks of this host pass to TradeFile. Valid while this object exists.
  [[nodiscard]] const std::filesystem::path& get_path() const noexcept { return path_; }

 private:
  std::optional<File> converted_file_;
  std::filesystem::path path_;
};

}  // namespace rankscan::replay
