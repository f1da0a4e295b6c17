#include "dialects.h"

#include <algorithm>
#include <string>
#include <unordered_map>

namespace hitless::exec_bench {
namespace {

using Kind = Dialect::Heard::Kind;

constexpr uint32_t kSize = 248;
constexpr size_t kNumberAt = 100;

void Put(Bytes& to, std::initializer_list<uint32_t> words) {
  for (const uint32_t word : words) {
    for (int shift = 24; shift >= 0; shift -= 8) to.push_back(word >> shift);
  }
}

Bytes Words(std::initializer_list<uint32_t> words) {
  Bytes bytes;
  Put(bytes, words);
  return bytes;
}

uint32_t WordAt(ByteView from, size_t at) {
  return at + 4 > from.size() ? 0 : from[at] << 24 | from[at + 1] << 16 | from[at + 2] << 8 | from[at + 3];
}

Bytes FilledWith(Bytes message, uint32_t number) {
  message.reserve(kSize);
  while (message.size() < kSize) Put(message, {number});
  return message;
}

class Echo : public Dialect {
  uint32_t payload_protocol() const override { return 0; }
  Bytes Opening(size_t) const override { return {}; }
  Bytes Message(size_t, uint32_t number) const override { return FilledWith({}, number); }
  Heard Hear(size_t, ByteView message) override { return {Kind::kArrived, WordAt(message, kNumberAt)}; }
};

// RFC 4666. The ASs are in pairs, which send to each other. An AS's point code is its number. So is its routing
// context, unless the ASP registers and is given one.
class M3ua : public Dialect {
 public:
  M3ua(size_t group, bool registers) : group_(group), registers_(registers) {}

 private:
  static constexpr uint32_t kData = 0x01000101, kUp = 0x01000301, kUpAck = 0x01000304, kActive = 0x01000401,
                            kActiveAck = 0x01000403, kRegister = 0x01000901, kRegistered = 0x01000902;
  static constexpr uint32_t kRoutingContext = 0x00060008, kProtocolData = 0x02100000, kIsup = 0x05000000,
                            kRoutingKey = 0x02070014, kKeyId = 0x020a0008, kPointCode = 0x020b0008;

  uint32_t ServerOf(size_t link) const { return link / group_ + 1; }
  uint32_t payload_protocol() const override { return 3; }
  Bytes Opening(size_t) const override { return Words({kUp, 8}); }
  Bytes Message(size_t link, uint32_t number) const override {
    const uint32_t own = ServerOf(link), partner = ((own - 1) ^ 1) + 1, context = contexts_.at(link);
    return FilledWith(
        Words({kData, kSize, kRoutingContext, context, kProtocolData | (kSize - 16), own, partner, kIsup}), number);
  }
  Heard Hear(size_t link, ByteView message) override {
    const uint32_t type = WordAt(message, 0);
    if (type == kUpAck && registers_)
      return {.reply = Words({kRegister, 28, kRoutingKey, kKeyId, 1, kPointCode, ServerOf(link)})};
    if (type == kUpAck || type == kRegistered) {
      contexts_[link] = registers_ ? WordAt(message, message.size() - 4) : ServerOf(link);
      return {.reply = Words({kActive, 16, kRoutingContext, contexts_[link]})};
    }
    return {type == kData        ? Kind::kArrived
            : type == kActiveAck ? Kind::kReady
                                 : Kind::kOther,
            WordAt(message, kNumberAt)};
  }

  size_t group_;
  bool registers_;
  std::unordered_map<size_t, uint32_t> contexts_;  // by link
};

// 3GPP TS 38.413. Each link is a gNB, whose uplink NAS transports come back as downlink ones.
class Ngap : public Dialect {
  static constexpr uint32_t kSetup = 0x00150003, kSetupResponse = 0x20150003, kUplink = 0x002e4080,
                            kDownlink = 0x00044080;

  uint32_t payload_protocol() const override { return 60; }
  Bytes Opening(size_t) const override {
    Bytes message = Words({kSetup, 0});
    message.pop_back();
    return message;
  }
  Bytes Message(size_t, uint32_t number) const override {
    return FilledWith(Words({kUplink, (kSize - 5) << 24}), number);
  }
  Heard Hear(size_t link, ByteView message) override {
    const uint32_t type = WordAt(message, 0), number = WordAt(message, kNumberAt);
    if (type == kSetupResponse) return {Kind::kReady};
    const Bytes asked = Message(link, number);
    const bool is_right = type == kDownlink && std::ranges::equal(message.subspan(4), ByteView(asked).subspan(4));
    return {is_right ? Kind::kArrived : Kind::kRejected, number};
  }
};

// RFC 6733. Each client sends accounting requests to the server on the next link.
class Diameter : public Dialect {
  static constexpr uint32_t kCapabilities = 257, kAccounting = 271, kAccountingApplication = 3;
  static constexpr uint32_t kRequest = 0x80 << 24, kProxiable = 0x40 << 24, kError = 0x20 << 24, kRepeated = 0x10 << 24;
  static constexpr uint32_t kCommandMask = 0xffffff, kMandatory = 0x40 << 24;
  enum Avp : uint32_t {
    kClass = 25,
    kHostAddress = 257,
    kAccountingApplicationId = 259,
    kSessionId = 263,
    kOriginHost = 264,
    kVendorId = 266,
    kResultCode = 268,
    kProductName = 269,
    kDestinationRealm = 283,
    kDestinationHost = 293,
    kOriginRealm = 296,
  };

  static void Add(Bytes& to, Avp code, std::string_view value) {
    Put(to, {code, kMandatory | static_cast<uint32_t>(8 + value.size())});
    Append(to, AsBytes(value));
    to.resize((to.size() + 3) / 4 * 4);
  }
  static void Add(Bytes& to, Avp code, uint32_t value) { Put(to, {code, kMandatory | 12, value}); }
  static std::string RealmOf(size_t link) { return link % 2 == 0 ? "client" : "server"; }
  static std::string HostOf(size_t link) { return "n" + std::to_string(link) + "." + RealmOf(link); }

  static Bytes Begin(size_t link, uint32_t command, uint32_t hop_by_hop, uint32_t end_to_end) {
    const bool is_load = (command & kCommandMask) == kAccounting;
    Bytes message = Words({0, command, is_load ? kAccountingApplication : 0, hop_by_hop, end_to_end});
    if (is_load) Add(message, kSessionId, "session;" + std::to_string(end_to_end));
    Add(message, kOriginHost, HostOf(link));
    Add(message, kOriginRealm, RealmOf(link));
    if ((command & kRequest) == 0) Add(message, kResultCode, 2001);
    return message;
  }
  static Bytes Finish(Bytes message) {
    const bool is_load = (WordAt(message, 4) & kCommandMask) == kAccounting;
    if (is_load) Add(message, kClass, std::string(kSize - message.size() - 8, 'x'));
    std::ranges::copy(Words({1 << 24 | static_cast<uint32_t>(message.size())}), message.begin());
    return message;
  }

  uint32_t payload_protocol() const override { return 46; }
  uint16_t data_stream() const override { return 0; }
  bool has_answers() const override { return true; }
  Bytes Opening(size_t link) const override {
    Bytes message = Begin(link, kRequest | kCapabilities, 0, 0);
    Add(message, kHostAddress, std::string_view("\0\1\xc0\0\2\x0a", 6));
    Add(message, kVendorId, 0U);
    Add(message, kProductName, "load");
    Add(message, kAccountingApplicationId, kAccountingApplication);
    return Finish(std::move(message));
  }
  Bytes Message(size_t link, uint32_t number) const override {
    Bytes message = Begin(link, kRequest | kProxiable | kAccounting, number, number);
    Add(message, kDestinationRealm, RealmOf(link + 1));
    Add(message, kDestinationHost, HostOf(link + 1));
    return Finish(std::move(message));
  }
  Heard Hear(size_t link, ByteView message) override {
    const uint32_t word = WordAt(message, 4), command = word & kCommandMask;
    Heard heard{.number = WordAt(message, 16), .is_marked = (word & kRepeated) != 0};
    if ((word & kRequest) != 0) {
      heard.reply = Finish(Begin(link, (word & kProxiable) | command, WordAt(message, 12), heard.number));
    }
    if (command == kCapabilities) heard.kind = Kind::kReady;
    if (command != kAccounting) return heard;
    heard.kind = (word & kRequest) != 0 ? Kind::kHalfway : (word & kError) != 0 ? Kind::kRejected : Kind::kArrived;
    return heard;
  }
};

}  // namespace

std::unique_ptr<Dialect> Dialect::Named(std::string_view name, size_t group) {
  if (name == "echo") return std::make_unique<Echo>();
  if (name == "ngap") return std::make_unique<Ngap>();
  if (name == "m3ua" || name == "guide") return std::make_unique<M3ua>(group, /*registers=*/name == "guide");
  return name == "diameter" ? std::make_unique<Diameter>() : nullptr;
}

}  // namespace hitless::exec_bench
