#include "number_normalizer.hpp"

#include <cmath>
#include <cstring>
#include <limits>
#include <utility>
#include <vector>

#include "arrays.hpp"

namespace rankscan::python {
namespace {

// Consecutive numbers of one type.
struct NumberRange {
  std::size_t offset;
  std::size_t byte_count;
  bool is_double;
};

void find_numbers(const py::dtype& dtype, std::size_t offset, std::size_t byte_count,
                  std::vector<NumberRange>& ranges) {
  const py::dtype base(dtype.attr("base"));  // The item type of a subarray, or else `dtype` itself.
  if (base.attr("names").is_none()) {
    const auto code = base.attr("char").cast<char>();
    const bool is_double = code == 'd' || code == 'D';
    if ((is_double || code == 'f' || code == 'F') && base.attr("isnative").cast<bool>()) {
      ranges.push_back({offset, byte_count, is_double});
    }
    return;
  }
  for (std::size_t item_offset = offset; item_offset < offset + byte_count; item_offset += get_item_bytes(base)) {
    for (const py::handle name : base.attr("names")) {
      const py::tuple field(base.attr("fields")[name]);
      const py::dtype field_dtype(field[0]);
      find_numbers(field_dtype, item_offset + field[1].cast<std::size_t>(), get_item_bytes(field_dtype), ranges);
    }
  }
}

// The numbers may be unaligned.
template <typename Number>
void normalize_numbers(std::byte* numbers, std::size_t byte_count) {
  for (std::size_t offset = 0; offset < byte_count; offset += sizeof(Number)) {
    Number number = 0;
    std::memcpy(&number, numbers + offset, sizeof(number));
    if (number != 0 && !std::isnan(number)) continue;
    number = number == 0 ? 0 : std::numeric_limits<Number>::quiet_NaN();
    std::memcpy(numbers + offset, &number, sizeof(number));
  }
}

}  // namespace

std::function<void(std::byte* items)> make_number_normalizer(const py::dtype& dtype, std::size_t byte_count) {
  std::vector<NumberRange> ranges;
  find_numbers(dtype, 0, byte_count, ranges);
  if (ranges.empty()) return {};
  return [ranges = std::move(ranges)](std::byte* items) {
    for (const NumberRange& range : ranges) {
      (range.is_double ? normalize_numbers<double> : normalize_numbers<float>)(items + range.offset, range.byte_count);
    }
  };
}

}  // namespace rankscan::python
