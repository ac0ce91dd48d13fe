// The options --export and --export-format.
#pragma once

#include <CLI/CLI.hpp>
#include <string>

#include "replay/export/export_plan.hpp"

namespace rankscan::cli {

// Returns the option --export.
inline CLI::Option* add_export_options(CLI::App& command, std::string& directory, replay::ExportFormat& format) {
  CLI::Option* const option =
      command.add_option("--export", directory, "Write the records to files in this directory, on each host");
  const auto set_format = [&format](const std::string& name) {
    format = name == "csv" ? replay::ExportFormat::kCsv : replay::ExportFormat::kParquet;
  };
  command.add_option_function<std::string>("--export-format", set_format, "The files' format (default: parquet)")
      ->check(CLI::IsMember({"parquet", "csv"}))
      ->needs(option);
  return option;
}

}  // namespace rankscan::cli
