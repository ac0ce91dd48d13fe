// With CI=true, a test that skips fails, because CI must provide the data, namespaces and tools that tests need. The
// exception is a reason that begins with "not applicable:", for code that this processor or sanitizer cannot run.
#include <gtest/gtest.h>

#include <cstdlib>
#include <string_view>

namespace rankscan::test {
namespace {

class SkipListener : public testing::EmptyTestEventListener {
  // It precedes the default printer's, which therefore reports the failure.
  void OnTestEnd(const testing::TestInfo& test) override {
    const testing::TestResult& result = *test.result();
    if (!result.Skipped()) return;
    for (int index = 0; index < result.total_part_count(); ++index) {
      if (std::string_view(result.GetTestPartResult(index).message()).starts_with("not applicable:")) return;
    }
    ADD_FAILURE() << "CI is true, so the test must not skip";
  }
};

bool add_listener_in_ci() {
  const char* value = std::getenv("CI");
  if (value == nullptr || std::string_view(value) != "true") return false;
  testing::UnitTest::GetInstance()->listeners().Append(new SkipListener);
  return true;
}

[[maybe_unused]] const bool kHasListener = add_listener_in_ci();

}  // namespace
}  // namespace rankscan::test
