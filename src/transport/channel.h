#pragma once

#include "transport/receiver.h"
#include "transport/sender.h"

namespace hitless::transport {

// One end of a byte stream over datagrams that may be lost, repeated or reordered. It has no socket, clock or cipher.
class Channel {
 public:
  static constexpr size_t kLongestLastWords = 256 * kKiB;

  // `round_trip` is a first guess, as from the handshake.
  Channel(size_t datagram_size, Duration round_trip, Sharing sharing)
      : body_size_(datagram_size - sizeof(Header)), sender_(body_size_, round_trip, sharing) {}

  // Returns how much it took. It takes more as what it has is sent.
  size_t Write(ByteView bytes) { return sender_.Write(bytes); }
  // The next to send. It is valid until the next call of any kind.
  std::optional<Datagram> Poll(Instant now);
  void Receive(Instant arrived_at, const Datagram& datagram, Bytes& in_order);

  // An end that closes repeats nothing. What it leaves unacknowledged goes by some reliable way, with the news.
  Bytes LastWords() const;
  void ReceiveLastWords(ByteView words, Bytes& in_order);  // They may be cut short.

  // When Poll will next return something, unless a datagram arrives first.
  Instant deadline() const { return std::min(sender_.deadline(), receiver_.acknowledge_at()); }
  Quality quality(Instant now) const { return sender_.quality(now); }

 private:
  Header NextHeader(Instant now, Header::Kind kind);

  const size_t body_size_;
  Sender sender_;
  Receiver receiver_;
  uint64_t next_number_ = kFirstNumber;
  uint64_t latest_ = kFirstNumber - 1;  // of the other end's datagrams
  Instant latest_arrived_at_ = kLongAgo;
};

}  // namespace hitless::transport
