// The fragments that some directories had of one set when their index files were read.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <string>
#include <vector>

#include "input/fragment_index.hpp"
#include "storage/io/directory.hpp"

namespace rankscan::input {

// The buffers of FragmentCatalog::read_pieces, and the first fault that it has met.
struct PieceReadState {
  std::vector<PieceEntry> entries;
  std::vector<std::byte> bytes;
  std::vector<Piece> pieces;
  std::string fault;  // It names the file.
};

// Thread-safe.
class FragmentCatalog {
 public:
  using PieceVisitor = std::function<void(const ChunkRange& range, std::span<const Piece> pieces)>;

  // A file that is unreadable or truncated counts as far as it can. Throws std::system_error for a directory's fault.
  FragmentCatalog(std::span<const storage::Directory> directories, std::uint64_t key);

  // The partitions of which any piece is listed.
  [[nodiscard]] const PartitionSet& get_held_partitions() const noexcept { return held_partitions_; }
  // The pieces of `chunks` that belong to `partitions` and are not listed.
  [[nodiscard]] std::vector<ChunkRange> list_missing_pieces(std::span<const ChunkDescriptor> chunks,
                                                            const PartitionSet& partitions) const;
  [[nodiscard]] PartitionSet find_complete_partitions(std::span<const ChunkDescriptor> chunks,
                                                      std::uint64_t partition_count) const;
  // Empty, or names a file that lacks what its index lists.
  [[nodiscard]] const std::string& get_fault() const noexcept { return fault_; }

  // Passes each intact piece of `range` to `visit` once, with the consecutive ones. Returns true if those were all.
  bool read_pieces(const ChunkRange& range, PieceReadState& state, const PieceVisitor& visit) const;
  // Lets the device read a piece in the background, with those of the neighboring partitions.
  void start_read(std::uint64_t chunk_id, std::uint64_t partition) const;

 private:
  struct CellFile {
    std::size_t directory_index = 0;
    std::string name;
  };
  struct Fragment {
    IndexEntry entry;
    std::size_t file_index = 0;
  };

  void add_file(const storage::Directory& directory, const std::string& stem);
  [[nodiscard]] std::span<const Fragment> find_fragments(std::uint64_t chunk_id) const;
  [[nodiscard]] std::shared_ptr<const storage::File> open_file(std::size_t file_index) const;
  void read_fragment(const Fragment& fragment, PartitionRange partitions, PieceReadState& state,
                     const PieceVisitor& visit) const;

  std::vector<storage::Directory> directories_;  // Without watchdogs, which serve one thread each.
  std::vector<CellFile> files_;
  std::vector<Fragment> fragments_;  // Ascending by chunk id.
  PartitionSet held_partitions_;
  std::string fault_;
  mutable std::mutex mutex_;
  mutable std::map<std::size_t, std::shared_ptr<const storage::File>> open_files_;
};

}  // namespace rankscan::input
