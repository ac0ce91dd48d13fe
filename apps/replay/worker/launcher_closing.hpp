// A launcher's part of --closing and --verify, for a host that may have no ranks at the end of the job.
#pragma once

#include <exception>
#include <functional>
#include <optional>

#include "replay/config.hpp"
#include "replay/event_source.hpp"
#include "replay/snapshot.hpp"
#include "replay/worker/closing_file.hpp"
#include "replay/worker/replay_monitor.hpp"

namespace rankscan::replay {

// The text of a closing file, and how it reaches a host that ends without ranks.
struct ClosingBooks {
  ClosingBooks() = default;
  explicit ClosingBooks(std::vector<BookRow> books);

  std::string text;
  std::vector<std::byte> compressed_text;
  std::vector<std::string> currencies;  // As in BookRow, by book.
  bool has_unknown_trade = false;
  bool fits_summary = false;  // Otherwise it needs an IdleHostNotice.

  static auto get_fields(auto& self) {
    return std::tie(self.text, self.compressed_text, self.currencies, self.has_unknown_trade, self.fits_summary);
  }
};

[[nodiscard]] ResultSummary summarize_result(const Snapshot& result, const ClosingBooks& books, bool is_verified,
                                             std::uint64_t job_id);

// Throws if the directory of the closing file blocks for --io-timeout.
void check_closing_directory_responds(const ReplayConfig& config);

// It is constructed before the host joins the job, and outlives the host's ranks.
class LauncherClosing {
 public:
  LauncherClosing(ReplayConfig config, bool can_end_without_ranks);
  LauncherClosing(const LauncherClosing&) = delete;
  LauncherClosing& operator=(const LauncherClosing&) = delete;
  ~LauncherClosing();  // Removes the staged files of the launcher and its ranks.

  // Throws the error for which the construction could not stage the file.
  [[nodiscard]] const LateClosingWrite& get_write() const;

 private:
  ReplayConfig config_;
  std::optional<LateClosingWrite> write_;
  std::exception_ptr staging_error_;
};

// For the launcher of a host that had no ranks when the job completed with the result `agreed`. `received_books` are
// those of an IdleHostNotice, or empty. If neither provides what `config` asks for, it recomputes the books from
// `prepare_input()`. Throws if it cannot, or if it gets another result.
void run_final_tasks_locally(const ReplayConfig& config, const ResultSummary& agreed, Bytes received_books,
                             const LauncherClosing& closing, const std::function<InputConfig()>& prepare_input);

// Follows that function on a host whose ranks have failed to write the file. The receipt of an earlier attempt does not
// excuse its absence then. Throws if it is absent.
void check_closing_file_exists(const ReplayConfig& config);

}  // namespace rankscan::replay
