#pragma once

#include "replay/protocol.h"

namespace hitless::exec {

// Who the program is, as the peer has been told it: a radio node's or a core's identities and areas, or a Diameter
// node's host, realm and Origin-State-Id. A successor must fit that, since the peer never sees its opening.
class Standing {
 public:
  // For a message of the opening exchange that the peer gets. Returns whether it names anything.
  bool OnTold(Protocol protocol, const Move& move, ByteView message);
  // For a successor's opening, which the peer does not get. Returns whether it names anything.
  bool OnWithheld(Protocol protocol, ByteView opening, bool keeps_state);
  // Makes a Diameter message of the program's own bear the Origin-State-Id that the peer is to know it by.
  void Restate(Bytes& message) const;
  // It has come from version 3.0.0, which has changed the state in this program's watchdogs.
  void AssumeRestated();
  // This association goes on with the session that another has opened.
  void Join(const Standing& opener);

  uint32_t checksum() const { return checksum_; }  // of all the names; zero if there are none
  bool restates() const { return later_.programs_state != 0 && later_.programs_state != origin_state_; }

  // The Transcript stores these, each in the place that its version has given it.
  struct Later {
    std::vector<Name> names;
    uint32_t programs_state = 0;  // the present program's own Origin-State-Id, unless it has told that itself

    friend bool operator==(const Later&, const Later&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.names, self.programs_state); }
  };

 private:
  friend class Transcript;

  void Amend(std::span<const Name> names);

  uint32_t origin_state_ = 0;
  uint32_t checksum_ = 0;
  Later later_;
};

}  // namespace hitless::exec
