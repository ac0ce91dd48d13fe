#include "replay/csv/row_batch.hpp"

namespace rankscan::replay {

bool StatedPayment::matches_payment(Int128 gross_payment) const noexcept {
  const auto is_near = [&](Int128 net_payment) {
    Int128 difference = 0;
    return !__builtin_sub_overflow(gross_payment, net_payment + charges, &difference) && difference <= tolerance &&
           difference >= -tolerance;
  };
  return is_near(amount) || (!is_signed && is_near(-amount));
}

void RowBatch::clear_rows() noexcept {
  events.clear();
  actions.clear();
  line_offsets.clear();
  keys.clear();
  times.clear();
  sequence_numbers.clear();
  currencies.clear();
  for (TextColumn& column : kept_columns) {
    column.clear();
  }
  omitted_keys.clear();
  amendments.clear();
  position_payments.clear();
}

}  // namespace rankscan::replay
