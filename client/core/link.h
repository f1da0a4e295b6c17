#pragma once

#include <deque>

#include "base/record_stream.h"
#include "core/convert.h"
#include "core/transport.h"

namespace hitless::client {

// The connection to one endpoint. It is kept open whatever the node's role, so that a takeover needs no handshake.
class Link {
 public:
  // What each Ping says. The gateway hears of a change at once.
  struct Presence {
    mailbox::InstanceId instance;
    frame::Occupation occupation = frame::Occupation::kAtWork;
    bool has_finished = false;

    friend bool operator==(const Presence&, const Presence&) = default;
  };

  Link(const Options& options, size_t endpoint, Transport& transport, bool is_inside, mailbox::InstanceId library);

  void OnConnected(Instant now);
  void OnClosed(Instant now, Duration redial_after);
  void HangUp(Instant now, Duration redial_after);

  void Feed(Instant now, ByteView bytes);
  std::optional<RawRecord> NextFrame() { return state_ == State::kOpen ? frames_.Next() : std::nullopt; }
  bool broken() const { return frames_.broken(); }

  // An attachment holds for one term of one connection; this changes whenever either does.
  uint64_t generation() const { return generation_; }
  uint64_t connection() const { return closures_; }  // changes only with the connection
  bool is_inside() const { return is_inside_; }      // as in frame::Hello
  const frame::Role& role() const { return role_; }
  void OnRole(const frame::Role& role);
  bool Serves(const Lineage& lineage) const { return role_.serving && role_.lineage == lineage; }
  // Its first dial has neither failed nor led to a Role yet.
  bool IsAlive(Instant now) const { return state_ == State::kOpen && now < last_heard_ + 4 * frame::kRoleInterval; }
  // Whether this differs from the last reason for which the endpoint refused us.
  bool IsNewRefusal(const std::string& reason) { return std::exchange(refusal_, reason) != reason; }

  const std::string& refusal() const { return refusal_; }
  bool has_answered() const { return role_.term != 0; }  // on this connection

  // Tells the node, once in a term, that the lineage which it serves has ended, and offers each voucher that shows it.
  void ReportLineageEnded(const std::deque<frame::LineageVoucher>& vouchers);

  // Tells the node of a change, ahead of whatever is written next.
  void Claim(const frame::ClaimSpool& claim);

  void Hurry() { hurries_ = true; }            // what it has written, and what it writes next
  Instant missed_after_takeover_from() const;  // if it is not pinged again
  Bytes& output() { return output_; }
  // Dials, writes, pings, and gives up on silence. Returns the next deadline.
  Instant Flush(Instant now, Presence presence, mailbox::DeliveryNumber outlived);

 private:
  enum class State { kClosed, kDialling, kOpen };

  const Options& options_;
  size_t endpoint_;
  Transport& transport_;
  bool local_;  // over a Unix socket, whose far end cannot vanish without a word
  bool is_inside_;
  mailbox::InstanceId library_;  // as in frame::Hello
  State state_ = State::kClosed;
  Instant dial_at_ = kLongAgo;
  Instant last_heard_ = kLongAgo;
  Instant pinged_at_ = kLongAgo;
  Instant asked_at_ = kLongAgo;  // anything, by a frame other than Ping
  Instant echoed_ = kLongAgo;
  Instant last_flush_ = kLongAgo;
  Presence announced_;
  frame::ClaimSpool claimed_;
  bool hurries_ = false;
  uint64_t generation_ = 0;
  uint64_t end_reported_in_ = 0;  // a generation
  uint64_t closures_ = 0;
  frame::Role role_;
  std::string refusal_;
  RecordStream frames_{frame::kMaxSize};
  Bytes output_;
};

inline constexpr Duration kRedialSoon = 25ms;
inline constexpr Duration kRedialAfterRefusal = 1s;

inline bool IsLocal(std::string_view endpoint) { return endpoint.find('/') != std::string_view::npos; }

}  // namespace hitless::client
