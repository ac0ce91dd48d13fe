#include "system/holder_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <filesystem>

#include "base/field_codec.hpp"
#include "system/file_io.hpp"
#include "system/system_error.hpp"

namespace rankscan {
namespace {

constexpr const char* kFileName = "rankscan-holders";
constexpr std::string_view kRemedy =
    "run the job again with output.resume, and without omitting that loop, to recompute it";

// An interrupted write ends at a page boundary, so the next frame is aligned too.
constexpr std::size_t kFrameAlignment = 8;

struct FrameHeader {
  std::uint64_t marker = 0x5245444C4F485352;  // "RSHOLDER"
  std::uint64_t payload_bytes = 0;
  std::uint64_t checksum = 0;
};

std::size_t get_frame_bytes(std::size_t payload_bytes) {
  return sizeof(FrameHeader) + align_holder_frame(payload_bytes);
}

// Returns nullopt unless `bytes` begins with an intact frame.
std::optional<Bytes> read_payload(Bytes bytes) {
  FieldReader reader(bytes);
  FrameHeader header;
  if (!reader.read(header) || header.marker != FrameHeader().marker || header.payload_bytes > bytes.size() ||
      get_frame_bytes(header.payload_bytes) > bytes.size()) {
    return std::nullopt;
  }
  const Bytes payload = reader.get_remaining_bytes().first(header.payload_bytes);
  return XXH3_64bits(payload.data(), payload.size()) == header.checksum ? std::optional(payload) : std::nullopt;
}

// The path contains a process id, which another process may have by now.
bool is_holder_file(const std::string& path) {
  std::error_code error;
  return std::filesystem::read_symlink(path, error).string().starts_with(fmt::format("/memfd:{}", kFileName));
}

FileDescriptor open_holder_file(const std::string& path, int flags) {
  if (!is_holder_file(path)) throw_system_error(StatusCode::kResourceExhausted, ENOENT, "cannot open " + path);
  return FileDescriptor(check_system_call(::open(path.c_str(), flags | O_CLOEXEC), "open RANKSCAN_HOLDER_FILE"));
}

void check_transfer(file_io::Result result, std::size_t expected_bytes) {
  if (std::cmp_equal(result, expected_bytes)) return;
  throw_system_error(StatusCode::kResourceExhausted, result < 0 ? static_cast<int>(-result) : ENOSPC,
                     "cannot access RANKSCAN_HOLDER_FILE");
}

}  // namespace

// Some file systems derive f_fsid from the device, or have none. The root's birth time
// then tells a new one on that device from the old one.
std::uint64_t read_file_system_id(const std::string& root) {
  struct statx status {};
  struct statvfs file_system {};
  if (::statx(AT_FDCWD, root.c_str(), 0, STATX_INO | STATX_BTIME, &status) != 0 ||
      ::statvfs(root.c_str(), &file_system) != 0) {
    return 0;
  }
  if (file_system.f_fsid != 0) status.stx_dev_major = status.stx_dev_minor = 0;
  if ((status.stx_mask & STATX_BTIME) == 0) status.stx_btime = {};
  const std::string text =
      fmt::format("{} {} {} {} {} {}", file_system.f_fsid, status.stx_dev_major, status.stx_dev_minor, status.stx_ino,
                  status.stx_btime.tv_sec, status.stx_btime.tv_nsec);
  return XXH3_64bits(text.data(), text.size());
}

const OutputDirectory* LoopOutput::find_lost_directory() const {
  const auto directory = std::ranges::find(directories, true, &OutputDirectory::is_lost);
  return directory != directories.end() ? &*directory : nullptr;
}

void HolderState::apply_entry(HolderEntry entry) {
  if (auto* const loop = std::get_if<LoopOutput>(&entry)) {
    LoopOutput& stored = loops[loop->loop_id];
    if (stored.recovery_count <= loop->recovery_count) stored = std::move(*loop);
  } else if (const auto* const held = std::get_if<HeldDirectory>(&entry)) {
    held_directories[held->token] = *held;
    revoked_tokens.erase(held->token);
  } else if (const auto* const revoked = std::get_if<RevokedDirectory>(&entry)) {
    held_directories.erase(revoked->token);
    revoked_tokens.insert(revoked->token);
  } else if (const auto* const running = std::get_if<RunningDirectory>(&entry)) {
    running_paths.erase(running->path);
    if (running->is_open) running_paths.insert(running->path);
  } else if (const auto* const retained = std::get_if<RetainedLoop>(&entry)) {
    retained_loop_ids.insert(retained->loop_id);
  } else {
    disk_loss = std::get<DiskLoss>(entry);
  }
}

std::size_t HolderState::apply_frames(Bytes bytes) {
  std::size_t end_offset = 0;
  for (std::size_t offset = 0; offset < bytes.size();) {
    const std::optional<Bytes> payload = read_payload(bytes.subspan(offset));
    offset += payload ? get_frame_bytes(payload->size()) : kFrameAlignment;
    if (!payload) continue;
    std::optional<std::vector<HolderEntry>> entries = decode_fields<std::vector<HolderEntry>>(*payload);
    for (HolderEntry& entry : entries.value()) apply_entry(std::move(entry));
    end_offset = offset;
  }
  return end_offset;
}

bool HolderState::has_lost_own_directory() const {
  for (const auto& [loop_id, loop] : loops) {
    for (const OutputDirectory& directory : loop.directories) {
      if (directory.is_lost && revoked_tokens.contains(directory.token)) return true;
    }
  }
  return disk_loss.has_value();
}

std::vector<HeldDirectory> HolderState::list_unshared_directories() const {
  std::vector<HeldDirectory> directories;
  for (const auto& [loop_id, loop] : loops) {
    for (const OutputDirectory& directory : loop.directories) {
      const auto held = held_directories.find(directory.token);
      if (held != held_directories.end() && !held->second.is_shared) directories.push_back(held->second);
    }
  }
  return directories;
}

FileDescriptor HolderFile::create_file() {
  return FileDescriptor(check_system_call(::memfd_create(kFileName, MFD_CLOEXEC), "create the holder file"));
}

std::string HolderFile::get_path(pid_t launcher, const FileDescriptor& file) {
  return fmt::format("/proc/{}/fd/{}", launcher, file.get());
}

HolderFile::HolderFile(std::string path) : path_(is_holder_file(path) ? std::move(path) : "") {}

// errno does not tell the two causes apart, because /proc/PID/fd of an exited process belongs to root.
bool HolderFile::is_orphaned() const {
  return is_shared() && !is_holder_file(path_) && ::geteuid() == user_id_ && ::getegid() == group_id_ &&
         ::access("/proc/self", F_OK) == 0;
}

bool HolderFile::has_entries() const {
  const std::scoped_lock lock(mutex_);
  return !state_.loops.empty() || get_byte_count() > 0;
}

void HolderFile::append_entries(std::span<const HolderEntry> entries) {
  if (entries.empty()) return;
  if (!is_shared()) {
    const std::scoped_lock lock(mutex_);
    for (const HolderEntry& entry : entries) state_.apply_entry(entry);
    return;
  }
  const std::vector<std::byte> payload = encode_fields(std::vector(entries.begin(), entries.end()));
  std::vector<std::byte> frame = encode_fields(
      FrameHeader{.payload_bytes = payload.size(), .checksum = XXH3_64bits(payload.data(), payload.size())});
  frame.resize(get_frame_bytes(payload.size()));
  std::ranges::copy(payload, frame.begin() + sizeof(FrameHeader));
  check_transfer(file_io::write_next(open_holder_file(path_, O_WRONLY | O_APPEND).get(), frame), frame.size());
}

HolderState HolderFile::load_state() {
  const std::scoped_lock lock(mutex_);
  load_new_entries();
  return state_;
}

std::optional<LoopOutput> HolderFile::find_loop(std::uint64_t loop_id) {
  const std::scoped_lock lock(mutex_);
  load_new_entries();
  const auto entry = state_.loops.find(loop_id);
  return entry != state_.loops.end() ? std::optional(entry->second) : std::nullopt;
}

bool HolderFile::is_loop_retained(std::uint64_t loop_id) {
  const std::scoped_lock lock(mutex_);
  load_new_entries();
  return state_.retained_loop_ids.contains(loop_id);
}

std::size_t HolderFile::get_byte_count() const {
  std::error_code error;
  const std::uintmax_t byte_count = std::filesystem::file_size(path_, error);
  return error ? 0 : byte_count;
}

std::vector<std::byte> HolderFile::read_bytes(std::size_t offset) const {
  std::vector<std::byte> bytes(std::max(get_byte_count(), offset) - offset);
  if (!bytes.empty()) {
    check_transfer(file_io::read_at(open_holder_file(path_, O_RDONLY).get(), offset, bytes), bytes.size());
  }
  return bytes;
}

void HolderFile::load_new_entries() { loaded_bytes_ += state_.apply_frames(read_bytes(loaded_bytes_)); }

std::size_t align_holder_frame(std::size_t offset) {
  return (offset + kFrameAlignment - 1) / kFrameAlignment * kFrameAlignment;
}

std::string describe_lost_output(const std::string& loop_name, const OutputDirectory& directory) {
  return fmt::format(
      "the output of {} is incomplete on the remaining hosts, because the host with {}, the output directory of rank "
      "{}, has left the job or lost its disk; {}",
      loop_name, directory.path, directory.first_rank, kRemedy);
}

std::string describe_disk_loss(const DiskLoss& loss) {
  return fmt::format(
      "the output of a finished step loop is incomplete, because the file system with its directory {} was unmounted "
      "or replaced; {}",
      loss.path, kRemedy);
}

std::optional<std::string> find_lost_output(const HolderState& state, std::span<const int> ranks) {
  if (state.disk_loss) return describe_disk_loss(*state.disk_loss);
  for (const auto& [loop_id, loop] : state.loops) {
    const OutputDirectory* const directory = loop.find_lost_directory();
    if (directory != nullptr && (!loop.owner_rank || std::ranges::count(ranks, *loop.owner_rank) > 0)) {
      return describe_lost_output("a finished step loop", *directory);
    }
  }
  return std::nullopt;
}

}  // namespace rankscan
