// Turns the paths that a user has given into the complete list of files, each of which can be read repeatedly.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "replay/input/trade_input.hpp"
#include "system/file.hpp"

namespace rankscan::replay {

// Throws InputError or std::system_error.
class ResolvedInput {
 public:
  // Replaces each directory by its files, and copies each pipe or device to an unnamed temporary file, unless `input`
  // is resolved already.
  explicit ResolvedInput(TradeInput input);

  // This user's processes on this host can read it while this object exists.
  [[nodiscard]] const TradeInput& get_input() const noexcept { return input_; }

 private:
  TradeInput input_;
  std::vector<File> pipe_copies_;
};

// The paths of --trades-from: one in each line. Empty lines are skipped.
[[nodiscard]] std::vector<std::string> read_path_list(const std::filesystem::path& path);

}  // namespace rankscan::replay
