#include "loop/output_report.hpp"

#include <algorithm>
#include <array>

#include "base/loop_state.hpp"
#include "rankscan/builtin_operators.hpp"

namespace rankscan::loop {
namespace {

constexpr std::size_t kMaxNameBytes = 200;

// The other ranks wait for rank 0 in a call, so it blocks for a fraction of that call's timeout.
Nanoseconds get_reply_timeout(const Communicator& communicator) {
  constexpr Nanoseconds kMaxTimeoutNs = 250'000'000;
  return std::min<Nanoseconds>(communicator.get_timeout().count() / 8, kMaxTimeoutNs);
}

const char* describe_failure(StatusCode code) {
  if (code == StatusCode::kInterrupted) return "the wait was interrupted";
  if (code == StatusCode::kResourceExhausted) return "its loops have too many distinct sets of hosts";
  return "the job has ended, rank 0's agent is lost, or no majority has answered within --recover-timeout";
}

}  // namespace

void report_committed_output(Communicator& communicator, const CommittedOutput& output) {
  const bool is_sender = communicator.rank() == 0;
  OutputReport report;
  if (is_sender) report = {output.output_id, output.name.substr(0, kMaxNameBytes), CopyTable(output.copy_sets)};
  StatusCode code = StatusCode::kTimeout;
  while (code == StatusCode::kTimeout) {
    const auto& send_report = detail::get_loop_state(communicator).send_output_report;
    std::array codes{is_sender ? static_cast<int>(send_report(report, get_reply_timeout(communicator))) : 0};
    communicator.all_reduce(codes, codes, make_max_operator<int>()).throw_if_failed();
    code = static_cast<StatusCode>(codes[0]);
  }
  if (code == StatusCode::kOk) return;
  throw Error(code, std::string("the step loop has saved its output, but the job has not recorded its copies: ") +
                        describe_failure(code));
}

}  // namespace rankscan::loop
