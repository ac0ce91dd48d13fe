// One process's view of the files that its host has of a data set.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "base/time.hpp"
#include "input/fragment_catalog.hpp"
#include "input/fragment_store.hpp"
#include "system/io_deadline.hpp"

namespace rankscan::input {

// Thread-safe. No method holds a lock during a file operation.
class SetFiles : public std::enable_shared_from_this<SetFiles> {
 public:
  using DamageHandler = std::function<void(const std::shared_ptr<SetFiles>& files, const std::string& stem)>;

  // Only a set that is opened without a job has several directories.
  SetFiles(std::span<const std::filesystem::path> directories, std::uint64_t key,
           std::chrono::nanoseconds io_timeout = std::chrono::nanoseconds::max());

  [[nodiscard]] std::string get_path() const { return path_; }

  // For reads that do not run on a DirectoryWorker.
  [[nodiscard]] WatchedOperation watch_read() const { return {"read the data set in", path_, io_timeout_}; }

  // See FileSelection.
  void select_files(std::uint64_t origin_id, bool is_exclusive);
  // Reads the index files if the latest catalog is older than `min_time`. An unreadable directory has no fragments.
  [[nodiscard]] std::shared_ptr<const FragmentCatalog> get_catalog(Nanoseconds min_time = 0);
  // Flushes the store, and reads the index files through `directory`, which has the caller's watchdog.
  // It verifies the files that are marked as damaged.
  std::shared_ptr<const FragmentCatalog> reload_catalog(const storage::Directory& directory);

  // Reads what earlier calls have not read of the cell files that `is_selected` accepts from the device, and marks the
  // damaged ones. Returns false if there are any. The store may append to them meanwhile.
  bool verify_files(const storage::Directory& directory,
                    const std::function<bool(const std::string& stem)>& is_selected);
  // The next verify_files then reads everything again.
  void forget_verification();
  void set_damage_handler(DamageHandler handler);
  // Warns of the fault of `state`, and passes each of its damaged files to the handler, once in this process.
  void report_faults(const PieceReadState& state);
  // Those that report_faults() has passed on.
  [[nodiscard]] int count_damaged_files() const;

  // Keeps an open store.
  std::shared_ptr<FragmentStore> open_store(const StoreOptions& options);
  [[nodiscard]] std::shared_ptr<FragmentStore> find_store() const;
  void close_store();
  // Closes the files that the catalog has open.
  void clear_catalog() { load_catalog({}); }
  // Prints only the first one.
  void warn_of_fault(const std::string& fault);

 private:
  struct VerifiedBytes {
    std::uint64_t index_bytes = 0;
    std::uint64_t cell_bytes = 0;
  };

  std::shared_ptr<const FragmentCatalog> load_catalog(std::span<const storage::Directory> directories,
                                                      bool verifies_marked_files = false);

  std::vector<storage::Directory> directories_;
  std::string path_ = directories_.front().get_path();
  std::chrono::nanoseconds io_timeout_;
  mutable std::mutex mutex_;
  FileSelection selection_;
  std::shared_ptr<const FragmentCatalog> catalog_;
  Nanoseconds catalog_time_ = -1;  // At which its first file was read.
  std::shared_ptr<FragmentStore> store_;
  DamageHandler damage_handler_;
  std::set<std::string> reported_stems_;
  std::map<std::string, VerifiedBytes> verified_bytes_;  // By stem.
  bool has_warned_ = false;
};

}  // namespace rankscan::input
