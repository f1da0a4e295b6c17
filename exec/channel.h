#pragma once

#include <linux/futex.h>
#include <netinet/in.h>
#include <netinet/sctp.h>
#include <pthread.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <cstring>

#include "outbox.h"
#include "own_call.h"

// What the preloaded library and the sidecar share. README.md has the picture.
//
// Each SCTP socket of the program is one end of a Unix SEQPACKET pair, so poll, epoll and fork need no imitation.
// The pair is the connection of the call that made the socket, so that needs no second descriptor.
// Messages travel over it as records, but for the small writes that go by the Outbox. Every other call is a request, on
// a connection of its own. What a send or a receive must know lies in shared memory.
namespace hitless::exec {

inline constexpr uint32_t kChannelVersion = 0x48580025;
inline constexpr char kAddressVariable[] = "HITLESS_EXEC_ADDRESS";  // an abstract Unix address
inline constexpr char kTokenVariable[] = "HITLESS_EXEC_TOKEN";      // anyone may connect to such an address

// A path to another address, which only the sidecar's own user can follow. No stranger's calls queue there.
inline constexpr char kPathVariable[] = "HITLESS_EXEC_PATH";

inline constexpr char kAgentVariable[] = "HITLESS_EXEC_AGENT";  // the path of hitless-go-agent

inline constexpr size_t kMaxMessage = 1 << 20;
// A record holds this much of its message. The rest of a longer one comes with it, in a memory file.
inline constexpr size_t kMaxInline = 32 << 10;
inline constexpr size_t kMaxArgument = 128 << 10;
// The largest message that needs no fragments, on a path of 1,500 bytes with any encapsulation.
inline constexpr size_t kFragmentationPoint = 1384;

union SocketAddress {
  sockaddr any;
  sockaddr_in v4;
  sockaddr_in6 v6;

  static socklen_t SizeFor(sa_family_t family) {
    return family == AF_INET ? sizeof(sockaddr_in) : family == AF_INET6 ? sizeof(sockaddr_in6) : 0;
  }
  socklen_t size() const { return SizeFor(any.sa_family); }
};

// An address and port, with IPv4 in its mapped form.
struct Endpoint {
  std::array<uint8_t, 16> ip{};
  uint16_t port = 0;

  static Endpoint Of(const SocketAddress& address) {
    Endpoint endpoint{.port = ntohs(address.v4.sin_port)};
    if (address.any.sa_family == AF_INET6) {
      std::memcpy(endpoint.ip.data(), &address.v6.sin6_addr, 16);
    } else {
      endpoint.ip[10] = endpoint.ip[11] = 0xff;
      std::memcpy(&endpoint.ip[12], &address.v4.sin_addr, 4);
    }
    return endpoint;
  }
  friend auto operator<=>(const Endpoint&, const Endpoint&) = default;
};

struct Inbound {
  enum class Kind : uint32_t {
    kMessage,
    kNotification,
    kArrival,  // on a listening socket: there is an association to accept
    kWake,     // the socket has an error
  };
  uint64_t serial = 0;  // It grows from record to record, through all sockets.
  Kind kind = Kind::kMessage;
  uint32_t size = 0;
  sctp_sndrcvinfo info{};
  SocketAddress from{};
  bool ends_gracefully = false;  // a notification that says so, which is withheld like a message
};

struct Outbound {
  uint32_t version = kChannelVersion;  // tells a record from bytes that have not passed through the library
  uint32_t size = 0;
  sctp_sndrcvinfo info{};
  uint64_t step = 0;        // of Commons::steps, taken before the write
  uint32_t by_address = 0;  // nonzero if it is for the peer, whichever association that has
  uint64_t done = 0;        // of a cell with no size: the serial of a message that the program has finished
};

using WriteOutbox = Outbox<Outbound>;

// What a write takes of its association's credit.
inline int32_t CreditFor(size_t size) { return static_cast<int32_t>(size) + 64; }

class Latch {
 public:
  bool is_open() const { return state_ != 0; }
  void Await(const timespec& longest) { syscall(SYS_futex, &state_, FUTEX_WAIT, 0, &longest); }
  void Open() {
    state_ = 1;
    syscall(SYS_futex, &state_, FUTEX_WAKE, 1);
  }

 private:
  std::atomic<uint32_t> state_;
};

// A thread that has been given a message, and has not come back to wait for the next.
struct Work {
  pid_t thread = 0;  // zero while the entry is free
};

// A Unix socket polls writable unless a quarter of its buffer is in use. An SCTP socket must not do so while it
// listens, connects or has no room, so it is plugged with a record that the sidecar leaves unread until then.
inline bool Plug(int descriptor, auto&& send, int flags = MSG_DONTWAIT) {
  static constexpr char kZeros[1024] = {};
  int buffer = 0;
  socklen_t size = sizeof buffer;
  if (getsockopt(descriptor, SOL_SOCKET, SO_SNDBUF, &buffer, &size) != 0) return false;
  Outbound header;  // with no size and no flags, it asks for nothing
  std::array<iovec, 64> pieces;
  pieces.fill({const_cast<char*>(kZeros), sizeof kZeros});
  pieces[0] = {&header, sizeof header};
  msghdr message{.msg_iov = pieces.data(), .msg_iovlen = std::min(buffer / 4 / sizeof kZeros + 2, pieces.size())};
  return send(descriptor, &message, flags | MSG_NOSIGNAL) >= 0;
}
inline constexpr int kSocketBuffer = 212'992;  // Linux's default, which the plug is large enough for

// How the sidecar takes back the messages that are in a socket. The program may have polled it, and be about to block
// in a receive, so it still gets one, and the rest are dropped behind that.
enum class Trim : uint32_t { kNone, kAsked, kBegun, kDone };

// The addresses of a socket that has one association, for getsockname and getpeername. It is a sequence lock.
class SocketNames {
 public:
  using Both = std::array<SocketAddress, 2>;  // its own, and the peer's; of no family if the sidecar must be asked

  void Store(const Both& names) {
    ++version_;
    std::atomic_thread_fence(std::memory_order_release);
    names_ = names;
    ++version_;
  }
  Both Load() const {
    const uint32_t version = version_;
    const Both names = names_;
    std::atomic_thread_fence(std::memory_order_acquire);
    return version % 2 == 0 && version == version_ ? names : Both{};
  }

 private:
  std::atomic<uint32_t> version_;
  Both names_;
};

// At least as many as the records that wait for the program in one socket. An end or a hang-up counts as a record that
// is never removed.
class Backlog {
 public:
  void Reset(uint64_t cookie) { word_ = cookie << 32; }
  void Add() { ++word_; }     // before it is written
  void Remove() { --word_; }  // after it has been read
  bool IsEmpty(uint64_t cookie) const { return word_ == cookie << 32; }

 private:
  std::atomic<uint64_t> word_;
};

constexpr uint32_t BitOfEvent(size_t type) { return 1U << (type - SCTP_SN_TYPE_BASE); }
// The sidecar logs a subscription to these.
inline constexpr uint32_t kEventsThatNeverCome =
    BitOfEvent(SCTP_SENDER_DRY_EVENT) | BitOfEvent(SCTP_REMOTE_ERROR) | BitOfEvent(SCTP_ADAPTATION_INDICATION);
inline constexpr uint16_t kDefaultSendFlags =
    SCTP_UNORDERED | SCTP_ADDR_OVER | SCTP_ABORT | SCTP_EOF;  // that are valid

struct SocketSlot {
  bool Wants(size_t event) const { return (events & BitOfEvent(event)) != 0; }
  // For SO_ERROR. A program takes an error there for that of its connect, and would close the socket unread.
  int TakeError() { return awaits_first_receive ? 0 : error.exchange(0); }

  std::atomic<uint64_t> cookie;            // SO_COOKIE of the program's end; zero while the slot is free
  Latch ready;                             // opened when the call that has made the socket is done
  std::atomic<int> error;                  // SO_ERROR
  std::atomic<int> early_error;            // for a send, while `error` waits behind what is still to be received
  std::atomic<bool> awaits_first_receive;  // Its connect was given an association that has ended, for the messages.
  std::atomic<bool> has_refused_send;      // since its association has ended
  std::atomic<bool> one_to_many;
  std::atomic<bool> accepting;     // a one-to-one socket that listens
  std::atomic<bool> idle;          // nothing can arrive, so a receive must not wait
  std::atomic<bool> full;          // no write may begin until the gateway has room
  std::atomic<bool> unfragmented;  // SCTP_DISABLE_FRAGMENTS
  std::atomic<sctp_assoc_t> only;  // the association of a socket that is not one-to-many
  std::atomic<uint32_t> events;    // that it has subscribed to, by BitOfEvent. The program may change them itself.
  std::atomic<bool> wants_rcvinfo;
  std::atomic<bool> wants_nxtinfo;
  SocketNames names;

  std::atomic<uint32_t> closers;           // calls of close that the sidecar has yet to hear of
  std::atomic<uint32_t> writes_in_socket;  // None may pass these by the outbox.
  std::atomic<uint32_t> sleepers;          // threads that wait in a receive
  pthread_mutex_t reading;                 // robust, and shared between processes
  std::atomic<uint64_t> last_read;         // the serial of the last record that the program has had whole
  std::atomic<uint32_t> offset;            // how much it has had of the next
  std::atomic<bool> peeked;                // at the next
  std::atomic<uint64_t> last_begun;        // the serial of the last record of which it has had a part, or a peek
  // The socket holds at least so many records. Each is a message of at most that size, unless the size is kMixed.
  static constexpr uint32_t kMixed = UINT32_MAX;
  std::atomic<int32_t> records;
  std::atomic<uint32_t> largest;
  std::atomic<uint64_t> marked_through;    // Those up to this serial are in doubt already, so to read one is no step.
  std::atomic<uint64_t> withheld_through;  // messages up to this serial are a successor's, and must not be begun
  std::atomic<bool> cut_short;  // a message has been kept from the program, so its end of file would be a lie
  std::atomic<Trim> trim;
};

struct AssociationSlot {
  std::atomic<sctp_assoc_t> id;  // zero while the slot is free
  std::atomic<uint32_t> socket;
  std::atomic<uint16_t> streams;
  std::atomic<bool> closing;
  std::atomic<bool> connecting;
  // A write may begin while this is positive. The sidecar gives it only if the gateway is sure to take the write, so
  // that a send which has returned never waits for a peer.
  std::atomic<int32_t> credit;
  Endpoint peer;  // the address that it was last looked up by
  sctp_sndrcvinfo defaults;
};

// Pages take memory only once they are used.
struct Commons {
  static constexpr uint32_t kSlots = 1 << 18;

  AssociationSlot& SlotOf(sctp_assoc_t id) { return associations[static_cast<uint32_t>(id) % kSlots]; }
  // Remembers which association a socket last had to that peer. It may be stale, or another's.
  std::atomic<sctp_assoc_t>& HintFor(uint32_t socket, const Endpoint& peer) {
    uint32_t hash = socket * 65599 + peer.port;
    for (const uint8_t octet : peer.ip) hash = hash * 65599 + octet;
    return hints[hash % kSlots];
  }

  bool is_all_safe() const { return safe_steps == steps; }  // Nothing that the program has done can be undone.
  // The writes to a socket since the sidecar last read it.
  std::atomic<uint64_t>& WrittenWord(uint32_t socket) { return written[socket / 64]; }
  static uint64_t WrittenBit(uint32_t socket) { return uint64_t{1} << socket % 64; }

  // Grows before and after each write, and after each receive of a message. So a commit that the sidecar begins when it
  // has seen one value has all calls that had returned by then.
  std::atomic<uint64_t> steps;
  std::atomic<uint64_t> safe_steps;  // the value that the last accepted commit has seen
  std::atomic<bool> fences_sends;    // a send returns only once it is safe
  std::atomic<bool> paused;  // for a handover: the program must not see an end that lies behind what is withheld
  std::atomic<bool> muted;   // the associations are another's, or about to be
  std::atomic<uint32_t> at_work_used;  // no entry beyond these has been
  std::array<std::atomic<Work>, 1 << 14> at_work;
  // A rest is the program's receipt, so only a wait that can sleep, and that a message would end, ends a thread's work.
  std::atomic<bool> needs_proof_of_rest;
  std::atomic<uint32_t> rests;  // counts the looks that have found the program at rest
  std::atomic<uint32_t> forks;
  std::atomic<uint32_t> waits;  // counts each time that a thread is about to sleep until the sidecar answers
  std::array<std::atomic<uint64_t>, kSlots / 64> written;

  FenceCommons fence;
  WriteOutbox outbox;
  uint64_t last_serial;
  std::atomic<uint32_t> feeds;  // grows after any of the backlogs has
  std::array<Backlog, kSlots> backlogs;

  std::atomic<uint32_t> sockets_used;  // no slot beyond these has been
  std::array<SocketSlot, kSlots> sockets;
  std::array<AssociationSlot, kSlots> associations;
  std::array<std::atomic<sctp_assoc_t>, kSlots> hints;
};

// Addresses in an argument are packed, as in RFC 6458, 9.1.
enum class Call : uint32_t {
  kAttach,     // returns the descriptor of the Commons
  kSocket,     // family, type; returns its slot
  kBind,       // addresses; SCTP_BINDX_ADD_ADDR, SCTP_BINDX_REM_ADDR, or zero for bind itself
  kListen,     // backlog
  kAccept,     // returns a slot and the peer's address
  kConnect,    // addresses; second, whether the thread is at work. Returns the association, which is still connecting
  kResolve,    // an sctp_initmsg and addresses; whether to connect if need be, and as above. Returns the association
  kAwaitTurn,  // answered once it is known whether a connect is given an inherited association
  kAwait,      // association; answered once it is connected, or has failed
  kEnd,        // the flags of a send with SCTP_EOF or SCTP_ABORT, and its association
  kPeelOff,    // association, with the socket's own descriptor; returns a slot
  kName,       // whether the peer's; returns an address
  kShutdown,   // how
  kClosed,     // a descriptor of the socket has just been closed
  kGetOption,  // level, name; the argument goes both ways
  kSetOption,
  kComplain,       // a sentence, to be logged once
  kRoom,           // association, or zero for all, and stream; answered once each has credit, or the socket is full
  kFence,          // answered once all writes so far are safe, or never will be
  kJoin,           // this process is about to read or send for the first time
  kAwaitInput,     // a value of Commons::feeds; the connection is closed once that has changed
  kExit,           // whether its status is 0, and none of its other threads is at work
  kDone,           // the serial of a message that the program has finished, as the argument
  kConfirmCloses,  // this process exits with the status 0, so it has meant its closes
  kProcessNews,    // a ProcessNews, as the argument
};

// Any of the program's processes sends these, whether or not it has to do with the sockets.
struct ProcessNews {
  enum class Kind : uint32_t {
    kForked,    // by the reporter
    kSpawned,   // likewise, to run a program that may not load the library
    kExecutes,  // The reporter is about to run such a program.
    kLoaded,    // The reporter has begun a program that has the library.
    kEnds,      // The reporter is about to exit, or has waited for this child.
  };
  Kind kind = Kind::kLoaded;
  pid_t process = 0;
  int status = 0;             // of kEnds, as waitpid gives it
  bool is_from_user = false;  // The reporter has used a socket, or is a fork of one that has.
  pid_t reporter = getpid();
  pid_t reporters_parent = getppid();
};

using Token = std::array<char, 32>;

struct Request {
  uint32_t version = kChannelVersion;
  Token token{};
  Call call = Call::kAttach;
  uint32_t socket = 0;
  uint64_t cookie = 0;
  int32_t first = 0;
  int32_t second = 0;
};

struct Reply {
  int32_t error = 0;
  int32_t value = 0;
  bool needs_plug = false;  // kConnect and kResolve, after an attempt that failed
};

// Room for two descriptors beside a record, a request or a reply.
struct Enclosure {
  alignas(cmsghdr) char space[CMSG_SPACE(2 * sizeof(int))] = {};

  void Expect(msghdr& message) {
    message.msg_control = space;
    message.msg_controllen = sizeof space;
  }
  void Enclose(msghdr& message, int first, int second = -1) {
    if (first < 0) return;
    Expect(message);
    const int descriptors[] = {first, second};
    *CMSG_FIRSTHDR(&message) = {CMSG_LEN((second < 0 ? 1 : 2) * sizeof(int)), SOL_SOCKET, SCM_RIGHTS};
    std::memcpy(CMSG_DATA(CMSG_FIRSTHDR(&message)), descriptors, sizeof descriptors);
  }
  static int Of(const msghdr& message, size_t which = 0) {
    int descriptor = -1;
    const cmsghdr* const header = CMSG_FIRSTHDR(&message);
    if (header && header->cmsg_len >= CMSG_LEN((which + 1) * sizeof descriptor)) {
      std::memcpy(&descriptor, CMSG_DATA(header) + which * sizeof descriptor, sizeof descriptor);
    }
    return descriptor;
  }
};

}  // namespace hitless::exec
