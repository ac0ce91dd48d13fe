#include "sparse_program.hpp"

#include <cstring>
#include <utility>

#include "arrays.hpp"

namespace rankscan::python {
namespace {

// Returns a copy, which Python code cannot change while it is in use.
std::vector<std::int64_t> convert_indices(py::handle value) {
  py::array array = convert_to_array(value, "indices");
  // An empty list has a floating-point dtype.
  if (array.ndim() != 1 || (array.size() != 0 && array.dtype().kind() != 'i' && array.dtype().kind() != 'u')) {
    throw_invalid_argument("indices has dtype {} and shape {}; expected a sequence of integers", array.dtype(),
                           array.attr("shape"));
  }
  const py::dtype dtype = py::dtype::of<std::int64_t>();
  if (!array.dtype().is(dtype)) array = array.attr("astype")(dtype);
  std::vector<std::int64_t> indices(array.size());
  if (!indices.empty()) std::memcpy(indices.data(), array.data(), indices.size() * sizeof(std::int64_t));
  return indices;
}

}  // namespace

SparseArrayView::SparseArrayView(py::dtype dtype, const std::vector<py::ssize_t>& element_shape,
                                 std::size_t element_bytes)
    : dtype_(std::move(dtype)), shape_{0}, element_bytes_(element_bytes) {
  for (const py::ssize_t length : element_shape) shape_.push_back(length);
}

void SparseArrayView::open(SparseVector& vector) {
  is_touched_.resize(vector.size());
  vector_ = &vector;
}

void SparseArrayView::close() noexcept {
  vector_ = nullptr;
  remove_indices(0);
  arrays_.clear();
}

SparseVector& SparseArrayView::get_vector() const {
  if (vector_ == nullptr) throw std::runtime_error("a SparseView can be used only during the call that received it");
  return *vector_;
}

py::array SparseArrayView::touch_elements(py::handle indices) {
  const std::vector<std::int64_t> new_indices = convert_indices(indices);
  shape_.front() = std::ssize(new_indices);
  py::array elements = make_array(dtype_, shape_);
  // No Python code runs from here on, so no other thread can close the view.
  SparseVector& vector = get_vector();
  const std::size_t kept_count = indices_.size();
  try {
    for (const std::int64_t index : new_indices) add_index(index);
    arrays_.push_back({elements, new_indices.size()});
  } catch (...) {
    remove_indices(kept_count);
    throw;
  }
  auto* element = static_cast<std::byte*>(elements.mutable_data());
  for (const std::int64_t index : new_indices) {
    std::memcpy(std::exchange(element, element + element_bytes_), vector.touch_element(index), element_bytes_);
  }
  return elements;
}

void SparseArrayView::add_index(std::int64_t index) {
  if (index < 0) throw py::index_error("index " + std::to_string(index) + " is negative");
  if (vector_->touch_element(index) == nullptr) vector_->throw_if_failed();
  if (is_touched_[index]) {
    throw py::value_error("index " + std::to_string(index) +
                          " is touched twice in one call; use numpy.unique(indices, return_inverse=True)");
  }
  indices_.push_back(index);
  is_touched_[index] = true;
}

void SparseArrayView::remove_indices(std::size_t kept_count) noexcept {
  for (; indices_.size() > kept_count; indices_.pop_back()) is_touched_[indices_.back()] = false;
}

void SparseArrayView::store_elements() const {
  auto index = indices_.begin();
  for (const auto& [elements, element_count] : arrays_) {
    if (get_byte_count(elements) != element_count * element_bytes_ || (elements.flags() & py::array::c_style) == 0) {
      throw std::invalid_argument("the size or the strides of an array from touch_elements have changed");
    }
    const auto* const bytes = static_cast<const std::byte*>(elements.data());
    for (std::size_t position = 0; position < element_count; ++position) {
      std::memcpy(vector_->touch_element(*index++), bytes + position * element_bytes_, element_bytes_);
    }
  }
}

SparseArrayProgram::SparseArrayProgram(ArrayProgram& functions, const py::dtype& dtype,
                                       const std::vector<py::ssize_t>& element_shape, std::size_t element_bytes)
    : SparseStepProgram(element_bytes),
      functions_(functions),
      view_object_(py::cast(SparseArrayView(dtype, element_shape, element_bytes))) {}

template <typename Function>
void SparseArrayProgram::pass_view(SparseVector& vector, const Function& call_function) {
  view_.open(vector);
  try {
    // StepLoop.run would take the result as the vector, so it must not be ignored here.
    if (!call_function(view_object_).is_none()) {
      throw std::invalid_argument("the result is not None; modify the array that touch_elements returns instead");
    }
    view_.store_elements();
  } catch (...) {
    view_.close();
    throw;
  }
  view_.close();
}

void SparseArrayProgram::fold_sparse(const StepContext& context, const void* parameters, SparseVector& input) {
  functions_.run_fold({&context, 1}, parameters, [&](const auto& call_function) { pass_view(input, call_function); });
}

void SparseArrayProgram::apply_sparse(const StepContext& context, const void* parameters, SparseVector& state,
                                      StepOutput& output) {
  functions_.run_apply({&context, 1}, parameters, output.is_stored(),
                       [&](const auto& call_function) { pass_view(state, call_function); });
  functions_.get_output().flush(output);
}

}  // namespace rankscan::python
