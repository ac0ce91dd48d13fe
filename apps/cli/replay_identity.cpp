#include "cli/replay_identity.hpp"

#include "rankscan/step_loop.hpp"
#include "replay/output/output_options.hpp"

namespace rankscan::cli {

protocol::JobIdentity make_replay_identity(replay::ReplayConfig config, const replay::EventSource& source) {
  const bool has_output = !std::exchange(config.output_directory, "").empty();
  const OutputOptions output = replay::make_output_options(config, source);
  protocol::JobIdentity identity;
  for (const RunIdentity& parameters : {output.identity, output.added_identity}) {
    for (const auto& [name, value] : parameters) {
      if (name == "--steps" && config.step_count == 0) continue;
      identity.parameters.push_back({name.starts_with("--") ? name : "the " + name, value});
    }
  }
  identity.parameters.insert(identity.parameters.end(),
                             {{"--window", config.window == kAutoWindow ? "auto" : std::to_string(config.window)},
                              {"--commit", config.is_blocking ? "blocking" : "deferred"}});
  if (has_output) identity.parameters.push_back({"--output", "a directory"});
  return identity;
}

}  // namespace rankscan::cli
