// What each host reports for the next epoch, and the summary of all reports that it gets back.
#pragma once

#include <map>
#include <string>

#include "protocol/membership/membership.hpp"
#include "protocol/policy/host_condition.hpp"
#include "protocol/termination/termination_reason.hpp"

namespace rankscan::protocol {

// A host's contribution to the next epoch. It exists once all the host's ranks wait for that epoch.
struct HostOffer {
  std::vector<plan::EndpointLayout> endpoints;  // Their `host` is unset.
  std::vector<std::uint16_t> ports;             // One for each endpoint.
  double lanes_per_core = 1;
  Cipher cipher = Cipher::kChaCha20Poly1305;
  std::uint32_t max_payload_bytes = 0;  // Of a UDP datagram.
  std::uint64_t receive_buffer_bytes = 0;
  bool has_mapping_limit = false;  // See EpochSettings.
  bool has_new_process = false;    // A rank has connected, and has not had an epoch since.
  std::string program;             // For the job's communicator: that of all the host's ranks. See job::name_program.
  // For a sub-communicator: that of the newest overlay that all its voters are known to have adopted, or 0.
  std::uint32_t overlay_count = 0;
  std::uint64_t member_hash = 0;  // For a sub-communicator: of its job ranks, in order.

  static auto get_fields(auto& self) {
    return std::tuple_cat(
        std::tie(self.endpoints, self.ports, self.lanes_per_core, self.cipher, self.max_payload_bytes,
                 self.receive_buffer_bytes),
        std::tuple(pack_flags(self.has_mapping_limit, self.has_new_process), OmittedIfDefault(self.program),
                   OmittedIfDefault(self.overlay_count), OmittedIfDefault(self.member_hash)));
  }
};

struct HostState {
  std::optional<JobSettings> settings;  // Known once a rank has connected.
  bool is_waiting = false;              // A rank waits for the next epoch, or the host for its first ranks.
  std::string missing_ranks;            // The ranks that do not wait.
  std::optional<HostOffer> offer;
  std::optional<TerminationReason> termination;
  bool is_finished = false;          // No rank needs anything from another host again.
  std::optional<JobOutcome> result;  // Of all ranks of a finished host, under a launcher.
  std::optional<JobOutcome> declared_outcome;
  HostCondition condition;
  std::vector<OutputReport> output_reports;  // Of this host's ranks, until a membership has them.

  [[nodiscard]] bool is_leaving() const { return termination || condition.is_draining; }
  [[nodiscard]] bool needs_coordinator() const {
    return is_waiting || termination || is_finished || declared_outcome || condition.needs_coordinator() ||
           !output_reports.empty();
  }
  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.settings, self.is_waiting, self.missing_ranks, self.offer, self.termination,
                                   self.is_finished, self.result, self.declared_outcome),
                          std::tuple(OmittedIfDefault(self.condition), OmittedIfDefault(self.output_reports)));
  }
};

struct HostCapacity {
  int requested_rank_count = 0;         // --local-ranks, or 0. It is constant for an agent.
  std::optional<int> max_rank_count{};  // That the host's limits allow, unless they allow all ranks of the job.

  bool operator==(const HostCapacity&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.requested_rank_count, self.max_rank_count); }
};

enum class HostRole : std::uint8_t {
  kSpare,     // It has never had ranks in this job, and needs no vote.
  kLearner,   // It does not vote in the current membership, but should in the next.
  kReturned,  // A learner without ranks that an earlier membership has listed, and that has kept its state since.
  kStoring,   // A voter whose promise is not stored yet, so its response is no vote.
  kVoter,     // Its response is a promise, and with has_accepted an acceptance.
};

// Empty unless the membership has committed output.
struct StorageResponse {
  std::uint64_t launcher_id = StorageHost::kNoLauncher;
  // The latest audit of the message's ballot for which the host has checked its disks, or 0. See OutputAudit.
  std::uint32_t audit_number = 0;
  std::vector<std::uint64_t> missing_disk_ids;  // The result of that check.

  bool operator==(const StorageResponse&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.launcher_id, self.audit_number, self.missing_disk_ids); }
};

struct HostResponse {
  Peer peer;
  std::uint32_t sequence = 0;     // Orders the responses of one incarnation.
  std::uint32_t epoch_count = 0;  // The greatest that the host has seen.
  bool has_accepted = false;      // The proposal of the message's ballot.
  HostRole role = HostRole::kSpare;
  HostCapacity capacity;
  HostState state;
  std::vector<SilentHost> silent_neighbors;  // With the time from the latest heartbeat of each to this response.
  StorageResponse storage;

  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.peer, self.sequence, self.epoch_count, self.has_accepted, self.role),
                          std::tuple(OmittedIfDefault(self.capacity)), std::tie(self.state),
                          std::tuple(OmittedIfDefault(self.silent_neighbors), OmittedIfDefault(self.storage)));
  }
};

// By ascending host identifier, one for each.
using ResponseList = std::vector<const HostResponse*>;

struct ResponseSummary {
  bool is_waiting = false;  // On any host.
  std::string missing_hosts;
  std::optional<TerminationReason> termination;
  std::optional<JobOutcome> declared_outcome;
  bool have_all_responded = false;
  bool is_released = false;  // Every host is finished, and there is no outcome to agree on.
  JobDirective directive;
  bool has_quorum = false;                 // The coordinator has recent responses from one.
  bool is_declaration_replicated = false;  // A quorum has the declared outcome, so every later coordinator learns it.

  [[nodiscard]] bool has_failed() const { return is_failure(termination); }
  static auto get_fields(auto& self) {
    return std::tuple_cat(
        std::tie(self.is_waiting, self.missing_hosts, self.termination, self.declared_outcome, self.have_all_responded,
                 self.is_released, self.has_quorum, self.is_declaration_replicated),
        std::tuple(OmittedIfDefault(self.directive)));
  }
};

// Explains why two ranks with these programs cannot share an epoch. An owner is a rank or a host.
std::string describe_program_conflict(const std::string& first_program, const std::string& first_owner,
                                      const std::string& second_program, const std::string& second_owner);

// Explains why the ranks of two owners cannot share a sub-communicator.
std::string describe_order_conflict(const std::string& first_owner, const std::string& second_owner);

// Unequal settings, programs or orders of members terminate the communicator. Returns true if `termination`,
// `declared_outcome` or `is_released` changed.
bool update_summary(ResponseSummary& summary, const ResponseList& responses, const std::vector<int>& silent_host_ids);

// Whether every host of `responses` has a result, and no other host with ranks is silent.
bool have_all_results(const ResponseSummary& summary, const ResponseList& responses);

}  // namespace rankscan::protocol
