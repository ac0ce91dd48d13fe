// The participants of a pattern, as one of them sees them: the endpoints of a communicator, or an endpoint's lanes.
#pragma once

#include <initializer_list>
#include <span>
#include <utility>
#include <vector>

#include "plan/runs.hpp"
#include "plan/topology.hpp"

namespace rankscan::plan {

// A pattern is a sequence of stages. Every member executes the same number of them.
class Group {
 public:
  Group(PartialAlgebra& algebra, int size, int index) : algebra_(algebra), size_(size), index_(index) {}
  Group(const Group&) = delete;
  Group& operator=(const Group&) = delete;
  Group(Group&&) = delete;
  Group& operator=(Group&&) = delete;
  virtual ~Group() = default;

  [[nodiscard]] PartialAlgebra& get_algebra() const { return algebra_; }
  [[nodiscard]] int get_size() const { return size_; }
  [[nodiscard]] int get_index() const { return index_; }
  // The ranks of consecutive members.
  [[nodiscard]] Range get_ranks(Range members) const {
    return members.is_empty() ? Range{} : Range{get_first_rank(members.first), get_first_rank(members.end)};
  }
  [[nodiscard]] Range get_all_ranks() const { return get_ranks({0, size_}); }

  // The runs that consecutive members hold, attached endpoints included.
  [[nodiscard]] virtual std::vector<Range> list_runs(Range members) const { return {get_ranks(members)}; }

  // Begins the next stage by offering `runs` to `readers`.
  virtual void publish_runs(std::span<const Partial> runs, std::span<const int> readers) = 0;
  // Blocks for what `member` published in the current stage, and appends it to `runs`.
  virtual void fetch_runs(int member, std::span<const Range> ranges, Runs& runs) = 0;

  // The same for one run. With empty `ranks`, fetch() only synchronizes.
  void publish(const Partial& partial, std::span<const int> readers) { publish_runs({&partial, 1}, readers); }
  Partial fetch(int member, Range ranks);

 private:
  // Valid for member == get_size() too.
  [[nodiscard]] virtual int get_first_rank(int member) const = 0;

  PartialAlgebra& algebra_;
  int size_;
  int index_;
};

// A stage is a message round. The members are all endpoints, or the gateways if the algebra's plan uses them. Then
// get_ranks() gives each gateway the ranks up to the next one, which serves only plans without payload.
class EndpointGroup final : public Group {
 public:
  EndpointGroup(PartialAlgebra& algebra, const Topology& topology, int endpoint, int first_round);

  // The member that sends and receives for `endpoint`.
  [[nodiscard]] int find_member(int endpoint) const;

  [[nodiscard]] int get_endpoint(int member) const { return gateways_.empty() ? member : gateways_[member]; }
  // For a group whose topology is not the communicator's: `endpoints` has the endpoint that runs each member.
  void redirect_messages(std::vector<int> endpoints) { redirections_ = std::move(endpoints); }

  void advance_rounds(int round_count) { round_ += round_count; }
  [[nodiscard]] int get_round() const { return round_; }

  void send_values(int member, std::span<const Value> values);
  void receive_values(int member, std::span<const Value> values);
  void send(int member, std::initializer_list<Partial> partials);
  // Returns the two partials of a message, of which either can be empty.
  std::pair<Partial, Partial> receive(int member, Range first_ranks, Range second_ranks);

  void publish_runs(std::span<const Partial> runs, std::span<const int> readers) override;
  void fetch_runs(int member, std::span<const Range> ranges, Runs& runs) override;
  [[nodiscard]] std::vector<Range> list_runs(Range members) const override;

 private:
  EndpointGroup(PartialAlgebra& algebra, const Topology& topology, std::vector<int> gateways, int endpoint,
                int first_round);

  [[nodiscard]] int get_first_rank(int member) const override;
  [[nodiscard]] int get_peer(int member) const {
    return redirections_.empty() ? get_endpoint(member) : redirections_[member];
  }

  Topology topology_;
  std::vector<int> gateways_;  // Empty if each endpoint is a member.
  std::vector<int> redirections_;
  int round_;
};

// A stage is one signal of every lane, so a lane knows each peer's signal count. A lane exports a vector in the slot
// that follows its inputs by a key, and peers read it in place.
class LaneGroup final : public Group {
 public:
  // `first_key` and the keys above it are free for publish() and reserve_keys().
  LaneGroup(PartialAlgebra& algebra, const EndpointLayout& layout, int lane, int first_key)
      : Group(algebra, layout.lane_count, lane), layout_(layout), next_key_(first_key) {}

  [[nodiscard]] const EndpointLayout& get_layout() const { return layout_; }

  // Every lane makes the same calls. Returns the first of `key_count` consecutive keys.
  int reserve_keys(int key_count);
  // Takes one key for each value. An input of this endpoint that stays intact is not exported, but read directly.
  void export_partial(const Partial& partial, int key);
  // Emits no instruction: the caller awaits `lane` before it uses the result.
  Partial import_partial(int lane, Range ranks, int key);
  // The same for the vectors from which the endpoint derives its prefixes.
  void export_prefix(const Partial& prefix, int key);
  Partial import_prefix(int lane, int key);

  void signal();
  // Blocks until `lane` has signalled as often as this lane, and `stages_ahead` more times.
  void await(int lane, int stages_ahead = 0);

  void publish_runs(std::span<const Partial> runs, std::span<const int> readers) override;
  void fetch_runs(int member, std::span<const Range> ranges, Runs& runs) override;

 private:
  [[nodiscard]] int get_first_rank(int member) const override { return layout_.get_first_rank(member); }
  [[nodiscard]] bool is_local_input(Range ranks) const;

  EndpointLayout layout_;
  int next_key_;
  int stage_key_ = 0;
  int signal_count_ = 0;
};

}  // namespace rankscan::plan
