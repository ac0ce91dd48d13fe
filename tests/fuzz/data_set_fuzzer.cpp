// A modified commit record, index, fragment or request of a data set is refused, or yields only the original bytes.
#include <algorithm>
#include <cstdlib>

#include "fuzz/fuzz_input.hpp"
#include "input/chunk_builder.hpp"
#include "input/copy_client.hpp"
#include "input/copy_server.hpp"
#include "input/host_rounds.hpp"
#include "input/set_record.hpp"
#include "transport/request_server.hpp"

namespace rankscan::input {
namespace {

using fuzz::ByteVector;
using fuzz::check_property;

constexpr std::uint64_t kPartitionCount = 5;

std::filesystem::path create_directory() {
  std::string path = std::filesystem::temp_directory_path() / "rankscan-fuzz-XXXXXX";
  check_property(::mkdtemp(path.data()) != nullptr, "the directory is created");
  return path;
}

class DataSetHarness {
 public:
  DataSetHarness() {
    for (const std::uint64_t partition : {0, 1, 3, 1, 4})
      builder_.append(partition % 2, partition, ByteVector(7, std::byte(partition)));
    chunk_ = builder_.finish_chunk(0, 0);
    BufferPool pool;
    fragments_ = chunk_.encode_fragments(make_partition_set(std::array<PartitionRange, 2>{{{0, 2}, {3, 5}}}), pool);
    FragmentStore store({directory_, 0, false, std::chrono::minutes(1)});
    store.append_fragments(fragments_, {});
    store.flush();
    request_ = encode_fields(ChunkRange{chunk_.descriptor.id, {0, kPartitionCount}});
    std::ranges::copy(encode_fields(RequestTrailer{0, RequestKind::kRead}), std::back_inserter(request_));
    record_ =
        encode_set_record({{{{"input", "a"}}, 2, kPartitionCount, 1}, 7, 2, {chunk_.descriptor}, {1}, {ByteVector(3)}});
  }
  DataSetHarness(const DataSetHarness&) = delete;
  DataSetHarness& operator=(const DataSetHarness&) = delete;
  ~DataSetHarness() {
    std::error_code error;
    std::filesystem::remove_all(directory_, error);
  }

  void run(fuzz::FuzzInput& input) const {
    check_fragments(input.take_datagram({fragments_}));
    const std::optional<SetRecord> record = decode_set_record(input.take_datagram({record_}));
    check_property(!record || encode_set_record(*record) == record_, "a modified record is refused");
    const IndexEntry entry{{{chunk_.descriptor.id, {0, 2}}, 9}, 40};
    decode_index(input.take_datagram({encode_index_batch({&entry, 1}, true)}), [&](const IndexEntry& decoded) {
      check_property(encode_fields(decoded) == encode_fields(entry), "a modified index lists no other fragment");
      return true;
    });
    check_request(input.take_datagram({request_}));
  }

 private:
  void check_fragments(Bytes bytes) const {
    for (const FragmentView& fragment : split_fragments(bytes).value_or(std::vector<FragmentView>())) {
      const auto [chunk_id, partitions] = fragment.header.range;
      for (std::uint64_t partition = partitions.begin; partition < partitions.end; ++partition) {
        const std::optional<Bytes> piece = fragment.get_piece(partition);
        check_property(!piece || (chunk_id == chunk_.descriptor.id && partition < kPartitionCount &&
                                  std::ranges::equal(*piece, chunk_.pieces[partition].bytes)),
                       "a verified piece is the original one");
      }
    }
  }

  void check_request(const ByteVector& request) const {
    try {
      const ByteVector reply = handle_copy_request(request, [this](std::uint64_t) { return files_; }, {});
      FieldReader reader(reply);
      ReadReplyHeader header;
      check_property(reader.read(header), "a reply has a header");
      check_fragments(reader.get_remaining_bytes());
      check_property(request != request_ || std::ranges::equal(reader.get_remaining_bytes(), fragments_),
                     "an unmodified request gets all stored fragments");
    } catch (const transport::RequestRefusal&) {
      check_property(request != request_, "an unmodified request is answered");
    }
  }

  std::filesystem::path directory_ = create_directory();
  std::shared_ptr<SetFiles> files_ = std::make_shared<SetFiles>(std::span(&directory_, 1), 0);
  ChunkBuilder builder_{kPartitionCount};
  Chunk chunk_;
  ByteVector fragments_;
  ByteVector request_;
  ByteVector record_;
};

}  // namespace
}  // namespace rankscan::input

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  return rankscan::fuzz::run_persistent_harness<rankscan::input::DataSetHarness>(data, size);
}
