// One process's view of the files that its host has of a data set.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/time.hpp"
#include "input/fragment_catalog.hpp"
#include "input/fragment_store.hpp"

namespace rankscan::input {

// Thread-safe. No method holds a lock during a file operation.
class SetFiles {
 public:
  // Only a set that is opened without a job has several directories.
  SetFiles(std::span<const std::filesystem::path> directories, std::uint64_t key);

  [[nodiscard]] std::string get_path() const { return directories_.front().get_path(); }

  // See FileSelection.
  void select_files(std::uint64_t origin_id, bool is_exclusive);
  // Reads the index files if the latest catalog is older than `min_time`. An unreadable directory has no fragments.
  [[nodiscard]] std::shared_ptr<const FragmentCatalog> get_catalog(Nanoseconds min_time = 0);
  // Flushes the store, and reads the index files through `directory`, which has the caller's watchdog.
  std::shared_ptr<const FragmentCatalog> reload_catalog(const storage::Directory& directory);

  // Keeps an open store.
  std::shared_ptr<FragmentStore> open_store(const StoreOptions& options);
  [[nodiscard]] std::shared_ptr<FragmentStore> find_store() const;
  void close_store();
  // Closes the files that the catalog has open.
  void clear_catalog() { load_catalog({}); }
  // Prints only the first one.
  void warn_of_fault(const std::string& fault);

 private:
  std::shared_ptr<const FragmentCatalog> load_catalog(std::span<const storage::Directory> directories);

  std::vector<storage::Directory> directories_;
  mutable std::mutex mutex_;
  FileSelection selection_;
  std::shared_ptr<const FragmentCatalog> catalog_;
  Nanoseconds catalog_time_ = -1;  // At which its first file was read.
  std::shared_ptr<FragmentStore> store_;
  bool has_warned_ = false;
};

}  // namespace rankscan::input
