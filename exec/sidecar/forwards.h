#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include "sidecar/open_reads.h"

namespace hitless::exec {

// Follows the requests that a Diameter relay forwards, so that a succession neither repeats one nor has an answer pass
// one.
//
// The successor is given each open request again, and forwards it again. That write is kept from the wire, since a
// server has the request already. The server's answer waits for it, and is then shown on the link and under the
// hop-by-hop identifier that the successor has chosen.
class Forwards {
 public:
  using Link = client::Association;
  using Id = OpenReads::Id;
  struct Hop {
    Link link = 0;
    uint32_t hop_by_hop = 0;

    friend bool operator==(const Hop&, const Hop&) = default;
    template <typename Hash>
    friend Hash AbslHashValue(Hash hash, const Hop& hop) {
      return Hash::combine(std::move(hash), hop.link, hop.hop_by_hop);
    }
  };
  struct Written {
    Id read = 0;       // that it forwards, or zero
    Link sent_on = 0;  // If a predecessor has sent it: on which link.
  };

  void OnRequestRead(Id read, ByteView request);
  bool HasRead(ByteView request) const;
  // `can_answer` says whether an answer could still come by that link.
  Written OnRequestWritten(Link link, ByteView request, const std::function<bool(Link)>& can_answer);
  Id ReadAnsweredBy(Link link, ByteView answer) const;  // as the program is given it; zero if it is no forward's
  void Forget(Id read);

  // A sidecar of 2.0.1 does not name the read. Returns false if another forward has that identity.
  bool Inherit(Id read, const OpenReads::Forward& forward);
  // It is the answer to a request that this program has yet to forward again.
  bool IsEarly(Link link, ByteView answer) const;
  // For the answer to a predecessor's forward: the read, and where this program awaits that answer.
  std::optional<std::pair<Id, Hop>> Readdress(Link link, ByteView answer) const;
  // No more answers come by it. Returns the reads whose second forwards must now be sent after all, and where.
  std::vector<std::pair<Id, Link>> OnLinkEnded(Link link);
  size_t inherited() const { return inherited_.size(); }
  std::vector<Id> GiveUpInherited();

 private:
  struct Request {
    uint64_t identity = 0;  // as it was read, and then as it was forwarded
    Hop made;               // by this program
    Hop sent;               // by a predecessor
  };
  struct Inherited {
    Id read = 0;
    Hop sent;
  };

  Id FindUnforwarded(ByteView request) const;
  Id Find(const absl::flat_hash_map<Hop, Id>& index, Link link, ByteView answer) const;

  absl::flat_hash_map<Id, Request> requests_;
  absl::btree_set<std::pair<uint64_t, Id>> unforwarded_;  // by identity, which begins with the end-to-end identifier
  absl::flat_hash_map<Hop, Id> by_made_;
  absl::flat_hash_map<Hop, Id> by_sent_;
  absl::flat_hash_map<uint64_t, Inherited> inherited_;  // by identity
  absl::flat_hash_map<Hop, uint64_t> awaited_;          // the same, the other way round
};

}  // namespace hitless::exec
