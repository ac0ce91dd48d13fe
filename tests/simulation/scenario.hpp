// What one seed decides before a run: the job, the program of its ranks, and the faults of each epoch.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "protocol/epoch_config.hpp"
#include "simulation/bottleneck.hpp"
#include "simulation/random.hpp"
#include "simulation/scheduler.hpp"

namespace rankscan::simulation {

inline constexpr int kMaxSmallEndpointCount = 9;
// The jobs from this seed up to kFirstBatchSeed have one host with a lane for each rank, and builtin operators.
inline constexpr std::uint64_t kFirstOneHostSeed = 500'000'000;
// Most calls of the jobs from this seed on are batches. Lower seeds have none.
inline constexpr std::uint64_t kFirstBatchSeed = 1'000'000'000;
// From this seed on, most calls are exchanges instead.
inline constexpr std::uint64_t kFirstExchangeSeed = 2'000'000'000;
// From this seed on, calls are pipelined in segments of whole cache lines, which programs write to the staging memory.
inline constexpr std::uint64_t kFirstPipelineSeed = 3'000'000'000;

// How the counts of an exchange's blocks derive from CallSpec::count.
enum class BlockPattern : std::uint8_t { kEqual, kRandom, kSparse, kSkewed };

struct CallSpec {
  Collective collective = Collective::kBarrier;
  Commit commit = Commit::kBlocking;
  int root = 0;
  std::uint64_t count = 1;
  bool is_exact = true;
  bool can_fail = false;
  bool is_element_wise = true;
  bool is_in_place = false;
  bool has_initial = false;
  int batch_concurrency = 0;  // 0 unless the call is a batch, which has no output buffers.
  BlockPattern block_pattern = BlockPattern::kEqual;
  std::uint64_t block_seed = 0;
  std::optional<std::pair<int, int>>
      defective_block{};  // The source and destination of a block with a further element.
  bool is_builtin = false;
};

enum class ActionKind : std::uint8_t { kStart, kWaitProvisional, kWait };

struct Action {
  ActionKind kind = ActionKind::kStart;
  int call = 0;
};

struct Job {
  std::uint64_t seed = 0;
  protocol::EpochConfig config;
  std::vector<CallSpec> calls;
  std::vector<Action> actions;  // The same on every rank.

  [[nodiscard]] int get_rank_count() const { return plan::Topology{config.endpoints}.get_rank_count(); }
  [[nodiscard]] int find_host(int rank) const {
    return config.endpoints[plan::Topology{config.endpoints}.find_endpoint(rank)].host;
  }
};

// A fault affects the process that reaches its boundary, or that process's host.
enum class FaultKind : std::uint8_t {
  kProcess,
  kAgent,
  kHost,
  kInterrupt,
  kLoss,               // The whole network loses half of its datagrams.
  kPartition,          // The host and a random set of others are cut off from the rest.
  kInboundPartition,   // They can still send to the rest.
  kOutboundPartition,  // They can still receive from the rest.
  kFalseSuspicion,     // The failure detector of the host ends the epoch. draw_faulty_script never draws it.
};

// A boundary is a send, a receive, a wake-up or an operator application.
struct Fault {
  FaultKind kind = FaultKind::kProcess;
  Nanoseconds duration_ns = kNever;  // kNever makes a pause a crash.
  std::int64_t boundary_index = 0;
  bool is_during_recovery = false;  // boundary_index then counts only the boundaries of frozen hosts' agents.
};

// An error of the program on one rank.
enum class DefectKind : std::uint8_t { kCount, kCollective, kRoot, kInvalidArgument };

struct Defect {
  DefectKind kind = DefectKind::kCount;
  int rank = 0;
  int call = 0;
};

struct EpochScript {
  std::uint64_t seed = 0;
  int first_call = 0;  // A rerun skips the calls that succeeded everywhere.
  std::vector<Fault> faults;
  std::optional<Defect> defect;
  std::uint64_t operator_failure_period = 0;  // An operator that can fail does so for one result in this many.
  int loss_percent = 0;
  int duplicate_percent = 0;
  int preemption_percent = 0;  // Of boundaries, for a few microseconds.
  Nanoseconds jitter_ns = 0;
  Nanoseconds application_ns = 0;
  Bottleneck* bottleneck = nullptr;  // The run updates its counters.
};

// Sets the view change timeout too.
void set_timeout(protocol::EpochSettings& settings, Nanoseconds timeout_ns);

// `endpoint_count` 0 draws a small layout.
Job draw_job(std::uint64_t seed, int endpoint_count);
// Returns nullopt if the drawn defect does not apply to the job.
std::optional<Defect> draw_defect(Random& random, const Job& job);
// Reordering, duplication and preemption only.
EpochScript draw_fault_free_script(Random& random, const Job& job);
// `boundary_count` is that of a fault-free epoch.
EpochScript draw_faulty_script(Random& random, const Job& job, std::int64_t boundary_count);

// Replaces the plan settings that prevent a chained batch, and selects such a batch wherever a plan exists.
void force_chaining(Job& job);

std::string describe_job(const Job& job);
std::string describe_script(const EpochScript& script);

}  // namespace rankscan::simulation
