#include "replay/worker/closing_file.hpp"

#include <fmt/core.h>
#include <xxhash.h>

#include <algorithm>
#include <climits>
#include <stdexcept>

#include "base/duration.hpp"
#include "replay/input/closing_destination.hpp"
#include "system/file.hpp"

namespace rankscan::replay {
namespace {

// Returns nullopt if there is no regular file. Its contents are durable afterwards.
std::optional<std::uint64_t> read_closing_hash(const std::filesystem::path& path) {
  constexpr int kMaxAttemptCount = 10;
  for (int attempt = 1;; ++attempt) {
    try {
      if (!std::filesystem::is_regular_file(path)) return std::nullopt;
      const File file = File::open_for_reading(path);
      std::string text(file.get_size(), '\0');
      text.resize(file.read_at(0, std::as_writable_bytes(std::span(text))));
      file.sync();
      sync_parent_directory(resolve_symbolic_links(path));  // Its writer may have failed to do that.
      return hash_closing_text(text);
    } catch (const std::system_error& error) {
      if (error.code().value() == ENOENT) return std::nullopt;
      // On NFS, ESTALE means that another host has just replaced the file.
      if (error.code().value() != ESTALE || attempt == kMaxAttemptCount) throw;
    }
  }
}

// A pipe accepts all or none of the first PIPE_BUF bytes.
void write_stream(const std::string& path, std::span<const std::byte> bytes,
                  const std::function<void(bool)>& set_begun) {
  File stream = File::open_stream(path);
  const std::size_t first_byte_count = std::min<std::size_t>(bytes.size(), PIPE_BUF);
  set_begun(true);
  try {
    stream.write_next(bytes.first(first_byte_count));
  } catch (const std::system_error&) {
    set_begun(false);
    throw;
  }
  stream.write_next(bytes.subspan(first_byte_count));
}

}  // namespace

std::uint64_t hash_closing_text(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

std::optional<std::filesystem::file_time_type> read_modification_time(const std::filesystem::path& path) {
  std::error_code error;
  const std::filesystem::file_time_type time = std::filesystem::last_write_time(path, error);
  return error ? std::nullopt : std::optional(time);
}

void throw_closing_timeout(const ReplayConfig& config) {
  throw std::runtime_error(fmt::format("writing --closing {} has blocked for {} (--io-timeout)", config.closing_path,
                                       format_duration(config.io_timeout_ns)));
}

void throw_partial_stream(const std::string& path) {
  throw std::runtime_error(fmt::format(
      "the reader of --closing {} may have received only a part of the books; use those of another host", path));
}

ClosingWrite::ClosingWrite(const ReplayConfig& config) : path_(config.closing_path) {
  if (!is_stream(path_)) staged_.emplace(path_, config.launcher_id);
}

void ClosingWrite::publish_books(std::string_view text, const std::function<void(bool)>& set_begun) {
  if (!staged_) {
    if (!is_stream(path_)) throw std::runtime_error(fmt::format("--closing {} is no longer a pipe or a device", path_));
    write_stream(path_, std::as_bytes(std::span(text)), set_begun);
    return;
  }
  check_is_replaceable(staged_->get_target_path());  // It may have been created during the replay.
  if (staged_->try_publish(text)) published_hash_ = hash_closing_text(text);
}

bool ClosingWrite::confirm_books(std::uint64_t job_id, bool may_be_moved) const {
  if (!staged_) return true;
  if (!published_hash_) return false;
  staged_->revoke_all_files(*published_hash_, job_id);
  const std::optional<std::uint64_t> hash = read_closing_hash(staged_->get_target_path());
  return hash ? hash == published_hash_ : may_be_moved;
}

LateClosingWrite::LateClosingWrite(const ReplayConfig& config) : write_(config) {
  if (!write_.staged_) return;
  initial_time_ = read_modification_time(write_.path_);
  const std::optional<std::uint64_t> hash = read_closing_hash(write_.path_);
  if (hash) confirming_job_ids_ = write_.staged_->list_receipt_job_ids(*hash);
}

bool LateClosingWrite::is_delivered(std::uint64_t books_hash, std::uint64_t job_id) const {
  if (!write_.staged_) return false;
  if (const std::optional<std::uint64_t> hash = read_closing_hash(write_.path_)) return hash == books_hash;
  return write_.staged_->has_receipt(books_hash) || std::ranges::count(confirming_job_ids_, job_id) > 0;
}

void LateClosingWrite::write_books(std::string_view text, std::uint64_t job_id) {
  if (!write_.staged_) {
    write_.publish_books(text);
    return;
  }
  if (is_delivered(hash_closing_text(text), job_id)) return;
  // Only a job of this release revokes writers. The time also shows the change of any other program.
  const auto time = read_modification_time(write_.path_);
  if (!time || time == initial_time_) write_.publish_books(text);
  const bool is_confirmed =
      write_.confirm_books(job_id, true) && resolve_symbolic_links(write_.path_) == write_.staged_->get_target_path();
  if (is_confirmed || is_delivered(hash_closing_text(text), job_id)) return;
  throw std::runtime_error(
      fmt::format("--closing {} or its directory has changed while this host ran; the file is not replaced, because a "
                  "later job may have written it",
                  write_.path_));
}

}  // namespace rankscan::replay
