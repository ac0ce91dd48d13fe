#include "input/set_files.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "system/clock.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::input {

SetFiles::SetFiles(std::span<const std::filesystem::path> directories, std::uint64_t key,
                   std::chrono::nanoseconds io_timeout)
    : directories_(storage::make_directories(directories)), io_timeout_(io_timeout), selection_{key} {}

void SetFiles::select_files(std::uint64_t origin_id, bool is_exclusive) {
  const std::scoped_lock lock(mutex_);
  selection_.origin_id = origin_id;
  selection_.is_exclusive = is_exclusive;
}

std::shared_ptr<const FragmentCatalog> SetFiles::load_catalog(std::span<const storage::Directory> directories,
                                                              bool verifies_marked_files) {
  const Nanoseconds start_time = get_monotonic_time();
  std::unique_lock lock(mutex_);
  const FileSelection selection = selection_;
  lock.unlock();
  auto catalog = std::make_shared<const FragmentCatalog>(directories, selection, verifies_marked_files);
  if (!catalog->get_fault().empty()) warn_of_fault(catalog->get_fault());
  lock.lock();
  if (start_time >= catalog_time_) {
    catalog_ = catalog;
    catalog_time_ = start_time;
  }
  return verifies_marked_files ? catalog : catalog_;
}

std::shared_ptr<const FragmentCatalog> SetFiles::get_catalog(Nanoseconds min_time) {
  if (const std::scoped_lock lock(mutex_); catalog_ && catalog_time_ >= min_time) return catalog_;
  try {
    const WatchedOperation operation = watch_read();
    return load_catalog(directories_);
  } catch (const std::system_error& error) {
    warn_of_fault(error.what());
    return load_catalog({});
  }
}

std::shared_ptr<const FragmentCatalog> SetFiles::reload_catalog(const storage::Directory& directory) {
  if (const std::shared_ptr<FragmentStore> store = find_store()) store->flush();
  return load_catalog({&directory, 1}, true);
}

bool SetFiles::verify_files(const storage::Directory& directory,
                            const std::function<bool(const std::string& stem)>& is_selected) {
  std::unique_lock lock(mutex_);
  const FileSelection selection = selection_;
  std::map<std::string, VerifiedBytes> verified_bytes = verified_bytes_;
  lock.unlock();
  bool is_intact = true;
  for (const std::string& stem : list_stems(directory.list_files(), selection)) {
    const std::string index_name = stem + std::string(kIndexFileSuffix);
    const auto index = is_selected(stem) ? directory.read_file(index_name) : std::nullopt;
    if (!index || std::exchange(verified_bytes[stem].index_bytes, index->size()) == index->size()) continue;
    directory.flush_file(index_name);
    // The next inspection misses what the device has lost of the index.
    const std::vector<std::byte> stored_index = directory.read_file(index_name).value_or(std::vector<std::byte>());
    is_intact = is_intact && std::ranges::mismatch(*index, stored_index).in1 == index->end();
    if (find_damaged_pieces(directory, stem, stored_index, verified_bytes[stem].cell_bytes).empty()) continue;
    warn_of_fault(directory.get_path(stem + std::string(kCellFileSuffix)) + " is damaged");
    mark_file_as_damaged(directory, stem);
    is_intact = false;
  }
  lock.lock();
  verified_bytes_ = std::move(verified_bytes);
  return is_intact;
}

void SetFiles::forget_verification() {
  const std::scoped_lock lock(mutex_);
  verified_bytes_.clear();
}

void SetFiles::set_damage_handler(DamageHandler handler) {
  const std::scoped_lock lock(mutex_);
  damage_handler_ = std::move(handler);
}

void SetFiles::report_faults(const PieceReadState& state) {
  if (!state.fault.empty()) warn_of_fault(state.fault);
  for (const std::string& stem : state.damaged_stems) {
    std::unique_lock lock(mutex_);
    if (!damage_handler_ || !reported_stems_.insert(stem).second) continue;
    const DamageHandler handler = damage_handler_;
    lock.unlock();
    try {
      handler(shared_from_this(), stem);
    } catch (const std::system_error& error) {
      print_diagnostic(fmt::format("warning: {}", error.what()));
    }
  }
}

int SetFiles::count_damaged_files() const {
  const std::scoped_lock lock(mutex_);
  return static_cast<int>(reported_stems_.size());
}

std::shared_ptr<FragmentStore> SetFiles::open_store(const StoreOptions& options) {
  const std::scoped_lock lock(mutex_);
  if (!store_) store_ = std::make_shared<FragmentStore>(options);
  return store_;
}

std::shared_ptr<FragmentStore> SetFiles::find_store() const {
  const std::scoped_lock lock(mutex_);
  return store_;
}

void SetFiles::close_store() {
  std::shared_ptr<FragmentStore> store;
  const std::scoped_lock lock(mutex_);
  store.swap(store_);
}

void SetFiles::warn_of_fault(const std::string& fault) {
  if (const std::scoped_lock lock(mutex_); std::exchange(has_warned_, true)) return;
  print_diagnostic(fmt::format("warning: {}; looking for another copy", fault));
}

}  // namespace rankscan::input
