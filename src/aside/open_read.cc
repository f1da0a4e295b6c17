#include "aside/open_read.h"

namespace hitless::aside {
namespace {

struct OpenRead {
  struct {
    struct {
      uint64_t lineage = 0;
      uint32_t local_tag = 0;
      uint32_t peer_tag = 0;
      uint64_t tsn = 0;
    } name;
    uint16_t stream = 0;
    uint32_t payload_protocol = 0;
    bool unordered = false;
    Bytes payload;
  } message;
  std::string peer_address;
  uint16_t peer_port = 0;
  uint16_t local_port = 0;
  int64_t time = 0;
  bool may_repeat = false;
  bool is_diameter = false;
  uint8_t deaths = 0;
  uint64_t request = 0;
  uint16_t ssn = 0;

  static void Fields(auto& self, auto&& visit) { FieldsOfOpenRead(self, visit); }
};

}  // namespace

std::optional<Item> DoubtIn(const mailbox::TableEntry& entry, int64_t now) {
  if (!entry.value || entry.key.size() != sizeof kOpenReadTag + sizeof(uint64_t) || entry.key.front() != kOpenReadTag)
    return std::nullopt;
  OpenRead read;
  Decoder decoder(*entry.value);
  decoder(read);
  const bool is_given_again = read.may_repeat && now - read.time <= kGivenAgainWithinS;
  if (!decoder.ok() || read.request != 0 || is_given_again) return std::nullopt;
  const auto& [lineage, local_tag, peer_tag, tsn] = read.message.name;
  return Item{.name = mailbox::NameOfMessage(lineage, uint64_t{local_tag} << 32 | peer_tag, tsn),
              .reason = Item::Reason::kInDoubt,
              .time = read.time,
              .peer_address = std::move(read.peer_address),
              .peer_port = read.peer_port,
              .local_port = read.local_port,
              .stream = read.message.stream,
              .payload_protocol = read.message.payload_protocol,
              .unordered = read.message.unordered,
              .payload = std::move(read.message.payload)};
}

}  // namespace hitless::aside
