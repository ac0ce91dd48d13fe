// rankscan run -n 4 --max-restarts 10 -- example_margin_accounts statements 1000
// example_margin_accounts statements
// The first command replays 1,000 steps of trades into the directory, or continues there. The second prints the output.
// Cash earns interest, so the operator rounds. Fee tiers and margin close-outs depend on the result of earlier steps.
#include <array>
#include <cmath>
#include <cstdint>
#include <iostream>
#include <rankscan/rankscan.hpp>
#include <string>

constexpr std::size_t kAccountCount = 4;
constexpr std::uint64_t kTradesPerPartition = 5;

// What a sequence of events does to an account: cash becomes growth * cash + this cash, and the others are added.
// With a growth of 0 the earlier cash has no effect, so the same type holds an account's state.
struct Change {
  double growth = 1;
  double cash = 0;
  double position = 0;
  double volume = 0;
};

Change combine_changes(const Change& earlier, const Change& later) noexcept {
  return {earlier.growth * later.growth, earlier.cash * later.growth + later.cash, earlier.position + later.position,
          earlier.volume + later.volume};
}

// The loop checks with it that run_step changes a state just as it changes the identity, except for rounding.
bool are_close(const Change& expected, const Change& actual) {
  return expected.growth == actual.growth && expected.position == actual.position &&
         std::abs(expected.cash - actual.cash) < 1e-4 && std::abs(expected.volume - actual.volume) < 1e-4;
}

// All that an account's events in a step take from earlier steps.
struct Terms {
  double fee_rate = 0;
  double close_out_quantity = 0;

  bool operator==(const Terms&) const = default;
};
using Parameters = std::array<Terms, kAccountCount>;

double get_price(std::uint64_t step) { return 80 + std::abs(static_cast<double>(step % 400) - 200) / 5; }

Parameters get_parameters(std::uint64_t step, std::span<const Change> accounts) {
  Parameters parameters;
  for (std::size_t index = 0; index < kAccountCount; ++index) {
    const Change& account = accounts[index];
    const double exposure = account.position * get_price(step);
    parameters[index].fee_rate = account.volume < 1e6 ? 3e-5 : account.volume < 1e7 ? 2e-5 : 1e-5;
    if (account.cash + exposure < 0.25 * std::abs(exposure)) parameters[index].close_out_quantity = -account.position;
  }
  return parameters;
}

// Calls visit(account, kind, change) for one partition's events in a step. A real program would read its trades from a
// file.
template <typename Visitor>
void visit_events(const rankscan::StepContext& context, const Parameters& parameters, Visitor visit) {
  const auto visit_trade = [&](std::size_t account, const char* kind, double quantity) {
    const double notional = quantity * get_price(context.step);
    const double fee = std::abs(notional) * parameters[account].fee_rate;
    visit(account, kind, Change{1, -notional - fee, quantity, std::abs(notional)});
  };
  for (std::size_t account = 0; context.partition == 0 && account < kAccountCount; ++account) {
    visit(account, "interest", Change{.growth = 1.00001});
    if (const double quantity = parameters[account].close_out_quantity; quantity != 0) {
      visit_trade(account, "close-out", quantity);
    }
  }
  for (std::uint64_t index = 0; index < kTradesPerPartition; ++index) {
    const std::uint64_t key =
        (context.step * 7919 + context.partition * kTradesPerPartition + index) * 48'271 % 2'147'483'647;
    const std::uint64_t random = key * key % 2'147'483'647;
    visit_trade(random % kAccountCount, "trade", static_cast<double>(random % 41) - 20);
  }
}

void run_step(const rankscan::StepContext& context, const Parameters& parameters, std::span<Change> accounts,
              rankscan::StepOutput& output) {
  visit_events(context, parameters, [&](std::size_t account, const char* kind, const Change& change) {
    accounts[account] = combine_changes(accounts[account], change);
    if (!output.is_stored()) return;
    output.append_text(std::to_string(context.step) + ',' + std::to_string(account) + ',' + kind + ',' +
                       std::to_string(accounts[account].cash) + '\n');
  });
}

void run_replay(const char* directory, std::uint64_t step_count) {
  auto communicator = rankscan::Communicator::connect();
  const rankscan::OutputOptions output_options{.directory = directory,
                                               .resume = true,
                                               .identity = {{"input", "generated"}},
                                               .checkpoint_interval = std::chrono::milliseconds(200)};
  rankscan::StepLoop loop(communicator, rankscan::make_operator("change", Change{}, &combine_changes),
                          {.step_count = step_count, .output = output_options}, are_close);
  const auto result =
      loop.run(std::vector(kAccountCount, Change{.growth = 0, .cash = 10'000}), get_parameters, run_step);
  if (communicator.rank() != 0) return;
  std::cout << "cash of account 0: " << std::to_string(result.carry[0].cash) << '\n';
  // The result has left this process, so a rank that is killed now need not fail the job.
  if (std::cout.flush()) communicator.declare_job_complete();
}

void print_output(const char* directory) {
  rankscan::OutputReader reader(directory);
  std::array<char, 4096> buffer{};
  while (const std::size_t byte_count = reader.read(std::as_writable_bytes(std::span(buffer)))) {
    std::cout << std::string_view(buffer.data(), byte_count);
  }
}

int main(int argc, char** argv) try {
  if (argc != 2 && argc != 3) throw std::invalid_argument("usage: example_margin_accounts DIRECTORY [STEP_COUNT]");
  argc == 3 ? run_replay(argv[1], std::stoull(argv[2])) : print_output(argv[1]);
} catch (const std::exception& error) {
  std::cerr << error.what() << '\n';
  return 1;
}
