#pragma once

#include <utility>

#include "replay/transcript.h"

namespace hitless::exec {

// Plays the peer's part of a transcript to a new program, and says which of its messages the peer must not see.
class Replay {
 public:
  enum class Treatment {
    kPass,
    kSwallow,
    kFailed,   // the program has rejected what its predecessor accepted, or asks for something else than that did
    kChanged,  // It serves other areas or identities than the peer was told. The message is swallowed all the same.
  };

  Replay() = default;  // to be decoded
  // The open requests with a higher TSN than that are left out. Earlier messages are still to be given again, so the
  // caller gives each request in its place among those.
  explicit Replay(const Transcript& transcript, uint64_t first_owed = UINT64_MAX);

  // What the program is to read now.
  std::vector<Letter> TakeDue() { return std::exchange(due_, {}); }
  Treatment OnWritten(ByteView payload, uint32_t payload_protocol = 0, uint16_t stream = 0);
  // For each live message, before the program gets it.
  void OnArriving(Bytes& payload);
  // The same, but earlier. Returns whether it answers an update among the news, which the program has not sent.
  bool TakeAnswerToNews(ByteView payload);
  // From now on the program's announcements are news to the peer.
  void EndQuiet() { quiet_ = false; }
  // Once the quiet is over: the swallowed announcements of states that have lasted, unless the peer is known to have
  // been told of them. To be told twice does it no harm. A radio node need not wait: it is told at once where the
  // new core is readier, or less ready, than its predecessor said.
  std::vector<Letter> TakeNews();

  // Whether the program has shown that it is a Diameter relay.
  bool is_of_relay() const { return is_of_relay_; }
  std::vector<uint32_t> ContextsDue() const;  // that the due message registers
  bool HasYetToRegister(uint32_t context) const;
  // Whether the due message sets a key that the other replay has yet to unset, and this one has not. Of ASPs that share
  // a context in override mode, one that has left it would otherwise displace the one that stays, and then leave.
  bool MustFollow(const Replay& other) const;
  bool has_yet_to_unset() const { return std::ranges::count(left_, Move::Effect::kUnset, &Step::effect) != 0; }
  // Whether traffic may still change it.
  bool watches_traffic() const { return !done() || quiet_; }
  bool done() const { return left_.empty(); }
  bool has_due() const { return !due_.empty(); }
  // It will neither give, swallow nor change another message.
  bool is_spent() const { return done() && !quiet_ && due_.empty() && news_.empty() && asked_again_.empty(); }

  // The proxy stores it, so that a takeover does not interrupt it.
  static void Fields(auto& self, auto&& visit) {
    visit(self.protocol_, self.left_, self.awaits_answer_, self.introduction_, self.quiet_, self.is_of_relay_,
          self.peer_doubts_, self.told_, self.news_, self.due_, self.watchdog_answer_, self.asked_again_);
  }

 private:
  // The peer goes on using the routing contexts that it was given, so a registration is replayed with those named in
  // it. A program may take that for a change of a key that it lacks (RFC 4666, 4.4.1). It is then asked as the peer
  // did.
  struct Pending : Step {
    std::optional<Bytes> as_asked;
    bool registers = false;

    static void Fields(auto& self, auto&& visit) {
      Step::Fields(self, visit);
      visit(self.as_asked, self.registers);
    }
  };
  struct News {
    std::vector<uint32_t> keys;
    Letter letter;

    static void Fields(auto& self, auto&& visit) { visit(self.keys, self.letter); }
  };

  bool HasYetToUnset(uint8_t topic, uint32_t key) const;
  void PutRegistrationsFirst();
  void Advance();
  Treatment OnAnnouncement(const Move& move, Letter letter);
  Treatment OnRequest(const Move& move, ByteView payload);
  Treatment OnAnswer(const Move& move);
  void CorrectReadiness(ByteView setup_response);
  Treatment OnWatchdog(ByteView request);

  Protocol protocol_ = Protocol::kNone;
  std::vector<Pending> left_;
  bool awaits_answer_ = false;  // to the first of them
  uint32_t introduction_ = 0;
  bool quiet_ = true;
  bool is_of_relay_ = false;
  bool peer_doubts_ = false;     // that some destination is within reach
  std::vector<Announced> told_;  // to the peer, by a predecessor
  std::vector<News> news_;       // the last for each set of keys, as they were written
  std::vector<Letter> due_;
  std::optional<Letter> watchdog_answer_;  // for the first watchdog after a capabilities request that was replayed
  std::vector<Bytes> asked_again_;         // by the program, while the peer's answer to its predecessor was on the way
};

}  // namespace hitless::exec
