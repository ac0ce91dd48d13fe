#include "input/fragment_catalog.hpp"

#include <algorithm>
#include <system_error>

#include "input/set_record.hpp"

namespace rankscan::input {
namespace {

// A shared directory has a cell file for each host.
constexpr std::size_t kMaxOpenFileCount = 128;
// A piece has a few KiB, and a device has a limit on its operations too.
constexpr std::uint64_t kDeviceReadBytes = 256 << 10U;

}  // namespace

FragmentCatalog::FragmentCatalog(std::span<const storage::Directory> directories, std::uint64_t key) {
  for (const storage::Directory& directory : directories) {
    directories_.emplace_back(storage::get_kernel_file_system(), directory.get_path());
    for (const std::string& name : directory.list_files()) {
      if (parse_file_key(name) != key || !name.ends_with(kIndexFileSuffix)) continue;
      try {
        add_file(directory, name.substr(0, name.size() - kIndexFileSuffix.size()));
      } catch (const std::system_error& error) {
        fault_ = error.what();
      }
    }
  }
  std::ranges::sort(fragments_, {}, [](const Fragment& fragment) { return fragment.entry.header.range.chunk_id; });
}

void FragmentCatalog::add_file(const storage::Directory& directory, const std::string& stem) {
  const std::string name = stem + std::string(kCellFileSuffix);
  const std::optional<std::vector<std::byte>> index = directory.read_file(stem + std::string(kIndexFileSuffix));
  // A network file system revalidates a file's size when it is opened.
  const bool is_present = directory.open_file(name).has_value();
  const std::uint64_t byte_count = directory.read_status(name).value_or(storage::FileStatus()).byte_count;
  if (!index) return;
  files_.push_back({directories_.size() - 1, name});
  for (const IndexEntry& entry : decode_index(*index)) {
    if (entry.offset > byte_count || entry.header.count_encoded_bytes() > byte_count - entry.offset) {
      fault_ = directory.get_path(name) + (is_present ? " is truncated" : " is missing");
      return;
    }
    fragments_.push_back({entry, files_.size() - 1});
    const PartitionRange partitions = entry.header.range.partitions;
    if (!held_partitions_.contains(partitions)) held_partitions_.insert(partitions);
  }
}

std::span<const FragmentCatalog::Fragment> FragmentCatalog::find_fragments(std::uint64_t chunk_id) const {
  const auto get_chunk_id = [](const Fragment& fragment) { return fragment.entry.header.range.chunk_id; };
  return {std::ranges::lower_bound(fragments_, chunk_id, {}, get_chunk_id),
          std::ranges::upper_bound(fragments_, chunk_id, {}, get_chunk_id)};
}

std::vector<ChunkRange> FragmentCatalog::list_missing_pieces(std::span<const ChunkDescriptor> chunks,
                                                             const PartitionSet& partitions) const {
  std::vector<ChunkRange> missing;
  for (const ChunkDescriptor& chunk : chunks) {
    PartitionSet listed;
    for (const Fragment& fragment : find_fragments(chunk.id)) listed.insert(fragment.entry.header.range.partitions);
    visit_intersection(chunk.partitions, partitions, [&](PartitionRange range) {
      visit_difference(range, listed, [&](PartitionRange part) { missing.push_back({chunk.id, part}); });
    });
  }
  return missing;
}

PartitionSet FragmentCatalog::find_complete_partitions(std::span<const ChunkDescriptor> chunks,
                                                       std::uint64_t partition_count) const {
  PartitionSet incomplete;
  for (const ChunkRange& range : list_missing_pieces(chunks, PartitionSet().get_complement(partition_count))) {
    incomplete.insert(range.partitions);
  }
  return incomplete.get_complement(partition_count);
}

std::shared_ptr<const storage::File> FragmentCatalog::open_file(std::size_t file_index) const {
  std::unique_lock lock(mutex_);
  if (const auto entry = open_files_.find(file_index); entry != open_files_.end()) return entry->second;
  lock.unlock();
  const storage::Directory& directory = directories_[files_[file_index].directory_index];
  std::optional<storage::File> file = directory.open_file(files_[file_index].name);
  if (!file) {
    throw std::system_error(ENOENT, std::generic_category(),
                            "cannot open " + directory.get_path(files_[file_index].name));
  }
  auto shared_file = std::make_shared<const storage::File>(std::move(*file));
  lock.lock();
  if (open_files_.size() == kMaxOpenFileCount) open_files_.erase(open_files_.begin());
  return open_files_[file_index] = std::move(shared_file);
}

void FragmentCatalog::read_fragment(const Fragment& fragment, PartitionRange partitions, PieceReadState& state,
                                    const PieceVisitor& visit) const {
  const FragmentHeader& header = fragment.entry.header;
  const std::shared_ptr<const storage::File> file = open_file(fragment.file_index);
  const std::uint64_t table_offset = fragment.entry.offset + sizeof header;
  state.entries.assign(partitions.get_length(), {});
  // What a short read leaves fails the checksums.
  std::ignore = file->read_at(table_offset + (partitions.begin - header.range.partitions.begin) * sizeof(PieceEntry),
                              std::as_writable_bytes(std::span(state.entries)));
  std::uint64_t first_offset = header.byte_count;
  std::uint64_t end_offset = 0;
  for (const PieceEntry& entry : state.entries) {
    first_offset = std::min<std::uint64_t>(first_offset, entry.offset);
    end_offset = std::max(end_offset, std::min(std::uint64_t{entry.offset} + entry.byte_count, header.byte_count));
  }
  if (state.bytes.size() < end_offset - first_offset) state.bytes.resize(end_offset - first_offset);
  const std::size_t byte_count =
      file->read_at(table_offset + header.range.partitions.get_length() * sizeof(PieceEntry) + first_offset,
                    std::span(state.bytes).first(end_offset - first_offset));
  const auto visit_run = [&](std::uint64_t end) {
    if (!state.pieces.empty()) visit({header.range.chunk_id, {end - state.pieces.size(), end}}, state.pieces);
    state.pieces.clear();
  };
  state.pieces.clear();
  for (std::uint64_t partition = partitions.begin; partition < partitions.end; ++partition) {
    const PieceEntry& entry = state.entries[partition - partitions.begin];
    if (const std::optional<Bytes> piece =
            find_piece(header.range.chunk_id, partition, entry, Bytes(state.bytes).first(byte_count), first_offset)) {
      state.pieces.push_back({entry.checksum, *piece});
      continue;
    }
    if (state.fault.empty()) state.fault = file->get_path() + " is damaged";
    visit_run(partition);
  }
  visit_run(partitions.end);
}

// Only the table has the piece's offset, so this assumes pieces of equal size.
void FragmentCatalog::start_read(std::uint64_t chunk_id, std::uint64_t partition) const try {
  for (const Fragment& fragment : find_fragments(chunk_id)) {
    const FragmentHeader& header = fragment.entry.header;
    const auto [first_partition, end_partition] = header.range.partitions;
    if (partition < first_partition || partition >= end_partition) continue;
    const std::uint64_t partition_count = end_partition - first_partition;
    const std::uint64_t end_offset = header.count_encoded_bytes();
    const auto estimate_offset = [&](std::uint64_t index) {
      return end_offset - header.byte_count + header.byte_count * index / partition_count;
    };
    const std::uint64_t index = partition - first_partition;
    const std::uint64_t begin = estimate_offset(index) / kDeviceReadBytes * kDeviceReadBytes;
    const std::uint64_t end =
        std::min(end_offset, (estimate_offset(index + 1) / kDeviceReadBytes + 1) * kDeviceReadBytes);
    const std::shared_ptr<const storage::File> file = open_file(fragment.file_index);
    if (begin > 0)
      file->start_read(fragment.entry.offset + sizeof header + index * sizeof(PieceEntry), sizeof(PieceEntry));
    file->start_read(fragment.entry.offset + begin, end - begin);
    return;
  }
} catch (const std::system_error&) {
  return;  // The read itself reports it.
}

bool FragmentCatalog::read_pieces(const ChunkRange& range, PieceReadState& state, const PieceVisitor& visit) const {
  PartitionSet visited;
  const auto visit_new_pieces = [&](const ChunkRange& part, std::span<const Piece> pieces) {
    visit(part, pieces);
    visited.insert(part.partitions);
  };
  for (const Fragment& fragment : find_fragments(range.chunk_id)) {
    const PartitionRange common = range.partitions.intersect(fragment.entry.header.range.partitions);
    if (visited.contains(common)) continue;
    try {
      visit_difference(common, PartitionSet(visited),
                       [&](PartitionRange part) { read_fragment(fragment, part, state, std::cref(visit_new_pieces)); });
    } catch (const std::system_error& error) {
      if (state.fault.empty()) state.fault = error.what();
    }
  }
  return visited.contains(range.partitions);
}

}  // namespace rankscan::input
