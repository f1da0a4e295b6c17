#pragma once

#include <absl/container/btree_set.h>

#include "replay/protocol.h"

namespace hitless::exec {

// The Diameter requests that a successor has open on a connection that it has inherited.
//
// A hop-by-hop identifier is unique only on one connection (RFC 6733, 3), and the successor takes this one for new. So
// an answer to its predecessor could pass for the answer to one of its own requests.
class OwnRequests {
 public:
  // An answer repeats all three (6.2).
  struct Request {
    uint32_t hop_by_hop = 0;
    uint32_t end_to_end = 0;
    uint32_t session = 0;  // see SessionOf

    Bytes Save() const;
    friend auto operator<=>(const Request&, const Request&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.hop_by_hop, self.end_to_end, self.session); }
  };
  struct Match {
    std::optional<Request> request;  // that the message answers
    bool is_anothers = false;        // It is an answer that the program must not be given.
  };

  // A program that keeps its state may know of its predecessor's requests.
  explicit OwnRequests(bool keeps_state) : knows_all_(!keeps_state) {}
  void Load(ByteView saved_request);

  std::optional<Request> OnWritten(ByteView message);
  Match OnArriving(ByteView message, uint64_t tsn);

 private:
  absl::btree_multiset<Request> open_;
  bool knows_all_;  // that the program may await. If not, only an answer that it would mistake is kept from it.
};

}  // namespace hitless::exec
