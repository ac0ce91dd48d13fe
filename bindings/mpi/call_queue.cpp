#include "call_queue.hpp"

#include <optional>

#include "library_thread.hpp"

namespace rankscan::mpi {

void CallQueue::add_call(NonblockingCall& call) {
  calls_.push_back(&call);
  ++state_->running_call_count;
  start_calls();
}

// A communicator's calls finish in order, so only the first is tested.
void CallQueue::advance_calls(std::vector<NonblockingCall*>& finished_calls) {
  while (!calls_.empty() && start_calls()) {
    NonblockingCall& call = *calls_.front();
    if (started_count_ == 0) {
      call.status = state_->get_failure();
    } else {
      const std::optional<Status> outcome =
          state_->is_awaited(call.index) ? call.request.test() : detail::test_without_timeout(call.request);
      if (!outcome) return;
      call.status = *outcome;
      call.request = {};
      // The later calls have failed too, with unchanged buffers. Another member may not have started them yet, so all
      // members run them on the next attachment.
      for (; !outcome->ok() && started_count_ > 1; --started_count_) calls_[started_count_ - 1]->request = {};
      --started_count_;
      state_->record_outcome(*outcome);
    }
    calls_.pop_front();
    finished_calls.push_back(&call);
    --state_->running_call_count;
  }
}

bool CallQueue::start_calls() {
  if (is_attaching_ && *is_attaching_) return false;
  if (state_->needs_attachment()) {
    // Members can start the calls of several communicators in different orders, so each attachment needs a thread.
    is_attaching_ = std::make_shared<std::atomic<bool>>(true);
    ::pthread_detach(
        start_library_thread([state = state_, is_attaching = is_attaching_, index = calls_.front()->index] {
          state->attach(index);
          *is_attaching = false;
        }));
    return false;
  }
  if (!state_->get_failure().ok()) return true;
  for (const std::size_t count = state_->is_attachment_temporary() ? 1 : calls_.size(); started_count_ < count;
       ++started_count_) {
    calls_[started_count_]->request = state_->get_communicator().start(calls_[started_count_]->call);
  }
  return true;
}

}  // namespace rankscan::mpi
