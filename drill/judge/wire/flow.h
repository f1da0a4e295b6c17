#pragma once

#include <optional>

#include "judge/evidence/run.h"
#include "judge/wire/tsn_window.h"

namespace hitless::judge {

// The associations that follow one another between two ports, as an onlooker sees them come and go.
class Flow {
 public:
  struct Association {
    enum class State { kOpening, kEstablished, kClosing, kClosed };

    ByDirection<uint32_t> tags{};  // Those of the packets that travel that way.
    State state = State::kClosed;
    Time opened;  // By its first COOKIE ECHO.
    ByDirection<TsnWindow> data;
    bool disowned = false;
    size_t term = 0;  // The latest in which the gateway has sent DATA or a SACK.
  };

  enum class Event {
    kOnAssociation,  // An ordinary chunk of the latest association.
    kStray,          // Part of a handshake, or of an association that is over, or an answer to one.
    kDisowned,       // The peer, having forgotten it, has completed its shutdown (RFC 9260, 8.4). Given once.
    kAbort,          // These four happened to a live association.
    kInit,
    kTagChange,
    kShutdown,
  };

  Event Follow(const Sighting& chunk, Direction direction);
  Association& latest() { return latest_; }

 private:
  // What an INIT or INIT-ACK said about its sender.
  struct Offer {
    uint32_t tag;
    uint32_t initial_tsn;
    uint32_t answers;  // The tag that the INIT offered, in an INIT-ACK.
  };

  bool IsLive() const;
  const Offer* FindOffer(uint32_t tag) const;
  void Remember(const Sighting& initiation);
  Event OnCookieEcho(const Sighting& echo, Direction direction);
  Event OnOwnChunk(const Sighting& chunk, Direction direction);

  Association latest_;
  std::vector<Offer> offers_;
  std::vector<uint32_t> past_tags_;
};

}  // namespace hitless::judge
