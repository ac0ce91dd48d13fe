#include "replay/ingest/omitted_key_stages.hpp"

#include <algorithm>
#include <string>
#include <unordered_map>
#include <vector>

#include "replay/reconciliation/omitted_key_check.hpp"

namespace rankscan::replay {
namespace {

// Of the filters of all partitions together.
constexpr std::size_t kMinFilterWordCount = std::size_t{1} << 14U;
constexpr std::size_t kMaxFilterWordCount = std::size_t{1} << 22U;
constexpr std::size_t kKeysForEachWord = 4;  // About one absent key in 200 then passes.

// A Bloom filter that sets four bits of one word for each key.
struct KeyFilter {
  std::vector<std::uint64_t> words;

  void add_hash(std::uint64_t hash) { words[get_word_index(hash)] |= get_mask(hash); }
  [[nodiscard]] bool may_have_hash(std::uint64_t hash) const {
    return (words[get_word_index(hash)] & get_mask(hash)) == get_mask(hash);
  }

  static auto get_fields(auto& self) { return std::tie(self.words); }

 private:
  [[nodiscard]] std::size_t get_word_index(std::uint64_t hash) const { return (hash >> 40U) % words.size(); }
  static std::uint64_t get_mask(std::uint64_t hash) {
    std::uint64_t mask = 0;
    for (const unsigned shift : {16U, 22U, 28U, 34U}) mask |= std::uint64_t{1} << (hash >> shift & 63U);
    return mask;
  }
};

struct OmittedKey {
  std::string key;

  static auto get_fields(auto& self) { return std::tie(self.key); }
};

using KeyPresence = std::unordered_map<std::string, bool>;

}  // namespace

EarliestError check_omitted_keys(StageRunner& stages, ParsedInput& input, const Shuffle& checks, std::size_t channel) {
  const std::size_t partition_count = checks.get_partition_count(channel);
  const auto list_checked_keys = [&](const TaskContext& context) {
    KeyPresence keys;
    checks.visit_records<OmittedKeyCheck>(channel, context.task_index, context,
                                          [&](OmittedKeyCheck check) { keys[std::move(check.omitted_key)] = false; });
    return keys;
  };
  const auto make_filter = [&](const TaskContext& context) {
    const KeyPresence keys = list_checked_keys(context);
    KeyFilter filter{
        std::vector<std::uint64_t>(1 + std::clamp(keys.size() / kKeysForEachWord, kMinFilterWordCount / partition_count,
                                                  kMaxFilterWordCount / partition_count))};
    for (const auto& [key, is_present] : keys) filter.add_hash(hash_omitted_key(key));
    return filter;
  };
  const std::vector<KeyFilter> filters =
      stages.run_stage(make_partition_stage("list amended keys", checks, channel), make_filter);
  const Shuffle omitted_keys =
      input.send_omitted_keys(partition_count, [&](std::string_view key, ShuffleWriter& writer) {
        const std::uint64_t hash = hash_omitted_key(key);
        const std::size_t partition = hash % partition_count;
        if (filters[partition].may_have_hash(hash)) writer.append_record(0, partition, OmittedKey{std::string(key)});
      });
  const auto check_partition = [&](const TaskContext& context) {
    KeyPresence keys = list_checked_keys(context);
    omitted_keys.visit_records<OmittedKey>(0, context.task_index, context, [&](const OmittedKey& omitted) {
      if (const auto entry = keys.find(omitted.key); entry != keys.end()) entry->second = true;
    });
    EarliestError error;
    checks.visit_records<OmittedKeyCheck>(channel, context.task_index, context, [&](const OmittedKeyCheck& check) {
      if (!check.is_refused(keys.at(check.omitted_key))) return;
      error.report_error(check.amendment.row_index, [&] { return check.describe_refusal(input.get_layout()); });
    });
    return error;
  };
  EarliestError error;
  for (const EarliestError& found :
       stages.run_stage(make_partition_stage("match omitted trades", checks, channel), check_partition)) {
    error.add_error(found);
  }
  return error;
}

}  // namespace rankscan::replay
