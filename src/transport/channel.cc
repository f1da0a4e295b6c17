#include "transport/channel.h"

#include "base/codec.h"

namespace hitless::transport {

std::optional<Datagram> Channel::Poll(Instant now) {
  if (const auto transmission = sender_.Poll(now, next_number_)) {
    Header header = NextHeader(now, Header::Kind::kData);
    header.segment = static_cast<uint32_t>(transmission->segment);
    return Datagram{header, transmission->bytes};
  }
  if (now < receiver_.acknowledge_at()) return std::nullopt;
  const ByteView bitmap = receiver_.Bitmap();
  return Datagram{NextHeader(now, Header::Kind::kAcknowledgement), bitmap.first(std::min(bitmap.size(), body_size_))};
}

Header Channel::NextHeader(Instant now, Header::Kind kind) {
  const bool tells_of_gaps = kind == Header::Kind::kAcknowledgement || !receiver_.has_gaps();
  if (tells_of_gaps) receiver_.OnAcknowledgementSent();
  return {.kind = kind,
          .tells_of_gaps = tells_of_gaps,
          .held_us = static_cast<uint32_t>(std::clamp<Duration>(now - latest_arrived_at_, 0s, 1h) / 1us),
          .number = static_cast<uint32_t>(next_number_++),
          .acknowledged = static_cast<uint32_t>(receiver_.expected()),
          .latest = static_cast<uint32_t>(latest_)};
}

void Channel::Receive(Instant arrived_at, const Datagram& datagram, Bytes& in_order) {
  const Header& header = datagram.header;
  const bool is_data = header.kind == Header::Kind::kData;
  if (!is_data && header.kind != Header::Kind::kAcknowledgement) return;
  if (is_data) receiver_.OnSegment(arrived_at, Widen(header.segment, receiver_.expected()), datagram.body, in_order);

  const uint64_t number = Widen(header.number, latest_);
  if (number <= latest_) return;  // What it says of gaps is out of date.
  latest_ = number;
  latest_arrived_at_ = arrived_at;
  const ByteView bitmap = is_data ? ByteView() : datagram.body;
  sender_.OnAcknowledgement(arrived_at, {.through = Widen(header.acknowledged, sender_.oldest()),
                                         .latest = Widen(header.latest, next_number_),
                                         .held = header.held_us * 1us,
                                         .bitmap = header.tells_of_gaps ? std::optional(bitmap) : std::nullopt});
}

Bytes Channel::LastWords() const {
  Bytes words;
  sender_.VisitUnacknowledged([&](uint64_t segment, ByteView bytes) {
    Encoder{words}(segment, bytes);
    return words.size() < kLongestLastWords;
  });
  return words;
}

void Channel::ReceiveLastWords(ByteView words, Bytes& in_order) {
  for (Decoder decoder(words);;) {
    uint64_t segment = 0;
    ByteView bytes;
    decoder(segment, bytes);
    if (!decoder.ok()) return;
    receiver_.OnSegment(kLongAgo, segment, bytes, in_order);
  }
}

}  // namespace hitless::transport
