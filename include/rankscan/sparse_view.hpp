// Views through which `fold` and `apply` access single elements, so that a step loop stores, combines and sends only
// the elements that a step touches. docs/guides/step-loop.md describes them.
#pragma once

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>

#include "rankscan/export.h"
#include "rankscan/step_program.hpp"

namespace rankscan {

// The type-erased vector of one call of `fold` or `apply`. It and its elements' addresses are valid during that call.
class RANKSCAN_EXPORT SparseVector {
 public:
  // Element indices[p] is at position p of `elements`, for each p below `count`. positions[i] is valid only if
  // indices[positions[i]] is i, so the table needs no initialization. Each array has room for all elements.
  struct Storage {
    std::byte* elements = nullptr;
    std::uint32_t* indices = nullptr;  // Null for a dense vector, in which each position equals its index.
    std::uint32_t* positions = nullptr;
    std::uint32_t count = 0;
    const void* identity = nullptr;  // The value of a new element. If null, none can be added.
  };

  SparseVector(std::size_t element_count, std::size_t element_bytes, const Storage& storage) noexcept
      : element_count_(element_count), element_bytes_(element_bytes), storage_(storage) {}
  SparseVector(const SparseVector&) = delete;
  SparseVector& operator=(const SparseVector&) = delete;

  [[nodiscard]] std::size_t size() const noexcept { return element_count_; }
  [[nodiscard]] const Storage& get_storage() const noexcept { return storage_; }

  // Returns the address of element `index`. Returns null if `index` is out of range or, in `apply`, if the element is
  // unknown because `fold` has not touched it. The step then fails, whatever the caller does.
  [[nodiscard]] void* touch_element(std::size_t index) noexcept { return touch_element(index, element_bytes_); }

  // Throws std::out_of_range if touch_element has returned null.
  void throw_if_failed() const {
    if (invalid_index_) [[unlikely]] {
      throw_invalid_index();
    }
  }

 private:
  template <Element T>
  friend class SparseView;

  // A constant `element_bytes` lets the compiler inline the copy.
  [[gnu::always_inline]] void* touch_element(std::size_t index, std::size_t element_bytes) noexcept {
    if (index < element_count_) [[likely]] {
      if (storage_.indices == nullptr) return storage_.elements + index * element_bytes;
      if (is_indexed(index)) return storage_.elements + storage_.positions[index] * element_bytes;
      if (storage_.identity != nullptr) {
        const std::uint32_t position = storage_.count++;
        storage_.indices[position] = static_cast<std::uint32_t>(index);
        storage_.positions[index] = position;
        return std::memcpy(storage_.elements + position * element_bytes, storage_.identity, element_bytes);
      }
    }
    return find_unindexed_element(index);
  }
  [[nodiscard]] bool is_indexed(std::size_t index) const noexcept {
    const std::uint32_t position = storage_.positions[index];
    return position < storage_.count && storage_.indices[position] == index;
  }
  void* find_unindexed_element(std::size_t index) noexcept;
  [[noreturn]] void throw_invalid_index() const;

  std::size_t element_count_;
  std::size_t element_bytes_;
  Storage storage_;
  std::optional<std::size_t> invalid_index_;  // The first for which touch_element has returned null.
};

// Takes the role of std::span<T> in `fold` and `apply`. Copies refer to the same vector.
template <Element T>
class SparseView {
 public:
  explicit SparseView(SparseVector& vector) noexcept : vector_(&vector) {}

  [[nodiscard]] std::size_t size() const noexcept { return vector_->size(); }

  // Touches element `index`. `apply` may touch only what the same rank's `fold` has touched in that step. Otherwise,
  // and if `index` is not below size(), it can throw std::out_of_range, and the step then fails on all ranks.
  [[gnu::always_inline]] T& operator[](std::size_t index) const {
    void* const element = vector_->touch_element(index, sizeof(T));
    if (element == nullptr) [[unlikely]] {
      vector_->throw_invalid_index();
    }
    return *static_cast<T*>(element);
  }

 private:
  SparseVector* vector_;
};

// A program for touched elements. The loop stores only those if StepLoopOptions::is_in_place is set and the operator is
// exact, element-wise and has an identity. Otherwise, and in rare steps, the vectors are dense.
class SparseStepProgram : public StepProgram {
 public:
  virtual void fold_sparse(const StepContext& context, const void* parameters, SparseVector& input) = 0;
  virtual void apply_sparse(const StepContext& context, const void* parameters, SparseVector& state,
                            StepOutput& output) = 0;

  void fold(const StepContext& context, const void* parameters, std::span<std::byte> input) final {
    SparseVector vector(input.size() / element_bytes_, element_bytes_, {.elements = input.data()});
    fold_sparse(context, parameters, vector);
    vector.throw_if_failed();
  }
  void apply(const StepContext& context, const void* parameters, std::span<std::byte> state, StepOutput& output) final {
    SparseVector vector(state.size() / element_bytes_, element_bytes_, {.elements = state.data()});
    apply_sparse(context, parameters, vector, output);
    vector.throw_if_failed();
  }
  SparseStepProgram* get_sparse_program() noexcept final { return this; }

 protected:
  explicit SparseStepProgram(std::size_t element_bytes) noexcept : element_bytes_(element_bytes) {}
  ~SparseStepProgram() = default;

 private:
  std::size_t element_bytes_;
};

}  // namespace rankscan
