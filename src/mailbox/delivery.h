#pragma once

#include <memory>
#include <variant>

#include "base/checksum.h"
#include "base/codec.h"
#include "mailbox/share.h"
#include "sctp/types/user.h"

// What a mailbox holds for its application. Each kind has a number, which is added to the type of the record that
// carries it.
namespace hitless::mailbox {

struct Up {
  static constexpr uint8_t kKind = 0;
  sctp::AssociationInfo info;

  friend bool operator==(const Up&, const Up&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.info); }
};

struct Received {
  static constexpr uint8_t kKind = 1;
  AssociationId association;
  sctp::Message message;
  sctp::Extent tsns;  // The first, with the association's tags, names the message in every copy.

  friend bool operator==(const Received&, const Received&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.association, self.message, self.tsns); }
};

struct SendFailed {
  static constexpr uint8_t kKind = 2;
  AssociationId association;
  sctp::SendOutcome outcome = sctp::SendOutcome::kUnknown;
  sctp::Send send;

  // It is a copy of what a library holds: see AsideQueue.
  bool is_parked() const { return association == AssociationId{} && send.message.payload_protocol % 2 == 1; }
  friend bool operator==(const SendFailed&, const SendFailed&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.association, self.outcome, self.send); }
};

struct Down {
  static constexpr uint8_t kKind = 3;
  sctp::AssociationInfo info;  // for a successor, to which the association is up until it has consumed this
  sctp::CloseReason reason = sctp::CloseReason::kShutdown;
  bool inbound_may_be_missing = false;
  RequestNumber last_queued;          // each send up to this one was either confirmed or has been reported as failed
  bool sends_may_be_missing = false;  // later ones may have been accepted, and forgotten
  sctp::AbortCause cause;
  bool unconfirmed = false;  // see sctp::MayBeMissing::confirmation

  friend bool operator==(const Down&, const Down&) = default;
  static void Fields(auto& self, auto&& visit) {
    visit(self.info, self.reason, self.inbound_may_be_missing, self.last_queued, self.sends_may_be_missing, self.cause,
          Appended(self.unconfirmed));
  }
};

// What came of an order to listen, to connect or to hold a dial.
struct Answered {
  static constexpr uint8_t kKind = 9;
  uint64_t context = 0;
  sctp::Answer answer = sctp::Answer::kDone;
  WorkerId asker;  // zero if a sole owner asked

  friend bool operator==(const Answered&, const Answered&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.context, self.answer, Appended(self.asker)); }
};

struct PathChanged {
  static constexpr uint8_t kKind = 10;
  AssociationId association;
  IpAddress peer_address;
  bool up = false;

  friend bool operator==(const PathChanged&, const PathChanged&) = default;
  static void Fields(auto& self, auto&& visit) { visit(self.association, self.peer_address, self.up); }
};

using Notice = std::variant<Up, SendFailed, Down, Answered, PathChanged>;

// A message or a notice. Millions may wait, nearly all of them messages, so a notice is kept out of line.
//
// It carries its own size and checksum. A node that rejoins walks over all of them, and to look at each one's payload
// for those would take three times as long. Nothing else needs the checksum, so it is taken when first asked for.
class Delivery {
 public:
  Delivery() = default;
  explicit Delivery(Received received)
      : content_(std::move(received)), size_(this->received()->message.payload.size()) {
    Pack(std::get<Received>(content_).message.payload);
  }
  explicit Delivery(Notice notice) : size_(sizeof notice) {
    if (auto* const failed = std::get_if<SendFailed>(&notice)) {
      size_ = failed->send.message.payload.size();
      Pack(failed->send.message.payload);
    }
    content_ = std::make_shared<const Notice>(std::move(notice));
  }

  size_t size() const { return size_; }                  // of its payload, if it has one
  size_t charge() const { return sctp::Charge(size_); }  // what it takes of receive memory
  const Received* received() const { return std::get_if<Received>(&content_); }
  void PrefetchCount() const {
    if (received()) received()->message.payload.PrefetchCount();
  }
  void PrefetchBytes() const {
    if (received()) received()->message.payload.PrefetchBytes();
  }
  void Visit(auto&& visitor) const { received() ? visitor(*received()) : std::visit(visitor, notice()); }
  uint32_t checksum() const {
    if (!has_checksum_) Visit([&](const auto& content) { checksum_ = ChecksumOf(content.kKind, content); });
    has_checksum_ = true;
    return checksum_;
  }

  // Zero if it concerns none.
  AssociationId association() const {
    AssociationId id;
    Visit([&](const auto& content) {
      if constexpr (requires { content.info; }) id = content.info.id;
      if constexpr (requires { content.association; }) id = content.association;
    });
    return id;
  }

  // Zero unless it is the answer to a worker.
  WorkerId asker() const {
    const Answered* const answered = received() ? nullptr : std::get_if<Answered>(&notice());
    return answered ? answered->asker : WorkerId{};
  }

  friend bool operator==(const Delivery& a, const Delivery& b) {
    return a.received() || b.received() ? a.content_ == b.content_ : a.notice() == b.notice();
  }

 private:
  // The allocator rounds a large size up by as much as a half. Pieces that fill the size class of a fragment waste
  // nothing, and fit wherever a fragment has been.
  static void Pack(Payload& payload) {
    constexpr size_t kPieceSize = 1536 - Payload::kHeaderSize;
    if (payload.size() > kPieceSize && !payload.joined()) payload = payload.Cut(kPieceSize);
  }

  const Notice& notice() const { return *std::get<std::shared_ptr<const Notice>>(content_); }

  [[no_unique_address]] std::variant<Received, std::shared_ptr<const Notice>> content_;  // the rest is in its padding
  uint32_t size_ : 23 = 0;
  mutable uint32_t has_checksum_ : 1 = false;
  mutable uint32_t checksum_ = 0;
};
static_assert(sizeof(Delivery) == 48);

}  // namespace hitless::mailbox
