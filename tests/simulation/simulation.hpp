// Runs and checks everything that one seed determines.
#pragma once

#include <cstdint>
#include <map>
#include <string>

#include "simulation/history.hpp"

namespace rankscan::simulation {

// How often each kind of event occurred, to show what the seeds covered.
using Coverage = std::map<std::string, std::int64_t>;

// A fault-free epoch, one or two faulty ones, a rerun of the failed calls after healing, and an epoch in which one host
// is paused beyond the timeout. `endpoint_count` 0 draws a small layout. Throws Violation.
void simulate_seed(std::uint64_t seed, int endpoint_count, Coverage& coverage);

// With the default timeout: a fault-free epoch, and one each in which a process, an agent or a host is paused for
// `duration_ns` at a random boundary. Throws Violation.
void simulate_pauses(std::uint64_t seed, Nanoseconds duration_ns, Coverage& coverage);

// A faulty epoch in which up to three hosts also suspect a failure at random times, and a rerun. Throws Violation.
void simulate_false_suspicions(std::uint64_t seed, Coverage& coverage);

// Whether the seed's small job has a call whose plan implements Agreement::kSurvivors.
bool uses_survivors(std::uint64_t seed);

// For each boundary of the seed's fault-free epoch, one epoch with `fault` there. If `fault` is during recovery, a rank
// is killed first, and the boundaries are those of that view change. A seed with more than `max_boundary_count` is
// skipped. Throws Violation.
void sweep_boundaries(std::uint64_t seed, Fault fault, std::int64_t max_boundary_count, Coverage& coverage);

// The same in an epoch in which one rank makes a mismatched call, so that `fault` can precede the detection.
void sweep_mismatched_epoch(std::uint64_t seed, Fault fault, std::int64_t max_boundary_count, Coverage& coverage);

}  // namespace rankscan::simulation
