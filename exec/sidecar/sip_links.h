#pragma once

#include <absl/container/flat_hash_map.h>

#include "sidecar/association.h"

namespace hitless::exec {

// Keeps a SIP proxy's successor from giving one client's response to another.
//
// Kamailio and its kin number their links, and put the number of a request's link into their Via. The response goes
// back by that link. A successor numbers the links anew, so it takes its predecessor's numbers for others. That
// response may reach it by UDP or TCP, so we judge what it writes. By RFC 3261, 18.2.2 a response belongs on the link
// of its request, or else goes to the address and port in its top Via. An address alone may be another client's too.
class SipLinks {
 public:
  using Links = absl::flat_hash_map<client::Association, AssociationRef>;
  struct Route {
    Association* link = nullptr;  // null if none is known to be the client's
    Endpoint client;              // in that case, as the Via names it
  };
  // A request that a predecessor has left without a final response.
  struct Unanswered {
    uint64_t transaction = 0;
    client::Association link = 0;

    friend bool operator==(const Unanswered&, const Unanswered&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.transaction, self.link); }
  };

  // The newest of the open reads, as many as the application's checkpoint has room for.
  static std::vector<Unanswered> UnansweredAmong(const OpenReads& open);

  void OnSuccession(std::span<const Unanswered> left);
  void OnInherited(client::Association link, ByteView open_read) { Note({link, /*is_own=*/false}, open_read); }
  void OnGiven(client::Association link, ByteView message);
  Route RouteOf(ByteView message, Association& written_on, const Links& links);

  // Of each generation. A response to a request that has been forgotten goes by its Via.
  static constexpr size_t kMostRemembered = 1 << 17;

 private:
  struct Request {
    client::Association link = 0;
    bool is_own = false;  // No predecessor is known to have read it.
  };
  // By a hash of the transaction. It forgets the earlier generation when the recent one is full.
  class Requests {
   public:
    void Put(uint64_t transaction, Request request);
    std::optional<Request> Take(uint64_t transaction);

   private:
    absl::flat_hash_map<uint64_t, Request> recent_, earlier_;
  };

  void Note(Request request, ByteView message);
  std::optional<Request> Take(uint64_t transaction);

  bool is_successor_ = false;
  // They are apart, so that no amount of traffic displaces a call that is still ringing. A 2xx may be repeated.
  Requests unanswered_, answered_;
};

}  // namespace hitless::exec
