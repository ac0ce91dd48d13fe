#include "cli/error_report.hpp"

#include <cstdio>
#include <cstdlib>
#include <new>

#include "rankscan/status.hpp"
#include "replay/input/option_error.hpp"
#include "system/diagnostic.hpp"

namespace rankscan::cli {

void print_error(const std::exception& error) {
  const auto* const library_error = dynamic_cast<const Error*>(&error);
  if (library_error != nullptr && library_error->status().cause() == FailureCause::kJobComplete) {
    print_diagnostic("the other hosts have completed the job without this rank");
  } else if (dynamic_cast<const std::bad_alloc*>(&error) != nullptr) {
    std::fputs("rankscan: error: out of memory\n", stderr);  // Logging would allocate.
  } else {
    print_diagnostic(std::string("error: ") + error.what());
  }
}

int get_exit_status(const std::exception& error) {
  const auto* const library_error = dynamic_cast<const Error*>(&error);
  const bool is_usage_error =
      (library_error != nullptr && library_error->status().code() == StatusCode::kInvalidArgument) ||
      dynamic_cast<const replay::OptionError*>(&error) != nullptr;
  return is_usage_error ? kUsageExitStatus : EXIT_FAILURE;
}

}  // namespace rankscan::cli
