// One host's write of --closing, by the protocol of staged_file.hpp. Each function may block on the file system.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "replay/config.hpp"
#include "replay/input/staged_file.hpp"

namespace rankscan::replay {

[[nodiscard]] std::uint64_t hash_closing_text(std::string_view text);
[[nodiscard]] std::optional<std::filesystem::file_time_type> read_modification_time(const std::filesystem::path& path);
[[noreturn]] void throw_closing_timeout(const ReplayConfig& config);
[[noreturn]] void throw_partial_stream(const std::string& path);

// One attempt. The job must be known to have been running at some time between the construction and publish_books.
class ClosingWrite {
 public:
  explicit ClosingWrite(const ReplayConfig& config);

  // False for a pipe or a terminal, which is written directly.
  [[nodiscard]] bool is_regular_file() const { return staged_.has_value(); }
  // It has no effect if the attempt has been revoked. For a stream, `set_begun` gets true before the first byte, and
  // false if that byte is refused.
  void publish_books(
      std::string_view text, const std::function<void(bool)>& set_begun = [](bool /*has_begun*/) {});
  // Revokes all other writers. Returns false if this attempt was revoked, or its books have been replaced or
  // removed. A script may move them only after the job's end, which is what `may_be_moved` states.
  [[nodiscard]] bool confirm_books(std::uint64_t job_id, bool may_be_moved = false) const;

 private:
  friend class LateClosingWrite;

  std::string path_;
  std::optional<StagedFile> staged_;
  std::optional<std::uint64_t> published_hash_;
};

// The attempt of a launcher, in case its host has no ranks at the end. It is constructed before the host joins the job.
class LateClosingWrite {
 public:
  explicit LateClosingWrite(const ReplayConfig& config);

  // True if the path has these books, or if the file was moved away after a job had confirmed them. Before the
  // construction, only the job `job_id` counts.
  [[nodiscard]] bool is_delivered(std::uint64_t books_hash, std::uint64_t job_id) const;
  // Throws unless the books are delivered afterwards. It replaces no file that has changed since the construction.
  void write_books(std::string_view text, std::uint64_t job_id);

 private:
  ClosingWrite write_;
  std::optional<std::filesystem::file_time_type> initial_time_;
  // The jobs that had confirmed the path's books at the construction. One may still be running, and be this host's.
  std::vector<std::uint64_t> confirming_job_ids_;
};

}  // namespace rankscan::replay
