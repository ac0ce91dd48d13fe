#include "replay/worker/replay_monitor.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <stdexcept>

#include "base/assert.hpp"
#include "base/field_codec.hpp"
#include "replay/input/input_error.hpp"
#include "replay/job_size.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::replay {

std::string format_result_summary(const ResultSummary& summary) {
  return fmt::format("{:02x}", fmt::join(encode_fields(summary), ""));
}

std::optional<ResultSummary> parse_result_summary(const std::string& text) {
  std::vector<std::byte> bytes(std::min(text.size() / 2, kMaxSummaryBytes));
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    std::uint8_t value = 0;
    if (std::from_chars(&text[2 * index], &text[2 * index + 2], value, 16).ec != std::errc()) return std::nullopt;
    bytes[index] = std::byte{value};
  }
  return decode_fields<ResultSummary>(bytes);
}

ReplayMonitor::ReplayMonitor(std::size_t max_result_bytes)
    : memory_(sizeof(ReplayProgress) + 2 * max_result_bytes),
      state_file_(File::create_in_memory("the states for --verify")) {
  auto& path = progress_.state_file_path;
  state_file_->get_descriptor_path().string().copy(path.data(), path.size() - 1);
  progress_.max_result_bytes = max_result_bytes;
  enter_stage("start");
}

ReplayMonitor::ReplayMonitor(const std::string& path) : memory_(path) {}

double ReplayMonitor::get_elapsed_seconds() const noexcept { return apps::get_monotonic_seconds() - launch_seconds_; }

double ReplayMonitor::get_recovery_seconds() const noexcept {
  return progress_.recovery_seconds +
         (progress_.is_recovering ? get_elapsed_seconds() - progress_.furthest_seconds : 0);
}

void ReplayMonitor::check_book_count(std::uint64_t book_count, const ReplayConfig& config) {
  if (book_count <= progress_.book_count) return;
  try {
    check_job_memory(book_count, config.machine, config.available_memory_bytes);
  } catch (const InputError& error) {
    if (progress_.is_initial_host && !config.is_spare) throw;
    if (progress_.book_count.exchange(book_count) < book_count)
      print_diagnostic(fmt::format("warning: {}", error.what()));
  }
  progress_.book_count = book_count;
}

void ReplayMonitor::write_result(const std::string& text) {
  if (text.size() > progress_.max_result_bytes) {
    throw std::length_error(
        fmt::format("the result has {} bytes; the limit is {}", text.size(), progress_.max_result_bytes));
  }
  const std::uint32_t slot = 1 - progress_.result.load().slot;
  text.copy(get_result_slot(slot), text.size());
  progress_.result = {slot, static_cast<std::uint32_t>(text.size())};
}

std::string ReplayMonitor::read_result() const {
  const ResultLocation location = progress_.result;
  return {get_result_slot(location.slot), location.byte_count};
}

char* ReplayMonitor::get_result_slot(std::uint32_t slot) const noexcept {
  return reinterpret_cast<char*>(&progress_ + 1) + slot * progress_.max_result_bytes;
}

void ReplayMonitor::write_summary(const ResultSummary& summary) {
  const std::vector<std::byte> bytes = encode_fields(summary);
  RANKSCAN_ASSERT(bytes.size() <= kMaxSummaryBytes);
  std::ranges::copy(bytes, progress_.summary.begin());
  progress_.summary_bytes = bytes.size();
}

std::optional<ResultSummary> ReplayMonitor::read_summary() const {
  return decode_fields<ResultSummary>(std::span(progress_.summary).first(progress_.summary_bytes));
}

void ReplayMonitor::on_verification(bool is_equal, double seconds) noexcept {
  progress_.verify_seconds = seconds;
  progress_.verification = is_equal ? Verification::kEqual : Verification::kDifferent;
}

void ReplayMonitor::write_error(const Status& status) {
  if (progress_.has_error.exchange(true)) return;
  progress_.error_code = status.code();
  progress_.error_bytes = status.message().copy(progress_.error.data(), progress_.error.size());
}

bool ReplayMonitor::claim_stage_reports(int rank) noexcept {
  constexpr double kLeaseSeconds = 1;
  const double seconds = get_elapsed_seconds();
  int reporter = progress_.stage_reporter;
  if (reporter != rank + 1 && ((reporter != 0 && seconds < progress_.stage_report_seconds + kLeaseSeconds) ||
                               !progress_.stage_reporter.compare_exchange_strong(reporter, rank + 1))) {
    return false;
  }
  progress_.stage_report_seconds = seconds;
  return true;
}

bool ReplayMonitor::claim_notices(int rank) noexcept {
  int printer = 0;
  return progress_.notice_printer.compare_exchange_strong(printer, rank + 1) || printer == rank + 1;
}

std::vector<std::pair<std::string, double>> ReplayMonitor::list_stage_seconds() const {
  std::vector<std::pair<std::string, double>> stages;
  for (const StageTiming& stage : progress_.stages) {
    if (stage.name[0] != '\0') stages.emplace_back(stage.name.data(), stage.seconds);
  }
  stages.at(progress_.stage_index).second += get_elapsed_seconds() - progress_.stage_start_seconds;
  return stages;
}

std::vector<std::pair<std::string, double>> ReplayMonitor::list_idle_seconds() const {
  std::vector<std::pair<std::string, double>> stages;
  for (const StageTiming& stage : progress_.stages) {
    if (stage.idle_seconds > 0) stages.emplace_back(stage.name.data(), stage.idle_seconds);
  }
  return stages;
}

void ReplayMonitor::on_stage_end(const StageStatistics& statistics, std::size_t host_index) noexcept {
  if (host_index >= statistics.hosts.size()) return;
  const std::chrono::duration<double> idle_time = statistics.elapsed_time - statistics.hosts[host_index].finish_time;
  for (StageTiming& stage : progress_.stages) {
    if (statistics.stage == stage.name.data()) stage.idle_seconds = idle_time.count();
  }
}

void ReplayMonitor::enter_stage(std::string_view name) noexcept {
  auto& stages = progress_.stages;
  name = name.substr(0, stages[0].name.size() - 1);
  if (name == get_stage_name(progress_)) return;
  auto* const stage = std::ranges::find_if(
      stages, [&](const StageTiming& record) { return record.name[0] == '\0' || name == record.name.data(); });
  if (stage == stages.end()) return;
  name.copy(stage->name.data(), name.size());
  const double seconds = get_elapsed_seconds();
  stages[progress_.stage_index].seconds += seconds - progress_.stage_start_seconds.exchange(seconds);
  progress_.stage_fraction = progress_.initial_stage_fraction = 0;
  progress_.stage_index = stage - stages.begin();
}

void ReplayMonitor::on_stage_progress(const StageProgress& stage_progress) noexcept {
  const double fraction = static_cast<double>(stage_progress.finished_cost) /
                          static_cast<double>(std::max<std::uint64_t>(stage_progress.total_cost, 1));
  if (stage_progress.stage != get_stage_name(progress_)) {
    enter_stage(stage_progress.stage);
    progress_.initial_stage_fraction = fraction;  // A resumed stage has done that earlier.
  }
  progress_.stage_fraction = fraction;
}

void ReplayMonitor::on_start(std::uint64_t step) {
  enter_stage(kStepsStage);
  progress_.step_count = step;
  progress_.is_recovering = progress_.start_seconds > 0;
  if (!progress_.is_recovering) {
    progress_.first_step = progress_.furthest_step_count = step;
    progress_.start_seconds = progress_.furthest_seconds = get_elapsed_seconds();
  }
}

void ReplayMonitor::on_progress(const StepLoopProgress& loop_progress) {
  // A restarted rank counts from 0, so only missing output lowers the count.
  if (loop_progress.saved_step_count > progress_.saved_step_count || loop_progress.missing_output_count > 0) {
    progress_.saved_step_count = loop_progress.saved_step_count;
  }
  const std::uint64_t step_count = loop_progress.step_count;
  const std::uint64_t missing_count = loop_progress.missing_output_count;
  if (missing_count > progress_.missing_output_count || (missing_count > 0 && step_count != progress_.step_count)) {
    progress_.repair_start_count = missing_count;
    progress_.repair_start_seconds = get_elapsed_seconds();
  }
  progress_.missing_output_count.store(missing_count, std::memory_order_relaxed);
  progress_.step_count.store(step_count, std::memory_order_relaxed);
  if (step_count <= progress_.furthest_step_count) {
    return;
  }
  const double seconds = get_elapsed_seconds();
  if (progress_.is_recovering) {
    progress_.recovery_seconds += seconds - progress_.furthest_seconds;
    progress_.is_recovering = false;
  }
  progress_.furthest_step_count.store(step_count, std::memory_order_relaxed);
  progress_.furthest_seconds.store(seconds, std::memory_order_relaxed);
}

}  // namespace rankscan::replay
