#pragma once

#include "mailbox/protocol.h"
#include "spool/extract.h"
#include "spool/status.h"

// What a node and its Shelf say to each other. The shelf waits for the disk, so it has a thread of its own.
namespace hitless::spool {

// Numbers the times that a node has handed over copies, from 1.
using Consignment = Strong<struct ConsignmentTag, uint64_t>;

struct Keep {
  Consignment number;
  mailbox::SpoolId first_id;  // its spools take this and the next ones
  std::vector<Copy> copies;
};

struct Request {
  ConnectionId connection;
  std::string application;
  mailbox::frame::SpoolRequest frame;
};

// Once at the start, and then every second while there are spools, or may be.
struct Inspect {};

// Of a provisional spool, which a whole copy has replaced.
struct Discard {
  mailbox::SpoolId id;
};

using Order = std::variant<Keep, Request, Inspect, Discard>;

struct Report {
  struct Answer {
    ConnectionId connection;
    Bytes frame;
  };

  std::vector<Status> spools;     // all of them
  Consignment seen;               // the last whose spools are in that list
  std::vector<Consignment> safe;  // since the last report: all that they held is synced, or released
  bool incomplete = false;        // the folder may have more, which an error hides
  bool has_remains = false;       // of released spools, which an inspection may remove
  std::vector<Answer> answers;    // one for each request
};

}  // namespace hitless::spool
