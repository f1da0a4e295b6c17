#pragma once

#include <memory>
#include <optional>

#include "hitless/types.h"

namespace hitless::client {

inline constexpr std::chrono::nanoseconds kForever = std::chrono::nanoseconds::max();

// An application's attachment to a pair. A thread of its own keeps a connection to each machine and follows the
// primary, so a takeover shows only as a short delay. Any thread may call any method, but one at a time should receive
// and commit. docs/applications/writing-an-application.md is the guide.
//
// Another thread may read and release a spool. It must then drop its unreleased batch at each new Spooled, or tell
// repeats by name. The library's own thread blocks all signals.
class Client {
 public:
  // Returns null, and says why in `error`, only if the options are wrong. It does not wait for a gateway.
  static std::unique_ptr<Client> Open(const Options& options, std::string& error);
  // Like a crash, it commits nothing and waits for nothing. Call Finish first, unless a message has made the
  // application fail: only an end without Finish counts towards `max_deliveries`.
  virtual ~Client() = default;

  // Replaces `events` by the next ones, at most `limit` and with at most kMaxBytesInCommit of messages. Waits up to
  // `timeout` for the first; false if none came.
  virtual bool Receive(std::vector<Event>& events, std::chrono::nanoseconds timeout = kForever,
                       size_t limit = 1024) = 0;
  // For the caller's own event loop: readable while Receive, with no timeout, has something to do, and from when
  // a ReadSpool that has timed out can go on until it is called again. Do not read it.
  virtual int descriptor() const = 0;

  // Queues a message without waiting for the gateway. If the association's queue is full, waits up to `timeout`.
  virtual Result Send(const Outgoing& message, std::chrono::nanoseconds timeout = {}) = 0;
  // Records as one step that every event received so far is consumed, these sends, the checkpoint if one is given, and
  // the changes of the table. A worker may send on any association of the application. A send to one that has ended
  // does not hold up the commit: it comes back as SendFailed, to the worker that has that association.
  virtual Result Commit(std::span<const Outgoing> sends = {},
                        std::optional<std::span<const uint8_t>> checkpoint = std::nullopt,
                        std::chrono::nanoseconds timeout = {}, const Entries& changes = {}) = 0;
  // The same, with Options::per_association: it consumes only what `progress` says, and events of no association.
  // An entry for association zero says how far those are consumed.
  // It takes at most kMaxSendsInCommit entries, and is kInvalid if they consume more than kMaxUncommittedEvents.
  virtual Result CommitProgress(std::span<const Progress> progress, std::span<const Outgoing> sends = {},
                                std::optional<std::span<const uint8_t>> checkpoint = std::nullopt,
                                std::chrono::nanoseconds timeout = {}, const Entries& changes = {}) = 0;
  // False if a send to that association would now give kQueueFull. Writable then follows.
  virtual bool HasRoom(Association association) = 0;
  // For an instance that is about to leave, and cannot wait for a slow peer: for the rest of this ownership each
  // association takes sends up to twice its send buffer, and no peer's budget applies.
  virtual void OpenReserve() = 0;
  virtual void CloseReserve() = 0;                       // What it has taken stays queued.
  virtual Result Shutdown(Association association) = 0;  // once what is queued has been confirmed
  virtual Result Abort(Association association) = 0;

  // Asks the primary. After kTimedOut the question stays open, and the next call for that association has its answer.
  virtual Status Inspect(Association association, Figures& figures, std::chrono::nanoseconds timeout) = 0;

  // These need a [[permit]] at the gateway. Listening and holds outlast takeovers and this instance, but not Lost.
  // Each `context` is the application's own and comes back in Answered; with zero there is no answer.
  virtual Result Listen(uint16_t port, uint64_t context, const Tuning& tuning = {}) = 0;
  virtual Result StopListening(uint16_t port) = 0;  // its associations stay
  // One attempt, which is not repeated when the association ends. `context` must not be zero; `local_port` may be.
  virtual Result Connect(const Peer& peer, uint64_t context, uint16_t local_port = 0, const Tuning& tuning = {}) = 0;
  // While it is held, a configured [[dial]] to that address and port is not opened. One that is up stays so.
  virtual Result HoldDial(const std::string& address, uint16_t port, bool held, uint64_t context = 0) = 0;

  // kOk once the request is safe from the failure of any one machine. kStateLost if the gateway lost its state first:
  // a commit's checkpoint is then in this process alone. kNotOwner if it was open when this instance was deposed.
  virtual Status AwaitAcceptance(Ticket ticket, std::chrono::nanoseconds timeout = kForever) = 0;
  // Consumes nothing. Its ticket is accepted once all earlier requests are, and all that Receive has committed.
  virtual Result Mark(std::chrono::nanoseconds timeout = {}) = 0;
  // Waits for a Mark, and so consumes nothing, with auto_commit too: only the caller knows whether it has dealt with
  // all of the last batch. If it has, it calls Commit first. If not, the next instance gets that batch.
  virtual Status Finish(std::chrono::nanoseconds timeout) = 0;

  // After Spooled. Replaces `events` by the spool's next ones, and returns kOk if there are any. The table comes first,
  // as TableChanged. Then follow, for each association, an Up that says whose it was and has its checkpoint, its
  // messages in stream order, and a SendFailed for each send whose outcome is unknown. No Commit covers these, and the
  // associations take no sends. An Up has no addresses if only failed sends are left of it.
  virtual Status ReadSpool(std::vector<Event>& events, std::chrono::nanoseconds timeout = kForever,
                           size_t limit = 1024) = 0;
  // All that ReadSpool has returned is dealt with, and no instance is to get it again. Waits until earlier commits are
  // accepted and the pair has recorded that. After the spool's end it removes the spool, and the next one is announced.
  // One that has timed out is still under way, even over a Lost. Any other failure has had no effect. The file of a
  // damaged spool is left to the operator.
  virtual Status ReleaseSpool(std::chrono::nanoseconds timeout = kForever) = 0;

  // For `hitless exec`. Has the pair keep messages for `hitless mailbox`, or withdraws them, ahead of any later commit.
  // src/mailbox/protocol.h has the format. Returns a number, or zero if no gateway can be asked now.
  virtual uint64_t SetAside(std::span<const uint8_t> change) = 0;
  virtual Status SetAsideOutcome(uint64_t number) = 0;  // kTimedOut while it is open; kQueueFull if there was no room

  // A request belongs to the ownership in which it began, and gives kNotOwner if that ends while it waits. These three
  // name an ownership, for a thread that tries again, or that answers an event which another thread has received.
  virtual OwnershipNumber ownership() = 0;
  virtual Result SendWithin(OwnershipNumber ownership, const Outgoing& message, std::chrono::nanoseconds timeout) = 0;
  virtual Result CommitWithin(OwnershipNumber ownership, std::span<const Outgoing> sends,
                              std::optional<std::span<const uint8_t>> checkpoint, std::chrono::nanoseconds timeout,
                              const Entries& changes) = 0;
  virtual Result CommitProgressWithin(OwnershipNumber ownership, std::span<const Progress> progress,
                                      std::span<const Outgoing> sends,
                                      std::optional<std::span<const uint8_t>> checkpoint,
                                      std::chrono::nanoseconds timeout, const Entries& changes) = 0;

  // In bytes, of which each send takes 64 more than its size. Zero unless this instance has that association.
  virtual size_t SendBufferOf(Association /*association*/) { return 0; }
  // Says that the next request will be waited for, so that the pair does not let it gather others for its disks.
  // AwaitAcceptance with a timeout does so by itself.
  virtual void Hurry() {}
  // What the peer has yet to confirm, counted as by SendBufferOf.
  virtual size_t SendQueueOf(Association /*association*/) { return 0; }
  // Its name, wherever that was found: see Options::pair.
  virtual std::string pair() const { return {}; }
  // As of its last word, which it gives every 50 ms. Nothing while no primary is heard.
  virtual std::optional<PrimaryClock> ReadPrimaryClock() { return std::nullopt; }
};

const char* Describe(Status status);
inline std::string Describe(const Result& result) {
  return result.reason.empty() ? Describe(result.status) : result.reason;
}

}  // namespace hitless::client
