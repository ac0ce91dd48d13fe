// A job of one rank writes generated sets, and readers return the cells of a model.
#include <fcntl.h>
#include <gmock/gmock.h>
#include <sys/mman.h>

#include <fstream>
#include <map>
#include <random>

#include "harness/subprocess.hpp"
#include "rankscan/data_set.hpp"
#include "system/file_descriptor.hpp"

namespace rankscan {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;
using Cell = std::vector<std::byte>;

struct Append {
  std::uint64_t step = 0;
  std::uint64_t partition = 0;
  Cell bytes;
};

class CellProperty : public testing::Test {
 protected:
  // Tasks cover few steps or all, one partition or all, and append in any order.
  void generate_tasks(std::mt19937_64& random) {
    options_.step_count = std::array<std::uint64_t, 4>{1, 9, 700, std::uint64_t{1} << 32U}[random() % 4];
    options_.partition_count = 1 + random() % 6;
    appends_.assign(random() % 12, {});
    cells_.clear();
    const std::uint64_t max_bytes = std::array{3, 100, 9000}[random() % 3];
    for (std::vector<Append>& appends : appends_) {
      const std::uint64_t first_step = random() % options_.step_count;
      const std::uint64_t step_count = random() % 4 == 0 ? options_.step_count : 1 + random() % 30;
      const std::uint64_t partition_count = 1 + random() % options_.partition_count;
      appends.resize(random() % 120);
      for (Append& append : appends) {
        append = {(first_step + random() % step_count) % options_.step_count,
                  options_.partition_count - 1 - random() % partition_count, Cell(random() % max_bytes)};
        for (std::byte& byte : append.bytes) byte = static_cast<std::byte>(random());
        Cell& cell = cells_[{append.step, append.partition}];
        cell.insert(cell.end(), append.bytes.begin(), append.bytes.end());
      }
    }
  }

  DataSet write_set(const std::string& name) {
    options_.directory = directory_.get_path() / name;
    const auto write_task = [this](DataSetWriter& writer) {
      for (const Append& append : appends_[writer.get_context().task_index]) {
        writer.append(append.step, append.partition, append.bytes);
      }
    };
    return write_data_set(job_, std::vector<Task>(appends_.size()), write_task, options_);
  }

  test::TemporaryDirectory directory_;
  Communicator job_ = Communicator::connect();
  DataSetOptions options_;
  std::vector<std::vector<Append>> appends_;
  std::map<std::pair<std::uint64_t, std::uint64_t>, Cell> cells_;
};

TEST_F(CellProperty, ACellIsItsAppendsInTaskOrder) {
  for (int seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    generate_tasks(random);
    options_.is_durable = seed % 10 == 0;
    const DataSet set = write_set(std::to_string(seed));
    DataSetReader reader = (options_.is_durable ? DataSet::open_local(options_.directory) : set).make_reader();
    std::uint64_t byte_count = 0;
    for (const auto& [key, cell] : cells_) {
      ASSERT_TRUE(std::ranges::equal(reader.read(key.first, key.second), cell)) << "seed " << seed;
      reader.release_steps_before(key.first);
      byte_count += cell.size();
    }
    EXPECT_EQ(set.get_byte_count(), byte_count);
    for (int index = 0; index < 100; ++index) {
      const std::pair key(random() % options_.step_count, random() % options_.partition_count);
      ASSERT_TRUE(std::ranges::equal(reader.read(key.first, key.second), cells_[key])) << "seed " << seed;
    }
    set.remove();
    EXPECT_FALSE(std::filesystem::exists(options_.directory));
  }
}

TEST_F(CellProperty, AScanReturnsTheSameCellsInAnyOrderAndBeyondItsRange) {
  options_.is_durable = false;
  for (int seed = 0; seed < 100; ++seed) {
    std::mt19937_64 random(seed);
    generate_tasks(random);
    const CellRange range{random() % 3, random() % 8, 1 + random() % (2 * options_.step_count)};
    DataSetReader reader = write_set(std::to_string(seed)).make_reader({.scanned_cells = range});
    std::vector<std::pair<std::pair<std::uint64_t, std::uint64_t>, Cell>> cells(cells_.begin(), cells_.end());
    for (int pass = 0; pass < 2; ++pass) {
      for (const auto& [key, cell] : cells) {
        ASSERT_TRUE(std::ranges::equal(reader.read(key.first, key.second), cell)) << "seed " << seed;
      }
      std::ranges::shuffle(cells, random);
      cells.resize(std::min<std::size_t>(cells.size(), 30));
    }
  }
}

TEST_F(CellProperty, RunsKeepTheirBytesAtTheLimitsOfTheirLengthAndOfTheirStepDistance) {
  options_.step_count = 2000;
  appends_.resize(1);
  for (const auto& [step, byte_count] : std::vector<std::pair<std::uint64_t, std::size_t>>{
           {254, 65'535}, {254, 1}, {509, 65'536}, {765, 65'534}, {765, 2}, {764, 3 * 65'535}, {0, 1}, {255, 1}}) {
    Append& append = appends_[0].emplace_back(Append{step, 0, Cell(byte_count)});
    for (std::size_t index = 0; index < byte_count; ++index) append.bytes[index] = std::byte((index + step) % 251);
    Cell& cell = cells_[{step, 0}];
    cell.insert(cell.end(), append.bytes.begin(), append.bytes.end());
  }
  DataSetReader reader = write_set("limits").make_reader();
  for (std::uint64_t step = 0; step < options_.step_count; ++step) {
    ASSERT_TRUE(std::ranges::equal(reader.read(step, 0), cells_[{step, 0}])) << "step " << step;
  }
}

TEST_F(CellProperty, ADamagedFileGivesTheRightCellOrAnError) {
  int error_count = 0;
  for (int seed = 0; seed < 40; ++seed) {
    std::mt19937_64 random(seed);
    generate_tasks(random);
    write_set(std::to_string(seed));
    for (const auto& entry : std::filesystem::directory_iterator(options_.directory)) {
      if (entry.path().extension() != (seed % 4 == 0 ? ".index" : ".cells")) continue;
      const std::uint64_t offset =
          random() % std::min<std::uint64_t>(entry.file_size(), seed % 2 == 0 ? 200 : UINT64_MAX);
      std::fstream(entry.path()).seekp(static_cast<std::streamoff>(offset)) << std::string(1 + random() % 40, '\0');
    }
    DataSetReader reader = DataSet::open_local(options_.directory).make_reader();
    for (const auto& [key, cell] : cells_) {
      try {
        ASSERT_TRUE(std::ranges::equal(reader.read(key.first, key.second), cell)) << "seed " << seed;
      } catch (const Error& error) {
        ASSERT_THAT(error.what(), HasSubstr("no host has an intact copy of partition"));
        ++error_count;
      }
    }
  }
  EXPECT_GT(error_count, 0);
}

TEST_F(CellProperty, TheFingerprintDependsOnTheCellsButNotOnTheIdentity) {
  options_.partition_count = 2;
  appends_ = {{{0, 1, Cell(3)}}, {{0, 1, Cell(2)}}};
  const std::uint64_t fingerprint = write_set("first").get_fingerprint();
  options_.identity = {{"day", "2"}};
  EXPECT_EQ(write_set("second").get_fingerprint(), fingerprint);
  appends_[1][0].partition = 0;
  EXPECT_NE(write_set("third").get_fingerprint(), fingerprint);
  EXPECT_FALSE(open_data_set(job_, options_.directory, {.identity = RunIdentity{{"day", "1"}}}));
  EXPECT_TRUE(open_data_set(job_, options_.directory, {.identity = options_.identity}));
}

TEST_F(CellProperty, AnOpenTemporarySetOutlastsAnotherOneInItsDirectory) {
  options_.is_durable = false;
  appends_ = {{{0, 0, Cell(3)}}};
  const DataSet first = write_set("scratch");
  options_.stage = "second";
  write_set("scratch").remove();
  EXPECT_EQ(first.make_reader().read(0, 0).size(), 3U);
  EXPECT_FALSE(open_data_set(job_, options_.directory));
}

TEST_F(CellProperty, ALockstepReaderBringsLaterStepsIntoThePageCache) {
  options_.step_count = 40;
  options_.partition_count = 2;
  for (std::uint64_t step = 0; step < options_.step_count; ++step) {
    appends_.push_back({{step, 0, Cell(200'000)}, {step, 1, Cell(300'000)}});
  }
  const DataSet set = write_set("cold");
  for (const auto& entry : std::filesystem::directory_iterator(options_.directory)) {
    if (entry.path().extension() != ".cells") continue;
    const FileDescriptor file(::open(entry.path().c_str(), O_RDONLY | O_CLOEXEC));
    ASSERT_EQ(::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED), 0);
    DataSetReader reader = set.make_reader({.is_lockstep = true});
    reader.read(0, 0);
    void* const mapping = ::mmap(nullptr, entry.file_size(), PROT_READ, MAP_SHARED, file.get(), 0);
    std::vector<unsigned char> pages((entry.file_size() - 1) / ::getpagesize() + 1);
    EXPECT_TRUE(test::wait_until(
        [&] { return ::mincore(mapping, entry.file_size(), pages.data()) == 0 && std::ranges::count(pages, 0) == 0; }));
    ::munmap(mapping, entry.file_size());
  }
}

TEST_F(CellProperty, IndicesOutOfRangeAreRefused) {
  appends_ = {{{0, 0, Cell(1)}}};
  DataSetReader reader = write_set("valid").make_reader();
  EXPECT_THAT([&] { reader.read(1, 0); }, ThrowsMessage<Error>(HasSubstr("has 1 steps and 1 partitions")));
  appends_[0][0].partition = 1;
  EXPECT_THAT([&] { write_set("invalid"); },
              ThrowsMessage<Error>(HasSubstr("task 0 appends to step 0 of partition 1")));
  EXPECT_FALSE(std::filesystem::exists(options_.directory));
}

}  // namespace
}  // namespace rankscan
