#pragma once

#include <optional>
#include <string>

#include "hitless/types.h"
#include "replay/protocol.h"

namespace hitless::exec {

// What the operator has declared to be the program's word that it has finished a message: its *receipt*.
//
// A read and a write may each have a *key*. A write is the receipt of the oldest open read whose key is the same.
struct Contract {
  enum class FinishedBy {
    kProtocol,  // Nothing is declared, so only a protocol's own answer is a receipt.
    kRest,      // The program holds no message when all its threads wait.
    kAnswer,    // An answer is the last thing done for its request. Other SCTP messages for it may be repeated.
    kCall,      // The program calls hitless_done.
  };
  struct Range {
    size_t offset = 0;
    size_t length = 0;
  };
  // What a commit at rest makes of a read that has had no other receipt.
  enum class AtRest : uint8_t {
    kStaysOpen,
    kFinished,
    kInDoubt,  // No receipt will come, so only its copy is kept.
  };
  struct Terms {
    std::string key;  // empty if there is none
    AtRest at_rest = AtRest::kInDoubt;
    bool may_repeat = false;  // A successor may be given it again, unless an effect follows the read.
    bool is_exempt = false;   // Its loss with the program does no harm, so it needs no receipt.

    // If not zero, reads whose keys begin with the same so many bytes must stay in order.
    size_t flow_size = 0;

    static Terms Exempt() { return {.at_rest = AtRest::kFinished, .is_exempt = true}; }
  };

  bool is_declared() const { return finished_by != FinishedBy::kProtocol; }
  // A death must then find only the messages in hand without a receipt, so the program is made to rest between effects.
  bool needs_frequent_rests() const { return finished_by == FinishedBy::kRest && !is_one_way; }
  // `serial` is the number by which the program knows the read. What the association's Transcript has taken needs no
  // receipt, since a successor is replayed it. Nor does a heartbeat.
  Terms TermsOfRead(Protocol protocol, client::Association link, ByteView message, uint64_t serial,
                    bool is_transcribed = false) const;
  std::string KeyOfWrite(Protocol protocol, client::Association link, ByteView message) const;
  // Of the request that this read withdraws, and that must not be repeated without it. Empty if there is none.
  static std::string KeyCancelledBy(client::Association link, ByteView message);
  static std::string KeyOfCall(uint64_t serial);

  FinishedBy finished_by = FinishedBy::kProtocol;
  std::optional<Range> answer_key;  // the bytes that an answer shares with its request, on one association
  bool is_one_way = false;          // A whole batch may be put in doubt, so that its effects need no commit each.
};

}  // namespace hitless::exec
