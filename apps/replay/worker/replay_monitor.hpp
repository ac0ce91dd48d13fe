// The progress and the result of a replay, in memory that the launcher shares with its reporting rank. It outlives a
// restart of that rank.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <tuple>
#include <utility>
#include <vector>

#include "common/process_metrics.hpp"
#include "common/worker_memory.hpp"
#include "rankscan/step_program.hpp"
#include "rankscan/tasks.hpp"
#include "replay/config.hpp"
#include "system/file.hpp"

namespace rankscan::replay {

// Results alternate between two slots, so that a rank that is killed while it replaces one leaves it intact.
struct alignas(8) ResultLocation {
  std::uint32_t slot;
  std::uint32_t byte_count;
};

// A summary travels in each host's messages at the end of the job.
inline constexpr std::size_t kMaxSummaryBaseBooksBytes = 16 << 10;  // Without the columns last_trade and reversals.
inline constexpr std::size_t kMaxSummaryBooksBytes = 64 << 10;
inline constexpr std::size_t kMaxSummaryMarkerBytes = 4 << 10;
inline constexpr std::size_t kMaxSummaryBytes = kMaxSummaryBooksBytes + (16 << 10);

struct MarkerSummary {
  std::uint64_t export_id = 0;  // As in ExportPlan, like the next.
  std::uint64_t job_id = 0;
  std::uint64_t hash = 0;                    // Of the marker's text.
  std::vector<std::byte> compressed_text{};  // Empty if it is too long.
  std::uint64_t commit_id = 0;

  [[nodiscard]] std::uint64_t get_audit_id() const noexcept { return hash ^ commit_id; }
  static auto get_fields(auto& self) {
    return std::tie(self.export_id, self.job_id, self.hash, self.compressed_text, self.commit_id);
  }
};

// What every host learns with the outcome of a complete job, even if it has no ranks.
struct ResultSummary {
  std::uint64_t digest = 0;
  std::uint64_t books_hash = 0;  // Of the text of the closing file.
  bool is_verified = false;      // On any host.
  std::uint64_t step_count = 0;  // The ranks may have taken it from another host's output directory.
  std::uint64_t job_id = 0;      // It is in the receipts of the closing file.
  // The text of the closing file, compressed, or empty if it is too long.
  std::vector<std::byte> compressed_books{};
  std::uint64_t event_count = 0;
  std::vector<std::byte> run_identity{};  // From ReplayWorkerOptions::encode_run_identity, with --output.
  MarkerSummary marker{};                 // With --export.

  static auto get_fields(auto& self) {
    return std::tie(self.digest, self.books_hash, self.is_verified, self.step_count, self.job_id, self.compressed_books,
                    self.event_count, self.run_identity, self.marker);
  }
};

[[nodiscard]] std::string format_result_summary(const ResultSummary& summary);
[[nodiscard]] std::optional<ResultSummary> parse_result_summary(const std::string& text);

enum class Verification : std::uint8_t { kNone, kEqual, kDifferent };

inline constexpr std::string_view kStepsStage = "steps";

struct StageTiming {
  std::array<char, 32> name;         // It ends with a null character.
  std::atomic<double> seconds;       // Without the time since the job last entered the stage.
  std::atomic<double> idle_seconds;  // From this host's last task to the stage's end.
};

// Zero bytes are its initial value. Times are seconds since the launch.
struct ReplayProgress {
  std::array<StageTiming, 32> stages;  // In order of their first start, and then empty ones.
  std::atomic<std::size_t> stage_index;
  std::atomic<double> stage_start_seconds;
  std::atomic<double> stage_fraction;  // Of the current stage's work that is finished.
  std::atomic<double> initial_stage_fraction;
  std::atomic<int> stage_reporter;  // A rank plus 1.
  std::atomic<double> stage_report_seconds;
  std::atomic<int> notice_printer;  // Likewise.
  std::atomic<std::uint64_t> total_step_count;
  std::atomic<std::uint64_t> partition_count;
  std::atomic<std::uint64_t> book_count;  // The greatest that has passed check_book_count.
  std::atomic<bool> is_initial_host;      // This launcher has had ranks in the job's first epoch.
  std::atomic<std::uint64_t> first_step;
  std::atomic<std::uint64_t> step_count;
  std::atomic<std::uint64_t> saved_step_count;
  std::atomic<double> start_seconds;
  // From the last step before each failure to the first step after it that had not been computed before.
  std::atomic<double> recovery_seconds;
  std::atomic<std::uint64_t> furthest_step_count;
  std::atomic<double> furthest_seconds;
  std::atomic<std::uint64_t> missing_output_count;
  // That count at the latest step or when it last grew, and that time. They give the speed of a repair after the last
  // step.
  std::atomic<std::uint64_t> repair_start_count;
  std::atomic<double> repair_start_seconds;
  std::atomic<bool> is_recovering;
  std::atomic<bool> is_stopped;  // By SIGTERM or `rankscan stop`.
  std::atomic<bool> has_error;
  std::atomic<std::uint64_t> claimed_attempt_id;
  std::size_t max_result_bytes;  // Of each slot. Both follow this structure.
  std::atomic<ResultLocation> result;
  std::atomic<bool> is_verification_required;  // A host that has had ranks in this job has --verify.
  std::atomic<Verification> verification;
  std::atomic<double> verify_seconds;
  std::array<char, 64> state_file_path;
  std::atomic<bool> has_closing_file;
  std::atomic<bool> has_closing_error;  // In any attempt.
  // Of the latest markers that this launcher's ranks may have written, as a ring.
  std::array<std::atomic<std::uint64_t>, 8> marker_hashes;
  std::atomic<std::size_t> marker_count;
  std::atomic<bool> has_own_export_directory;  // No other host with ranks has shared it at the latest marker.
  std::atomic<std::uint64_t> audit_id;         // Of the latest export that they have completed.
  std::atomic<bool> has_inherited_ranks;       // See JobExtensions::on_inherited_ranks.
  std::atomic<bool> has_begun_closing_stream;  // The reader of a pipe or a device may have a part of the books.
  std::atomic<std::size_t> summary_bytes;
  std::array<std::byte, kMaxSummaryBytes> summary;
  std::atomic<StatusCode> error_code;
  std::atomic<std::size_t> error_bytes;
  std::array<char, 8192> error;
};

[[nodiscard]] inline std::string_view get_stage_name(const ReplayProgress& progress) noexcept {
  return progress.stages[progress.stage_index].name.data();
}

class ReplayMonitor {
 public:
  // The memory is sparse. The default fits 65,536 books with symbols of 255 bytes.
  explicit ReplayMonitor(std::size_t max_result_bytes = std::size_t{48} << 20U);
  // `path` is get_path() of the launcher's monitor.
  explicit ReplayMonitor(const std::string& path);

  [[nodiscard]] std::string get_path() const { return memory_.get_path(); }
  // Of the launcher's memory file for BoundaryStates.
  [[nodiscard]] std::string get_state_file_path() const { return progress_.state_file_path.data(); }
  [[nodiscard]] const ReplayProgress& get_progress() const noexcept { return progress_; }
  [[nodiscard]] double get_elapsed_seconds() const noexcept;

  // Includes a recovery that no new step has followed, such as one after the last step.
  [[nodiscard]] double get_recovery_seconds() const noexcept;

  // A result is no outcome: only the job's exit status shows that the replay is complete.
  void write_result(const std::string& text);
  [[nodiscard]] bool has_result() const noexcept { return progress_.result.load().byte_count != 0; }
  // Empty until write_result has returned.
  [[nodiscard]] std::string read_result() const;
  void write_summary(const ResultSummary& summary);
  [[nodiscard]] std::optional<ResultSummary> read_summary() const;
  // Any number of ranks may call it. The first status is kept.
  void write_error(const Status& status);
  [[nodiscard]] std::string read_error() const { return {progress_.error.data(), progress_.error_bytes}; }

  // Returns true for one of the ranks that call it with the same nonzero `attempt_id`.
  [[nodiscard]] bool claim_attempt(std::uint64_t attempt_id) noexcept {
    return progress_.claimed_attempt_id.exchange(attempt_id) != attempt_id;
  }

  // Before the steps, no collective call elects a reporting rank. This returns true for the rank that keeps calling it.
  [[nodiscard]] bool claim_stage_reports(int rank) noexcept;
  // Returns true only for the first rank that calls it.
  [[nodiscard]] bool claim_notices(int rank) noexcept;

  // The name and the seconds of each stage so far.
  [[nodiscard]] std::vector<std::pair<std::string, double>> list_stage_seconds() const;
  // Of the stages that have tasks.
  [[nodiscard]] std::vector<std::pair<std::string, double>> list_idle_seconds() const;
  void on_first_epoch() noexcept { progress_.is_initial_host = true; }
  // Throws InputError if the books exceed the memory of an initial host. One that has joined the running job must not
  // fail it, and only warns. The books then limit this host's takeovers.
  void check_book_count(std::uint64_t book_count, const ReplayConfig& config);
  // Every rank calls it before the steps.
  void set_loop_size(std::uint64_t step_count, std::uint64_t partition_count) noexcept {
    progress_.total_step_count = step_count;
    progress_.partition_count = partition_count;
  }

  void on_inherited_ranks() noexcept { progress_.has_inherited_ranks = true; }

  // The process that runs this host's tasks calls it.
  void on_marker(std::uint64_t hash) noexcept {
    progress_.marker_hashes[progress_.marker_count++ % progress_.marker_hashes.size()] = hash;
  }

  // Only the reporting rank calls these.
  void enter_stage(std::string_view name) noexcept;
  void on_stage_progress(const StageProgress& stage_progress) noexcept;
  void on_start(std::uint64_t step);
  void on_stage_end(const StageStatistics& statistics, std::size_t host_index) noexcept;
  void on_progress(const StepLoopProgress& loop_progress);
  void on_stop() noexcept { progress_.is_stopped = true; }
  void require_verification() noexcept { progress_.is_verification_required = true; }
  void on_verification(bool is_equal, double seconds) noexcept;
  void on_export_audited(const MarkerSummary& marker) noexcept { progress_.audit_id = marker.get_audit_id(); }
  void on_export_directory_probed(bool is_shared) noexcept { progress_.has_own_export_directory = !is_shared; }
  void on_closing_file_failed() noexcept {
    progress_.has_closing_error = true;
    progress_.has_closing_file = false;
  }
  void set_closing_stream_begun(bool has_begun) noexcept { progress_.has_begun_closing_stream = has_begun; }
  void on_closing_file_written() noexcept { progress_.has_closing_file = true; }

 private:
  [[nodiscard]] char* get_result_slot(std::uint32_t slot) const noexcept;

  apps::WorkerMemory memory_;
  std::optional<File> state_file_;  // Only the launcher's monitor has it.
  ReplayProgress& progress_ = *reinterpret_cast<ReplayProgress*>(memory_.get_address());
  double launch_seconds_ = apps::get_monotonic_seconds() - apps::get_seconds_since_launch();  // On the monotonic clock.
};

}  // namespace rankscan::replay
