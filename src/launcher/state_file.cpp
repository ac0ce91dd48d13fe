#include "launcher/state_file.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <xxhash.h>

#include <fstream>
#include <sstream>
#include <thread>

#include "agent/supervisor/signal_source.hpp"
#include "base/duration.hpp"
#include "launcher/file_id.hpp"
#include "system/clock.hpp"
#include "system/diagnostic.hpp"
#include "system/file_io.hpp"
#include "system/probe_process.hpp"
#include "system/system_error.hpp"
#include "transport/sodium_support.hpp"

namespace rankscan::launcher {
namespace {

namespace fs = std::filesystem;

// Increase it with each change to StoredState, or to the encoding of protocol::DurableState. All earlier
// versions stay readable, so mark the changed fields with mark_added_in or RemovedField.
constexpr std::uint64_t kFormatVersion = 5;
// The agent of a killed launcher holds the lock until it has exited too.
constexpr Nanoseconds kLockTimeoutNs = 1'000'000'000;
constexpr std::chrono::milliseconds kLockRetryInterval(10);
// A host that has missed the end of a job can learn it from another host's file for this long.
constexpr std::chrono::days kRetentionPeriod(7);

// The same in all versions.
struct FileHeader {
  std::array<char, 8> magic = {'R', 'S', 'C', 'N', 'H', 'O', 'S', 'T'};
  std::uint64_t version = kFormatVersion;
  std::uint64_t checksum = 0;  // Of the rest of the file, with `version` as the seed.
};

struct StoredState {
  FileId file_id;
  FileId lock_file_id;  // If the lock file was deleted, the writer may still be running.
  protocol::DurableState state;

  static auto get_fields(auto& self) { return std::tie(self.file_id, self.lock_file_id, self.state); }
};

// If `directory` is given, it is the parent of `path`.
FileDescriptor open_file(const fs::path& path, int flags, int directory = AT_FDCWD) {
  const fs::path name = directory == AT_FDCWD ? path : path.filename();
  const auto open_name = [&] { return ::openat(directory, name.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR); };
  return FileDescriptor(check_result(file_io::retry_on_interrupt(open_name), "open", path));
}

void sync_directory(const fs::path& path) {
  check_result(file_io::sync_file(open_file(path, O_RDONLY | O_DIRECTORY).get()), "synchronize", path);
}

// A file is durable only if the entries of all its ancestors are.
void create_durable_directory(const fs::path& path) {
  if (std::error_code error; fs::is_directory(path, error)) return;
  create_durable_directory(path.parent_path());
  if (::mkdir(path.c_str(), S_IRWXU) != 0 && errno != EEXIST) check_result(-errno, "create", path);
  sync_directory(path.parent_path());
}

// Throws Error if creating `directory`, or a file in it, blocks for `timeout_ns`. It also throws for a pending
// termination signal, which ends the process once the launcher's SignalSource is gone.
void check_directory_responds(const fs::path& directory, Nanoseconds timeout_ns) {
  const auto create_file = [&] {
    create_durable_directory(directory);
    open_file(directory, O_TMPFILE | O_WRONLY);
  };
  if (run_probe_process(create_file, timeout_ns, agent::is_termination_signal_pending)) return;
  const std::string duration = agent::is_termination_signal_pending()
                                   ? "until a termination signal"
                                   : fmt::format("for {} (--recover-timeout)", format_duration(timeout_ns));
  throw Error(StatusCode::kUnavailable,
              fmt::format("the state directory '{}' has blocked {}", directory.string(), duration));
}

// A keyed hash, which reveals nothing about the key.
std::string make_job_name(int node_count, const std::string& rendezvous_name, const protocol::Key& key) {
  const std::string job = fmt::format("rankscan state file {} {}", node_count, rendezvous_name);
  std::array<unsigned char, crypto_generichash_BYTES_MIN> hash{};
  transport::initialize_sodium();
  ::crypto_generichash(hash.data(), hash.size(), reinterpret_cast<const unsigned char*>(job.data()), job.size(),
                       key.data(), key.size());
  return fmt::format("{:02x}", fmt::join(hash, ""));
}

bool is_job_name(const std::string& name) {
  return name.size() == std::size_t{2} * crypto_generichash_BYTES_MIN &&
         name.find_first_not_of("0123456789abcdef") == std::string::npos;
}

// Returns a closed descriptor if another process holds the lock until `deadline`.
FileDescriptor try_lock_file(const fs::path& path, Nanoseconds deadline) {
  FileDescriptor file = open_file(path, O_RDWR | O_CREAT | O_NOFOLLOW);
  while (::flock(file.get(), LOCK_EX | LOCK_NB) != 0) {
    if (errno != EWOULDBLOCK) check_result(-errno, "lock", path);
    if (get_monotonic_time() >= deadline) return {};
    std::this_thread::sleep_for(kLockRetryInterval);
  }
  return file;
}

fs::path replace_extension(fs::path path, const char* extension) { return path.replace_extension(extension); }

fs::path make_state_path(const std::string& path_prefix, int index) {
  return index == 0 ? path_prefix + ".state" : fmt::format("{}.{}.state", path_prefix, index);
}

// Up to format version 2, the names in a --state-directory omitted the rendezvous. A rename preserves the votes.
void rename_earlier_files(const std::string& earlier_prefix, const std::string& path_prefix) {
  for (int index = 0;; ++index) {
    const fs::path earlier_path = make_state_path(earlier_prefix, index);
    const fs::path path = make_state_path(path_prefix, index);
    const fs::path lock_path = replace_extension(earlier_path, "lock");
    if (!fs::exists(earlier_path) && !fs::exists(lock_path)) return;
    const FileDescriptor lock = try_lock_file(lock_path, 0);
    if (!lock.is_open() || !fs::exists(earlier_path) || fs::exists(path)) continue;
    fs::rename(earlier_path, path);
    fs::rename(lock_path, replace_extension(path, "lock"));
  }
}

struct FileContents {
  std::uint64_t version = kFormatVersion;
  std::optional<StoredState> stored;  // Absent if the file is damaged or unreadable, or has a later version.
};

std::vector<std::byte> read_file(const fs::path& path) {
  std::ostringstream contents;
  contents << std::ifstream(path, std::ios::binary).rdbuf();
  const Bytes bytes = std::as_bytes(std::span(contents.view()));
  return {bytes.begin(), bytes.end()};
}

FileContents read_state_file(const fs::path& path) {
  const std::vector<std::byte> contents = read_file(path);
  FieldReader reader(contents);
  FileHeader header;
  if (!reader.read(header) || header.magic != FileHeader().magic) return {};
  const Bytes body = reader.get_remaining_bytes();
  if (header.checksum != XXH3_64bits_withSeed(body.data(), body.size(), header.version)) return {};
  return {header.version,
          header.version <= kFormatVersion ? decode_fields<StoredState>(body, header.version) : std::nullopt};
}

// A state that still has a membership never expires, because its job may be running.
void remove_file_if_expired(const fs::path& lock_path) {
  const fs::path path = replace_extension(lock_path, "state");
  const auto is_old = [&] {
    return fs::last_write_time(fs::exists(path) ? path : lock_path) + kRetentionPeriod <
           fs::file_time_type::clock::now();
  };
  // A lock on a recent file could delay the launcher that is about to use it.
  if (!is_old()) return;
  const FileDescriptor lock = try_lock_file(lock_path, 0);
  if (!lock.is_open() || !is_old()) return;
  if (fs::exists(path)) {
    const std::optional<StoredState> stored = read_state_file(path).stored;
    if (!stored || stored->state.membership) return;
  }
  for (const char* extension : {"tmp", "completed", "outputs", "sets", "state", "lock"})
    fs::remove(replace_extension(lock_path, extension));
}

// Each key and each rendezvous has files of its own, so a scheduler's jobs would otherwise use up the inode quota.
void remove_expired_files(const fs::path& directory) {
  std::error_code error;
  for (fs::directory_iterator entry(directory, error); entry != fs::directory_iterator(); entry.increment(error)) {
    try {
      if (entry->path().extension() == ".lock" && is_job_name(entry->path().stem().stem())) {
        remove_file_if_expired(entry->path());
      }
    } catch (const std::system_error&) {
      continue;  // Another launcher has removed the file, or it belongs to another user.
    }
  }
}

}  // namespace

fs::path find_state_directory(const job::LaunchOptions& options, const job::Environment& environment) {
  if (!options.state_directory.empty()) return fs::absolute(options.state_directory);
  // The XDG Base Directory Specification says to ignore a relative path.
  if (const fs::path base = environment("XDG_STATE_HOME").value_or(""); base.is_absolute()) return base / "rankscan";
  const fs::path home = environment("HOME").value_or("");
  return home.is_absolute() ? home / ".local/state/rankscan" : fs::path();
}

StateFile::StateFile(const fs::path& directory, const job::LaunchOptions& options, const protocol::Key& key)
    : is_new_job_forced_(options.is_new_job_forced) {
  if (directory.empty()) {
    warn_once("neither XDG_STATE_HOME nor HOME is set");
    return;
  }
  // On a shared file system, hosts then neither list nor contend for the entries of the others.
  const fs::path role_directory = directory / (options.is_spare ? "spare" : fmt::format("node-{}", options.node_rank));
  check_directory_responds(role_directory, job::get_recover_timeout(options, true));
  try {
    create_durable_directory(role_directory);
    directory_ = open_file(role_directory, O_RDONLY | O_DIRECTORY);
    const std::string path_prefix =
        role_directory / make_job_name(options.node_count, job::split_rendezvous(options.rendezvous).front(), key);
    if (!options.state_directory.empty()) {
      rename_earlier_files(role_directory / make_job_name(options.node_count, "", key), path_prefix);
    }
    lock_free_file(path_prefix, options);
    remove_expired_files(role_directory);
  } catch (const std::system_error& error) {
    warn_once(error.what());
  }
}

// Each file is a voter of its own, so it does not matter which launcher gets which.
void StateFile::lock_free_file(const std::string& path_prefix, const job::LaunchOptions& options) {
  const Nanoseconds deadline = get_monotonic_time() + kLockTimeoutNs;
  for (int index = 0;; ++index) {
    path_ = make_state_path(path_prefix, index);
    lock_ = try_lock_file(replace_extension(path_, "lock"), deadline);
    if (lock_.is_open()) return;
    if (!options.is_spare && !options.state_directory.empty()) {
      throw Error(StatusCode::kUnavailable,
                  fmt::format("--state-directory '{}' is locked by another launcher with --node-rank {} of this job",
                              options.state_directory, options.node_rank));
    }
  }
}

protocol::DurableState StateFile::load_state() const {
  if (std::error_code error; !fs::exists(path_, error)) return {};
  auto [version, stored] = read_state_file(path_);
  if (version > kFormatVersion) {
    if (is_new_job_forced_) return {};
    throw Error(
        StatusCode::kInvalidArgument,
        fmt::format("the state file '{}' has format version {}, expected at most {}; use the rankscan that wrote it, "
                    "or --force-new-job if its job no longer runs",
                    path_.string(), version, kFormatVersion));
  }
  if (!stored) {
    print_diagnostic(fmt::format(
        "warning: the state file '{}' is damaged or unreadable, so this host starts without it", path_.string()));
    return {};
  }
  const bool is_copy =
      !has_file_id(open_file(path_, O_RDONLY), stored->file_id, path_) || is_superseded(stored->file_id, lock_);
  if (is_copy) {
    print_diagnostic(
        fmt::format("warning: the state file '{}' is a copy, so this host has no vote until a majority of "
                    "the job's hosts admits it",
                    path_.string()));
  }
  if (is_copy || !lock_.is_open() || stored->lock_file_id != read_lock_file_id(lock_, stored->file_id, path_))
    stored->state.revoke_votes();
  return std::move(stored->state);
}

fs::path StateFile::get_set_registry_path() const {
  return lock_.is_open() ? replace_extension(path_, "sets") : fs::path();
}

bool StateFile::store_state(Bytes encoded_state) {
  if (!lock_.is_open()) return true;
  try {
    replace_file(encoded_state);
    return true;
  } catch (const std::system_error& error) {
    warn_once(error.what());
  }
  return remove_file();
}

void StateFile::replace_file(Bytes encoded_state) const {
  const fs::path temporary_path = replace_extension(path_, "tmp");
  const int directory = directory_.get();
  ::unlinkat(directory, temporary_path.filename().c_str(), 0);
  const FileDescriptor file = open_file(temporary_path, O_WRONLY | O_CREAT | O_EXCL, directory);
  const FileId file_id = assign_file_id(file, temporary_path);
  std::vector<std::byte> body = encode_fields(std::array{file_id, read_lock_file_id(lock_, file_id, path_)});
  body.insert(body.end(), encoded_state.begin(), encoded_state.end());
  std::vector<std::byte> contents =
      encode_fields(FileHeader{.checksum = XXH3_64bits_withSeed(body.data(), body.size(), kFormatVersion)});
  contents.insert(contents.end(), body.begin(), body.end());
  for (Bytes remaining = contents; !remaining.empty();) {
    remaining = remaining.subspan(check_result(file_io::write_next(file.get(), remaining), "write", temporary_path));
  }
  check_result(file_io::sync_file(file.get()), "synchronize", temporary_path);
  restore_file_id(file, file_id);
  if (::renameat(directory, temporary_path.filename().c_str(), directory, path_.filename().c_str()) != 0) {
    check_result(-errno, "replace", path_);
  }
  check_result(file_io::sync_file(directory), "synchronize", path_.parent_path());
  record_latest_file_id(lock_, file_id);
}

bool StateFile::remove_file() const {
  // unlinkat fails on a read-only file system even if the file is absent, so the lookup decides.
  const fs::path name = path_.filename();
  ::unlinkat(directory_.get(), name.c_str(), 0);
  if (::faccessat(directory_.get(), name.c_str(), F_OK, 0) == 0) return false;
  // NFS reports ESTALE for a directory that another client has deleted.
  return errno == ESTALE || (errno == ENOENT && file_io::sync_file(directory_.get()) == 0);
}

void StateFile::warn_once(std::string_view reason) {
  if (std::exchange(has_warned_, true)) return;
  print_diagnostic(fmt::format(
      "warning: {}; this host keeps its membership state in memory only, unless --state-directory is writable",
      reason));
}

}  // namespace rankscan::launcher
