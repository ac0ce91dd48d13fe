// Usage: rankscan run LAUNCH_OPTIONS -- history_recorder DIRECTORY
//
// A rank that makes calls until the file DIRECTORY/stop exists, recovers from every transient failure, and writes what
// it observed to a new file in DIRECTORY. It judges nothing; check_history.py does.
#include <filesystem>
#include <memory>

#include "history_log.hpp"
#include "recorded_call.hpp"

namespace rankscan::history {
namespace {

// Steps between two agreements on whether to stop.
constexpr int kCycleStepCount = 32;
// The groups and the batches that follow those steps.
constexpr int kCycleGroupCount = 6;
constexpr int kCycleBatchCount = 12;

class Recorder {
 public:
  explicit Recorder(std::filesystem::path directory)
      : directory_(std::move(directory)), log_(directory_, communicator_) {}

  void run() {
    for (Status status = run_epoch(); !status.ok(); status = run_epoch()) {
      if (!status.is_transient()) status.throw_if_failed();
      communicator_.recover().throw_if_failed();
    }
    log_.write_record({{"event", "finish"}, {"start_ns", get_time_ns()}});
  }

 private:
  using Calls = std::vector<std::unique_ptr<RecordedCall>>;

  Status run_epoch() {
    // The steps are agreed by recorded calls. If this unrecorded call fails, the next one returns its failure.
    try {
      restore_mark(communicator_);
    } catch (const Error& error) {
      if (!error.status().is_transient()) throw;
    }
    sequence_ = 1;
    Status status;
    for (bool is_running = true; status.ok() && is_running;) {
      status = agree_on_step(is_running);
      for (int index = 0; status.ok() && is_running && index < kCycleStepCount; ++index) status = run_step();
      if (status.ok() && is_running) status = run_batches();
      for (int index = 0; status.ok() && is_running && index < kCycleGroupCount; ++index)
        status = run_group(step_ + index);
      if (Status outcome = finish_deferred_call(); status.ok()) status = outcome;
    }
    return status;
  }

  // Continues from the least step of the ranks that have one, so a failed call is rerun.
  Status agree_on_step(bool& is_running) {
    const std::uint64_t continue_flag = std::filesystem::exists(directory_ / "stop") ? 0 : 1;
    RecordedCall call(communicator_, clock_, {}, {++sequence_}, {step_, continue_flag});
    Status status = finish_call(call);
    if (!status.ok()) return status;
    step_ = call.get_total()[0] == kNoExecution ? 0 : call.get_total()[0];
    is_running = call.get_total()[1] != 0;
    return status;
  }

  // Exact inputs differ in every call of every epoch, so that a stale message changes the result. Rounding inputs
  // depend on the case alone, so that every repetition must give the same bits.
  std::unique_ptr<RecordedCall> start_call(const CallShape& shape, CallPosition position, int batch_concurrency = 0) {
    const std::uint64_t identity =
        shape.arithmetic == Arithmetic::kExact
            ? (position.group_index << 56U) + (communicator_.get_recovery_count() << 32U) + position.sequence
            : shape.case_index;
    return std::make_unique<RecordedCall>(communicator_, clock_, shape, position,
                                          make_input(shape.arithmetic, shape.count, identity, communicator_.rank()),
                                          batch_concurrency);
  }

  // The repetitions of a case have different concurrencies.
  Status run_batches() {
    const int concurrency = 1 + static_cast<int>(mix_bits(step_) % kMaxBatchConcurrency);
    Calls calls;
    for (int index = 0; index < kCycleBatchCount + concurrency; ++index) {
      if (index >= concurrency) static_cast<void>(calls[index - concurrency]->wait_for_value());
      if (index < kCycleBatchCount) {
        calls.push_back(
            start_call(choose_batch_shape(step_ + index, communicator_.size()), {++sequence_}, concurrency));
      }
    }
    return finish_calls(calls);
  }

  Status run_group(std::uint64_t step) {
    Calls calls;
    ++sequence_;
    communicator_.begin_group();
    for (const CallShape& shape : choose_group_shapes(step, communicator_.size())) {
      calls.push_back(start_call(shape, {sequence_, calls.size()}));
    }
    communicator_.end_group();
    for (const auto& call : calls) static_cast<void>(call->wait_for_value());
    return finish_calls(calls);
  }

  // Returns the first failure.
  Status finish_calls(const Calls& calls) {
    Status status = finish_deferred_call();
    for (const auto& call : calls) {
      if (Status outcome = finish_call(*call); status.ok()) status = outcome;
    }
    return status;
  }

  Status run_step() {
    const CallShape shape = choose_shape(step_ % kCaseCount, communicator_.size());
    communicator_.reset_statistics();
    auto call = start_call(shape, {++sequence_});
    Status status = call->wait_for_value();
    call->get_record()["rounds"] = communicator_.get_statistics().max_rounds;
    if (Status outcome = finish_deferred_call(); !outcome.ok()) status = outcome;
    if (shape.commit == Commit::kDeferred) {
      deferred_call_ = std::move(call);
    } else {
      static_cast<void>(finish_call(*call));
    }
    if (status.ok()) ++step_;
    return status;
  }

  Status finish_deferred_call() {
    const std::unique_ptr<RecordedCall> call = std::move(deferred_call_);
    return call ? finish_call(*call) : Status();
  }

  Status finish_call(RecordedCall& call) {
    Status status = call.wait_for_outcome();
    log_.write_record(call.get_record());
    return status;
  }

  static constexpr std::uint64_t kNoExecution = UINT64_MAX;

  std::filesystem::path directory_;
  Communicator communicator_ = Communicator::connect();
  HistoryLog log_;
  StopClock clock_;
  std::uint64_t step_ = kNoExecution;
  std::uint64_t sequence_ = 0;
  std::unique_ptr<RecordedCall> deferred_call_;
};

}  // namespace
}  // namespace rankscan::history

int main(int argc, char** argv) {
  try {
    if (argc != 2) throw std::invalid_argument("expected one argument, the output directory");
    rankscan::history::install_leader_fault_handlers();
    rankscan::history::Recorder(argv[1]).run();
    return EXIT_SUCCESS;
  } catch (const std::exception& error) {
    std::fputs(fmt::format("history_recorder: {}\n", error.what()).c_str(), stderr);
    return EXIT_FAILURE;
  }
}
