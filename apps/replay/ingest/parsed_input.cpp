// The ranges of a file are parsed speculatively, as if nothing preceded them. A range whose state cannot be appended to
// that of the earlier ones is parsed again in another round, from that state, which gives the file's first error. A
// last round makes the checks at the end of each divided file.
#include "replay/ingest/parsed_input.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "replay/ingest/part_parser.hpp"

namespace rankscan::replay {
namespace {

constexpr unsigned kBlockNumberBits = 24;  // Of a block's id. The others are its part's id.

// The rows of the input for each byte in a channel of the stage's shuffle. Many books or amendments only make their
// partitions longer.
constexpr std::uint64_t kRowsForEachChannelByte = 32;
// A piece costs as much as several kilobytes, so a block with few books sends their names to few partitions.
constexpr std::size_t kFewNameCount = 1024;
constexpr std::size_t kFewNamePartitionStride = 8;

// Sends the amendments of a part, and the first row of each book in each of its blocks.
class PartSender {
 public:
  PartSender(std::size_t part_id, std::size_t amendment_partition, ShuffleWriter& writer)
      : part_id_(part_id), amendment_partition_(amendment_partition), writer_(writer) {}

  void send_batch(std::size_t block_number, const BlockBatch& batch) {
    const std::uint64_t block_id = part_id_ << kBlockNumberBits | block_number;
    if (batch.entry.first_row == 0) send_names();
    collect_names(block_id, batch);
    for (const Amendment& amendment : batch.rows.get_amendments()) {
      NamedRow named{read_row(batch.rows, amendment.row)};
      named.row.index = batch.entry.first_row + amendment.row;
      if (amendment.has_book) named.book_name = batch.book_names[named.row.event.book];
      writer_.append_record(kAmendmentChannel, amendment_partition_, ParsedAmendment{block_id, std::move(named)});
    }
  }

  // Of the latest block.
  void send_names() {
    const std::size_t stride = first_uses_.size() <= kFewNameCount ? kFewNamePartitionStride : 1;
    for (const NameUse& use : first_uses_) {
      const std::size_t partition = hash_book_name(use.name) % writer_.get_partition_count(kNameChannel);
      writer_.append_record(kNameChannel, partition / stride * stride, use);
    }
    first_uses_.clear();
    is_book_used_.clear();
  }

 private:
  void collect_names(std::uint64_t block_id, const BlockBatch& batch) {
    const PackedBatch& rows = batch.rows;
    is_book_used_.resize(batch.book_names.size());
    for (std::uint32_t row = 0; row < batch.entry.row_count && first_uses_.size() < is_book_used_.size(); ++row) {
      const std::uint32_t book = rows.get_book(row);
      if (is_book_used_[book] || (rows.get_action(row) != RowAction::kBook && !rows.find_amendment(row)->has_book)) {
        continue;
      }
      is_book_used_[book] = true;
      first_uses_.push_back(
          {batch.book_names[book], block_id, batch.entry.first_row + row, rows.get_source_row(row).line});
    }
  }

  std::size_t part_id_;
  std::size_t amendment_partition_;
  ShuffleWriter& writer_;
  // Of the current block.
  std::vector<bool> is_book_used_;
  std::vector<NameUse> first_uses_;
};

}  // namespace

struct ParsedInput::FileProgress {
  std::vector<std::size_t> part_ids;
  std::size_t appended_count = 0;
  std::optional<csv::ParseState> state;  // After those parts.
  std::string error;                     // Of the last of them.
};

ParsedInput::ParsedInput(StageRunner& stages, InputPlan& plan)
    : stages_(stages),
      plan_(plan),
      input_(stages.get_options().input),
      spool_(plan, input_.schema, stages.get_options().scratch_directory / "rows", stages.has_one_host(),
             stages.get_options().max_row_memory_bytes),
      layout_{.schema = plan.schema, .limits = plan.limits, .kept_column_count = plan.kept_column_names.size()} {
  std::vector<FileProgress> files(plan.files.size());
  std::vector<std::size_t> pending_ids;
  for (std::uint32_t file = 0; file < files.size(); ++file) {
    const std::vector<FileRange>& ranges = plan.files[file].ranges;
    for (const FileRange& range : ranges) {
      const bool is_first = &range == ranges.data() || plan.files[file].stored;
      const bool is_last = is_first && (&range == &ranges.back());
      pending_ids.push_back(spool_.add_part({file, range, std::nullopt, is_first, is_last}));
      files[file].part_ids.push_back(pending_ids.back());
    }
  }
  while (!pending_ids.empty()) {
    parse_parts(std::exchange(pending_ids, {}));
    for (std::size_t file = 0; file < files.size(); ++file) {
      if (PlannedFile& planned = plan.files[file]; std::exchange(planned.needs_hash, false)) {
        planned.version.ranges.push_back({0, planned.version.size, summaries_[files[file].part_ids[0]].file_hash});
      }
    }
    for (std::size_t file = 0; file < files.size(); ++file) {
      if (const std::optional<std::size_t> part_id = append_parts(files[file])) pending_ids.push_back(*part_id);
      if (!files[file].error.empty()) files.resize(file + 1);
    }
  }
  stages.set_identity(plan.make_identity(input_));
  std::vector<std::size_t> first_part_ids(files.size());
  std::ranges::transform(files, first_part_ids.begin(), [](const FileProgress& file) { return file.part_ids[0]; });
  copies_.emplace(
      plan, spool_, stages.has_one_host() ? 0 : files.size(),
      [this, part_ids = std::move(first_part_ids)](std::size_t file) { return spool_.get_locality(part_ids[file]); });
  part_blocks_.resize(summaries_.size());
  layout_.files.reserve(files.size());
  std::string error;
  for (std::size_t file = 0; file < files.size() && error.empty(); ++file) error = add_file(file, files[file]);
  if (error.empty() && !plan.error_notice.empty()) input_.on_notice(plan.error_notice);
  if (error.empty()) error = plan.error;
  if (!error.empty()) error_.report_error(kReadErrorPosition, [&] { return error; });
  summaries_ = {};
}

void ParsedInput::parse_parts(const std::vector<std::size_t>& part_ids) {
  Stage stage{"parse", {}, [this, part_ids](std::size_t task) { return spool_.get_locality(part_ids[task]); }};
  for (const std::size_t part_id : part_ids) {
    const std::string& path = plan_.files[spool_.get_part(part_id).file_index].input.path;
    stage.tasks.push_back({path, spool_.estimate_row_count(part_id) + 1});
  }
  const std::uint64_t row_count = plan_.estimated_row_count;
  const std::uint64_t partition_bytes = plan_.limits.partition_bytes;
  const std::size_t partition_count = count_partitions(row_count / kRowsForEachChannelByte, partition_bytes);
  const ShuffleSize size{{partition_count, partition_count}, row_count * sizeof(std::uint64_t) / partition_count};
  // Any task can find the block of a key. Neighbouring parts mostly amend the same blocks, so they share a partition.
  const auto parse_task = [this, part_ids, partition_count](ShuffleWriter& writer) {
    const std::size_t task = writer.get_task_index();
    return parse_and_send(part_ids[task], task * partition_count / part_ids.size(), writer);
  };
  auto [summaries, shuffle] = stages_.write_shuffle(stage, size, ShuffleRetention::kRecomputed, parse_task);
  summaries_.insert(summaries_.end(), std::move_iterator(summaries.begin()), std::move_iterator(summaries.end()));
  shuffles_.push_back(std::move(shuffle));
}

PartSummary ParsedInput::parse_and_send(std::size_t part_id, std::size_t amendment_partition, ShuffleWriter& writer) {
  const bool is_stored = plan_.files[spool_.get_part(part_id).file_index].stored != nullptr;
  PartSender sender(part_id, amendment_partition, writer);
  PartSummary summary =
      spool_.load_part(part_id, writer.get_context(), [&](std::size_t block_number, const BlockBatch& batch) {
        if (!is_stored) sender.send_batch(block_number, batch);  // A stored file lists its books, and has no amendment.
      });
  if (!summary.blocks.empty()) sender.send_names();
  return summary;
}

// Returns the part that the file needs next, if any.
std::optional<std::size_t> ParsedInput::append_parts(FileProgress& file) {
  for (; file.appended_count < file.part_ids.size() && file.error.empty(); ++file.appended_count) {
    std::size_t& part_id = file.part_ids[file.appended_count];
    const Part& part = spool_.get_part(part_id);
    const PartSummary& summary = summaries_[part_id];
    if (!part.is_speculative()) {
      file.state = summary.end_state;
      file.error = summary.error;
    } else if (!file.state || !summary.end_state || !file.state->try_append(*summary.end_state)) {
      return part_id = spool_.add_part({part.file_index, part.range, file.state});
    }
  }
  if (!file.state) return std::nullopt;
  const Part& last = spool_.get_part(file.part_ids.back());
  return file.part_ids.emplace_back(
      spool_.add_part({last.file_index, {last.range.end, last.range.end}, file.state, false, true}));
}

// Returns the file's error, if any.
std::string ParsedInput::add_file(std::size_t file_index, const FileProgress& progress) {
  const PlannedFile& planned = plan_.files[file_index];
  const std::string& path = planned.input.path;
  // Files with the same columns get one notice.
  if (!planned.stored && planned.description.column_summary != column_summary_) {
    column_summary_ = planned.description.column_summary;
    input_.on_notice(fmt::format("{}: {}", path, column_summary_));
  }
  const std::span<const std::size_t> part_ids = std::span(progress.part_ids).first(progress.appended_count);
  std::string error = progress.error;
  if (error.empty() && !planned.stored) error = finish_file(path, summaries_[part_ids.back()].file);

  if (!planned.stored) text_part_ids_.insert(text_part_ids_.end(), part_ids.begin(), part_ids.end());
  std::vector<BlockSource> sources;
  for (const std::size_t part_id : part_ids) {
    for (std::size_t number = 0; number < summaries_[part_id].blocks.size(); ++number)
      sources.push_back({part_id, number});
  }
  if (plan_.schema.row_order == RowOrder::kReverse) {
    if (!error.empty()) sources.clear();  // The first row of a reversed file is known only at its end.
    std::ranges::reverse(sources);
  }
  LayoutFile& file = layout_.files.emplace_back(
      LayoutFile{.path = path,
                 .key_names = planned.description.key_names,
                 .first_source_file = static_cast<std::uint32_t>(layout_.source_files.size()),
                 .first_block = layout_.blocks.size(),
                 .end_block = layout_.blocks.size() + sources.size(),
                 .rows = {layout_.get_row_count(), layout_.get_row_count()},
                 .may_name_owners = planned.description.may_name_owners,
                 .is_complete = error.empty()});
  for (const BlockSource& source : sources) {
    const std::vector<BlockSummary>& blocks = summaries_[source.part_id].blocks;
    part_blocks_[source.part_id].resize(blocks.size());
    part_blocks_[source.part_id][source.block_number] = static_cast<std::uint32_t>(layout_.blocks.size());
    const BlockSummary& block = blocks[source.block_number];
    layout_.blocks.push_back(
        {block, {file.rows.end, file.rows.end + block.row_count}, static_cast<std::uint32_t>(file_index)});
    block_sources_.push_back(source);
    file.rows.end += block.row_count;
  }
  if (planned.stored)
    std::ranges::copy(planned.stored->description.metadata.source_files, std::back_inserter(layout_.source_files));
  if (layout_.source_files.size() == file.first_source_file) layout_.source_files.push_back(path);
  return error;
}

// Returns the file's error, if any.
std::string ParsedInput::finish_file(const std::string& path, const FileSummary& summary) {
  try {
    if (summary.netted_account) record_netted_account(*summary.netted_account, netted_account_);
  } catch (const InputError& error) {
    return fmt::format("{}: {}", path, error.what());
  }
  skipped_row_count_ += summary.skipped_row_count;
  layout_.has_skipped_rows = skipped_row_count_ > 0;
  if (summary.footer_line != 0) {
    input_.on_notice(fmt::format("{}: the text from line {} on is skipped as a footer", path, summary.footer_line));
  }
  if (!plan_.schema.filters.empty() || summary.skipped_row_count > 0) {
    input_.on_notice(fmt::format("{}: rows skipped by the filters: {}", path, summary.skipped_row_count));
  }
  return {};
}

std::optional<std::uint32_t> ParsedInput::find_block(std::uint64_t block_id) const {
  const std::vector<std::uint32_t>& blocks = part_blocks_.at(block_id >> kBlockNumberBits);
  return blocks.empty() ? std::nullopt : std::optional(blocks.at(block_id & ((1U << kBlockNumberBits) - 1)));
}

Stage ParsedInput::make_block_stage(std::string name, std::vector<std::size_t> block_indices) {
  Stage stage{std::move(name), {}};
  for (const std::size_t index : block_indices) {
    const LayoutBlock& block = layout_.blocks[index];
    stage.tasks.push_back({layout_.files[block.file_index].path, block.summary.row_count});
  }
  stage.get_locality = [this, indices = std::move(block_indices)](std::size_t task) {
    return spool_.get_locality(block_sources_[indices[task]].part_id);
  };
  return stage;
}

RowBlock ParsedInput::open_block(std::size_t block_index, const TaskContext& context, BlockPasses passes) {
  get_copy_comparison().start_hashing();
  const auto [part_id, number] = block_sources_[block_index];
  return spool_.open_block(part_id, number, layout_.blocks[block_index].summary, context, passes);
}

Shuffle ParsedInput::send_omitted_keys(std::size_t partition_count,
                                       const std::function<void(std::string_view, ShuffleWriter&)>& send_key) {
  const auto get_file = [this](std::size_t task) -> const InputFile& {
    return plan_.files[spool_.get_part(text_part_ids_[task]).file_index].input;
  };
  Stage stage{"find omitted trades", {}, [this, get_file](std::size_t task) {
                return is_file_available(get_file(task), stages_.has_one_host()) ? TaskLocality::kAvailable
                                                                                 : TaskLocality::kUnavailable;
              }};
  for (std::size_t task = 0; task < text_part_ids_.size(); ++task) {
    stage.tasks.push_back({get_file(task).path, spool_.estimate_row_count(text_part_ids_[task]) + 1});
  }
  const auto find_keys = [this, send_key](ShuffleWriter& writer) {
    const TaskContext& context = writer.get_context();
    const Part& part = spool_.get_part(text_part_ids_[context.task_index]);
    const auto add_keys = [&](RowBatch& batch, std::span<const SourceRow> /*source_rows*/) {
      check_stop_request(context);
      for (std::size_t index = 0; index < batch.omitted_keys.size(); ++index) {
        send_key(batch.omitted_keys[index], writer);
      }
    };
    static_cast<void>(parse_part(plan_.files[part.file_index], part, input_.schema,
                                 {.chunk_bytes = plan_.limits.chunk_bytes, .collects_omitted_keys = true}, add_keys,
                                 {}));
    static_cast<void>(spool_.verify_local_copy(part.file_index));
  };
  constexpr std::uint64_t kEncodedKeyBytes = 32;  // All skipped rows may have one key.
  return stages_.send_shuffle(stage, {{partition_count}, skipped_row_count_ * kEncodedKeyBytes}, find_keys);
}

}  // namespace rankscan::replay
