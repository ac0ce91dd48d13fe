// An ordered group of processes, and its collectives.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <string>
#include <string_view>

#include "rankscan/batch.hpp"
#include "rankscan/call.hpp"
#include "rankscan/export.h"
#include "rankscan/job_request.hpp"
#include "rankscan/options.hpp"
#include "rankscan/request.hpp"
#include "rankscan/statistics.hpp"
#include "rankscan/status.hpp"
#include "rankscan/typed_call.hpp"

namespace rankscan {

class Communicator;

namespace detail {
class BatchChain;
struct BatchPlanning;
enum class BatchScope : std::uint8_t;
class Lane;
struct LoopState;
LoopState& get_loop_state(Communicator& communicator) noexcept;
}  // namespace detail

// All ranks make the same calls in the same order. After a failure every call returns that failure until recover().
// One thread at a time may use a communicator and its requests; different communicators are independent.
// Destroying a communicator closes it; a rank that then exits with status 0 is not a failure.
class RANKSCAN_EXPORT Communicator {
 public:
  // Joins the job that the launcher's environment describes, or a job of one rank. Throws Error.
  static Communicator connect(const ConnectOptions& options = {});

  Communicator(Communicator&&) noexcept = default;
  Communicator& operator=(Communicator&&) noexcept = default;
  Communicator(const Communicator&) = delete;
  Communicator& operator=(const Communicator&) = delete;
  ~Communicator() = default;

  [[nodiscard]] int rank() const noexcept;
  [[nodiscard]] int size() const noexcept;
  // The number of recoveries so far; equal on all ranks, restarted ones included.
  [[nodiscard]] std::uint64_t get_recovery_count() const noexcept;
  // How often the job has taken the ranks from a running host that was slow or faulty. 0 on a subgroup.
  [[nodiscard]] std::uint64_t get_eviction_count() const noexcept;
  // The index of this rank's host, and the number of hosts.
  [[nodiscard]] int get_host_index() const noexcept;
  [[nodiscard]] int get_host_count() const noexcept;
  // The limit on each wait, or kNoTimeout.
  [[nodiscard]] std::chrono::nanoseconds get_timeout() const noexcept;
  // Raises that limit on this rank to at least `timeout`, also after recoveries, for a program that learns the size of
  // its calls only in the job. Call it on every rank, with one value; it does not communicate.
  void extend_timeout(std::chrono::nanoseconds timeout) noexcept;
  // Random, and equal on all ranks. It survives the restart of any rank or launcher.
  [[nodiscard]] std::uint64_t get_job_id() const noexcept;
  [[nodiscard]] Statistics get_statistics() const noexcept;
  void reset_statistics() noexcept;
  // For `rankscan status` and --metrics. Call it on every rank; it does not communicate. StepLoop calls it.
  // The counts have any unit of work. The time remaining is that of `stage`, a name of up to 60 bytes.
  void report_progress(std::uint64_t completed_step_count, std::uint64_t step_count,
                       std::string_view stage = "steps") noexcept;
  // Likewise: what the job waits for, such as a file, in up to 444 bytes. An empty `description` or the next recovery
  // ends the wait.
  void report_wait(std::string_view description) noexcept;
  // The algorithm of the latest call, as `--algorithm` spells it.
  [[nodiscard]] std::string get_algorithm_name() const;

  // Returns the launchers' request, or kNone on a subgroup. It does not communicate, so ranks see a request at
  // different times and must agree on it. A program that has called it since connect() or recover() gets time to answer
  // kDrain; any other gets a transient failure. StepLoop calls it.
  [[nodiscard]] JobRequest poll_job_request() noexcept;
  // Tells this host's launcher whether a disk that this rank needs has failed. While one has, a recovery moves the
  // host's ranks to other hosts if it can. Throw RecoveryRequest to start that recovery.
  void report_disk_failure(bool has_failed) noexcept;
  // States that the work of all ranks is complete and saved. The launchers then exit with status 0 even if a rank or a
  // host fails afterwards. One rank's call suffices. Call it after the last collective call: no recovery can follow.
  // It waits until a majority of the hosts has the declaration, for up to the recover timeout.
  void declare_job_complete() noexcept;

  // Waits until all ranks are present again; it pairs with connect() in restarted ranks. Incomplete requests get
  // their outcome first. Call restore_mark() next, unless all ranks only retry a call whose failure they have got.
  Status recover();

  // Collective: ranks with the same `color` form a communicator, ordered by `key` and then by rank. A negative color
  // gives nullopt. Throws Error.
  std::optional<Communicator> split(int color, int key = 0);

  // Collective over `ranks` only: distinct ranks of this communicator, this one among them, in their new order. Both
  // arguments are the same on all of them, and `tag` differs from every earlier one for these ranks. Any thread may
  // call it at any time. Throws Error.
  [[nodiscard]] Communicator create_subgroup(std::span<const int> ranks, std::uint64_t tag) const;

  Status run(const Call& call);
  // The request keeps `owner` until it is destroyed, for whatever `call` points to.
  [[nodiscard]] Request start(const Call& call, std::shared_ptr<const void> owner = nullptr);

  // The short calls that are started between these two share their messages, and succeed or fail together. All ranks
  // group the same calls. Neither method blocks, and groups can nest. A wait for a call that has not been sent yet
  // sends the group's calls so far, so all ranks must make it at the same point.
  void begin_group() noexcept;
  // Throws Error(kInvalidArgument) if no group is open.
  void end_group();

  // Waits until the batch can begin, and then calls `write_input`, unless the communicator has failed. If that throws,
  // the batch fails on all ranks like a call whose operator throws. Read the result with Request::wait_provisional.
  [[nodiscard]] Request start_batch(const Batch& batch, const InputWriter& write_input);
  // The greatest `count` of such a batch, or 0. It is equal on all ranks, and can change in recover().
  [[nodiscard]] std::uint64_t find_max_batch_count(const Batch& batch) const;

  // prefix = the inputs of all lower ranks, combined in rank order. Rank 0 gets the identity.
  template <typename Operation>
  Status exclusive_scan(detail::Input<Operation> input, detail::Output<Operation> prefix, const Operation& operation,
                        const detail::Options<Operation>& options = {}) {
    return run(detail::make_call(Collective::kExclusiveScan, input, prefix, {}, operation, options));
  }
  template <typename Operation>
  [[nodiscard]] Request start_exclusive_scan(detail::RequestInput<Operation> input, detail::Output<Operation> prefix,
                                             const Operation& operation,
                                             const detail::RequestOptions<Operation>& options = {}) {
    return start(detail::make_call(Collective::kExclusiveScan, input, prefix, {}, operation, options),
                 operation.share_state());
  }

  // Also gives every rank the combination of all inputs.
  template <typename Operation>
  Status exclusive_scan_with_total(detail::Input<Operation> input, detail::Output<Operation> prefix,
                                   detail::Output<Operation> total, const Operation& operation,
                                   const detail::Options<Operation>& options = {}) {
    return run(detail::make_call(Collective::kExclusiveScanWithTotal, input, prefix, total, operation, options));
  }
  template <typename Operation>
  [[nodiscard]] Request start_exclusive_scan_with_total(detail::RequestInput<Operation> input,
                                                        detail::Output<Operation> prefix,
                                                        detail::Output<Operation> total, const Operation& operation,
                                                        const detail::RequestOptions<Operation>& options = {}) {
    return start(detail::make_call(Collective::kExclusiveScanWithTotal, input, prefix, total, operation, options),
                 operation.share_state());
  }

  // prefix includes this rank's input.
  template <typename Operation>
  Status inclusive_scan(detail::Input<Operation> input, detail::Output<Operation> prefix, const Operation& operation,
                        const detail::Options<Operation>& options = {}) {
    return run(detail::make_call(Collective::kInclusiveScan, input, prefix, {}, operation, options));
  }
  template <typename Operation>
  [[nodiscard]] Request start_inclusive_scan(detail::RequestInput<Operation> input, detail::Output<Operation> prefix,
                                             const Operation& operation,
                                             const detail::RequestOptions<Operation>& options = {}) {
    return start(detail::make_call(Collective::kInclusiveScan, input, prefix, {}, operation, options),
                 operation.share_state());
  }

  // Only `root` gets the total; on other ranks `total` may be empty.
  template <typename Operation>
  Status reduce(detail::Input<Operation> input, detail::Output<Operation> total, const Operation& operation, int root,
                const detail::Options<Operation>& options = {}) {
    return run(detail::make_call(Collective::kReduce, input, {}, total, operation, options, root));
  }
  template <typename Operation>
  [[nodiscard]] Request start_reduce(detail::RequestInput<Operation> input, detail::Output<Operation> total,
                                     const Operation& operation, int root,
                                     const detail::RequestOptions<Operation>& options = {}) {
    return start(detail::make_call(Collective::kReduce, input, {}, total, operation, options, root),
                 operation.share_state());
  }

  // Every rank gets the total, with the same bits.
  template <typename Operation>
  Status all_reduce(detail::Input<Operation> input, detail::Output<Operation> total, const Operation& operation,
                    const detail::Options<Operation>& options = {}) {
    return run(detail::make_call(Collective::kAllReduce, input, {}, total, operation, options));
  }
  template <typename Operation>
  [[nodiscard]] Request start_all_reduce(detail::RequestInput<Operation> input, detail::Output<Operation> total,
                                         const Operation& operation,
                                         const detail::RequestOptions<Operation>& options = {}) {
    return start(detail::make_call(Collective::kAllReduce, input, {}, total, operation, options),
                 operation.share_state());
  }

  // Copies the root's buffer to every rank's.
  template <std::ranges::contiguous_range Range>
  Status broadcast(Range&& buffer, int root) {
    return run(detail::make_broadcast(buffer, root, Commit::kBlocking));
  }
  template <std::ranges::borrowed_range Range>
  [[nodiscard]] Request start_broadcast(Range&& buffer, int root, Commit commit = Commit::kBlocking) {
    return start(detail::make_broadcast(buffer, root, commit));
  }

  // The exchanges. A buffer with a block for each rank has them adjacent and in rank order. Its counts give the
  // elements of each block; without them the blocks are equal. The call fails with kMismatch if a block's sender and
  // receiver disagree on its count. The input and the output may overlap.

  // Block r of every rank's output is the input of rank r.
  template <std::ranges::contiguous_range Range>
  Status all_gather(const Range& input, detail::OutputLike<Range> output, detail::Counts receive_counts = {}) {
    return run(detail::make_exchange(Collective::kAllGather, input, output, 0, {}, receive_counts));
  }
  template <std::ranges::borrowed_range Range>
  [[nodiscard]] Request start_all_gather(Range&& input, detail::OutputLike<Range> output,
                                         detail::RequestCounts receive_counts = {}) {
    return start(detail::make_exchange(Collective::kAllGather, input, output, 0, {}, receive_counts));
  }

  // The same for the root's output. Other ranks' `output` and `receive_counts` are ignored.
  template <std::ranges::contiguous_range Range>
  Status gather(const Range& input, detail::OutputLike<Range> output, int root, detail::Counts receive_counts = {}) {
    return run(detail::make_exchange(Collective::kGather, input, output, root, {}, receive_counts));
  }
  template <std::ranges::borrowed_range Range>
  [[nodiscard]] Request start_gather(Range&& input, detail::OutputLike<Range> output, int root,
                                     detail::RequestCounts receive_counts = {}) {
    return start(detail::make_exchange(Collective::kGather, input, output, root, {}, receive_counts));
  }

  // The output of rank r is block r of the root's input. Other ranks' `input` and `send_counts` are ignored.
  template <std::ranges::contiguous_range Range>
  Status scatter(detail::InputLike<Range> input, Range&& output, int root, detail::Counts send_counts = {}) {
    return run(
        detail::make_exchange(Collective::kScatter, input, detail::OutputLike<Range>(output), root, send_counts, {}));
  }
  template <std::ranges::borrowed_range Range>
  [[nodiscard]] Request start_scatter(detail::BorrowedSpan<std::ranges::range_value_t<Range>> input, Range&& output,
                                      int root, detail::RequestCounts send_counts = {}) {
    return start(
        detail::make_exchange(Collective::kScatter, input, detail::OutputLike<Range>(output), root, send_counts, {}));
  }

  // Block s of rank r's output is block r of rank s's input.
  template <std::ranges::contiguous_range Range>
  Status all_to_all(const Range& input, detail::OutputLike<Range> output, detail::Counts send_counts = {},
                    detail::Counts receive_counts = {}) {
    return run(detail::make_exchange(Collective::kAllToAll, input, output, 0, send_counts, receive_counts));
  }
  template <std::ranges::borrowed_range Range>
  [[nodiscard]] Request start_all_to_all(Range&& input, detail::OutputLike<Range> output,
                                         detail::RequestCounts send_counts = {},
                                         detail::RequestCounts receive_counts = {}) {
    return start(detail::make_exchange(Collective::kAllToAll, input, output, 0, send_counts, receive_counts));
  }

  // Takes the place of this rank's next call, which then fails on all ranks with the message of `cause`. The code is
  // kResourceExhausted if `cause` has it, else kInvalidArgument. Returns the agreed failure, which is another one if
  // that came first.
  // After recover(), this rank's position is unknown if it has made a call since its latest mark or loop.
  Status fail_call(const Status& cause);
  // Likewise, for a wrapper that finds the arguments of a call invalid. This rank is at that call, like the others.
  Status refuse_call(const Status& cause);

  Status barrier() { return run({}); }
  [[nodiscard]] Request start_barrier(Commit commit = Commit::kBlocking) { return start({.commit = commit}); }

 private:
  friend class detail::Lane;
  friend detail::LoopState& detail::get_loop_state(Communicator& communicator) noexcept;
  explicit Communicator(std::shared_ptr<runtime::CommunicatorState> state) noexcept;
  [[nodiscard]] Request start_batch(const Batch& batch, detail::BatchScope scope, const InputWriter& write_input,
                                    const detail::BatchPlanning& planning, detail::BatchChain* chain);
  [[nodiscard]] std::uint64_t find_max_batch_count(const Batch& batch, detail::BatchScope scope) const;
  [[nodiscard]] bool should_chain(const Batch& batch, detail::BatchScope scope,
                                  const detail::BatchPlanning& planning) const;

  std::shared_ptr<runtime::CommunicatorState> state_;
};

}  // namespace rankscan
