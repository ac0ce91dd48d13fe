// Replaces a file that the hosts of consecutive jobs may share, although any of them can pause at any instruction.
//
// A rename cannot be conditional on its target, but it fails without its source. So each writer stages its source while
// its job still runs, in a hidden directory beside the target. A job that has replaced the target revokes all staged
// files before it ends, by renaming each to a receipt, which tells a late writer that job and the hash of the contents.
// The directory disappears with its last file. Failures are std::system_error.
#pragma once

#include <cstdint>
#include <filesystem>
#include <string_view>
#include <vector>

namespace rankscan::replay {

[[nodiscard]] bool is_missing_file_error(const std::error_code& error);
// Returns false if `source` or the directory of `destination` does not exist.
bool try_rename(const std::filesystem::path& source, const std::filesystem::path& destination);

// Also follows a link whose target does not exist.
[[nodiscard]] std::filesystem::path resolve_symbolic_links(const std::filesystem::path& path);
// Creates an empty file with a random name in the directory of `target_path`, and returns its path.
std::filesystem::path create_sibling_file(const std::filesystem::path& target_path);

// A copyable reference to a staged file. The file exists until it is published, revoked or removed.
class StagedFile {
 public:
  // Creates an empty file. `target_path` may be a symbolic link.
  StagedFile(const std::filesystem::path& target_path, std::uint64_t owner_id);

  // Replaces the target with `text`, atomically and durably. Returns false if this file is no longer staged.
  [[nodiscard]] bool try_publish(std::string_view text) const;
  // Revokes the target's staged files of all owners. Until this returns, any of them may still replace the target.
  void revoke_all_files(std::uint64_t text_hash, std::uint64_t job_id) const;

  [[nodiscard]] const std::filesystem::path& get_target_path() const { return target_path_; }
  [[nodiscard]] bool is_staged() const;
  // Whether the latest revocation has left a receipt with `text_hash` for this file.
  [[nodiscard]] bool has_receipt(std::uint64_t text_hash) const;
  // The job of each receipt with `text_hash`, for the files of all owners.
  [[nodiscard]] std::vector<std::uint64_t> list_receipt_job_ids(std::uint64_t text_hash) const;

 private:
  std::filesystem::path target_path_;
  std::filesystem::path path_;
};

// Removes the files and receipts of `owner_id`, and their directory if it is then empty.
void remove_staged_files(const std::filesystem::path& target_path, std::uint64_t owner_id);

}  // namespace rankscan::replay
