#pragma once

#include <chrono>
#include <compare>
#include <cstdint>
#include <iterator>
#include <optional>
#include <span>
#include <string>
#include <variant>
#include <vector>

// What an application and the library say to each other, in the words of RFC 6458.
namespace hitless::client {

using Association = uint64_t;      // never zero and never reused
using Ticket = uint64_t;           // numbers this client's requests from 1
using OwnershipNumber = uint64_t;  // numbers the Resumed events that this client has returned, from 1

inline constexpr size_t kMaxMessageSize = 1 << 20;
inline constexpr size_t kMaxCheckpointSize = 64 << 10;
inline constexpr size_t kMaxAssociationCheckpointSize = 8 << 10;
inline constexpr size_t kMaxSendsInCommit = 8192;
inline constexpr size_t kMaxKeySize = 1 << 10;
inline constexpr size_t kMaxValueSize = 2 << 20;
inline constexpr size_t kMaxChangesInCommit = 8192;
inline constexpr size_t kMaxBytesInCommit = 4 << 20;   // of its sends' payloads, and its associations' checkpoints
inline constexpr size_t kMaxBytesOfChanges = 5 << 20;  // packed, so that one commit can both send and store a batch
// The gateway delivers no further until some of these have been committed.
inline constexpr size_t kMaxUncommittedEvents = 65536;

struct Options {
  std::string application;  // as the gateway's listeners and dials name it
  // One for each machine of the pair: the path of a Unix socket, or HOST[:PORT] for TCP with TLS.
  std::vector<std::string> endpoints;
  // Over TCP, either the application's key, or a certificate in its name and the authority that signed the gateway's.
  std::string key_file;
  std::string certificate_file;
  std::string private_key_file;
  std::string authority_file;

  // Each Receive commits what earlier ones returned. If false, only Commit does: call it after every batch.
  // Manual commits let a checkpoint and sends go with what they consume, in one step. No gain in speed was measured.
  // They are off because a forgotten Commit stops the deliveries. Use them if the application keeps state that must
  // agree with its messages. See journal/application-protocol.md.
  bool auto_commit = true;
  // Each association is committed at its own pace, with Progress, and holds up no other. There is no automatic commit.
  // Off because the application must then report each one's progress, and each overtaken message costs 16 bytes of log.
  // Turn it on if one association may go unread while others are served: without it all stop 65,536 deliveries later.
  // No gain in speed was measured. See journal/commit-per-association.md.
  bool per_association = false;
  // It shares the associations with the other workers of this name, where it would otherwise own all or wait. Whenever
  // one comes or goes, each gets Deposed, and then Resumed with its new share. This implies per_association.
  // Off because each such change costs every worker its uncommitted work. Turn it on if one process cannot consume it
  // all. The gain in throughput was not measured. See journal/workers.md.
  bool worker = false;
  // Accepted events tell which requests are safe, with no call that waits. That gain was not measured. Off because most
  // applications would only discard them. Turn it on if an event loop must act once a send is safe. See
  // journal/client-library.md, which has the library's design but no figure for this.
  bool report_acceptance = false;
  // Bytes of events that may wait in the library. Word of more room travels behind the sends, so with much less than
  // this a backlog of those starves the deliveries.
  size_t receive_buffer = 16 << 20;
  std::chrono::milliseconds silence_timeout{500};  // with a silent TCP endpoint, before it is dialled again
  // The pair's name. An endpoint of any other is refused. If it is empty, it is the pair that the key file's first line
  // names, or else that in the environment variable HITLESS_PAIR. One of the three must name it.
  std::string pair;
};

// A message to send. The library copies the payload.
struct Outgoing {
  Association association = 0;
  std::span<const uint8_t> payload;
  uint16_t stream = 0;
  uint32_t payload_protocol = 0;  // in host order
  bool unordered = false;
  uint64_t context = 0;  // the application's own, returned if the send fails
};

// The application's own values for some of its peer group's (docs/reference/configuration.md). Zero leaves the group's.
struct Tuning {
  uint16_t outbound_streams = 0;  // these two, no more than the group's
  uint16_t inbound_streams = 0;
  uint16_t path_max_retransmissions = 0;
  uint16_t association_max_retransmissions = 0;
  uint16_t init_max_retransmissions = 0;
  uint32_t rto_initial_ms = 0;
  uint32_t rto_min_ms = 0;
  uint32_t rto_max_ms = 0;
  uint32_t heartbeat_interval_ms = 0;

  friend bool operator==(const Tuning&, const Tuning&) = default;
};

struct Peer {
  std::vector<std::string> addresses;  // 1 to 8, numeric
  uint16_t port = 0;
};

// How far the application has got with one association.
struct Progress {
  Association association = 0;
  uint64_t through = 0;  // its events up to this Event::sequence are consumed; zero for no further ones
  std::optional<std::span<const uint8_t>> checkpoint;  // lasts until the association's Down is consumed
};

// An entry of the application's table, or a change of one. The association and the key together name it.
struct Entry {
  // The worker that has this association sees the entry, and all see those of zero. It outlasts the association.
  Association association = 0;
  std::span<const uint8_t> key;
  std::optional<std::span<const uint8_t>> value;  // nothing for a deletion
};

// A list of entries, which holds their bytes. A later one overrides an earlier one of the same name.
class Entries {
 public:
  class Iterator {
   public:
    using value_type = Entry;
    using difference_type = std::ptrdiff_t;

    explicit Iterator(std::span<const uint8_t> packed) : rest_(packed) { ++*this; }
    const Entry& operator*() const { return *entry_; }
    Iterator& operator++();
    void operator++(int) { ++*this; }
    bool operator==(std::default_sentinel_t) const { return !entry_; }

   private:
    std::span<const uint8_t> rest_;
    std::optional<Entry> entry_;
  };

  Entries() = default;
  // Its first `distinct` bytes are known to be puts of different names.
  explicit Entries(std::vector<uint8_t> packed, size_t distinct = 0)
      : packed_(std::move(packed)), distinct_(distinct) {}

  void Add(const Entry& entry);
  void Put(Association association, std::span<const uint8_t> key, std::span<const uint8_t> value) {
    Add({association, key, value});
  }
  void Delete(Association association, std::span<const uint8_t> key) { Add({association, key, std::nullopt}); }
  void Compact();  // Leaves out the deletions, and whatever is overridden.
  void clear() { packed_.resize(distinct_ = 0); }

  bool empty() const { return packed_.empty(); }
  Iterator begin() const { return Iterator(packed_); }
  static std::default_sentinel_t end() { return {}; }
  std::span<const uint8_t> packed() const { return packed_; }  // Each takes 14 bytes beside its key and value.

 private:
  std::vector<uint8_t> packed_;
  size_t distinct_ = 0;
};

enum class Status {
  kOk,
  kQueueFull,      // try again after a Writable event
  kNoAssociation,  // it has ended, or is shutting down
  kInvalid,        // see Mistake
  kNotOwner,  // this instance has not received Resumed, or has had Deposed or Lost since; or it needs another worker's
              // association
  kTimedOut,
  kStateLost,  // no gateway has the request; the notices that follow Lost account for it
  kNoSpool,    // none has been announced, or the primary has changed; Spooled comes again for what is left
  kEndOfSpool,
  kSpoolDamaged,  // its end, and some of it could not be read
  kTableFull,     // the commit's puts might exceed `table_memory`, if each were of a new key. Deletions always fit.
};

// Why a request is kInvalid. To ask again in the same way is of no use.
enum class Mistake {
  kNone,
  kNoSuchStream,  // the peer takes fewer: see Up::outbound_streams
  kEmptyMessage,
  kMessageTooLarge,
  kCheckpointTooLarge,
  kCommitTooLarge,     // in its sends, its bytes, its changes, its entries of progress or the events that it consumes
  kNotPerAssociation,  // CommitProgress needs that option
  kBadAddress,
  kBadPort,
  kNoContext,
  kNoSuchTicket,
  kBadEntry,       // its key or value is too large, or it is cut short
  kGatewayTooOld,  // no longer given
};

// A request that is not kOk has had no effect.
struct [[nodiscard]] Result {
  Status status = Status::kOk;
  Ticket ticket = 0;
  Association full = 0;  // with kQueueFull: whose queue that is, or zero for the library's own
  Mistake mistake = Mistake::kNone;
  // With `full`: for how long that queue has been full while its peer took under 64 chunks. It tells a stopped peer
  // from a slow one. Without `full`: for how long stopped peers have left no send memory even to a peer that holds
  // none.
  uint32_t stalled_ms = 0;
  std::optional<size_t> send;  // of a refused commit: the index of the first send that is at fault, if one is
  std::string reason;          // in words, if there is more to say than the status does

  explicit operator bool() const { return status == Status::kOk; }
};

// An association has opened.
struct Up {
  Association association = 0;
  std::vector<std::string> peer_addresses;  // the one that the handshake used comes first
  uint16_t peer_port = 0;
  uint16_t local_port = 0;
  uint16_t inbound_streams = 0;
  uint16_t outbound_streams = 0;
  Association restart_of = 0;  // the association that the peer's restart ended, if any
  uint64_t context = 0;        // of the Connect that opened it, or the one that it restarts; otherwise zero
  std::vector<std::string> local_addresses;  // of both machines; the one that the handshake used comes first
  std::vector<uint8_t> checkpoint;           // that of its last Progress, by any instance
  // Only in Resumed: those of the peer's addresses that are down now. PathChanged events may follow that led to this.
  std::vector<std::string> unreachable_addresses;
};

// Tells one message from every other that a pair has ever received. Unlike an association's id it is the same in every
// copy of the gateway's state, so a message that comes again, live or from a spool, comes under the same name.
struct MessageName {
  uint64_t lineage = 0;  // an unbroken history of associations; a new one begins after each Lost
  uint32_t local_tag = 0;
  uint32_t peer_tag = 0;
  uint64_t tsn = 0;  // of its first fragment, and widened so that it never wraps

  friend auto operator<=>(const MessageName&, const MessageName&) = default;
};

struct Message {
  Association association = 0;
  std::vector<uint8_t> payload;
  uint16_t stream = 0;
  uint32_t payload_protocol = 0;
  bool unordered = false;
  MessageName name;  // all zero in SendFailed

  Outgoing AsOutgoing() const { return {association, payload, stream, payload_protocol, unordered}; }
};

// The first 64 chunks of a backlog count as unknown. So does all of it if a single gateway or an unprotected pair ends
// the association, since a WAL that is put back could revive it.
enum class SendOutcome { kNeverSent, kUnknown };  // RFC 6458, 6.1.11

// A send that the peer has not confirmed, and never will.
struct SendFailed {
  Message message;
  uint64_t context = 0;
  SendOutcome outcome = SendOutcome::kUnknown;
  // The same whenever this send comes back again, to any instance, live or from a spool. It is zero for a send that
  // never left the library, which comes back only once.
  uint64_t name = 0;
};

enum class CloseReason {
  kShutdown,  // gracefully, by either end
  kPeerAborted,
  kPeerRestarted,
  kPeerUnreachable,
  kProtocolViolation,
  kApplicationAborted,
  kGatewayFailed,    // more failed than the pair can hide
  kOperatorAborted,  // by `hitless block` or `hitless reset`
};

// An association has ended. Sends that were already on their way to the gateway may fail after this.
struct Down {
  Association association = 0;
  CloseReason reason = CloseReason::kShutdown;
  bool inbound_may_be_missing = false;  // acknowledged data was not delivered, or the last messages skipped one
  bool sends_may_be_missing = false;    // some may have failed that are not listed: an earlier instance's, or see Lost
  // With kPeerAborted, the first cause in the ABORT (RFC 9260, 3.3.10); zero if it had none. For 12, an abort by the
  // peer's application, the information is that application's reason. Only the first 512 bytes are kept.
  uint16_t abort_cause = 0;
  std::vector<uint8_t> abort_information;
  // With kShutdown: the peer had forgotten the association before it confirmed the end. Every message was acknowledged
  // both ways, but the peer may have given its close up, and counted that as a failure.
  bool unconfirmed = false;
};

// One of the peer's addresses has stopped answering, from whichever machine it is tried, or answers again (RFC 6458,
// 6.1.2). The association goes on by any other. All are up at first, and a takeover changes none.
struct PathChanged {
  Association association = 0;
  std::string peer_address;
  bool up = false;
};

// This instance now owns the application's mailbox, and goes on from the last commit of any instance.
// It is the first event of its batch.
struct Resumed {
  std::vector<uint8_t> checkpoint;
  std::vector<Up> associations;  // those that were up as of that commit
  // The gateway knows of no request: it has just started, or made a cold start. After Lost, it is set until this
  // instance's first commits are accepted. `table` may then have what other workers have committed meanwhile.
  bool fresh = false;
  uint64_t generation = 0;  // grows whenever the workers change; an association has one owner in each
  uint32_t workers = 0;     // how many share the associations; zero for a sole owner
  Entries table;            // all that this instance sees of it, each once, the least recently written first
  uint32_t worker = 0;      // It has the associations that leave this remainder when divided by `workers`.
};

// Other workers have changed entries that this one sees. It comes ahead of any message that arrived after the change,
// and needs no commit. It leaves out a change that a commit which this instance has made by now will override.
// So apply it before your next commit. A batch has at most one: first, or behind a fresh Resumed.
//
// From a spool, it has some entries of the lost lineage's table, as the gateway last had it. The spool's last event
// then has the changes of this instance's own commits that were not accepted. Unless the spool is exact, its table may
// be older than your own copy, or have entries that were deleted.
struct TableChanged {
  Entries changes;
};

// Another instance owns the mailbox, or the workers have changed. Forget all uncommitted work and wait for Resumed.
// Each request that had not been accepted took effect either wholly or not at all; the next owner's checkpoint shows
// which. SendFailed follows for each send among them, and needs no commit. What a commit without effect would have
// consumed comes again, so do not repeat the sends that those events cause.
//
// An accepted send also comes back here, as unknown, if the lineage ends before it is confirmed or its notice is
// committed. So it does if a WAL is resumed while this instance is not the owner, and it may then still arrive.
struct Deposed {};

// More has failed than the pair can hide, and every association has ended. SendFailed and Down follow for all that this
// instance knows of, and need no commit. Keep what a Commit has returned kOk for, and wait for Resumed: the messages
// that no Commit covered come again from the spool. Lost is never in one batch with the messages before it.
// A worker that is between two generations gets it after its Deposed, and then nothing more.
// Relayed sends, and those from before a Deposed, come with the spool. If that lacks one, it comes when that is clear.
// So does any other while the spool waits for a machine. Its Down then says that sends may be missing,
// unless you had received that before. If such a late notice has a `sequence`, your next commit consumes it. Until that
// is accepted, it comes again behind a Deposed or a Lost.
// With twins or workers only an accepted commit is sure: another instance may have taken over unheard of, and have the
// same.
struct Lost {};

// What was left of a lost lineage waits to be read with Client::ReadSpool. Only the mailbox's owner is told.
// One that has been deposed may read on until it hears of that, and its successor's spool is then `late`. So is any
// spool while the primary hears neither a standby nor the arbiter.
//
// If a WAL was resumed, an earlier copy may have commits that the latest lacks. Its checkpoints and its table then come
// first, in a Spooled of their own that has no messages.
struct Spooled {
  uint64_t lineage = 0;
  std::vector<uint8_t> checkpoint;  // of the last commit that is known of in that lineage
  // At most: the library leaves out what this instance has had, and what two machines both have.
  uint64_t messages = 0;
  uint64_t sends = 0;
  // It is the lineage's last whole state: nothing is missing, and nothing was committed. Only its last owner is told
  // so. Otherwise messages may be missing, and another instance may have had some.
  bool exact = false;
  bool late = false;     // another spool of this lineage may have been read, with later messages of the same streams
  bool damaged = false;  // some of it cannot be read, or may be missing
};

// What was left of a lost lineage cannot be read yet, because a machine that is away may have a later copy. Live
// traffic goes on. Every instance is told, and again whenever the reason changes. Spooled follows once the wait is
// over.
struct SpoolWaits {
  std::string reason;  // for the log: it names the machine, and the command that gives it up
};

// The requests from `first` to `ticket` are safe from the failure of any one machine. An earlier one that no Accepted
// has named was open at a Lost or a Deposed, and its notices came before this event. After Lost the range may be empty.
struct Accepted {
  Ticket ticket = 0;
  Ticket first = 0;
};

// There is room again after kQueueFull: on this association or, if it is zero, in the library as a whole.
struct Writable {
  Association association = 0;
};

// An endpoint will not have us, for example because of a wrong key. The library keeps trying.
struct Refused {
  std::string endpoint;
  std::string reason;
};

// No primary has been within reach for four times Options::silence_timeout; or, after that, one is again. The library
// keeps trying, and requests wait in it.
struct Reachability {
  bool reachable = false;
  std::string reason;  // if not: what is wrong with each endpoint, such as that it refuses our key
};

// It never comes, since a gateway resumes only from a disk that is proven to have everything. Programs may still name
// it.
struct WalResumed {
  uint64_t number = 0;
};

enum class Answer {
  kDone,
  kNotPermitted,  // by the gateway's configuration
  kInUse,         // another application listens on that port, or there is such an association already
  kNoRoom,
  kRefused,  // by the peer
  kUnreachable,
  kCancelled,  // by a later Connect between the same ports, or by a failure of the gateway
};

// What came of Listen, HoldDial or Connect. A Connect that succeeds is answered by Up instead. It goes to the worker
// that asked, or to the first if that one has gone.
struct Answered {
  uint64_t context = 0;
  Answer answer = Answer::kDone;
};

// One of the peer's addresses, by the best way that leads there (RFC 6458, 8.2.2).
struct PathFigures {
  std::string peer_address;
  bool primary = false;
  bool confirmed = false;
  bool up = false;
  std::chrono::microseconds round_trip{};  // smoothed; zero until the present primary has measured it
  std::chrono::microseconds rto{};
  uint32_t congestion_window = 0;
  uint32_t mtu = 0;
};

// How an association stands at the gateway (RFC 6458, 8.2.1).
struct Figures {
  uint32_t peer_window = 0;            // zero, too, if the present primary has not heard it yet
  uint32_t unacknowledged_chunks = 0;  // sent to the peer
  uint64_t queued_bytes = 0;           // of unconfirmed sends; each counts as its size plus 64
  uint64_t unread_bytes = 0;           // likewise, of messages that are not committed
  uint32_t fragment_size = 0;          // a larger message is sent in pieces
  std::vector<PathFigures> paths;
};

// Two readings can be compared only if they are of the same lineage and epoch, by whichever instances.
struct PrimaryClock {
  uint64_t lineage = 0;
  uint64_t epoch = 0;
  std::chrono::nanoseconds time{};
};

struct Event {
  std::variant<Message, Up, Down, SendFailed, Resumed, Deposed, Lost, Spooled, Accepted, Writable, Refused, Answered,
               PathChanged, Reachability, WalResumed, TableChanged, SpoolWaits>
      what;
  bool maybe_seen =
      false;              // It was fed back, or another instance may have had it and is not known to have committed it.
  uint64_t sequence = 0;  // grows from one event of an association to the next; zero in those that need no commit

  template <typename T>
  const T* As() const {
    return std::get_if<T>(&what);
  }
  // Zero if it concerns none.
  Association association() const {
    const auto of = [](const auto& content) -> Association {
      if constexpr (requires { content.message; }) return content.message.association;
      if constexpr (requires { content.association; }) return content.association;
      return 0;
    };
    return std::visit(of, what);
  }
};

}  // namespace hitless::client
