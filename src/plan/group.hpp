// The participants of a pattern, as one of them sees them: the endpoints of a communicator, or an endpoint's lanes.
#pragma once

#include <initializer_list>
#include <span>
#include <vector>

#include "plan/partial.hpp"
#include "plan/topology.hpp"

namespace rankscan::plan {

// A pattern is a sequence of steps. Every member executes the same number of them.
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

  // Begins the next step by offering `partial` to `readers`.
  virtual void publish(const Partial& partial, std::span<const int> readers) = 0;
  // Blocks for what `member` published in the current step. With empty `ranks`, it only synchronizes.
  virtual Partial fetch(int member, Range ranks) = 0;

 private:
  // Valid for member == get_size() too.
  [[nodiscard]] virtual int get_first_rank(int member) const = 0;

  PartialAlgebra& algebra_;
  int size_;
  int index_;
};

// A step is a message round.
class EndpointGroup final : public Group {
 public:
  EndpointGroup(PartialAlgebra& algebra, const Topology& topology, int endpoint, int first_round)
      : Group(algebra, topology.get_endpoint_count(), endpoint), topology_(topology), round_(first_round - 1) {}

  void advance_rounds(int round_count) { round_ += round_count; }
  [[nodiscard]] int get_round() const { return round_; }

  void send(int endpoint, std::initializer_list<Partial> partials);
  // Returns the two partials of a message, of which either can be empty.
  std::pair<Partial, Partial> receive(int endpoint, Range first_ranks, Range second_ranks);

  void publish(const Partial& partial, std::span<const int> readers) override;
  Partial fetch(int member, Range ranks) override { return receive(member, ranks, {}).first; }

 private:
  [[nodiscard]] int get_first_rank(int member) const override;

  Topology topology_;
  int round_;
};

// A step is one signal of every lane, so a lane knows each peer's signal count. A lane exports a vector in the slot
// that follows its inputs by a key, and peers read it in place.
class LaneGroup final : public Group {
 public:
  // `first_key` and the keys above it are free for publish() and reserve_keys().
  LaneGroup(PartialAlgebra& algebra, const EndpointLayout& layout, int lane, int first_key)
      : Group(algebra, layout.lane_count, lane), layout_(layout), next_key_(first_key) {}

  [[nodiscard]] const EndpointLayout& get_layout() const { return layout_; }

  // Every lane makes the same calls. Returns the first of `key_count` consecutive keys.
  int reserve_keys(int key_count);
  // Takes one key for each value. An input of this endpoint is not exported, but read in place.
  void export_partial(const Partial& partial, int key);
  // Emits no instruction: the caller awaits `lane` before it uses the result.
  Partial import_partial(int lane, Range ranks, int key);

  void signal();
  // Blocks until `lane` has signalled as often as this lane, and `steps_ahead` more times.
  void await(int lane, int steps_ahead = 0);

  void publish(const Partial& partial, std::span<const int> readers) override;
  Partial fetch(int member, Range ranks) override;

 private:
  [[nodiscard]] int get_first_rank(int member) const override { return layout_.get_first_rank(member); }
  [[nodiscard]] bool is_local_input(Range ranks) const;

  EndpointLayout layout_;
  int next_key_;
  int step_key_ = 0;
  int signal_count_ = 0;
};

}  // namespace rankscan::plan
