#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "hitless/client.h"
#include "sidecar/address_claims.h"
#include "sidecar/aftermath.h"
#include "sidecar/socket.h"

namespace hitless::exec {

// The gateway's associations and the program's attempts to connect, and which of them a socket may take up.
class AssociationTable {
 public:
  // An association of an earlier ownership, whose sends may yet come back.
  struct Former {
    client::Up up;
    bool lost = false;  // with the gateway's state
  };

  explicit AssociationTable(Commons& commons) : commons_(commons) {}

  AssociationRef Add(const client::Up& up);
  AssociationRef Find(client::Association id) const;
  Association& FindOrInvent(client::Association id);  // A send may come back after its association has ended.
  // Once its Down has been consumed, and all behind that.
  void RemoveIfSpent(const Association& association);
  std::vector<AssociationRef> OldestFirst() const;
  bool IsFull() const { return all.size() - unclaimed.size() + connecting.size() >= Commons::kSlots - 1; }

  // Gives it a name that the program can use, if it has none.
  void Attach(Association& association, Socket& socket);
  // For an attempt to connect, and again once that has succeeded. Returns the links that it has given new marks.
  std::vector<AssociationRef> MarkLinks(Association& link);
  // Whether its port says that it is that socket's.
  bool IsOnPortOf(const Association& association, const Socket& socket) const;
  void BeforeDisowning();
  const Former* FindFormer(client::Association id) const;
  void OnStateLost();
  // Whether the program, which connects to a peer, can be given an association that there is to that peer already.
  bool Fits(const Association& attempt, const Association& candidate) const;
  // The unclaimed associations that could take the place of that attempt, the oldest first.
  std::vector<AssociationRef> Fitting(const Association& attempt, client::Client* gateway);
  void HoldBack(std::vector<AssociationRef> later, const AssociationRef& ended);

  absl::flat_hash_map<client::Association, AssociationRef> all;
  std::map<client::Association, AssociationRef> unclaimed;
  std::map<uint64_t, AssociationRef> connecting;  // by the context of the order
  absl::flat_hash_set<Association*> awaited;      // inherited ones for which data waits
  Aftermath aftermath;
  AddressClaims address_claims;

 private:
  Commons& commons_;
  std::map<client::Association, Former> former_;
  sctp_assoc_t last_id_ = SCTP_ALL_ASSOC;
  std::set<std::pair<IpAddress, uint16_t>> with_several_links_;  // peers, by address and port
  absl::flat_hash_set<client::Association> had_before_;  // on their sockets' ports, when the program last was the owner
};

}  // namespace hitless::exec
