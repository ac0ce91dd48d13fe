// Bounds the formation messages of subgroups that one turn of the agent handles in one direction.
//
// The loss of a rank makes all its subgroups poll at once. Without the bound, their messages would delay view changes
// and the job's own messages in proportion to the number of subgroups.
#pragma once

#include <deque>
#include <functional>
#include <utility>

#include "protocol/membership/formation_messages.hpp"

namespace rankscan::agent {

class SubgroupBacklog {
 public:
  using Handler = std::function<void(const protocol::Address& peer, protocol::FormationMessage message)>;

  explicit SubgroupBacklog(Handler handler) : handler_(std::move(handler)) {}

  // Renews the budget, and spends it on the backlog first.
  void begin_turn() {
    handled_count_ = 0;
    handle_messages();
  }

  // Handles `message` at once if the turn has budget left. A full backlog drops it, as the network may.
  void add_message(const protocol::Address& peer, protocol::FormationMessage message) {
    const bool is_ending = message.view && message.view->phase != protocol::JobPhase::kRunning;
    Queue& queue = is_ending ? ending_messages_ : running_messages_;
    if (queue.size() < kMaxMessageCount) queue.emplace_back(peer, std::move(message));
    handle_messages();
  }

  [[nodiscard]] bool is_empty() const { return running_messages_.empty() && ending_messages_.empty(); }

 private:
  using Queue = std::deque<std::pair<protocol::Address, protocol::FormationMessage>>;

  static constexpr int kMessagesPerTurn = 256;
  static constexpr std::size_t kMaxMessageCount = 8192;

  void handle_messages() {
    while (!is_empty() && handled_count_ < kMessagesPerTurn) {
      Queue& queue = running_messages_.empty() ? ending_messages_ : running_messages_;
      auto [peer, message] = std::move(queue.front());
      queue.pop_front();
      ++handled_count_;
      handler_(peer, std::move(message));
    }
  }

  Handler handler_;
  Queue running_messages_;  // They come first, because ranks may wait for the epochs that they form.
  Queue ending_messages_;
  int handled_count_ = 0;  // In the current turn.
};

}  // namespace rankscan::agent
