#include "input/copy_server.hpp"

#include <fmt/core.h>

#include <map>
#include <mutex>

#include "base/field_codec.hpp"
#include "input/copy_protocol.hpp"
#include "input/host_thread.hpp"
#include "transport/keys.hpp"
#include "transport/request_server.hpp"
#include "transport/udp_socket.hpp"

namespace rankscan::input {
namespace {

using transport::RequestRefusal;

constexpr std::chrono::seconds kCloseTimeout{1};
constexpr std::chrono::milliseconds kGroupTimeout{100};

void store_fragments(SetFiles& files, Bytes fragments, const std::stop_token& stop_token) {
  if (!split_fragments(fragments)) throw RequestRefusal("the request has an invalid fragment");
  const std::shared_ptr<FragmentStore> store = files.find_store();
  if (!store) throw RequestRefusal("it is not writing the data set");
  try {
    if (store->append_fragments(fragments, stop_token)) return;
  } catch (const std::exception& error) {
    throw RequestRefusal(error.what());
  }
  throw RequestRefusal("it is closing");
}

std::vector<std::byte> read_fragments(SetFiles& files, Bytes body) {
  const std::shared_ptr<const FragmentCatalog> catalog = files.get_catalog();
  ReadReplyHeader header;
  PieceReadState state;
  std::vector<std::byte> fragments;
  const auto append_pieces = [&](const ChunkRange& range, std::span<const Piece> pieces) {
    append_fragment(range, pieces, fragments);
  };
  std::vector<ChunkRange> ranges(std::min(body.size() / sizeof(ChunkRange), kMaxReadRangeCount));
  FieldReader reader(body);
  for (ChunkRange& range : ranges) reader.read(range);
  for (; fragments.size() < kReadReplyBytes && header.range_count < ranges.size(); ++header.range_count) {
    const WatchedOperation operation = files.watch_read();
    catalog->read_pieces(std::span(ranges).subspan(header.range_count), state, append_pieces);
  }
  files.report_faults(state);
  header.fault = state.fault.empty() ? catalog->get_fault() : state.fault;
  std::vector<std::byte> reply = encode_fields(header);
  reply.reserve(reply.size() + fragments.size() + 1);
  reply.insert(reply.end(), fragments.begin(), fragments.end());
  return reply;
}

RequestTrailer read_trailer(Bytes request) {
  RequestTrailer trailer;
  if (request.size() < sizeof trailer) throw RequestRefusal("the request is truncated");
  FieldReader(request.last(sizeof trailer)).read(trailer);
  return trailer;
}

}  // namespace

std::vector<std::byte> handle_copy_request(Bytes request,
                                           const std::function<std::shared_ptr<SetFiles>(std::uint64_t)>& find_files,
                                           const std::stop_token& stop_token) {
  const RequestTrailer trailer = read_trailer(request);
  const Bytes body = request.first(request.size() - sizeof trailer);
  const std::shared_ptr<SetFiles> files = find_files(trailer.target_id);
  if (!files) throw RequestRefusal("it has closed the data set");
  if (trailer.kind == RequestKind::kRead) return read_fragments(*files, body);
  if (trailer.kind != RequestKind::kStore) throw RequestRefusal("the request has an unknown kind");
  store_fragments(*files, body, stop_token);
  return {};
}

struct CopyServer::State {
  std::shared_ptr<SetFiles> find_files(std::uint64_t set_id) {
    const std::scoped_lock lock(mutex);
    const auto entry = sets.find(set_id);
    return entry == sets.end() ? nullptr : entry->second.lock();
  }

  // The sender may have begun the run before this host, or may not know yet that it has ended.
  std::vector<std::byte> handle_leader_request(std::uint64_t run_id, Bytes body) {
    std::unique_lock lock(mutex);
    std::shared_ptr<LeaderGroup> current;
    const bool is_found = group_changed.wait_for(lock, kGroupTimeout, [&] {
      if (group_run_id == run_id) current = group.lock();
      return current && !current->get_stop_token().stop_requested();
    });
    lock.unlock();
    return is_found ? current->handle_request(body) : std::vector<std::byte>();
  }

  std::vector<std::byte> handle_request(Bytes request) {
    set_blocked_thread_policy(BlockedThreadPolicy::kAbandon);
    const RequestTrailer trailer = read_trailer(request);
    if (trailer.kind == RequestKind::kKeepalive) return {};
    if (trailer.kind == RequestKind::kLeader) {
      return handle_leader_request(trailer.target_id, request.first(request.size() - sizeof trailer));
    }
    return handle_copy_request(request, std::bind_front(&State::find_files, this), stop_source.get_token());
  }

  std::mutex mutex;
  std::condition_variable group_changed;
  std::uint64_t group_run_id = 0;
  std::weak_ptr<LeaderGroup> group;
  std::map<std::uint64_t, std::weak_ptr<SetFiles>> sets;
  std::stop_source stop_source;
  std::optional<transport::RequestServer> server;
};

CopyServer::CopyServer(const detail::HostDescription& host)
    : state_(std::make_shared<State>()), thread_(std::make_shared<IoWatchdog>(kCloseTimeout)) {
  FileDescriptor listener;
  try {
    listener = transport::listen_on_any_port({host.ip, host.agent_port});
  } catch (const transport::StreamError& error) {
    throw std::runtime_error(fmt::format("cannot listen for the requests of stages and data sets: {}", error.what()));
  }
  address_ = {{host.ip, transport::get_bound_address(listener.get()).port}, transport::generate_key()};
  // The server's threads inherit the signal mask and the cores.
  const storage::IoThread::Ticket ticket = thread_.submit_task([&] {
    enter_host_thread(host.resources);
    state_->server.emplace(std::move(listener), address_.key, std::bind_front(&State::handle_request, state_.get()),
                           transport::RequestServer::kMaxConnectionCount, kMaxMessageBytes);
  });
  while (!thread_.wait_for_task(ticket, kCloseTimeout)) {
  }
}

CopyServer::~CopyServer() {
  state_->stop_source.request_stop();
  thread_.try_wait_for_task(thread_.submit_task([state = state_] { state->server.reset(); }), kCloseTimeout);
}

void CopyServer::set_max_connection_count(std::size_t count) { state_->server.value().set_max_connection_count(count); }

void CopyServer::add_set(std::uint64_t set_id, std::weak_ptr<SetFiles> files) {
  const std::scoped_lock lock(state_->mutex);
  std::erase_if(state_->sets, [](const auto& entry) { return entry.second.expired(); });
  state_->sets[set_id] = std::move(files);
}

void CopyServer::set_group(std::uint64_t run_id, std::weak_ptr<LeaderGroup> group) {
  const std::scoped_lock lock(state_->mutex);
  state_->group_run_id = run_id;
  state_->group = std::move(group);
  state_->group_changed.notify_all();
}

}  // namespace rankscan::input
