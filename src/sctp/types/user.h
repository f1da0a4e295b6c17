#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/names.h"
#include "base/payload.h"
#include "sctp/types/datagram.h"
#include "sctp/types/tsn.h"

// What SCTP and the layer above it say to each other (RFC 9260, 11), in the words of RFC 6458.
namespace hitless::sctp {

struct Message {
  Payload payload;
  uint32_t payload_protocol = 0;  // the number that IANA lists, in host order
  uint16_t stream = 0;
  bool unordered = false;

  friend bool operator==(const Message&, const Message&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.stream, self.unordered, self.payload_protocol, self.payload);
  }
};

// What a message of `size` bytes takes of a window or a send buffer: itself and our bookkeeping.
constexpr size_t Charge(size_t size) { return size + 64; }

// A worker's send on another's association is *relayed*. Its number is marked so, and with that worker's seat. It is
// left out of the association's last queued and last confirmed, which therefore still ascend for the owner.
inline constexpr RequestNumber kFirstRelayed{uint64_t{1} << 63};
inline constexpr int kBitsOfRelayedRequest = 54;
constexpr RequestNumber RelayedNumber(uint32_t seat, RequestNumber number) {
  return {kFirstRelayed.value | uint64_t{seat} << kBitsOfRelayedRequest | number.value};
}

struct Send {
  RequestNumber number;
  uint64_t context = 0;  // the application's own, returned if the send fails
  Message message;

  bool is_relayed() const { return number >= kFirstRelayed; }
  // As its writer numbered it.
  RequestNumber request() const {
    return {is_relayed() ? number.value % (uint64_t{1} << kBitsOfRelayedRequest) : number.value};
  }
  friend bool operator==(const Send&, const Send&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.number, self.context, self.message); }
};

struct AssociationInfo {
  AssociationId id;
  std::vector<IpAddress> peer_addresses;  // the one that the handshake used comes first
  uint16_t peer_port = 0;
  uint16_t local_port = 0;
  uint16_t inbound_streams = 0;
  uint16_t outbound_streams = 0;
  uint32_t send_buffer = 0;
  AssociationId restart_of;  // the association that the peer's restart ended; zero if none
  // Unlike the id, these are the same in every copy of the state.
  VerificationTag local_tag;
  VerificationTag peer_tag;
  uint64_t context = 0;                    // of the order to connect, if it came of one
  std::vector<IpAddress> local_addresses;  // of both machines; the one that the handshake used comes first

  uint64_t tags() const { return uint64_t{local_tag.value} << 32 | peer_tag.value; }
  friend bool operator==(const AssociationInfo&, const AssociationInfo&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.id, self.peer_addresses, self.peer_port, self.local_port, self.inbound_streams, self.outbound_streams,
          self.send_buffer, self.restart_of, self.local_tag, self.peer_tag, self.context, self.local_addresses);
  }
};

enum class SendOutcome : uint8_t { kNeverSent, kUnknown };  // RFC 6458, 6.1.11

enum class CloseReason : uint8_t {
  kShutdown,  // gracefully, by either end
  kPeerAborted,
  kPeerRestarted,
  kPeerUnreachable,
  kProtocolViolation,
  kApplicationAborted,
  kGatewayFailed,    // more failed than the pair can hide
  kOperatorAborted,  // blocked or reset
};

// What came of an order. A connect that succeeds is answered by its association.
enum class Answer : uint8_t { kDone, kNotPermitted, kInUse, kNoRoom, kRefused, kUnreachable, kCancelled };

// The first cause in the peer's ABORT (RFC 9260, 3.3.10). The code is zero if there was none.
struct AbortCause {
  static constexpr size_t kMostInformation = 512;  // the rest is cut off

  uint16_t code = 0;
  Bytes information;

  friend bool operator==(const AbortCause&, const AbortCause&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.code, self.information); }
};

// What an association's notices cannot account for.
struct MayBeMissing {
  bool inbound = false;       // data that we had SACKed goes undelivered, or the last messages skipped a lost one
  bool sends = false;         // an accepted send has neither arrived nor been listed as failed
  bool confirmation = false;  // of a graceful close: the peer may have given it up, with all data acknowledged
};

// What a message took of its association's window, in Charge() units.
struct WindowRefund {
  AssociationId id;
  size_t bytes = 0;
};

// Told what each fact means for the application, as the fact is applied: so on every replica alike.
// These are the calls that a forked shard makes too.
class MessageSink {
 public:
  virtual ~MessageSink() = default;
  virtual void OnMessage(const std::string& application, AssociationId id, Message message, Extent tsns) = 0;
  // The peer has cumulatively acknowledged every send of this association up to `number`.
  virtual void OnConfirmed(const std::string& application, AssociationId id, RequestNumber number) = 0;
  // No path leads to one of the peer's addresses any more, or one does again (RFC 6458, 6.1.2).
  virtual void OnPathChanged(const std::string& /*application*/, AssociationId, const IpAddress&, bool /*up*/) {}
};

// Hears one shard in place of the User, and hands all of that in after the fork.
class UserPart : public MessageSink {
 public:
  virtual void Join() = 0;
};

struct UnconfirmedSends;

class User : public MessageSink {
 public:
  // These two are called in a fork, and only by a store that is told to DeferTo shards.
  virtual std::unique_ptr<UserPart> MakePart(size_t /*shard*/, size_t /*shards*/) { return nullptr; }
  // Does what it has put off for that shard, and adds the refunds that follow, for that shard's associations only.
  virtual void DoDeferred(size_t /*shard*/, std::vector<WindowRefund>& /*refunds*/) {}

  virtual void OnUp(const std::string& application, const AssociationInfo& info) = 0;
  // Before OnDown, if there are any.
  virtual void OnSendsFailed(const std::string& application, AssociationId id, UnconfirmedSends&& sends) = 0;
  virtual void OnDown(const std::string& application, AssociationId id, CloseReason reason, MayBeMissing missing,
                      const AbortCause& cause) = 0;
  // For a handshake that an order began.
  virtual void OnConnectFailed(const std::string& /*application*/, AssociationId, uint64_t /*context*/, Answer) {}
};

}  // namespace hitless::sctp
