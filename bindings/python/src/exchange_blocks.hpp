// The blocks of an exchange of NumPy arrays. A block consists of rows, which are the entries of the first axis. The
// library's elements are the items of the dtype, because a row may exceed the limit on an element. A row
// without bytes is sent as one byte, so that the library still compares the numbers of rows.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <utility>
#include <vector>

#include "arrays.hpp"

namespace rankscan::python {

// A scalar is one row.
inline py::ssize_t count_rows(const py::array& array) { return array.ndim() == 0 ? 1 : array.shape(0); }

// All methods throw std::invalid_argument.
class RowFormat {
 public:
  explicit RowFormat(const py::array& array);

  [[nodiscard]] const py::dtype& get_dtype() const { return dtype_; }
  [[nodiscard]] std::string describe_row() const { return describe_items(dtype_, row_shape_); }
  [[nodiscard]] py::array make_rows(py::ssize_t row_count) const;

  [[nodiscard]] bool has_empty_rows() const { return row_item_count_ == 0 || get_item_bytes(dtype_) == 0; }
  // The following methods then count one item for each row.
  void use_one_item_per_row() { has_one_item_per_row_ = true; }

  // Returns the items of each block, and the rows of all.
  [[nodiscard]] std::pair<std::vector<std::uint64_t>, py::ssize_t> convert_counts(py::handle row_counts,
                                                                                  const char* parameter_name,
                                                                                  int rank_count) const;
  // Returns the items of each block, or nothing if `send_counts` is None.
  [[nodiscard]] std::vector<std::uint64_t> divide_input(const py::array& input, py::handle send_counts,
                                                        int rank_count) const;
  // Accepts such rows, with or without a further first axis, and their flattened form.
  void check_output(const py::array& output, std::optional<py::ssize_t> row_count) const;

 private:
  py::dtype dtype_;
  std::vector<py::ssize_t> row_shape_;
  py::ssize_t row_item_count_ = 1;
  bool has_one_item_per_row_ = false;
};

}  // namespace rankscan::python
