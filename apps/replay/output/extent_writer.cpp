#include "replay/output/extent_writer.hpp"

namespace rankscan::replay {
namespace {

// With fewer events for each book, the states of all books would be larger than those that the extents need.
constexpr std::uint64_t kMinGroupEventsPerBook = 2;
// Such an extent lists the books again at little cost. That bounds what a reader must decode on one thread.
constexpr std::uint64_t kMaxContinuedEventsPerBook = 32;

}  // namespace

[[gnu::hot]] ExtentEvents find_extent_events(const Partition& partition, const StepContext& context, EventRange events,
                                             PartitionGroup group) {
  return {events,
          {partition.get_range(context.step, group.first_partition).begin,
           partition.get_range(context.step, group.end_partition - 1).end},
          context.partition == group.first_partition};
}

[[gnu::hot]] ExtentForm choose_extent_form(const ExtentEvents& extent, const EventSource& source) {
  const std::size_t book_count = source.get_input_book_count();
  const std::uint64_t group_event_count = extent.group_events.end - extent.group_events.begin;
  if (source.get_book_count() > kMaxListedBookCount || group_event_count <= kMinGroupEventsPerBook * book_count)
    return ExtentForm::kEventBooks;
  const bool is_long = extent.events.end - extent.events.begin > kMaxContinuedEventsPerBook * book_count;
  return extent.begins_group || is_long ? ExtentForm::kAllBooks : ExtentForm::kContinuation;
}

[[gnu::hot]] void ExtentWriter::end_extent(EventSource& source, std::uint64_t end_offset, std::uint64_t digest,
                                           StepOutput& output) {
  header_.record_count = end_offset - header_.first_offset;
  header_.digest = digest;
  const bool has_events = header_.events.begin != header_.events.end;
  if (header_.form == ExtentForm::kEventBooks && header_.record_count == 0) return;
  if (header_.form == ExtentForm::kContinuation && !has_events) return;
  encode_extent_start(header_, books_, bytes_);
  output.append_bytes(bytes_);
  if (header_.generator != nullptr || !has_events) return;
  const Bytes runs = source.read_runs(header_.events);
  source.has_cell() ? output.append_input(runs) : output.append_bytes(runs);
}

}  // namespace rankscan::replay
