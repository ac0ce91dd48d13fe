// No division into tasks, blocks, batches or partitions changes the events, their metadata, the notices or the error.
#include <fmt/format.h>

#include <random>

#include "replay/ingest/event_set.hpp"
#include "replay/ingest/local_ingest.hpp"
#include "replay/input/binary/fingerprint.hpp"
#include "replay/input/event_set_reader.hpp"
#include "unit/replay/reconciliation/converted_files.hpp"

namespace rankscan::replay::test {
namespace {

// Mostly valid files. One choice in `fault_interval` is unusual, and probably invalid.
class FeedGenerator {
 public:
  explicit FeedGenerator(unsigned seed)
      : random_(seed), fault_interval_(seed % 3 == 0 ? 150 : 5000), has_keys_(seed % 4 != 0) {}

  std::vector<std::string> make_files(bool is_reversed) {
    std::vector<std::string> texts(1 + draw(4));
    for (std::string& text : texts) {
      std::vector<std::string> rows(draw(40));
      for (std::string& row : rows) row = make_row();
      if (is_fault() && !rows.empty()) rows.front() = latest_row_;
      if (!rows.empty()) latest_row_ = rows.back();
      if (is_reversed) std::ranges::reverse(rows);
      text = fmt::format("id,ref,action,time,sequence,symbol,side,quantity,price,currency,note\n{}{}",
                         fmt::join(rows, ""), draw(4) == 0 ? "\nEnd of the report\n\nPrinted by the night job\n" : "");
      if (is_fault()) text.pop_back();
    }
    return texts;
  }

 private:
  struct Trade {
    std::string key;
    std::string values;
  };

  std::size_t draw(std::size_t count) { return random_() % count; }
  bool is_fault() { return draw(fault_interval_) == 0; }

  std::string make_values(bool may_be_split) {
    const std::string symbol = is_fault() ? "s0" : fmt::format("S{}", draw(4));
    if (may_be_split && draw(20) == 0) return fmt::format("{},split,{},", symbol, 2 + draw(1000));
    return fmt::format("{},{},{},{}", symbol, draw(2) == 0 ? "buy" : "sell", 1 + draw(50), is_fault() ? "x" : "2.5");
  }

  std::string make_row() {
    const std::size_t second = is_fault() ? draw(++row_count_) : ++row_count_;
    Trade row{has_keys_ ? fmt::format("K{}", is_fault() ? draw(row_count_) : row_count_) : "", make_values(true)};
    std::string reference_and_action = ",N";
    if (has_keys_ && !trades_.empty() && draw(4) == 0) {
      const auto trade = trades_.begin() + static_cast<std::ptrdiff_t>(draw(trades_.size()));
      const bool corrects = draw(2) == 0;
      reference_and_action = trade->key + (corrects ? ",C" : ",X");
      row.values = corrects ? make_values(false) : trade->values;
      if (!is_fault()) trades_.erase(trade);
      if (corrects) trades_.push_back(row);
    } else if (row.values.find("split") == std::string::npos) {
      trades_.push_back(row);
    }
    const char* const note = draw(3) == 0 ? "\"two\nlines, \"\"quoted\"\"\n\"" : "plain";
    return fmt::format("{},{},2031-03-14 10:{:02}:{:02},{},{},{},{}\n{}", row.key, reference_and_action, second / 120,
                       second / 2 % 60, is_fault() ? 0 : second, row.values, is_fault() ? "JPY" : "USD", note,
                       draw(30) == 0 ? "\n" : "");
  }

  std::mt19937 random_;
  unsigned fault_interval_;
  bool has_keys_;
  std::size_t row_count_ = 0;
  std::vector<Trade> trades_;  // That stand.
  std::string latest_row_;
};

struct Outcome {
  std::string error;
  std::vector<std::string> notices;
  EventBatch batch;
  std::string description;
};

template <typename Function>
Outcome record_outcome(TradeInput input, const Function& convert) {
  Outcome outcome;
  input.on_notice = [&](std::string_view notice) { outcome.notices.emplace_back(notice); };
  try {
    ConvertedFiles converted = convert(input);
    outcome.batch = std::move(converted.batch);
    outcome.description = encode_input_description({{0, 0, converted.metadata.book_names}, converted.metadata});
  } catch (const InputError& error) {
    outcome.error = error.what();
  }
  return outcome;
}

// Reads the events back from their data set.
ConvertedFiles ingest_input(const TradeInput& input, std::uint64_t step_count, std::uint64_t partition_count) {
  const InputDirectory directory;
  Communicator communicator = connect_local_job();
  const IngestOptions options{.input = input,
                              .directory = directory.get_path("events"),
                              .scratch_directory = directory.get_path("scratch"),
                              .partition_count = partition_count,
                              .choose_step_count = [&](std::uint64_t, std::uint64_t) { return step_count; }};
  try {
    static_cast<void>(ingest_trades(communicator, options));
  } catch (const InputError&) {
    EXPECT_TRUE(std::filesystem::is_empty(directory.get_path("")));
    throw;
  }
  EXPECT_FALSE(std::filesystem::exists(options.scratch_directory));
  EventSetReader reader(std::make_shared<IngestedInput>(describe_event_set(DataSet::open_local(options.directory))));
  ConvertedFiles result{.metadata = reader.read_metadata()};
  reader.copy_batches({0, reader.get_summary().event_count}, [&](const EventBatch& batch) {
    append_rows(result.batch, batch, {0, batch.events.size()});
  });
  Fingerprinter fingerprinter;
  fingerprinter.append_events(result.batch.events);
  EXPECT_EQ(reader.get_summary().fingerprint, fingerprinter.finish_events(result.metadata.book_names));
  return result;
}

// A column whose values are all the default one may be absent.
std::vector<std::string> describe_events(const EventBatch& batch) {
  const EventAnnotations& annotations = batch.annotations;
  std::vector<std::string> lines;
  for (std::size_t index = 0; index < batch.events.size(); ++index) {
    const Event& event = batch.events[index];
    lines.push_back(fmt::format("{} {} {} {} {}:{} {} {} {}", event.book, static_cast<int>(event.kind), event.quantity,
                                event.price, annotations.source_rows.at(index).file_index,
                                annotations.source_rows.at(index).line, annotations.times.at(index).nanoseconds,
                                annotations.keys.empty() ? "" : annotations.keys[index],
                                annotations.kept_columns.at(0)[index]));
  }
  return lines;
}

TEST(DivisionProperty, NoDivisionChangesTheOutcome) {
  constexpr int kSeedCount = 150;
  int refusal_count = 0;
  for (int seed = 0; seed < kSeedCount; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937 random(seed);
    const auto choose = [&](std::initializer_list<std::uint64_t> values) {
      return values.begin()[random() % values.size()];
    };
    Schema schema = with_order(static_cast<RowOrder>(choose({0, 0, 1, 2})), make_amendment_schema());
    schema.duplicate_policy = static_cast<DuplicatePolicy>(choose({0, 0, 1, 2}));
    schema.declare_column("note", Role::kKeep);
    schema.merges_by_time = seed % 5 == 0;
    const InputDirectory directory;
    const std::vector<std::string> texts = FeedGenerator(seed).make_files(schema.row_order == RowOrder::kReverse);
    TradeInput input{.paths = directory.write_files(texts), .schema = schema, .limits = {.thread_count = 1}};
    const Outcome expected = record_outcome(input, convert_input);
    refusal_count += expected.error.empty() ? 0 : 1;
    input.limits = {.thread_count = choose({1, 3}),
                    .chunk_bytes = choose({1, 200, 1 << 16}),
                    .block_row_count = choose({1, 4, 0}),
                    .range_bytes = choose({53, 400, 0}),
                    .partition_bytes = choose({300, 1 << 20}),
                    .sort_run_length = choose({2, 1024}),
                    .hash_mask = choose({0, UINT64_MAX})};
    const auto ingest = [&](const TradeInput& files) {
      return ingest_input(files, choose({1, 3, 200}), choose({1, 5, 64}));
    };
    const Outcome actual = seed % 2 == 0 ? record_outcome(input, convert_input) : record_outcome(input, ingest);
    ASSERT_EQ(actual.error, expected.error);
    ASSERT_EQ(actual.notices, expected.notices);
    ASSERT_EQ(describe_events(actual.batch), describe_events(expected.batch));
    ASSERT_TRUE(actual.description == expected.description);
  }
  EXPECT_GT(refusal_count, kSeedCount / 8);
  EXPECT_LT(refusal_count, kSeedCount / 2);
}

}  // namespace
}  // namespace rankscan::replay::test
