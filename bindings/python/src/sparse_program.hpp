// A step loop whose Python functions get only the elements that they touch.
#pragma once

#include <pybind11/numpy.h>

#include <vector>

#include "array_program.hpp"
#include "rankscan/sparse_view.hpp"

namespace rankscan::python {

// rankscan.SparseView. It hands out copies, because a function could keep a view after the loop has reused its memory.
// Two copies of one element would lose an update, so each index may be touched only once in a call.
class SparseArrayView {
 public:
  SparseArrayView(py::dtype dtype, const std::vector<py::ssize_t>& element_shape, std::size_t element_bytes);

  void open(SparseVector& vector);
  // Copies the arrays of touch_elements back to the vector.
  void store_elements() const;
  void close() noexcept;

  // These throw unless the view is open.
  [[nodiscard]] std::size_t get_size() const { return get_vector().size(); }
  py::array touch_elements(py::handle indices);

 private:
  struct TouchedArray {
    py::array elements;
    std::size_t element_count = 0;
  };

  [[nodiscard]] SparseVector& get_vector() const;
  void add_index(std::int64_t index);
  void remove_indices(std::size_t kept_count) noexcept;

  py::dtype dtype_;
  std::vector<py::ssize_t> shape_;  // A placeholder for the element count, then the shape of an element.
  std::size_t element_bytes_;
  SparseVector* vector_ = nullptr;
  std::vector<TouchedArray> arrays_;
  std::vector<std::size_t> indices_;  // Of the elements of arrays_, in order.
  std::vector<bool> is_touched_;      // By index: whether indices_ has it.
};

// The loop calls the overrides without the GIL; everything else requires it.
class SparseArrayProgram final : public SparseStepProgram {
 public:
  SparseArrayProgram(ArrayProgram& functions, const py::dtype& dtype, const std::vector<py::ssize_t>& element_shape,
                     std::size_t element_bytes);

  Parameters get_parameters(std::uint64_t step, std::span<const std::byte> carry,
                            const Parameters& candidate) override {
    return functions_.get_parameters(step, carry, candidate);
  }
  bool are_equal(const void* first_parameters, const void* second_parameters) override {
    return functions_.are_equal(first_parameters, second_parameters);
  }
  bool clear_padding(std::span<std::byte> vector) noexcept override { return functions_.clear_padding(vector); }
  [[nodiscard]] ProgramTraits get_traits() override { return functions_.get_traits(); }
  std::span<const std::byte> get_parameter_bytes(const void* parameters) override {
    return functions_.get_parameter_bytes(parameters);
  }
  void fold_sparse(const StepContext& context, const void* parameters, SparseVector& input) override;
  void apply_sparse(const StepContext& context, const void* parameters, SparseVector& state,
                    StepOutput& output) override;

 private:
  template <typename Function>
  void pass_view(SparseVector& vector, const Function& call_function);

  ArrayProgram& functions_;
  py::object view_object_;
  SparseArrayView& view_ = view_object_.cast<SparseArrayView&>();
};

}  // namespace rankscan::python
