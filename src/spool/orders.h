#pragma once

#include <set>

#include "base/removal.h"
#include "mailbox/protocol.h"
#include "spool/custody.h"
#include "spool/extract.h"
#include "spool/status.h"

// What a node and its Shelf say to each other. The shelf waits for the disk, so it has a thread of its own.
namespace hitless::spool {

// Numbers the times that a node has handed over copies, from 1.
using Consignment = Strong<struct ConsignmentTag, uint64_t>;

// With the permit to remove the segments that its copies were read from.
using SafeConsignment = std::pair<Consignment, Permit>;

struct Keep {
  Consignment number;
  mailbox::SpoolId first_id;  // its spools take this and the next ones
  std::vector<Copy> copies;
  bool frees_wal = false;  // They were recovered from segments that go once they are written, so they take no room.
};

enum class Standing : uint8_t {
  kOutsider,  // A spare, or a node that has not joined. It hands its spools over, and takes none.
  kFollower,
  kPrimary,
};

// All that the shelf knows of the pair.
struct View {
  // Both machines of a protected pair have a whole copy of the living lineage.
  struct WholeCopies {
    Epoch epoch;
    uint64_t branch = 0;  // as in Head

    friend bool operator==(const WholeCopies&, const WholeCopies&) = default;
  };

  Standing standing = Standing::kOutsider;
  std::optional<Lineage> living;            // Its spools stay where they are, unread, until it ends.
  std::optional<WholeCopies> whole_copies;  // only on its primary
  bool calls = false;     // The primary may lack some of this machine's spools, or the other way round.
  uint64_t wal_room = 0;  // that spools must leave free on the disk
  uint64_t memory = 0;    // No copy is fetched while this much of those that were fetched is not on the disk.
  Custody custody;        // only on a primary
  // What the roll may call this machine, unless it still holds a copy of an ended lineage that is not spooled.
  std::vector<MachineId> hands_in_as;
  // Every application, while a spool cannot tell whose it is and no machine within reach has a better copy.
  std::set<std::string> possible_owners;

  friend bool operator==(const View&, const View&) = default;
};

// The releases in the node's copy of the log.
struct Released {
  Lineage living;
  std::shared_ptr<const mailbox::Releases> releases;
};

// The last of those have passed the primary's gate, so whatever is left of this lineage will have them.
struct ReleasesSaved {};

// From the owner of an application's mailbox.
struct Request {
  ConnectionId connection;
  std::string application;
  std::variant<mailbox::frame::OpenSpool, mailbox::frame::ReadSpool> frame;
};

// From another machine's shelf to the primary's: see exchange.h.
struct Call {
  ConnectionId connection;
  Bytes message;
};

// To this shelf's last call. It is empty if no primary has answered.
struct Reply {
  Bytes message;
};

// Once at the start, and then every second while there are spools, or may be.
struct Inspect {};

// Of a provisional spool, which a whole copy has replaced.
struct Discard {
  mailbox::SpoolId id;
  Permit permit;
};

// The operator's word that no spool is to wait for that machine any longer.
struct GiveUp {
  MachineId machine;
};

using Order = std::variant<Keep, View, Released, ReleasesSaved, Request, Call, Reply, Inspect, Discard, GiveUp>;

using LineagesOfApplications = std::set<std::pair<std::string, uint64_t>>;

// Of a primary's shelf. It proposes facts for as long as the log seems to lack them.
struct Decisions {
  struct Release {
    std::string application;
    mailbox::ReleasedNames names;
  };

  std::map<std::string, Lineage> offers;  // by application
  std::set<MachineId> awaited;
  bool are_all_sealed = false;
  std::vector<Release> releases;
  std::vector<mailbox::Seal> seals;
};

struct Report {
  struct Answer {
    ConnectionId connection;
    Bytes bytes;
  };

  std::vector<Status> spools;       // all that are yet to be read
  bool incomplete = false;          // the folder may have more, which an error hides
  bool has_files = false;           // of any kind, so that it wants inspections
  LineagesOfApplications lineages;  // of which those have messages, fragments or releases
  std::optional<Lineage> withheld;  // the living one, if the digest leaves out some spools for that reason
  std::vector<std::pair<std::string, mailbox::KeptLineage>> kept;  // by application, of the lineages without a seal

  Consignment seen;                   // the last whose spools are in that list
  std::vector<SafeConsignment> safe;  // since the last report: all that they held is synced, or released
  std::vector<Consignment> copied;    // not safe, but the pair's other disk has all that this one lacks of them

  // Two shelves have the same digest if they have the same spools of ended lineages. It is zero for none.
  uint64_t digest = 0;
  bool in_memory = false;          // some of those is not on the disk
  uint64_t pieces_fetched = 0;     // ever
  uint64_t fetched_in_memory = 0;  // bytes

  Decisions decisions;
  uint64_t releases_seen = 0;  // how many the log had settled, as far as those know

  std::vector<Answer> answers;  // one for each Request
  // The host carries these two. An empty reply asks it to hang up. A Reply must follow the call.
  std::vector<Answer> replies;  // one for each Call
  std::optional<Bytes> call;
};

}  // namespace hitless::spool
