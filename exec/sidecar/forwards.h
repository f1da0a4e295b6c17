#pragma once

#include <absl/container/btree_map.h>
#include <absl/container/flat_hash_map.h>

#include <map>

#include "hitless/types.h"
#include "replay/transcript.h"

namespace hitless::exec {

// Hands the requests that a Diameter relay has forwarded over to its successor, so that a planned restart neither
// repeats a request nor has an answer pass one.
//
// The successor is given each open request again, and forwards it again. That write is kept from the peer, which has
// it already. The peer's answer waits for it, and is then given the hop-by-hop identifier that the successor has
// chosen.
class Forwards {
 public:
  using Link = client::Association;

  void OnRequestRead(Link link, ByteView request);
  bool HasRead(ByteView request) const;
  void OnAnswerWritten(Link link, ByteView answer);
  // Returns false if the peer has had it from a predecessor.
  bool OnRequestWritten(Link link, ByteView request);
  bool OnAnswerRead(Link link, ByteView answer);  // Returns whether it is that of a forward.
  void OnEffect();                                // The open requests will be set aside, and not given again.

  void Inherit(Link link, const std::vector<Forwarded>& forwarded);
  // It is the answer to a request that this program has yet to forward again.
  bool IsEarly(Link link, ByteView answer) const;
  void Readdress(Link link, Bytes& answer) const;
  size_t inherited() const { return inherited_.size(); }
  void GiveUpInherited();

  // After a death the forwards are not known, so each is made again and gets an answer of its own. The program would
  // discard the first one (RFC 6733, 6.2.1), which may cost it far more than to relay it.
  void OnRequestRepeated(ByteView request) { repeated_.try_emplace(EndToEndOf(request)); }
  bool IsSuperseded(Link link, ByteView answer) const;

  // Whether a successor could take this answer, as the program is given it.
  bool CanLeave(Link link, ByteView answer) const;
  size_t size() const { return made_.size(); }
  std::map<Link, std::vector<Forwarded>> ForSuccessor() const;

 private:
  using Hop = std::pair<Link, uint32_t>;               // with a hop-by-hop identifier
  using Unforwarded = absl::btree_map<uint64_t, Hop>;  // by request, which begins with its end-to-end identifier

  Unforwarded::const_iterator FindUnforwarded(ByteView request) const;

  Unforwarded unforwarded_;                       // open requests
  absl::flat_hash_map<Hop, Forwarded> made_;      // by the program's identifier
  absl::flat_hash_map<uint64_t, Hop> inherited_;  // by request
  absl::flat_hash_map<Hop, uint64_t> awaited_;    // the same, the other way round
  absl::flat_hash_map<Hop, uint32_t> renamed_;    // from the identifier that the peer has to the program's
  absl::flat_hash_map<uint32_t, std::vector<Hop>>
      repeated_;  // by end-to-end identifier, with all requests that bear it
};

}  // namespace hitless::exec
