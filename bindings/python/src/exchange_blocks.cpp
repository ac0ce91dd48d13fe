#include "exchange_blocks.hpp"

#include <algorithm>

#include "rankscan/call.hpp"

namespace rankscan::python {

RowFormat::RowFormat(const py::array& array) : dtype_(array.dtype()) {
  for (py::ssize_t axis = 1; axis < array.ndim(); ++axis) row_item_count_ *= row_shape_.emplace_back(array.shape(axis));
}

py::array RowFormat::make_rows(py::ssize_t row_count) const {
  std::vector<py::ssize_t> shape = row_shape_;
  shape.insert(shape.begin(), row_count);
  return make_array(dtype_, shape);
}

std::pair<std::vector<std::uint64_t>, py::ssize_t> RowFormat::convert_counts(py::handle row_counts,
                                                                             const char* parameter_name,
                                                                             int rank_count) const {
  const py::array array = convert_to_array(row_counts, parameter_name);
  const auto kind = array.dtype().attr("kind").cast<std::string>();
  if (array.ndim() != 1 || array.size() != rank_count || (kind != "i" && kind != "u") ||
      array.attr("min")() < py::int_(0)) {
    throw_invalid_argument("{} is {!r}; expected {} non-negative integers, one for each rank", parameter_name, array,
                           rank_count);
  }
  const py::array counts = array.attr("astype")("uint64");
  const std::uint64_t row_bytes = std::max<std::uint64_t>(row_item_count_ * get_item_bytes(dtype_), 1);
  std::vector<std::uint64_t> item_counts;
  std::uint64_t total_row_count = 0;
  for (const std::uint64_t row_count : std::span(static_cast<const std::uint64_t*>(counts.data()), rank_count)) {
    if (row_count > kMaxCallBytes / row_bytes - total_row_count) {
      throw_invalid_argument("the sum of {} exceeds the limit of {} bytes", parameter_name, kMaxCallBytes);
    }
    total_row_count += row_count;
    item_counts.push_back(has_one_item_per_row_ ? row_count : row_count * row_item_count_);
  }
  return {std::move(item_counts), total_row_count};
}

std::vector<std::uint64_t> RowFormat::divide_input(const py::array& input, py::handle send_counts,
                                                   int rank_count) const {
  if (send_counts.is_none()) {
    if (count_rows(input) % rank_count == 0) return {};
    throw_invalid_argument("the input has {} rows, which is not a multiple of the {} ranks; pass send_counts",
                           count_rows(input), rank_count);
  }
  auto [item_counts, row_count] = convert_counts(send_counts, "send_counts", rank_count);
  if (row_count != count_rows(input)) {
    throw_invalid_argument("the sum of send_counts is {}, but the input has {} rows", row_count, count_rows(input));
  }
  return std::move(item_counts);
}

void RowFormat::check_output(const py::array& output, std::optional<py::ssize_t> row_count) const {
  const Shape shape = get_shape(output);
  const bool has_rows = shape.size() <= 1 || (shape.size() >= row_shape_.size() &&
                                              std::ranges::equal(shape.last(row_shape_.size()), row_shape_));
  if (output.dtype().equal(dtype_) && has_rows && (!row_count || output.size() == *row_count * row_item_count_)) return;
  throw_invalid_argument("out has the dtype and shape {}; expected {}rows of {}", describe_array(output),
                         row_count ? std::to_string(*row_count) + ' ' : "", describe_row());
}

}  // namespace rankscan::python
