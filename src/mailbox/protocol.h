#pragma once

#include <optional>

#include "base/codec.h"
#include "base/time.h"
#include "mailbox/aside_item.h"
#include "mailbox/delivery.h"
#include "mailbox/selection.h"
#include "mailbox/share.h"
#include "mailbox/spool_releases.h"
#include "sctp/state/standing_orders.h"
#include "sctp/types/sends.h"

// The frames between the client library and a gateway, as records of base/codec.h. See README.md.
namespace hitless::mailbox::frame {

inline constexpr uint32_t kMagic = 0x534c5448;  // "HTLS"
inline constexpr uint16_t kVersion = 2;
// Each end says which frames it can read, and gets none that is marked as later.
inline constexpr uint8_t kRevision = 3;
inline constexpr uint8_t kOldestRevision = 3;  // of version 3.0.0

inline constexpr size_t kMaxHelloSize = kKiB;
inline constexpr size_t kMaxSize = 11 * kMiB;
inline constexpr size_t kMaxSendsInCommit = 8192;
inline constexpr size_t kSendBufferSlack = 2;  // a request is refused once a send queue holds this many buffers
inline constexpr size_t kMaxCredit = 16 * kMiB;
// A commit frees what it consumes in one step, so this bounds how long that can take.
inline constexpr uint64_t kMaxUncommitted = 65536;

inline constexpr size_t kMaxInquiry = 512;  // associations
inline constexpr size_t kMaxRelayedInquiry = 2048;
inline constexpr int kMaxSpoolRequests = 64;  // that are not answered yet

inline constexpr Duration kPingInterval = 10ms;  // the shortest; a Role may ask for a longer one
inline constexpr Duration kRoleInterval = 50ms;
inline constexpr int kPingsMissedByAnOwner = 10;  // before a twin gets its mailbox
// After a takeover the owner may well have died with the primary, and every message waits for its twin.
inline constexpr int kPingsMissedAfterTakeover = 3;

// What a gateway vouches for: see vouchers.h.

using Seal = std::array<uint8_t, 16>;

// A mailbox has got this far. None of these numbers ever falls in a lineage, unless something has been forgotten.
struct MailboxVoucher {
  DeliveryNumber offered;
  DeliveryNumber maybe_seen;
  RequestNumber accepted;
  uint64_t generation = 0;
  Seal seal{};
  static void Fields(auto& self, auto&& visit) {
    visit(self.offered, self.maybe_seen, self.accepted, self.generation, self.seal);
  }
};

// The pair has served this lineage.
struct LineageVoucher {
  Lineage lineage;
  std::optional<Lineage> former;
  Seal seal{};

  bool ShowsEndOf(const Lineage& other) const {
    const bool is_later = lineage.cluster_id == other.cluster_id && lineage.first_epoch > other.first_epoch;
    return lineage != other && (is_later || former == other);
  }
  static void Fields(auto& self, auto&& visit) { visit(self.lineage, self.former, self.seal); }
};

// From the library.

struct Hello {
  static constexpr uint8_t kType = 1;
  uint32_t magic = kMagic;
  uint16_t version = kVersion;
  std::string application;
  uint8_t revision = kRevision;
  bool is_inside = false;  // It is the proxy of this very process. See Line.
  InstanceId library;      // the same on all connections of one library, whatever it bids as
  static void Fields(auto& self, auto&& visit) {
    if constexpr (requires { self.revision = 0; }) self.revision = 0;  // Version 1.0.0 sends none.
    visit(self.magic, self.version, self.application, Appended(self.revision), Appended(self.is_inside),
          Appended(self.library));
  }
};

// Which messages are to blame if the application ends now.
enum class Occupation : uint8_t {
  kAtWork,
  kAtRest,         // None: it has yet to receive its Resumed, or is leaving in order.
  kAtEarlierWork,  // Those of its last ownership, since it has yet to receive its Deposed.
};

struct Ping {
  static constexpr uint8_t kType = 2;
  InstanceId instance;          // or the worker
  Instant sent_at;              // by the library's clock
  std::optional<Instant> echo;  // the latest Role's stamp
  Occupation occupation = Occupation::kAtWork;
  DeliveryNumber outlived;           // The application has taken this delivery, and has come back for more.
  std::optional<bool> has_finished;  // It has called Finish, and nothing since. A library of 2.0.1 does not say.
  static void Fields(auto& self, auto&& visit) {
    bool always_true = true;  // as version 2.0.1 expects
    visit(self.instance, self.sent_at, self.echo, Appended(self.occupation), Appended(self.outlived),
          Appended(always_true), Appended(self.has_finished));
  }
};

struct Attach {
  static constexpr uint8_t kType = 3;
  uint32_t term = 0;  // of the Role that this answers
  InstanceId instance;
  bool resuming = false;  // the instance believes that it owns the mailbox; otherwise it is a candidate
  DeliveryNumber received;
  RequestNumber accepted;
  uint32_t credit = 0;
  bool incumbent = false;  // a candidate that owned the mailbox of an earlier lineage to its end
  WorkerId worker;         // zero unless it asks for a share, and not for the whole mailbox
  // If it is resuming, what its first Attached said. A mailbox that stands before that has forgotten this ownership.
  std::optional<InstanceId> predecessor;
  uint64_t generation = 0;
  MailboxVoucher voucher;      // the latest that it has had
  uint64_t table_version = 0;  // of its last TableEntries, or zero
  bool restores = false;       // It may put back entries of a lost lineage, so its part is to have the deletions too.
  bool takes_table_ahead = false;
  static void Fields(auto& self, auto&& visit) {
    bool always_true = true;  // as version 2.0.1 expects
    visit(self.term, self.instance, self.resuming, self.received, self.accepted, self.credit, self.incumbent,
          self.worker, self.predecessor, self.generation, self.voucher, Appended(always_true),
          Appended(self.table_version), Appended(self.restores), Appended(self.takes_table_ahead));
  }
};

// Room for this many more bytes of deliveries, counted as whole frames.
struct Credit {
  static constexpr uint8_t kType = 4;
  uint32_t bytes = 0;
  static void Fields(auto& self, auto&& visit) { visit(self.bytes); }
};

// A commit with nothing else in it. It can be repeated, so it needs no number.
struct Consumed {
  static constexpr uint8_t kType = 5;
  DeliveryNumber through;
  static void Fields(auto& self, auto&& visit) { visit(self.through); }
};

using sctp::Outgoing;

struct Send {
  static constexpr uint8_t kType = 6;
  RequestNumber number;
  Outgoing outgoing;
  static void Fields(auto& self, auto&& visit) { visit(self.number, self.outgoing); }
};

// Its sends take the numbers from `first` on, and the commit itself the next.
struct Commit {
  static constexpr uint8_t kType = 7;
  RequestNumber first;
  DeliveryNumber through;
  std::optional<Bytes> checkpoint;
  std::vector<Outgoing> sends;
  std::optional<Selection> selection;  // Without one it consumes what is aside too, up to `through`.
  // A worker does not know what lies between its deliveries. It lists all that it consumes as released, and no more.
  static void Fields(auto& self, auto&& visit) {
    visit(self.first, self.through, self.checkpoint, self.sends, self.selection);
  }
};

// A commit that may also change the table, and by which a
// worker may send on any association.
struct RelayCommit : Commit {
  static constexpr uint8_t kType = 11;
  ByteView changes;       // see table_entry.h
  bool restores = false;  // They may be entries of a lost lineage.
  // A version of the table. If the changes would undo a later one of another worker's, their sender is deposed instead.
  std::optional<uint64_t> based_on;
  static void Fields(auto& self, auto&& visit) {
    Commit::Fields(self, visit);
    visit(self.changes, Appended(self.restores), Appended(self.based_on));
  }
};

struct Close {
  static constexpr uint8_t kType = 8;
  RequestNumber number;
  AssociationId association;
  bool abort = false;
  static void Fields(auto& self, auto&& visit) { visit(self.number, self.association, self.abort); }
};

struct Order {
  static constexpr uint8_t kType = 16;
  RequestNumber number;
  sctp::Order order;
  static void Fields(auto& self, auto&& visit) { visit(self.number, self.order); }
};

// Types 24 to 26 and 56 to 59 are no longer used.

// Begins a pass over what the lineage that is on offer has left. It ends any earlier one.
struct OpenSpool {
  static constexpr uint8_t kType = 20;
  uint32_t reading = 0;  // the library's own count, which each answer repeats
  InstanceId instance;   // the owner, or the first worker
  Lineage lineage;
  RequestNumber accepted;  // the last of its requests that it saw accepted in that lineage
  static void Fields(auto& self, auto&& visit) { visit(self.reading, self.instance, self.lineage, self.accepted); }
};

// Asks for the next blocks.
struct ReadSpool {
  static constexpr uint8_t kType = 21;
  uint32_t reading = 0;
  static void Fields(auto& self, auto&& visit) { visit(self.reading); }
};

// It takes effect once, and only while that instance is the owner. It may be repeated at any time, to learn the
// outcome.
struct ReleaseSpool {
  static constexpr uint8_t kType = 22;
  InstanceId instance;
  uint64_t number = 0;  // ascends
  ReleasedNames names;
  Epoch epoch;                 // of the Role. In a later one the library may have been told that it has failed.
  uint32_t parts_to_come = 0;  // Many names go in parts, each after the answer to the one before. The last decides all.
  // It was asked in a lineage that has ended, whose log may have it. So it is recorded whoever is the owner.
  bool is_carried = false;
  static void Fields(auto& self, auto&& visit) {
    visit(self.instance, self.number, self.names, self.epoch, Appended(self.parts_to_come), Appended(self.is_carried));
  }
};

// Every instance gives this once a spool is on offer. The gateway keeps each connection's last.
struct ReportCommits {
  static constexpr uint8_t kType = 17;
  static constexpr size_t kMaxReport = kMaxSize - kKiB;
  Lineage lineage;
  bool is_final = false;  // Otherwise its application may commit more in that lineage.
  Bytes report;  // for the spool's reader: see client/core/commit_report.h. It is empty if there is nothing to say.
  static void Fields(auto& self, auto&& visit) { visit(self.lineage, self.is_final, self.report); }
};

// Likewise. Asks for the report of the application's next connection.
struct AskCommits {
  static constexpr uint8_t kType = 18;
  uint32_t reading = 0;
  Lineage lineage;
  ConnectionId after;
  static void Fields(auto& self, auto&& visit) { visit(self.reading, self.lineage, self.after); }
};

// From revision 3. The reader of the pair's spool tells every node so, and its last word holds. One instance at a time
// gives its application what a lineage has left: see client/core/last_copies.h.
struct ClaimSpool {
  static constexpr uint8_t kType = 30;
  std::optional<Lineage> lineage;  // nothing, if it claims none
  bool is_announced = false;       // Otherwise it is looking for instances that it must wait for.

  friend bool operator==(const ClaimSpool&, const ClaimSpool&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.lineage, self.is_announced); }
};

// From revision 3. Asks what the pair has kept of the application's ended lineages. Any instance may ask.
struct AskKept {
  static constexpr uint8_t kType = 19;
  uint32_t number = 0;             // the library's own count
  std::vector<Lineage> in_doubt;   // of which it has something left; only the first Seals::kMost count
  std::vector<ClaimSpool> claims;  // Not sent: the server fills in those of the other instances.
  static void Fields(auto& self, auto&& visit) { visit(self.number, Appended(self.in_doubt)); }
};

using SpoolRequest = std::variant<OpenSpool, ReadSpool, ReleaseSpool, AskKept>;

// The library knows that the lineage of this Role has ended, so the node must not serve it.
struct LineageEnded {
  static constexpr uint8_t kType = 27;
  uint32_t term = 0;
  LineageVoucher successor;
  static void Fields(auto& self, auto&& visit) { visit(self.term, self.successor); }
};

// Asks whether the instance still owns the mailbox, now that its earlier requests have been carried out.
struct Verify {
  static constexpr uint8_t kType = 28;
  uint64_t number = 0;  // ascends
  static void Fields(auto& self, auto&& visit) { visit(self.number); }
};

struct SendsThrough {
  AssociationId association;
  RequestNumber through;
  static void Fields(auto& self, auto&& visit) { visit(self.association, self.through); }
};

// Asks what has become of these accepted sends. Any instance may ask.
struct Inquiry {
  static constexpr uint8_t kType = 29;
  uint32_t term = 0;
  std::vector<SendsThrough> sends;
  std::vector<AssociationId> relayed;  // on which it has relayed sends
  static void Fields(auto& self, auto&& visit) { visit(self.term, self.sends, Appended(self.relayed)); }
};

// Asks how one of the application's associations stands.
struct Inspect {
  static constexpr uint8_t kType = 9;
  AssociationId association;
  static void Fields(auto& self, auto&& visit) { visit(self.association); }
};

// A thread of the application waits until its requests so far are accepted. Revision 3.
struct Hurry {
  static constexpr uint8_t kType = 23;
  static void Fields(auto& /*self*/, auto&& /*visit*/) {}
};

// Answers YieldAsked. The instance is deposed here, so the requests that follow are dropped.
struct Yield {
  static constexpr uint8_t kType = 10;
  static void Fields(auto&, auto&&) {}
};

// Any instance may ask. A node that does not serve ignores it.
struct SetAside {
  static constexpr uint8_t kType = 12;
  uint64_t number = 0;  // the library's own count
  AsideChange change;
  static void Fields(auto& self, auto&& visit) { visit(self.number, self.change); }
};

using FromLibrary = std::variant<Send, Commit, Consumed, Credit, Ping, Close, Order, Attach, Hello, OpenSpool,
                                 ReadSpool, ReleaseSpool, LineageEnded, Verify, Inquiry, Inspect, SetAside, Yield,
                                 RelayCommit, ReportCommits, AskCommits, AskKept, Hurry, ClaimSpool>;

// From the gateway.

struct Role {
  static constexpr uint8_t kType = 32;
  uint32_t term = 0;  // changes whenever anything but the spool does, which ends every attachment
  bool serving = false;
  Lineage lineage;
  Epoch epoch;
  std::optional<Lineage> former;  // the lineage that this one replaced
  Duration ping_interval = kPingInterval;
  Instant stamp = kLongAgo;  // by the gateway's clock; the library hands a new one back at once
  std::string pair;          // its name
  Seal seal{};
  std::vector<std::string> endpoints;  // of both machines, as ADDRESS:PORT, for a library of 2.0.1 that names no pair
  uint8_t revision = 0;
  std::optional<Lineage> spool;  // whose spools the owner can read now
  // While requests queue at the gateway: the last that it has read, and how many bytes may follow before sends wait.
  RequestNumber last_read;
  std::optional<uint64_t> request_window;
  // How much the requests after `last_read` may add to the table. Only a node that serves says so.
  std::optional<uint64_t> table_room;
  bool is_watching = false;  // A message may be deadly, so the application should show that it lives.
  // The last lineage that this process has stopped serving without a handover. It keeps its copy until a successor or a
  // spool has each unconsumed message.
  std::optional<Lineage> stepped_aside_from;
  DeliveryNumber doubted;    // From 2.0.1 only: any instance may have had the deliveries up to here from a spool.
  std::string spool_waits;   // If one does: for which machine, and what an operator can do.
  bool lacks_lease = false;  // It serves, but its mate may have taken over, and given the mailbox to a twin.

  LineageVoucher voucher() const { return {lineage, former, seal}; }
  // Of a node that has served that lineage until now: whether its mate may be serving it.
  bool MayHaveSuccessor(const Lineage& served) const { return serving ? lacks_lease : stepped_aside_from != served; }
  static void Fields(auto& self, auto&& visit) {
    std::array<uint8_t, 9> constant{1};  // These two say nothing, but version 2.0.1 expects them.
    std::array<uint8_t, 5> second_constant{1};
    visit(self.term, self.serving, self.lineage, self.epoch, self.former, constant, Appended(self.ping_interval),
          Appended(self.stamp), Appended(self.pair), Appended(self.seal), Appended(second_constant),
          Appended(self.endpoints), Appended(self.revision), Appended(self.spool), Appended(self.last_read),
          Appended(self.request_window), Appended(self.table_room), Appended(self.is_watching),
          Appended(self.stepped_aside_from), Appended(self.doubted), Appended(self.spool_waits),
          Appended(self.lacks_lease));
  }
};

enum class Fault : uint8_t { kMalformed, kVersion, kApplication, kOverrun };

// The last frame on a connection.
struct Refusal {
  static constexpr uint8_t kType = 33;
  Fault fault = Fault::kMalformed;
  std::string reason;
  static void Fields(auto& self, auto&& visit) { visit(self.fault, self.reason); }
};

// An association that a new owner inherits.
struct Inherited {
  static constexpr uint8_t kType = 34;
  uint32_t term = 0;
  sctp::AssociationInfo info;
  bool up_to_come = false;    // its Up is not committed, so it is named here only for its send queue
  uint64_t queued = 0;        // in units of sctp::Charge
  RequestNumber unconfirmed;  // the last of its sends that may yet fail; zero if none
  Bytes checkpoint;
  std::vector<IpAddress> unreachable;  // of the peer's, now
  static void Fields(auto& self, auto&& visit) {
    visit(self.term, self.info, self.up_to_come, self.queued, self.unconfirmed, self.checkpoint,
          Appended(self.unreachable));
  }
};

// How much of an application's send memory one peer may take. Where none is given, as much as it leaves free.
struct PeerTerms {
  struct Named {
    std::vector<IpNetwork> networks;
    std::optional<uint64_t> send_memory;
    friend bool operator==(const Named&, const Named&) = default;
    static void Fields(auto& self, auto&& visit) { visit(self.networks, self.send_memory); }
  };

  std::optional<uint64_t> send_memory;  // of any address that no named peer has
  std::vector<Named> named;
  bool dials_backends = false;  // The first limit is not for what this application dials. Attached has it last.
  friend bool operator==(const PeerTerms&, const PeerTerms&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.send_memory, self.named); }
};

struct Attached {
  static constexpr uint8_t kType = 35;
  uint32_t term = 0;
  RequestNumber last_request;
  DeliveryNumber committed;
  DeliveryNumber maybe_seen;
  uint64_t send_memory = 0;    // for this application's unconfirmed sends, in units of sctp::Charge
  Bytes checkpoint;            // only for a new owner
  bool first_owner = false;    // no other instance has had this mailbox
  DeliveryNumber first_aside;  // the oldest that is set aside; zero if none
  Share share;
  uint64_t generation = 0;
  PeerTerms peers;
  std::optional<InstanceId> predecessor;  // of a new sole owner; zero if there were workers, or nobody
  uint64_t wal_resumption = 0;            // another number whenever the lineage is resumed from a WAL
  static void Fields(auto& self, auto&& visit) {
    visit(self.term, self.last_request, self.committed, self.maybe_seen, self.send_memory, self.checkpoint,
          self.first_owner, self.first_aside, Appended(self.share.seat), Appended(self.share.seats),
          Appended(self.generation), Appended(self.peers), Appended(self.predecessor), Appended(self.wal_resumption),
          Appended(self.peers.dials_backends));
  }
};

struct Deposed {
  static constexpr uint8_t kType = 36;
  uint32_t term = 0;
  std::optional<RequestNumber> last_request;  // of that instance's that was carried out, unless that is forgotten
  bool until_it_receives = false;  // Its application seems stuck, so the library is not to bid before that receives.
  static void Fields(auto& self, auto&& visit) {
    visit(self.term, Appended(self.last_request), Appended(self.until_it_receives));
  }
};

// The workers are about to change.
struct YieldAsked {
  // The other workers wait this long for it. Its library holds deliveries back until it has consumed none for as long.
  static constexpr Duration kPatience = 1s;
  static constexpr uint8_t kType = 51;
  static void Fields(auto&, auto&&) {}
};

struct Accepted {
  static constexpr uint8_t kType = 37;
  RequestNumber through;
  std::optional<MailboxVoucher> voucher;
  static void Fields(auto& self, auto&& visit) { visit(self.through, Appended(self.voucher)); }
};

// The peer has acknowledged the association's sends up to this one. Zero says that the association has ended: unlike
// its Down, this needs no credit.
struct Confirmed {
  static constexpr uint8_t kType = 38;
  AssociationId association;
  RequestNumber through;
  bool says_ended() const { return through == RequestNumber{}; }
  static void Fields(auto& self, auto&& visit) { visit(self.association, self.through); }
};

template <typename Content>
struct Delivered {
  static constexpr uint8_t kType = 39 + std::remove_cvref_t<Content>::kKind;
  DeliveryNumber number;
  Content content;
  static void Fields(auto& self, auto&& visit) { visit(self.number, self.content); }
};

struct SpoolOpened {
  static constexpr uint8_t kType = 52;
  uint32_t reading = 0;
  SpoolSummary summary;   // of the latest copy
  SpoolCount unreleased;  // at most
  bool damaged = false;
  bool is_fork = false;  // It has only the checkpoints of a history that the latest copy may not continue.
  static void Fields(auto& self, auto&& visit) {
    visit(self.reading, self.summary, self.unreleased, self.damaged, self.is_fork, Appended(self.summary.seating));
  }
};

// What comes next of all the copies together, less what has been released. It has no fragments, and may be empty.
struct SpoolBlocks {
  static constexpr uint8_t kType = 53;
  uint32_t reading = 0;
  bool damaged = false;
  bool is_last = false;
  std::vector<SpoolDigest> spools;  // with the last: a release of all that was given names these too
  std::vector<SpoolBlock> blocks;
  static void Fields(auto& self, auto&& visit) {
    visit(self.reading, self.damaged, self.is_last, self.spools, self.blocks);
  }
};

// Answers AskCommits.
struct CommitsReported {
  static constexpr uint8_t kType = 47;
  uint32_t reading = 0;
  ConnectionId by;          // zero if there is no further one
  bool is_awaited = false;  // That instance lives, and has yet to give its final report.
  Bytes report;
  static void Fields(auto& self, auto&& visit) { visit(self.reading, self.by, self.is_awaited, self.report); }
};

// Answers AskKept.
struct Kept {
  static constexpr uint8_t kType = 64;
  uint32_t number = 0;
  std::vector<KeptLineage> lineages;
  // This is the primary, and every ended lineage that it knows of is sealed, so it has the releases of them all. And no
  // other instance is about to announce the spool of one that is in doubt.
  bool is_final = false;
  std::vector<ReleasedNames> released;  // of those in doubt, up to kMostRanges names in all
  std::vector<Lineage> being_read;      // of those in doubt, by another instance
  static void Fields(auto& self, auto&& visit) {
    visit(self.number, self.lineages, self.is_final, Appended(self.released), Appended(self.being_read));
  }
};

// Every successor will say the same.
struct ReleaseOutcome {
  static constexpr uint8_t kType = 54;
  uint64_t number = 0;
  bool holds = false;
  uint32_t parts_to_come = 0;  // as in the frame that it answers
  static void Fields(auto& self, auto&& visit) { visit(self.number, self.holds, Appended(self.parts_to_come)); }
};

// That reading has ended, or could not begin. With zero, it answers a release that this node cannot decide.
struct SpoolGone {
  static constexpr uint8_t kType = 55;
  uint32_t reading = 0;
  static void Fields(auto& self, auto&& visit) { visit(self.reading); }
};

// It does. This answers that Verify, and all before it.
struct Verified {
  static constexpr uint8_t kType = 60;
  uint64_t number = 0;
  bool may_be_superseded = false;  // by a later lineage, whose owner may have read the spools
  static void Fields(auto& self, auto&& visit) { visit(self.number, Appended(self.may_be_superseded)); }
};

struct SendsBetween {
  AssociationId association;
  RequestNumber after;
  RequestNumber through;
  static void Fields(auto& self, auto&& visit) { visit(self.association, self.after, self.through); }
};

// How an association's send queue stands. All but the first two are zero once it has ended.
struct RelayedQueue {
  AssociationId association;
  bool has_notices = false;  // The SendFailed of some relayed send is not committed.
  sctp::Tsn first_unconfirmed;
  sctp::Tsn end;
  uint64_t queued = 0;  // in units of sctp::Charge
  uint64_t buffer = 0;
  IpAddress peer;
  static void Fields(auto& self, auto&& visit) {
    visit(self.association, self.has_notices, self.first_unconfirmed, self.end, self.queued, self.buffer, self.peer);
  }
};

// Answers an Inquiry. Each of these sends is confirmed, or its SendFailed is committed.
struct Settled {
  static constexpr uint8_t kType = 61;
  uint32_t term = 0;
  uint64_t wal_resumption = 0;  // as in Attached
  std::vector<SendsThrough> sends;
  std::vector<SendsBetween> refused;  // by associations that are closing, whose earlier sends may still wait
  std::vector<RelayedQueue> relayed;
  static void Fields(auto& self, auto&& visit) {
    visit(self.term, self.wal_resumption, self.sends, Appended(self.refused), Appended(self.relayed));
  }
};

// Answers Inspect. The figures promise nothing, so it does not wait at the gate.
struct Inspected {
  struct Path {
    IpAddress address;
    bool primary = false;
    bool confirmed = false;
    bool up = false;
    Duration round_trip{};
    Duration rto{};
    uint32_t congestion_window = 0;
    uint32_t mtu = 0;
    static void Fields(auto& self, auto&& visit) {
      visit(self.address, self.primary, self.confirmed, self.up, self.round_trip, self.rto, self.congestion_window,
            self.mtu);
    }
  };

  static constexpr uint8_t kType = 50;
  AssociationId association;
  uint32_t peer_window = 0;
  uint32_t unacknowledged_chunks = 0;
  uint64_t queued_bytes = 0;
  uint64_t unread_bytes = 0;
  uint32_t fragment_size = 0;
  std::vector<Path> paths;      // one for each of the peer's addresses; none if the application has no such association
  uint32_t opening_window = 0;  // that the peer offered in its handshake
  static void Fields(auto& self, auto&& visit) {
    visit(self.association, self.peer_window, self.unacknowledged_chunks, self.queued_bytes, self.unread_bytes,
          self.fragment_size, self.paths, Appended(self.opening_window));
  }
};

// The table's rows of the versions in that range, as far as the instance is to see them. Before Attached they are a new
// owner's part, which begins anew if `after` is zero. Later they are what other workers have written, and their bytes
// take credit. Each comes ahead of every delivery that is offered after the change.
struct TableEntries {
  static constexpr uint8_t kType = 62;
  uint32_t term = 0;
  uint64_t after = 0;
  uint64_t through = 0;
  RequestNumber last_request;  // of the instance's own, that the table had taken by then
  bool may_replace = false;    // an entry of an earlier frame, or delete one
  uint64_t table_bytes = 0;    // as they count against its limit
  Bytes entries;
  bool follows_ahead = false;  // The load goes on from the last TableAhead, unless it begins anew.
  bool is_partial = false;     // After Attached: it may end amid a commit, so it counts only with those that follow.
  static void Fields(auto& self, auto&& visit) {
    visit(self.term, self.after, self.through, self.last_request, self.may_replace, self.entries,
          Appended(self.table_bytes), Appended(self.follows_ahead), Appended(self.is_partial));
  }
};

// If its Attach has said that it takes them: a piece of the part that a worker will need once the workers have changed.
// The library keeps the pieces since the last whose `after` is zero, for as long as the connection and the term last.
struct TableAhead : TableEntries {
  static constexpr uint8_t kType = 65;
};

struct SetAsideOutcome {
  static constexpr uint8_t kType = 63;
  uint64_t number = 0;
  bool has_all = false;  // Otherwise there was no room.
  static void Fields(auto& self, auto&& visit) { visit(self.number, self.has_all); }
};

using FromGateway =
    std::variant<Delivered<Received>, Confirmed, Accepted, Role, Delivered<Up>, Delivered<SendFailed>, Delivered<Down>,
                 Delivered<Answered>, Delivered<PathChanged>, Inherited, Attached, Deposed, Refusal, SpoolOpened,
                 SpoolBlocks, ReleaseOutcome, SpoolGone, Verified, Settled, Inspected, SetAsideOutcome, YieldAsked,
                 TableEntries, CommitsReported, Kept, TableAhead>;

}  // namespace hitless::mailbox::frame
