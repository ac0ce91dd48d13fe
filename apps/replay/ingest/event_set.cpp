#include "replay/ingest/event_set.hpp"

#include <algorithm>
#include <tuple>

#include "base/field_codec.hpp"
#include "replay/input/binary/annotation_hash.hpp"
#include "replay/input/binary/event_run.hpp"
#include "replay/input/book_name.hpp"
#include "replay/input/input_error.hpp"
#include "replay/reconciliation/intermediate_codec.hpp"

namespace rankscan::replay {
namespace {

// A change of the fields or of the runs needs another version.
constexpr std::string_view kFormatPrefix = "rankscan events ";
constexpr std::string_view kFormatVersion = "2\n";
constexpr std::string_view kFirstFormatVersion = "1\n";           // No run has packed heads.
constexpr const char* kLengthenedStepsName = "lengthened steps";  // An attachment without blocks.

struct Attachment {
  std::string name;
  std::vector<std::vector<std::byte>> blocks{};

  static auto get_fields(auto& self) { return std::tie(self.name, self.blocks); }
};

struct StoredDescription {
  std::uint64_t event_count = 0;
  std::uint64_t fingerprint = 0;
  std::string book_names;  // As encode_book_names returns them.
  std::vector<BookMetadata> books;
  std::vector<std::string> source_files;
  std::vector<std::string> key_column_names;
  std::vector<std::string> kept_column_names;
  std::vector<Attachment> attachments{};

  static auto get_fields(auto& self) {
    return std::tie(self.event_count, self.fingerprint, self.book_names, self.books, self.source_files,
                    self.key_column_names, self.kept_column_names, self.attachments);
  }
};

}  // namespace

std::string encode_input_description(const InputDescription& description) {
  const auto& [summary, metadata, has_default_steps] = description;
  StoredDescription stored{summary.event_count,
                           summary.fingerprint,
                           encode_book_names(summary.book_names),
                           metadata.books,
                           metadata.source_files,
                           metadata.key_column_names,
                           metadata.kept_column_names};
  for (auto [name, blocks] : metadata.attachments) {
    Attachment& attachment = stored.attachments.emplace_back(Attachment{name});
    while (blocks.has_next_block()) attachment.blocks.push_back(blocks.read_next_block());
  }
  if (has_default_steps) stored.attachments.push_back({kLengthenedStepsName});
  const std::vector<std::byte> bytes = encode_fields(stored);
  return std::string(kFormatPrefix)
      .append(kFormatVersion)
      .append(reinterpret_cast<const char*>(bytes.data()), bytes.size());
}

InputDescription decode_input_description(std::string_view text) {
  if (!text.starts_with(kFormatPrefix)) throw InputError("the data set has no events of `rankscan convert`");
  text.remove_prefix(kFormatPrefix.size());
  if (!text.starts_with(kFormatVersion) && !text.starts_with(kFirstFormatVersion)) {
    throw InputError("the events have a format version that this release cannot read; convert the input again");
  }
  std::optional<StoredDescription> stored =
      decode_fields<StoredDescription>(std::as_bytes(std::span(text.substr(kFormatVersion.size()))));
  std::vector<std::string> names;
  if (!stored || stored->event_count > kMaxEventCount || !decode_book_names(stored->book_names, names) ||
      stored->books.size() > names.size() || !std::ranges::all_of(stored->books, &BookMetadata::has_valid_times)) {
    throw InputError("the metadata of the events is corrupt; convert the input again");
  }
  InputDescription description{{stored->event_count, stored->fingerprint, names},
                               {names, std::move(stored->books), std::move(stored->source_files),
                                std::move(stored->key_column_names), std::move(stored->kept_column_names)}};
  for (const auto& [name, blocks] : stored->attachments) {
    BlockList& list = description.metadata.attachments[name];
    for (const std::vector<std::byte>& block : blocks) list.append_block(block);
  }
  description.has_default_steps = description.metadata.attachments.erase(kLengthenedStepsName) != 0;
  return description;
}

template <typename Batch>
void CellPacker::append_runs(const Batch& batch, std::size_t event_count) {
  annotation_hash_ += hash_annotations(batch);
  const std::uint64_t end_index = batch.first_index + event_count;
  for (std::uint64_t index = batch.first_index; index < end_index;) {
    const std::uint64_t step = partition_.find_step(index);
    const std::uint64_t step_begin = partition_.get_step_begin(step);
    // The ranks divide a step as the steps divide the input.
    const Partition ranks{partition_.get_step_begin(step + 1) - step_begin, partition_.rank_count};
    while (index < std::min(end_index, step_begin + ranks.event_count)) {
      const std::uint64_t rank = ranks.find_step(index - step_begin);
      const std::uint64_t cell_end = std::min(end_index, step_begin + ranks.get_step_begin(rank + 1));
      runs_.clear();
      append_event_run(batch, {index - batch.first_index, cell_end - batch.first_index}, runs_);
      writer_.append(step, rank, runs_);
      index = cell_end;
    }
  }
}

void CellPacker::append_batch(const EventBatch& batch) { append_runs(batch, batch.events.size()); }

void CellPacker::append_batch(const EventColumns& columns) { append_runs(columns, columns.row_count); }

void CellPacker::finish_task() { writer_.set_summary(encode_fields(annotation_hash_)); }

std::uint64_t sum_annotation_hashes(const DataSet& events) {
  std::uint64_t sum = 0;
  for (const std::vector<std::byte>& summary : events.get_summaries()) {
    // Imported shards of an earlier release have no annotations, and so no summaries.
    if (!summary.empty()) sum += decode_intermediate<std::uint64_t>(summary);
  }
  return sum;
}

}  // namespace rankscan::replay
