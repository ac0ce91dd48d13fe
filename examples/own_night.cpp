// A whole night with your own files, rules and operator. Each file is one step, with lines of "account quantity cents".
//   rankscan run -n 8 -- example_own_night night monday/*.txt
//   rankscan records night/output --export statements
// The operator rounds, but the records depend neither on the ranks and hosts nor on their failures.
#include <array>
#include <cstring>
#include <fstream>
#include <iostream>
#include <rankscan/rankscan.hpp>

// A 4x4 fixed-point map of (position, cash, fees, 1). Its last column is an account's state.
using Map = std::array<std::array<std::int64_t, 4>, 4>;
constexpr std::int64_t kOne = 100'000'000;
constexpr Map kIdentity{{{kOne, 0, 0, 0}, {0, kOne, 0, 0}, {0, 0, kOne, 0}, {0, 0, 0, kOne}}};
constexpr std::uint64_t kAccountCount = 64, kPartitionCount = 256;

struct Trade {
  std::uint32_t account;
  std::int32_t quantity, price_cents;
};
struct Record {
  std::int64_t account, position, cash;
};

std::int64_t narrow_value(rankscan::Int128 value) {
  if (value > INT64_MAX / 2 || value < INT64_MIN / 2) throw std::overflow_error("a value exceeds 62 bits");
  return static_cast<std::int64_t>(value);
}

Map compose_maps(const Map& earlier, const Map& later) {
  Map product{};
  for (int cell = 0; cell < 16; ++cell) {
    rankscan::Int128 sum = 0;
    for (int index = 0; index < 4; ++index) sum += rankscan::Int128{later[cell / 4][index]} * earlier[index][cell % 4];
    product[cell / 4][cell % 4] = narrow_value(sum / kOne);
  }
  return product;
}

// Rounding may change a value by a cent, and by a millionth. The loop fails if run_step deviates further.
bool are_close(const Map& expected, const Map& actual) {
  for (int cell = 0; cell < 16; ++cell) {
    const std::int64_t value = expected[cell / 4][cell % 4];
    if (std::abs(value - actual[cell / 4][cell % 4]) > kOne / 100 + std::abs(value) / 1'000'000) return false;
  }
  return true;
}

void write_file_cells(const std::string& path, std::uint64_t step, rankscan::DataSetWriter& writer) {
  std::ifstream file(path);
  std::vector<Trade> trades;
  for (Trade trade{}; !(file >> std::ws).eof(); trades.push_back(trade)) {
    if (!(file >> trade.account >> trade.quantity >> trade.price_cents) || trade.account >= kAccountCount) {
      throw std::runtime_error(path + ": trade " + std::to_string(trades.size() + 1) + " is invalid");
    }
  }
  for (std::size_t row = 0; row < trades.size(); ++row) {
    writer.append_record(step, row * kPartitionCount / trades.size(), trades[row]);
  }
}

// Each trade also charges the account's cash an interest of 10^-7.
void run_step(const rankscan::StepContext& context, std::span<Map> accounts, rankscan::StepOutput& output) {
  for (std::size_t offset = 0; offset < context.input.size(); offset += sizeof(Trade)) {
    Trade trade{};
    std::memcpy(&trade, &context.input[offset], sizeof(trade));
    Map change = kIdentity;
    change[0][3] = trade.quantity * kOne;
    change[1] = {0, kOne - 10, 0, narrow_value(-rankscan::Int128{trade.quantity} * trade.price_cents * (kOne / 100))};
    Map& account = accounts[trade.account];
    account = compose_maps(account, change);
    output.append_record(Record{trade.account, account[0][3] / kOne, account[1][3]});
  }
}

int main(int argument_count, char** arguments) try {
  if (argument_count < 3) throw std::invalid_argument("usage: example_own_night DIRECTORY FILE...");
  const std::filesystem::path directory = arguments[1];
  std::vector<rankscan::Task> files;
  for (const char* path : std::span(arguments + 2, argument_count - 2)) files.push_back({path});
  auto job = rankscan::Communicator::connect();

  rankscan::DataSetOptions input_options{{.stage = "parse"}, directory / "input", files.size(), kPartitionCount};
  input_options.get_locality = [&](std::size_t index) {  // A file may be on only some hosts.
    using enum rankscan::TaskLocality;
    return std::filesystem::exists(files[index].name) ? kAvailable : kUnavailable;
  };
  const auto write_task = [&](rankscan::DataSetWriter& writer) {
    const std::size_t index = writer.get_context().task_index;
    write_file_cells(files[index].name, index, writer);
  };
  rankscan::StepLoopOptions options{.output = {.directory = directory / "output"}};
  options.input = rankscan::write_data_set(job, files, write_task, input_options);
  rankscan::RecordType<Record> type;
  type.add_field("account", &Record::account).add_field("position", &Record::position);
  options.output.metadata = type.add_decimal("cash", &Record::cash, 8).make_metadata();

  rankscan::StepLoop loop(job, rankscan::make_operator("map", kIdentity, &compose_maps), options, are_close);
  const auto result = loop.run(std::vector(kAccountCount, kIdentity), run_step);
  if (job.rank() == 0) std::cout << "account 0 has " << result.carry[0][0][3] / kOne << " units\n" << std::flush;
  job.declare_job_complete();
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
