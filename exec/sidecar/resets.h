#pragma once

#include <map>

#include "replay/radio_nodes.h"
#include "sidecar/commits.h"

namespace hitless::exec {

struct Context;

// Lets a peer learn that the program has lost its state, as it would from the kernel. An inherited association is kept,
// reset or closed, by its protocol and by `--on-succession`.
class Resets {
 public:
  explicit Resets(Context& context) : context_(context) {}

  // Whether a succession voids this read, so that it is neither listed nor given again.
  bool Settles(Association& association, Protocol protocol, ByteView message, bool is_transcribed) const;

  void OnResumed();
  // Returns false if the association is to be closed.
  bool Inherit(Association& association);
  void Begin(Association& association);  // once the program has it
  void OnArrival(Association& association, const client::Message& message);
  bool Admits(Association& association);  // its next event
  // Whether the message would have an association join a radio node that is not yet reset and replayed.
  bool JoinsTooEarly(Protocol protocol, ByteView message) const;
  // Whether the message is kept from the program, in its turn.
  bool Withholds(Association& association, client::Message& message);
  void Close(Association& association, std::string_view why);
  Instant Turn();
  // The inherited associations that are reset together with this one, and itself.
  std::vector<Association*> NodeOf(Association& association) const { return nodes_.With(association); }

 private:
  struct Awaited {
    Instant due;
    Commits::Mark sent_at = 0;
    bool holds_replay = true;
  };
  struct IsOlder {
    bool operator()(const Association* one, const Association* other) const {
      return one->up.association < other->up.association;
    }
  };

  void Identify(Association& association, const client::Message& message);
  void SendDue(Association& association);
  void Wake(Association& association);
  void Advance(Association& association);
  bool Step(Association& association, Awaited& awaited);
  void MakeRoom(Association& association);
  std::optional<bool> IsConfirmed(Association& association, Commits::Mark sent_at);

  Context& context_;
  std::vector<AssociationRef> inherited_;  // with a Reset. It keeps those of the next two alive.
  RadioNodes<Association> nodes_;
  std::map<Association*, Awaited, IsOlder> awaited_;
  std::set<AssociationRef> latecomers_;  // whose next message joins too early
  Instant due_ = kNever;                 // the earliest of those
};

}  // namespace hitless::exec
