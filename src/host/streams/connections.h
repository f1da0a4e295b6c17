#pragma once

#include <map>

#include "host/loop/arrears.h"
#include "host/streams/bulk_writer.h"
#include "host/streams/doorkeeper.h"

namespace hitless::host {

// The link's connections and the applications', as the loop's thread sees them.
class Connections {
 public:
  // Called only from the loop's Dispatch.
  class Observer {
   public:
    virtual ~Observer() = default;
    virtual void OnOpened(Party party, ConnectionId id, std::string identity) = 0;
    virtual void OnBytes(Party party, ConnectionId id, ByteView bytes) = 0;
    virtual void OnClosed(Party party, ConnectionId id) = 0;
    // While it does not, each application is read only a little, now and then.
    virtual bool WantsRequests() const { return true; }
  };

  // With one shard the loop does all the writing itself.
  Connections(unsigned shards, EventLoop& loop, EventLog& log, Observer& observer);

  Doorkeeper& doorkeeper() { return doorkeeper_; }

  // As in node::Environment.
  ConnectionId OpenLink(pair::Network network);
  void Send(ConnectionId id, ByteView bytes);
  size_t Backlog(ConnectionId id);
  transport::Quality Measure(ConnectionId id);
  void Close(ConnectionId id);

  // Writes what the turn has sent to `party`, or has that party's writer do so if it is much. Returns when to
  // call it again, if nothing else happens.
  Instant Flush(Party party);
  bool WriterHangs(Instant now);

  // How long that party's bytes wait for the loop.
  Duration Behind(Party party, Instant now) const;
  // Whether applications are read only a little in each turn.
  void set_applications_yield(bool yield) { applications_yield_ = yield; }

 private:
  struct Connection {
    ~Connection() {
      if (stream) stream->Abandon();
    }

    Party party;
    std::shared_ptr<Stream> stream;  // null while it is being dialled
    std::optional<Watch> watch;
    std::optional<Watch> lifeline_watch;
    Arrears arrears;
    Instant read_at = kLongAgo;
    bool recalled = false;    // the loop has been asked to come back for what its carrier holds
    bool closed = false;      // by the observer, who hears no more of it
    bool overflowed = false;  // so it takes nothing more, and the observer is about to hear
    bool listed = false;      // in `unflushed_`
  };

  Instant Write(Connection& connection);
  void Adopt(Doorkeeper::Arrival arrival);
  void OnReady(ConnectionId id);
  void Recall(ConnectionId id, Connection& connection);
  bool MayReadOn(Party party) const;
  void Drop(ConnectionId id);
  Connection* FindOpen(ConnectionId id);
  void ListForFlush(ConnectionId id, Connection& connection);

  EventLoop& loop_;
  EventLog& log_;
  Observer& observer_;
  ConnectionId last_id_;
  bool applications_yield_ = false;
  std::map<ConnectionId, Connection> connections_;
  std::vector<ConnectionId> unflushed_;
  std::unique_ptr<Stream::Scratch> scratch_ = std::make_unique_for_overwrite<Stream::Scratch>();
  // One each, so that the log never waits behind deliveries.
  std::map<Party, BulkWriter> writers_;
  Doorkeeper doorkeeper_;
};

}  // namespace hitless::host
