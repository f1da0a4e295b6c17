#pragma once

#include <map>
#include <string>

namespace hitless::judge {

// Everything that the judge can hold against a run, worst first. findings.cc says each in words.
enum class Defect : uint8_t {
  // Messages.
  kSackedButLost,
  kAcceptedButLost,
  kUndelivered,
  kDuplicated,
  kSeenButNotFlagged,
  kReordered,
  kCorrupted,
  kMisrouted,
  kWrongProtocol,
  kInvented,
  kNeverSentButArrived,
  kNoticeRepeated,
  kRefusedWhileUp,
  kCommitForgotten,
  kUnplayed,
  // Associations.
  kNeverUp,
  kRestarted,
  kUnreportedFailure,
  // The wire.
  kAbort,
  kInit,
  kTagChange,
  kShutdown,
  kUnreachable,
  kTsnReused,
  kStaleOutput,
  kUndecodable,
  // The evidence itself.
  kCaptureDropped,
  kCaptureCutShort,
  kCaptureMissed,
};

const char* KeyOf(Defect defect);
inline bool SpoilsEvidence(Defect defect) { return defect >= Defect::kCaptureDropped; }

// Counts defects, and keeps one example of each kind.
class Findings {
 public:
  struct Finding {
    uint64_t count = 0;
    std::string example;
  };

  // `describe` is called only for the first of a kind.
  template <typename Describe>
  void Add(Defect defect, uint64_t count, Describe describe) {
    if (count == 0) return;
    Finding& finding = findings_[defect];
    if (finding.count == 0) finding.example = describe();
    finding.count += count;
  }
  void Add(const Findings& others);

  uint64_t Count(Defect defect) const { return findings_.contains(defect) ? findings_.at(defect).count : 0; }
  const std::map<Defect, Finding>& all() const { return findings_; }

 private:
  std::map<Defect, Finding> findings_;
};

std::string SentenceFor(Defect defect, const Findings::Finding& finding);

}  // namespace hitless::judge
