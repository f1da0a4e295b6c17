#include "cli/spool_export.h"

#include <absl/strings/escaping.h>
#include <fmt/core.h>
#include <netinet/in.h>

#include "aside/lines.h"
#include "cli/output.h"
#include "host/spool/spool_json.h"
#include "mailbox/aside_queue.h"
#include "mailbox/retained_block.h"
#include "mailbox/retained_reads.h"
#include "spool/shelf.h"
#include "wire/data.h"
#include "wire/ip.h"
#include "wire/packet.h"

namespace hitless::cli {
namespace {

std::string Base64(ByteView bytes) {
  return absl::Base64Escape({reinterpret_cast<const char*>(bytes.data()), bytes.size()});
}

class JsonLines final : public SpoolExporter {
 public:
  explicit JsonLines(FILE* file) : file_(file) {}

  void Begin(const spool::Index& index, mailbox::SpoolCount to_come) override {
    lineage_ = index.label.lineage;
    is_set_aside_ = mailbox::AsideQueue::IsMailboxOfOne(index.label.application);
    is_retained_ = mailbox::RetainedReads::IsMailboxOfOne(index.label.application);
    if (is_set_aside_) return;  // Its lines are those of `hitless mailbox export`.
    Json line = {{"type", "spool"}};
    line.update(host::SpoolToJson(
        spool::StatusOf(index, index.file_size == 0 && index.head ? spool::State::kInMemory : spool::State::kOnDisk)));
    const mailbox::SpoolSummary summary = index.head ? index.head->summary : mailbox::SpoolSummary();
    line.update({{"messages", to_come.messages},
                 {"sends", to_come.sends},
                 {"committed", summary.committed.value},
                 {"checkpoint", Base64(summary.checkpoint)}});
    if (may_be_stale_) line["maybe_seen"] = true;
    Write(line);
  }

  void SetMayBeStale(bool may_be_stale) override { may_be_stale_ = may_be_stale; }

  void End() override {
    for (const auto& [place, block] : std::exchange(retained_blocks_, {}))
      std::ranges::move(mailbox::ItemsInBlock(block.view()), std::back_inserter(items_));
    aside::Place place{0, items_.size()};
    for (const aside::Item& item : std::exchange(items_, {})) {
      ++place.line;
      WriteFlagged(Json::parse(aside::Export(item, place)), /*maybe_seen=*/false);
    }
  }

  void AddCheckpoint(const sctp::AssociationInfo& association, ByteView checkpoint) override {
    if (association.id == AssociationId{}) return AddEntries(checkpoint);
    Json line = Describe({{"type", "checkpoint"}}, association);
    line["checkpoint"] = Base64(checkpoint);
    Write(line);
  }

  void Add(const sctp::AssociationInfo& association, const mailbox::SpooledMessage& spooled) override {
    Write({{"type", "message"}, {"name", NameOf(association, spooled.tsns.first)}}, association, spooled.message,
          /*maybe_seen=*/spooled.offered);
  }

  void AddDecoded(const proxy::Spooled::Message& message) override {
    const aside::Item& item = message.item;
    sctp::AssociationInfo caller{.id = {message.peer}, .peer_port = item.peer_port, .local_port = item.local_port};
    if (const std::optional<IpAddress> address = IpAddress::Parse(item.peer_address))
      caller.peer_addresses = {*address};
    const bool is_send = item.reason == aside::Item::Reason::kUnsent;
    Write({{"type", is_send ? "send" : "message"}, {"name", item.name}, {"reason", aside::NameOf(item.reason)}}, caller,
          {Payload(item.payload), item.payload_protocol, item.stream, item.unordered},
          /*maybe_seen=*/is_send || item.was_read());
  }

  void Add(const sctp::AssociationInfo& association, const mailbox::SpooledFragment& fragment) override {
    const sctp::HeldChunk& chunk = fragment.chunk;
    Write({{"type", "fragment"},
           {"name", NameOf(association, fragment.tsn)},
           {"first", chunk.beginning},
           {"last", chunk.ending}},
          association, {chunk.payload, chunk.payload_protocol, chunk.stream, chunk.unordered}, /*maybe_seen=*/false);
  }

  void Add(const sctp::AssociationInfo& association, const sctp::Send& send) override {
    if (is_retained_) {
      const Payload block = send.message.payload.Flat();
      const std::optional<mailbox::BlockNotes> notes = mailbox::RetainedBlock(block.view()).notes;
      retained_blocks_.emplace(std::pair(!notes || !notes->is_spared, send.context), block);
      return;
    }
    if (const auto item = is_set_aside_ ? mailbox::AsideQueue::ItemIn(send) : std::nullopt) {
      return items_.push_back(*item);
    }
    const std::string name = fmt::format("unsent-{:016x}", mailbox::DigestOfSend(association.id, send).value);
    // The peer may have had it, and an instance that has outlived the lineage has had it back.
    Write({{"type", "send"}, {"name", name}, {"context", send.context}}, association, send.message,
          /*maybe_seen=*/true);
  }

 private:
  void AddEntries(ByteView packed) {
    while (const std::optional<mailbox::TableEntry> entry = mailbox::TakeEntry(packed)) {
      if (!entry->value) continue;  // It only takes an entry out of an earlier spool.
      Write({{"type", "entry"},
             {"association", entry->association.value},
             {"key", Base64(entry->key)},
             {"value", Base64(*entry->value)}});
    }
  }

  std::string NameOf(const sctp::AssociationInfo& association, sctp::Tsn tsn) const {
    return mailbox::NameOfMessage(lineage_.number(), association.tags(), tsn.value);
  }

  static Json Describe(Json line, const sctp::AssociationInfo& association) {
    const std::vector<IpAddress>& addresses = association.peer_addresses;
    line.update({{"association", association.id.value},
                 {"peer", addresses.empty() ? Json() : Json(addresses.front().ToString())},
                 {"peer_port", association.peer_port},
                 {"local_port", association.local_port}});
    return line;
  }

  void Write(Json line, const sctp::AssociationInfo& association, const sctp::Message& message, bool maybe_seen) {
    line = Describe(std::move(line), association);
    line.update({{"stream", message.stream},
                 {"unordered", message.unordered},
                 {"payload_protocol", message.payload_protocol},
                 {"payload", Base64(message.payload.view())}});
    WriteFlagged(std::move(line), maybe_seen);
  }

  void WriteFlagged(Json line, bool maybe_seen) {
    if (maybe_seen || may_be_stale_) line["maybe_seen"] = true;
    Write(line);
  }

  void Write(const Json& line) {
    std::fputs((line.dump(-1, ' ', false, Json::error_handler_t::replace) + '\n').c_str(), file_);
  }

  FILE* file_;
  Lineage lineage_;
  bool is_set_aside_ = false;
  bool is_retained_ = false;
  bool may_be_stale_ = false;
  // A spool has them in the order of their runs' numbers, which are random. Their contexts count up, but
  // the spared copies are older than any others.
  std::multimap<std::pair<bool, uint64_t>, Payload> retained_blocks_;
  std::vector<aside::Item> items_;  // Their lines need the total.
};

// Addresses, ports, tags and a message's first TSN are real. The times, the stream sequence numbers, where a whole
// message is cut into fragments and the TSNs of sends are not kept in a spool.
class Pcap final : public SpoolExporter {
 public:
  Pcap(FILE* file, const host::Config& config) : file_(file), config_(config) {
    constexpr uint32_t kMagic = 0xa1b2c3d4;
    constexpr uint32_t kRawIp = 101;
    Write(kMagic, uint16_t{2}, uint16_t{4}, uint64_t{0}, static_cast<uint32_t>(2 * kLargestFragment), kRawIp);
  }

  void Begin(const spool::Index&, mailbox::SpoolCount) override {}
  void AddCheckpoint(const sctp::AssociationInfo&, ByteView) override {}

  void Add(const sctp::AssociationInfo& association, const mailbox::SpooledFragment& fragment) override {
    const sctp::HeldChunk& chunk = fragment.chunk;
    AddChunk(FromPeer(association), wire::Data{.tsn = sctp::Wrap(fragment.tsn),
                                               .stream = chunk.stream,
                                               .ssn = chunk.ssn,
                                               .payload_protocol = chunk.payload_protocol,
                                               .beginning = chunk.beginning,
                                               .ending = chunk.ending,
                                               .unordered = chunk.unordered,
                                               .payload = chunk.payload.view()});
  }

  void Add(const sctp::AssociationInfo& association, const mailbox::SpooledMessage& spooled) override {
    Add(FromPeer(association), spooled.message, sctp::Wrap(spooled.tsns.first));
  }

  void Add(const sctp::AssociationInfo& association, const sctp::Send& send) override {
    const auto [ours, theirs] = AddressesOf(association);
    next_tsn_ = Add({ours, theirs, {association.local_port, association.peer_port, association.peer_tag}}, send.message,
                    next_tsn_);
  }

 private:
  // No fragment can have been larger, so these take no more TSNs than the message did.
  static constexpr size_t kLargestFragment =
      (UINT16_MAX - wire::kIpv4HeaderSize - wire::CommonHeader::kSize - wire::Data::kHeaderSize) / 4 * 4;

  struct Envelope {
    IpAddress from;
    IpAddress to;
    wire::CommonHeader header;
  };

  std::pair<IpAddress, IpAddress> AddressesOf(const sctp::AssociationInfo& association) const {
    const IpAddress theirs =
        association.peer_addresses.empty() ? *IpAddress::Parse("0.0.0.0") : association.peer_addresses.front();
    for (const IpNetwork& service : config_.self().service) {
      if (service.address.family() == theirs.family()) return {service.address, theirs};
    }
    return {*IpAddress::Parse(theirs.family() == Family::kIpv4 ? "0.0.0.0" : "::"), theirs};
  }

  Envelope FromPeer(const sctp::AssociationInfo& association) const {
    const auto [ours, theirs] = AddressesOf(association);
    return {theirs, ours, {association.peer_port, association.local_port, association.local_tag}};
  }

  // Returns the next TSN.
  wire::Tsn Add(const Envelope& envelope, const sctp::Message& message, wire::Tsn tsn) {
    wire::Ssn& next_ssn = next_ssn_[{envelope.header.tag.value, message.stream}];
    const wire::Ssn ssn = message.unordered ? wire::Ssn{} : std::exchange(next_ssn, next_ssn.next());
    for (ByteView rest = message.payload.view(); !rest.empty(); tsn = tsn.next()) {
      const size_t size = std::min(rest.size(), kLargestFragment);
      AddChunk(envelope, {.tsn = tsn,
                          .stream = message.stream,
                          .ssn = ssn,
                          .payload_protocol = message.payload_protocol,
                          .beginning = rest.size() == message.payload.size(),
                          .ending = rest.size() == size,
                          .unordered = message.unordered,
                          .payload = rest.first(size)});
      rest = rest.subspan(size);
    }
    return tsn;
  }

  void AddChunk(const Envelope& envelope, const wire::Data& chunk) {
    Bytes packet;
    wire::Writer writer = wire::BeginPacket(packet, envelope.header);
    chunk.Write(writer);
    const Bytes frame = InIp(envelope, wire::SealPacket(packet));
    Write(uint64_t{0}, static_cast<uint32_t>(frame.size()), frame);  // The codec puts the second length first.
  }

  // RFC 791, 3.1 and RFC 8200, 3.
  static Bytes InIp(const Envelope& envelope, ByteView packet) {
    constexpr uint8_t kHops = 64;
    const bool ipv4 = envelope.from.family() == Family::kIpv4;
    Bytes frame;
    wire::Writer writer(frame);
    writer.Put32(ipv4 ? 0x45000000 | (wire::kIpv4HeaderSize + packet.size()) : 0x60000000);
    if (ipv4) writer.Put32(0);
    writer.Put32(ipv4 ? kHops << 24 | IPPROTO_SCTP << 16 : packet.size() << 16 | IPPROTO_SCTP << 8 | kHops);
    writer.Put(envelope.from.bytes());
    writer.Put(envelope.to.bytes());
    if (ipv4) {
      const uint16_t checksum = wire::InternetChecksum(frame);
      frame[10] = checksum >> 8;
      frame[11] = checksum & 0xff;
    }
    writer.Put(packet);
    return frame;
  }

  void Write(const auto&... fields) {
    Bytes bytes;
    Encoder{bytes}(fields...);
    std::fwrite(bytes.data(), 1, bytes.size(), file_);
  }

  FILE* file_;
  const host::Config& config_;
  wire::Tsn next_tsn_{1};
  std::map<std::pair<uint32_t, uint16_t>, wire::Ssn> next_ssn_;  // by tag and stream
};

}  // namespace

std::unique_ptr<SpoolExporter> ExportAsJsonLines(FILE* file) { return std::make_unique<JsonLines>(file); }

std::unique_ptr<SpoolExporter> ExportAsPcap(FILE* file, const host::Config& config) {
  return std::make_unique<Pcap>(file, config);
}

}  // namespace hitless::cli
