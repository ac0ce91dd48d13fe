// Usage: rankscan run LAUNCH_OPTIONS -- history_loop_recorder LOG_DIRECTORY OUTPUT_DIRECTORY SETTINGS
//        history_loop_recorder --read OUTPUT_DIRECTORY...
//
// The first form is a rank of a StepLoop, which logs the arguments of its callbacks. SETTINGS is a JSON object with the
// fields of LoopSettings in loop_model.py. The second form prints the saved output. check_loop.py judges both.
#include <array>
#include <bit>
#include <csignal>
#include <thread>

#include "history_log.hpp"
#include "workload.hpp"

namespace rankscan::history {
namespace {

// Element 0 does not depend on the parameters, and the others do.
constexpr std::uint64_t kElementCount = 64;
constexpr std::uint64_t kParameterCount = 4;
constexpr std::uint64_t kPhaseStepCount = 200;
// In each phase, one in this many steps takes its parameters from the carry. The others have the parameters 0.
constexpr std::array<std::uint64_t, 7> kDependencePeriods{1000, 100, 10, 1000, 1000, 30, 1};

template <typename Word, typename Byte>
std::span<Word> cast_words(std::span<Byte> bytes) {
  return {reinterpret_cast<Word*>(bytes.data()), bytes.size() / sizeof(Word)};
}

class LoopRecorder final : public StepProgram {
 public:
  LoopRecorder(std::filesystem::path log_directory, nlohmann::json settings)
      : log_directory_(std::move(log_directory)),
        settings_(std::move(settings)),
        arithmetic_(settings_.at("arithmetic") == "exact" ? Arithmetic::kExact : Arithmetic::kRounding),
        step_delay_(settings_.at("step_delay_us").get<std::int64_t>()),
        log_(log_directory_, communicator_) {}

  void run(const std::filesystem::path& output_directory) {
    StepLoopOptions options{.step_count = settings_.at("step_count"), .window = settings_.at("window")};
    options.commit = settings_.at("commit") == "blocking" ? Commit::kBlocking : Commit::kDeferred;
    options.output.directory = output_directory;
    options.output.resume = true;
    options.output.checkpoint_interval = std::chrono::milliseconds(settings_.at("checkpoint_interval_ms").get<int>());
    options.on_start = [this](std::uint64_t first_step) {
      write_event({{"event", "begin"}, {"epoch", communicator_.get_recovery_count()}, {"first_step", first_step}});
    };
    options.on_progress = [this](const StepLoopProgress& progress) { record_progress(progress); };
    options.on_finish = [this](const StepLoopSummary& summary, std::span<const std::byte> carry) {
      if (!summary.is_stopped) write_result("deliver", summary, cast_words<const std::uint64_t>(carry));
    };
    Words carry(kElementCount * kElementWords);
    const StepLoopSummary summary = run_step_loop(communicator_, get_operator(arithmetic_), *this,
                                                  std::as_writable_bytes(std::span(carry)), options);
    if (summary.is_stopped) {
      // The rank exits with status 0, which the launchers must not take for a complete job.
      write_event({{"event", "stopped"}, {"step_count", summary.step_count}});
      return;
    }
    write_result("result", summary, carry);
    write_event({{"event", "finish"}});
  }

  Parameters get_parameters(std::uint64_t step, std::span<const std::byte> carry,
                            const Parameters& /*candidate*/) override {
    const std::uint64_t phase = step / kPhaseStepCount;
    std::uint64_t value = 0;
    if (mix_bits(step) % kDependencePeriods.at(phase % kDependencePeriods.size()) == 0) {
      const auto words = cast_words<const std::uint64_t>(carry);
      const std::uint64_t offset = phase % 2 == 0 ? words.back() : words[1];
      value = arithmetic_ == Arithmetic::kExact ? mix_bits(offset)
                                                : static_cast<std::uint64_t>(std::bit_cast<double>(offset));
    }
    return std::make_shared<const std::uint64_t>(value % kParameterCount);
  }

  bool are_equal(const void* first_parameters, const void* second_parameters) override {
    return get_value(first_parameters) == get_value(second_parameters);
  }

  void fold(std::uint64_t step, const void* parameters, std::span<std::byte> input) override {
    const auto words = cast_words<std::uint64_t>(input);
    const std::uint64_t identity = step * kParameterCount;
    const int rank = communicator_.rank();
    std::ranges::copy(make_input(arithmetic_, 1, identity, rank), words.begin());
    std::ranges::copy(make_input(arithmetic_, kElementCount - 1, identity + get_value(parameters), rank),
                      words.begin() + kElementWords);
  }

  void apply(std::uint64_t step, const void* parameters, std::span<std::byte> state, StepOutput& output) override {
    const auto [first_offset, last_offset, checksum] = describe_state(cast_words<std::uint64_t>(state));
    const std::array<std::uint64_t, 6> record{
        step,    static_cast<std::uint64_t>(communicator_.rank()), get_value(parameters), first_offset, last_offset,
        checksum};
    if (step != applied_.first_step + applied_.step_count) write_applied_steps();
    if (applied_.step_count++ == 0) {
      applied_.first_step = step;
      applied_.start_ns = get_time_ns();
    }
    const std::uint64_t record_checksum = compute_checksum(record);
    applied_.checksum += record_checksum;
    output.add_to_digest(record_checksum);
    output.append_record(record);
    std::this_thread::sleep_for(step_delay_);
  }

 private:
  // Consecutive calls of `apply` that are not logged yet.
  struct AppliedSteps {
    std::uint64_t first_step = 0;
    std::uint64_t step_count = 0;
    std::uint64_t checksum = 0;
    std::int64_t start_ns = 0;
  };

  static std::uint64_t get_value(const void* parameters) { return *static_cast<const std::uint64_t*>(parameters); }

  static std::array<std::uint64_t, 3> describe_state(std::span<const std::uint64_t> words) {
    return {words[1], words.back(), compute_checksum(words.subspan(kElementWords))};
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

  void write_result(const char* event, const StepLoopSummary& summary, std::span<const std::uint64_t> carry) {
    write_event({{"event", event},
                 {"step_count", summary.step_count},
                 {"digest", summary.digest},
                 {"carry", describe_state(carry)},
                 {"discarded_step_count", summary.statistics.discarded_step_count}});
  }

  void record_progress(const StepLoopProgress& progress) {
    write_applied_steps();
    if (std::exchange(saved_step_count_, progress.saved_step_count) != progress.saved_step_count) {
      write_event({{"event", "saved"}, {"step_count", saved_step_count_}});
    }
    if (step_delay_.count() > 0 && std::filesystem::exists(log_directory_ / "stop")) step_delay_ = {};
  }

  std::filesystem::path log_directory_;
  nlohmann::json settings_;
  Arithmetic arithmetic_;
  std::chrono::microseconds step_delay_;
  Communicator communicator_ = Communicator::connect();
  HistoryLog log_;
  AppliedSteps applied_;
  std::uint64_t saved_step_count_ = 0;
};

void print_output(const std::vector<std::filesystem::path>& directories) {
  OutputReader reader(directories);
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
