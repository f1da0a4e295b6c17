#pragma once

#include <absl/container/flat_hash_map.h>

#include "sidecar/caller.h"
#include "sidecar/socket.h"

namespace hitless::exec {

struct Context;

// The program's calls on its sockets (RFC 6458), other than sends and receives.
class Calls {
 public:
  // What becomes of the messages that are unread when a socket goes.
  enum class Closing {
    kByCall,       // They are set aside.
    kWithProcess,  // So are the requests that were open.
    kWithAll,      // The program has no socket left, so they are a successor's.
  };

  explicit Calls(Context& context);

  void OnVisit(Visit visit);
  // Returns the associations that it ends.
  std::vector<AssociationRef> Close(Socket& socket, Closing closing = Closing::kByCall);
  void OnEnding(Socket& socket, uint16_t flags, sctp_assoc_t id);

  void OrderAllListening();
  void OnAnswered(uint64_t order, int error);
  bool IsOrderingPort(uint16_t port) const;
  void ForgetOrders() { listening_.clear(); }
  void ReleasePort(uint16_t port);  // unless a socket listens on it

 private:
  void OnSocketCall(Socket& socket, Visit& visit);
  void OnSocket(Visit& visit);
  void OnListen(Socket& socket, Visit& visit);
  void OrderListening(Socket& socket);
  void StopListening(Socket& socket);
  void OnAccept(Socket& socket, Visit& visit);
  Reply Connect(Socket& socket, const std::vector<Endpoint>& peer, const sctp_initmsg& init, bool for_work);
  Reply Resolve(Socket& socket, const Visit& visit);
  void OnAwaitTurn(Visit& visit);
  void OnAwait(Socket& socket, Visit& visit);
  void OnPeelOff(Socket& socket, Visit& visit);
  int Shutdown(Socket& socket, int how);
  void OnOption(Socket& socket, Visit& visit);
  void OnClosed(Socket& socket, Visit& visit);

  Context& context_;
  const Instant started_;
  absl::flat_hash_map<uint64_t, Socket*> listening_;  // by the context of the order, until it is answered
};

}  // namespace hitless::exec
