#include "simulation/rank_process.hpp"

#include <algorithm>
#include <cstring>

#include "simulation/agent_process.hpp"

namespace rankscan::simulation {
namespace {

CallSpec apply_defect(CallSpec spec, DefectKind kind, int rank, int rank_count) {
  if (kind == DefectKind::kCount && is_exchange(spec.collective)) {
    add_count_defect(spec, rank, rank_count);
  } else if (kind == DefectKind::kCount) {
    ++spec.count;
  }
  if (kind == DefectKind::kRoot) spec.root = (spec.root + 1) % rank_count;
  if (kind == DefectKind::kCollective) {
    spec.collective = spec.collective == Collective::kReduce ? Collective::kExclusiveScan : Collective::kReduce;
    spec.batch_concurrency = 0;
  }
  return spec;
}

Vector copy_elements(Bytes bytes) {
  Vector elements(bytes.size() / sizeof(Element));
  std::ranges::copy(bytes, std::as_writable_bytes(std::span(elements)).begin());
  return elements;
}

}  // namespace

RankProcess::RankProcess(Epoch& epoch, int rank)
    : EngineProcess(epoch, rank),
      history_(epoch.history.ranks[rank]),
      engine_(epoch.get_agent(get_host()).get_region(), rank, *this, *this, history_.statistics),
      calls_(epoch.job.calls.size()) {}

void RankProcess::run_turn() {
  Epoch& epoch = get_epoch();
  end_sleep();
  while (action_index_ < epoch.job.actions.size()) {
    const Action& action = epoch.job.actions[action_index_];
    if (action.call >= epoch.script.first_call && !execute_action(action)) return;
    ++action_index_;
    pass_boundary();
    if (epoch.scheduler.is_stopping()) return;
  }
  history_.is_finished = true;
  epoch.stop_if_finished();
}

bool RankProcess::execute_action(const Action& action) {
  if (action.kind == ActionKind::kStart && !wait_start_time_) {
    record_viewed_values();
    start_call(action.call);
    if (calls_[action.call].spec.batch_concurrency == 0) return true;
  }
  const Nanoseconds start_time = wait_start_time_.value_or(get_running_time());
  wait_start_time_ = start_time;
  auto goal = action.kind == ActionKind::kWait ? protocol::Goal::kOutcome : protocol::Goal::kValue;
  if (action.kind == ActionKind::kStart) goal = protocol::Goal::kInputWritten;
  if (!poll_or_sleep(engine_, calls_[action.call].pending, goal) || get_epoch().scheduler.is_stopping()) return false;
  wait_start_time_.reset();
  CallRecord& record = history_.calls[action.call];
  record.longest_wait_ns = std::max(record.longest_wait_ns, get_running_time() - start_time);
  if (action.kind == ActionKind::kWait) {
    record_outcome(action.call);
  } else if (action.kind == ActionKind::kWaitProvisional) {
    record_provisional_value(action.call);
  }
  return true;
}

void RankProcess::start_call(int index) {
  const Job& job = get_epoch().job;
  const std::optional<Defect>& defect = get_epoch().script.defect;
  const bool has_defect = defect && defect->rank == get_rank() && defect->call == index;
  CallState& state = calls_[index];
  state.spec =
      has_defect ? apply_defect(job.calls[index], defect->kind, get_rank(), job.get_rank_count()) : job.calls[index];
  const CallSpec& spec = state.spec;
  state.context = {spec.is_exact, [this, &spec](const Element& result) { on_application(spec, result); }};
  if (is_exchange(spec.collective)) {
    state.exchange = make_exchange_arguments(spec, get_rank(), job.get_rank_count());
    state.outputs.total.assign(state.exchange.output_count, kUnwritten);
  }
  state.input =
      make_input(job, index, get_rank(), is_exchange(spec.collective) ? state.exchange.input_count : spec.count);
  if (spec.has_initial) state.initial = make_input(job, index, -1, spec.count);
  if (has_prefix(spec)) state.outputs.prefix.assign(spec.count, kUnwritten);
  if (has_total(spec, get_rank())) state.outputs.total.assign(spec.count, kUnwritten);
  state.prefix = &state.outputs.prefix;
  state.total = &state.outputs.total;
  if (spec.is_in_place && has_prefix(spec)) {
    state.prefix = &state.input;
  } else if (spec.is_in_place && has_total(spec, get_rank())) {
    state.total = &state.input;
  }
  const bool is_invalid = has_defect && defect->kind == DefectKind::kInvalidArgument;
  const Call call{.collective = spec.collective,
                  .commit = spec.commit,
                  .root = spec.root,
                  .count = state.input.size(),
                  .input = state.input.data(),
                  .prefix = state.prefix->data(),
                  .total = state.total->data(),
                  .initial = state.initial.data(),
                  .operation = make_operator_view(spec, state.context),
                  .argument_error = is_invalid ? "invalid argument" : nullptr,
                  .output_count = state.exchange.output_count,
                  .send_counts = state.exchange.send_counts,
                  .receive_counts = state.exchange.receive_counts};
  if (spec.batch_concurrency == 0) {
    engine_.start(state.pending, call);
  } else {
    start_batch(state, call);
  }
}

void RankProcess::start_batch(CallState& state, Call call) {
  call.input = call.prefix = call.total = nullptr;
  state.write_input = [this, &state](std::span<std::byte> slot) {
    std::ranges::fill(slot, std::byte{0xAA});
    pass_boundary();  // A fault here leaves an incomplete input in shared memory.
    std::memcpy(slot.data(), state.input.data(), slot.size());
  };
  engine_.start(state.pending, call, {state.spec.batch_concurrency, &state.write_input});
}

void RankProcess::record_provisional_value(int index) {
  const Provisional value = engine_.read_value(calls_[index].pending);
  CallRecord& record = history_.calls[index];
  record.provisional_status = value.status;
  if (value.status.ok()) views_.emplace(index, value);
}

void RankProcess::record_viewed_values() {
  for (const auto& [index, value] : std::exchange(views_, {})) {
    history_.calls[index].provisional_value = {copy_elements(value.prefix), copy_elements(value.total)};
  }
}

void RankProcess::record_outcome(int index) {
  CallState& state = calls_[index];
  CallRecord& record = history_.calls[index];
  if (views_.contains(index)) record_viewed_values();
  record.status = engine_.complete(state.pending);
  record.end_time = get_time();
  record.outputs = {*state.prefix, *state.total};
  const bool is_input_unchanged = state.input == make_input(get_epoch().job, index, get_rank(), state.input.size());
  const bool is_in_place = state.prefix == &state.input || state.total == &state.input;
  const auto is_unwritten = [](const Vector& output) { return output == Vector(output.size(), kUnwritten); };
  record.is_input_unchanged = is_in_place || is_input_unchanged;
  record.are_outputs_unchanged =
      is_input_unchanged && is_unwritten(state.outputs.prefix) && is_unwritten(state.outputs.total);
}

void RankProcess::on_application(const CallSpec& spec, const Element& first_result) {
  Epoch& epoch = get_epoch();
  pass_boundary();
  epoch.scheduler.consume_time(epoch.script.application_ns);
  const std::uint64_t period = epoch.script.operator_failure_period;
  if (!spec.can_fail || period == 0 || mix_bits(first_result.offset) % period != 0) return;
  epoch.history.has_operator_failed = true;
  throw std::overflow_error("overflow");
}

}  // namespace rankscan::simulation
