// The public handle and reader. The collective functions are in the stage layer.
#include "rankscan/data_set.hpp"

#include <fmt/core.h>

#include <algorithm>
#include <numeric>

#include "input/cell_reader.hpp"

namespace rankscan {

DataSetReader::DataSetReader(std::unique_ptr<input::CellReader> reader) noexcept : reader_(std::move(reader)) {}
DataSetReader::DataSetReader(DataSetReader&&) noexcept = default;
DataSetReader& DataSetReader::operator=(DataSetReader&&) noexcept = default;
DataSetReader::~DataSetReader() = default;

std::span<const std::byte> DataSetReader::read(std::uint64_t step, std::uint64_t partition) {
  return reader_->read_cell(step, partition, kNoTimeout).value();
}

std::optional<std::span<const std::byte>> DataSetReader::try_read(std::uint64_t step, std::uint64_t partition,
                                                                  std::chrono::nanoseconds timeout) {
  return reader_->read_cell(step, partition, timeout);
}

std::string DataSetReader::describe_unreachable_cell() const { return reader_->describe_unreachable_cell(); }

void DataSetReader::release_steps_before(std::uint64_t step) noexcept { reader_->release_steps_before(step); }

DataSet::DataSet(std::shared_ptr<input::DataSetState> state) noexcept : state_(std::move(state)) {}

DataSet DataSet::open_local(const std::filesystem::path& directory) { return open_local({&directory, 1}); }

DataSet DataSet::open_local(std::span<const std::filesystem::path> directories) try {
  if (directories.empty()) throw Error(StatusCode::kInvalidArgument, "open_local needs at least one directory");
  std::vector<std::pair<std::string, input::SetRecord>> records;  // With their directories.
  for (const storage::Directory& directory : storage::make_directories(directories)) {
    for (input::SetRecord& record : input::read_set_records(directory)) {
      records.emplace_back(directory.get_path(), std::move(record));
    }
  }
  std::shared_ptr<const input::SetRecord> found;
  for (const auto& entry : records) {
    const auto replaces_entry = [&](const auto& other) { return input::is_replaced_by(entry.second, other.second); };
    if (std::ranges::any_of(records, replaces_entry)) continue;
    const auto& [path, record] = entry;
    if (found && found->compute_content_hash() != record.compute_content_hash()) {
      throw Error(StatusCode::kInvalidArgument, input::describe_different_sets(path, record.definition.list_settings(),
                                                                               found->definition.list_settings()));
    }
    if (!found) found = std::make_shared<const input::SetRecord>(record);
  }
  if (!found) {
    throw Error(StatusCode::kInvalidArgument,
                fmt::format("{} has no committed data set", directories.front().native()));
  }
  auto state = std::make_shared<input::DataSetState>(
      input::SetOptions{{directories.begin(), directories.end()}, found->definition.compute_key()}, nullptr);
  state->set_record(std::move(found));
  return DataSet(std::move(state));
} catch (const std::system_error& error) {
  throw Error(StatusCode::kInvalidArgument, error.what());
}

bool DataSet::is_file_name(const std::string& name) { return input::parse_set_file_name(name).has_value(); }

bool DataSet::is_committed(const std::filesystem::path& directory) try {
  return !input::read_set_records(storage::Directory(storage::get_kernel_file_system(), directory)).empty();
} catch (const std::system_error&) {
  return false;
}

std::uint64_t DataSet::get_step_count() const noexcept { return state_->get_record()->definition.step_count; }

std::uint64_t DataSet::get_partition_count() const noexcept { return state_->get_record()->definition.partition_count; }

std::uint64_t DataSet::get_fingerprint() const noexcept { return state_->get_fingerprint(); }

std::uint64_t DataSet::get_byte_count() const noexcept {
  const std::vector<input::ChunkDescriptor>& chunks = state_->get_record()->chunks;
  return std::transform_reduce(chunks.begin(), chunks.end(), std::uint64_t{0}, std::plus(),
                               [](const input::ChunkDescriptor& chunk) { return chunk.byte_count; });
}

const RunIdentity& DataSet::get_identity() const noexcept { return state_->get_identity(); }

const std::string& DataSet::get_metadata() const noexcept { return state_->get_record()->definition.metadata; }

const std::vector<std::vector<std::byte>>& DataSet::get_summaries() const noexcept {
  return state_->get_record()->summaries;
}

bool DataSet::is_local(std::uint64_t partition) const { return state_->is_local(partition); }

DataSetReader DataSet::make_reader(const DataSetReaderOptions& options) const {
  return DataSetReader(std::make_unique<input::CellReader>(state_, options));
}

void DataSet::remove() const { state_->remove(); }

}  // namespace rankscan
