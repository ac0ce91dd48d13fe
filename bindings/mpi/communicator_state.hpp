// The executed calls of one MPI communicator, and the successive attachments on which they run.
#pragma once

#include <mpi.h>

#include <atomic>
#include <chrono>
#include <cstdint>
#include <memory>
#include <optional>
#include <vector>

#include "attachment_pool.hpp"

namespace rankscan::mpi {

inline constexpr std::uint64_t kWorldId = 0;

// What the members of a communicator have agreed on when they created it.
struct CommunicatorDescriptor {
  std::uint64_t id = 0;          // Unique in the job.
  std::vector<int> world_ranks;  // Empty if the communicator's calls are forwarded.
};

// Where the errors of a communicator's requests are raised.
struct ErrorTarget {
  std::atomic<MPI_Comm> communicator = MPI_COMM_NULL;  // Null once it is freed. `handler` then is its last one.
  MPI_Errhandler handler = MPI_ERRHANDLER_NULL;
};

// All members have the same descriptor and the same outcome of each call, so they replace an attachment before the same
// call. No method calls MPI. One thread at a time uses the object, because MPI forbids concurrent collectives on one
// communicator; make_duplicate and get_descriptor are the exception, and may run beside a nonblocking call.
class CommunicatorState : public std::enable_shared_from_this<CommunicatorState> {
 public:
  // `timeout` limits attach().
  CommunicatorState(AttachmentPool& pool, std::chrono::nanoseconds timeout) : pool_(pool), timeout_(timeout) {}
  CommunicatorState(const CommunicatorState&) = delete;
  CommunicatorState& operator=(const CommunicatorState&) = delete;
  ~CommunicatorState() { pool_.release_attachment(attachment_, /*is_reusable=*/true); }

  // Precedes the first call. `attachment` is null on all members, or has the same tag on all.
  void initialize(CommunicatorDescriptor descriptor, Attachment* attachment);
  // Duplicating is collective, so all members derive the same id without a message.
  [[nodiscard]] std::shared_ptr<CommunicatorState> make_duplicate();
  [[nodiscard]] const CommunicatorDescriptor& get_descriptor() const { return descriptor_; }

  [[nodiscard]] bool needs_attachment() const { return attachment_ == nullptr && failure_.ok(); }
  // Collective. Afterwards there is an attachment or a failure. An attachment that exceeds the pool's limits on any
  // member serves one call only, unless it is that of MPI_COMM_WORLD.
  // The timeout runs once the program awaits the call `call_index`, or at once without one.
  void attach(std::optional<std::uint64_t> call_index = {}) noexcept;

  // A nonblocking call's timeout runs only once the program waits for it or a later call. Any thread may use these.
  [[nodiscard]] std::uint64_t allocate_call_index() { return next_call_index_++; }
  void await_calls(std::uint64_t end_index);
  void await_all_calls() { await_calls(next_call_index_); }
  [[nodiscard]] bool is_awaited(std::uint64_t call_index) const { return call_index < awaited_end_index_; }

  // If it is not ok, it is the outcome of every later call.
  [[nodiscard]] const Status& get_failure() const { return failure_; }
  [[nodiscard]] Communicator& get_communicator() const { return attachment_->communicator; }
  [[nodiscard]] bool is_attachment_temporary() const { return is_attachment_temporary_; }
  // For each call that has run on the attachment, in order. After a failure no request of a later call may exist.
  void record_outcome(const Status& outcome);

  std::atomic<int> running_call_count = 0;  // Of nonblocking calls.
  std::atomic<int> request_count = 0;       // Of their requests that MPI has not freed.
  const std::shared_ptr<ErrorTarget> error_target = std::make_shared<ErrorTarget>();

 private:
  void close_attachment();

  AttachmentPool& pool_;
  std::chrono::nanoseconds timeout_;
  CommunicatorDescriptor descriptor_;
  std::uint64_t duplicate_count_ = 0;
  std::uint64_t attachment_count_ = 0;
  std::int64_t call_count_ = 0;
  std::atomic<std::uint64_t> next_call_index_ = 0;
  std::atomic<std::uint64_t> awaited_end_index_ = 0;
  Attachment* attachment_ = nullptr;
  bool is_attachment_temporary_ = false;
  Status failure_;
};

}  // namespace rankscan::mpi
