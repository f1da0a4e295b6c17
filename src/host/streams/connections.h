#pragma once

#include <map>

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
  };

  Connections(EventLoop& loop, EventLog& log, Observer& observer);

  Doorkeeper& doorkeeper() { return doorkeeper_; }

  // As in node::Environment.
  ConnectionId OpenLink(pair::Network network);
  void Send(ConnectionId id, ByteView bytes);
  size_t Backlog(ConnectionId id);
  void Close(ConnectionId id);

  // Takes a chore for another thread, or returns false.
  using Helper = std::function<bool(std::function<void()>)>;
  // Writes what the turn has sent to `party`. What is large is offered to the helper.
  void Flush(Party party, const Helper& helper = nullptr);
  // The helper is not done with some connection, and only another Flush will see to what it leaves.
  bool awaits_helper() const;

 private:
  struct Connection {
    Party party;
    std::shared_ptr<Stream> stream;  // null while it is being dialled
    std::optional<Watch> watch;
    bool closed = false;      // by the observer, who hears no more of it
    bool overflowed = false;  // so it takes nothing more, and the observer is about to hear
    bool listed = false;      // in `unflushed_`
  };

  void Adopt(Doorkeeper::Arrival arrival);
  void OnReady(ConnectionId id);
  void Drop(ConnectionId id);
  Connection* FindOpen(ConnectionId id);
  void ListForFlush(ConnectionId id, Connection& connection);

  EventLoop& loop_;
  EventLog& log_;
  Observer& observer_;
  ConnectionId last_id_;
  std::map<ConnectionId, Connection> connections_;
  std::vector<ConnectionId> unflushed_;
  std::unique_ptr<Stream::Scratch> scratch_ = std::make_unique_for_overwrite<Stream::Scratch>();
  Doorkeeper doorkeeper_;
};

}  // namespace hitless::host
