// The Paxos proposer of a view change. It collects reports, has a proposal accepted, and distributes the decision.
// Each phase is a series of passes; a pass sends the phase's message to every host that has not answered it yet.
#pragma once

#include <functional>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "protocol/proposal.hpp"
#include "protocol/view_change_message.hpp"
#include "protocol/view_change_schedule.hpp"

namespace rankscan::protocol {

// Times are on the host's view-change clock, which starts at the freeze.
class Coordinator {
 public:
  // It does not call back into the coordinator.
  using SendFunction = std::function<void(int host, const ViewChangeMessage& message)>;

  // It begins by probing; the caller begins a ballot once has_quorum(). The references outlive this object.
  Coordinator(const EpochConfig& config, const ViewChangeSchedule& schedule, std::span<const std::string> host_names,
              Nanoseconds now);

  // Reports of earlier ballots are kept, since a frozen host's prepared step is final.
  void begin_ballot(Nanoseconds now, Ballot ballot);
  void begin_distribution(Nanoseconds now, const Proposal& decision);

  // Takes a kProbeReply, kPromise, kAccepted or kAcknowledge.
  void on_reply(Nanoseconds now, const ViewChangeMessage& reply);
  void on_tick(Nanoseconds now, const SendFunction& send);

  [[nodiscard]] Nanoseconds get_next_deadline() const;
  [[nodiscard]] bool is_probing() const { return message_.type == MessageType::kProbe; }
  // Whether a quorum has answered the probe, or promised the current ballot.
  [[nodiscard]] bool has_quorum() const;

 private:
  void begin_phase(Nanoseconds now, MessageType type);
  void on_promise(const ViewChangeMessage& promise);
  void start_collection_timer(Nanoseconds now);
  void propose_if_ready(Nanoseconds now);
  void continue_pass(Nanoseconds now, const SendFunction& send);
  void send_heartbeats(const SendFunction& send) const;
  [[nodiscard]] Nanoseconds get_pause_after_pass(Nanoseconds now) const;
  [[nodiscard]] bool has_phase_quorum() const;
  [[nodiscard]] bool is_making_progress(Nanoseconds now) const;

  const EpochConfig& config_;
  const ViewChangeSchedule& schedule_;
  std::span<const std::string> host_names_;

  ReportsByHost reports_;
  Nanoseconds collection_deadline_ = kNever;
  bool has_collection_expired_ = false;
  int collection_pass_count_ = 0;  // Over all ballots.
  Ballot highest_accepted_ballot_ = 0;
  std::vector<bool> has_replied_;  // By host, in any phase.
  bool is_any_host_behind_ = false;
  Nanoseconds heartbeat_time_;

  ViewChangeMessage message_;       // What the current phase sends.
  std::vector<bool> has_answered_;  // By host.
  int answer_count_ = 0;
  Nanoseconds progress_time_ = 0;  // Of the start of the phase, or of the last new reply.
  int pass_count_ = 0;
  std::vector<int> pass_order_;  // All hosts.
  int pass_offset_ = 0;          // The index in pass_order_ of the next host.
  Nanoseconds pass_time_ = 0;
};

}  // namespace rankscan::protocol
