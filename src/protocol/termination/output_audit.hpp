// The last check before the coordinator proposes that a job is complete or stopped. State machines without I/O.
//
// The coordinator begins an audit once it knows that all work is complete, and its polls then carry the audit's number.
// The outcome is complete only if each copy set of the OutputRegistry has a launcher that has found its disk after it
// received that number. No earlier response counts, however recent it is.
#pragma once

#include <map>
#include <set>

#include "protocol/membership/formation_options.hpp"

namespace rankscan::protocol {

// One host's side of the audits of one ballot.
class DiskAudit {
 public:
  // `options` and `membership` outlive this object.
  DiskAudit(const FormationOptions& options, const Membership& membership)
      : options_(options), membership_(membership) {}

  // For another ballot.
  void reset();
  // On each tick, with the number in the latest poll. Returns true if the response has changed.
  bool follow_poll(Nanoseconds now, std::uint32_t audit_number);
  [[nodiscard]] const StorageResponse& get_response() const { return response_; }

 private:
  const FormationOptions& options_;
  const Membership& membership_;
  std::uint32_t started_number_ = 0;
  StorageResponse response_{.launcher_id = options_.launcher_id};
};

// The coordinator's side of one audit.
class OutputAudit {
 public:
  // `options` and `membership` outlive this object. No poll of the ballot has had `audit_number` yet.
  OutputAudit(Nanoseconds now, const FormationOptions& options, const Membership& membership,
              std::uint32_t audit_number)
      : options_(options), membership_(membership), start_time_(now), audit_number_(audit_number) {}

  void on_response(const HostResponse& response);
  // Returns `outcome`, a failure if output is lost, or nullopt while a launcher may still answer. The hosts wait for
  // the outcome until the recover timeout after `outcome_time`.
  [[nodiscard]] std::optional<JobOutcome> check_outcome(Nanoseconds now, const JobOutcome& outcome,
                                                        Nanoseconds outcome_time) const;

 private:
  [[nodiscard]] bool is_confirmed(const StorageHost& host) const;
  [[nodiscard]] bool has_left(Nanoseconds now, const StorageHost& host) const;

  const FormationOptions& options_;
  const Membership& membership_;
  Nanoseconds start_time_;
  std::uint32_t audit_number_;
  // By launcher. These and host_ids_ are from the responses to this audit.
  std::map<std::uint64_t, std::vector<std::uint64_t>> missing_disk_ids_;
  std::set<int> host_ids_;
};

}  // namespace rankscan::protocol
