// The quorum rule and the ballot of both Paxos implementations: the view change and the membership.
#pragma once

#include <compare>
#include <cstdint>
#include <tuple>

namespace rankscan::protocol {

// Exactly half of the voters are a majority only with the tie-breaker, so any two majorities intersect.
// `has_tie_breaker`: the tie-breaker is among the `vote_count` voters.
constexpr bool is_majority(std::int64_t vote_count, std::int64_t voter_count, bool has_tie_breaker) {
  return 2 * vote_count + (has_tie_breaker ? 1 : 0) > voter_count;
}

// Within a round, the two special coordinators come first, and then the hosts in descending order: the lowest wins.
struct Ballot {
  // The hosts that have entered the round are counted, as in Raft's pre-vote.
  static constexpr int kNoCoordinator = -2;
  // In round 0 of a view change only: the lowest ballot with a proposal, so it needs no promises. Its proposal is
  // composed from the reports of all hosts, so every host that proposes in it proposes the same value.
  static constexpr int kAnyCoordinator = -1;

  std::uint32_t round = 0;
  int coordinator = kNoCoordinator;  // A host index in a view change, and a host identifier in the membership.
  std::uint64_t incarnation = 0;     // Of the coordinator. 0 in a view change, where a host has only one.

  bool operator==(const Ballot&) const = default;
  std::strong_ordering operator<=>(const Ballot& other) const { return get_sort_key() <=> other.get_sort_key(); }

 private:
  [[nodiscard]] std::tuple<std::uint32_t, bool, int, std::uint64_t> get_sort_key() const {
    return {round, coordinator >= 0, coordinator >= 0 ? -coordinator : coordinator, incarnation};
  }
};

}  // namespace rankscan::protocol
