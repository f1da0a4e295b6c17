#pragma once

#include <absl/container/flat_hash_set.h>

#include "core/later_commits.h"
#include "core/report_exchange.h"

namespace hitless::client {

// Reads what one ended lineage at a time has left, for the owner of the present one's mailbox. The primary has merged
// the spools and left out what has been released. This leaves out what this instance, or another that lives, has had.
//
//   idle --> opening --> verifying --> announced --> claiming --> open --> idle
//
// An application may never read, and so must not keep other instances from giving theirs what they hold. So the spool
// is claimed only at the first Read, and the others' reports are then gathered again.
//
// It closes once all is released, the primary has gone, or the ownership ends. An instance may have been deposed
// without hearing of it, so it verifies its ownership before it tells the application of a spool.
//
// A release names what the application was given, and the primary's log decides it. The library asks whichever node is
// primary, even after a deposition or in a later lineage, until one has answered.
//
// A spool of the library's own (see LastCopies) comes first. No other instance has it, so a twin or any worker reads it
// too.
class SpoolReader {
 public:
  SpoolReader(Inbox& inbox, const std::deque<LostOwnership>& losses, LastCopies& last_copies)
      : inbox_(inbox), losses_(losses), last_copies_(last_copies), reporter_(inbox, losses, last_copies) {}

  // Returns whether the frame was about a spool.
  bool OnFrame(const Link& link, const frame::FromGateway& frame);
  // `reads`: the application has been told that it owns the mailbox, and for all we know still does.
  void Flush(Instant now, std::span<Link> links, Session& session, bool reads);
  bool wants_flush() const { return has_new_release_ || wants_claim() || wants_blocks(); }
  // While the ownership is in doubt, Read gives nothing.
  void Hold(bool held) { is_held_ = pass_.is_own ? last_copies_.IsSpoolHeld(lineage()) : held; }
  // Its log may or may not have the open releases. Only to record them again gives a true answer.
  void OnLineageEnded(RequestNumber accepted);
  void OnOwnershipEnded();
  void NoteSuccession(const Session& session) { reporter_.NoteSuccession(session); }
  void OnDeposed(const Session& owner) { reporter_.OnDeposed(owner); }

  Status Read(std::vector<Event>& events, size_t limit);
  // Read has had nothing to give, and now has.
  bool readable() const { return pass_.awaited && !is_held_ && (!pass_.blocks.empty() || pass_.has_last); }
  // `owner` is null only if the application has never owned a mailbox.
  Status Release(const Session* owner);
  bool is_being_read() const { return pass_.wanted && pass_.ending != Ending::kReleased; }
  bool is_own() const { return pass_.is_own; }
  bool exact() const { return pass_.exact; }  // as far as the gateways know, whoever reads it
  Status release_status() const { return releases_.empty() ? outcome_ : Status::kTimedOut; }

 private:
  enum class State { kIdle, kOpening, kVerifying, kAnnounced, kClaiming, kOpen };
  // Only the end says whether the spool was damaged. So no release removes the spool before Read has returned that.
  enum class Ending : uint8_t { kUntold, kTold, kReleased };

  // One reading, from its OpenSpool on.
  struct Pass {
    State state = State::kIdle;
    bool is_own = false;
    const Link* link = nullptr;
    uint64_t generation = 0;  // of that link
    bool gone = false;
    std::optional<frame::SpoolOpened> opened;
    uint64_t verify = 0;
    std::optional<ReportGathering> gathering;
    LaterCommits later;
    bool exact = false;
    bool may_have_been_read = false;  // by another instance

    bool wanted = false;  // Nothing is fetched for an application that does not read.
    bool fetching = false;
    bool awaited = false;  // the last Read found the next item still on its way
    std::deque<mailbox::SpoolBlock> blocks;
    size_t last_fetched = 0;  // blocks
    size_t item = 0;          // in the first of them
    bool has_last = false;
    bool damaged = false;
    std::vector<mailbox::SpoolDigest> spools;  // that a release at the end names
    Ending ending = Ending::kUntold;
    // The id and tags of the last Up. A partial copy may know the id alone, from a send that came back.
    std::pair<AssociationId, uint64_t> introduced;
    // Given or left out since the last release. It comes again after the next Spooled.
    mailbox::ReleasedNames unreleased;

    bool at_end() const { return has_last && blocks.empty(); }
  };

  struct PendingRelease {
    mailbox::ReleaseId id;
    std::deque<mailbox::ReleasedNames> parts;
    // It waits until this request is accepted. A commit may hold all that came of the released messages, and a deposed
    // owner's never takes effect.
    RequestNumber after;
    bool is_last = false;                 // of its reading
    bool is_own = false;                  // as that was
    bool is_carried = false;              // as in frame::ReleaseSpool
    bool is_followed_by_failure = false;  // The application waits for a later one, which was never asked.
    const Link* link = nullptr;           // where it was last asked, if anywhere
    uint64_t generation = 0;
    size_t part = 0;  // the first that the log is not known to have
    bool is_part_asked = false;

    uint32_t parts_to_come() const { return static_cast<uint32_t>(parts.size() - part - 1); }
  };

  void On(const frame::SpoolOpened& opened) { pass_.opened = opened; }
  void On(const frame::SpoolBlocks& blocks);
  void On(const frame::CommitsReported& answer) { pass_.gathering->OnAnswer(answer); }
  void On(const frame::SpoolGone&) { pass_.gone = true; }
  void OnOutcomeOfPart(bool holds);
  void OnOutcome(bool holds);
  void FlushRelease(Link* link, const Session& session);
  void FlushPass(Instant now, Link* link, Session& owner);
  frame::ClaimSpool Claim(Instant now) const;
  void FlushOwn(Instant now, const Session& session);
  void Announce(const Session& owner);
  void Begin();
  void Gather(Instant now, const Session& owner);
  LaterCommits LaterCommitsNow() const;
  void Close();
  bool wants_claim() const { return pass_.state == State::kAnnounced && pass_.wanted; }
  bool wants_blocks() const;
  Status Readiness() const;
  void ReadItem(std::vector<Event>& events);
  bool Introduce(const mailbox::SpoolBlock& block, std::vector<Event>& events);
  bool IsSettledOwnSend(const sctp::Send& send, mailbox::SpoolDigest name) const;
  const LostOwnership* FindLoss() const;
  const Lineage& lineage() const { return pass_.unreleased.lineage; }

  Inbox& inbox_;
  const std::deque<LostOwnership>& losses_;
  LastCopies& last_copies_;

  Reporter reporter_;
  std::pair<Lineage, Instant> served_since_;  // as far as this library knows
  std::pair<mailbox::InstanceId, Instant> owned_since_;
  Pass pass_;
  bool is_held_ = false;
  uint32_t readings_ = 0;
  Instant rest_until_ = kLongAgo;
  Instant twin_since_ = kNever;  // with a spool of its own

  std::deque<PendingRelease> releases_;  // Only the first is asked.
  uint64_t last_release_ = 0;
  Status outcome_ = Status::kNoSpool;  // of the last that has one
  bool has_new_release_ = false;
  bool has_broken_off_ = false;  // the last reading that the application began, with something unreleased
  bool all_released_ = false;    // that the application has read

  absl::flat_hash_set<std::pair<uint64_t, mailbox::SpoolDigest>> had_items_;  // by lineage
  absl::flat_hash_set<uint64_t> announced_;                                   // lineages, in any ownership
};

}  // namespace hitless::client
