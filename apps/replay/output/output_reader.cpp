#include "replay/output/output_reader.hpp"

#include <fmt/core.h>
#include <sys/resource.h>

#include "replay/input/input_error.hpp"
#include "replay/output/part_format.hpp"

namespace rankscan::replay {
namespace {

struct PartCursor {
  File file;
  std::uint64_t file_offset = sizeof(PartHeader);
};

// All parts are open at once. If the hard limit is too low as well, opening one reports it.
void raise_open_file_limit() {
  rlimit limit{};
  if (getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

std::vector<PartCursor> open_parts(const std::filesystem::path& directory, const RunIdentity& identity) {
  raise_open_file_limit();
  std::vector<PartCursor> parts;
  for (std::uint64_t rank = 0; rank < identity.rank_count; ++rank) {
    const std::filesystem::path path = get_part_path(directory, rank);
    if (!std::filesystem::exists(path)) {
      throw InputError(
          fmt::format("{} is missing; copy all hosts' parts into one directory, or use --resume to "
                      "recompute it",
                      path.string()));
    }
    parts.push_back({File::open_for_reading(path)});
    if (!check_part_header(parts.back().file, identity, rank)) {
      throw InputError(fmt::format("{} is truncated; use --resume to recompute it", path.string()));
    }
  }
  return parts;
}

[[noreturn]] void throw_corrupt_extent(const PartCursor& part, std::uint64_t step) {
  throw InputError(fmt::format("{} is truncated or corrupt in step {}, at byte {}; use --resume to recompute it",
                               part.file.get_name(), step, part.file_offset));
}

}  // namespace

Checkpoint read_output(const std::filesystem::path& directory, std::uint64_t begin_offset, const RecordVisitor& visit) {
  const std::optional<Checkpoint> checkpoint = read_checkpoint(directory);
  if (!checkpoint) {
    throw InputError(fmt::format("{} has no checkpoint, so no record in it is saved", directory.string()));
  }
  std::vector<PartCursor> parts = open_parts(directory, checkpoint->identity);
  std::vector<Record> buffer;
  std::uint64_t offset = 0;
  std::uint64_t digest = 0;
  bool is_stopped = false;
  const auto visit_chunk = [&](std::uint64_t first_offset, std::span<const Record> records) {
    is_stopped = is_stopped || !visit(first_offset, records);
  };
  for (std::uint64_t step = 0; step < checkpoint->snapshot.step; ++step) {
    for (PartCursor& part : parts) {
      const std::optional<ExtentHeader> extent = read_extent_header(part.file, part.file_offset, step);
      if (!extent || extent->first_offset != offset) {
        throw_corrupt_extent(part, step);
      }
      offset += extent->record_count;
      if (offset > begin_offset && !read_extent_records(part.file, part.file_offset, *extent, buffer, visit_chunk)) {
        throw_corrupt_extent(part, step);
      }
      if (is_stopped) {
        return *checkpoint;
      }
      digest += extent->digest;
      part.file_offset += extent->get_byte_count();
    }
  }
  if (offset != checkpoint->snapshot.record_count || digest != checkpoint->snapshot.digest) {
    throw InputError(fmt::format("{} holds {} records with digest {:016x}, but its checkpoint has {} with {:016x}",
                                 directory.string(), offset, digest, checkpoint->snapshot.record_count,
                                 checkpoint->snapshot.digest));
  }
  return *checkpoint;
}

}  // namespace rankscan::replay
