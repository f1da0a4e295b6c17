#pragma once

#include "base/codec.h"
#include "host/arbiter/store.h"
#include "host/system/socket.h"

// The embedded arbiter speaks UDP: every request may be repeated, so there is no connection to be cold or stuck.
//
// A datagram is one record followed by its HMAC-SHA-256 under the pair's key. Playing one back gains nothing: a
// reply must carry the nonce of a request that is still waiting, and a swap names a revision that never returns.
namespace hitless::host::arbiter {

inline constexpr size_t kMaxDatagram = 64 * kKiB;  // UDP carries no more, so no record is ever cut off

// With neither a swap nor a slot, it reads the record.
struct Question {
  static constexpr uint8_t kType = 1;
  uint64_t nonce = 0;
  std::string pair;
  std::optional<Swap> swap;
  std::optional<uint32_t> history_slot;  // asks for that entry in place of the record
  std::optional<BackupRequest> backup;   // An arbiter of version 2.0.0 ignores it.

  static void Fields(auto& self, auto&& visit) {
    visit(self.nonce, self.pair, self.swap, self.history_slot, Appended(self.backup));
  }
};

struct Answer {
  static constexpr uint8_t kType = 2;
  uint64_t nonce = 0;
  Stored stored;
  std::optional<Backup> backup;

  static void Fields(auto& self, auto&& visit) { visit(self.nonce, self.stored, Appended(self.backup)); }
};

void AppendSignature(Bytes& datagram, ByteView key);
bool IsSignedWith(ByteView datagram, ByteView key);

Bytes Seal(const auto& message, ByteView key) {
  Bytes datagram;
  AppendRecord(datagram, message);
  AppendSignature(datagram, key);
  return datagram;
}

// Does not check the signature: the server needs the pair's name to find the key.
template <typename Message>
std::optional<Message> Peek(ByteView datagram) {
  const auto raw = TakeRecord(datagram);
  return raw ? DecodeRecordAs<Message>(*raw) : std::nullopt;
}

absl::StatusOr<SocketAddress> Resolve(const std::string& host_and_port);

}  // namespace hitless::host::arbiter
