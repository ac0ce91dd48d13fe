#include "loop/output/output_report.hpp"

#include <algorithm>
#include <array>
#include <map>

#include "context/lane.hpp"
#include "context/loop_state.hpp"
#include "loop/output/exit_audit.hpp"
#include "rankscan/builtin_operators.hpp"
#include "storage/format/checksum.hpp"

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

// Only rank 0's `output` counts.
void report_committed_output(Communicator& communicator, const CommittedOutput& output) {
  const bool is_sender = communicator.rank() == 0;
  OutputReport report;
  if (is_sender)
    report = {output.output_id, output.name.substr(0, kMaxNameBytes), CopyTable(output.copy_sets),
              output.is_maintained};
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

// The virtual nodes of one machine may share a directory, which still is on that machine's disk.
std::vector<CopySet> group_by_disk(std::span<const StorageHost> disks) {
  std::map<std::uint64_t, CopySet> sets;
  for (const StorageHost& disk : disks) {
    if (disk.disk_id != StorageHost::kNoDisk) sets[disk.disk_id].push_back(disk);
  }
  std::vector<CopySet> copy_sets;
  copy_sets.reserve(sets.size());
  for (auto& [disk_id, copy_set] : sets) copy_sets.push_back(std::move(copy_set));
  return copy_sets;
}

}  // namespace

void report_copy_sets(Communicator& communicator, const storage::OutputStore& store, const std::string& directory,
                      bool is_maintained, std::uint64_t& output_id) {
  const std::vector<StorageHost>& disks = store.get_disks();
  // One identity may be written to two directories, and neither replaces the other.
  const std::uint64_t seed = store.get_run_id() + detail::get_loop_state(communicator).member_hash;
  // Rank 0 can move to a host with another path, and the loop's next report must still replace its earlier one.
  std::array ids{output_id,
                 communicator.rank() == 0 ? storage::compute_checksum(std::as_bytes(std::span(directory)), seed) : 0};
  communicator.all_reduce(ids, ids, make_max_operator<std::uint64_t>()).throw_if_failed();
  output_id = ids[0] != 0 ? ids[0] : ids[1];
  CommittedOutput output{.output_id = output_id, .name = directory, .is_maintained = is_maintained};
  if (detail::Lane(communicator).describe_host().job_machine_count == 1) {
    output.copy_sets = group_by_disk(disks);
  } else {
    for (const std::vector<std::uint32_t>& nodes : store.get_copy_sets()) {
      CopySet& copy_set = output.copy_sets.emplace_back();
      for (const std::uint32_t node : nodes) copy_set.push_back(disks.at(node));
    }
  }
  if (detail::get_loop_state(communicator).storage_host.launcher_id == StorageHost::kNoLauncher &&
      detail::Lane(communicator).is_leader()) {
    audit_disk_at_exit(output.output_id, directory, communicator.get_timeout() / 4);
  }
  report_committed_output(communicator, output);
}

}  // namespace rankscan::loop
