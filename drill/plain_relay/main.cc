// A relay on usrsctp that replicates nothing, to measure the proxy against. It serves only the drill's workloads, whose
// peers have ports of their own, and stay.
//
//   hitless-plain-relay PORT UDP_PORT STREAMS ADDRESS ADDRESS BACKEND...
#include <poll.h>

#include <deque>
#include <map>
#include <set>
#include <utility>

#include "require.h"
#include "stack.h"

namespace hitless::peer {
namespace {

class PlainRelay final : Stack::Listener {
 public:
  PlainRelay(const Options& options, uint16_t port, std::span<const std::string> backends)
      : options_(options), stack_(MakeUsrsctpStack(options, *this, turn_)) {
    for (const std::string& each : backends) backends_.push_back(Address::Parse(each, port));
    Open(port, /*listening=*/true);
  }

  [[noreturn]] void Run() {
    for (;;) {
      pollfd bell{stack_->descriptor(), POLLIN, 0};
      const int timeout_ms = held_up_.empty() ? 50 : 1;
      my_turn_.unlock();
      poll(&bell, 1, timeout_ms);
      my_turn_.lock();
      stack_->Read();
      for (; !undialled_.empty(); undialled_.pop_front()) Dial(undialled_.front());
      std::erase_if(held_up_, [&](Leg* leg) { return Flush(*leg); });
    }
  }

 private:
  struct Leg {
    Handle other;
    std::vector<uint8_t> partial;
    std::deque<std::pair<Entry, std::vector<uint8_t>>> unsent;
  };

  void Open(uint16_t port, bool listening) {
    std::vector<Address> local;
    for (const std::string& each : options_.addresses) local.push_back(Address::Parse(each, port));
    stack_->OpenSocket(local, listening);
  }

  void Dial(const Event& up) {
    Open(up.remote.port, /*listening=*/false);
    Handle& leg = legs_[up.handle].other;
    ++dials_;
    if (stack_->Dial(dials_, {&backends_[dials_ % backends_.size()], 1}, leg) != 0) Fail("a dial has failed");
    legs_[leg].other = up.handle;
  }

  bool Flush(Leg& leg) {
    while (!leg.unsent.empty() && stack_->Send(leg.other, leg.unsent[0].first, leg.unsent[0].second.data()) == 0)
      leg.unsent.pop_front();
    return leg.unsent.empty();
  }

  void OnPiece(const Piece& piece) override {
    Leg& leg = legs_[piece.handle];
    Entry entry{.size = static_cast<uint32_t>(leg.partial.size() + piece.bytes.size()),
                .protocol = piece.protocol,
                .stream = piece.stream,
                .flags = piece.unordered ? uint8_t{kUnordered} : uint8_t{0}};
    const bool is_next = piece.last && leg.partial.empty() && leg.unsent.empty();
    if (is_next && stack_->Send(leg.other, entry, piece.bytes.data()) == 0) return;
    leg.partial.insert(leg.partial.end(), piece.bytes.begin(), piece.bytes.end());
    if (!piece.last) return;
    leg.unsent.emplace_back(entry, std::exchange(leg.partial, {}));
    if (!Flush(leg)) held_up_.insert(&leg);
  }

  void OnEvent(const Event& event) override {
    if (event.entry.kind == Kind::kUp && event.handle.socket == 0) undialled_.push_back(event);
  }
  void OnTurnEnded() override {}

  const Options& options_;
  std::mutex turn_;
  std::unique_lock<std::mutex> my_turn_{turn_};
  std::unique_ptr<Stack> stack_;
  std::vector<Address> backends_;
  SocketNumber dials_ = 0;
  std::deque<Event> undialled_;
  std::map<Handle, Leg> legs_;
  std::set<Leg*> held_up_;
};

}  // namespace
}  // namespace hitless::peer

int main(int argc, char** argv) {
  const std::vector<std::string> words(argv + 1, argv + argc);
  const auto number = [&](size_t index) { return static_cast<uint16_t>(std::stoi(words.at(index))); };
  const hitless::peer::Options options{.addresses = {words.at(3), words.at(4)},
                                       .udp_port = number(1),
                                       .streams = number(2),
                                       .sack_delay_ms = 0,
                                       .parallel = true};
  hitless::peer::PlainRelay(options, number(0), std::span(words).subspan(5)).Run();
}
