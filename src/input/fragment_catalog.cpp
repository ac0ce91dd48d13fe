#include "input/fragment_catalog.hpp"

#include <algorithm>
#include <numeric>
#include <system_error>

#include "system/clock.hpp"
#include "system/process_info.hpp"

namespace rankscan::input {
namespace {

// A shared directory has a cell file for each host.
constexpr std::size_t kMaxOpenFileCount = 128;
constexpr std::size_t kDescriptorShareDivisor = 8;  // A process reads several sets.
// A piece has a few KiB, and a device has a limit on its operations too.
constexpr std::uint64_t kDeviceReadBytes = 256 << 10U;
constexpr std::size_t kFragmentsPerBucket = 2;
constexpr std::size_t kMaxStartedCount = 32;
constexpr Nanoseconds kSlowReadNs = 50'000;  // The page cache supplies a typical piece in far less.

}  // namespace

std::vector<std::string> list_stems(std::span<const std::string> names, const FileSelection& selection) {
  std::set<std::optional<std::uint64_t>> uncommitted_origin_ids;
  for (const std::string& name : names) {
    const std::optional<SetFileName> file = parse_set_file_name(name);
    if (file && file->kind == SetFileKind::kClaim) uncommitted_origin_ids.insert(file->origin_id);
  }
  std::vector<std::string> stems;
  for (const std::string& name : names) {
    const std::optional<SetFileName> file = parse_set_file_name(name);
    if (!file || file->key != selection.key || !name.ends_with(kIndexFileSuffix)) continue;
    if (file->origin_id == selection.origin_id ||
        (!selection.is_exclusive && !uncommitted_origin_ids.contains(file->origin_id))) {
      stems.push_back(name.substr(0, name.size() - kIndexFileSuffix.size()));
    }
  }
  return stems;
}

FragmentCatalog::FragmentCatalog(std::span<const storage::Directory> directories, const FileSelection& selection,
                                 bool verifies_marked_files) {
  for (const storage::Directory& directory : directories) {
    directories_.emplace_back(storage::get_kernel_file_system(), directory.get_path());
    const std::vector<std::string> names = directory.list_files();
    for (const std::string& stem : list_stems(names, selection)) {
      try {
        const bool is_verified =
            verifies_marked_files && std::ranges::count(names, stem + std::string(kDamageMarkerSuffix)) != 0;
        add_file(directory, stem, is_verified);
      } catch (const std::system_error& error) {
        fault_ = error.what();
      }
    }
  }
  build_hash_table();
}

// Every rank builds it, and then finds each chunk with cold caches. Chunk ids are hashes.
void FragmentCatalog::build_hash_table() {
  std::ranges::sort(fragments_, {}, [](const Fragment& fragment) {
    return std::tie(fragment.chunk_id, fragment.file_index, fragment.offset);
  });
  bucket_offsets_.assign(fragments_.size() / kFragmentsPerBucket + 2, 0);
  for (const Fragment& fragment : fragments_) ++bucket_offsets_[find_bucket(fragment.chunk_id) + 1];
  std::partial_sum(bucket_offsets_.begin(), bucket_offsets_.end(), bucket_offsets_.begin());
}

void FragmentCatalog::add_file(const storage::Directory& directory, const std::string& stem, bool is_verified) {
  const std::string name = stem + std::string(kCellFileSuffix);
  const std::optional<std::vector<std::byte>> index = directory.read_file(stem + std::string(kIndexFileSuffix));
  // A network file system revalidates a file's size when it is opened.
  const bool is_present = directory.open_file(name).has_value();
  const std::uint64_t byte_count = directory.read_status(name).value_or(storage::FileStatus()).byte_count;
  if (!index) return;
  files_.push_back(
      {directories_.size() - 1, stem, is_verified ? find_damaged_pieces(directory, stem) : DamagedPieces()});
  if (fragments_.empty()) fragments_.reserve(index->size() / sizeof(IndexEntry));
  decode_index(*index, [&](const IndexEntry& entry) {
    if (entry.offset > byte_count || entry.header.count_encoded_bytes() > byte_count - entry.offset) {
      fault_ = directory.get_path(name) + (is_present ? " is truncated" : " is missing");
      return false;
    }
    const PartitionRange partitions = entry.header.range.partitions;
    fragments_.push_back({entry.header.range.chunk_id, entry.offset, static_cast<std::uint32_t>(partitions.begin),
                          static_cast<std::uint32_t>(partitions.end),
                          static_cast<std::uint32_t>(entry.header.byte_count),
                          static_cast<std::uint32_t>(files_.size() - 1)});
    if (!held_partitions_.contains(partitions)) held_partitions_.insert(partitions);
    return true;
  });
}

std::span<const FragmentCatalog::Fragment> FragmentCatalog::find_fragments(std::uint64_t chunk_id) const {
  const std::size_t bucket = find_bucket(chunk_id);
  const std::span fragments(fragments_.data() + bucket_offsets_[bucket],
                            fragments_.data() + bucket_offsets_[bucket + 1]);
  return {std::ranges::lower_bound(fragments, chunk_id, {}, &Fragment::chunk_id),
          std::ranges::upper_bound(fragments, chunk_id, {}, &Fragment::chunk_id)};
}

std::vector<ChunkRange> FragmentCatalog::list_missing_pieces(std::span<const ChunkDescriptor> chunks,
                                                             const PartitionSet& partitions) const {
  return list_missing_pieces(chunks, partitions, false);
}

std::vector<ChunkRange> FragmentCatalog::list_missing_pieces(std::span<const ChunkDescriptor> chunks,
                                                             const PartitionSet& partitions,
                                                             bool counts_damaged_pieces) const {
  std::vector<ChunkRange> missing;
  for (const ChunkDescriptor& chunk : chunks) {
    PartitionSet listed;
    for (const Fragment& fragment : find_fragments(chunk.id)) {
      const DamagedPieces& damaged = files_[fragment.file_index].damaged_pieces;
      if (const auto entry = damaged.find(fragment.offset); entry != damaged.end() && !counts_damaged_pieces) {
        visit_difference(fragment.get_partitions(), entry->second, [&](PartitionRange part) { listed.insert(part); });
      } else {
        listed.insert(fragment.get_partitions());
      }
    }
    visit_intersection(chunk.partitions, partitions, [&](PartitionRange range) {
      visit_difference(range, listed, [&](PartitionRange part) { missing.push_back({chunk.id, part}); });
    });
  }
  return missing;
}

PartitionSet FragmentCatalog::find_complete_partitions(std::span<const ChunkDescriptor> chunks,
                                                       std::uint64_t partition_count) const {
  return list_partitions(list_missing_pieces(chunks, PartitionSet().get_complement(partition_count)))
      .get_complement(partition_count);
}

PartitionSet FragmentCatalog::find_damaged_partitions(std::span<const ChunkDescriptor> chunks,
                                                      std::uint64_t partition_count) const {
  if (std::ranges::all_of(files_, [](const CellFile& file) { return file.damaged_pieces.empty(); })) return {};
  const PartitionSet incomplete = find_complete_partitions(chunks, partition_count).get_complement(partition_count);
  return subtract_partitions(incomplete, list_partitions(list_missing_pieces(chunks, incomplete, true)));
}

std::shared_ptr<const storage::DirectoryFile> FragmentCatalog::open_file(std::size_t file_index) const {
  std::unique_lock lock(mutex_);
  if (const auto entry = open_files_.find(file_index); entry != open_files_.end()) return entry->second;
  lock.unlock();
  const storage::Directory& directory = directories_[files_[file_index].directory_index];
  const std::string name = files_[file_index].stem + std::string(kCellFileSuffix);
  std::optional<storage::DirectoryFile> file = directory.open_file(name);
  if (!file) {
    throw std::system_error(ENOENT, std::generic_category(), "cannot open " + directory.get_path(name));
  }
  auto shared_file = std::make_shared<const storage::DirectoryFile>(std::move(*file));
  lock.lock();
  if (open_files_.size() >=
      std::clamp<std::size_t>(get_descriptor_limit() / kDescriptorShareDivisor, 1, kMaxOpenFileCount)) {
    open_files_.erase(open_files_.begin());
  }
  return open_files_[file_index] = std::move(shared_file);
}

void FragmentCatalog::read_fragment(const Fragment& fragment, PartitionRange partitions, PieceReadState& state,
                                    const PieceVisitor& visit) const {
  const FragmentHeader header = fragment.get_header();
  const std::shared_ptr<const storage::DirectoryFile> file = open_file(fragment.file_index);
  const std::uint64_t table_offset = fragment.offset + sizeof header;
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
    state.damaged_stems.insert(files_[fragment.file_index].stem);
    visit_run(partition);
  }
  visit_run(partitions.end);
}

// Only the table has the pieces' offsets, so this assumes pieces of equal size.
void FragmentCatalog::append_extents(const ChunkRange& range, std::uint64_t alignment_bytes,
                                     std::vector<Extent>& extents) const {
  for (const Fragment& fragment : find_fragments(range.chunk_id)) {
    const FragmentHeader header = fragment.get_header();
    const PartitionRange stored = header.range.partitions;
    const PartitionRange common = stored.intersect(range.partitions);
    if (common.is_empty()) continue;
    const std::uint64_t end_offset = header.count_encoded_bytes();
    const auto estimate_block = [&](std::uint64_t partition) {
      return (end_offset - header.byte_count * (stored.end - partition) / stored.get_length()) / alignment_bytes;
    };
    const std::uint64_t begin = estimate_block(common.begin) * alignment_bytes;
    const std::uint64_t end = std::min(end_offset, (estimate_block(common.end) + 1) * alignment_bytes);
    const std::uint64_t offset = fragment.offset;
    const std::uint64_t table_offset = offset + sizeof header + (common.begin - stored.begin) * sizeof(PieceEntry);
    extents.push_back({fragment.file_index, table_offset, table_offset + common.get_length() * sizeof(PieceEntry)});
    extents.push_back({fragment.file_index, common.begin == stored.begin ? offset : offset + begin, offset + end});
    if (common == range.partitions) return;
  }
}

// Adjacent pieces become one request.
void FragmentCatalog::start_read(std::span<const ChunkRange> ranges, std::uint64_t alignment_bytes) const try {
  std::vector<Extent> extents;
  for (const ChunkRange& range : ranges) append_extents(range, alignment_bytes, extents);
  std::ranges::sort(extents, {},
                    [](const Extent& extent) { return std::pair(extent.file_index, extent.begin_offset); });
  for (auto next = extents.begin(); next != extents.end();) {
    Extent extent = *next;
    for (; next != extents.end() && next->file_index == extent.file_index && next->begin_offset <= extent.end_offset;
         ++next) {
      extent.end_offset = std::max(extent.end_offset, next->end_offset);
    }
    open_file(extent.file_index)->start_read(extent.begin_offset, extent.end_offset - extent.begin_offset);
  }
} catch (const std::system_error&) {
  return;  // The read itself reports it.
}

void FragmentCatalog::read_pieces(std::span<const ChunkRange> ranges, PieceReadState& state,
                                  const PieceVisitor& visit) const {
  const ChunkRange& range = ranges.front();
  const Nanoseconds start_time = get_monotonic_time();
  PartitionSet visited;
  const auto visit_new_pieces = [&](const ChunkRange& part, std::span<const Piece> pieces) {
    visit(part, pieces);
    visited.insert(part.partitions);
  };
  for (const Fragment& fragment : find_fragments(range.chunk_id)) {
    const PartitionRange common = range.partitions.intersect(fragment.get_partitions());
    if (visited.contains(common)) continue;
    try {
      visit_difference(common, PartitionSet(visited),
                       [&](PartitionRange part) { read_fragment(fragment, part, state, std::cref(visit_new_pieces)); });
    } catch (const std::system_error& error) {
      if (state.fault.empty()) state.fault = error.what();
      if (storage::is_file_damaged(error)) state.damaged_stems.insert(files_[fragment.file_index].stem);
    }
  }
  if (state.started_count > 0) --state.started_count;
  if (get_monotonic_time() - start_time < kSlowReadNs) return;
  const std::size_t end_count = std::min(ranges.size() - 1, kMaxStartedCount);
  if (state.started_count >= end_count) return;
  start_read(ranges.subspan(1 + state.started_count, end_count - state.started_count), kDeviceReadBytes);
  state.started_count = end_count;
}

}  // namespace rankscan::input
