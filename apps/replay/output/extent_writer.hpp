// Chooses the form of each extent of a replay, and appends the extent to the loop's output.
#pragma once

#include <span>
#include <vector>

#include "rankscan/step_program.hpp"
#include "replay/kernel/step_kernel.hpp"
#include "replay/output/record_codec.hpp"

namespace rankscan::replay {

// The events of one extent, and those of its group of partitions in the same step.
struct ExtentEvents {
  EventRange events;
  EventRange group_events;
  bool begins_group = true;
};

[[nodiscard]] ExtentEvents find_extent_events(const Partition& partition, const StepContext& context, EventRange events,
                                              PartitionGroup group);

// An extent lists all books only if the replay has at most this many, whose state must then be a span.
inline constexpr std::size_t kMaxListedBookCount = 256;

// A continuation relies on its predecessor's form, which another job can have chosen. So this function is a part of the
// format, and depends only on the run and the partition count.
[[nodiscard]] ExtentForm choose_extent_form(const ExtentEvents& extent, const EventSource& source);

class ExtentWriter {
 public:
  // Before the events are applied to `state`, which is a span or a SparseView. `fee_rates` has one rate for each book,
  // or one for all.
  template <typename Maps>
  void begin_extent(EventSource& source, const ExtentEvents& extent, FeeRate base_fee_rate,
                    std::span<const FeeRate> fee_rates, Maps state) {
    const std::size_t book_count = source.get_input_book_count();
    const BookRenumbering& renumbering = source.get_renumbering();
    header_ = {.form = choose_extent_form(extent, source),
               .events = extent.events,
               .first_offset = static_cast<std::uint64_t>(state[kRecordCounter].counter),
               .base_fee_rate = base_fee_rate,
               .generator = source.get_generator() ? &*source.get_generator() : nullptr,
               .is_renumbered = !renumbering.is_identity()};
    books_.clear();
    const auto list_book = [&](std::uint32_t book) {
      books_.push_back({state[book].translation, fee_rates[fee_rates.size() == 1 ? 0 : book], book});
    };
    if (header_.form == ExtentForm::kAllBooks) {
      for (std::uint32_t book = 0; book < book_count; ++book) list_book(renumbering.renumber_book(book));
    } else if (header_.form == ExtentForm::kEventBooks) {
      book_index_.reset(std::min<std::uint64_t>(book_count, extent.events.end - extent.events.begin));
      source.visit_events(extent.events, [&](std::uint64_t /*index*/, const Event& event) {
        if (book_index_.add_book(event.book) == books_.size()) list_book(event.book);
      });
    }
  }

  // After the events. `end_offset` follows their last record, and `digest` is that of their records.
  void end_extent(EventSource& source, std::uint64_t end_offset, std::uint64_t digest, StepOutput& output);

 private:
  ExtentHeader header_;
  std::vector<ListedBook> books_;
  BookIndex book_index_;
  std::vector<std::byte> bytes_;
};

}  // namespace rankscan::replay
