#include "control_network.hpp"

namespace rankscan::protocol {

void ControlNetwork::set_agent(std::uint16_t port, std::shared_ptr<NetworkAgent> agent) {
  slots_[port] = {.agent = std::move(agent)};
  wake_agent(port);
}

void ControlNetwork::pause_agent(std::uint16_t port, Nanoseconds duration_ns) {
  Slot& slot = slots_.at(port);
  slot.resume_time = now_ + duration_ns;
  slot.tick_time = kNever;
  wake_agent(port);
}

void ControlNetwork::block_agent(std::uint16_t port, Nanoseconds duration_ns) {
  slots_.at(port).idle_time = get_agent_time(port) + duration_ns;
}

void ControlNetwork::schedule_tick(std::uint16_t port, Nanoseconds time) {
  Slot& slot = slots_[port];
  time = std::max({time, slot.idle_time, slot.resume_time});
  if (!slot.agent || time >= slot.tick_time) return;
  slot.tick_time = time;
  events_.emplace(time, [this, port] { run_agent(port); });
}

void ControlNetwork::run_agent(std::uint16_t port) {
  Slot& slot = slots_.at(port);
  if (slot.tick_time != now_) return;
  slot.tick_time = kNever;
  const std::shared_ptr<NetworkAgent> agent = slot.agent;  // It may remove itself.
  for (std::size_t count = 0; count < model_.max_batch_size && !slot.inbox.empty(); ++count) {
    const Fragment& fragment = slot.inbox.front();
    if (const auto bytes = slot.reassembler.add_fragment(fragment.bytes))
      agent->on_message({.port = fragment.source}, *bytes);
    slot.inbox.pop_front();
  }
  const Nanoseconds deadline = agent->on_tick();
  slot.expired_deadline_count = deadline <= now_ ? slot.expired_deadline_count + 1 : 0;
  if (slot.expired_deadline_count > 1000) throw std::logic_error("violated: an agent never busy-waits");
  schedule_tick(port, slot.inbox.empty() ? std::max(deadline, now_ + 1) : now_ + 1);
}

void ControlNetwork::send_message(std::uint16_t source, std::uint16_t destination, Bytes message) {
  const auto draw_event = [this](double probability) {
    return static_cast<double>(draw_below(10'000)) < probability * 10'000;
  };
  Nanoseconds ready_time = 0;
  if (model_.path_setup_ns > 0) {
    ready_time = path_ready_times_.try_emplace({source, destination}, now_ + model_.path_setup_ns).first->second;
  }
  Slot& slot = slots_.at(source);
  Traffic& traffic = traffic_[source];
  traffic.peer_ports.insert(destination);
  for (const auto& bytes : split_into_fragments(message, model_.max_payload_bytes)) {
    ++datagram_count_;
    ++traffic.sent_datagram_count;
    traffic.sent_bytes += bytes.size();
    block_agent(source, model_.send_cost_ns);
    if (is_blocked(source, destination)) continue;
    const Nanoseconds delay_ns = std::max(slot.idle_time, ready_time) - now_ + model_.latency_ns;
    const int duplicate_count = draw_event(model_.loss_probability * model_.loss_probability) ? 1 : 0;
    for (int copy = duplicate_count + (draw_event(model_.loss_probability) ? 0 : 1); copy > 0; --copy) {
      schedule_event(delay_ns + draw_below(model_.jitter_ns + 1),
                     [this, destination, fragment = Fragment{source, bytes}]() mutable {
                       deliver_fragment(destination, std::move(fragment));
                     });
    }
  }
}

void ControlNetwork::deliver_fragment(std::uint16_t destination, Fragment fragment) {
  Slot& slot = slots_[destination];
  if (!slot.agent) return;
  traffic_[destination].received_bytes += fragment.bytes.size();
  slot.inbox.push_back(std::move(fragment));
  wake_agent(destination);
}

bool ControlNetwork::run_until(const std::function<bool()>& condition, Nanoseconds duration_ns) {
  const Nanoseconds end_time = now_ + duration_ns;
  while (!condition()) {
    if (events_.empty() || events_.begin()->first > end_time) {
      now_ = end_time;
      return false;
    }
    now_ = events_.begin()->first;
    while (!events_.empty() && events_.begin()->first == now_) events_.extract(events_.begin()).mapped()();
  }
  return true;
}

}  // namespace rankscan::protocol
