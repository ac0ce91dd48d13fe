#include "plan/group.hpp"

#include <algorithm>
#include <array>
#include <utility>

#include "plan/collective_traits.hpp"

namespace rankscan::plan {
namespace {

int find_member_index(const Topology& topology, const std::vector<int>& gateways, int endpoint) {
  if (gateways.empty()) return endpoint;
  return static_cast<int>(std::ranges::lower_bound(gateways, topology.get_gateway(endpoint)) - gateways.begin());
}

}  // namespace

Partial Group::fetch(int member, Range ranks) {
  Runs runs;
  fetch_runs(member, {&ranks, 1}, runs);
  return runs.front();
}

EndpointGroup::EndpointGroup(PartialAlgebra& algebra, const Topology& topology, int endpoint, int first_round)
    : EndpointGroup(algebra, topology, algebra.get_plan().uses_gateways ? topology.list_gateways() : std::vector<int>{},
                    endpoint, first_round) {}

EndpointGroup::EndpointGroup(PartialAlgebra& algebra, const Topology& topology, std::vector<int> gateways, int endpoint,
                             int first_round)
    : Group(algebra, gateways.empty() ? topology.get_endpoint_count() : static_cast<int>(gateways.size()),
            find_member_index(topology, gateways, endpoint)),
      topology_(topology),
      gateways_(std::move(gateways)),
      round_(first_round - 1) {}

int EndpointGroup::find_member(int endpoint) const { return find_member_index(topology_, gateways_, endpoint); }

int EndpointGroup::get_first_rank(int member) const {
  if (member == 0) return 0;
  return member == get_size() ? topology_.get_rank_count() : topology_.endpoints[get_endpoint(member)].first_rank;
}

std::vector<Range> EndpointGroup::list_runs(Range members) const {
  if (gateways_.empty() || get_algebra().get_plan().payload == Payload::kNone) return {get_ranks(members)};
  const Range gateways{gateways_[members.first], gateways_[members.end - 1] + 1};
  std::vector<Range> runs;
  for (int endpoint = 0; endpoint < topology_.get_endpoint_count(); ++endpoint) {
    if (!gateways.contains(topology_.get_gateway(endpoint))) continue;
    const Range ranks = topology_.endpoints[endpoint].get_ranks();
    if (runs.empty() || runs.back().end != ranks.first) runs.push_back(ranks);
    runs.back().end = ranks.end;
  }
  return runs;
}

void EndpointGroup::send_values(int member, std::span<const Value> values) {
  get_algebra().get_builder().send(get_peer(member), round_, values);
}

void EndpointGroup::receive_values(int member, std::span<const Value> values) {
  get_algebra().get_builder().receive_into(get_peer(member), round_, values);
}

void EndpointGroup::send(int member, std::initializer_list<Partial> partials) {
  send_values(member, get_algebra().list_values(partials));
}

std::pair<Partial, Partial> EndpointGroup::receive(int member, Range first_ranks, Range second_ranks) {
  Runs runs;
  fetch_runs(member, std::array{first_ranks, second_ranks}, runs);
  return {runs[0], runs[1]};
}

void EndpointGroup::publish_runs(std::span<const Partial> runs, std::span<const int> readers) {
  advance_rounds(1);
  const std::vector<Value> values = get_algebra().list_values(runs);
  for (const int reader : readers) send_values(reader, values);
}

void EndpointGroup::fetch_runs(int member, std::span<const Range> ranges, Runs& runs) {
  PartialAlgebra& algebra = get_algebra();
  std::vector<Value> message;
  for (const Range ranks : ranges) {
    const std::vector<Value> values = algebra.get_builder().define_values(algebra.count_values(ranks));
    runs.push_back(algebra.assemble(ranks, values));
    message.insert(message.end(), values.begin(), values.end());
  }
  receive_values(member, message);
}

int LaneGroup::reserve_keys(int key_count) { return std::exchange(next_key_, next_key_ + key_count); }

bool LaneGroup::is_local_input(Range ranks) const {
  const int rank = get_algebra().find_input_rank(ranks);
  return get_all_ranks().contains(rank) &&
         !is_lane_in_place(get_algebra().get_plan(), layout_.get_rank_count(layout_.find_lane(rank)));
}

void LaneGroup::export_partial(const Partial& partial, int key) {
  if (is_local_input(partial.ranks)) {
    return;
  }
  std::vector<Value> values;
  get_algebra().append_values(partial, values);
  get_algebra().get_builder().export_values(values, layout_.get_rank_count(get_index()) + key);
}

void LaneGroup::export_prefix(const Partial& prefix, int key) {
  std::vector<Value> values;
  get_algebra().append_prefix_values(prefix, get_all_ranks(), values);
  get_algebra().get_builder().export_values(values, layout_.get_rank_count(get_index()) + key);
}

Partial LaneGroup::import_prefix(int lane, int key) {
  PartialAlgebra& algebra = get_algebra();
  const ValueRef first{lane, layout_.get_rank_count(lane) + key};
  const int value_count = algebra.count_prefix_values(get_all_ranks());
  return algebra.assemble_prefix(get_all_ranks(), algebra.get_builder().refer_to_slots(first, value_count));
}

Partial LaneGroup::import_partial(int lane, Range ranks, int key) {
  PartialAlgebra& algebra = get_algebra();
  ValueRef location{lane, layout_.get_rank_count(lane) + key};
  if (is_local_input(ranks)) {
    const int rank = algebra.find_input_rank(ranks);
    location.lane = layout_.find_lane(rank);
    location.slot = rank - layout_.get_first_rank(location.lane);
  }
  return algebra.assemble(ranks, algebra.get_builder().refer_to_slots(location, algebra.count_values(ranks)));
}

void LaneGroup::signal() {
  ++signal_count_;
  get_algebra().get_builder().signal();
}

void LaneGroup::await(int lane, int stages_ahead) {
  get_algebra().get_builder().await(lane, signal_count_ + stages_ahead);
}

void LaneGroup::publish_runs(std::span<const Partial> runs, std::span<const int> /*readers*/) {
  stage_key_ = reserve_keys(1);
  if (!runs.empty()) export_partial(runs.front(), stage_key_);  // Consecutive lanes hold one run.
  signal();
}

void LaneGroup::fetch_runs(int member, std::span<const Range> ranges, Runs& runs) {
  await(member);
  if (!ranges.empty()) runs.push_back(import_partial(member, ranges.front(), stage_key_));
}

}  // namespace rankscan::plan
