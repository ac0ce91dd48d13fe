// Writes a directory of shards in a job of one rank.
#pragma once

#include "harness/subprocess.hpp"
#include "replay/ingest/ingest.hpp"

namespace rankscan::replay::stored_input {

inline void write_event_set(const std::filesystem::path& input_path, std::uint64_t step_count,
                            std::uint64_t partition_count, const std::filesystem::path& directory) {
  const test::TemporaryDirectory scratch;
  Communicator communicator = Communicator::connect();
  std::ignore = ingest_events(communicator, [&] { return open_stored_events(input_path); },
                              {.directory = directory,
                               .scratch_directory = scratch.get_path() / "scratch",
                               .partition_count = partition_count,
                               .choose_step_count = [&](std::uint64_t, std::uint64_t) { return step_count; }});
}

// The largest file, which has the cells.
inline std::filesystem::path find_cell_file(const std::filesystem::path& directory) {
  const std::vector<std::filesystem::path> paths(std::filesystem::directory_iterator(directory), {});
  return std::ranges::max(paths, {}, [](const std::filesystem::path& path) { return file_size(path); });
}

}  // namespace rankscan::replay::stored_input
