#include "judge/evidence/findings.h"

#include <fmt/core.h>

#include <stdexcept>

namespace hitless::judge {
namespace {

struct Wording {
  const char* key;
  const char* what;
};

Wording WordingOf(Defect defect) {
  using enum Defect;
  switch (defect) {
    // clang-format off
    case kSackedButLost:       return {"sacked_but_lost", "Messages SACKed on the wire and never delivered"};
    case kAcceptedButLost:     return {"accepted_but_lost", "Accepted sends neither received nor listed as failed"};
    case kUndelivered:         return {"undelivered", "Messages never SACKed or delivered on a live association"};
    case kDuplicated:          return {"duplicated", "Messages delivered more than once"};
    case kSeenButNotFlagged:   return {"seen_but_not_flagged", "Messages given to a second instance without a flag"};
    case kReordered:           return {"reordered", "Messages delivered out of their stream's order"};
    case kCorrupted:           return {"corrupted", "Messages delivered with a corrupt payload"};
    case kMisrouted:           return {"misrouted", "Messages delivered on the wrong stream or association"};
    case kWrongProtocol:       return {"wrong_protocol", "Messages with the wrong payload protocol identifier"};
    case kInvented:            return {"invented", "Messages delivered, though no send of them took effect"};
    case kNeverSentButArrived: return {"never_sent_but_arrived", "Messages listed as never sent that did arrive"};
    case kNoticeRepeated:      return {"notice_repeated", "Messages listed in more than one failure notice"};
    case kRefusedWhileUp:      return {"refused_while_up", "Messages given up on an association that never ended"};
    case kCommitForgotten:     return {"commit_forgotten", "Confirmed commits that the next instance did not inherit"};
    case kUnplayed:            return {"unplayed", "Messages that fell due and were never taken from their sender"};
    case kNeverUp:             return {"never_up", "Associations that never came up"};
    case kRestarted:           return {"restarted", "Associations that failed or restarted"};
    case kUnreportedFailure:   return {"unreported_failure", "Association failures never told to the application"};
    case kAbort:               return {"abort", "ABORTs on a live association"};
    case kInit:                return {"init", "INITs on a live association"};
    case kTagChange:           return {"tag_change", "Packets with a new tag on a live association"};
    case kShutdown:            return {"shutdown", "Associations that the gateway closed unasked"};
    case kUnreachable:         return {"unreachable", "ICMP unreachables from a gateway host"};
    case kTsnReused:           return {"tsn_reused", "DATA chunks that differ from an earlier one with the same TSN"};
    case kStaleOutput:         return {"stale_output", "DATA or SACK chunks from a machine that was not the primary"};
    case kUndecodable:         return {"undecodable", "Fragments or malformed packets on the peers' network"};
    case kCaptureDropped:      return {"capture_dropped", "Packets that the capture dropped"};
    case kCaptureCutShort:     return {"capture_cut_short", "Captures that ended before the run did"};
    case kCaptureMissed:       return {"capture_missed", "Delivered messages that the capture never saw"};
      // clang-format on
  }
  throw std::logic_error("no such defect");
}

}  // namespace

const char* KeyOf(Defect defect) { return WordingOf(defect).key; }

void Findings::Add(const Findings& others) {
  for (const auto& other : others.findings_) {
    Add(other.first, other.second.count, [&] { return other.second.example; });
  }
}

std::string SentenceFor(Defect defect, const Findings::Finding& finding) {
  return fmt::format("{}: {} ({}{}).", WordingOf(defect).what, finding.count, finding.count > 1 ? "for one, " : "",
                     finding.example);
}

}  // namespace hitless::judge
