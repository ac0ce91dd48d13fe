// Usage: rankscan run LAUNCH_OPTIONS -- history_loop_recorder LOG_DIRECTORY OUTPUT_DIRECTORY SETTINGS
//        history_loop_recorder --read OUTPUT_DIRECTORY...
//
// The first form is a rank of a StepLoop, which logs the arguments of its callbacks. SETTINGS is a JSON object with the
// fields of LoopSettings in loop_model.py. The second form prints the saved output. check_loop.py judges both.
#include <csignal>
#include <thread>

#include "history_log.hpp"
#include "loop_program.hpp"

namespace rankscan::history {
namespace {

// It multiplies the step delay while the log directory has a file named "slow-MACHINE".
constexpr int kSlowdownFactor = 20;

class LoopRecorder {
 public:
  LoopRecorder(std::filesystem::path log_directory, nlohmann::json settings)
      : log_directory_(std::move(log_directory)),
        settings_(std::move(settings)),
        program_{settings_.at("arithmetic") == "exact" ? Arithmetic::kExact : Arithmetic::kRounding,
                 settings_.at("mode") != "vectors", settings_.at("mode") == "touched"},
        step_delay_(settings_.at("step_delay_us").get<std::int64_t>()),
        log_(log_directory_, communicator_) {}

  void run(const std::filesystem::path& output_directory) {
    StepLoopOptions options{.step_count = settings_.at("step_count"), .window = settings_.at("window")};
    options.commit = settings_.at("commit") == "blocking" ? Commit::kBlocking : Commit::kDeferred;
    options.is_in_place = program_.is_in_place;
    // The in-place modes have the replay's options, and the other mode has the defaults.
    options.has_uniform_parameters = program_.is_in_place;
    options.output.directory = output_directory;
    options.output.resume = true;
    options.output.identity = {{"input", "recorded"}};
    options.output.checkpoint_interval = std::chrono::milliseconds(settings_.at("checkpoint_interval_ms").get<int>());
    options.on_start = [this](std::uint64_t first_step) {
      write_event({{"event", "begin"},
                   {"epoch", communicator_.get_recovery_count()},
                   {"first_step", first_step},
                   {"eviction_count", communicator_.get_eviction_count()}});
    };
    options.on_progress = [this](const StepLoopProgress& progress) { record_progress(progress); };
    options.on_finish = [this](const StepLoopSummary& summary, std::span<const std::byte> carry) {
      if (!summary.is_stopped) write_result("deliver", summary, carry);
    };
    const StepLoopResult<LoopElement> result =
        program_.is_sparse ? run_loop<SparseView<LoopElement>>(options) : run_loop<std::span<LoopElement>>(options);
    if (result.is_stopped) {
      // The rank exits with status 0, which the launchers must not take for a complete job.
      write_event({{"event", "stopped"}, {"step_count", result.step_count}});
      return;
    }
    write_result("result", result, std::as_bytes(std::span(result.carry)));
    write_event({{"event", "finish"}});
  }

 private:
  // Consecutive calls of `apply` that are not logged yet.
  struct AppliedSteps {
    std::uint64_t first_step = 0;
    std::uint64_t step_count = 0;
    std::uint64_t checksum = 0;
    std::int64_t start_ns = 0;
  };

  template <typename Vector>
  StepLoopResult<LoopElement> run_loop(const StepLoopOptions& options) {
    const int rank = communicator_.rank();
    const auto fold = [&](std::uint64_t step, std::uint64_t parameters, Vector input) {
      program_.fold_input(rank, step, parameters, input);
    };
    const auto apply = [&](std::uint64_t step, std::uint64_t parameters, Vector state, StepOutput& output) {
      record_step(step, program_.apply_step(rank, step, parameters, state), output);
    };
    return StepLoop(communicator_, program_, options)
        .run(std::vector<LoopElement>(program_.get_element_count()),
             std::bind_front(&LoopProgram::get_parameters, program_), fold, apply);
  }

  void record_step(std::uint64_t step, const StepRecord& record, StepOutput& output) {
    if (step != applied_.first_step + applied_.step_count) write_applied_steps();
    if (applied_.step_count++ == 0) {
      applied_.first_step = step;
      applied_.start_ns = get_time_ns();
    }
    const std::uint64_t record_checksum = compute_checksum(record);
    applied_.checksum += record_checksum;
    output.add_to_digest(record_checksum);
    output.append_record(record);
    std::this_thread::sleep_for(step_delay_ * (is_slow_ ? kSlowdownFactor : 1));
  }

  void write_applied_steps() {
    const AppliedSteps applied = std::exchange(applied_, {});
    if (applied.step_count == 0) return;
    log_.write_record({{"event", "apply"},
                       {"first_step", applied.first_step},
                       {"step_count", applied.step_count},
                       {"checksum", applied.checksum},
                       {"start_ns", applied.start_ns}});
  }

  void write_event(nlohmann::json record) {
    write_applied_steps();
    record["start_ns"] = get_time_ns();
    log_.write_record(record);
  }

  void write_result(const char* event, const StepLoopSummary& summary, std::span<const std::byte> carry) {
    write_event({{"event", event},
                 {"step_count", summary.step_count},
                 {"digest", summary.digest},
                 {"carry", describe_state(carry)},
                 {"discarded_step_count", summary.statistics.discarded_step_count},
                 {"chained_step_count", summary.statistics.chained_step_count}});
  }

  void record_progress(const StepLoopProgress& progress) {
    write_applied_steps();
    if (std::exchange(saved_step_count_, progress.saved_step_count) != progress.saved_step_count) {
      write_event({{"event", "saved"}, {"step_count", saved_step_count_}});
    }
    if (step_delay_.count() > 0 && std::filesystem::exists(log_directory_ / "stop")) step_delay_ = {};
    is_slow_ = step_delay_.count() > 0 && std::filesystem::exists(log_directory_ / ("slow-" + get_machine_name()));
  }

  std::filesystem::path log_directory_;
  nlohmann::json settings_;
  LoopProgram program_;
  std::chrono::microseconds step_delay_;
  Communicator communicator_ = Communicator::connect();
  HistoryLog log_;
  AppliedSteps applied_;
  std::uint64_t saved_step_count_ = 0;
  bool is_slow_ = false;
};

void print_output(const std::vector<std::filesystem::path>& directories) {
  OutputReader reader(directories, {.allows_partial = true});
  std::vector<std::byte> buffer(1 << 20);
  while (const std::size_t byte_count = reader.read(buffer)) std::fwrite(buffer.data(), 1, byte_count, stdout);
}

}  // namespace
}  // namespace rankscan::history

int main(int argc, char** argv) {
  try {
    if (argc > 2 && std::string_view(argv[1]) == "--read") {
      rankscan::history::print_output({argv + 2, argv + argc});
      return EXIT_SUCCESS;
    }
    if (argc != 4) throw std::invalid_argument("expected the arguments LOG_DIRECTORY OUTPUT_DIRECTORY SETTINGS");
    rankscan::history::install_leader_fault_handlers();
    std::signal(SIGTERM, SIG_IGN);  // The loop learns of a stop from its agent.
    rankscan::history::LoopRecorder(argv[1], nlohmann::json::parse(argv[3])).run(argv[2]);
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    std::fputs(fmt::format("history_loop_recorder: {}\n", error.what()).c_str(), stderr);
    return EXIT_FAILURE;
  }
}
