#pragma once

#include <absl/container/flat_hash_set.h>

#include "core/session.h"
#include "core/spool_source.h"
#include "mailbox/fragment_joiner.h"

namespace hitless::client {

// Reads the spools of one ended lineage at a time, for the owner of the present one's mailbox. It merges those of both
// machines, and leaves out what this instance has had.
//
//   idle --> opening --> verifying --> open --> closing --> idle
//
// It closes once all is released, a machine has gone, or the ownership ends, and is idle once the last release has its
// outcome.
//
// An instance may have been deposed without hearing of it. So it verifies its ownership after it has opened the spools,
// and again before each release.
class SpoolReader {
 public:
  SpoolReader(Inbox& inbox, const std::deque<LostOwnership>& losses) : inbox_(inbox), losses_(losses) {}

  // Returns whether the frame was about a spool.
  bool OnFrame(const Link& link, const frame::FromGateway& frame);
  // Only while the application has been told that it owns the mailbox, and for all we know still does.
  void Flush(Instant now, std::span<Link> links, Session& owner);
  // In its place, at all other times.
  void FlushReleases();
  bool awaits_answer() const { return std::ranges::any_of(sources_, &SpoolSource::awaits_answer); }
  bool wants_flush() const {
    return (release_waits_ && !verify_) || std::ranges::any_of(sources_, &SpoolSource::wants_flush);
  }
  // This instance has had all that it has released, whatever becomes of its ownership.
  void SettleReleases();
  void OnOwnershipEnded();

  Status Read(std::vector<Event>& events, size_t limit);
  // Read has had nothing to give, and now has.
  bool readable() const { return awaited_ && std::ranges::all_of(sources_, &SpoolSource::is_ready); }
  // The machines hear of it only once the commits before it are accepted. Those may hold all that came of the released
  // messages, and a deposed owner's never take effect.
  Status Release();
  bool exact() const { return exact_; }  // as far as the gateways know, whoever reads it
  Status release_status() const { return release_status_; }
  // That send comes back in the event stream.
  void LeaveOut(const Lineage& lineage, RequestNumber number, const SendFailed& send);

 private:
  enum class State { kIdle, kOpening, kVerifying, kOpen, kClosing };
  // A deposed primary's copy may have another instance's send under the same number.
  using SendName = std::tuple<uint64_t, RequestNumber, uint64_t, uint32_t>;
  using SendNames = absl::flat_hash_set<SendName>;
  struct Names {
    NameSet messages;
    SendNames sends;

    void TakeFrom(Names& other) {
      messages.AddAll(std::exchange(other.messages, {}));
      sends.merge(std::exchange(other.sends, {}));
    }
  };

  void Open(Instant now, std::span<Link> links, const Lineage& current);
  void OpenSome(Link& link, std::span<const mailbox::SpoolOffer> offers);
  void Announce(const Session& owner);
  void Close();
  void VerifyRelease(Session& owner);
  void AllowRemovals();
  void JudgeRelease();
  void KeepAnswered();
  bool IsReleaseRecorded() const;
  Status Readiness() const;
  SpoolSource* NextInOrder();
  bool Join(const SpoolSource& source);
  const mailbox::SpooledMessage* MessageOf(const SpoolSource& source) const;
  void Pass(SpoolSource& source);
  SendName NameOfSend(const sctp::Send& send) const;
  bool IsNew(const SpoolSource& source) const;
  Event Take(SpoolSource& source);
  Event Introduce(const SpoolSource& source) const;
  const LostOwnership* FindLoss() const;

  Inbox& inbox_;
  const std::deque<LostOwnership>& losses_;

  State state_ = State::kIdle;
  uint32_t readings_ = 0;
  Instant rest_until_ = kLongAgo;
  Instant held_up_since_ = kNever;  // by a machine whose copy is not on offer yet
  Lineage lineage_;
  std::vector<SpoolSource> sources_;
  mailbox::FragmentJoiner joiner_;
  std::optional<SpoolSource::Key> begun_;  // a message whose fragments are not released yet, as the rest may follow
  std::optional<mailbox::SpooledMessage> joined_;
  // The id and tags of the last Up. A partial copy may know the id alone, from a send that came back.
  std::pair<AssociationId, uint64_t> introduced_;
  bool exact_ = false;
  bool own_checkpoints_ = false;     // this instance's are no older than the spool's
  bool awaited_ = false;             // the last Read found the next item still on its way
  bool may_have_been_read_ = false;  // by another instance
  bool all_released_ = false;        // that the application has read
  Status release_status_ = Status::kNoSpool;
  std::optional<uint64_t> verify_;  // that the announcement, or a release, waits for
  bool release_waits_ = false;

  // What the application has read since the last Spooled. It comes again after the next, unless it is released.
  Names unreleased_;
  Names unverified_;  // released, but the ownership has not been verified since
  Names unanswered_;  // it has, but the machines may yet refuse
  SendNames released_sends_;
  absl::flat_hash_set<uint64_t> announced_;  // lineages, in any ownership
};

}  // namespace hitless::client
