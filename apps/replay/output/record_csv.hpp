// Formats records as CSV.
#pragma once

#include <string>
#include <vector>

#include "replay/output/metadata.hpp"
#include "replay/record.hpp"

namespace rankscan::replay {

// The columns `symbol` and `account` come last, and exist only if the books have those labels.
class RecordCsvFormatter {
 public:
  explicit RecordCsvFormatter(const BookLabels& labels);

  [[nodiscard]] const std::string& get_header() const noexcept { return header_; }
  void append_row(std::string& text, std::uint64_t offset, const Record& record) const;

 private:
  void add_label_column(const char* name, const std::vector<std::string>& labels);

  std::string header_ = "offset,event,book,kind,leg,position,cash,fees";
  std::vector<std::string> label_fields_;  // By book index, with their leading commas.
};

}  // namespace rankscan::replay
