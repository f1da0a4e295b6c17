#pragma once

#include <sys/epoll.h>

#include <functional>

#include "sidecar/association.h"

namespace hitless::exec {

// Something for the program to read, or that must only keep its place among those.
struct Record {
  enum class Role {
    kLive,
    kReplayed,
    kSilent,   // an event that the program has not subscribed to
    kEnd,      // of file
    kFailure,  // `error` is the socket's, and nothing more can arrive
  };
  Role role = Role::kLive;
  Inbound header;
  Bytes payload;
  AssociationRef association;
  uint64_t sequence = 0;  // of the gateway's event, which is consumed with this record; or zero
  client::MessageName name;
  std::shared_ptr<const client::SendFailed> failure;  // of which it is the notice
  bool is_suspect = false;                            // of having killed a predecessor
  int error = 0;

  bool is_message() const { return role == Role::kLive && header.kind == Inbound::Kind::kMessage; }
  client::Message CopyMessage() const { return MessageWith(payload); }
  client::Message TakeMessage() { return MessageWith(std::move(payload)); }
  client::Message MessageWith(Bytes bytes) const {
    const sctp_sndrcvinfo& info = header.info;
    const bool unordered = (info.sinfo_flags & SCTP_UNORDERED) != 0;
    return {association->up.association, std::move(bytes), info.sinfo_stream, ntohl(info.sinfo_ppid), unordered, name};
  }
};

// Our end of the Unix socket that stands for one SCTP socket. It keeps each record until the program has read it.
class Pipe {
 public:
  static constexpr uint32_t kEvents = EPOLLIN | EPOLLRDHUP | EPOLLET;
  enum class Reading { kDrained, kMore, kGarbled };

  // Makes the slot that end's, and plugs it unless `writable`. Returns whether it could.
  static bool Prepare(SocketSlot& slot, bool writable, int programs_end);
  Pipe(Commons& commons, uint32_t index, Descriptor ours);

  void Push(Record record) { records_.push_back(std::move(record)); }
  struct Fed {
    size_t messages = 0;
    bool is_full = false;  // Call it again once the descriptor is writable.
  };
  // Writes records up to the first message that would be too many. A suspect is written only if it is asked for.
  Fed Feed(size_t most_messages, bool takes_suspects = false);
  const Record* next_unwritten() const { return written_ < records_.size() ? &records_[written_] : nullptr; }
  // The message of which the program has had a part, or a peek. Those that it has read must have been taken.
  const Record* begun() const;
  // Puts those of the unwritten records before the others. Returns how many are messages.
  size_t MoveAhead(const std::function<bool(const Record&)>& which);
  size_t written() const { return written_; }
  // Has the messages that are in the socket count as unwritten again. Call it until it returns true, and write
  // nothing meanwhile. `settle` must take those that have been read.
  bool TakeBackBacklog(const std::function<void()>& settle);
  // The oldest record, if the program is done with it.
  std::optional<Record> TakeRead();
  // Takes all records back. Nobody may be reading.
  std::deque<Record> Recall(int programs_end);
  std::deque<Record> TakeAll();
  // Keeps from the program those that it has not been given yet, or that are withheld.
  void Silence(const std::function<bool(const Record&)>& which);
  // The program is to begin none of the messages that are in its socket.
  void Withhold() { slot_->withheld_through = last_serial_; }

  // Hands over some of what the program has written.
  Reading Read(const std::function<void(Write)>& take);
  bool IsHungUp() const;
  // For a listening socket, which has no other records.
  void Announce();
  void Retract(int programs_end);

  // Before anything that makes the program's end readable.
  void AddToBacklog();

  int descriptor() const { return ours_.get(); }
  const std::deque<Record>& records() const { return records_; }
  bool has_unread() const { return written_ != 0; }

 private:
  bool Transmit(Record& record);

  Commons* commons_;
  SocketSlot* slot_;
  Backlog* backlog_;
  Descriptor ours_;
  std::deque<Record> records_;
  size_t written_ = 0;  // of those
  uint64_t last_serial_ = 0;
  bool backlog_is_back_ = false;
};

}  // namespace hitless::exec
