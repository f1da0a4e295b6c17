#pragma once

#include "sidecar/commits.h"
#include "sidecar/socket.h"
#include "sidecar/succession.h"

namespace hitless::exec {

struct Context;

// How the associations pass to this program, and from it: it carries out what the phases of the Succession decide.
class Ownership {
 public:
  explicit Ownership(Context& context) : context_(context) {}

  void OnResumed(const client::Resumed& resumed);
  void NoteEvent();
  void OnDeposed();
  void OnLost();
  // Either leads to Left, with the associations up for a successor.
  void HandOver();
  void OnProgramEnded(Parted parted);
  void NoteStopAsked() { is_stop_asked_ = true; }
  void NoteSuccess() { has_succeeded_ = true; }  // The program has ended with the status 0.

  Instant Turn();
  void Tick();

  // The program has yet to read messages that the gateway has lost, or may still be acting on one.
  bool IsOnLastCopies() const;
  bool is_stop_asked() const { return is_stop_asked_; }  // though the handover may have been put off
  bool is_caught_up() const { return is_caught_up_; }    // so we know which of the inherited associations have ended
  // The gateway's answers come behind it. So the program is given what it inherits without waiting for those.
  bool has_long_backlog() const { return !is_caught_up_ && backlog_ >= kLongBacklog; }
  bool has_lost_state() const { return resumed_by_ != kNever; }
  bool has_lost_writes() const { return has_lost_writes_; }  // when it last gave up its place

 private:
  // What becomes of the messages that the program has not read when it loses its place.
  enum class Backlog {
    kWithheld,  // They are its successor's.
    kCutShort,  // It may still read those that are in its sockets.
    kKept,      // The gateway has lost them, so ours may be the last copy.
  };

  static constexpr size_t kLongBacklog = 1 << 14;

  void OnNotResumed();
  void StepDown(Backlog backlog);
  void GiveUpPlace(auto phase, Backlog backlog);
  void Disown(Backlog backlog);
  void SilenceDisowned(Socket& socket);
  void BreakDisowned();  // tells the program that they are lost
  void Pause();
  void StepDraining(Draining& draining);
  void CutOff(Association& association, std::string_view why);
  void CutOffUnfinished(const Draining& draining);
  void BeginSettling(Parted parted);
  void StepSettling(Settling& settling);
  void Leave();

  Context& context_;
  std::vector<AssociationRef> disowned_;
  Instant resumed_by_ = kNever;  // after Lost
  Instant stale_ports_end_ = kNever;
  size_t backlog_ = 0;  // events that have come while it was not caught up
  bool is_caught_up_ = false;
  bool has_lost_writes_ = false;
  bool is_stop_asked_ = false;
  bool has_succeeded_ = false;
  bool passes_answers_ = false;  // Draining has seen an open Diameter request
};

}  // namespace hitless::exec
