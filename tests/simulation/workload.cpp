#include "simulation/workload.hpp"

#include "plan/generators/exchange.hpp"
#include "simulation/exchange_workload.hpp"

namespace rankscan::simulation {
namespace {

constexpr Element kIdentity;

Element compose_maps(const Element& lower, const Element& upper) {
  return {upper.scale * lower.scale, upper.scale * lower.offset + upper.offset};
}

void apply_operator(const void* context, const void* lower, const void* upper, void* result, std::size_t count) {
  const auto& state = *static_cast<const OperatorContext*>(context);
  const auto* lower_elements = static_cast<const Element*>(lower);
  const auto* upper_elements = static_cast<const Element*>(upper);
  auto* result_elements = static_cast<Element*>(result);
  // First, so that a process that is paused here reads its operands late.
  if (count != 0) state.on_application(compose_maps(*lower_elements, *upper_elements));
  for (std::size_t index = 0; index < count; ++index) {
    result_elements[index] = compose_maps(lower_elements[index], upper_elements[index]);
    if (state.is_exact) continue;
    result_elements[index].tree = mix_bits(mix_bits(lower_elements[index].tree + 1) + upper_elements[index].tree);
  }
}

}  // namespace

OperatorView make_operator_view(const CallSpec& spec, const OperatorContext& context) {
  return {.name = "compose",
          .apply = &apply_operator,
          .context = &context,
          .identity = &kIdentity,
          .element_bytes = sizeof(Element),
          .element_alignment = alignof(Element),
          .can_fail = spec.can_fail,
          .is_exact = spec.is_exact,
          .is_element_wise = spec.is_element_wise,
          .is_builtin = spec.is_builtin};
}

Vector make_input(const Job& job, int call, int rank, std::uint64_t count) {
  Random random(mix_bits(mix_bits(job.seed) + call) + rank);
  Vector input(count);
  for (Element& element : input) element = {random.draw_bits() | 1U, random.draw_bits()};
  return input;
}

bool has_prefix(const CallSpec& spec) { return spec.collective <= Collective::kInclusiveScan; }

bool has_total(const CallSpec& spec, int rank) {
  if (spec.collective == Collective::kReduce) return rank == spec.root;
  return spec.collective == Collective::kExclusiveScanWithTotal || spec.collective == Collective::kAllReduce ||
         spec.collective == Collective::kBroadcast;
}

plan::Plan choose_plan(const Job& job, const CallSpec& spec) {
  const protocol::EpochConfig& config = job.config;
  if (is_exchange(spec.collective)) return plan::choose_exchange_plan({config.endpoints}, spec.collective, spec.root);
  plan::CallShape shape{.collective = spec.collective, .commit = spec.commit};
  if (spec.collective == Collective::kReduce || spec.collective == Collective::kBroadcast) shape.root = spec.root;
  if (spec.collective != Collective::kBarrier) {
    shape.count = spec.count;
    shape.element_bytes = sizeof(Element);
    shape.element_alignment = alignof(Element);
  }
  if (spec.collective < Collective::kBroadcast) {
    shape.can_fail = spec.can_fail;
    shape.is_builtin = spec.is_builtin;
    shape.is_exact = spec.is_exact;
    shape.is_element_wise = spec.is_element_wise;
  }
  shape.is_batch = spec.batch_concurrency != 0;
  shape.concurrency = std::max(spec.batch_concurrency, 1);
  return plan::choose_plan({{config.endpoints}, config.settings.plan, config.settings.costs}, shape);
}

ExpectedOutputs compute_expected_outputs(const Job& job, int call) {
  const CallSpec& spec = job.calls[call];
  if (is_exchange(spec.collective)) return {.exchanged = compute_exchange_outputs(job, call)};
  if (spec.collective == Collective::kBroadcast) return {.total = make_input(job, call, spec.root, spec.count)};
  ExpectedOutputs outputs{.total = spec.has_initial ? make_input(job, call, -1, spec.count) : Vector(spec.count)};
  for (int rank = 0; rank < job.get_rank_count(); ++rank) {
    if (spec.collective != Collective::kInclusiveScan) outputs.prefixes.push_back(outputs.total);
    const Vector input = make_input(job, call, rank, spec.count);
    for (std::size_t index = 0; index < input.size(); ++index) {
      outputs.total[index] = compose_maps(outputs.total[index], input[index]);
    }
    if (spec.collective == Collective::kInclusiveScan) outputs.prefixes.push_back(outputs.total);
  }
  return outputs;
}

}  // namespace rankscan::simulation
