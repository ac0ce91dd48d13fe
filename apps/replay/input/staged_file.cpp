#include "replay/input/staged_file.hpp"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/param.h>
#include <sys/stat.h>
#include <unistd.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <chrono>
#include <functional>
#include <set>
#include <vector>

#include "system/file.hpp"
#include "system/io_deadline.hpp"
#include "system/random_id.hpp"

namespace rankscan::replay {
namespace {

namespace fs = std::filesystem;

// A staged file's name is its owner's identifier and a random one. A receipt's name continues with ".HASH-JOB".
constexpr std::size_t kNameLength = 32;
// Killed owners leave their receipts behind. A live owner without its receipt can only fail needlessly.
constexpr std::chrono::days kReceiptLifetime{7};

struct stat read_attributes(const fs::path& path) {
  struct stat attributes {};
  if (::stat(path.c_str(), &attributes) != 0) throw std::system_error(errno, std::generic_category(), path.string());
  return attributes;
}

// Users cannot replace each other's files in a directory such as /tmp, so they must not share staged files there.
bool has_sticky_parent(const fs::path& path) { return (read_attributes(path.parent_path()).st_mode & S_ISVTX) != 0; }

fs::path get_staging_directory(const fs::path& target_path) {
  const std::string name = target_path.filename();
  const std::uint64_t seed = has_sticky_parent(target_path) ? ::geteuid() : 0;
  return target_path.parent_path() /
         fmt::format(".rankscan-{:016x}", XXH3_64bits_withSeed(name.data(), name.size(), seed));
}

// Whoever may write to the parent may also list and change the new directory, as far as the file system permits.
void create_staging_directory(const fs::path& directory) {
  if (::mkdir(directory.c_str(), S_IRWXU) != 0) {
    const int error = errno;
    // sshfs reports EPERM if another host has just created the directory.
    if (error == EEXIST || (error == EPERM && fs::is_directory(directory))) return;
    throw std::system_error(error, std::generic_category(), "cannot create " + directory.string());
  }
  const struct stat parent = read_attributes(directory.parent_path());
  if ((parent.st_mode & S_ISVTX) != 0) return;
  const FileDescriptor descriptor(::open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_NOFOLLOW | O_CLOEXEC));
  std::ignore = ::fchmod(descriptor.get(), S_IRWXU | ((parent.st_mode & S_IWGRP) != 0 ? S_IRWXG : 0) |
                                               ((parent.st_mode & S_IWOTH) != 0 ? S_IRWXO : 0));
  std::ignore = ::fchown(descriptor.get(), ::geteuid() == 0 ? parent.st_uid : static_cast<uid_t>(-1), parent.st_gid);
}

// A file system can map user identifiers, so `own_file` shows that of this process.
void check_directory_owner(const fs::path& directory, const fs::path& own_file) {
  struct stat attributes {};
  if (::lstat(directory.c_str(), &attributes) != 0) return;
  if (!S_ISDIR(attributes.st_mode) ||
      (has_sticky_parent(directory) && attributes.st_uid != read_attributes(own_file).st_uid)) {
    throw std::system_error(EEXIST, std::generic_category(), directory.string() + " is not a directory of this user");
  }
}

// Returns the names of the staged files and of the receipts. The lookup of one name could be answered from an NFS
// client's cache, which opening the directory revalidates.
std::vector<std::string> list_entries(const fs::path& directory) {
  std::vector<std::string> names;
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator(); entry.increment(error)) {
    if (entry->path().stem().native().size() == kNameLength) names.push_back(entry->path().filename());
  }
  if (error && !is_missing_file_error(error)) throw fs::filesystem_error("cannot list", directory, error);
  return names;
}

// `try_change` returns false for an entry that is missing. Another host has then renamed it, so the directory is listed
// again; that listing also omits the work that this host need not repeat. A file system such as sshfs may answer from
// a cache, so a missing entry is skipped from then on.
void change_all_entries(const fs::path& directory, const std::function<bool(const std::string&)>& try_change) {
  std::set<std::string> missing_names;
  const auto is_done = [&](const std::string& name) {
    return missing_names.contains(name) || try_change(name) || !missing_names.insert(name).second;
  };
  while (!std::ranges::all_of(list_entries(directory), is_done)) {
  }
}

// If this user may not give the file that group, the group that it has instead gets no more rights than other users.
void copy_access_rights(const fs::path& source, const fs::path& destination) {
  struct stat attributes {};
  if (::stat(source.c_str(), &attributes) != 0) return;
  mode_t mode = attributes.st_mode & ALLPERMS;
  const bool has_group = ::chown(destination.c_str(), static_cast<uid_t>(-1), attributes.st_gid) == 0 ||
                         read_attributes(destination).st_gid == attributes.st_gid;
  if (!has_group) mode &= ~static_cast<mode_t>(S_IRWXG) | (mode & S_IRWXO) << 3U;
  fs::permissions(destination, static_cast<fs::perms>(mode));
}

std::string format_hash_field(std::uint64_t text_hash) { return fmt::format(".{:016x}-", text_hash); }

}  // namespace

// NFS reports ESTALE for a file that another client has removed.
bool is_missing_file_error(const std::error_code& error) { return error.value() == ENOENT || error.value() == ESTALE; }

bool try_rename(const fs::path& source, const fs::path& destination) {
  const WatchedOperation operation("rename", source);
  std::error_code error;
  fs::rename(source, destination, error);
  if (error && !is_missing_file_error(error)) throw fs::filesystem_error("cannot rename", source, destination, error);
  return !error;
}

fs::path resolve_symbolic_links(const fs::path& path) {
  fs::path target_path = fs::weakly_canonical(fs::absolute(path));
  for (int link_count = 0; fs::is_symlink(target_path); ++link_count) {
    if (link_count == MAXSYMLINKS) throw std::system_error(ELOOP, std::generic_category(), path.string());
    target_path = fs::weakly_canonical(target_path.parent_path() / fs::read_symlink(target_path));
  }
  return target_path;
}

fs::path create_sibling_file(const fs::path& target_path) {
  fs::path path = target_path.parent_path() / fmt::format(".rankscan-{:016x}.tmp", generate_random_id());
  try {
    std::ignore = File::create_new(path);
  } catch (const std::system_error& error) {
    throw std::system_error(error.code(), "cannot create a temporary file beside " + target_path.string());
  }
  return path;
}

StagedFile::StagedFile(const fs::path& target_path, std::uint64_t owner_id)
    : target_path_(resolve_symbolic_links(target_path)) {
  // It inherits the group and the access control list that the target's directory gives to a new file.
  const fs::path sibling_path = create_sibling_file(target_path_);
  try {
    const fs::path directory = get_staging_directory(target_path_);
    path_ = directory / fmt::format("{:016x}{:016x}", owner_id, generate_random_id());
    // Another owner may remove the directory while it is empty.
    do {
      create_staging_directory(directory);
      check_directory_owner(directory, sibling_path);
    } while (!try_rename(sibling_path, path_) && fs::exists(sibling_path));
  } catch (...) {
    std::error_code ignored;
    fs::remove(sibling_path, ignored);
    throw;
  }
}

bool StagedFile::try_publish(std::string_view text) const {
  try {
    File file = File::open_stream(path_);  // It does not create a file.
    copy_access_rights(target_path_, path_);
    file.write_next(std::as_bytes(std::span(text)));
    file.sync();
  } catch (const std::system_error& error) {
    if (is_missing_file_error(error.code())) return false;
    throw;
  }
  if (!try_rename(path_, target_path_)) return false;
  sync_parent_directory(target_path_);
  return true;
}

void StagedFile::revoke_all_files(std::uint64_t text_hash, std::uint64_t job_id) const {
  const fs::path directory = path_.parent_path();
  const std::string suffix = fmt::format("{}{:016x}", format_hash_field(text_hash), job_id);
  const fs::file_time_type expiry_time = fs::file_time_type::clock::now() - kReceiptLifetime;
  const auto try_revoke = [&](const std::string& name) {
    if (name.ends_with(suffix)) return true;
    std::error_code error;
    if (name.size() > kNameLength && fs::last_write_time(directory / name, error) < expiry_time && !error) {
      return fs::remove(directory / name);
    }
    return try_rename(directory / name, directory / (name.substr(0, kNameLength) + suffix));
  };
  change_all_entries(directory, try_revoke);
}

bool StagedFile::is_staged() const {
  return std::ranges::count(list_entries(path_.parent_path()), path_.filename().native()) != 0;
}

bool StagedFile::has_receipt(std::uint64_t text_hash) const {
  const std::string prefix = path_.filename().native() + format_hash_field(text_hash);
  return std::ranges::any_of(list_entries(path_.parent_path()),
                             [&](const std::string& name) { return name.starts_with(prefix); });
}

std::vector<std::uint64_t> StagedFile::list_receipt_job_ids(std::uint64_t text_hash) const {
  const std::string hash_field = format_hash_field(text_hash);
  std::vector<std::uint64_t> job_ids;
  for (const std::string& name : list_entries(path_.parent_path())) {
    if (name.compare(kNameLength, hash_field.size(), hash_field) != 0) continue;
    std::from_chars(name.data() + kNameLength + hash_field.size(), name.data() + name.size(), job_ids.emplace_back(),
                    16);
  }
  return job_ids;
}

void remove_staged_files(const fs::path& target_path, std::uint64_t owner_id) {
  const fs::path directory = get_staging_directory(resolve_symbolic_links(target_path));
  const std::string prefix = fmt::format("{:016x}", owner_id);
  const auto try_remove = [&](const std::string& name) {
    return !name.starts_with(prefix) || fs::remove(directory / name);
  };
  change_all_entries(directory, try_remove);
  ::rmdir(directory.c_str());
}

}  // namespace rankscan::replay
