// All-gather, gather, scatter and all-to-all through the typed API.
#include <gmock/gmock.h>
#include <sys/mman.h>
#include <unistd.h>

#include <csignal>
#include <memory>
#include <numeric>

#include "collectives/rank_job.hpp"

namespace rankscan::test {
namespace {

using ::testing::Each;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

using Values = std::vector<std::uint64_t>;
using Counts = std::vector<std::uint64_t>;
using BlockCount = std::function<std::uint64_t(int source, int destination)>;

constexpr std::uint64_t kUnwritten = UINT64_MAX;

using Exchanges = LayoutTest;
INSTANTIATE_TEST_SUITE_P(Layouts, Exchanges, ::testing::ValuesIn(list_layouts()), make_layout_name);

struct Blocks {
  Values values;
  Counts counts;

  void append_block(std::uint64_t source, std::uint64_t destination, std::uint64_t count) {
    values.resize(values.size() + count);
    std::iota(values.end() - static_cast<std::ptrdiff_t>(count), values.end(), source << 48U | destination << 32U);
    counts.push_back(count);
  }
};

Blocks make_sent_blocks(int source, int rank_count, const BlockCount& get_count) {
  Blocks blocks;
  for (int peer = 0; peer < rank_count; ++peer) blocks.append_block(source, peer, get_count(source, peer));
  return blocks;
}

Blocks make_received_blocks(int destination, int rank_count, const BlockCount& get_count) {
  Blocks blocks;
  for (int peer = 0; peer < rank_count; ++peer) blocks.append_block(peer, destination, get_count(peer, destination));
  return blocks;
}

void expect_all_exchanges(Communicator& communicator, const BlockCount& get_count, bool passes_counts) {
  const int rank = communicator.rank();
  const int root = communicator.size() / 2;
  const auto get_counts = [&](const Blocks& blocks) { return passes_counts ? blocks.counts : Counts(); };
  const Blocks sent = make_sent_blocks(rank, communicator.size(), get_count);
  const Blocks received = make_received_blocks(rank, communicator.size(), get_count);
  Values output(received.values.size(), kUnwritten);
  communicator.all_to_all(sent.values, output, get_counts(sent), get_counts(received)).throw_if_failed();
  EXPECT_TRUE(output == received.values);

  Blocks for_root;
  for_root.append_block(rank, root, get_count(rank, root));
  const Blocks gathered = make_received_blocks(root, communicator.size(), get_count);
  output.assign(gathered.values.size(), kUnwritten);
  communicator.gather(for_root.values, output, root, get_counts(gathered)).throw_if_failed();
  EXPECT_TRUE(output == (rank == root ? gathered.values : Values(output.size(), kUnwritten)));
  output.assign(gathered.values.size(), kUnwritten);
  communicator.all_gather(for_root.values, output, get_counts(gathered)).throw_if_failed();
  EXPECT_TRUE(output == gathered.values);

  Blocks from_root;
  from_root.append_block(root, rank, get_count(root, rank));
  const Blocks scattered = rank == root ? sent : Blocks();
  output.assign(from_root.values.size(), kUnwritten);
  communicator.scatter(scattered.values, output, root, get_counts(scattered)).throw_if_failed();
  EXPECT_TRUE(output == from_root.values);
}

TEST_P(Exchanges, DeliverEqualEmptyAndSkewedBlocks) {
  run_on_ranks("-n 7 --timeout 60s " + GetParam(), [](Communicator& communicator) {
    for (const std::uint64_t count : {0, 1, 30'011}) {
      expect_all_exchanges(
          communicator, [&](int, int) { return count; }, false);
    }
    expect_all_exchanges(
        communicator, [](int source, int destination) { return (source + 2 * destination) % 3; }, true);
    expect_all_exchanges(
        communicator, [](int source, int destination) { return source == 5 && destination == 3 ? 300'007 : source; },
        true);
  });
}

TEST_P(Exchanges, DisagreeingCountsNameBothRanksAndChangeNoOutput) {
  const Records records = run_on_ranks("-n 5 --timeout 60s " + GetParam(), [](Communicator& communicator) {
    const int rank = communicator.rank();
    for (const std::uint64_t sent_count : {0, 200'000}) {
      const Blocks sent = make_sent_blocks(
          rank, 5, [&](int source, int destination) { return source == 1 && destination == 4 ? sent_count : 3; });
      Values output(15, kUnwritten);
      const Status status = communicator.all_to_all(sent.values, output, sent.counts);
      print_record(describe_status(status));
      EXPECT_EQ(status.code(), StatusCode::kMismatch);
      EXPECT_THAT(status.message(), HasSubstr("mismatched counts in all-to-all: rank 1 sends " +
                                              std::to_string(sent_count) + " elements to rank 4, which expects 3"));
      EXPECT_THAT(status.failed_ranks(), ElementsAre(1, 4));
      EXPECT_THAT(output, Each(kUnwritten));
      communicator.recover().throw_if_failed();
    }
    expect_all_exchanges(
        communicator, [](int, int) { return 2; }, false);
  });
  expect_equal_records(records, 5);
}

TEST(ExchangeErrors, InvalidArgumentsAndOtherCallsFailAllRanks) {
  run_on_ranks("-n 3 --virtual-nodes 2 --timeout 60s", [](Communicator& communicator) {
    const bool is_wrong = communicator.rank() == 1;
    const Values input(3);
    Values output(3, kUnwritten);
    const auto expect_failure = [&](const Status& status, StatusCode code, const std::string& text) {
      EXPECT_EQ(status.code(), code);
      EXPECT_THAT(status.message(), HasSubstr(text));
      EXPECT_THAT(output, Each(kUnwritten));
      communicator.recover().throw_if_failed();
    };
    const auto expect_refusal = [&](const Counts& counts, const std::string& text) {
      expect_failure(communicator.all_to_all(input, output, is_wrong ? counts : Counts()), StatusCode::kInvalidArgument,
                     text);
    };
    expect_refusal({1, 2}, "send_counts has 2 entries; expected one for each of the 3 ranks");
    expect_refusal({1, 1, 0}, "the sum of send_counts is 2, but the input has 3 elements");
    expect_refusal({2, UINT64_MAX, 2}, "the sum of send_counts exceeds the 3 elements of the input, at rank 1");
    expect_failure(communicator.all_to_all(std::span(input).first(is_wrong ? 2 : 3), output),
                   StatusCode::kInvalidArgument, "the input has 2 elements, which is not a multiple of the 3 ranks");
    const auto block = std::span(input).first(1);
    expect_failure(communicator.gather(block, output, 3), StatusCode::kInvalidArgument, "root is 3");
    expect_failure(communicator.gather(block, output, is_wrong ? 1 : 0), StatusCode::kMismatch, "root is ");
    expect_failure(is_wrong ? communicator.all_gather(block, output) : communicator.all_to_all(input, output),
                   StatusCode::kMismatch, "collective is ");
    expect_failure(communicator.gather(std::span(input).first(is_wrong ? 2 : 1), output, 2), StatusCode::kMismatch,
                   "rank 1 sends 2 elements to rank 2, which expects 1");
  });
}

TEST(ExchangeRequests, WorkInPlaceInGroupsAndInSubgroups) {
  run_on_ranks("-n 6 --virtual-nodes 2 --timeout 60s", [](Communicator& job) {
    Communicator communicator = job.split(job.rank() % 2, -job.rank()).value();
    const std::uint64_t rank = communicator.rank();
    Values transposed = {10 * rank, 10 * rank + 1, 10 * rank + 2};
    Values gathered(3, rank);
    Values total = {rank};
    communicator.begin_group();
    Request all_reduce = communicator.start_all_reduce(total, total, make_sum_operator<std::uint64_t>());
    Request all_to_all = communicator.start_all_to_all(transposed, transposed);
    Request all_gather = communicator.start_all_gather(std::span(gathered).subspan(rank, 1), gathered);
    communicator.end_group();
    for (Request* request : {&all_gather, &all_reduce, &all_to_all}) request->wait().throw_if_failed();
    EXPECT_THAT(total, ElementsAre(3));
    EXPECT_THAT(transposed, ElementsAre(rank, 10 + rank, 20 + rank));
    EXPECT_THAT(gathered, ElementsAre(0, 1, 2));

    Request scatter = communicator.start_scatter(transposed, total, 1);
    const Status status = communicator.start_gather(total, gathered, 0).wait();
    EXPECT_THAT(status.message(), HasSubstr("overlaps an output of an incomplete request"));
  });
}

// The process gets SIGKILL when it reads the last whole page of `values`.
void kill_on_last_page(Values& values) {
  const auto page_bytes = static_cast<std::size_t>(::getpagesize());
  std::size_t free_bytes = 2 * page_bytes;
  void* page = std::as_writable_bytes(std::span(values)).last(free_bytes).data();
  std::align(page_bytes, page_bytes, page, free_bytes);
  std::signal(SIGSEGV, [](int) { std::raise(SIGKILL); });
  ASSERT_EQ(::mprotect(page, page_bytes, PROT_NONE), 0);
}

// Rank 2 dies in the last segment, when the other ranks have received nearly all of their blocks.
TEST(ExchangeFaults, AKilledRankFailsTheCallAndLeavesAnInPlaceBufferUnchanged) {
  run_on_ranks("-n 4 --virtual-nodes 2 --timeout 60s --max-restarts 1", [](Communicator& communicator) {
    const BlockCount get_count = [](int, int) { return 200'000; };
    const Values input = make_sent_blocks(communicator.rank(), 4, get_count).values;
    Values buffer = input;
    restore_mark(communicator);  // The first call of a process would read its whole input for a hash.
    if (communicator.get_recovery_count() == 0) {
      if (communicator.rank() == 2) kill_on_last_page(buffer);
      const Status status = communicator.all_to_all(buffer, buffer);
      EXPECT_EQ(status.code(), StatusCode::kRankFailed);
      EXPECT_TRUE(buffer == input);
      communicator.recover().throw_if_failed();
      restore_mark(communicator);
    }
    communicator.all_to_all(buffer, buffer).throw_if_failed();
    EXPECT_TRUE(buffer == make_received_blocks(communicator.rank(), 4, get_count).values);
  });
}

TEST(ExchangeTraffic, EachByteCrossesTheNetworkOnce) {
  run_on_ranks("-n 8 --virtual-nodes 4 --timeout 60s", [](Communicator& communicator) {
    constexpr std::uint64_t kCount = 50'000;
    const Values input(8 * kCount);
    Values output(8 * kCount);
    const auto expect_traffic = [&](const Status& status, std::uint64_t block_count) {
      status.throw_if_failed();
      Values bytes = {communicator.get_statistics().bytes};
      communicator.all_reduce(bytes, bytes, make_sum_operator<std::uint64_t>()).throw_if_failed();
      const std::uint64_t expected_bytes = block_count * kCount * sizeof(std::uint64_t);
      EXPECT_GE(bytes[0], expected_bytes);
      EXPECT_LE(bytes[0], expected_bytes + expected_bytes / 100);
      communicator.reset_statistics();
    };
    expect_traffic(communicator.all_to_all(input, output), 8 * 6);
    expect_traffic(communicator.all_gather(std::span(input).first(kCount), output), 8 * 3);
    expect_traffic(communicator.gather(std::span(input).first(kCount), output, 3), 6);
    expect_traffic(communicator.scatter(input, std::span(output).first(kCount), 3), 6);
  });
}

}  // namespace
}  // namespace rankscan::test
