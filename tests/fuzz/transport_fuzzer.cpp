// Untrusted datagrams at an agent's socket: exactly the unmodified ones authenticate.
#include <algorithm>

#include "fuzz/fuzz_input.hpp"
#include "transport/control_channel.hpp"
#include "transport/epoch_link.hpp"
#include "transport/keys.hpp"
#include "unit/transport/loopback.hpp"

namespace rankscan::fuzz {
namespace {

using namespace transport;

constexpr int kClosedSocket = -1;  // The receivers' rejection notices go nowhere.
constexpr protocol::Key kKey = {1, 2, 3};

class Harness {
 public:
  Harness() {
    LoopbackSocket socket;
    ControlChannel control_sender(socket.get(), kKey);
    for (const protocol::Cipher cipher : {protocol::Cipher::kChaCha20Poly1305, get_best_cipher()}) {
      const std::uint64_t epoch_id = links_.size();
      const protocol::EpochSettings settings{
          .epoch_id = epoch_id, .key = derive_epoch_key(kKey, epoch_id), .cipher = cipher};
      links_.emplace_back(kClosedSocket, settings, 0);
      EpochLink epoch_sender(socket.get(), settings, 1);
      for (const std::size_t byte_count : {0U, 33U, settings.max_datagram_bytes}) {
        const ByteVector plaintext(byte_count, std::byte{'x'});
        epoch_sender.send(socket.address, std::array{Bytes(plaintext)});
        epoch_sender.flush();
        record_datagram(socket, plaintext);
        control_sender.send(socket.address, plaintext);
        record_datagram(socket, plaintext);
      }
    }
  }

  void run(FuzzInput& input) {
    const ByteVector sealed = input.take_datagram(originals_);
    const auto original = std::ranges::find(originals_, sealed);
    int accepted_count = 0;
    const auto check_result = [&](const std::optional<protocol::Datagram>& datagram) {
      if (!datagram) return;
      ++accepted_count;
      check_property(original != originals_.end(), "a modified datagram is rejected");
      check_property(std::ranges::equal(datagram->bytes, plaintexts_[original - originals_.begin()]),
                     "the plaintext is the sender's");
    };
    for (EpochLink& link : links_) check_result(link.open(sealed));
    check_result(control_.open({sealed, get_loopback_address()}));
    check_property(original == originals_.end() || accepted_count == 1, "one receiver accepts an unmodified datagram");
  }

 private:
  void record_datagram(LoopbackSocket& socket, const ByteVector& plaintext) {
    const Bytes sealed = socket.receive().bytes;
    originals_.emplace_back(sealed.begin(), sealed.end());
    plaintexts_.push_back(plaintext);
  }

  std::vector<ByteVector> originals_;
  std::vector<ByteVector> plaintexts_;
  std::vector<EpochLink> links_;
  ControlChannel control_{kClosedSocket, kKey};
};

}  // namespace
}  // namespace rankscan::fuzz

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  return rankscan::fuzz::run_persistent_harness<rankscan::fuzz::Harness>(data, size);
}
