#pragma once

#include "sctp/multihoming/heartbeat_info.h"
#include "sctp/multihoming/paths.h"
#include "sctp/packets/bundler.h"

namespace hitless::sctp {

// Verifies new paths, watches idle ones and probes doubtful ones (RFC 9260, 5.4 and 8.3; RFC 7829, 3.2).
class Heartbeats {
 public:
  Heartbeats(Context& context, const Tcb& tcb, Paths& paths) : context_(context), tcb_(tcb), paths_(paths) {}

  void ExpireTimers();
  void Flush(Bundler& bundler);
  Instant deadline() const;
  // Returns whether the answer proves the path.
  bool OnAck(Path& path, const HeartbeatInfo& info, const IpAddress& arrived_at);

  // Sends one now, unless one is on its way.
  void Ask(Path& path);
  // Sends one on each way from that side's addresses. Nothing follows if they go unanswered.
  void Probe(Side from);
  // On every path, for a peer that may answer no heartbeat because it is still in its handshake.
  void RepeatCookieAck();
  // Sends one behind whatever the bundler holds for that path.
  void Accompany(Bundler& bundler, const Path& path) { Write(bundler, paths_.RouteOf(path)); }

  // Until `time`, no path is probed merely because it has never been tried.
  void PostponeTrials(Instant time) { trials_from_ = time; }
  // Whether a move of the mate's address calls for any.
  bool HasQuestionsForMate() const;

 private:
  bool MayProbe(const Path& path) const;
  bool IsInDoubt(const Path& path) const;
  bool HasMovedUnannounced(const Path& path) const;
  bool IsLetIn(const Path& path) const;
  bool MayBeShutOut(const Path& path) const;
  Instant AnnouncementAt(const Path& path) const;
  bool IsAnnouncementDue(const Path& path) const;
  bool MayBeForgotten(const Path& path) const;
  bool IsDue(Path& path);
  void PlanNext(Path& path);
  void Send(Bundler& bundler, Path& path);
  void Write(Bundler& bundler, const Route& route);
  bool RecordProof(const Path& path);
  bool SacksMayGoAstray() const;

  Context& context_;
  const Tcb& tcb_;
  Paths& paths_;
  Instant trials_from_ = kLongAgo;
};

}  // namespace hitless::sctp
