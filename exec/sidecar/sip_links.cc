#include "sidecar/sip_links.h"

#include <absl/hash/hash.h>

#include "replay/sip.h"

namespace hitless::exec {
namespace {

uint64_t TransactionOf(const SipMessage& message) {
  return absl::HashOf(message.Branch(), std::string(message.Field("call-id", "i")));
}

std::optional<Endpoint> ClientOf(const SipMessage& response) {
  const SipMessage::Sender sender = response.SenderOfRequest();
  const std::optional<IpAddress> address = IpAddress::Parse({sender.host.data(), sender.host.size()});
  if (!address) return std::nullopt;
  return Endpoint{.ip = address->octets, .port = sender.port};
}

bool CanCarryResponse(const Association& link) { return link.state == Association::State::kOpen && !link.is_ending(); }

// A Via names the port that its sender listens on, which need not be that of its link. A host's only link then stands
// for it.
Association* FindLink(const SipLinks::Links& links, const Endpoint& client, uint16_t local_port,
                      bool may_have_other_port) {
  std::vector<Association*> of_host;
  for (const auto& [id, link] : links) {
    if (link->up.local_port != local_port || !link->IsMeantBy(IpOf(client))) continue;
    if (CanCarryResponse(*link) && link->HasPeer(client)) return link.get();
    of_host.push_back(link.get());
  }
  const bool is_sole = of_host.size() == 1 && of_host.front()->inherited && CanCarryResponse(*of_host.front());
  return may_have_other_port && is_sole ? of_host.front() : nullptr;
}

}  // namespace

void SipLinks::OnGiven(client::Association link, ByteView message) {
  if (is_successor_) Note({link, /*is_own=*/true}, message);
}

void SipLinks::Note(Request request, ByteView message) {
  const SipMessage sip(message);
  if (!sip.is_request()) return;
  const uint64_t transaction = TransactionOf(sip);
  if (const Request* const known = Find(transaction); known && known->link == request.link) request = *known;
  if (recent_.size() == kMostRemembered) {
    has_forgotten_ = !earlier_.empty();
    earlier_ = std::exchange(recent_, {});
  }
  recent_[transaction] = request;
}

const SipLinks::Request* SipLinks::Find(uint64_t transaction) const {
  for (const auto* const generation : {&recent_, &earlier_}) {
    if (const auto found = generation->find(transaction); found != generation->end()) return &found->second;
  }
  return nullptr;
}

SipLinks::Route SipLinks::RouteOf(ByteView message, Association& written_on, const Links& links) const {
  if (!is_successor_) return {&written_on};
  const SipMessage response(message);
  if (!response.is_response()) return {&written_on};
  const Request* const request = Find(TransactionOf(response));
  if (request && request->link == written_on.up.association) return {&written_on};
  const std::optional<Endpoint> client = ClientOf(response);
  if (!client || written_on.HasPeer(*client)) return {&written_on};

  // Any peer can copy another's branch, but not its address.
  const auto of_request = request ? links.find(request->link) : links.end();
  if (of_request != links.end() && CanCarryResponse(*of_request->second) &&
      of_request->second->IsMeantBy(IpOf(*client))) {
    return {of_request->second.get()};
  }
  const bool is_with_host = written_on.IsMeantBy(IpOf(*client));
  if (request && request->is_own && is_with_host) return {&written_on};
  const bool may_have_other_port = !request && !response.SenderOfRequest().has_source_port;
  if (Association* const link = FindLink(links, *client, written_on.up.local_port, may_have_other_port)) return {link};
  return {!request && has_forgotten_ && is_with_host ? &written_on : nullptr, *client};
}

}  // namespace hitless::exec
