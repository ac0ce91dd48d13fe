// Finds the overlap of two consecutive files, where no key can tell: by equal events and times.
#pragma once

#include <cstddef>
#include <functional>
#include <vector>

#include "replay/reconciliation/earliest_error.hpp"
#include "replay/reconciliation/input_layout.hpp"

namespace rankscan::replay {

// Two files that have rows, and none between them.
struct FileBoundary {
  const LayoutFile* earlier = nullptr;
  const LayoutFile* later = nullptr;
};

// Those that need the check.
[[nodiscard]] std::vector<FileBoundary> list_keyless_boundaries(const InputLayout& layout);

using BlockLoader = std::function<NumberedBlock(std::size_t block_index)>;

// Reports a file that begins with the last rows of the previous one, however many, or that is a consecutive part of it,
// or whose books begin with their last rows in it, unless all of those rows have keys.
void check_file_boundary(const InputLayout& layout, const FileBoundary& boundary, const BlockLoader& load_block,
                         EarliestError& errors);

}  // namespace rankscan::replay
