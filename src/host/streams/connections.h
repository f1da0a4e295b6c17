#pragma once

#include <map>

#include "flow/pace.h"
#include "host/loop/queue_delay.h"
#include "host/streams/acceptor.h"
#include "host/streams/loan.h"
#include "host/streams/throughput.h"

namespace hitless::host {

// The link's connections and the applications', as the loop's thread sees them.
//
// The loop serves a quiet connection itself, since waking a thread would cost more than the work. While a party's
// connections are busy between them, it lends them to the pool.
class Connections {
 public:
  // Called only from the loop's Dispatch.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void OnOpened(Party party, ConnectionId id, std::string identity) = 0;
    virtual void OnBytes(Party party, ConnectionId id, ByteView bytes) = 0;
    // In place of OnBytes, after DecodeFrames.
    virtual void OnFrames(ConnectionId, size_t /*bytes*/, std::span<mailbox::ReadFrame>) {}
    virtual void OnClosed(Party party, ConnectionId id) = 0;
    // In place of OnClosed, if this end has closed it of its own accord.
    virtual void OnHungUp(Party party, ConnectionId id) { OnClosed(party, id); }
    // While it does not, each application is read only a little, now and then.
    virtual bool WantsRequests() const { return true; }
  };

  Connections(Pool& pool, EventLoop& loop, EventLog& log, Observer& observer);

  Acceptor& acceptor() { return acceptor_; }

  // For an application's connection, from within OnOpened.
  void DecodeFrames(ConnectionId id) { connections_.at(id).stream->DecodeFrames(); }

  // As in node::Environment.
  ConnectionId OpenLink(pair::Network network);
  void Send(ConnectionId id, ByteView bytes);
  void Send(ConnectionId id, const SharedBytes& bytes);
  void Send(ConnectionId id, std::unique_ptr<DeferredBytes> bytes);
  void FinishDeferred();
  size_t Backlog(ConnectionId id);
  transport::Quality Measure(ConnectionId id);
  void Close(ConnectionId id);

  // Writes what the turn has sent to `party`, or has it written. Returns when to call it again, if nothing else
  // happens.
  Instant Flush(Party party);

  // How long that party's bytes wait for the loop.
  Duration Behind(Party party, Instant now) const;
  // Carries out its part of the pace, until the next call.
  void SetPace(const flow::Pace& pace) {
    applications_yield_ = pace.requests != flow::Pace::Requests::kAll;
    request_ration_ = pace.request_ration;
    loop_is_busy_ = pace.heavy;
  }

 private:
  struct Connection {
    ~Connection();

    Party party;
    std::string identity;
    Credentials::Proof proof;
    std::shared_ptr<Stream> stream;  // null while it is being dialled
    std::optional<Watch> watch;      // of its carrier, while the stream is not lent
    std::optional<Watch> lifeline_watch;
    std::optional<Watch> bell;  // for input that no descriptor shows
    std::optional<Loan> loan;
    Throughput throughput;
    QueueDelay queue_delay;
    Instant read_at = kLongAgo;
    bool has_output = false;  // that its loan has not been told of
    bool closed = false;      // by the observer, who hears no more of it
    bool overflowed = false;  // so it takes nothing more, and the observer is about to hear
    bool listed = false;      // in `unflushed_`
  };

  Throughput& ThroughputOf(Party party) { return party == Party::kMate ? link_ : applications_; }
  void Count(Connection& connection, size_t bytes);
  bool IsWorthLending(Connection& connection);
  // Returns the stream that is to be sent `size` bytes, if it is open and has room.
  Stream* PrepareSend(ConnectionId id, size_t size);
  Instant Tend(ConnectionId id, Connection& connection);
  Instant TendReadAhead(Connection& connection);
  Instant Write(Connection& connection);
  static bool Reclaim(Connection& connection);
  void WatchCarrier(ConnectionId id, Connection& connection);
  void OnLifelineReadable(ConnectionId id, Connection& connection);
  void Adopt(Acceptor::Arrival arrival);
  std::optional<std::string> WhyRefuse(const Acceptor::Arrival& application) const;
  void OnCredentials(std::shared_ptr<const Credentials> credentials);
  void OnReady(ConnectionId id);
  size_t ReadOnce(ConnectionId id, Connection& connection, size_t most);
  bool MayReadOn(Party party) const;
  void Drop(ConnectionId id, void (Observer::*tell)(Party, ConnectionId) = &Observer::OnClosed);
  Connection* FindOpen(ConnectionId id);
  void ListForFlush(ConnectionId id, Connection& connection);

  Pool& pool_;
  EventLoop& loop_;
  EventLog& log_;
  Observer& observer_;
  std::shared_ptr<const Credentials> credentials_;
  ConnectionId last_id_;
  bool applications_yield_ = false;
  size_t request_ration_ = SIZE_MAX;
  bool loop_is_busy_ = false;
  std::map<ConnectionId, Connection> connections_;
  std::vector<ConnectionId> unflushed_;
  std::unique_ptr<Stream::Scratch> scratch_ = std::make_unique_for_overwrite<Stream::Scratch>();
  std::vector<mailbox::ReadFrame> frames_;
  Throughput link_;
  Throughput applications_;
  Acceptor acceptor_;
};

}  // namespace hitless::host
