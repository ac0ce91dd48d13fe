// The file in which a host keeps its durable membership state.
#pragma once

#include <filesystem>

#include "job/environment.hpp"
#include "job/job_options.hpp"
#include "protocol/membership/durable_state.hpp"
#include "system/file_descriptor.hpp"

namespace rankscan::launcher {

// --state-directory, or else $XDG_STATE_HOME/rankscan or $HOME/.local/state/rankscan. Empty if none is set.
std::filesystem::path find_state_directory(const job::LaunchOptions& options, const job::Environment& environment);

class StateFile {
 public:
  // Locks the file of this job and host until the object and all its forked copies are gone. If another launcher has
  // it, the next free one is used. An unusable `directory` is a warning. Removes this node rank's expired files.
  // Throws Error if another launcher with this node rank uses the same --state-directory, or if `directory` blocks.
  StateFile(const std::filesystem::path& directory, const job::LaunchOptions& options, const protocol::Key& key);

  // A missing or damaged file gives an empty state. A copy of a file, or a file that could not be locked, may lack
  // later votes, so its votes are revoked. Throws Error for a later format version, unless --force-new-job is given.
  [[nodiscard]] protocol::DurableState load_state() const;
  // Replaces the file atomically and durably with the encoded state, or else removes it. Returns false if a later
  // launcher could still vote with an older state.
  bool store_state(Bytes encoded_state);

  [[nodiscard]] const std::filesystem::path& get_path() const { return path_; }
  // Empty if the directory is unusable.
  [[nodiscard]] std::filesystem::path get_set_registry_path() const;

 private:
  void lock_free_file(const std::string& path_prefix, const job::LaunchOptions& options);
  void replace_file(Bytes encoded_state) const;
  [[nodiscard]] bool remove_file() const;
  void warn_once(std::string_view reason);

  std::filesystem::path path_;
  // Writes use it and not the path, so that a directory that is renamed and later restored has no outdated votes.
  FileDescriptor directory_;
  FileDescriptor lock_;  // Closed if the directory is unusable.
  bool is_new_job_forced_;
  bool has_warned_ = false;
};

}  // namespace rankscan::launcher
