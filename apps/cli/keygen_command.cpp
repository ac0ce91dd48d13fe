#include "cli/keygen_command.hpp"

#include <fmt/core.h>

#include <memory>
#include <string>

#include "transport/keys.hpp"

namespace rankscan::cli {

void add_keygen_command(CLI::App& app) {
  CLI::App* command = app.add_subcommand("keygen", "Create the key file of a job on several hosts");
  auto path = std::make_shared<std::string>();
  command->add_option("FILE", *path, "The file to create; it must not exist")->required();
  command->callback([path] {
    transport::write_key_file(*path, transport::generate_key());
    fmt::print("Wrote a job key to {}. Copy it to each host with mode 0600, and pass it as --key-file.\n", *path);
  });
}

}  // namespace rankscan::cli
