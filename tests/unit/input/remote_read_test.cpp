// A reader without local files, and servers in the same process that fail in different ways.
#include <gmock/gmock.h>

#include <atomic>
#include <fstream>
#include <thread>

#include "harness/subprocess.hpp"
#include "input/host_network.hpp"
#include "loop/step/step_input.hpp"
#include "transport/address.hpp"
#include "transport/keys.hpp"
#include "transport/request_server.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::input {
namespace {

using testing::HasSubstr;
using namespace std::chrono_literals;

constexpr std::uint64_t kStepCount = 40;
constexpr std::size_t kCellBytes = 30'000;

enum class Fault : std::uint8_t { kNone, kStall, kDisconnect, kCorruptReply, kOtherKey };

class TestServer {
 public:
  TestServer(const std::filesystem::path& directory, std::uint64_t key, Fault fault, int healthy_request_count)
      : files_(std::make_shared<SetFiles>(std::span(&directory, 1), key)) {
    FileDescriptor listener = transport::listen_for_streams(transport::get_loopback_address());
    address = {transport::get_bound_address(listener.get()), transport::generate_key()};
    server_.emplace(std::move(listener), fault == Fault::kOtherKey ? transport::generate_key() : address.key,
                    [this, fault, healthy_request_count](Bytes request) {
                      return handle_request(request, request_count++ < healthy_request_count ? Fault::kNone : fault);
                    });
  }
  TestServer(const TestServer&) = delete;
  TestServer& operator=(const TestServer&) = delete;
  ~TestServer() { is_released = true; }

  ServerAddress address;
  std::atomic<int> request_count = 0;
  std::atomic<std::size_t> sent_bytes = 0;
  std::atomic<bool> is_released = false;

 private:
  std::vector<std::byte> handle_request(Bytes request, Fault fault) {
    while (fault == Fault::kStall && !is_released) std::this_thread::sleep_for(1ms);
    if (fault == Fault::kDisconnect) throw std::runtime_error("disconnect");
    std::vector<std::byte> reply = handle_copy_request(request, [this](std::uint64_t) { return files_; }, {});
    if (fault == Fault::kCorruptReply) reply.back() ^= std::byte{1};
    sent_bytes += reply.size();
    return reply;
  }

  std::shared_ptr<SetFiles> files_;
  std::optional<transport::RequestServer> server_;
};

class RemoteRead : public testing::TestWithParam<Fault> {
 protected:
  DataSet write_set(const std::string& name, int salt) {
    DataSetOptions options;
    options.directory = directory_.get_path() / name;
    options.step_count = kStepCount;
    options.partition_count = 2;
    const auto write_task = [salt](DataSetWriter& writer) {
      const std::uint64_t step = writer.get_context().task_index;
      for (const int partition : {0, 1})
        writer.append(step, partition, std::vector(kCellBytes, std::byte(step + salt)));
    };
    return write_data_set(job_, std::vector<Task>(kStepCount), write_task, options);
  }

  // A host that `is_listed` has announced its copies.
  TestServer& add_host(const std::string& name, bool is_listed, Fault fault = Fault::kNone,
                       int healthy_request_count = 0) {
    servers_.push_back(std::make_unique<TestServer>(directory_.get_path() / name, key_, fault, healthy_request_count));
    const PartitionSet partitions = PartitionSet().get_complement(is_listed ? 2 : 0);
    copies_.push_back({servers_.back()->address, partitions, partitions});
    return *servers_.back();
  }

  DataSetReader make_reader(const std::string& name = "absent", CellRange scanned_cells = {}) {
    return open_set(name).make_reader({.scanned_cells = scanned_cells});
  }

  DataSet open_set(const std::string& name) {
    auto state = std::make_shared<DataSetState>(SetOptions{{directory_.get_path() / name}, key_}, nullptr);
    state->set_record(set_.get_state()->get_record());
    HostLayout layout;
    for (std::size_t host = 0; host < copies_.size(); ++host)
      layout.leaders.push_back({.host_id = static_cast<int>(host)});
    state->get_remote()->set_placement(std::make_shared<HostLayout>(layout), copies_, 2);
    return DataSet(state);
  }

  static void expect_cells(DataSetReader reader, std::uint64_t first_step = 0) {
    for (std::uint64_t step = first_step; step < kStepCount; ++step) {
      ASSERT_TRUE(std::ranges::equal(reader.read(step, 1), std::vector(kCellBytes, std::byte(step)))) << step;
    }
  }

  test::TemporaryDirectory directory_;
  Communicator job_ = Communicator::connect();
  DataSet set_ = write_set("set", 0);
  std::uint64_t key_ = set_.get_state()->get_options().key;
  std::vector<std::unique_ptr<TestServer>> servers_;
  std::vector<HostCopies> copies_{{}};  // Host 0 is the reader's.
};

TEST_F(RemoteRead, TransfersOnlyTheRemainingStepsOfItsPartitionOnce) {
  const TestServer& server = add_host("set", true);
  expect_cells(make_reader(), 21);
  EXPECT_LT(server.sent_bytes, 22 * kCellBytes);
}

TEST_F(RemoteRead, AScanTransfersItsRangeOnceInFewRequests) {
  const TestServer& server = add_host("set", true);
  DataSetReader reader = make_reader("absent", {0, 2, 33});
  for (std::uint64_t cell = 6; cell < 66; ++cell) {
    ASSERT_TRUE(std::ranges::equal(reader.read(cell / 2, cell % 2), std::vector(kCellBytes, std::byte(cell / 2))));
  }
  EXPECT_LT(server.sent_bytes, 61 * kCellBytes);
  EXPECT_LE(server.request_count, 5);
}

TEST_P(RemoteRead, AScanSwitchesToAnotherCopyWhenAServerFails) {
  add_host("set", true, GetParam(), 2);
  const TestServer& other = add_host("set", false);
  expect_cells(make_reader("absent", {0, 2, kStepCount}));
  EXPECT_GT(other.request_count, 0);
}

TEST_F(RemoteRead, TheStopOfATaskEndsTheWaitOfAReaderWithoutItsToken) {
  const TestServer& server = add_host("set", true, Fault::kStall);
  for (const CellRange scanned_cells : {CellRange(), CellRange{0, 2, kStepCount}}) {
    DataSetReader reader = make_reader("absent", scanned_cells);
    StatusCode code = StatusCode::kOk;
    const auto run_task = [&, request_count = server.request_count.load()](const TaskContext& context) {
      if (context.task_index == 0) {
        while (server.request_count == request_count) std::this_thread::sleep_for(1ms);
        throw std::runtime_error("the first task has failed");
      }
      try {
        reader.read(0, 1);
      } catch (const Error& error) {
        code = error.status().code();
      }
      return std::vector<std::byte>();
    };
    EXPECT_THROW(run_tasks(job_, std::vector<Task>(2), run_task, {.thread_count = 2}), Error);
    EXPECT_EQ(code, StatusCode::kInterrupted);
  }
}

// Skipping the fold would discard the batches in flight on all ranks.
TEST_F(RemoteRead, AFoldIsSkippedOnlyAfterItsPeriodHasEnded) {
  add_host("set", true, Fault::kStall);
  loop::StepInput input(open_set("absent"), 1, 8ms);
  loop::WorkBudget budget;
  budget.share_deadline(get_coarse_time() + 100'000'000, true);
  input.begin_step(&budget);
  EXPECT_THROW(std::ignore = input.read_cell(0, 1), loop::InputPending);
  EXPECT_GE(get_coarse_time(), budget.get_deadline());
}

TEST_F(RemoteRead, PrefersALocalCopy) {
  const TestServer& server = add_host("set", true);
  expect_cells(make_reader("set"));
  EXPECT_EQ(server.request_count, 0);
}

TEST_P(RemoteRead, SwitchesToAnotherCopyWhenAServerFailsDuringARead) {
  add_host("set", true, GetParam(), 4);
  const TestServer& other = add_host("set", false);
  expect_cells(make_reader());
  EXPECT_GT(other.request_count, 0);
}
INSTANTIATE_TEST_SUITE_P(Faults, RemoteRead, testing::Values(Fault::kStall, Fault::kDisconnect, Fault::kCorruptReply));

TEST_F(RemoteRead, FindsTheOnlyCopyAmongManyHosts) {
  for (int host = 0; host < 20; ++host) add_host(host == 13 ? "set" : "absent", false);
  expect_cells(make_reader());
}

TEST_F(RemoteRead, AServerWithAnotherKeyCountsAsUnreachable) {
  add_host("set", true, Fault::kOtherKey);
  DataSetReader reader = make_reader();
  ASSERT_TRUE(
      test::wait_until([&] { return !reader.try_read(0, 1, 1ms) && !reader.describe_unreachable_cell().empty(); }));
  EXPECT_THAT(reader.describe_unreachable_cell(), testing::ContainsRegex("partition 1 .*host 1: .*different job key"));
}

TEST_F(RemoteRead, AReaderCanBeDestroyedWhileItsServerStallsAndAnotherContinuesLater) {
  TestServer& server = add_host("set", true, Fault::kStall);
  EXPECT_FALSE(make_reader().try_read(0, 1, 20ms));
  DataSetReader reader = make_reader();
  EXPECT_FALSE(reader.try_read(0, 1, 20ms));
  server.is_released = true;
  expect_cells(std::move(reader));
}

TEST_F(RemoteRead, AHostWithOtherCellsUnderTheSameIdentityHasNoCopy) {
  write_set("other", 1);
  add_host("other", true);
  EXPECT_THAT([&] { make_reader().read(0, 1); },
              testing::ThrowsMessage<Error>(HasSubstr("no host has an intact copy")));
}

TEST_F(RemoteRead, CopiesThatAreDamagedInDifferentPiecesComplementEachOther) {
  const std::filesystem::path path = directory_.get_path();
  for (const int index : {0, 1}) {
    const std::string name = std::to_string(index);
    std::filesystem::copy(path / "set", path / name);
    for (const auto& entry : std::filesystem::directory_iterator(path / name)) {
      if (entry.path().extension() != ".cells") continue;
      std::fstream file(entry.path());
      for (std::size_t piece = 0; piece < kStepCount; ++piece) {
        file.seekp(static_cast<std::streamoff>((index * kStepCount + piece) * kCellBytes + kCellBytes / 2)) << "damage";
      }
    }
  }
  add_host("1", true);
  expect_cells(make_reader("0"));
}

}  // namespace
}  // namespace rankscan::input
