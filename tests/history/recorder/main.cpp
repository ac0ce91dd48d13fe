// Usage: rankscan run LAUNCH_OPTIONS -- history_recorder DIRECTORY
//
// A rank that makes calls until the file DIRECTORY/stop exists, recovers from every transient failure, and writes what
// it observed to a new file in DIRECTORY. It judges nothing; check_history.py does.
#include <fmt/format.h>
#include <unistd.h>

#include <filesystem>
#include <fstream>
#include <memory>

#include "recorded_call.hpp"

namespace rankscan::history {
namespace {

// Steps between two agreements on whether to stop.
constexpr int kBatchStepCount = 32;

class Recorder {
 public:
  explicit Recorder(std::filesystem::path directory)
      : directory_(std::move(directory)),
        log_(directory_ / fmt::format("rank-{}-{}.jsonl", communicator_.rank(),
                                      std::chrono::system_clock::now().time_since_epoch().count())) {
    log_.exceptions(std::ios::failbit | std::ios::badbit);
    // The recovery count of a single host starts again with a new agent, so the agent is part of an epoch's identity.
    write_record({{"event", "start"},
                  {"rank", communicator_.rank()},
                  {"rank_count", communicator_.size()},
                  {"lineage", communicator_.get_host_count() == 1 ? ::getppid() : 0}});
  }

  void run() {
    for (Status status = run_epoch(); !status.ok(); status = run_epoch()) {
      if (!status.is_transient()) status.throw_if_failed();
      communicator_.recover().throw_if_failed();
    }
    write_record({{"event", "finish"}});
  }

 private:
  // One write for each line, so that SIGKILL loses at most the line in progress.
  void write_record(const nlohmann::json& record) { log_ << record.dump() + "\n" << std::flush; }

  Status run_epoch() {
    sequence_ = 0;
    Status status;
    for (bool is_running = true; status.ok() && is_running;) {
      status = agree_on_step(is_running);
      for (int index = 0; status.ok() && is_running && index < kBatchStepCount; ++index) status = run_step();
      if (Status outcome = finish_deferred_call(); status.ok()) status = outcome;
    }
    return status;
  }

  // Continues from the least step of the ranks that have one, so a failed call is rerun.
  Status agree_on_step(bool& is_running) {
    const std::uint64_t continue_flag = std::filesystem::exists(directory_ / "stop") ? 0 : 1;
    RecordedCall call(communicator_, clock_, {}, ++sequence_, {step_, continue_flag});
    Status status = finish_call(call);
    if (!status.ok()) return status;
    step_ = call.get_total()[0] == kNoStep ? 0 : call.get_total()[0];
    is_running = call.get_total()[1] != 0;
    return status;
  }

  Status run_step() {
    const CallShape shape = choose_shape(step_, communicator_.size());
    ++sequence_;
    communicator_.reset_statistics();
    auto call = std::make_unique<RecordedCall>(
        communicator_, clock_, shape, sequence_,
        make_input(shape, communicator_.get_recovery_count(), sequence_, communicator_.rank()));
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
    write_record(call.get_record());
    return status;
  }

  static constexpr std::uint64_t kNoStep = UINT64_MAX;

  std::filesystem::path directory_;
  Communicator communicator_ = Communicator::connect();
  std::ofstream log_;
  StopClock clock_;
  std::uint64_t step_ = kNoStep;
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
