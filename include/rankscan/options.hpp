// Options of Communicator::connect.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

namespace rankscan {

enum class Agreement : std::uint8_t {
  kUniform,    // A rank returns success once every host has the result.
  kSurvivors,  // One outcome on the hosts that take part in recovery, in ceil(log2 p) one-ported rounds.
  kNone,       // MPI's semantics: outcomes can differ between ranks after a fault.
};

// How the applications of an operator that is not exact are grouped, which determines the bits of its results.
enum class Parenthesisation : std::uint8_t {
  kAuto,       // kCanonical, unless the launcher, the environment or ConnectOptions selects kLayout.
  kCanonical,  // The bits depend only on the rank count and the inputs.
  // Sends fewer bytes if the hosts' rank counts are not one power of two. It is off by default because the bits then
  // also depend on the hosts, their cores, the call's shape and the library version. Use it for long vectors whose
  // results need not be reproduced elsewhere.
  kLayout,
};

inline constexpr std::array<std::string_view, 3> kAgreementNames = {"uniform", "survivors", "none"};

// The name as `--agreement` spells it.
constexpr std::string_view get_agreement_name(Agreement agreement) {
  const auto index = static_cast<std::size_t>(agreement);
  return index < kAgreementNames.size() ? kAgreementNames[index] : "unknown";
}

constexpr std::optional<Agreement> parse_agreement(std::string_view name) {
  for (std::size_t index = 0; index < kAgreementNames.size(); ++index) {
    if (kAgreementNames[index] == name) return static_cast<Agreement>(index);
  }
  return std::nullopt;
}

inline constexpr std::chrono::nanoseconds kNoTimeout = std::chrono::nanoseconds::max();

// Lets a program that already has a communication layer, such as MPI, supply what a launcher would.
struct Bootstrap {
  int rank = 0;
  int size = 1;
  // Collective: returns every rank's `contribution`, in rank order. Called only during connect().
  std::function<std::vector<std::string>(const std::string& contribution)> all_gather;
  // If false, connect() never binds the calling thread to a core, as with RANKSCAN_NO_PIN=1. Equal on all ranks.
  bool may_bind_threads = true;
};

struct ConnectOptions {
  // Defaults for settings that neither the launcher nor the RANKSCAN_* environment gives. Equal on all ranks.
  std::optional<std::chrono::nanoseconds> timeout{};
  std::optional<Agreement> agreement{};
  std::optional<Bootstrap> bootstrap{};
  // Called on the waiting thread about every `idle_interval` while a call, connect() or recover() waits, and in
  // each round of a stage. Returning false interrupts the wait: a call or a stage then fails on all ranks with
  // kInterrupted. An exception does the same to a call, and is rethrown to the caller once the wait has ended.
  std::function<bool()> on_idle{};
  std::chrono::nanoseconds idle_interval = std::chrono::milliseconds(20);
  // A default, like `agreement`.
  Parenthesisation parenthesisation = Parenthesisation::kAuto;
  // States that the program begins with tasks or a data set, so that its job may start without a missing host. That is
  // implied if the executable itself calls one of their functions in the shared library.
  bool has_stages = false;
};

}  // namespace rankscan
