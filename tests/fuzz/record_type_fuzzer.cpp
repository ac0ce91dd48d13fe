// A record type is refused with InputError, or any bytes of that type become one line of CSV for each record.
#include <algorithm>

#include "fuzz/fuzz_input.hpp"
#include "fuzz/input_error_filter.hpp"
#include "replay/export/columns.hpp"
#include "replay/export/record_fields.hpp"
#include "replay/export/table_encoder.hpp"

namespace rankscan::replay {
namespace {

class RecordTypeHarness {
 public:
  RecordTypeHarness() {
    for (const std::string_view text :
         {R"({"record_type":[["a","<i16"],["","|V3"],["b","<u2",[2,3]],["t","<M8[ns]"]],"decimals":{"b":7}})",
          R"({"record_type":[["s",[["x","<f4"],["y","|S5"]],[2]],["u","<U2"],["f","|b1"],["g","<f8"]]})"}) {
      const Bytes bytes = std::as_bytes(std::span(text));
      originals_.emplace_back(bytes.begin(), bytes.end());
    }
  }

  void run(fuzz::FuzzInput& input) {
    const fuzz::ByteVector bytes = input.take_datagram(originals_);
    const std::string metadata(view_values<char>(bytes).data(), bytes.size());
    std::size_t record_bytes = 0;
    fuzz::try_parse([&] { record_bytes = parse_record_fields(metadata).record_bytes; });
    if (record_bytes == 0) return;
    fuzz::ByteVector extent(2 * record_bytes);
    std::generate_n(extent.begin(), std::min<std::size_t>(extent.size(), 64),
                    [&] { return static_cast<std::byte>(input.take_index(256)); });
    const std::unique_ptr<RecordSource> source = make_user_source(metadata, {});
    TableBatch batch{std::vector<ColumnValues>(source->get_schema().size())};
    source->begin_extent({.bytes = extent}, 0);
    while (source->select_next_records(UINT64_MAX)) source->append_rows(batch);
    const std::unique_ptr<TableEncoder> encoder = make_csv_encoder(source->get_schema(), true);
    const auto characters = view_values<char>(encoder->encode_batch(batch).front());
    const std::string_view text(characters.data(), characters.size());
    bool is_quoted = false;
    const auto ends_line = [&](char character) { return !(is_quoted ^= character == '"') && character == '\n'; };
    fuzz::check_property(std::ranges::count_if(text, ends_line) == 3, "the header and each record are one line");
    fuzz::check_property(escape_invalid_utf8(text) == text, "the text is valid UTF-8");
  }

 private:
  std::vector<fuzz::ByteVector> originals_;
};

}  // namespace
}  // namespace rankscan::replay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  return rankscan::fuzz::run_persistent_harness<rankscan::replay::RecordTypeHarness>(data, size);
}
