// Stores an input as a binary trade file. Throws InputError or std::system_error.
#pragma once

#include <filesystem>

#include "replay/input/trade_input.hpp"
#include "system/file.hpp"

namespace rankscan::replay {

// `output_path` must not exist. It is synchronised to disk on success and removed on failure. The header is completed
// last, so what a killed conversion leaves is not accepted as a trade file.
EventSummary write_trade_file(const BatchProducer& produce_batches, const std::filesystem::path& output_path);

// An input as an unnamed binary trade file in the temporary directory, which disappears with this object or its
// process.
class TemporaryTradeFile {
 public:
  explicit TemporaryTradeFile(const TradeInput& input);

  // For open_stored_events, in any process of this user on this host.
  [[nodiscard]] std::filesystem::path get_path() const { return file_.get_descriptor_path(); }

 private:
  File file_;
};

}  // namespace rankscan::replay
