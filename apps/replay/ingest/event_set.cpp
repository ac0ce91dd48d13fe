#include "replay/ingest/event_set.hpp"

#include <algorithm>
#include <tuple>

#include "base/field_codec.hpp"
#include "replay/input/binary/annotation_hash.hpp"
#include "replay/input/binary/compression.hpp"
#include "replay/input/binary/event_run.hpp"
#include "replay/input/book_name.hpp"
#include "replay/input/input_error.hpp"
#include "replay/reconciliation/intermediate_codec.hpp"

namespace rankscan::replay {
namespace {

// A change of the fields or of the runs needs another version.
constexpr std::string_view kFormatPrefix = "rankscan events ";
constexpr std::string_view kFirstVersion = "1\n";       // As the next, but no run has packed heads.
constexpr std::string_view kPlainVersion = "2\n";       // A StoredDescription follows.
constexpr std::string_view kCompressedVersion = "3\n";  // An InputOverview follows, and then a zstd frame with that.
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

[[noreturn]] void throw_corrupt_description() {
  throw InputError("the metadata of the events is corrupt; convert the input again");
}

std::string format_description(std::string_view version, Bytes body) {
  return std::string(kFormatPrefix).append(version).append(reinterpret_cast<const char*>(body.data()), body.size());
}

struct DescriptionParts {
  std::optional<InputOverview> overview;  // If it is present, `body` is compressed.
  Bytes body;
};

DescriptionParts split_description(std::string_view text) {
  if (!text.starts_with(kFormatPrefix)) throw InputError("the data set has no events of `rankscan convert`");
  text.remove_prefix(kFormatPrefix.size());
  const auto get_body = [&](std::string_view version) {
    return std::as_bytes(std::span(text).subspan(version.size()));
  };
  if (text.starts_with(kFirstVersion) || text.starts_with(kPlainVersion))
    return {std::nullopt, get_body(kPlainVersion)};
  if (!text.starts_with(kCompressedVersion)) {
    throw InputError("the events have a format version that this release cannot read; convert the input again");
  }
  FieldReader reader(get_body(kCompressedVersion));
  InputOverview overview;
  if (!reader.read(overview) || overview.totals.event_count > kMaxEventCount ||
      overview.totals.book_count > kMaxBookCount) {
    throw_corrupt_description();
  }
  return {std::move(overview), reader.get_remaining_bytes()};
}

struct DecodedDescription {
  StoredDescription stored;
  std::vector<std::string> names;
};

DecodedDescription decode_description(const DescriptionParts& parts) {
  const std::optional<std::vector<std::byte>> plain = parts.overview ? decompress_bytes(parts.body) : std::nullopt;
  if (parts.overview && !plain) throw_corrupt_description();
  std::optional<StoredDescription> stored = decode_fields<StoredDescription>(plain ? Bytes(*plain) : parts.body);
  std::vector<std::string> names;
  if (!stored || stored->event_count > kMaxEventCount || !decode_book_names(stored->book_names, names) ||
      stored->books.size() > names.size() || !std::ranges::all_of(stored->books, &BookMetadata::has_valid_times) ||
      (parts.overview && parts.overview->totals.book_count != names.size())) {
    throw_corrupt_description();
  }
  return {std::move(*stored), std::move(names)};
}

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
  return format_description(kFirstVersion, encode_fields(stored));
}

std::string make_event_set_metadata(std::string_view text) {
  if (text.size() <= kMaxPlainDescriptionBytes) return format_description(kPlainVersion, split_description(text).body);
  std::vector<std::byte> body = encode_fields(decode_input_overview(text));
  const std::vector<std::byte> frame = compress_bytes(split_description(text).body);
  body.insert(body.end(), frame.begin(), frame.end());
  return format_description(kCompressedVersion, body);
}

InputOverview decode_input_overview(std::string_view text) {
  const DescriptionParts parts = split_description(text);
  if (parts.overview) return *parts.overview;
  auto [stored, names] = decode_description(parts);
  return {{stored.event_count, stored.fingerprint, names.size()},
          std::move(stored.kept_column_names),
          std::ranges::count(stored.attachments, kLengthenedStepsName, &Attachment::name) != 0};
}

std::vector<std::string> decode_input_book_names(std::string_view text) {
  return decode_description(split_description(text)).names;
}

InputDescription decode_input_description(std::string_view text) {
  auto [stored, names] = decode_description(split_description(text));
  InputDescription description{{stored.event_count, stored.fingerprint, names},
                               {names, std::move(stored.books), std::move(stored.source_files),
                                std::move(stored.key_column_names), std::move(stored.kept_column_names)}};
  for (const auto& [name, blocks] : stored.attachments) {
    // It may be decoded at the end of a job, which a full temporary directory must not fail.
    BlockList& list =
        description.metadata.attachments[name] = {std::make_shared<File>(File::create_in_memory(name)), 0, {}};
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
