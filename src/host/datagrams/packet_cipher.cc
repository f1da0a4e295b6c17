#include "host/datagrams/packet_cipher.h"

#include <openssl/evp.h>

#include <cstring>

#include "base/assert.h"

namespace hitless::host {

PacketCipher::PacketCipher(const Key& key, bool sealing) : context_(EVP_CIPHER_CTX_new(), EVP_CIPHER_CTX_free) {
  HITLESS_ASSERT(context_ && EVP_CipherInit(context_.get(), EVP_aes_256_gcm(), key.bytes.data(), nullptr, sealing));
}

void PacketCipher::Begin(uint64_t number) {
  std::array<uint8_t, 12> nonce{};
  std::memcpy(nonce.data(), &number, sizeof number);
  HITLESS_ASSERT(EVP_CipherInit_ex2(context_.get(), nullptr, nullptr, nonce.data(), -1, nullptr));
}

void PacketCipher::Crypt(uint8_t* text, size_t size) {
  int written = 0;
  HITLESS_ASSERT(EVP_CipherUpdate(context_.get(), text, &written, text, static_cast<int>(size)));
}

size_t PacketCipher::Seal(const ReliableChannel::Packet& packet, uint8_t* datagram) {
  uint8_t* text = datagram + sizeof packet.number;
  const size_t size = sizeof packet.header + packet.body.size();
  std::memcpy(datagram, &packet.number, sizeof packet.number);
  std::memcpy(text, &packet.header, sizeof packet.header);
  std::copy(packet.body.begin(), packet.body.end(), text + sizeof packet.header);
  Begin(packet.number);
  Crypt(text, size);
  int written = 0;
  HITLESS_ASSERT(EVP_CipherFinal_ex(context_.get(), text + size, &written) &&
                 EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_GET_TAG, kTagSize, text + size));
  return kOverhead + packet.body.size();
}

std::optional<ReliableChannel::Packet> PacketCipher::Open(std::span<uint8_t> datagram) {
  if (datagram.size() < kOverhead) return std::nullopt;
  ReliableChannel::Packet packet;
  std::memcpy(&packet.number, datagram.data(), sizeof packet.number);
  const std::span<uint8_t> text = datagram.first(datagram.size() - kTagSize).subspan(sizeof packet.number);
  uint8_t* tag = datagram.last(kTagSize).data();
  Begin(packet.number);
  Crypt(text.data(), text.size());
  int written = 0;
  if (!EVP_CIPHER_CTX_ctrl(context_.get(), EVP_CTRL_AEAD_SET_TAG, kTagSize, tag) ||
      !EVP_CipherFinal_ex(context_.get(), tag, &written)) {
    return std::nullopt;
  }
  std::memcpy(&packet.header, text.data(), sizeof packet.header);
  packet.body = text.subspan(sizeof packet.header);
  return packet;
}

}  // namespace hitless::host
