#include "cli/input_identity.hpp"

namespace rankscan::cli {

std::string format_parameter_name(const std::string& name) { return name.starts_with("--") ? name : "the " + name; }

void add_input_parameters(const RunIdentity& parameters, protocol::JobIdentity& identity) {
  for (const auto& [name, value] : parameters) {
    identity.parameters.push_back({format_parameter_name(name), protocol::abbreviate_value(value)});
    identity.input_parameter_names.push_back(format_parameter_name(name));
  }
}

void add_trade_path_labels(const std::vector<std::string>& paths, protocol::JobIdentity& identity) {
  if (paths.empty()) return;
  identity.parameters.push_back({"the first trade file", protocol::make_label_value(paths.front())});
  identity.parameters.push_back({"the last trade file", protocol::make_label_value(paths.back())});
}

}  // namespace rankscan::cli
