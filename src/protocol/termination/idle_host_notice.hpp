// A **notice** is data of any size that a job's ranks pass to its idle hosts, each of which accepts it or objects. The
// ranks can thus wait for hosts that take no part in their calls. State machines without I/O or clocks.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "protocol/membership/formation_options.hpp"

namespace rankscan::protocol {

// Without bytes, it only asks for a reply.
struct NoticeChunk {
  std::uint64_t byte_count = 0;  // Of the notice.
  std::uint64_t offset = 0;
  std::vector<std::byte> bytes{};

  static auto get_fields(auto& self) { return std::tie(self.byte_count, self.offset, self.bytes); }
};

struct NoticeReply {
  std::uint64_t received_bytes = 0;
  std::optional<std::string> objection{};  // Absent until the host has decided. Empty if it accepts the notice.

  static auto get_fields(auto& self) { return std::tie(self.received_bytes, self.objection); }
};

struct NoticeMessage {
  std::uint64_t receiver_incarnation = 0;  // Of the idle host, in both directions.
  std::uint64_t notice_id = 0;             // A hash of its bytes.
  std::variant<NoticeChunk, NoticeReply> body{};

  static auto get_fields(auto& self) { return std::tie(self.receiver_incarnation, self.notice_id, self.body); }
};

// On a host with ranks. Each idle host has up to three senders, so one broken link does not hide it.
class NoticeSender {
 public:
  // A receiver counts as silent after so many consecutive messages without a reply, which take about 3 s. A pause of
  // the sender therefore does not count.
  static constexpr int kMaxUnansweredCount = 18;
  // A receiver that answers is not awaited either, once its link has needed so many more retransmissions than its
  // progress makes up for. Without progress they take about 25 s.
  static constexpr std::uint64_t kMaxRetransmissionCount = 128;
  // Nor is one on a machine where so many agents have answered, and then ended without a verdict.
  static constexpr int kMaxUndecidedAgentCount = 3;

  // `timer` spaces the messages to one receiver.
  explicit NoticeSender(BackoffTimer timer) : timer_(timer) {}

  void set_receivers(Nanoseconds now, const std::vector<Peer>& peers);
  void set_notice(Nanoseconds now, std::vector<std::byte> bytes);
  void on_reply(Nanoseconds now, const NoticeMessage& message);
  [[nodiscard]] std::vector<std::pair<Address, NoticeMessage>> on_tick(Nanoseconds now);

  [[nodiscard]] bool has_receivers() const { return !receivers_.empty(); }
  // Any receiver's objection. Otherwise it is empty if each has accepted the notice or is not awaited, and else
  // absent.
  [[nodiscard]] std::optional<std::string> get_verdict() const;
  // The identifiers of those that keep the verdict absent.
  [[nodiscard]] std::vector<int> list_awaited_hosts() const;
  [[nodiscard]] Nanoseconds get_next_deadline() const;

 private:
  struct Receiver {
    Peer peer;
    BackoffTimer timer;
    std::uint64_t chunk_bytes = 0;
    std::optional<NoticeReply> reply{};  // The latest for this notice.
    int unanswered_count = 0;
    std::uint64_t attempt_count = 0;         // Of messages since its last progress.
    std::uint64_t retransmission_count = 0;  // Progress lowers it.
  };

  void record_progress(Receiver& receiver, std::uint64_t received_bytes) const;
  [[nodiscard]] NoticeChunk make_next_chunk(Receiver& receiver) const;
  [[nodiscard]] bool is_in_crash_loop(const Peer& peer) const;
  [[nodiscard]] bool is_awaited(const Receiver& receiver) const;

  BackoffTimer timer_;
  std::optional<std::uint64_t> notice_id_;
  std::vector<std::byte> bytes_;
  std::map<std::uint64_t, Receiver> receivers_;  // By incarnation.
  // By IP address, since the last verdict from there. A spare that starts again has another host identifier.
  std::map<decltype(Address::ip), std::set<std::uint64_t>> undecided_incarnations_;
};

// On an idle host. Its senders may have different notices for a while.
class NoticeReceiver {
 public:
  struct Notice {
    std::uint64_t id = 0;
    std::vector<std::byte> bytes;
  };

  [[nodiscard]] NoticeReply on_chunk(std::uint64_t notice_id, const NoticeChunk& chunk);
  // Returns each complete notice once.
  [[nodiscard]] std::optional<Notice> take_notice();
  // `objection` is empty if the host accepts the notice.
  void record_verdict(std::uint64_t notice_id, std::string objection);

 private:
  struct Transfer {
    NoticeReply reply;
    std::vector<std::byte> bytes;
    bool is_ready = false;  // For take_notice().
  };

  std::map<std::uint64_t, Transfer> transfers_;
};

}  // namespace rankscan::protocol
