#include "simulation/fiber.hpp"

#include <cxxabi.h>

#include <utility>

// Null without AddressSanitizer, which must be told of each stack switch to unwind exceptions correctly.
// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" [[gnu::weak, gnu::visibility("default")]] void __sanitizer_start_switch_fiber(void**, const void*,
                                                                                         std::size_t);
extern "C" [[gnu::weak, gnu::visibility("default")]] void __sanitizer_finish_switch_fiber(void*, const void**,
                                                                                          std::size_t*);
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)

namespace rankscan::simulation {
namespace {

constexpr std::size_t kStackBytes = std::size_t{256} << 10U;

thread_local Fiber* resumed_fiber = nullptr;

void start_switch(void** fake_stack, const void* stack, std::size_t stack_bytes) {
  if (__sanitizer_start_switch_fiber != nullptr) __sanitizer_start_switch_fiber(fake_stack, stack, stack_bytes);
}

void finish_switch(void* fake_stack, const void** previous_stack, std::size_t* previous_bytes) {
  if (__sanitizer_finish_switch_fiber != nullptr) {
    __sanitizer_finish_switch_fiber(fake_stack, previous_stack, previous_bytes);
  }
}

}  // namespace

Fiber::Fiber(std::function<void()> body)
    : body_(std::move(body)), stack_(new std::byte[kStackBytes]), resumed_stack_bytes_(kStackBytes) {
  getcontext(&context_);
  context_.uc_stack.ss_sp = stack_.get();
  context_.uc_stack.ss_size = kStackBytes;
  makecontext(&context_, &run_body, 0);
}

void Fiber::resume() {
  resumed_fiber = this;
  void* fake_stack = nullptr;
  auto& thread_exceptions = *reinterpret_cast<ExceptionState*>(abi::__cxa_get_globals());
  std::swap(thread_exceptions, exceptions_);
  start_switch(&fake_stack, resumed_stack_, resumed_stack_bytes_);
  swapcontext(&caller_context_, &context_);
  finish_switch(fake_stack, &resumed_stack_, &resumed_stack_bytes_);
  std::swap(thread_exceptions, exceptions_);
}

void Fiber::yield() {
  void* fake_stack = nullptr;
  start_switch(&fake_stack, caller_stack_, caller_stack_bytes_);
  swapcontext(&context_, &caller_context_);
  finish_switch(fake_stack, &caller_stack_, &caller_stack_bytes_);
}

void Fiber::run_body() {
  Fiber& fiber = *resumed_fiber;
  finish_switch(nullptr, &fiber.caller_stack_, &fiber.caller_stack_bytes_);
  while (true) {
    fiber.is_inside_body_ = true;
    fiber.body_();
    fiber.is_inside_body_ = false;
    fiber.yield();
  }
}

}  // namespace rankscan::simulation
