#include "input/copy_client.hpp"

#include <gtest/gtest.h>

namespace rankscan::input {
namespace {

TEST(CopyClient, ARestorationAdvancesAlthoughAnotherHasEnded) {
  CopyClient client;
  const std::shared_ptr<storage::RestorationProgress> first = client.begin_restoration();
  const std::shared_ptr<storage::RestorationProgress> second = client.begin_restoration();
  second->record_progress();
  first->record_end();
  EXPECT_TRUE(client.is_any_restoration_advancing());
  second->record_end();
  EXPECT_FALSE(client.is_any_restoration_advancing());
}

}  // namespace
}  // namespace rankscan::input
