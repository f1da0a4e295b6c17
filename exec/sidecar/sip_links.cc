#include "sidecar/sip_links.h"

#include <absl/hash/hash.h>

#include "replay/sip.h"

namespace hitless::exec {
namespace {

uint64_t HashOf(const SipMessage& message, const SipMessage::Parameter& link) {
  return absl::HashOf(message.Branch(), std::string(link.value));
}

}  // namespace

void SipLinks::OnWritten(ByteView message) {
  const SipMessage request(message);
  const SipMessage::Parameter link = request.is_request() ? request.OfTopVia("i") : SipMessage::Parameter{};
  if (link.value.empty()) return;
  if (recent_.size() == kMostRemembered) earlier_ = std::exchange(recent_, {});
  recent_.insert(HashOf(request, link));
}

void SipLinks::BeforeDelivery(Bytes& message) const {
  const SipMessage response(message);
  const SipMessage::Parameter link = response.is_response() ? response.OfTopVia("i") : SipMessage::Parameter{};
  if (link.value.empty()) return;
  if (const uint64_t hash = HashOf(response, link); recent_.contains(hash) || earlier_.contains(hash)) return;
  const auto first = message.begin() + static_cast<ptrdiff_t>(link.offset);
  message.erase(first, first + static_cast<ptrdiff_t>(link.size));
}

}  // namespace hitless::exec
