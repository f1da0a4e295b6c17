#include "sidecar/sip_links.h"

#include <xxhash.h>

#include "base/wide_vectors.h"
#include "replay/sip.h"

namespace hitless::exec {
namespace {

// It is stored, so it must be the same in every process.
uint64_t TransactionOf(const SipMessage& message) {
  const std::string text = message.Branch() + '\n' + std::string(message.Field("call-id", "i"));
  return AfterWideVectors(XXH3_64bits(text.data(), text.size()));
}

std::optional<Endpoint> ClientOf(const SipMessage& response) {
  const SipMessage::Sender sender = response.SenderOfRequest();
  const std::optional<IpAddress> address = IpAddress::Parse({sender.host.data(), sender.host.size()});
  if (!address) return std::nullopt;
  return Endpoint{.ip = address->octets, .port = sender.port};
}

bool CanCarryResponse(const Association& link) { return link.state == Association::State::kOpen && !link.is_ending(); }

Association* FindLink(const SipLinks::Links& links, const Endpoint& client, uint16_t local_port) {
  for (const auto& [id, link] : links) {
    if (link->up.local_port == local_port && CanCarryResponse(*link) && link->HasPeer(client)) return link.get();
  }
  return nullptr;
}

}  // namespace

void SipLinks::Requests::Put(uint64_t transaction, Request request) {
  if (recent_.size() == kMostRemembered) earlier_ = std::exchange(recent_, {});
  recent_[transaction] = request;
}

std::optional<SipLinks::Request> SipLinks::Requests::Take(uint64_t transaction) {
  for (auto* const generation : {&recent_, &earlier_}) {
    if (const auto found = generation->extract(transaction)) return found.mapped();
  }
  return std::nullopt;
}

std::vector<SipLinks::Unanswered> SipLinks::UnansweredAmong(const OpenReads& open) {
  constexpr size_t kMost = client::kMaxCheckpointSize * 3 / 4 / sizeof(Unanswered);
  std::vector<Unanswered> unanswered;
  for (auto each = open.all().rbegin(); each != open.all().rend() && unanswered.size() < kMost; ++each) {
    const client::Message& message = each->second.message;
    if (const SipMessage sip(message.payload); sip.needs_response())
      unanswered.push_back({TransactionOf(sip), message.association});
  }
  return unanswered;
}

void SipLinks::OnSuccession(std::span<const Unanswered> left) {
  is_successor_ = true;
  for (const Unanswered& each : left) unanswered_.Put(each.transaction, {each.link, /*is_own=*/false});
}

void SipLinks::OnGiven(client::Association link, ByteView message) {
  if (is_successor_) Note({link, /*is_own=*/true}, message);
}

void SipLinks::Note(Request request, ByteView message) {
  const SipMessage sip(message);
  if (!sip.needs_response()) return;
  const uint64_t transaction = TransactionOf(sip);
  if (const std::optional<Request> known = Take(transaction)) request.is_own &= known->is_own;
  unanswered_.Put(transaction, request);
}

std::optional<SipLinks::Request> SipLinks::Take(uint64_t transaction) {
  const std::optional<Request> request = unanswered_.Take(transaction);
  return request ? request : answered_.Take(transaction);
}

SipLinks::Route SipLinks::RouteOf(ByteView message, Association& written_on, const Links& links) {
  if (!is_successor_) return {&written_on};
  const SipMessage response(message);
  if (!response.is_response()) return {&written_on};
  const uint64_t transaction = TransactionOf(response);
  const std::optional<Request> request = Take(transaction);
  if (request) (response.is_final_response() ? answered_ : unanswered_).Put(transaction, *request);
  if (request && request->link == written_on.up.association) return {&written_on};

  // Any peer can copy another's branch, but not its address.
  const std::optional<Endpoint> client = ClientOf(response);
  const auto may_be_clients = [&](const Association& link) { return !client || link.IsMeantBy(IpOf(*client)); };
  const bool is_own = request && request->is_own;
  const bool is_named = client && written_on.HasPeer(*client);
  if (is_own && (is_named || !client)) return {&written_on};
  const auto of_request = request ? links.find(request->link) : links.end();
  if (of_request != links.end() && CanCarryResponse(*of_request->second) && may_be_clients(*of_request->second))
    return {of_request->second.get()};
  if (is_named || (is_own && may_be_clients(written_on))) return {&written_on};
  return client ? Route{FindLink(links, *client, written_on.up.local_port), *client} : Route{};
}

}  // namespace hitless::exec
