#pragma once

#include <functional>

#include "sidecar/socket.h"

namespace hitless::exec {

struct Context;

// Associations come, find their sockets, and go.
class Lifecycle {
 public:
  explicit Lifecycle(Context& context) : context_(context) {}

  void OnUp(const client::Up& up, uint64_t sequence, bool inherited);
  void OnDown(Association& association);
  void OnAnswered(const client::Answered& answered);
  void Tick();

  void OfferAllToListeners();
  void MarkLinks(Association& link);
  void Order(Association& connecting);
  void OrderAll();
  void Open(Association& association, sctp_sac_state announcement);
  // The program is told of its end.
  void End(Association& association, const client::Down& down, uint64_t sequence);
  void FailConnect(Association& connecting, int error);
  // Ends an association of which the program will hear no more.
  void Abandon(Association& association, Ending ending);

  // Calls `then` once we have had all that is in the mailbox, or have lost the mailbox.
  void CatchUp(std::function<void()> then);
  void GiveUpCatchingUp();

 private:
  struct CatchingUp {
    uint64_t context = 0;  // of the order whose answer shows that; zero until it has been placed
    std::function<void()> then;
  };
  struct HeldDial {
    AssociationRef attempt;
    Instant decide_at;
  };

  void AskToCatchUp();
  void CheckDeadline(Association& association);
  void OnOverdue(Association& unclaimed);
  void OfferToListener(Association& association);
  void Claim(Association& association, Socket& socket);
  void EndLinksInDoubt(Association& connecting, std::vector<AssociationRef>& fitting);
  bool ClaimFor(Association& connecting);
  void Chain(Association& earlier, Association& association, Socket& socket);
  void DialUnlessRivalled(Association& connecting, Instant decide_at);
  void Dial(Association& connecting);
  void Replace(Association& old, Association& successor, sctp_sac_state announcement);
  void AwaitRestart(Association& association, const client::Down& down, uint64_t sequence);
  void GiveEnd(Socket& socket, bool is_end_of_file, int error);
  void Detach(Association& association);

  Context& context_;
  std::deque<CatchingUp> catching_up_;
  std::vector<HeldDial> held_dials_;
};

}  // namespace hitless::exec
