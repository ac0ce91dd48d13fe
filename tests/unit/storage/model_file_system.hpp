// A file system in memory that promises no more than Linux does: data is durable after an fsync of the file, a name
// after an fsync of its directory, and a failed fsync leaves pages readable that will never reach the disk.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <random>
#include <set>
#include <shared_mutex>

#include "storage/io/file_system.hpp"

namespace rankscan::test {

class ModelDisk {
 public:
  ModelDisk();

  // The disk after a power loss now. Without `random` all that is not durable is lost, and with it any subset.
  [[nodiscard]] std::shared_ptr<ModelDisk> copy_after_power_loss(std::mt19937_64* random);
  // A disk to which the files have just been copied, so that nothing on it is durable.
  [[nodiscard]] std::shared_ptr<ModelDisk> copy_without_sync();
  // The paths and contents of all regular files.
  [[nodiscard]] std::map<std::string, std::vector<std::byte>> read_files();
  [[nodiscard]] std::vector<std::string> list_paths(std::string_view prefix);
  // Changes a file durably, as another program or a defect would.
  void edit_file(const std::string& path, const std::function<void(std::vector<std::byte>&)>& edit);
  // True if edit_file() has shortened the file since clear_truncated_paths().
  [[nodiscard]] bool was_truncated(const std::string& path);
  void clear_truncated_paths();
  // Inverts a durable byte, and leaves the page cache unchanged.
  void corrupt_device(const std::string& path, std::size_t offset);
  // Lets every read of the file, or every operation that looks it up, fail with `error`.
  void fail_reads(const std::string& path, int error);
  void fail_lookups(const std::string& path, int error);
  void remove_file(const std::string& path);
  // The device drops the write of the file's dirty page at `offset`, and reports no error.
  void lose_write(const std::string& path, std::size_t offset);
  // The kernel's write-back of the file's dirty page at `offset` fails, and the next fsync reports that.
  void fail_writeback(const std::string& path, std::size_t offset);

  std::atomic<bool> is_damaged = false;  // Set by each method above that damages a file.
  bool has_direct_io = true;       // A direct read returns what the device has been sent, which need not be durable.
  bool has_directory_sync = true;  // Otherwise an fsync of a directory gives EINVAL, and names are durable at once.

 private:
  friend class ModelFileSystem;

  struct Inode {
    std::uint64_t number = 0;
    bool is_directory = false;
    const void* creator = nullptr;
    std::vector<std::byte> cached_bytes;
    std::vector<std::byte> durable_bytes;
    std::set<std::size_t> dirty_pages;
    std::uint64_t change_count = 0;
    int read_error = 0;
    int lookup_error = 0;
    int writeback_error = 0;

    void write_back_page(std::size_t page);
    [[nodiscard]] std::vector<std::byte> read_device(std::size_t offset, std::size_t byte_count) const;
  };
  using Names = std::map<std::string, std::shared_ptr<Inode>>;

  std::mutex mutex_;
  std::uint64_t inode_count_ = 0;
  Names names_;
  Names durable_names_;
  std::set<std::string> truncated_paths_;
};

// One process's view of a disk. It fails the test if the process removes a file of another, or renames one
// other than the manifest of a superseded run.
class ModelFileSystem final : public storage::FileSystem {
 public:
  explicit ModelFileSystem(std::shared_ptr<ModelDisk> disk) : disk_(std::move(disk)) {}

  // Runs before each operation. It may block, and returns 0 or an errno with which the operation fails.
  std::function<int()> before_operation = [] { return 0; };
  // No operation has an effect any more, except for a part of an append that has begun.
  std::atomic<bool> is_killed = false;

  Result open_for_reading(const std::string& path) override;
  Result create_file(const std::string& path) override;
  Result open_for_appending(const std::string& path) override { return open_for_reading(path); }
  bool is_network_file_system(const std::string& /*path*/) override { return false; }
  void close_file(int descriptor) noexcept override;
  Result read_at(int descriptor, std::uint64_t offset, std::span<std::byte> buffer) override;
  Result append(int descriptor, std::span<const std::byte> bytes) override;
  Result set_direct_io(int descriptor, bool is_enabled) override;
  Result start_writeback(int descriptor, std::uint64_t offset, std::uint64_t byte_count) override;
  Result sync_file(int descriptor) override;
  Result drop_cached_pages(int descriptor) override;
  Result read_status(const std::string& path, storage::FileStatus& status) override;
  Result list_directory(const std::string& path, std::vector<std::string>& names) override;
  Result create_directory(const std::string& path) override;
  Result rename_exclusively(const std::string& old_path, const std::string& new_path) override;
  Result rename_file(const std::string& old_path, const std::string& new_path) override;
  Result remove_file(const std::string& path) override;

  // After is_killed is set: returns once the operations that it interrupts have had their effect.
  void wait_for_exit() { const std::scoped_lock lock(operation_mutex_); }

 private:
  // Calls `operation` under the disk's lock, or `on_fault` if the operation fails or the process is killed in it.
  // The argument of `on_fault` is the errno of before_operation, which is 0 for a kill.
  Result run_operation(
      const std::function<Result()>& operation, const std::function<void(int)>& on_fault = [](int) {});
  Result create_inode(const std::string& path, bool is_directory);
  Result move_inode(const std::string& old_path, const std::string& new_path);
  Result open_inode(const std::string& path);

  std::shared_ptr<ModelDisk> disk_;
  std::vector<std::shared_ptr<ModelDisk::Inode>> descriptors_;
  std::set<int> direct_descriptors_;
  std::shared_mutex operation_mutex_;
};

}  // namespace rankscan::test
