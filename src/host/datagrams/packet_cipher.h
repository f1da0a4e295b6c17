#pragma once

#include <openssl/types.h>

#include <memory>

#include "host/datagrams/reliable_channel.h"
#include "host/key.h"

namespace hitless::host {

// AES-256-GCM for one direction of one session. A datagram is the packet's number, which is also the nonce, then its
// header and body encrypted, then the tag.
class PacketCipher {
 public:
  static constexpr size_t kTagSize = 16;
  static constexpr size_t kOverhead = sizeof(uint64_t) + sizeof(ReliableChannel::Header) + kTagSize;

  PacketCipher(const Key& key, bool sealing);

  size_t Seal(const ReliableChannel::Packet& packet, uint8_t* datagram);     // returns its size
  std::optional<ReliableChannel::Packet> Open(std::span<uint8_t> datagram);  // in place

 private:
  void Begin(uint64_t number);
  void Crypt(uint8_t* text, size_t size);

  std::unique_ptr<EVP_CIPHER_CTX, void (*)(EVP_CIPHER_CTX*)> context_;
};

}  // namespace hitless::host
