// Stores an input as a binary trade file or as shards. Throws InputError or std::system_error.
#pragma once

#include <filesystem>
#include <optional>

#include "replay/input/file.hpp"
#include "replay/input/shards/shard_writer.hpp"
#include "replay/input/trade_input.hpp"

namespace rankscan::replay {

// `output_path` must not exist. It is synchronised to disk on success and removed on failure. The header is completed
// last, so what a killed conversion leaves is not accepted as a trade file.
EventSummary write_trade_file(const BatchProducer& produce_batches, const std::filesystem::path& output_path);

// Files that are not stored input need a temporary copy, unless their event count is given: the shard of an event
// depends on that count.
EventSummary convert_to_shards(const TradeInput& input, const ShardOptions& options,
                               const std::filesystem::path& directory);

// The launcher's view of --trades. Unless the input is stored, it is converted into an unnamed file in the temporary
// directory, which disappears with this object or its process.
class PreparedTradeFile {
 public:
  explicit PreparedTradeFile(const TradeInput& input);

  // The path that the ranks of this host pass to open_stored_events. Valid while this object exists.
  [[nodiscard]] const std::filesystem::path& get_path() const noexcept { return path_; }
  // Of the input that was checked. Whoever opens the path passes it to check_same_input.
  [[nodiscard]] std::uint64_t get_input_id() const noexcept { return input_id_; }

 private:
  std::optional<File> converted_file_;
  std::filesystem::path path_;
  std::uint64_t input_id_ = 0;
};

}  // namespace rankscan::replay
