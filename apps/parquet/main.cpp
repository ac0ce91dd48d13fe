// rankscan-parquet MODE [ARGUMENT...]: the command's child process for Parquet. See replay/input/parquet_helper.hpp.
#include <arrow/config.h>

#include <exception>
#include <iostream>
#include <span>
#include <stdexcept>
#include <string_view>

#include "parquet/input_modes.hpp"
#include "parquet/output_mode.hpp"
#include "replay/csv/parquet_protocol.hpp"

namespace {

void run_mode(std::span<char*> arguments) {
  const std::string_view mode = arguments.empty() ? "" : arguments.front();
  if (mode == "version") {
    std::cout << "Arrow " << arrow::GetBuildInfo().version_string;
  } else if (mode == "describe") {
    rankscan::parquet_helper::describe_input_file(arguments.subspan(1));
  } else if (mode == "read") {
    rankscan::parquet_helper::read_input_file(arguments.subspan(1));
  } else if (mode == "write" && arguments.size() == 2) {
    rankscan::parquet_helper::serve_write_requests(arguments[1]);
  } else {
    throw std::invalid_argument("this program is started by the rankscan command of the same version");
  }
}

}  // namespace

int main(int argument_count, char** arguments) try {
  run_mode(std::span(arguments, argument_count).subspan(1));
  if (!std::cout.flush()) throw std::ios_base::failure("cannot write to the rankscan command");
  return 0;
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  const bool is_host_error = dynamic_cast<const std::bad_alloc*>(&error) != nullptr ||
                             dynamic_cast<const std::system_error*>(&error) != nullptr;
  return is_host_error ? rankscan::replay::parquet_input::kHostErrorStatus
                       : rankscan::replay::parquet_input::kRefusalStatus;
}
