#pragma once

#include <absl/container/flat_hash_set.h>
#include <hitless/client.h>

namespace hitless::drill {

// The associations of the drill's rogue. Their messages share the application's queue with everybody's, but are no
// part of the record. Those that ask for it are echoed, if there is room.
class Guests {
 public:
  Guests(client::Client& client, std::string address) : client_(client), address_(std::move(address)) {}

  void OnResumed(const client::Resumed& resumed) {
    for (const client::Up& up : resumed.associations) Admit(up);
  }

  // Returns whether the event was about one of them.
  bool Serve(const client::Event& event) {
    if (address_.empty()) return false;
    if (const auto* up = event.As<client::Up>()) return Admit(*up);
    if (const auto* down = event.As<client::Down>()) return known_.contains(down->association);
    if (const auto* writable = event.As<client::Writable>()) return known_.contains(writable->association);
    if (const auto* failed = event.As<client::SendFailed>()) return failed->context == kEcho;
    const auto* message = event.As<client::Message>();
    if (!message || !known_.contains(message->association)) return false;
    client::Outgoing echo = message->AsOutgoing();
    echo.context = kEcho;
    if (message->payload_protocol == kEchoPlease) std::ignore = client_.Send(echo);
    return true;
  }

 private:
  static constexpr uint32_t kEchoPlease = 1;
  static constexpr uint64_t kEcho = UINT64_MAX;

  bool Admit(const client::Up& up) {
    if (up.peer_addresses.at(0) == address_) known_.insert(up.association);
    return known_.contains(up.association);
  }

  client::Client& client_;
  const std::string address_;
  absl::flat_hash_set<client::Association> known_;
};

}  // namespace hitless::drill
