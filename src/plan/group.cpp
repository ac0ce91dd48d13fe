#include "plan/group.hpp"

#include <utility>

namespace rankscan::plan {

int EndpointGroup::get_first_rank(int member) const {
  return member == get_size() ? topology_.get_rank_count() : topology_.endpoints[member].first_rank;
}

void EndpointGroup::send(int endpoint, std::initializer_list<Partial> partials) {
  std::vector<Value> values;
  for (const Partial& partial : partials) {
    get_algebra().append_values(partial, values);
  }
  get_algebra().get_builder().send(endpoint, round_, values);
}

std::pair<Partial, Partial> EndpointGroup::receive(int endpoint, Range first_ranks, Range second_ranks) {
  PartialAlgebra& algebra = get_algebra();
  const int first_count = algebra.count_values(first_ranks);
  const std::vector<Value> values =
      algebra.get_builder().receive(endpoint, round_, first_count + algebra.count_values(second_ranks));
  return {algebra.assemble(first_ranks, std::span(values).first(first_count)),
          algebra.assemble(second_ranks, std::span(values).subspan(first_count))};
}

void EndpointGroup::publish(const Partial& partial, std::span<const int> readers) {
  advance_rounds(1);
  for (const int reader : readers) {
    send(reader, {partial});
  }
}

int LaneGroup::reserve_keys(int key_count) { return std::exchange(next_key_, next_key_ + key_count); }

bool LaneGroup::is_local_input(Range ranks) const {
  return get_all_ranks().contains(get_algebra().find_input_rank(ranks));
}

void LaneGroup::export_partial(const Partial& partial, int key) {
  if (is_local_input(partial.ranks)) {
    return;
  }
  std::vector<Value> values;
  get_algebra().append_values(partial, values);
  int slot = layout_.get_rank_count(get_index()) + key;
  for (const Value value : values) {
    get_algebra().get_builder().export_value(value, slot++);
  }
}

Partial LaneGroup::import_partial(int lane, Range ranks, int key) {
  PartialAlgebra& algebra = get_algebra();
  ValueRef location{lane, layout_.get_rank_count(lane) + key};
  if (is_local_input(ranks)) {
    const int rank = algebra.find_input_rank(ranks);
    location.lane = layout_.find_lane(rank);
    location.slot = rank - layout_.get_first_rank(location.lane);
  }
  std::vector<Value> values(algebra.count_values(ranks));
  for (Value& value : values) {
    value = algebra.get_builder().refer_to(location);
    ++location.slot;
  }
  return algebra.assemble(ranks, values);
}

void LaneGroup::signal() {
  ++signal_count_;
  get_algebra().get_builder().signal();
}

void LaneGroup::await(int lane, int steps_ahead) {
  get_algebra().get_builder().await(lane, signal_count_ + steps_ahead);
}

void LaneGroup::publish(const Partial& partial, std::span<const int> /*readers*/) {
  step_key_ = reserve_keys(1);
  export_partial(partial, step_key_);
  signal();
}

Partial LaneGroup::fetch(int member, Range ranks) {
  await(member);
  return import_partial(member, ranks, step_key_);
}

}  // namespace rankscan::plan
