#include <stdexcept>

#include "base/field_codec.hpp"
#include "replay/export/parquet_protocol.hpp"
#include "replay/export/table_encoder.hpp"
#include "replay/input/parquet_helper.hpp"
#include "system/system_error.hpp"

namespace rankscan::replay {
namespace {

class ParquetEncoder final : public TableEncoder {
 public:
  explicit ParquetEncoder(const TableSchema& schema)
      : memory_file_(check_system_call(::memfd_create("rankscan-parquet", MFD_CLOEXEC), "create a memory file")),
        memory_(memory_file_.get()),
        helper_({"write", std::string(kParquetProtocolVersion)}, memory_file_.get()) {
    const std::vector<std::byte> message = encode_fields(schema);
    std::ranges::copy(message, memory_.map_bytes(message.size()).begin());
    exchange_messages(message.size());
  }

  Bytes encode_batch(const TableBatch& batch) override {
    std::size_t size = 0;
    const auto append_bytes = [&](Bytes bytes) {
      std::ranges::copy(bytes, memory_.map_bytes(size + align_message_size(bytes.size())).subspan(size).begin());
      size += align_message_size(bytes.size());
    };
    const auto append_count = [&](std::uint64_t count) { append_bytes(std::as_bytes(std::span(&count, 1))); };
    append_count(batch.row_count);
    for (const ColumnValues& column : batch.columns) {
      for (const ValueBuffer* buffer : {&column.values, &column.text, &column.null_rows}) {
        append_count(buffer->get_size());
        append_bytes(buffer->get_bytes());
      }
    }
    return exchange_messages(size);
  }

  Bytes finish_file() override { return exchange_messages(0); }

 private:
  Bytes exchange_messages(std::uint64_t size) {
    const std::span<std::byte> size_bytes = std::as_writable_bytes(std::span(&size, 1));
    helper_.write_bytes(size_bytes);
    if (helper_.read_bytes(size_bytes) != sizeof(size)) throw std::runtime_error("rankscan-parquet has ended early");
    return memory_.map_bytes(size);
  }

  FileDescriptor memory_file_;
  MessageMemory memory_;
  ParquetHelper helper_;
};

}  // namespace

std::unique_ptr<TableEncoder> make_parquet_encoder(const TableSchema& schema) {
  return std::make_unique<ParquetEncoder>(schema);
}

}  // namespace rankscan::replay
