// The options that describe one collective call, shared by `bench` and `plan`.
#pragma once

#include <CLI/CLI.hpp>
#include <cstdint>
#include <string>

#include "bench/element_model.hpp"
#include "protocol/decision.hpp"
#include "rankscan/call.hpp"

namespace rankscan::cli {

struct CallOptions {
  std::string collective = "exclusive-scan";
  std::string commit = "blocking";
  std::string operator_name = "affine";
  int root = 0;
  std::int64_t elements = 8;
  Nanoseconds operator_cost_ns = 0;

  [[nodiscard]] Collective get_collective() const;
  [[nodiscard]] Commit get_commit() const;
  [[nodiscard]] bench::OperatorKind get_operator_kind() const;
  // `elements`, or 0 for a barrier.
  [[nodiscard]] std::uint64_t get_element_count() const;
};

// Adds all options but --operator-cost, whose meaning depends on the command.
void add_call_options(CLI::App& command, CallOptions& options);

}  // namespace rankscan::cli
