#include "replay/worker/notice_channel.hpp"

#include <array>
#include <atomic>
#include <thread>

#include "base/field_codec.hpp"
#include "replay/hash.hpp"
#include "replay/ingest/copy_comparison.hpp"
#include "replay/input/input_error.hpp"

namespace rankscan::replay {
namespace {

constexpr std::chrono::milliseconds kPollInterval(2);
constexpr std::uint64_t kEveryNoticeId = 2;  // That of a notice is odd.

std::uint64_t hash_notice(Bytes bytes) { return hash_bytes(bytes) | 1U; }

void replace_contents(const char* path, Bytes bytes) {
  File file = File::open_for_writing(path);
  file.write_at(0, bytes);
  file.truncate(bytes.size());
}

}  // namespace

// Zero bytes are its initial value. Each text ends with a null character.
struct NoticeChannel::State {
  std::array<char, 64> notice_path;
  std::array<char, 64> books_path;
  std::atomic<std::uint64_t> notice_id;  // It is written after the notice.
  std::atomic<std::uint64_t> accepted_id;
  std::atomic<bool> is_verdict_awaited;
  std::atomic<bool> has_compared_copies;
  std::atomic<bool> has_objection;  // It is written after the text, and is final.
  std::array<char, 8192> objection;
};

NoticeChannel::NoticeChannel() : memory_(sizeof(State)) {
  for (auto* const path : {&get_state().notice_path, &get_state().books_path}) {
    files_.emplace_back(File::create_in_memory("the notices of idle hosts"))
        .get_descriptor_path()
        .string()
        .copy(path->data(), path->size() - 1);
  }
}

NoticeChannel::NoticeChannel(const std::string& path) : memory_(path) {}

NoticeChannel::State& NoticeChannel::get_state() const { return *reinterpret_cast<State*>(memory_.get_address()); }

std::uint64_t NoticeChannel::publish_notice(const IdleHostNotice& notice) {
  State& state = get_state();
  const std::vector<std::byte> bytes = encode_fields(notice);
  const std::uint64_t id = hash_notice(bytes);
  if (state.notice_id == id) return id;
  state.notice_id = 0;  // The process may die during the write.
  replace_contents(state.notice_path.data(), bytes);
  return state.notice_id = id;
}

void NoticeChannel::wait_for_verdict(std::uint64_t notice_id) {
  State& state = get_state();
  state.is_verdict_awaited = true;
  while (true) {
    if (state.has_objection) throw InputError(state.objection.data());
    const std::uint64_t accepted_id = state.accepted_id;
    if (accepted_id == notice_id || accepted_id == kEveryNoticeId || state.notice_id != notice_id) return;
    std::this_thread::sleep_for(kPollInterval);
  }
}

bool NoticeChannel::has_compared_copies() const { return get_state().has_compared_copies; }

void NoticeChannel::on_copies_compared() { get_state().has_compared_copies = true; }

void NoticeChannel::compare_copies(const TradeInput& input, Bytes file_versions, Nanoseconds io_timeout_ns) {
  if (has_compared_copies()) return;
  compare_local_copies(input, file_versions, io_timeout_ns);
  on_copies_compared();
}

std::optional<std::vector<std::byte>> NoticeChannel::take_notice() {
  const std::uint64_t id = get_state().notice_id;
  if (id == 0 || id == taken_id_) return std::nullopt;
  std::vector<std::byte> bytes = read_whole_file(get_state().notice_path.data());
  if (hash_notice(bytes) != id) return std::nullopt;  // A rank is replacing it.
  taken_id_ = id;
  return bytes;
}

bool NoticeChannel::is_verdict_awaited() const { return get_state().is_verdict_awaited; }

void NoticeChannel::record_verdict(const std::optional<std::string>& objection) {
  State& state = get_state();
  if (objection && !objection->empty() && !state.has_objection) {
    objection->copy(state.objection.data(), state.objection.size() - 1);
    state.has_objection = true;
  }
  state.accepted_id = objection && objection->empty() ? taken_id_ : 0;
}

void NoticeChannel::record_no_receivers() { get_state().accepted_id = kEveryNoticeId; }

void NoticeChannel::write_received_books(Bytes compressed_books) {
  replace_contents(get_state().books_path.data(), compressed_books);
}

std::vector<std::byte> NoticeChannel::read_received_books() const {
  return read_whole_file(get_state().books_path.data());
}

}  // namespace rankscan::replay
