// A stackful coroutine, so that a simulated process can be paused or killed in the middle of production code.
#pragma once

#include <ucontext.h>

#include <cstddef>
#include <functional>
#include <memory>

namespace rankscan::simulation {

class Fiber {
 public:
  explicit Fiber(std::function<void()> body);
  Fiber(const Fiber&) = delete;
  Fiber& operator=(const Fiber&) = delete;

  // Runs until the body yields or returns. After it has returned, the next call runs it again.
  void resume();
  // Called by the body, or by a fiber that the body has resumed.
  void yield();
  [[nodiscard]] bool is_inside_body() const { return is_inside_body_; }

 private:
  // __cxa_eh_globals of the Itanium C++ ABI. A fiber needs its own, because it can yield while it handles an exception.
  struct ExceptionState {
    void* caught_exceptions = nullptr;
    unsigned uncaught_count = 0;
  };

  static void run_body();

  std::function<void()> body_;
  std::unique_ptr<std::byte[]> stack_;  // NOLINT(modernize-avoid-c-arrays): left uninitialized, so mostly unmapped.
  ucontext_t context_{};
  ucontext_t caller_context_{};
  const void* resumed_stack_ = stack_.get();  // That of a nested fiber if that one has called yield().
  std::size_t resumed_stack_bytes_;
  ExceptionState exceptions_;
  const void* caller_stack_ = nullptr;
  std::size_t caller_stack_bytes_ = 0;
  bool is_inside_body_ = false;
};

}  // namespace rankscan::simulation
