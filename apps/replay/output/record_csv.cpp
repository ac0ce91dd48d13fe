#include "replay/output/record_csv.hpp"

#include <fmt/compile.h>

#include "replay/input/decimal.hpp"
#include "replay/input/text.hpp"

namespace rankscan::replay {

RecordCsvFormatter::RecordCsvFormatter(const BookLabels& labels) {
  add_label_column(",symbol", labels.symbols);
  add_label_column(",account", labels.accounts);
  header_ += '\n';
}

void RecordCsvFormatter::add_label_column(const char* name, const std::vector<std::string>& labels) {
  if (!labels.empty()) header_ += name;
  label_fields_.resize(std::max(label_fields_.size(), labels.size()));
  for (std::size_t book = 0; book < labels.size(); ++book) label_fields_[book] += ',' + format_csv_text(labels[book]);
}

void RecordCsvFormatter::append_row(std::string& text, std::uint64_t offset, const Record& record) const {
  std::array<char, 96> prefix;
  text.append(
      prefix.data(),
      fmt::format_to(prefix.data(), FMT_COMPILE("{},{},{},{},{},"), offset, record.event_index, record.book,
                     record.kind < kRecordKindNames.size() ? kRecordKindNames[record.kind] : "unknown", record.leg));
  append_decimal(text, record.state[kPosition], kQuantityDecimals);
  text += ',';
  append_decimal(text, record.state[kCash], kMoneyDecimals);
  text += ',';
  append_decimal(text, record.state[kFees], kMoneyDecimals);
  if (record.book < label_fields_.size()) text += label_fields_[record.book];
  text += '\n';
}

}  // namespace rankscan::replay
