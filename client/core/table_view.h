#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>

#include "core/convert.h"
#include "core/inbox.h"

namespace hitless::client {

// A part of the table that comes in pieces.
struct TableLoad {
  void Add(const frame::TableEntries& piece);

  Bytes entries;
  size_t distinct = 0;  // as in Entries
  std::optional<uint64_t> version;
};

// One ownership's side of the application's table. The application keeps the entries; this keeps what it takes for that
// copy to agree with the gateway's.
//
// The gateway's order of commits decides a key's value. So another worker's change is kept from the application if one
// of its own commits, which the gateway had not carried out by then, changes the same key.
// That covers only the commits so far, and any event may cause another. So a batch's changes come first, as one event,
// or in the table of the Resumed that begins it. They always end with a whole commit.
class TableView {
 public:
  explicit TableView(Inbox& inbox) : inbox_(inbox) {}

  // A new owner's part comes in pieces. To compact it may take longer than the gateway waits for a ping, so
  // that is left to the thread that receives it.
  void OnBid() { load_ = {}; }
  void OnLoaded(const frame::TableEntries& piece) { load_.Add(piece); }
  void GoOnFrom(TableLoad ahead) { load_ = std::move(ahead); }
  Entries TakeLoaded(mailbox::Share share);

  void OnChangedByOthers(const frame::TableEntries& piece);
  // The application is to receive `events` from `start` on. Its requests up to `accepted` have been carried out.
  void OnTaken(std::vector<Event>& events, size_t start, RequestNumber accepted);

  void OnRole(const frame::Role& role);
  void OnCommit(RequestNumber number, ByteView changes);
  bool HasRoomFor(ByteView changes) const;

  std::optional<uint64_t> version() const { return version_; }  // nothing unless the table is known to exist
  uint64_t loaded_version() const { return load_.version.value_or(0); }
  size_t waiting_bytes() const { return waiting_bytes_; }  // which take credit

 private:
  struct Waiting {
    RequestNumber follows;  // the last of our requests that the gateway had carried out
    size_t size = 0;
  };

  Bytes TakeWaiting(ByteView& changes);  // Takes the first piece from them, and gives it less what is overridden.
  void ForgetOwnThrough(RequestNumber through);

  Inbox& inbox_;
  mailbox::Share share_;
  TableLoad load_;
  std::optional<uint64_t> version_;
  std::deque<Waiting> waiting_;  // a piece each
  Bytes incomplete_;             // the last of those pieces, which are not in the inbox yet
  size_t waiting_bytes_ = 0;

  std::deque<std::pair<RequestNumber, Bytes>> own_;  // a worker's commits that others' changes may yet cross
  absl::flat_hash_map<mailbox::TableEntry::Name, RequestNumber>
      own_keys_;  // the latest of those for each key, into which it points

  uint64_t room_ = 0;                                       // as the last Role said
  std::deque<std::pair<RequestNumber, size_t>> uncounted_;  // the charges of the commits since
  size_t uncounted_charge_ = 0;
};

}  // namespace hitless::client
