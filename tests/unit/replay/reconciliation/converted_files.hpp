// Converts texts as the commands convert files.
#pragma once

#include <gmock/gmock.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>
#include <string>
#include <utility>
#include <vector>

#include "replay/input/conversion.hpp"
#include "replay/input/input_error.hpp"
#include "replay/input/trade_input.hpp"

namespace rankscan::replay::test {

// Removes its files when it is destroyed.
class InputDirectory {
 public:
  InputDirectory() : path_(std::filesystem::temp_directory_path() / "rankscan-input-XXXXXX") {
    EXPECT_NE(::mkdtemp(path_.data()), nullptr);
  }
  InputDirectory(const InputDirectory&) = delete;
  InputDirectory& operator=(const InputDirectory&) = delete;
  ~InputDirectory() { std::filesystem::remove_all(path_); }

  [[nodiscard]] std::string get_path(const std::string& name) const { return path_ + "/" + name; }
  [[nodiscard]] std::string write_file(const std::string& name, const std::string& text) const {
    std::ofstream(get_path(name), std::ios::binary) << text;
    return get_path(name);
  }
  // The files are named a, b, c and so on.
  [[nodiscard]] std::vector<std::string> write_files(const std::vector<std::string>& texts) const {
    std::vector<std::string> paths;
    paths.reserve(texts.size());
    for (const std::string& text : texts) paths.push_back(write_file({static_cast<char>('a' + paths.size())}, text));
    return paths;
  }

 private:
  std::string path_;
};

struct ConvertedFiles {
  EventBatch batch;
  InputMetadata metadata;
};

inline ConvertedFiles convert_input(const TradeInput& input) {
  ConvertedFiles result;
  result.metadata = read_trade_input(input, [&](const EventBatch& batch) {
    EXPECT_EQ(batch.first_index, result.batch.events.size());
    append_rows(result.batch, batch, {0, batch.events.size()});
  });
  return result;
}

inline ConvertedFiles convert_files(const std::vector<std::string>& texts, const Schema& schema = {},
                                    const ReconciliationLimits& limits = {.thread_count = 2}) {
  const InputDirectory directory;
  return convert_input({.paths = directory.write_files(texts), .schema = schema, .limits = limits});
}

inline std::vector<Event> convert_events(const std::vector<std::string>& texts, const Schema& schema = {}) {
  return convert_files(texts, schema).batch.events;
}

// Returns the bytes of a binary trade file.
inline std::string store_input(const TradeInput& input) {
  const InputDirectory directory;
  const std::string path = directory.get_path("stored");
  write_trade_file(std::bind_front(read_trade_input, input), path);
  std::ifstream file(path, std::ios::binary);
  return {std::istreambuf_iterator<char>(file), {}};
}

inline std::string store_files(const std::vector<std::string>& texts, const Schema& schema = {}) {
  const InputDirectory directory;
  return store_input({directory.write_files(texts), schema});
}

// The message matches the regular expression `pattern`.
inline auto is_refused_with(const std::string& pattern) {
  return testing::ThrowsMessage<InputError>(testing::ContainsRegex(pattern));
}

// Also with a batch for each row, and with a block for each, so that the rows are compared by their summaries.
inline void expect_refusal(const std::vector<std::string>& texts, const std::string& pattern,
                           const Schema& schema = {}) {
  const std::size_t byte_count = texts.back().size();
  for (const ReconciliationLimits& limits : {ReconciliationLimits{.thread_count = 2, .chunk_bytes = 1 << 16},
                                             {.thread_count = 2, .chunk_bytes = 1},
                                             {.thread_count = 2,
                                             .chunk_bytes = 1,
                                             .block_row_count = 1 + byte_count / 1000,
                                             .range_bytes = 20 + byte_count / 8}}) {
    EXPECT_THAT([&] { convert_files(texts, schema, limits); }, is_refused_with(pattern)) << texts.back().substr(0, 300);
  }
}

inline Schema with_policy(DuplicatePolicy policy, Schema schema = {}) {
  schema.duplicate_policy = policy;
  return schema;
}

inline Schema with_order(RowOrder order, Schema schema = {}) {
  schema.row_order = order;
  return schema;
}

// For the columns id, ref and action, whose codes are N for a new trade, X cancel, R reverse and C correct.
inline Schema make_amendment_schema() {
  Schema schema;
  schema.declare_column("id", Role::kKey);
  schema.declare_column("ref", Role::kReference).is_optional = true;
  schema.declare_column("traded", Role::kOriginalTime).is_optional = true;
  schema.declare_column("action", Role::kAction).codes = {{"N", std::nullopt, RowAction::kBook},
                                                          {"X", std::nullopt, RowAction::kCancel},
                                                          {"R", std::nullopt, RowAction::kReverse},
                                                          {"C", std::nullopt, RowAction::kCorrect}};
  return schema;
}

constexpr Event make_whole_trade(std::int64_t quantity, std::int64_t price, std::uint32_t book = 0) {
  return {quantity * kQuantityScale, price * kPriceScale, book};
}

}  // namespace rankscan::replay::test
