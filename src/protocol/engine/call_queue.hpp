// The calls that one rank has started and that lack their values, in order.
#pragma once

#include "base/assert.hpp"
#include "protocol/engine/pending_call.hpp"

namespace rankscan::protocol {

// The calls whose executions have all been entered precede the others.
class CallQueue {
 public:
  // Each returns null if there is no such call.
  [[nodiscard]] PendingCall* get_oldest() const { return oldest_; }
  [[nodiscard]] PendingCall* get_first_unentered() const { return first_unentered_; }
  [[nodiscard]] PendingCall* get_newest() const { return newest_; }

  void push_call(PendingCall& pending) {
    (newest_ == nullptr ? oldest_ : newest_->next) = &pending;
    newest_ = &pending;
    if (first_unentered_ == nullptr) first_unentered_ = &pending;
  }

  void mark_entered(PendingCall& pending) {
    RANKSCAN_ASSERT(&pending == first_unentered_);
    pending.stage = CallStage::kEntered;
    first_unentered_ = pending.next;
  }

  void mark_finished(PendingCall& pending) {
    RANKSCAN_ASSERT(&pending == oldest_ && pending.stage == CallStage::kEntered);
    pending.stage = CallStage::kFinished;
    oldest_ = pending.next;
    if (oldest_ == nullptr) newest_ = nullptr;
  }

 private:
  PendingCall* oldest_ = nullptr;
  PendingCall* first_unentered_ = nullptr;
  PendingCall* newest_ = nullptr;
};

}  // namespace rankscan::protocol
