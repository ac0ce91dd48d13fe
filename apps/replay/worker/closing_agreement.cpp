#include "replay/worker/closing_agreement.hpp"

#include <array>

#include "base/field_codec.hpp"
#include "rankscan/builtin_operators.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {

void agree_on_closing_books(Communicator& communicator, std::optional<ClosingBooks>& books) {
  // The maximum of a value and of its complement give its bounds, which a rank without that value leaves unchanged.
  enum : std::uint8_t { kMaxText, kMinText, kMaxCurrencies, kMinCurrencies, kBestRank, kCount };
  std::array<std::uint64_t, kCount> values{};
  if (books) {
    values[kMaxText] = hash_closing_text(books->text);
    values[kMinText] = ~values[kMaxText];
    values[kMaxCurrencies] = books->currency_hash.value_or(0);
    values[kMinCurrencies] = books->currency_hash ? ~*books->currency_hash : 0;
    const std::uint64_t detail_level = 1U + (books->currency_hash ? 2U : 0U) + (books->has_unknown_trade ? 0U : 1U);
    values[kBestRank] = detail_level << 32U | static_cast<std::uint32_t>(communicator.rank());
  }
  communicator.all_reduce(values, values, make_max_operator<std::uint64_t>()).throw_if_failed();
  if (values[kMaxText] <= ~values[kMinText]) return;
  if (values[kMaxCurrencies] > ~values[kMinCurrencies]) {
    throw InputError(
        "the hosts' copies of --trades have equal events, but state different currencies; convert the "
        "trade files once, and copy the result to all hosts");
  }
  const auto root = static_cast<int>(values[kBestRank] & UINT32_MAX);
  std::vector<std::byte> bytes = books ? encode_fields(*books) : std::vector<std::byte>();
  std::array byte_count{bytes.size()};
  communicator.broadcast(byte_count, root).throw_if_failed();
  bytes.resize(byte_count[0]);
  communicator.broadcast(bytes, root).throw_if_failed();
  if (books) books = decode_fields<ClosingBooks>(bytes).value();
}

}  // namespace rankscan::replay
