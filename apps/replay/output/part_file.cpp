#include "replay/output/part_file.hpp"

#include "replay/bytes.hpp"

namespace rankscan::replay {
namespace {

// Returns the absolute path. Each directory that was missing is made durable in its parent.
std::filesystem::path create_durable_directory(const std::filesystem::path& directory) {
  std::filesystem::path path;
  for (const std::filesystem::path& component : std::filesystem::absolute(directory)) {
    const std::filesystem::path parent = path;
    path /= component;
    if (!std::filesystem::is_directory(path) && std::filesystem::create_directory(path)) {
      File::open_for_reading(parent).sync();
    }
  }
  return path;
}

}  // namespace

PartFile::PartFile(const std::filesystem::path& directory, const RunIdentity& identity, std::uint64_t rank,
                   std::uint64_t trusted_step, bool must_be_new)
    : directory_(create_durable_directory(directory)),
      file_((must_be_new ? File::create_new : File::open_for_writing)(get_part_path(directory, rank))) {
  if (check_part_header(file_, identity, rank)) {
    find_intact_prefix(trusted_step);
    return;
  }
  PartHeader header{.identity = identity, .rank = rank};
  header.checksum = compute_checksum(header);
  file_.truncate(0);
  file_.write_at(0, get_bytes(header));
}

void PartFile::find_intact_prefix(std::uint64_t trusted_step) {
  const std::uint64_t file_bytes = file_.get_size();
  const auto ignore_records = [](std::uint64_t /*first_offset*/, std::span<const Record> /*records*/) {};
  std::vector<Record> buffer;
  while (const std::optional<ExtentHeader> extent = read_extent_header(file_, end_offset_, initial_step_count_)) {
    const bool is_intact = extent->step < trusted_step
                               ? end_offset_ + extent->get_byte_count() <= file_bytes
                               : read_extent_records(file_, end_offset_, *extent, buffer, ignore_records);
    if (!is_intact) {
      return;
    }
    end_offset_ += extent->get_byte_count();
    ++initial_step_count_;
  }
}

void PartFile::append(std::span<const std::byte> bytes) {
  file_.write_at(end_offset_, bytes);
  end_offset_ += bytes.size();
}

void PartFile::sync() {
  file_.sync();
  if (!is_path_durable_) {
    File::open_for_reading(directory_).sync();
    is_path_durable_ = true;
  }
}

}  // namespace rankscan::replay
