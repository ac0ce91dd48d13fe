#include "unit/storage/model_file_system.hpp"

#include <gtest/gtest.h>

#include <algorithm>
#include <cerrno>

#include "storage/io/directory.hpp"

namespace rankscan::test {
namespace {

using Result = storage::FileSystem::Result;

// Smaller than a block, so that a power loss tears blocks.
constexpr std::size_t kPageBytes = 1024;

std::string get_parent_path(const std::string& path) {
  return path.substr(0, std::max<std::size_t>(path.rfind('/'), 1));
}

}  // namespace

void ModelDisk::Inode::write_back_page(std::size_t page) {
  const std::size_t begin = page * kPageBytes;
  const std::size_t end = std::min(begin + kPageBytes, cached_bytes.size());
  durable_bytes.resize(std::max(durable_bytes.size(), end));
  std::copy(cached_bytes.data() + begin, cached_bytes.data() + end, durable_bytes.data() + begin);
}

std::vector<std::byte> ModelDisk::Inode::read_device(std::size_t offset, std::size_t byte_count) const {
  const std::size_t end = std::min(offset + byte_count, cached_bytes.size());
  std::vector<std::byte> bytes(end - std::min(offset, end));
  for (std::size_t begin = offset; begin < end; begin += kPageBytes) {
    const std::vector<std::byte>& source = dirty_pages.contains(begin / kPageBytes) ? cached_bytes : durable_bytes;
    if (begin < source.size())
      std::copy_n(&source[begin], std::min({kPageBytes, end - begin, source.size() - begin}), &bytes[begin - offset]);
  }
  return bytes;
}

ModelDisk::ModelDisk() { durable_names_["/"] = names_["/"] = std::make_shared<Inode>(Inode{.is_directory = true}); }

std::shared_ptr<ModelDisk> ModelDisk::copy_after_power_loss(std::mt19937_64* random) {
  const std::scoped_lock lock(mutex_);
  const auto is_written_back = [&] { return random != nullptr && (*random)() % 4 != 0; };
  auto copy = std::make_shared<ModelDisk>();
  copy->has_directory_sync = has_directory_sync;
  copy->has_direct_io = has_direct_io;
  copy->inode_count_ = inode_count_;
  Names all_names = names_;
  all_names.insert(durable_names_.begin(), durable_names_.end());
  for (const auto& entry : all_names) {
    const Names& names = !has_directory_sync || is_written_back() ? names_ : durable_names_;
    if (!names.contains(entry.first) || !copy->names_.contains(get_parent_path(entry.first))) continue;
    auto inode = std::make_shared<Inode>(*names.at(entry.first));
    for (const std::size_t page : std::exchange(inode->dirty_pages, {})) {
      if (is_written_back()) inode->write_back_page(page);
    }
    if (is_written_back()) inode->durable_bytes.resize(inode->cached_bytes.size());
    inode->cached_bytes = inode->durable_bytes;
    copy->names_[entry.first] = inode;
  }
  copy->durable_names_ = copy->names_;
  return copy;
}

std::shared_ptr<ModelDisk> ModelDisk::copy_without_sync() {
  std::shared_ptr<ModelDisk> copy = copy_after_power_loss(nullptr);
  std::erase_if(copy->durable_names_, [](const auto& entry) { return entry.first != "/"; });
  for (const auto& [path, inode] : copy->names_) {
    inode->durable_bytes.clear();
    for (std::size_t page = 0; page * kPageBytes < inode->cached_bytes.size(); ++page) inode->dirty_pages.insert(page);
  }
  return copy;
}

std::map<std::string, std::vector<std::byte>> ModelDisk::read_files() {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, std::vector<std::byte>> files;
  for (const auto& [path, inode] : names_) {
    if (!inode->is_directory) files[path] = inode->cached_bytes;
  }
  return files;
}

std::vector<std::string> ModelDisk::list_paths(std::string_view prefix) {
  const std::scoped_lock lock(mutex_);
  std::vector<std::string> paths;
  for (const auto& entry : names_) {
    if (entry.first.starts_with(prefix)) paths.push_back(entry.first);
  }
  return paths;
}

void ModelDisk::edit_file(const std::string& path, const std::function<void(std::vector<std::byte>&)>& edit) {
  const std::scoped_lock lock(mutex_);
  if (!names_.contains(path)) return;
  Inode& inode = *names_.at(path);
  is_damaged = true;
  const std::size_t byte_count = inode.cached_bytes.size();
  edit(inode.cached_bytes);
  ++inode.change_count;
  if (inode.cached_bytes.size() < byte_count) truncated_paths_.insert(path);
  inode.durable_bytes = inode.cached_bytes;
  inode.dirty_pages.clear();
}

bool ModelDisk::was_truncated(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  return truncated_paths_.contains(path);
}

void ModelDisk::clear_truncated_paths() {
  const std::scoped_lock lock(mutex_);
  truncated_paths_.clear();
}

void ModelDisk::corrupt_device(const std::string& path, std::size_t offset) {
  const std::scoped_lock lock(mutex_);
  is_damaged = true;
  names_.at(path)->durable_bytes.at(offset) ^= std::byte{0xff};
}

void ModelDisk::lose_write(const std::string& path, std::size_t offset) {
  const std::scoped_lock lock(mutex_);
  is_damaged = true;
  names_.at(path)->dirty_pages.erase(offset / kPageBytes);
}

void ModelDisk::fail_writeback(const std::string& path, std::size_t offset) {
  const std::scoped_lock lock(mutex_);
  Inode& inode = *names_.at(path);
  inode.dirty_pages.erase(offset / kPageBytes);
  inode.writeback_error = EIO;
  is_damaged = true;
}

void ModelDisk::fail_reads(const std::string& path, int error) {
  const std::scoped_lock lock(mutex_);
  names_.at(path)->read_error = error;
}

void ModelDisk::fail_lookups(const std::string& path, int error) {
  const std::scoped_lock lock(mutex_);
  is_damaged = true;
  names_.at(path)->lookup_error = error;
}

void ModelDisk::remove_file(const std::string& path) {
  const std::scoped_lock lock(mutex_);
  is_damaged = true;
  names_.erase(path);
  durable_names_.erase(path);
}

Result ModelFileSystem::run_operation(const std::function<Result()>& operation,
                                      const std::function<void(int)>& on_fault) {
  const std::shared_lock operation_lock(operation_mutex_);
  if (is_killed) return -ESRCH;
  const int error = before_operation();
  const std::scoped_lock lock(disk_->mutex_);
  if (error == 0 && !is_killed) return operation();
  on_fault(error);
  return error != 0 ? -error : -ESRCH;
}

Result ModelFileSystem::open_inode(const std::string& path) {
  if (!disk_->names_.contains(path)) return -ENOENT;
  if (const int error = disk_->names_.at(path)->lookup_error; error != 0) return -error;
  descriptors_.push_back(disk_->names_.at(path));
  return std::ssize(descriptors_) - 1;
}

Result ModelFileSystem::create_inode(const std::string& path, bool is_directory) {
  if (disk_->names_.contains(path)) return -EEXIST;
  if (!disk_->names_.contains(get_parent_path(path))) return -ENOENT;
  disk_->names_[path] = std::make_shared<ModelDisk::Inode>(ModelDisk::Inode{++disk_->inode_count_, is_directory, this});
  return 0;
}

Result ModelFileSystem::open_for_reading(const std::string& path) {
  return run_operation([&] { return open_inode(path); });
}

Result ModelFileSystem::create_file(const std::string& path) {
  return run_operation([&] {
    const Result result = create_inode(path, false);
    return result < 0 ? result : open_inode(path);
  });
}

void ModelFileSystem::close_file(int descriptor) noexcept {
  const std::scoped_lock lock(disk_->mutex_);
  descriptors_[descriptor].reset();
}

Result ModelFileSystem::read_at(int descriptor, std::uint64_t offset, std::span<std::byte> buffer) {
  return run_operation([&]() -> Result {
    if (const int error = descriptors_.at(descriptor)->read_error; error != 0) return -error;
    if (direct_descriptors_.contains(descriptor)) {
      if (offset % kDirectIoAlignment != 0 || buffer.size() % kDirectIoAlignment != 0) return -EINVAL;
      const std::vector<std::byte> bytes = descriptors_.at(descriptor)->read_device(offset, buffer.size());
      return std::ranges::copy(bytes, buffer.begin()).out - buffer.begin();
    }
    std::span<const std::byte> bytes = descriptors_.at(descriptor)->cached_bytes;
    bytes = bytes.subspan(std::min<std::size_t>(offset, bytes.size()));
    return std::copy_n(bytes.begin(), std::min(bytes.size(), buffer.size()), buffer.begin()) - buffer.begin();
  });
}

Result ModelFileSystem::append(int descriptor, std::span<const std::byte> bytes) {
  const auto append_prefix = [&](std::ptrdiff_t byte_count) {
    ModelDisk::Inode& inode = *descriptors_.at(descriptor);
    ++inode.change_count;
    const std::size_t first_page = inode.cached_bytes.size() / kPageBytes;
    inode.cached_bytes.insert(inode.cached_bytes.end(), bytes.begin(), bytes.begin() + byte_count);
    for (std::size_t page = first_page; page * kPageBytes < inode.cached_bytes.size(); ++page)
      inode.dirty_pages.insert(page);
    return byte_count;
  };
  return run_operation([&] { return append_prefix(std::ssize(bytes)); },
                       [&](int) { append_prefix(std::ssize(bytes) / 3); });
}

Result ModelFileSystem::set_direct_io(int descriptor, bool is_enabled) {
  const std::scoped_lock lock(disk_->mutex_);
  if (!disk_->has_direct_io) return -EINVAL;
  direct_descriptors_.erase(descriptor);
  if (is_enabled) direct_descriptors_.insert(descriptor);
  return 0;
}

Result ModelFileSystem::start_writeback(int /*descriptor*/, std::uint64_t /*offset*/, std::uint64_t /*byte_count*/) {
  return run_operation([] { return 0; });
}

Result ModelFileSystem::sync_file(int descriptor) {
  const auto sync_inode = [&] {
    const std::shared_ptr<ModelDisk::Inode>& inode = descriptors_.at(descriptor);
    if (inode->is_directory && !disk_->has_directory_sync) return -EINVAL;
    for (const std::size_t page : std::exchange(inode->dirty_pages, {})) inode->write_back_page(page);
    if (!inode->is_directory) return -std::exchange(inode->writeback_error, 0);
    const auto is_child = [&](const auto& entry) { return disk_->names_.at(get_parent_path(entry.first)) == inode; };
    std::erase_if(disk_->durable_names_, is_child);
    std::ranges::copy_if(disk_->names_, std::inserter(disk_->durable_names_, disk_->durable_names_.end()), is_child);
    return 0;
  };
  // Linux reports the error once, and marks the pages clean. They stay dirty if the process is only killed.
  return run_operation(sync_inode, [&](int error) {
    if (error != 0 && !std::exchange(descriptors_.at(descriptor)->dirty_pages, {}).empty()) disk_->is_damaged = true;
  });
}

Result ModelFileSystem::drop_cached_pages(int descriptor) {
  return run_operation([&] {
    ModelDisk::Inode& inode = *descriptors_.at(descriptor);
    inode.cached_bytes = inode.read_device(0, inode.cached_bytes.size());
    return 0;
  });
}

Result ModelFileSystem::read_status(const std::string& path, storage::FileStatus& status) {
  return run_operation([&] {
    if (!disk_->names_.contains(path)) return -ENOENT;
    if (const int error = disk_->names_.at(path)->lookup_error; error != 0) return -error;
    const ModelDisk::Inode& inode = *disk_->names_.at(path);
    status = {inode.number, inode.cached_bytes.size(), inode.change_count};
    return 0;
  });
}

Result ModelFileSystem::list_directory(const std::string& path, std::vector<std::string>& names) {
  return run_operation([&] {
    for (const auto& entry : disk_->names_) {
      if (get_parent_path(entry.first) == path) names.push_back(entry.first.substr(entry.first.rfind('/') + 1));
    }
    return disk_->names_.contains(path) ? 0 : -ENOENT;
  });
}

Result ModelFileSystem::create_directory(const std::string& path) {
  return run_operation([&] { return create_inode(path, true); });
}

Result ModelFileSystem::move_inode(const std::string& old_path, const std::string& new_path) {
  if (!disk_->names_.contains(old_path)) return -ENOENT;
  EXPECT_TRUE(disk_->names_.at(old_path)->creator == this || old_path.ends_with("/manifest.json")) << old_path;
  disk_->names_[new_path] = disk_->names_.extract(old_path).mapped();
  return 0;
}

Result ModelFileSystem::rename_exclusively(const std::string& old_path, const std::string& new_path) {
  return run_operation([&] { return disk_->names_.contains(new_path) ? -EEXIST : move_inode(old_path, new_path); });
}

Result ModelFileSystem::rename_file(const std::string& old_path, const std::string& new_path) {
  EXPECT_TRUE(new_path.ends_with("/manifest.json")) << new_path;
  return run_operation([&] { return move_inode(old_path, new_path); });
}

Result ModelFileSystem::remove_file(const std::string& path) {
  return run_operation([&] {
    if (!disk_->names_.contains(path)) return -ENOENT;
    const void* const creator = disk_->names_.extract(path).mapped()->creator;
    EXPECT_EQ(creator, this) << path;
    return 0;
  });
}

}  // namespace rankscan::test
