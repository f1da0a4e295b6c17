#pragma once

#include <list>
#include <map>

#include "host/loop/queue_delay.h"
#include "host/streams/acceptor.h"
#include "host/streams/stream_thread.h"
#include "host/streams/throughput.h"
#include "node/load_controller.h"

namespace hitless::host {

// The link's connections and the applications', as the loop's thread sees them.
//
// The loop serves a quiet connection itself, since waking a thread would cost more than the work. While a party's
// connections are busy between them, it lends them to that party's StreamThread.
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

  // With one I/O thread the loop serves every connection itself. With under four, the parties share a thread.
  Connections(unsigned io_threads, EventLoop& loop, EventLog& log, Observer& observer,
              StreamThread::SpareWork spare_work = {});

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
  bool WriterHangs(Instant now);

  // How long that party's bytes wait for the loop.
  Duration Behind(Party party, Instant now) const;
  // Carries out its part of the pace, until the next call.
  void SetPace(const node::Pace& pace) {
    applications_yield_ = pace.requests != node::Pace::Requests::kAll;
    request_ration_ = pace.request_ration;
    uses_thread_ = pace.uses_threads;
    loop_is_busy_ = pace.heavy;
  }

 private:
  struct Connection {
    ~Connection() {
      if (stream) stream->Abandon();
    }

    Party party;
    std::string identity;
    Credentials::Proof proof;
    std::shared_ptr<Stream> stream;  // null while it is being dialled
    std::optional<Watch> watch;      // These two are of its carrier, while the stream is not lent.
    std::optional<Watch> lifeline_watch;
    std::optional<Watch> bell_watch;  // once it has been
    Throughput throughput;
    QueueDelay queue_delay;
    Instant read_at = kLongAgo;
    bool recalled = false;    // the loop has been asked to come back for what its carrier holds
    bool closed = false;      // by the observer, who hears no more of it
    bool overflowed = false;  // so it takes nothing more, and the observer is about to hear
    bool listed = false;      // in `unflushed_`
  };

  // What the connections of one party have in common.
  struct Group {
    Throughput throughput;
    StreamThread* thread = nullptr;
    bool has_news = false;  // for that
  };

  Group& GroupOf(Party party) { return party == Party::kMate ? link_ : applications_; }
  void Count(Connection& connection, size_t bytes);
  bool IsWorthLending(Connection& connection);
  // Returns the stream that is to be sent `size` bytes, if it is open and has room.
  Stream* PrepareSend(ConnectionId id, size_t size);
  Instant Tend(ConnectionId id, Connection& connection);
  Instant TendRemainder(ConnectionId id, Connection& connection);
  Instant Write(Connection& connection);
  void Lend(ConnectionId id, Connection& connection);
  void WatchCarrier(ConnectionId id, Connection& connection);
  void Adopt(Acceptor::Arrival arrival);
  std::optional<std::string> WhyRefuse(const Acceptor::Arrival& application) const;
  void OnCredentials(std::shared_ptr<const Credentials> credentials);
  void OnReady(ConnectionId id);
  size_t ReadOnce(ConnectionId id, Connection& connection, size_t most);
  void Recall(ConnectionId id, Connection& connection);
  bool MayReadOn(Party party) const;
  void Drop(ConnectionId id, void (Observer::*tell)(Party, ConnectionId) = &Observer::OnClosed);
  Connection* FindOpen(ConnectionId id);
  void ListForFlush(ConnectionId id, Connection& connection);

  EventLoop& loop_;
  EventLog& log_;
  Observer& observer_;
  std::shared_ptr<const Credentials> credentials_;
  ConnectionId last_id_;
  bool applications_yield_ = false;
  size_t request_ration_ = SIZE_MAX;
  bool uses_thread_ = true;
  bool loop_is_busy_ = false;
  std::map<ConnectionId, Connection> connections_;
  std::vector<ConnectionId> unflushed_;
  std::unique_ptr<Stream::Scratch> scratch_ = std::make_unique_for_overwrite<Stream::Scratch>();
  std::vector<mailbox::ReadFrame> frames_;
  std::list<StreamThread> threads_;
  Group link_;
  Group applications_;
  Acceptor acceptor_;
};

}  // namespace hitless::host
