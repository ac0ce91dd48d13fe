// A stop token that is requested once either of two others is.
#pragma once

#include <stop_token>

namespace rankscan::input {

class LinkedStopSource {
 public:
  LinkedStopSource(const std::stop_token& first, const std::stop_token& second)
      : first_callback_(first, StopRequest{source_}), second_callback_(second, StopRequest{source_}) {}

  [[nodiscard]] std::stop_token get_token() const noexcept { return source_.get_token(); }

 private:
  struct StopRequest {
    std::stop_source source;
    void operator()() noexcept { source.request_stop(); }
  };

  std::stop_source source_;
  std::stop_callback<StopRequest> first_callback_;
  std::stop_callback<StopRequest> second_callback_;
};

}  // namespace rankscan::input
