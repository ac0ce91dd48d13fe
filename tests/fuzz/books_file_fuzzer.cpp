// An opening file is refused with InputError, or its books survive the round trip through a closing file.
#include <algorithm>
#include <string>

#include "fuzz/fuzz_input.hpp"
#include "fuzz/input_error_filter.hpp"
#include "replay/input/books_file.hpp"
#include "unit/replay/input/temporary_file.hpp"

namespace rankscan::replay {
namespace {

fuzz::ByteVector copy_bytes(std::string_view text) {
  const Bytes bytes = std::as_bytes(std::span(text));
  return {bytes.begin(), bytes.end()};
}

struct BooksHarness {
  void run(fuzz::FuzzInput& input) const {
    File file = make_temporary_file("");
    file.write_at(0, input.take_datagram(originals));
    std::vector<BookRow> books;
    fuzz::try_parse([&] { books = read_books_file(file.get_descriptor_path()); });
    const std::string text = format_books_file(books);
    const std::vector<BookRow> reread = read_books_file(make_temporary_file(text).get_descriptor_path());
    fuzz::check_property(is_closing_text(text) &&
                             std::ranges::equal(books, reread, {}, &BookRow::name, &BookRow::name) &&
                             format_books_file(reread) == text,
                         "a closing file opens with the books that were written");
  }

  std::vector<fuzz::ByteVector> originals{
      copy_bytes("symbol,position,cash,fees\nA,1,-2.5,3\n\"B,'=\",0,0,0\n"),
      copy_bytes("Books\r\nAccount;Symbol;Position;Cash\r\n7;A;1.200,5;($3,00)\r\n"),
      copy_bytes("symbol,position,currency,last_time,last_event,book_count\n"
                 "A,1,USD,2031-03-14T09:30:01.25+01:00,0x0123456789abcdef,2\nB,2,,03/04/2031,,2\n")};
};

}  // namespace
}  // namespace rankscan::replay

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  return rankscan::fuzz::run_persistent_harness<rankscan::replay::BooksHarness>(data, size);
}
