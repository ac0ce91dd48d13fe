#include "replay/output/record_reader.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <utility>

#include "replay/input/input_error.hpp"
#include "replay/output/output_options.hpp"
#include "replay/output/step_division.hpp"
#include "replay/output/version_1.hpp"
#include "storage/catalog/directory_check.hpp"
#include "storage/merged_output.hpp"

namespace rankscan::replay {
namespace {

// Describes directories of format version 1 as their migration would, without writing to them.
std::optional<storage::SavedRun> read_version_1_directories(std::span<const storage::Directory> directories) {
  std::optional<storage::Version1Run> latest;
  for (const storage::Directory& directory : directories) {
    std::optional<storage::Version1Run> run = storage::read_version_1_run(directory);
    if (!run) continue;
    if (latest && run->identity != latest->identity) {
      throw InputError(fmt::format("{} belongs to another run than the directories before it", directory.get_path()));
    }
    if (!latest || run->get_parts().durable_step_count > latest->get_parts().durable_step_count)
      latest = std::move(run);
  }
  if (!latest) return std::nullopt;
  storage::SavedRun run{
      {.step_count = decode_version_1_identity(latest->identity).step_count, .version_1_parts = latest->get_parts()},
      latest->checkpoint};
  if (run.checkpoint) run.checkpoint->state = encode_checkpoint_state(decode_version_1_checkpoint(*run.checkpoint));
  run.is_finished = run.checkpoint && run.checkpoint->step == run.manifest.step_count;
  return run;
}

// True if the directories have exactly the records that the digest of the checkpoint of `run` covers.
bool has_saved_records(const std::vector<storage::Directory>& directories, const storage::SavedRun& run) try {
  storage::MergedOutput output(directories, run, true);
  const Snapshot snapshot = decode_checkpoint_state(output.get_checkpoint().step, output.get_checkpoint().state);
  std::uint64_t digest = 0;
  std::uint64_t offset = 0;
  RecordDecoder decoder;
  for (Bytes extent = output.read_extent(); !extent.empty(); extent = output.read_extent()) {
    for (decoder.begin_extent(extent); decoder.get_remaining_count() != 0;) {
      const std::span<const Record> decoded = decoder.decode_run().records;
      digest += hash_records(decoded, offset);
      offset += decoded.size();
    }
  }
  return offset == snapshot.record_count && digest == snapshot.digest;
} catch (const std::runtime_error&) {
  return false;
}

}  // namespace

void flush_output_directories(std::span<const std::filesystem::path> paths) {
  for (const storage::Directory& directory : storage::make_directories(paths))
    storage::flush_stored_files(directory, true);
}

RecordReader::RecordReader(std::span<const std::filesystem::path> paths, bool allows_partial) {
  std::vector<storage::Directory> directories = storage::make_directories(paths);
  std::optional<storage::SavedRun> run = storage::read_saved_run(directories);
  if (run) {
    labels_ = decode_metadata(run->manifest.metadata);
    // Only generated events have two divisions.
    // Manifests have stored the division since before commit records.
    if (std::ranges::count(labels_.symbols, "BOOK-0") != 0 && !run->manifest.needs_commit_record) {
      std::vector<storage::Directory> proven = directories;
      remove_directories_of_other_division(proven, {get_event_count(run->manifest.identity), run->manifest.step_count});
      if (proven.size() < directories.size() && !has_saved_records(directories, *run)) directories = std::move(proven);
    }
  } else {
    run = read_version_1_directories(directories);
  }
  output_ = std::make_unique<storage::MergedOutput>(std::move(directories), std::move(run), allows_partial);
  snapshot_ = decode_checkpoint_state(output_->get_checkpoint().step, output_->get_checkpoint().state);
}

RecordReader::~RecordReader() = default;

std::uint64_t RecordReader::get_step_count() const noexcept { return output_->get_manifest().step_count; }

void RecordReader::begin_next_extent() {
  decoder_.begin_extent(output_->read_extent());
  if (decoder_.get_remaining_count() == 0 || decoder_.get_first_offset().value_or(offset_) != offset_) {
    throw InputError(
        fmt::format("the output has no record {}, but its checkpoint has {} records", offset_, snapshot_.record_count));
  }
}

void RecordReader::skip_records(std::uint64_t count) {
  if (count >= snapshot_.record_count - offset_) {
    offset_ = snapshot_.record_count;
    return;
  }
  const std::uint64_t offset = offset_ + count;
  while (offset_ + pending_.size() + decoder_.get_remaining_count() <= offset) {
    offset_ += std::exchange(pending_, {}).size() + decoder_.get_remaining_count();
    begin_next_extent();
  }
  while (offset_ < offset) read_records(offset - offset_);
}

std::span<const Record> RecordReader::read_records(std::uint64_t max_count) {
  max_count = std::min(max_count, snapshot_.record_count - offset_);
  while (max_count != 0 && pending_.empty()) {
    if (decoder_.get_remaining_count() == 0) begin_next_extent();
    pending_ = decoder_.decode_run().records;
  }
  const std::span<const Record> records = pending_.first(std::min(max_count, pending_.size()));
  pending_ = pending_.subspan(records.size());
  offset_ += records.size();
  return records;
}

void RecordReader::verify_records() {
  std::uint64_t digest = 0;
  for (auto records = read_records(UINT64_MAX); !records.empty(); records = read_records(UINT64_MAX)) {
    digest += hash_records(records, offset_ - records.size());
  }
  if (digest != snapshot_.digest || !pending_.empty() || decoder_.get_remaining_count() != 0 || output_->skip(1) != 0) {
    throw InputError(fmt::format("the output does not match its checkpoint, which has {} records with digest {:016x}",
                                 snapshot_.record_count, snapshot_.digest));
  }
}

}  // namespace rankscan::replay
