// The hosts of a communicator and the placement of its ranks, on which those hosts agree.
//
// A host identifier is the node rank; under a foreign launcher the host's lowest rank; and on a spare a random number.
// An incarnation is a random, nonzero value that an agent draws when it starts.
#pragma once

#include <compare>
#include <functional>
#include <optional>
#include <vector>

#include "base/field_codec.hpp"
#include "base/omitted_if_default.hpp"
#include "protocol/bootstrap/job_identity.hpp"
#include "protocol/membership/job_settings.hpp"
#include "protocol/policy/policy_state.hpp"
#include "protocol/termination/job_outcome.hpp"
#include "protocol/termination/output_registry.hpp"

namespace rankscan::protocol {

inline constexpr int kFirstSpareHostId = 1'000'000;
// From here on, a spare has been started with --join, and takes a share of the ranks although no host is lost.
inline constexpr int kFirstAddedHostId = 1'100'000'000;

struct Peer {
  int host_id = -1;
  std::uint64_t incarnation = 0;  // 0 if unknown.
  Address address;

  // In a membership: the host was missing at the start of the job, so its agent and its address are unknown.
  [[nodiscard]] bool is_missing() const { return host_id >= 0 && incarnation == 0 && address.port == 0; }
  bool operator==(const Peer&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.host_id, self.incarnation, self.address); }
};

// The address at which other machines reach an agent whose datagram came from `source` to the agent at `receiver`.
inline Address make_routable(Address source, const Address& receiver) {
  if (is_loopback(source) && !is_loopback(receiver)) source.ip = receiver.ip;
  return source;
}

struct MembershipVersion {
  std::uint64_t generation = 0;  // Increases with each membership. 0 before the first.
  std::uint64_t id = 0;          // Random. It is the identifier of the membership's epoch too.

  auto operator<=>(const MembershipVersion&) const = default;  // NOLINT(modernize-use-nullptr): a false positive.
};

// A running host without ranks.
struct IdleHost {
  Peer peer;
  bool is_voter = false;  // False for a spare that has never had ranks, so that the job never depends on it.

  bool operator==(const IdleHost&) const = default;
  static auto get_fields(auto& self) { return std::tie(self.peer, self.is_voter); }
};

using KeySalt = std::array<std::uint64_t, 2>;

// A membership either begins an epoch, or moves ranks or admits replacements. In that case the hosts start those ranks,
// and the next membership begins the epoch. A third kind changes only the idle hosts, and the current epoch continues
// under it. An amendment repeats its predecessor, including version.id and any epoch, with further `outputs`.
struct Membership {
  std::uint64_t job_id = 0;  // Random, and equal in all memberships of a job.
  JobIdentity identity;      // Equal in all memberships of a job. Empty in those of a sub-communicator.
  MembershipVersion version;
  // Present in the third kind and in an amendment: the version of the newest membership of the first two kinds.
  std::optional<MembershipVersion> placement_version;
  std::optional<std::uint64_t> job_epoch_id;  // Absent if this membership begins an epoch of the job.
  std::uint32_t epoch_count = 0;              // Including this membership's.
  // Likewise; see has_overlay. The epoch of a sub-communicator begins on the job's overlay with this count, unless the
  // job's epoch is newer.
  std::uint32_t overlay_count = 0;
  KeySalt key_salt{};    // Random.
  JobSettings settings;  // Provisional while epoch_count is 0.
  plan::CostParameters costs;
  Cipher cipher = Cipher::kChaCha20Poly1305;
  std::uint32_t max_payload_bytes = 0;
  bool has_mapping_limit = false;  // On any host of the latest epoch.
  bool has_new_process = false;    // Likewise. See HostOffer.
  // Ranks have moved only because of Relocation::kAllowed, at any time in this job.
  bool has_unrequested_moves = false;
  int proposer = 0;         // An index into `hosts`.
  int tie_breaker = 0;      // The index of the host with which exactly half of the voters are a majority.
  std::vector<Peer> hosts;  // Those with ranks, by ascending identifier. All are voters.
  // In rank order. `host` is an index into `hosts`. Without an epoch, `lane_count` is 0 where it is not chosen yet.
  std::vector<plan::EndpointLayout> endpoints;
  std::vector<std::uint16_t> ports;               // One for each endpoint, or none without an epoch.
  std::vector<int> initial_rank_counts;           // By node rank. Empty if ranks cannot move.
  std::vector<Peer> former_hosts;                 // They may return here. A drained one has incarnation 0.
  std::vector<IdleHost> idle_hosts;               // By ascending identifier.
  std::vector<std::uint64_t> superseded_job_ids;  // Earlier jobs of these hosts, which must not continue.
  // In a first membership only: the host at each rendezvous address, or -1. If there are any, the next membership also
  // needs the votes of a majority of these entries. See Rendezvous.
  std::vector<int> witness_ids;
  PolicyState policy;
  OutputRegistry outputs;

  [[nodiscard]] bool has_epoch() const { return !ports.empty(); }
  // In a job: its voters begin an overlay, to which the view changes of all communicators move.
  [[nodiscard]] bool has_overlay() const { return epoch_count > 0; }
  // See EpochSettings::host_set_id.
  [[nodiscard]] std::uint64_t compute_host_set_id() const {
    std::uint64_t host_set_id = 0;
    for (const Peer& peer : hosts) host_set_id += peer.incarnation;
    return host_set_id;
  }
  // The job's latest epoch.
  [[nodiscard]] std::uint64_t get_job_epoch_id() const { return job_epoch_id.value_or(version.id); }
  // Returns the index into `hosts`, or nullopt.
  [[nodiscard]] std::optional<int> find_host(int host_id) const;
  // The same, but the incarnation must match too.
  [[nodiscard]] std::optional<int> find_member(const Peer& peer) const;
  // Among `hosts` and `idle_hosts`. Null if neither has the identifier.
  [[nodiscard]] const Peer* find_listed_peer(int host_id) const;
  [[nodiscard]] const IdleHost* find_idle_host(int host_id) const;
  [[nodiscard]] bool is_voter(int host_id) const;
  [[nodiscard]] std::vector<Peer> list_voters() const;
  // Whether the voters for which `is_included` holds are a majority.
  [[nodiscard]] bool is_quorum(const std::function<bool(const Peer&)>& is_included) const;
  // Whether they are a majority of the witnesses too, and so can choose the next membership.
  [[nodiscard]] bool can_choose_successor(const std::function<bool(const Peer&)>& is_included) const;
  // Such a membership runs nothing. It only lets a majority of the node ranks choose the next one.
  [[nodiscard]] bool has_missing_hosts() const;
  // False if JobSettings::needs_node_majority forbids this placement. Idle hosts do not count, because an epoch
  // continues without them.
  [[nodiscard]] bool has_required_node_ranks() const { return includes_required_node_ranks(hosts); }
  // False if that setting applies, and `peers` lack a majority of the node ranks.
  [[nodiscard]] bool includes_required_node_ranks(const std::vector<Peer>& peers) const;
  [[nodiscard]] MembershipVersion get_placement_version() const { return placement_version.value_or(version); }
  // Ascending. Empty if `host_id` is not listed.
  [[nodiscard]] std::vector<int> list_ranks(int host_id) const;
  // The host identifier of each rank.
  [[nodiscard]] std::vector<int> list_rank_hosts() const;
  // A host with a node rank runs a rank that another one has started with.
  [[nodiscard]] bool has_displaced_ranks() const;
  // Ranks may lack their local input, so only relocatable work may run.
  [[nodiscard]] bool has_unrequested_placement() const { return has_unrequested_moves && has_displaced_ranks(); }
  [[nodiscard]] bool is_well_formed() const;
  static auto get_fields(auto& self) {
    return std::tuple_cat(
        std::tie(self.job_id),
        std::tuple(RemovedField<3, std::uint32_t>(), mark_added_in<3>(OmittedIfDefault(self.identity))),
        std::tie(self.version, self.job_epoch_id, self.epoch_count, self.key_salt, self.settings, self.costs,
                 self.cipher, self.max_payload_bytes, self.proposer, self.tie_breaker, self.placement_version),
        std::tuple(
            RemovedField<2, std::uint8_t>(),
            mark_added_in<2>(pack_flags(self.has_mapping_limit, self.has_new_process, self.has_unrequested_moves)),
            Packed(self.hosts), Packed(self.endpoints), Packed(self.ports), Packed(self.initial_rank_counts),
            Packed(self.former_hosts), Packed(self.idle_hosts), OmittedIfDefault(self.superseded_job_ids),
            mark_added_in<3>(OmittedIfDefault(self.witness_ids)),
            mark_added_in<3>(OmittedIfDefault(self.overlay_count)), OmittedIfDefault(self.policy),
            mark_added_in<4>(OmittedIfDefault(self.outputs))));
  }
};

// A membership for a host that has the previous one.
struct MembershipUpdate {
  MembershipVersion base_version;
  // Without the identity and the hosts whose entries equal those of the base, and without endpoints or outputs
  // if those are unchanged.
  Membership changes;
  std::vector<int> removed_host_ids;
  std::optional<EndedJob> ended_job;  // In a proposal only: the job ends instead, and `changes` is empty.

  static auto get_fields(auto& self) {
    return std::tuple_cat(std::tie(self.base_version, self.changes, self.ended_job),
                          std::tuple(OmittedIfDefault(self.removed_host_ids)));
  }
};

MembershipUpdate make_membership_update(const Membership& base, const Membership& membership);

// Returns nullopt if `update` has another base, or if the result is malformed or not newer.
std::optional<Membership> apply_membership_update(const Membership& base, const MembershipUpdate& update);

}  // namespace rankscan::protocol
