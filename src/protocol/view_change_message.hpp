// The messages of a view change, and their encoding.
#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/host_report.hpp"
#include "protocol/platform.hpp"

namespace rankscan::protocol {

using Ballot = std::uint64_t;  // 0 precedes every coordinator's.

inline constexpr std::size_t kMaxViewChangeMessageBytes = 1200;
// The limits that keep a message within that size, for ranks below 2^21. The encoder truncates what exceeds them.
inline constexpr std::size_t kMaxTextBytes = 640;
inline constexpr std::size_t kMaxCauseBytes = 420;  // The coordinator appends hosts and ranks to a cause.
inline constexpr std::size_t kMaxReportRangeCount = 20;
inline constexpr std::size_t kMaxProposalRangeCount = 40;
inline constexpr int kMaxListedHostCount = 2048;

// The value on which the hosts agree. It is a Decision whose failed ranks are in compact form.
struct Proposal {
  Step commit_index = 0;
  StatusCode code = StatusCode::kOk;
  std::string message;
  std::vector<int> failed_ranks;  // Ascending.
  std::vector<int> silent_hosts;  // Ascending. All their ranks count as failed too.
  int repair_host = -1;
  std::uint64_t commit_hash = 0;

  bool operator==(const Proposal&) const = default;
};

enum class MessageType : std::uint8_t {
  kRequest = 0x80,  // To any host: freeze, and reply with the decision if there is one.
  kPrepare,
  kPromise,  // Has the accepted proposal if there is one, otherwise the report.
  kAccept,
  kAccepted,
  kReject,     // `ballot` is the sender's promise.
  kHeartbeat,  // The coordinator hears the receiver and is making progress. Ballot 0 while it probes.
  kDecide,
  kAcknowledge,
  kRelease,  // Every host has acknowledged, and none is behind.
  kCommit,   // From a host that is about to give up, and in reply from a host that knows a later confirmed step.
  kProbe,    // From a host that takes over, before its ballot. It changes no promise and no timer.
  kProbeReply,
};

struct ViewChangeMessage {
  MessageType type = MessageType::kRequest;
  int sender = 0;
  Ballot ballot = 0;
  Ballot accepted_ballot = 0;  // kPromise.
  HostReport report;           // kPromise with accepted_ballot == 0.
  Proposal proposal;           // kAccept, kDecide, and kPromise with accepted_ballot != 0.
  bool is_behind = false;      // kAcknowledge: the sender froze before it prepared the commit index.
  Step confirmed_step = 0;     // kCommit: every lane of the epoch has prepared this step.
};

// Shortens `text` to at most `max_bytes`, at a UTF-8 character boundary, and marks the truncation.
std::string truncate_text(std::string text, std::size_t max_bytes);

std::vector<std::byte> encode_message(const ViewChangeMessage& message);

// Returns nullopt unless `bytes` is exactly one message whose hosts and ranks are within the counts.
std::optional<ViewChangeMessage> decode_message(Bytes bytes, int host_count, int rank_count);

}  // namespace rankscan::protocol
