#pragma once

#include <map>

#include "sidecar/association.h"

namespace hitless::exec {

struct Context;

// Lets a peer learn that the program has lost its state, as it would from the kernel. An inherited association is kept,
// reset or closed, by its protocol and by `--on-succession`.
class Resets {
 public:
  explicit Resets(Context& context) : context_(context) {}

  // Whether a succession voids this read, so that it is neither listed nor given again.
  bool Settles(const Association& association, Protocol protocol, ByteView message) const;

  // Returns false if the association is to be closed.
  bool Inherit(Association& association);
  // Once the program has it, and before that can write to it.
  void Begin(Association& association);
  void OnArrival(Association& association, const client::Message& message);
  bool Admits(const Association& association) const;  // its next event
  // Whether the message is kept from the program, in its turn.
  bool Withholds(Association& association, client::Message& message);
  void Close(Association& association, std::string_view why);
  void Tick();

 private:
  void Identify(Association& association, const client::Message& message);
  void SendDue(Association& association);
  void OnOverdue(Association& association);

  Context& context_;
  std::map<AssociationRef, Instant> awaited_;  // acknowledgements, with their deadlines
};

}  // namespace hitless::exec
