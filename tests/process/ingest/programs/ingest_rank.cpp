// Ingests the files of `list` in the working directory, with small tasks, and prints the result.
// In the stage that PAUSED_STAGE names, the rank writes its process id to the file `paused`, and stops itself.
#include <fmt/format.h>
#include <unistd.h>

#include <csignal>
#include <cstdlib>
#include <fstream>

#include "replay/ingest/ingest.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/resolved_input.hpp"

int main() {
  using namespace rankscan;
  const char* const variable = std::getenv("PAUSED_STAGE");
  const std::string_view paused_stage = variable != nullptr ? variable : "";
  replay::IngestOptions options{.input = {replay::read_path_list("list")},
                                .directory = "events",
                                .scratch_directory = "scratch",
                                .partition_count = 7,
                                .saves_checkpoints = true,
                                .resumes = std::filesystem::exists("../resume")};
  replay::Schema& schema = options.input.schema;
  schema.declare_column("id", replay::Role::kKey);
  schema.declare_column("ref", replay::Role::kReference);
  schema.merges_by_time = std::filesystem::exists("../merge");
  if (std::string symbol; std::ifstream("../excluded") >> symbol) schema.filters = {{"symbol", symbol, true}};
  options.input.limits = {
      .thread_count = 2, .chunk_bytes = 2000, .block_row_count = 300, .range_bytes = 65'000, .partition_bytes = 4000};
  options.choose_step_count = [](std::uint64_t, std::uint64_t) { return 11; };
  options.on_progress = [&](const StageProgress& progress) {
    std::ofstream("stages", std::ios::app) << progress.stage << "\n";
    if (progress.stage != paused_stage || std::filesystem::exists("paused")) return;
    std::ofstream("paused") << ::getpid();
    std::raise(SIGSTOP);
  };
  Communicator communicator = Communicator::connect();
  try {
    const replay::IngestedInput input = replay::ingest_trades(communicator, options);
    fmt::print("result {} {:016x} {:016x}\n", input.totals.event_count, input.totals.fingerprint,
               input.events.get_fingerprint());
  } catch (const replay::InputError& error) {
    fmt::print("result {}\n", error.what());
  }
  communicator.declare_job_complete();
}
