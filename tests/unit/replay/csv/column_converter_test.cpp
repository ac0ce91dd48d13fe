// The conversion by column agrees with the conversion of single rows, which defines the grammar.
#include <functional>
#include <random>

#include "replay/csv/row_converter.hpp"
#include "unit/replay/csv/parsed_rows.hpp"

namespace rankscan::replay::test {
namespace {

using Texts = std::vector<std::string>;

// A file has one usual spelling for each column, and with its own frequencies other spellings and invalid text.
class FeedGenerator {
 public:
  explicit FeedGenerator(unsigned seed) : random_(seed) {
    add_columns();
    std::ranges::shuffle(columns_, random_);
    if (draw_event(3))
      std::stable_partition(columns_.begin(), columns_.end(),
                            [](const Column& column) { return column.name == "note"; });
    for (const char* const option :
         {R"("null_markers": ["7", "12:00:07", "NYSE"])", R"("comment_prefix": "K1")", R"("multiplier": 2)",
          R"("trailer": {"first_field": "\u00E9"})", R"("escape": "backslash")", R"("escape": "none")"}) {
      if (draw_event(12) && options_.empty()) options_ = option;
    }
  }

  [[nodiscard]] Schema make_feed_schema() {
    Schema schema = make_schema(declarations_ + R"("note": "ignore")", options_);
    schema.symbol = "S";
    if (draw_event(4)) schema.filters.push_back({"symbol", "C", true});
    if (draw_event(10)) schema.date = "2031-03-14";
    if (draw_event(5)) schema.decimal_separator = separator_;
    return schema;
  }

  [[nodiscard]] std::string make_text(std::size_t row_count) {
    const std::string header = make_row([](const Column& column) { return column.name; });
    std::string text = header;
    for (row_ = 0; row_ < row_count; ++row_) {
      std::string row = make_row([&](const Column& column) {
        return draw_event(invalid_interval_ * 10) ? pick_text(kOddValues)
                                                  : column.make_value(draw_event(rare_interval_));
      });
      if (draw_event(invalid_interval_)) row.replace(random_() % row.size(), random_() % 2, pick_text(kOddBytes));
      if (draw_event(invalid_interval_))
        row = pick_text(
            {"\nEnd of file\n", fmt::format("#{}", row), fmt::format("\n{}", row.substr(row.find(delimiter_) + 1))});
      text += draw_event(rare_interval_ * 10) ? pick_text({"\n", header, "\r\n"}) + row : row;
    }
    return text;
  }

 private:
  struct Column {
    std::string name;
    std::function<std::string(bool is_rare)> make_value;
  };
  inline static const Texts kOddValues{"",      "-",    "NULL", "#N/A", "1.2E+11",  "1,234", "1.000",
                                       "-5",    "5.",   ".5",   "1..2", "7",        "#",     "//x",
                                       "Total", "\x1F", "a\"b", "a\\",  "12:60:00", "€1"};
  inline static const Texts kOddBytes{"",  "\"", ",", ";", "\n", "\r", " ", "\\",
                                      "-", ".",  ":", "/", "6",  "9",  "a", "\xC2\xA0"};

  [[nodiscard]] bool is_sale() const { return row_ % 3 == 1; }
  bool draw_event(unsigned interval) { return random_() % interval == 0; }
  std::string pick_text(const Texts& texts) { return texts[random_() % texts.size()]; }
  std::string draw_digits(std::size_t max_count) {
    std::string digits(1 + random_() % max_count, '0');
    for (char& digit : digits) digit = static_cast<char>('0' + random_() % 10);
    return digits;
  }
  std::string draw_number(bool is_rare) {
    if (is_rare) return pick_text({"1e2", "+3", "123456789", "0", "-0", std::string("0") + separator_ + "500000000"});
    return draw_digits(draw_event(9) ? 8 : 3) +
           (draw_event(3) || row_ < first_convention_row_ ? "" : separator_ + draw_digits(draw_event(9) ? 8 : 2));
  }

  void add_choice(const std::string& name, const Texts& usual, const Texts& rare) {
    columns_.push_back({name, [=, this](bool is_rare) { return pick_text(is_rare ? rare : usual); }});
  }

  void add_time_columns() {
    const std::size_t form = random_() % 9;
    const std::string suffix = pick_text({"", "Z", "+01:00", " PM", " Europe/Isle_of_Man"});
    const std::size_t decimal_count = random_() % 12;
    const auto make_clock = [=, this](bool is_rare) {
      const std::string decimals =
          fmt::format("{:011}", random_() * 23).substr(0, is_rare ? random_() % 12 : decimal_count);
      return fmt::format("{}:{:02}:{:02}{}{}{}", 10 + row_ / 150,
                         random_() % (is_rare && invalid_interval_ < 100 ? 70 : 60), random_() % 60,
                         decimals.empty() ? "" : ".", decimals, suffix);
    };
    if (form <= 2) {
      columns_.push_back(
          {"time", [=](bool is_rare) { return (form == 2 ? "03/04/2031 " : "2031-03-14T") + make_clock(is_rare); }});
    } else if (form <= 4) {
      columns_.push_back(
          {"time", [=, this](bool is_rare) { return is_rare && draw_event(2) ? "" : make_clock(is_rare); }});
    } else if (form == 5) {
      const std::string decimals = pick_text({"", "123", "123456789", ".25"});
      columns_.push_back({"time", [=, this](bool is_rare) {
                            return fmt::format("{}{}", (is_rare ? 590'000'000 : 1'931'247'000) + random_() % 20'000'000,
                                               decimals);
                          }});
    } else if (form == 6) {
      columns_.push_back({"time", [this](bool) { return fmt::format("2031031409{:02}00", random_() % 60); }});
    }
    if (form == 1 || form == 4 || form == 7) add_choice("date", {"2031-03-14"}, {"20310314", "", "NULL", "2031-03-15"});
    if (draw_event(4)) add_choice("tz", {"UTC"}, {"+02:00", "", "N/A"});
  }

  void add_columns() {
    const bool has_side = !draw_event(5);
    const bool has_signed_sales = draw_event(2);
    if (has_side) {
      columns_.push_back({"side", [this](bool is_rare) {
                            if (draw_event(invalid_interval_ * 5)) return "";
                            return is_sale() ? (is_rare ? "SLD" : "sell") : "buy";
                          }});
    }
    columns_.push_back({"quantity", [=, this](bool is_rare) {
                          const bool is_negative = is_sale() && (has_signed_sales || !has_side);
                          if (is_sale() && row_ < first_convention_row_) return std::string("0");
                          return is_negative ? "-" + draw_number(false) : draw_number(is_rare);
                        }});
    columns_.push_back(
        {"price", [this](bool is_rare) { return (!is_rare && draw_event(9) ? "-" : "") + draw_number(is_rare); }});
    add_choice("symbol", {"A", "BB", "C", "ABCDEFGHI", "ABCDEFGHIJKLMNOP", "ABCDEFGHIJKLMNOPQ"},
               {"Ü", "A B", "NA", "A,B"});
    add_time_columns();
    if (draw_event(2)) add_choice("account", {"1", "A"}, {"ACCOUNT-WITH-A-LONG-NAME"});
    if (draw_event(2)) add_choice("note", {"", "x y"}, {"a\nb", "a\"b", " ", "é"});
    if (draw_event(3)) add_choice("currency", {"USD", "usd", ""}, {"€", "NULL"});
    if (draw_event(6)) columns_.push_back({"seq", [this](bool is_rare) { return is_rare ? "" : draw_digits(12); }});
    if (draw_event(8)) add_choice("multiplier", {"1", "100"}, {"1e1"});
    if (!draw_event(4)) {
      const std::string prefix = pick_text({"", "K", "XNYS-2031-03-14-", "a.b "});
      columns_.push_back({"trade id", [=, this](bool is_rare) {
                            return is_rare ? pick_text({"'12", "12.0", "1,102", "NONE"}) : prefix + draw_digits(20);
                          }});
      if (draw_event(2)) add_choice("venue", {"X", "NYSE", ""}, {"N/A"});
      if (draw_event(2)) add_choice("status", {"Trade"}, {"Trade Cancel", "Trade Correct", ""});
      if (draw_event(6)) add_choice("exec ref id", {""}, {"0"});
    }
    for (const char* const role : {"fee", "keep"}) {
      if (!draw_event(4)) continue;
      columns_.push_back({role, [this](bool is_rare) { return is_rare ? "" : draw_number(false); }});
      declarations_ += fmt::format(R"("{0}": "{0}", )", role);
    }
  }

  std::string make_row(const std::function<std::string(const Column&)>& get_value) {
    std::string row;
    for (const Column& column : columns_) {
      std::string value = get_value(column);
      if (draw_event(padding_interval_))
        value = fmt::format(fmt::runtime(pick_text({" {}", "{} ", "{}\xC2\xA0"})), value);
      if (value.find_first_of({delimiter_, '"', '\n'}) != std::string::npos || draw_event(quote_interval_)) {
        for (std::size_t index = 0; (index = value.find('"', index)) != std::string::npos; index += 2)
          value.insert(index, 1, '"');
        value = fmt::format("\"{}\"", value);
      }
      row += value + delimiter_;
    }
    if (!has_trailing_delimiter_ || !std::exchange(has_header_, true)) row.pop_back();
    if (has_trailing_delimiter_ && draw_event(invalid_interval_)) row += 'x';
    return row + line_end_;
  }

  unsigned pick_interval(const std::vector<unsigned>& intervals) { return intervals[random_() % intervals.size()]; }

  std::mt19937 random_;
  char delimiter_ = pick_text({",", ",", ";", "\t"})[0];
  char separator_ = delimiter_ == ';' ? ',' : '.';
  std::string line_end_ = pick_text({"\n", "\n", "\r\n"});
  bool has_trailing_delimiter_ = draw_event(8);
  unsigned quote_interval_ = pick_interval({1, 10, 100'000, 100'000});
  unsigned padding_interval_ = pick_interval({5, 500, 100'000, 100'000});
  unsigned rare_interval_ = pick_interval({20, 200, 2000});
  unsigned invalid_interval_ = pick_interval({60, 300, 100'000});
  std::size_t first_convention_row_ = random_() % 2 * 100;  // No earlier row has decimals, or a sale with a sign.
  std::vector<Column> columns_;
  std::string declarations_;
  std::string options_;
  bool has_header_ = false;
  std::size_t row_ = 0;
};

struct Conversion {
  ParsedFiles result;
  std::vector<std::byte> state;
  std::uint64_t accepted_row_count = 0;
};

// No text follows a single row, so it is never converted by column.
Conversion convert_text(std::string_view text, const csv::FileLayout& layout, const Schema& schema, bool by_row) {
  Conversion conversion;
  BookDictionary books(schema);
  csv::RowConverter converter(layout, schema, books);
  csv::ParseState state = csv::make_initial_state(layout);
  std::vector<std::vector<std::string>> book_names(1);
  for (text.remove_prefix(layout.data_start.offset); !text.empty() && conversion.result.error.empty();) {
    std::size_t size = text.size();
    RowBatch batch;
    try {
      csv::Tokenizer tokenizer(text, layout.dialect);
      if (csv::Fields fields; by_row && tokenizer.read_row(fields)) size = std::min(size, tokenizer.get_offset());
    } catch (const InputError&) {
      size = text.size();  // The conversion fails in this row.
    }
    try {
      converter.convert_chunk(text.substr(0, size), state, batch);
    } catch (const InputError& error) {
      conversion.result.error = error.what();
    }
    append_batch(batch, book_names, conversion.result);
    text.remove_prefix(size);
  }
  if (conversion.result.error.empty()) conversion.state = encode_fields(state);
  conversion.accepted_row_count = converter.get_accepted_row_count();
  return conversion;
}

TEST(PlainNumberTest, AcceptsExactlyItsSpellingWithTheValueOfTheGeneralParser) {
  std::mt19937 random(1);
  const auto is_plain_number = testing::MatchesRegex(R"(-?[0-9]{1,8}(\.[0-9]{1,8})?)");
  for (int round = 0; round < 50'000; ++round) {
    std::string text(random() % 20 + kPaddingBytes, '0');
    for (char& byte : text)
      byte = random() % 8 == 0 ? "..-,/:\xB5"[random() % 7] : static_cast<char>('0' + random() % 10);
    const std::string number = text.substr(0, text.size() - kPaddingBytes);
    const bool is_plain = testing::Value(number, is_plain_number);
    const std::int64_t expected = is_plain ? parse_decimal(number, kPriceDecimals).value : kNoPlainNumber;
    ASSERT_EQ(parse_plain_number(number, '.'), expected) << number;
    ASSERT_EQ(parse_plain_number<Padding::kPresent>({text.data(), number.size()}, '.'), expected) << number;
  }
}

// A few rows have any bytes that have a meaning, so that each irregularity occurs at each offset in a block.
TEST(FieldIndexTest, EachInstructionSetGivesTheFieldsOfTheTokenizer) {
  std::mt19937 random(1);
  const Texts regular_fields{"",        "a",      "b c",     " d",         "e\xC2\xA0", "\"\"",
                             "\"f,g\"", "\" h\"", "\"i\t\"", "0123456789", "0123456789"};
  std::size_t total_row_count = 0;
  for (int round = 0; round < 20'000; ++round) {
    const csv::Dialect dialect{',', static_cast<Escape>(random() % 3)};
    std::string text;
    for (int field = 1; field <= 90; ++field) {
      text += random() % 8 == 0 ? regular_fields[random() % regular_fields.size()] : "value";
      text += field % 3 != 0 ? "," : round % 2 == 0 ? "\n" : "\r\n";
    }
    for (int count = round % 3; count > 0; --count) text[random() % text.size()] = ",\"\n\r\\ "[random() % 6];
    for (const InstructionSet set : {InstructionSet::kBaseline, InstructionSet::kAvx2, InstructionSet::kAvx512}) {
      if (!has_instruction_set(set)) continue;
      csv::FieldIndex index(set);
      const std::size_t row_count = index.index_rows(text, dialect, 3, 1 + random() % 30);
      const std::array columns{index.get_column(0), index.get_column(1), index.get_column(2)};
      csv::Tokenizer tokenizer(text, dialect, 0);
      csv::Fields fields;
      for (std::size_t row = 0; row < row_count; ++row) {
        ASSERT_TRUE(tokenizer.read_row(fields));
        ASSERT_EQ(fields, (csv::Fields{columns[0][row], columns[1][row], columns[2][row]})) << text;
        ASSERT_EQ(tokenizer.get_offset(), index.get_row_offset(row + 1)) << text;
        ASSERT_EQ(tokenizer.get_next_line(), row + 1) << text;
      }
      total_row_count += row_count;
    }
  }
  EXPECT_GT(total_row_count, 100'000);
}

TEST(ColumnConverterTest, LeavesEachRowThatResemblesTheUsualOneToTheRowConverter) {
  const Schema schema = make_schema(R"("note": "ignore", "id": "key", "ref": "reference")",
                                    R"("comment_prefix": "REM", "trailer": {"first_field": "TRL"})");
  std::string usual_rows = "x,1,0,Trade Cancel,10:00:00,A,,1,2\n";
  for (int row = 0; row < 40; ++row) usual_rows += "x,1,0,Trade,10:00:00,A,buy,1,2\n";
  for (const char* const row :
       {"REM,1,0,Trade,10:00:00,A,buy,1,2", "TRL,1,0,Trade,10:00:00,A,buy,1,2", "x,1,9,Trade,10:00:00,A,buy,1,2",
        "x,1,0,Trade,10:60:00,A,buy,1,2", "x,1,0,Trade,10:00:60,A,buy,1,2", "x,1,0,Trade,10:00:00,A,,1,2"}) {
    const std::string text = fmt::format("note,id,ref,status,time,{0}{1}{2}\n{1}", kEventHeader, usual_rows, row);
    const csv::FileLayout layout = csv::detect_layout(text, "a.csv", schema);
    const Conversion expected = convert_text(text, layout, schema, true);
    const Conversion actual = convert_text(text, layout, schema, false);
    EXPECT_GT(actual.accepted_row_count, 20) << row;
    EXPECT_EQ(actual.result.error, expected.result.error) << row;
    EXPECT_TRUE(actual.result.rows == expected.result.rows) << row;
  }
}

TEST(ColumnConverterTest, AcceptsAnotherSpellingOfADirectorysValue) {
  std::string text = "account,symbol,side,quantity,price\n";
  for (int row = 0; row < 4000; ++row) text += "007,A,buy,1,2\n";
  text += "8,A,buy,1,2\n";
  const Conversion conversion = convert_text(text, csv::detect_layout(text, "account=7/a.csv", {}), {}, false);
  EXPECT_GT(conversion.accepted_row_count, 3000);
  EXPECT_THAT(conversion.result.error, testing::ContainsRegex("line 4002: .*the name of the file's directory"));
}

TEST(ColumnConverterTest, GivesTheRowsTheStateAndTheErrorOfSingleRows) {
  const char* const count_text = std::getenv("RANKSCAN_FEED_COUNT");
  const std::size_t feed_count = count_text == nullptr ? 1000 : std::stoul(count_text);
  std::uint64_t row_count = 0;
  std::uint64_t accepted_row_count = 0;
  unsigned error_count = 0;
  for (unsigned seed = 0; seed < feed_count; ++seed) {
    FeedGenerator generator(seed);
    const Schema schema = generator.make_feed_schema();
    const std::string text = generator.make_text(400);
    csv::FileLayout layout;
    try {
      layout = csv::detect_layout(text, seed % 7 == 0 ? "account=7/venue=X/a.csv" : "a.csv", schema);
      check_binding(layout.binding, schema);
    } catch (const InputError&) {
      continue;
    }
    const Conversion expected = convert_text(text, layout, schema, true);
    const Conversion actual = convert_text(text, layout, schema, false);
    ASSERT_EQ(expected.accepted_row_count, 0) << seed;
    ASSERT_EQ(actual.result.error, expected.result.error) << seed;
    const auto [row, expected_row] = std::ranges::mismatch(actual.result.rows, expected.result.rows);
    ASSERT_TRUE(row == actual.result.rows.end()) << "seed " << seed << ", line " << row->line;
    ASSERT_TRUE(expected_row == expected.result.rows.end()) << seed;
    ASSERT_EQ(actual.state, expected.state) << seed;
    row_count += actual.result.rows.size();
    accepted_row_count += actual.accepted_row_count;
    error_count += actual.result.error.empty() ? 0 : 1;
  }
  // The feeds exercise both conversions, and both outcomes.
  EXPECT_GT(row_count, feed_count * 100);
  EXPECT_THAT(accepted_row_count, testing::AllOf(testing::Gt(row_count / 2), testing::Lt(row_count)));
  EXPECT_THAT(error_count, testing::AllOf(testing::Gt(feed_count / 5), testing::Lt(feed_count * 4 / 5)));
}

}  // namespace
}  // namespace rankscan::replay::test
