#pragma once

#include "base/codec.h"
#include "replay/protocol.h"
#include "replay/read_mark.h"
#include "replay/standing.h"

namespace hitless::exec {

enum class Party : uint8_t { kPeer, kProgram };

struct Letter {
  Bytes payload;
  uint32_t payload_protocol = 0;
  uint16_t stream = 0;

  friend bool operator==(const Letter&, const Letter&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.payload, self.payload_protocol, self.stream); }
};

// A request and its answer. Only the peer's half is kept, since the program will say its own again.
struct Step {
  Party asker = Party::kPeer;
  bool answered = false;
  Move::Effect effect = Move::Effect::kOpen;
  uint32_t procedure = 0;
  uint8_t topic = 0;
  std::vector<uint32_t> keys;
  std::vector<Letter> from_peer;  // its request; or its answer, and the announcement that followed
  // The TSN of the peer's open request, or what the program has asked for: see GistOf. It is zero if that is unknown.
  // The Transcript stores it apart.
  uint64_t mark = 0;

  static void Fields(auto& self, auto&& visit) {
    visit(self.asker, self.answered, self.effect, self.procedure, self.topic, self.keys, self.from_peer);
  }
};

// When a routing context was granted, in one order over all associations and programs. Of two routes to one point code,
// an STP may prefer the older.
struct Seniority {
  uint32_t context = 0;
  uint32_t point_code = 0;
  uint64_t moment = 0;

  static void Fields(auto& self, auto&& visit) { visit(self.context, self.point_code, self.moment); }
};

// A Diameter request that a relay has sent to this peer, and whose answer it has not read.
struct Forwarded {
  uint64_t request = 0;     // see IdentityOfRequest
  uint32_t hop_by_hop = 0;  // as the peer has it

  static void Fields(auto& self, auto&& visit) { visit(self.request, self.hop_by_hop); }
};

struct OpenRequest {
  uint64_t tsn = 0;
  Letter letter;
};

enum class Ending : uint8_t { kNone, kShutdown, kAbort };

// How a program has taken its leave of an association.
struct Parting {
  Ending ending = Ending::kNone;
  bool closed = false;  // it would have read no more

  friend bool operator==(const Parting&, const Parting&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.ending, self.closed); }
};

// Whether a successor's connect can be told to be for this one of the program's links to its peer. The values are
// stored. Version 2.0.0 has stored a rank, so any other value is one of several too.
enum class Link : uint16_t { kOnly = 0, kOneOfSeveral = 1, kFromChosenPort = UINT16_MAX };

// The shortest list of steps that brings a new program to the state in which the peer believes this one to be.
// It is the association's checkpoint.
class Transcript {
 public:
  static constexpr size_t kMaxSize = 8 << 10;

  struct Observation {
    bool has_changed = false;
    // A successor is replayed this message of the peer's, or the state that it has left. Nothing else has it.
    bool is_taken = false;
  };

  static Transcript Restore(ByteView saved);
  Bytes Save() const;

  // Whether Observe could make anything of this message of the program's.
  static bool Heeds(Protocol protocol, ByteView payload);
  // Takes each message that the program has read or written, in that order.
  Observation Observe(Protocol protocol, Party from, ByteView payload, uint32_t payload_protocol, uint16_t stream,
                      uint64_t moment = 0);
  // Call it after that for a message of the peer's that it has taken.
  void NoteTsn(ByteView payload, uint64_t tsn);
  // Takes each of a successor's messages that a Replay has swallowed. Returns whether it has changed.
  bool OnWithheld(ByteView payload, bool keeps_state);
  // Whether a successor would now be replayed this very message of the peer's.
  bool Holds(ByteView payload) const;

  // Takes each of the peer's messages as soon as it has come, also again. Returns whether it has changed.
  bool OnArrival(ByteView payload, uint64_t tsn);

  bool ForgetOpenRequestsOfPeer() {
    return std::erase_if(steps_, [](const Step& step) { return !step.answered && step.asker == Party::kPeer; }) != 0;
  }
  void ForgetOpenResets() { open_resets_ = 0; }
  // The program has read about a UE, and nobody awaits a receipt for that, since a Reset is to end the connection.
  // Returns whether it has changed.
  bool CountOnReset();
  // If this association has joined the session that the other has opened, it gets those steps. Returns whether it has.
  bool TakeSessionOf(const Transcript& opener);
  void Part(Parting parting) { parting_ = parting; }
  void SetLacksWrites(bool lacks) { lacks_writes_ = lacks; }
  std::vector<Forwarded> TakeForwarded() { return std::exchange(forwarded_, {}); }
  void SetLink(Link link) { link_ = link; }
  void SetDialled(uint32_t checksum) { dialled_ = checksum; }
  bool TakeMarksOf(const Transcript& other);  // those two. Returns whether it has changed.
  // It is kept only in a transcript that is about to be saved, or has just been restored. There is room for one span.
  ReadMark& read_mark() { return read_mark_; }

  const Parting& parting() const { return parting_; }
  Protocol protocol() const { return protocol_; }
  const std::vector<Step>& steps() const { return steps_; }
  bool opens_session() const { return std::ranges::count(steps_, Move::Effect::kOpen, &Step::effect) != 0; }
  bool HasSession() const;     // One is open, and is not being opened anew.
  ByteView RadioNode() const;  // the global identifier that the peer has given itself, or nothing
  // The first request of the peer's, while none has been answered. Otherwise it is empty.
  ByteView OpenFirstRequest() const {
    const bool is_open = !steps_.empty() && !steps_.front().answered && !steps_.front().from_peer.empty();
    return is_open ? steps_.front().from_peer.front().payload : ByteView();
  }
  bool counts_on_reset() const { return later_.counts_on_reset; }
  // The steps have outgrown a checkpoint, so nothing can be replayed until the session begins again.
  bool overflowed() const { return overflowed_; }
  // `send` has accepted writes that the gateway has had no room for, so no other program may go on with the stream.
  bool lacks_writes() const { return lacks_writes_; }
  // A sidecar of 1.0.0 has given the answers among the events up to this one ahead of the rest.
  uint64_t answers_read_through() const { return answers_read_through_; }
  Link link() const { return link_ == Link::kFromChosenPort ? link_ : std::min(link_, Link::kOneOfSeveral); }
  // Unless it is zero, only a connect whose addresses have this checksum is for this link.
  uint32_t dialled() const { return dialled_; }
  // The peer has been told that some destination is out of reach, and not that it is back.
  bool leaves_doubts() const { return !doubted_.empty(); }
  const std::vector<Announced>& announced() const { return announced_; }
  // The routing contexts that the program has given the peer in that step.
  std::vector<Grant> GrantsOf(const Step& step) const;
  const std::vector<Seniority>& seniorities() const { return seniorities_; }
  const Standing& standing() const { return standing_; }
  void AssumeRestated() { standing_.AssumeRestated(); }
  // The peer's requests that have no answer yet, but for an opening, in the order in which the program has read them.
  std::vector<OpenRequest> OpenRequests() const;
  // The Resets that the peer has been sent and has yet to acknowledge, and the TSN of the last acknowledgement.
  uint32_t open_resets() const { return open_resets_; }
  uint64_t last_reset_acknowledgement() const { return last_reset_acknowledgement_; }
  // The same of a Reset's probes.
  uint32_t open_probes() const { return later_.open_probes; }
  uint64_t last_probes_answer() const { return later_.last_probes_answer; }

  static void Fields(auto& self, auto&& visit) {
    visit(self.protocol_, self.overflowed_, self.steps_, Appended(self.parting_), Appended(self.lacks_writes_),
          Appended(self.answers_read_through_), Appended(self.doubted_), Appended(self.announced_),
          Appended(self.blamed_), Appended(self.link_), Appended(self.read_mark_), Appended(self.forwarded_),
          Appended(self.grants_), Appended(self.standing_.origin_state_), Appended(self.lapsed_),
          Appended(self.seniorities_), Appended(self.dialled_), Appended(self.open_resets_),
          Appended(self.last_reset_acknowledgement_), Appended(self.standing_.checksum_));
    // A full checkpoint of version 3.0.0 has no room for more.
    constexpr bool kIsDecoded = !std::is_const_v<std::remove_reference_t<decltype(self)>>;
    std::vector<Mark> marks = self.Marks();
    if (kIsDecoded || self.later_ != Later{} || self.standing_.later_ != Standing::Later{} || !marks.empty())
      visit(Appended(self.later_), Appended(self.standing_.later_), Appended(marks));
    if constexpr (kIsDecoded) self.SetMarks(marks);
  }

 private:
  // What version 3.1.0 has added.
  struct Later {
    bool counts_on_reset = false;
    bool lacks_replaced = false;  // For want of room, the steps that an open request would replace are gone already.
    uint32_t open_probes = 0;
    uint64_t last_probes_answer = 0;

    friend bool operator==(const Later&, const Later&) = default;
    static void Fields(auto& self, auto&& visit) {
      visit(self.counts_on_reset, self.lacks_replaced, self.open_probes, self.last_probes_answer);
    }
  };

  struct Mark {
    uint16_t step = 0;
    uint64_t value = 0;

    static void Fields(auto& self, auto&& visit) { visit(self.step, self.value); }
  };

  std::vector<Mark> Marks() const;
  void SetMarks(std::span<const Mark> marks);
  bool Take(Party from, const Move& move, Letter letter, uint64_t moment);
  void Fit();
  void Overflow();
  bool OnRequest(Party asker, const Move& move, Letter letter);
  bool OnAcceptance(Party asker, const Move& move, Letter letter, uint64_t moment);
  bool OnAnnouncement(const Move& move, Letter letter);
  bool ForgetOverridden(std::span<Step> steps, const Move& news) const;  // among the peer's announcements
  bool OnDestinations(const Move& move);
  bool OnState(Announced state);
  bool OnReadiness(Protocol protocol, ByteView payload);
  bool OnRejection(Party asker, const Move& move);
  std::optional<Step> TakeUnanswered(Party asker, const Move& answer);
  void Apply(Step step);
  void ForgetDeregistered(const Step& next);
  void KeepLapsed(const Step& next);
  void ReviveLapsed(const Step& next);
  void KeepSeniorities(const Step& step, uint64_t moment);
  void KeepGrants(const Step& step, ByteView answer);

  Protocol protocol_ = Protocol::kNone;
  bool overflowed_ = false;
  std::vector<Step> steps_;
  Parting parting_;
  bool lacks_writes_ = false;
  uint64_t answers_read_through_ = 0;
  std::vector<uint32_t> doubted_;
  std::vector<Announced> announced_;
  std::vector<Step> blamed_;  // for an error that names no request, so they may yet be accepted; the latest first
  Link link_ = Link::kOnly;
  ReadMark read_mark_;
  std::vector<Forwarded> forwarded_;
  std::vector<Grant> grants_;  // of the registrations of several keys, whose steps do not say which context is whose
  std::vector<Step> lapsed_;   // the peer's registrations of earlier sessions
  std::vector<Seniority> seniorities_;
  uint32_t dialled_ = 0;
  uint32_t open_resets_ = 0;
  uint64_t last_reset_acknowledgement_ = 0;
  Standing standing_;
  Later later_;
};

}  // namespace hitless::exec
