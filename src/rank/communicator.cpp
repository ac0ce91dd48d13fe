#include "rankscan/communicator.hpp"

#include <algorithm>
#include <cstdlib>
#include <utility>
#include <vector>

#include "rank/communicator_state.hpp"

namespace rankscan {
namespace {

Call make_batch_call(const Batch& batch) {
  return {.collective = Collective::kExclusiveScanWithTotal,
          .commit = Commit::kDeferred,
          .count = batch.count,
          .operation = batch.operation};
}

protocol::BatchInput make_batch_input(const Batch& batch, detail::BatchScope scope, detail::BatchPlanning planning) {
  return {.concurrency = batch.concurrency, .format = batch.format, .scope = scope, .planning = planning};
}

plan::CallShape make_batch_shape(const protocol::SharedRegion& region, const Batch& batch, detail::BatchScope scope,
                                 detail::BatchPlanning planning) {
  protocol::BatchInput input = make_batch_input(batch, scope, planning);
  input.concurrency = std::clamp(batch.concurrency, 1, kMaxBatchConcurrency);
  return protocol::make_call_shape(protocol::make_signature(make_batch_call(batch), input),
                                   region.get_settings().lane_entry_scale);
}

std::shared_ptr<detail::ConnectionHistory> get_job_history(const ConnectOptions& options) {
  if (options.bootstrap || std::getenv("RANKSCAN_LAUNCH_ID") == nullptr)
    return std::make_shared<detail::ConnectionHistory>();
  static const auto& history = *new auto(std::make_shared<detail::ConnectionHistory>());  // For exit handlers too.
  const char* const may_restart = std::getenv("RANKSCAN_MAY_RESTART");
  history->has_restart_default = may_restart != nullptr && may_restart == std::string_view("stages");
  history->has_restart_option = may_restart != nullptr && !history->has_restart_default;
  return history;
}

}  // namespace

Communicator::Communicator(std::shared_ptr<runtime::CommunicatorState> state) noexcept : state_(std::move(state)) {}

detail::LoopState& detail::get_loop_state(Communicator& communicator) noexcept {
  return communicator.state_->get_loop_state();
}

Communicator Communicator::connect(const ConnectOptions& options) {
  return Communicator(std::make_shared<runtime::CommunicatorState>(
      runtime::Session::connect(options), runtime::CommunicatorSpec{}, options, get_job_history(options)));
}

[[gnu::hot]] int Communicator::rank() const noexcept { return state_->get_rank(); }

int Communicator::size() const noexcept { return state_->get_rank_count(); }

std::uint64_t Communicator::get_recovery_count() const noexcept {
  return state_->get_epoch().get_region().get_settings().recovery_count;
}

std::uint64_t Communicator::get_eviction_count() const noexcept {
  return state_->get_epoch().get_region().get_settings().eviction_count;
}

int Communicator::get_host_index() const noexcept { return state_->get_epoch().get_region().get_settings().host; }

int Communicator::get_host_count() const noexcept { return state_->get_epoch().get_region().get_settings().host_count; }

[[gnu::hot]] void Communicator::report_progress(std::uint64_t completed_step_count, std::uint64_t step_count,
                                                std::string_view stage) noexcept {
  state_->report_progress(completed_step_count, step_count, stage);
}

void Communicator::report_wait(std::string_view description) noexcept { state_->report_wait(description); }

std::chrono::nanoseconds Communicator::get_timeout() const noexcept {
  static_assert(kNoTimeout.count() == kNever);
  return std::chrono::nanoseconds(state_->get_timeout());
}

void Communicator::extend_timeout(std::chrono::nanoseconds timeout) noexcept {
  state_->extend_timeout(timeout.count());
}

std::uint64_t Communicator::get_job_id() const noexcept { return state_->get_loop_state().job_id; }

void Communicator::report_disk_failure(bool has_failed) noexcept { state_->report_disk_failure(has_failed); }

Statistics Communicator::get_statistics() const noexcept { return state_->get_statistics(); }

void Communicator::reset_statistics() noexcept { state_->get_statistics() = {}; }

std::string Communicator::get_algorithm_name() const {
  return std::string(plan::get_algorithm_name(state_->get_epoch().get_engine().get_latest_algorithm()));
}

[[gnu::hot]] JobRequest Communicator::poll_job_request() noexcept {
  protocol::JobRequestWord& word = state_->get_epoch().get_region().get_job_request();
  // An unconditional store would move the cache line between the cores in each batch.
  if (!word.is_polled.load(std::memory_order_relaxed)) word.is_polled.store(true, std::memory_order_relaxed);
  const JobRequest request = word.request.load(std::memory_order_relaxed);
  if (request != JobRequest::kNone) word.is_observed.store(true, std::memory_order_relaxed);
  return request;
}

void Communicator::declare_job_complete() noexcept { state_->declare_job_complete(); }

Status Communicator::recover() {
  Status status = state_->recover();
  detail::LoopState& loop_state = state_->get_loop_state();
  if (!status.ok() || loop_state.is_in_loop) return status;
  loop_state.position.record_program_recovery();
  return loop_state.finish_recovery != nullptr ? loop_state.finish_recovery(*this) : status;
}

[[gnu::hot]] Status Communicator::run(const Call& call) {
  protocol::PendingCall& pending = state_->start(call);
  Status status = state_->wait(pending);
  if (!status.ok()) state_->get_loop_state().position.record_returned_failure(pending.sequence);
  state_->release(pending);
  state_->get_epoch().rethrow_idle_exception();
  return status;
}

[[gnu::hot]] Request Communicator::start(const Call& call, std::shared_ptr<const void> owner) {
  return {state_, &state_->start(call), std::move(owner)};
}

void Communicator::begin_group() noexcept { state_->begin_group(); }

void Communicator::end_group() { state_->end_group(); }

[[gnu::hot]] Request Communicator::start_batch(const Batch& batch, const InputWriter& write_input) {
  return start_batch(batch, detail::BatchScope::kRanks, write_input, {}, nullptr);
}

[[gnu::hot]] Request Communicator::start_batch(const Batch& batch, detail::BatchScope scope,
                                               const InputWriter& write_input, const detail::BatchPlanning& planning,
                                               detail::BatchChain* chain) {
  protocol::BatchInput input = make_batch_input(batch, scope, planning);
  input.write_input = &write_input;
  input.chain = chain;
  protocol::PendingCall& pending = state_->start(make_batch_call(batch), input);
  Request request(state_, &pending);
  state_->get_epoch().wait_until(pending, protocol::Goal::kInputWritten);
  state_->get_epoch().rethrow_idle_exception();
  return request;
}

std::uint64_t Communicator::find_max_batch_count(const Batch& batch) const {
  return find_max_batch_count(batch, detail::BatchScope::kRanks);
}

std::uint64_t Communicator::find_max_batch_count(const Batch& batch, detail::BatchScope scope) const {
  const protocol::SharedRegion& region = state_->get_epoch().get_region();
  return plan::find_max_batch_elements(region.get_planning_context(scope), make_batch_shape(region, batch, scope, {}));
}

bool Communicator::should_chain(const Batch& batch, detail::BatchScope scope,
                                const detail::BatchPlanning& planning) const {
  const protocol::SharedRegion& region = state_->get_epoch().get_region();
  return plan::should_chain(region.get_planning_context(scope), make_batch_shape(region, batch, scope, planning));
}

Status Communicator::fail_call(const Status& cause) {
  if (detail::LoopState& loop_state = state_->get_loop_state(); !loop_state.is_in_loop)
    loop_state.position.record_abandonment();
  return refuse_call(cause);
}

Status Communicator::refuse_call(const Status& cause) {
  const bool is_resource_error = cause.code() == StatusCode::kResourceExhausted;
  // The cause of a transient failure belongs to the communicator on which it occurred.
  const protocol::ArgumentErrorKind kind{is_resource_error ? cause.code() : StatusCode::kInvalidArgument,
                                         cause.is_transient() ? FailureCause::kUnspecified : cause.cause()};
  return Request(state_, &state_->start({.argument_error = cause.message().c_str()}, {}, kind)).wait();
}

std::optional<Communicator> Communicator::split(int color, int key) {
  struct Choice {
    int color = 0;
    int key = 0;
  };
  // Each field is non-zero on one rank only, so this all-reduce is an all-gather.
  const auto merge = make_operator<Choice>("split", {},
                                           [](const Choice& lower, const Choice& upper) noexcept {
                                             return Choice{lower.color + upper.color, lower.key + upper.key};
                                           },
                                           {.is_exact = true});
  std::vector<Choice> choices(size());
  choices[rank()] = {color, key};
  all_reduce(choices, choices, merge).throw_if_failed();
  if (color < 0) return std::nullopt;

  std::vector<int> members;
  for (int member = 0; member < size(); ++member) {
    if (choices[member].color == color) members.push_back(member);
  }
  std::ranges::stable_sort(members, {}, [&](int member) { return choices[member].key; });
  return create_subgroup(members, state_->make_split_tag(color));
}

Communicator Communicator::create_subgroup(std::span<const int> ranks, std::uint64_t tag) const {
  return Communicator(state_->create_child(ranks, tag));
}

}  // namespace rankscan
