#pragma once

#include <memory>
#include <optional>

#include "base/random.h"
#include "core/aside_requests.h"
#include "core/last_copies.h"
#include "core/outage.h"
#include "core/parked_copies.h"
#include "core/restoration.h"
#include "core/spool_reader.h"

namespace hitless::client {

// The library without its sockets, clock and thread. The calls that an application makes are those of Client, and
// never wait. After any call, or round of calls, and at the deadline that it returns, call Flush.
class Core {
 public:
  enum class Place : uint8_t {
    kOutside,
    kInside,  // the process of the first endpoint, as in frame::Hello
  };

  // Of the options, the endpoints are only counted and quoted, the files are not used, and the pair must be named.
  Core(Options options, Transport& transport, Random& random, Place place = Place::kOutside);
  Core(const Core&) = delete;

  void OnConnected(Instant now, size_t endpoint);
  void OnBytes(Instant now, size_t endpoint, ByteView bytes);
  void OnClosed(Instant now, size_t endpoint);
  void OnRefused(Instant now, size_t endpoint, const std::string& reason);  // closed, for a reason worth reporting
  Instant Flush(Instant now);
  // One that is inside knows facts that its gateway's successor may lack. Once it could turn to a successor, it must be
  // destroyed without another Flush.
  bool IsStranded(Instant now) const { return current_ && current_->IsStranded(now, links_); }

  // Call it before Receive and ReadSpool. The process may have been paused since its last call.
  void WatchSilence(Instant now);
  void Receive(std::vector<Event>& events, size_t limit);  // appends
  void Recycle(std::span<Event> events) { inbox_.Recycle(events); }
  bool readable() const;

  // A request belongs to the ownership in which it began. In any later one its cause comes again.
  OwnershipNumber ownership() const { return inbox_.ownership(); }
  Result Within(OwnershipNumber began_in, auto&& request) {
    return began_in == ownership() ? request() : Result{Status::kNotOwner};
  }
  Result Send(const Outgoing& message);
  Result Commit(std::span<const Outgoing> sends, std::optional<ByteView> checkpoint, ByteView changes = {});
  Result CommitProgress(std::span<const Progress> progress, std::span<const Outgoing> sends,
                        std::optional<ByteView> checkpoint, ByteView changes = {});
  bool HasRoom(Association association);
  size_t SendBufferOf(Association association) const { return current_ ? current_->SendBufferOf({association}) : 0; }
  size_t SendQueueOf(Association association) const { return current_ ? current_->SendQueueOf({association}) : 0; }
  std::optional<PrimaryClock> ReadPrimaryClock(Instant now) const;
  void SetReserve(bool open);
  Result Close(Association association, bool abort);
  Result Order(const sctp::Order& order);
  Status Inspect(Association association, Figures& figures);          // kTimedOut until the primary has answered
  Status Inspect(Association association, frame::Inspected& answer);  // the same, as the gateway has put it
  void Hurry() { std::ranges::for_each(links_, &Link::Hurry); }
  uint64_t SetAside(ByteView change) { return aside_.Add(change, links_); }
  Status SetAsideOutcome(uint64_t number) const { return aside_.StatusOf(number); }
  Result Mark();
  // For one that is inside, whose requests are accepted before they are safe. Those so far are safe once the number is.
  uint64_t Verify() { return current_->Verify(); }
  bool IsVerified(uint64_t number) const { return current_->IsVerified(number); }
  Status Acceptance(Ticket ticket) const;  // kTimedOut while it is open
  // These let the gateway tell an orderly end from a crash, which counts against the messages in hand.
  bool are_parked_copies_settled() const { return parked_.is_settled(); }  // An orderly end waits for that.
  void OnFinished();
  void OnClosing(bool is_failing = false);

  Status ReadSpool(std::vector<Event>& events, size_t limit) { return spools_.Read(events, limit); }  // appends
  Status ReleaseSpool() { return spools_.Release(current_.get()); }
  Status SpoolRelease() const { return spools_.release_status(); }  // kTimedOut until the primary has decided it
  bool spool_is_last_state() const { return spools_.exact(); }      // though Spooled says so only to the last owner
  bool spool_is_own() const { return spools_.is_own(); }
  Lineage lineage() const { return current_ ? current_->lineage() : Lineage{}; }  // that it owns, or bids for
  bool spool_readable() const { return spools_.readable(); }
  // As in LateNotices, for an event that no commit has consumed.
  bool IsLate(const Event& event) { return inbox_.late().Has(event); }
  size_t earlier_sends() const { return earlier_.sends().size(); }
  bool has_table() const {
    return had_table_ || (current_ && current_->table().version());
  }  // If so, the caller must compact that of each Resumed.
  size_t relayed_bytes() { return earlier_.relayed().charge(); }
  bool has_spool_work() const { return spools_.wants_flush(); }

 private:
  enum class Leaving : uint8_t {
    kNo,
    kFinished,  // with events in hand, of which it may yet die
    kInOrder,
    kIdle,  // It is closing without Finish, and has nothing in hand.
  };

  void OnFrame(Instant now, size_t endpoint, const RawRecord& record);
  void BeforeClosing(size_t endpoint);
  void ReportRefusal(size_t endpoint, const std::string& reason);
  void HangUp(Instant now, size_t endpoint, const std::string& reason);
  void OnLastWord(Instant now, Link& link, const auto& answer);
  void HoldWhatIsInDoubt();
  void FollowLineages(Instant now);
  bool HasEnded(const Lineage& lineage) const;
  void Keep(const frame::LineageVoucher& voucher);
  void MoveOn(Instant now, const Lineage& lineage);
  void StepDown(Instant now);
  void OnLostReceived(LostOwnership& loss);
  frame::Occupation occupation() const;
  void CheckInvariants() const;
  void Bid(Lineage lineage, bool incumbent);
  Result Record(std::span<const Progress> progress, std::span<const Outgoing> sends, std::optional<ByteView> checkpoint,
                ByteView changes);
  // The same, and tells the restoration.
  Result RecordAndFollow(std::span<const Progress> progress, std::span<const Outgoing> sends,
                         std::optional<ByteView> checkpoint, ByteView changes);
  Session::Restoring restoring() const;
  Result AdmitChanges(ByteView changes) const;
  Result WriteOff(std::span<const Progress> progress, std::span<const Outgoing> sends,
                  std::optional<ByteView> checkpoint);
  bool IsAnothers(Association association) const { return !current_->share().Has(AssociationId{association}); }
  Result RefusalOf(const Outgoing& message, Status status) const;
  Result Issue();
  bool OnTablePiece(size_t endpoint, const frame::FromGateway& frame);  // False if it does not follow the last.

  Options options_;
  Random& random_;
  mailbox::WorkerId worker_;
  Inbox inbox_;
  EarlierSends earlier_{inbox_};
  Silences silences_;
  // Only those in which no primary was heard. A spool's reader waits longer than that, and to decide on many last
  // copies may itself take as long as a successor waits.
  Silences long_silences_;
  Outage outage_;
  std::vector<Link> links_;
  std::vector<TableLoad> tables_ahead_;  // for each link, in its present term
  std::unique_ptr<Session> current_;
  std::unique_ptr<Session> deposed_;            // a worker's last, until the application has received the next Resumed
  std::deque<Lineage> ended_;                   // the latest that this instance has left for good
  std::deque<frame::LineageVoucher> vouchers_;  // of the latest that it has moved to
  std::deque<LostOwnership> losses_;            // one for each of the latest Lost events
  LastCopies last_copies_{inbox_, long_silences_, losses_};
  SpoolReader spools_{inbox_, losses_, last_copies_};
  AsideRequests aside_;
  ParkedCopies parked_{last_copies_, aside_};
  Restoration restoration_;
  mailbox::InstanceId last_owner_;  // this library's, in the present lineage
  Leaving leaving_ = Leaving::kNo;  // since its last event or request
  Ticket last_ticket_ = 0;
  bool had_table_ = false;    // in an earlier ownership
  bool seems_stuck_ = false;  // The gateway says so. Until the application receives, this instance bids for nothing.
};

}  // namespace hitless::client
