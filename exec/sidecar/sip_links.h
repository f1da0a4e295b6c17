#pragma once

#include <absl/container/flat_hash_map.h>

#include "sidecar/association.h"

namespace hitless::exec {

// Keeps a SIP proxy's successor from giving one client's response to another.
//
// Kamailio and its kin number their links, and put the number of a request's link into their Via. The response goes
// back by that link. A successor numbers the links anew, so it takes its predecessor's numbers for others. That
// response may reach it by UDP or TCP, so we judge what it writes. By RFC 3261, 18.2.2 a response belongs on the link
// of its request, or else goes to the address in its top Via.
class SipLinks {
 public:
  using Links = absl::flat_hash_map<client::Association, AssociationRef>;
  struct Route {
    Association* link = nullptr;  // null if none is known to be the client's
    Endpoint client;              // in that case, as the Via names it
  };

  void OnSuccession() { is_successor_ = true; }
  void OnInherited(client::Association link, ByteView open_read) { Note({link, /*is_own=*/false}, open_read); }
  void OnGiven(client::Association link, ByteView message);
  Route RouteOf(ByteView message, Association& written_on, const Links& links) const;

  // Of each generation. A response to a request that has been forgotten goes by its Via.
  static constexpr size_t kMostRemembered = 1 << 17;

 private:
  struct Request {
    client::Association link = 0;
    bool is_own = false;  // No predecessor is known to have read it.
  };

  void Note(Request request, ByteView message);
  const Request* Find(uint64_t transaction) const;

  bool is_successor_ = false;
  bool has_forgotten_ = false;
  absl::flat_hash_map<uint64_t, Request> recent_, earlier_;  // by a hash of the transaction
};

}  // namespace hitless::exec
