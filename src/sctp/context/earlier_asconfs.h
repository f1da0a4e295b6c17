#pragma once

#include <deque>

#include "sctp/state/control.h"

namespace hitless::sctp {

// The answers to ASCONFs that had another behind them in their packet, for when that packet is repeated (RFC
// 5061, 5.2). The TCB has only the last answer. Few peers bundle ASCONFs, so all associations share a short list.
class EarlierAsconfs {
 public:
  void Add(AssociationId id, const PeerAsconf& answered) {
    if (answers_.size() == kLimit) answers_.pop_front();
    answers_.emplace_back(id, answered);
  }

  const PeerAsconf* Find(AssociationId id, wire::AsconfSerial serial) const {
    for (const auto& [whose, answered] : answers_) {
      if (whose == id && answered.serial == serial) return &answered;
    }
    return nullptr;
  }

 private:
  static constexpr size_t kLimit = 128;

  std::deque<std::pair<AssociationId, PeerAsconf>> answers_;
};

}  // namespace hitless::sctp
