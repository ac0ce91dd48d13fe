// The fragments that some directories had of one set when their index files were read.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <set>
#include <string>
#include <vector>

#include "input/cell_verification.hpp"
#include "input/fragment_index.hpp"
#include "input/set_file_name.hpp"
#include "storage/io/directory.hpp"

namespace rankscan::input {

// The buffers of FragmentCatalog::read_pieces, and the first fault that it has met.
struct PieceReadState {
  std::vector<PieceEntry> entries;
  std::vector<std::byte> bytes;
  std::vector<Piece> pieces;
  std::size_t started_count = 0;  // Of the next ranges, which the device has been asked for.
  std::string fault;              // It names the file.
  std::set<std::string> damaged_stems;
};

// The files that count as a set's. A chunk's id proves its content, so the committed files of other origins with its
// key can serve as copies.
struct FileSelection {
  std::uint64_t key = 0;
  std::uint64_t origin_id = 0;
  bool is_exclusive = false;  // The set must be complete without the files of other origins.
};

// Of the cell files among `names` that have an index.
[[nodiscard]] std::vector<std::string> list_stems(std::span<const std::string> names, const FileSelection& selection);

// Thread-safe.
class FragmentCatalog {
 public:
  using PieceVisitor = std::function<void(const ChunkRange& range, std::span<const Piece> pieces)>;

  // A file that is unreadable or truncated counts as far as it can. Throws std::system_error for a directory's fault.
  // With `verifies_marked_files`, the damaged pieces of those files do not count as listed.
  FragmentCatalog(std::span<const storage::Directory> directories, const FileSelection& selection,
                  bool verifies_marked_files);

  // The partitions of which any piece is listed.
  [[nodiscard]] const PartitionSet& get_held_partitions() const noexcept { return held_partitions_; }
  // The pieces of `chunks` that belong to `partitions` and are not listed.
  [[nodiscard]] std::vector<ChunkRange> list_missing_pieces(std::span<const ChunkDescriptor> chunks,
                                                            const PartitionSet& partitions) const;
  [[nodiscard]] PartitionSet find_complete_partitions(std::span<const ChunkDescriptor> chunks,
                                                      std::uint64_t partition_count) const;
  // Those that are incomplete only because of damaged pieces.
  [[nodiscard]] PartitionSet find_damaged_partitions(std::span<const ChunkDescriptor> chunks,
                                                     std::uint64_t partition_count) const;
  // Empty, or names a file that lacks what its index lists.
  [[nodiscard]] const std::string& get_fault() const noexcept { return fault_; }

  // Passes each intact piece of the first of `ranges` to `visit` once, with the consecutive ones. The caller reads the
  // other ranges next, so if the device had to supply this one, it is asked for those at once.
  void read_pieces(std::span<const ChunkRange> ranges, PieceReadState& state, const PieceVisitor& visit) const;
  // Lets the device read pieces in the background, with the neighboring ones up to a multiple of `alignment_bytes`.
  void start_read(std::span<const ChunkRange> ranges, std::uint64_t alignment_bytes) const;

 private:
  struct CellFile {
    std::size_t directory_index = 0;
    std::string stem;
    DamagedPieces damaged_pieces{};
  };
  // A compact IndexEntry, since every rank has all of its host's.
  struct Fragment {
    std::uint64_t chunk_id = 0;
    std::uint64_t offset = 0;
    std::uint32_t first_partition = 0;
    std::uint32_t end_partition = 0;
    std::uint32_t byte_count = 0;
    std::uint32_t file_index = 0;

    [[nodiscard]] PartitionRange get_partitions() const noexcept { return {first_partition, end_partition}; }
    [[nodiscard]] FragmentHeader get_header() const noexcept { return {{chunk_id, get_partitions()}, byte_count}; }
  };

  struct Extent {
    std::size_t file_index = 0;
    std::uint64_t begin_offset = 0;
    std::uint64_t end_offset = 0;
  };

  void append_extents(const ChunkRange& range, std::uint64_t alignment_bytes, std::vector<Extent>& extents) const;
  void add_file(const storage::Directory& directory, const std::string& stem, bool is_verified);
  void build_hash_table();
  [[nodiscard]] std::vector<ChunkRange> list_missing_pieces(std::span<const ChunkDescriptor> chunks,
                                                            const PartitionSet& partitions,
                                                            bool counts_damaged_pieces) const;
  [[nodiscard]] std::size_t find_bucket(std::uint64_t chunk_id) const noexcept {
    return (chunk_id >> 32U) * (bucket_offsets_.size() - 1) >> 32U;
  }
  [[nodiscard]] std::span<const Fragment> find_fragments(std::uint64_t chunk_id) const;
  [[nodiscard]] std::shared_ptr<const storage::DirectoryFile> open_file(std::size_t file_index) const;
  void read_fragment(const Fragment& fragment, PartitionRange partitions, PieceReadState& state,
                     const PieceVisitor& visit) const;

  std::vector<storage::Directory> directories_;  // Without watchdogs, which serve one thread each.
  std::vector<CellFile> files_;
  // A hash table: the fragments are ordered by chunk id, and these are the buckets' first indices.
  std::vector<Fragment> fragments_;
  std::vector<std::uint32_t> bucket_offsets_;
  PartitionSet held_partitions_;
  std::string fault_;
  mutable std::mutex mutex_;
  mutable std::map<std::size_t, std::shared_ptr<const storage::DirectoryFile>> open_files_;
};

}  // namespace rankscan::input
