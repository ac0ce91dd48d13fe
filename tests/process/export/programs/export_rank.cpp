// A step loop with a record type, and then its export as CSV. Its environment has:
//   OUTPUT, EXPORT     The directories. Without EXPORT there is no export.
//   NESTED             If set, the export runs in the loop's on_finish, which a recovery repeats.
//   RECORDS, METADATA  A file with the bytes of 12 extents, and their metadata. By default the records are Entry.
//   OTHER_RECORDS      If set, the records differ, although the identity and the carry do not.
//   LARGE_FILES        If set, a new plan has fewer files.
//   HOLD, HOLD_FILE    At this point of the export the rank creates the file, and waits until it is removed.
#include <fmt/core.h>

#include <atomic>
#include <cstdlib>
#include <fstream>
#include <sstream>
#include <thread>

#include "rankscan/rankscan.hpp"
#include "replay/export/export_stage.hpp"

namespace {

using namespace rankscan;
namespace fs = std::filesystem;

struct Entry {
  std::uint8_t flags = 0;
  std::int64_t balance_cents = 0;
  std::array<char, 6> desk{};
  std::array<std::array<std::int16_t, 2>, 2> map{};
  double weight = 0;
  int hidden = 0;
};

std::string get_setting(const char* name) { return std::getenv(name) != nullptr ? std::getenv(name) : ""; }

void run_export(Communicator& communicator);

void run_loop(Communicator& communicator) {
  std::ostringstream stream;
  stream << std::ifstream(get_setting("RECORDS")).rdbuf();
  const std::string records = stream.str();
  StepLoopOptions options{.step_count = records.empty() ? 40U : 4U, .partition_count = records.empty() ? 12U : 3U};
  options.output = {.directory = get_setting("OUTPUT"), .resume = true, .identity = {{"input", "none"}}};
  options.output.metadata = !records.empty() ? get_setting("METADATA")
                                             : RecordType<Entry>()
                                                   .add_decimal("balance", &Entry::balance_cents, 2)
                                                   .add_field("flags", &Entry::flags)
                                                   .add_field("the \"desk\"", &Entry::desk)
                                                   .add_field("map", &Entry::map)
                                                   .add_field("weight", &Entry::weight)
                                                   .make_metadata();
  if (!get_setting("NESTED").empty()) {
    options.checks_output_after_finish = true;
    options.on_finish = [&](const auto&...) { run_export(communicator); };
  }
  const auto step = [&](const StepContext& context, std::span<std::int64_t> state, StepOutput& output) {
    if (!records.empty()) {
      const std::size_t size = records.size() / 12;
      return output.append_text(std::string_view(records).substr((3 * context.step + context.partition) * size, size));
    }
    for (std::uint64_t index = 0; index < (context.step + context.partition + 1) % 5 * 10; ++index) {
      Entry entry;
      std::memset(static_cast<void*>(&entry), 0, sizeof(entry));
      entry.flags = get_setting("OTHER_RECORDS").empty() ? 200 : 201;
      entry.balance_cents = ++state[0];
      entry.desk = {'=', 'a'};
      entry.map = {{{1, 2}, {3, -4}}};
      entry.weight = 0.5;
      output.append_record(entry);
    }
  };
  StepLoop(communicator, make_sum_operator<std::int64_t>(), options).run(std::vector<std::int64_t>(1), step);
}

void hold_at(std::string_view point) {
  static std::atomic<bool> has_held = false;
  if (point != get_setting("HOLD") || has_held.exchange(true)) return;
  std::ofstream(get_setting("HOLD_FILE")) << point;
  while (fs::exists(get_setting("HOLD_FILE"))) std::this_thread::sleep_for(std::chrono::milliseconds(5));
}

void run_export(Communicator& communicator) {
  const std::array<fs::path, 1> directories{get_setting("OUTPUT")};
  const fs::path export_path = get_setting("EXPORT");
  const auto hold_after_rename = [&] {
    std::error_code error;
    for (const fs::directory_entry& entry : fs::directory_iterator(export_path, error)) {
      if (entry.path().extension() == ".csv") hold_at("rename");
    }
    return false;
  };
  const auto hold_in_stage = [](const StageProgress& progress) {
    if (progress.finished_task_count > 0) hold_at(progress.stage);
  };
  const replay::ExportSummary summary = replay::export_records(
      communicator, {.open_output = [&] { return SavedOutput(directories); },
                     .directory = export_path,
                     .content = {replay::ExportFormat::kCsv},
                     .range_bytes = get_setting("LARGE_FILES").empty() ? 16'000U : 160'000U,
                     .is_stop_requested = hold_after_rename,
                     .on_progress = hold_in_stage,
                     .attempt_number = get_setting("NESTED").empty() ? 0 : communicator.get_recovery_count(),
                     .on_marker = [](const std::string& /*marker*/) { hold_at("marker"); }});
  fmt::print("exported {} rows\n", summary.row_count);
}

}  // namespace

int main() try {
  Communicator communicator = Communicator::connect();
  run_loop(communicator);
  if (!get_setting("EXPORT").empty() && get_setting("NESTED").empty()) run_export(communicator);
  communicator.declare_job_complete();
  return 0;
} catch (const std::exception& error) {
  fmt::print(stderr, "export_rank: {}\n", error.what());
  return 1;
}
