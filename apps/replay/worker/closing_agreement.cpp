#include "replay/worker/closing_agreement.hpp"

#include <algorithm>
#include <array>

#include "base/field_codec.hpp"
#include "rankscan/builtin_operators.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {

void agree_on_closing_books(Communicator& communicator, std::optional<ClosingBooks>& books) {
  // The maximum of a value and of its complement give its bounds, which a rank without that value leaves unchanged.
  enum : std::uint8_t { kMaxHash, kMinHash, kBestRank, kCount };
  std::array<std::uint64_t, kCount> values{};
  if (books) {
    values[kMaxHash] = hash_closing_text(books->text);
    values[kMinHash] = ~values[kMaxHash];
    const std::uint64_t currency_count = books->currencies.size() - std::ranges::count(books->currencies, "");
    const std::uint64_t detail_level = 2 * currency_count + (books->has_unknown_trade ? 1U : 2U);
    values[kBestRank] = detail_level << 32U | static_cast<std::uint32_t>(communicator.rank());
  }
  communicator.all_reduce(values, values, make_max_operator<std::uint64_t>()).throw_if_failed();
  if (values[kMaxHash] <= ~values[kMinHash]) return;
  const auto root = static_cast<int>(values[kBestRank] & UINT32_MAX);
  std::vector<std::byte> bytes = books ? encode_fields(*books) : std::vector<std::byte>();
  std::array byte_count{bytes.size()};
  communicator.broadcast(byte_count, root).throw_if_failed();
  bytes.resize(byte_count[0]);
  communicator.broadcast(bytes, root).throw_if_failed();
  if (!books) return;
  ClosingBooks agreed = decode_fields<ClosingBooks>(bytes).value();
  const auto is_compatible = [](const std::string& own, const std::string& other) {
    return own.empty() || own == other;
  };
  if (!std::ranges::equal(books->currencies, agreed.currencies, is_compatible)) {
    throw InputError(
        "the hosts' copies of --trades have equal events, but state different currencies; convert the trade files "
        "once, and copy the result to all hosts");
  }
  books = std::move(agreed);
}

}  // namespace rankscan::replay
