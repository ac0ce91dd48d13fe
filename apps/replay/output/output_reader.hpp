// Reads the saved records of an output directory in offset order, with bounded memory.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <span>

#include "replay/output/checkpoint.hpp"
#include "replay/record.hpp"

namespace rankscan::replay {

// Receives consecutive records and the offset of the first. Returns false to stop reading.
using RecordVisitor = std::function<bool(std::uint64_t first_offset, std::span<const Record> records)>;

// Visits the records that the directory's checkpoint covers, from the extent that holds `begin_offset`, and returns
// the checkpoint. It needs all ranks' part files. Throws InputError if a record is missing, repeated or corrupt.
Checkpoint read_output(const std::filesystem::path& directory, std::uint64_t begin_offset, const RecordVisitor& visit);

}  // namespace rankscan::replay
